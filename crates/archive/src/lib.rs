//! The history outside the replicas: backups, the archive, and the archiver that writes it.
//!
//! | Module | |
//! |---|---|
//! | `verify` | checks a backup, or a span of an archive, with nothing but the cluster's public keys |
//! | `storage` | the archive's objects, and the directories or buckets that each hold a copy of them |
//! | `read` | audits, receipts and statements from an archive, and filling a replica's history |
//! | `indexer` | keeps an observer's outline of the archive, through which it answers for old blocks |
//! | `archiver` | follows a cluster, executes its blocks again, stores them, and raises the floor |
//!
//! Every function here blocks, so call none from an asynchronous task.

mod archiver;
mod indexer;
mod read;
mod stopped;
mod storage;
mod verify;

use std::sync::LazyLock;

pub use archiver::{Archiver, Connect, Options, Report, Retention};
pub use indexer::Indexer;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
pub use read::{ArchivedStatement, Audit, Reader};
pub use stopped::StoppedDisk;
pub use storage::{Alarm, AlarmKind, Archive, Location, Medium, Scrubbed, Unsuitable, Unusable};
use tokio::runtime::{Builder, Runtime};
pub use verify::{Backup, Verified};

/// Carries the calls to object stores and to the cluster.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(4).thread_name("archive-io").enable_all();
    builder.build().expect("threads can be started")
});

/// A bar on standard error, if that is a terminal.
pub fn progress(what: &'static str, steps: u64) -> ProgressBar {
    let style =
        ProgressStyle::with_template("{msg:9} {wide_bar} {human_pos}/{human_len}, {eta} left");
    ProgressBar::new(steps)
        .with_style(style.expect("the template is well formed"))
        .with_message(what)
        .with_finish(ProgressFinish::AndClear)
}

fn ledger_options() -> kestrel_ledger::Options {
    kestrel_ledger::Options { threads: rayon::current_num_threads().min(8) }
}

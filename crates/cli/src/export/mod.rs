//! `kestrel export`: every payment as a row, for a warehouse.
//!
//! It reads blocks as the replicas store them, which costs a replica no decoding. One thread fetches a page while
//! the others turn the last into lines.

mod cursor;
mod format;
mod rows;
mod source;

use std::{
    io::{self, Write},
    process::ExitCode,
    sync::mpsc::{self, SyncSender},
    thread,
};

use anyhow::{Context, Result};
use kestrel_store::history::StoredBlock;
use kestrel_types::{Height, MemberId};
use rayon::prelude::*;

use self::{
    cursor::Cursor,
    format::{COLUMNS, Format},
    source::{GivenUp, Source, Start},
};
use crate::{member::session::Connection, output::note};

/// The exit code when exported rows must be taken back.
const GIVEN_UP: u8 = 4;
const THREADS_MAX: usize = 8;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Go on after the row that has this `cursor` [default: begin at the earliest block that is kept]
    #[arg(long)]
    cursor: Option<Cursor>,
    /// Begin with this block.
    #[arg(long, value_name = "HEIGHT", conflicts_with = "cursor")]
    from_height: Option<Height>,
    /// Keep writing rows as they become final, and wait out any outage.
    #[arg(long)]
    follow: bool,
    /// Write CSV with a header, in place of one JSON object on each line.
    #[arg(long)]
    csv: bool,
    /// A directory or s3://BUCKET/PREFIX with the archive, for blocks that are past retention. Repeat it for each copy.
    #[arg(long, value_name = "LOCATION")]
    archive: Vec<String>,
    #[command(flatten)]
    connection: Connection,
}

/// Standard output has nothing but rows, even after a failure.
pub(crate) fn run(args: Args) -> ExitCode {
    let Err(error) = export(args) else { return ExitCode::SUCCESS };
    note(format_args!("error: {error:#}"));
    if error.is::<GivenUp>() { GIVEN_UP.into() } else { ExitCode::FAILURE }
}

fn export(args: Args) -> Result<()> {
    let Args { cursor, from_height, follow, csv, archive, connection } = args;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let key = connection.layout().key(MemberId::OPERATOR);
    let (client, profile) = runtime.block_on(async { connection.connect(&key) })?;
    let next = match (cursor, from_height) {
        (Some(cursor), _) => Start::After(cursor),
        (None, Some(height)) => Start::At(height.max(Height(1))),
        (None, None) => Start::Earliest,
    };
    let runtime = runtime.handle().clone();
    let source =
        Source { runtime, client, profile, archive, reader: None, next, is_patient: follow };
    let head = source.head()?.height;
    let last = if follow { Height(u64::MAX) } else { head };

    let (pages, fetched) = mpsc::sync_channel(2);
    // It is not joined: after a failure to write, it may be waiting for an idle ledger.
    thread::spawn(move || fetch(source, last, &pages));
    let threads = thread::available_parallelism()?.get().min(THREADS_MAX);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build()?;
    let format = if csv { Format::Csv } else { Format::Json };
    let lines_of = |stored: &StoredBlock| {
        let height = stored.header.height;
        let block = stored.decode().with_context(|| format!("block {height} is malformed"))?;
        let skipped = cursor.filter(|it| it.height == height).and_then(|it| it.rows);
        anyhow::Ok(format.lines(&block.executed, skipped.unwrap_or(0)))
    };
    let mut output = io::stdout().lock();
    if csv {
        writeln!(output, "{}", COLUMNS.join(","))?;
    }
    loop {
        let Some(page) = fetched.recv().context("the thread that fetches blocks has failed")??
        else {
            return Ok(());
        };
        let lines: Vec<_> =
            pool.install(|| page.par_iter().map(lines_of).collect::<Result<_>>())?;
        lines.iter().try_for_each(|it| output.write_all(it)).context("cannot write the rows")?;
    }
}

/// Sends on each page through the block `last`, and then `None` or a failure.
fn fetch(mut source: Source, last: Height, pages: &SyncSender<Result<Option<Vec<StoredBlock>>>>) {
    let mut all = || {
        while source.next_height() <= last {
            let mut page = source.page()?;
            page.retain(|it| it.header.height <= last);
            pages.send(Ok(Some(page))).ok().context("the output has ended")?;
        }
        Ok(None)
    };
    _ = pages.send(all());
}

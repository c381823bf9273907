//! The part of `kestrel` that reads backups, as a library so that it can be fuzzed.

mod verify;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
pub use verify::{Backup, Verified};

/// A bar on standard error, if that is a terminal.
pub fn progress(what: &'static str, steps: u64) -> ProgressBar {
    let style =
        ProgressStyle::with_template("{msg:9} {wide_bar} {human_pos}/{human_len}, {eta} left");
    ProgressBar::new(steps)
        .with_style(style.expect("the template is well formed"))
        .with_message(what)
        .with_finish(ProgressFinish::AndClear)
}

//! `kestrel backup`, `audit` and `restore`: a cluster's state and history, copied out while it
//! runs, checked with nothing but its public keys, and made into a new cluster.

pub(crate) mod audit;
pub(crate) mod restore;
pub(crate) mod take;
mod verify;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// A bar on standard error, if that is a terminal.
fn progress(what: &'static str, steps: u64) -> ProgressBar {
    let style =
        ProgressStyle::with_template("{msg:9} {wide_bar} {human_pos}/{human_len}, {eta} left");
    ProgressBar::new(steps)
        .with_style(style.expect("the template is well formed"))
        .with_message(what)
        .with_finish(ProgressFinish::AndClear)
}

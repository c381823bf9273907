//! The line on standard error that says what a long command is doing.

use std::time::{Duration, Instant};

use indicatif::ProgressBar;
use parking_lot::Mutex;

/// Where standard error is no terminal, updates are printed as lines, this far apart.
const LINE_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) struct Progress {
    bar: ProgressBar,
    printed_at: Mutex<Instant>,
}

impl Progress {
    pub(crate) fn start() -> Self {
        let bar = ProgressBar::new_spinner();
        bar.enable_steady_tick(Duration::from_millis(200));
        Self { bar, printed_at: Mutex::new(Instant::now()) }
    }

    /// Announces a phase.
    pub(crate) fn say(&self, text: &str) {
        if self.bar.is_hidden() {
            eprintln!("{text}");
        }
        *self.printed_at.lock() = Instant::now();
        self.bar.set_message(text.to_owned());
    }

    /// Says how a phase is going.
    pub(crate) fn update(&self, text: &str) {
        if !self.bar.is_hidden() || self.printed_at.lock().elapsed() >= LINE_INTERVAL {
            self.say(text);
        }
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}

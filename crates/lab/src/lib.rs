//! Kestrel's laboratory: everything that measures the system or tries to break it.

mod aged;
pub mod attack;
pub mod bench;
pub mod chaos;
pub mod cluster;
pub mod exec;
pub mod floor;
pub mod history;
mod model;
mod progress;
pub mod readback;
pub mod sim;

use std::fmt::Display;

use serde::Serialize;

/// What a command found. It is printed for people through `Display`, or as one JSON object.
pub trait Report: Display + Serialize {
    /// Whether every answer was present and right. Decides the exit status.
    fn passed(&self) -> bool;
}

/// Runs a command's work on a runtime of its own, and does not wait for what it leaves behind.
fn block_on<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(work);
    runtime.shutdown_background();
    result
}

//! Kestrel's laboratory: everything that measures the system or tries to break it.

pub mod floor;

use std::fmt::Display;

use serde::Serialize;

/// What a command found. It is printed for people through `Display`, or as one JSON object.
pub trait Report: Display + Serialize {
    /// Whether every answer was present and right. Decides the exit status.
    fn passed(&self) -> bool;
}

//! What a command writes when it is done: text for a person, or JSON for a script.

use std::{
    fmt::Display,
    io::{self, Write},
    process::ExitCode,
};

use anyhow::Result;
use serde_json::Value;

/// Writes a result in the form that was asked for. Unlike `println!` it does not panic when the
/// reader of a pipe has gone.
pub(crate) fn show(as_json: bool, json: &Value, text: impl Display) -> Result<ExitCode> {
    writeln!(io::stdout(), "{}", if as_json { json } else { &text as &dyn Display })?;
    Ok(ExitCode::SUCCESS)
}

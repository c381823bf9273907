//! What a command writes when it is done: text for a person, or JSON for a script.
//!
//! An answer of the ledger is written by `kestrel_api::json::encode`, as the HTTP API writes it. A command
//! may put fields of its own beside the answer's.

use std::{
    fmt::Display,
    io::{self, Write},
    process::ExitCode,
};

use anyhow::Result;
use kestrel_api::escape_controls;
use serde_json::{Value, json};

/// Writes a result in the form that was asked for. Unlike `println!` it does not panic when the
/// reader of a pipe has gone. A result may quote another member, who must not command the terminal.
pub(crate) fn show(as_json: bool, json: &Value, text: impl Display) -> Result<ExitCode> {
    let output = if as_json { json.to_string() } else { text.to_string() };
    writeln!(io::stdout(), "{}", escape_controls(&output))?;
    Ok(ExitCode::SUCCESS)
}

/// A 64-bit number as the HTTP API writes it: in a string, which no reader rounds.
pub(crate) fn digits(number: impl Display) -> Value {
    number.to_string().into()
}

/// Says why a command has failed.
pub(crate) fn show_error(as_json: bool, error: &anyhow::Error) {
    if as_json {
        _ = show(true, &json!({ "error": format!("{error:#}") }), "");
    }
    note(format_args!("error: {error:#}"));
}

/// Writes a line to standard error if it can. `eprintln!` would panic, and so replace the exit code
/// that tells what became of a request.
pub(crate) fn note(text: impl Display) {
    _ = try_note(text);
}

pub(crate) fn try_note(text: impl Display) -> io::Result<()> {
    writeln!(io::stderr(), "{}", escape_controls(&text.to_string()))
}

//! A payment's details, as options and as text.

use std::{
    fs::File,
    io::{self, Read},
    path::PathBuf,
};

use anyhow::{Context, Result};
use kestrel_types::{DETAILS_BYTES_MAX, Details};

#[derive(clap::Args)]
pub(super) struct DetailsArgs {
    /// Up to 2,048 bytes for the payee, such as the parties. Give the same when you repeat the command.
    #[arg(long, value_name = "TEXT")]
    details: Option<String>,
    /// Take those bytes from a file just as they are, or with - from standard input.
    #[arg(long, value_name = "FILE", conflicts_with = "details")]
    details_file: Option<PathBuf>,
}

impl DetailsArgs {
    pub(super) fn read(self) -> Result<Option<Details>> {
        let mut bytes = self.details.unwrap_or_default().into_bytes();
        if let Some(path) = self.details_file {
            let mut read = || {
                let input: Box<dyn Read> = match path.as_os_str() == "-" {
                    true => Box::new(io::stdin()),
                    false => Box::new(File::open(&path)?),
                };
                input.take(DETAILS_BYTES_MAX as u64 + 1).read_to_end(&mut bytes)
            };
            read().with_context(|| format!("nothing was sent: {}", path.display()))?;
        }
        Details::new(bytes).context("nothing was sent")
    }
}

/// A line to follow the description of a payment, if that has details. They are its payer's own bytes, so they get no
/// second line that could pass for ours. [`show`](crate::output::show) escapes the other control characters.
pub(super) fn details_line(details: Option<&Details>) -> String {
    match details.map(|it| str::from_utf8(it).map_err(|_| hex::encode(&**it))) {
        None => String::new(),
        Some(Ok(text)) => format!("\n  details: {}", text.replace('\n', r"\u000a")),
        Some(Err(digits)) => format!("\n  details in hexadecimal: {digits}"),
    }
}

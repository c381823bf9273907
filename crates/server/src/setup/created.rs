//! The date at which a new ledger was created. Its first block may be at most a day later without a confirmation.

use std::{fs, io, path::Path, time::UNIX_EPOCH};

use kestrel_types::Timestamp;

/// It holds the microseconds since the Unix epoch, in decimal.
const FILE: &str = "created-at";

/// Records this machine's date in a replica's directory.
pub fn write_creation_date(home: &Path) -> io::Result<()> {
    fs::write(
        home.join(FILE),
        format!("{}\n", UNIX_EPOCH.elapsed().unwrap_or_default().as_micros()),
    )
}

/// Earlier releases recorded none. One that cannot be read counts as long ago, so that the operator is asked.
pub(crate) fn creation_date(home: &Path) -> Option<Timestamp> {
    match fs::read_to_string(home.join(FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        text => Some(Timestamp(text.ok().and_then(|it| it.trim().parse().ok()).unwrap_or(0))),
    }
}

//! How a file says what it is. Its first frame begins:
//!
//! ```text
//! ┌───────────────┬────────────────┬──────────────┐
//! │ kind, 8 bytes │ version u32 LE │ the rest ... │
//! └───────────────┴────────────────┴──────────────┘
//! ```
//!
//! The version lies under the checksum, so a flipped bit is never mistaken for a newer format.

use std::io;

use kestrel_types::codec;
use serde::{Serialize, de::DeserializeOwned};

use crate::{Disk, frame};

/// What to do about a data directory that is another replica's or another cluster's.
pub const FOREIGN_DATA: &str = "Delete nothing. Check `data_dir` in the settings, and that the right \
    disk is mounted. If this replica has no data of its own, as after `kestrel restore`, rename \
    that whole directory and start the replica again";

/// The error for a file that passes its checksums, and holds a block that the timeline does not admit.
pub fn left_out(name: &str) -> io::Error {
    unsupported(format!(
        "{name} holds blocks of another timeline than this replica's, as do the files of a disk that \
         was left out of a `kestrel recover`. Take out the files that were put back. Or, if the \
         other replicas settle transfers, rename the whole directory"
    ))
}

/// One version of one kind of file.
pub(crate) struct Format {
    pub(crate) kind: [u8; 8],
    pub(crate) version: u32,
}

impl Format {
    /// The first frame of a file.
    pub(crate) fn encode(&self, head: &impl Serialize) -> Vec<u8> {
        let mut bytes = Vec::new();
        frame::append(&mut bytes, 0, &(self.kind, self.version.to_le_bytes(), head));
        bytes
    }

    /// Reads a file that is nothing but its first frame. `None` if it is missing or damaged.
    pub(crate) fn read<T: DeserializeOwned>(
        &self,
        disk: &impl Disk,
        name: &str,
    ) -> io::Result<Option<T>> {
        let bytes = disk.read(name)?.unwrap_or_default();
        frame::split(&bytes, 0).map(|(payload, _)| self.decode(name, payload)).transpose()
    }

    /// As [`Self::read`], for a file that has a second copy. One that twice cannot be read counts as damaged.
    pub(crate) fn read_copy<T: DeserializeOwned>(
        &self,
        disk: &impl Disk,
        name: &str,
    ) -> io::Result<Option<T>> {
        match self.read(disk, name).or_else(|_| self.read(disk, name)) {
            Err(error) if error.kind() != io::ErrorKind::Unsupported => Ok(None),
            result => result,
        }
    }

    /// Decodes the payload of a file's first frame, which has passed its checksum.
    pub(crate) fn decode<T: DeserializeOwned>(&self, name: &str, payload: &[u8]) -> io::Result<T> {
        let rest = payload.strip_prefix(&self.kind).and_then(<[u8]>::split_first_chunk);
        let (version, head) = rest.ok_or_else(|| unreadable(name))?;
        match u32::from_le_bytes(*version) {
            version if version == self.version => codec::decode(head).map_err(|_| unreadable(name)),
            version => Err(other_version(name, version, self.version)),
        }
    }
}

/// The error for a file of an older or a newer format.
pub(crate) fn other_version(name: &str, found: u32, known: u32) -> io::Error {
    unsupported(format!(
        "{name} has format version {found}, and this build reads only version {known}: run the \
         release that wrote it"
    ))
}

/// The error for a file that is sound, but not for this reader.
pub(crate) fn unsupported(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::Unsupported, message)
}

/// The error for bytes that pass their checksum and do not decode. They are what some build wrote, so
/// they must not be repaired as if they were damaged.
pub(crate) fn unreadable(name: &str) -> io::Error {
    unsupported(format!(
        "{name} passes its checksums, but this build cannot read it: run the release that wrote it"
    ))
}

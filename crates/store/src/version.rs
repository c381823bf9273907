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
        frame::split(&bytes, 0).map_or(Ok(None), |(payload, _)| self.decode(name, payload))
    }

    /// Decodes the payload of a file's first frame. Another version is an error, where anything
    /// else that is wrong counts as damage.
    pub(crate) fn decode<T: DeserializeOwned>(
        &self,
        name: &str,
        payload: &[u8],
    ) -> io::Result<Option<T>> {
        let Some((version, head)) =
            payload.strip_prefix(&self.kind).and_then(<[u8]>::split_first_chunk)
        else {
            return Ok(None);
        };
        match u32::from_le_bytes(*version) {
            version if version == self.version => Ok(codec::decode(head).ok()),
            version => Err(unsupported(format!(
                "{name} has format version {version}, and this build reads only version {}: run \
                 the release that wrote it",
                self.version
            ))),
        }
    }
}

/// The error for a file that is sound, but not for this reader.
pub(crate) fn unsupported(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::Unsupported, message)
}

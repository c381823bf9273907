//! The witness: how a restart of the process is told from a disk that went back.
//!
//! ```text
//! witness = frame("KSTL-WIT", version, hash of the boot id, nonce u128 LE, writes u64 LE)
//! ```
//!
//! It lives off the data disk and is never synced, since it must not outlive the machine's boot. It
//! names the last synced write *before* anything that rests on that write is sent, so a log that
//! bears it out has forgotten no promise that was made on this host. Whether the replica has run on
//! another since is for its peers to say.
//!
//! Each trusted life stamps the log with a nonce of its own. Otherwise a copy of the disk that
//! holds a write which the original later lost could pass for the original, once that had reused
//! the write's number.

use std::io;

use kestrel_types::Digest;
use serde::{Deserialize, Serialize};

use crate::{Disk, File, version::Format};

const FORMAT: Format = Format { kind: *b"KSTL-WIT", version: 1 };
const NAME: &str = "witness";

/// Tells one life's writes from any other's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Nonce(pub u128);

/// A point in the history of a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Mark {
    pub(super) nonce: Nonce,
    pub(super) writes: u64,
}

/// What a life writes to the log when it becomes trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Stamp {
    pub(super) nonce: Nonce,
    /// The mark by which it became so, which the witness still holds after a crash right here.
    pub(super) inherited: Option<Mark>,
}

/// Of one length whatever it holds, so that a single write replaces it.
type Testimony = (Digest, [u8; 16], [u8; 8]);

pub(super) struct Witness<D: Disk> {
    disk: D,
    boot: Digest,
    /// Open exactly while the log is trusted.
    file: Option<D::File>,
}

impl<D: Disk> Witness<D> {
    pub(super) fn new(disk: D, boot_id: &str) -> Self {
        Self { disk, boot: blake3::hash(boot_id.as_bytes()).into(), file: None }
    }

    /// What it says, if it is sound and of this boot.
    pub(super) fn read(&self) -> io::Result<Option<Mark>> {
        let testimony: Option<Testimony> = FORMAT.read(&self.disk, NAME)?;
        Ok(testimony.filter(|(boot, ..)| *boot == self.boot).map(|(_, nonce, writes)| Mark {
            nonce: Nonce(u128::from_le_bytes(nonce)),
            writes: u64::from_le_bytes(writes),
        }))
    }

    pub(super) fn is_kept(&self) -> bool {
        self.file.is_some()
    }

    pub(super) fn begin(&mut self, mark: Mark) -> io::Result<()> {
        self.disk.replace(NAME, &self.encode(mark))?;
        self.file = Some(self.disk.open(NAME)?);
        Ok(())
    }

    /// Does nothing unless the witness is being kept.
    pub(super) fn update(&self, mark: Mark) -> io::Result<()> {
        self.file.as_ref().map_or(Ok(()), |file| file.write_at(0, &self.encode(mark)))
    }

    pub(super) fn delete(&mut self) -> io::Result<()> {
        self.file = None;
        self.disk.remove(NAME)
    }

    fn encode(&self, mark: Mark) -> Vec<u8> {
        let testimony: Testimony =
            (self.boot, mark.nonce.0.to_le_bytes(), mark.writes.to_le_bytes());
        FORMAT.encode(&testimony)
    }
}

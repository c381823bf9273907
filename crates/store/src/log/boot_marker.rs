//! The boot marker: how a restart of the process is told from a disk that went back.
//!
//! ```text
//! boot marker-CLUSTER-REPLICA = frame("KSTL-WIT", version, hash of the boot id, nonce u128 LE,
//!                                 writes u64 LE, generation's term u64 LE, its height u64 LE)
//! clocks-CLUSTER-REPLICA  = frame("KSTL-CLS", version, hash of the boot id, the readings) frame(the witnesses)
//!                           frame(the raw clock at which their boot date was seen)
//! ```
//!
//! Release 0.3.0 reads and writes only the first frame of the clocks, and 0.4.0 the first two.
//!
//! The marker lives in memory and is never synced, since it must not outlive the machine's boot. It names
//! the last synced write *before* anything that rests on that write is sent, so a log that bears it
//! out has forgotten no promise that was made on this host. Whether the replica has run on another
//! since is for its peers to say.
//!
//! Each life stamps the log with a nonce of its own before it writes anything else. Otherwise a copy
//! of the disk could pass for the original, once it had reused the numbers of the writes that it lacks.

use std::io;

use kestrel_types::{BlockId, Digest, Height, Term};
use serde::{Serialize, de::DeserializeOwned};

use super::{
    Life,
    segment::{Mark, Nonce},
};
use crate::{Disk, File, frame, version::Format};

const FORMAT: Format = Format { kind: *b"KSTL-WIT", version: 2 };
const CLOCKS_FORMAT: Format = Format { kind: *b"KSTL-CLS", version: 1 };

/// Of one length whatever it holds, so that a single write replaces it.
type Testimony = (Digest, [u8; 16], [[u8; 8]; 3]);

pub(super) struct BootMarker<D: Disk> {
    disk: D,
    /// It names the owner, so that another cluster on the same machine neither reads nor replaces it.
    name: String,
    clocks_name: String,
    boot: Digest,
    /// Open exactly while the log is trusted.
    file: Option<D::File>,
}

impl<D: Disk> BootMarker<D> {
    pub(super) fn new(disk: D, Life { owner, boot_id, .. }: &Life) -> Self {
        let name = format!("witness-{}-{}", owner.cluster.0, owner.replica);
        let clocks_name = format!("clocks-{}-{}", owner.cluster.0, owner.replica);
        let boot = blake3::hash(boot_id.as_bytes()).into();
        Self { disk, name, clocks_name, boot, file: None }
    }

    /// What it says, if it is sound and of this boot.
    pub(super) fn read(&self) -> io::Result<Option<Mark>> {
        let testimony: Option<Testimony> = FORMAT.read(&self.disk, &self.name)?;
        Ok(testimony.filter(|(boot, ..)| *boot == self.boot).map(|(_, nonce, numbers)| {
            let [writes, term, height] = numbers.map(u64::from_le_bytes);
            let generation = BlockId { term: Term(term), height: Height(height) };
            Mark { nonce: Nonce(u128::from_le_bytes(nonce)), writes, generation }
        }))
    }

    pub(super) fn is_kept(&self) -> bool {
        self.file.is_some()
    }

    pub(super) fn begin(&mut self, mark: Mark) -> io::Result<()> {
        self.disk.replace(&self.name, &self.encode(mark))?;
        self.file = Some(self.disk.open(&self.name)?);
        Ok(())
    }

    /// Does nothing unless the marker is being kept.
    pub(super) fn update(&self, mark: Mark) -> io::Result<()> {
        self.file.as_ref().map_or(Ok(()), |file| file.write_at(0, &self.encode(mark)))
    }

    pub(super) fn delete(&mut self) -> io::Result<()> {
        self.file = None;
        self.disk.remove(&self.name)
    }

    pub(super) fn save_clocks(
        &self,
        clocks: &impl Serialize,
        witnesses: &impl Serialize,
        dated_at_ms: Option<u64>,
    ) -> io::Result<()> {
        let mut bytes = CLOCKS_FORMAT.encode(&(self.boot, clocks));
        frame::append(&mut bytes, 0, witnesses);
        dated_at_ms.iter().for_each(|it| frame::append(&mut bytes, 0, it));
        self.disk.replace(&self.clocks_name, &bytes)
    }

    pub(super) fn saved_clocks<C: DeserializeOwned, W: DeserializeOwned>(
        &self,
    ) -> io::Result<(Option<C>, Option<W>, Option<u64>)> {
        let bytes = self.disk.read(&self.clocks_name)?.unwrap_or_default();
        let Some((first, rest)) = frame::split(&bytes, 0) else { return Ok((None, None, None)) };
        let (boot, clocks): (Digest, C) = CLOCKS_FORMAT.decode(&self.clocks_name, first)?;
        if boot != self.boot {
            return Ok((None, None, None));
        }
        let (witnesses, rest) = frame::decode(rest, 0).unzip();
        let dated_at_ms = rest.and_then(|rest| frame::decode(rest, 0)).map(|(at_ms, _)| at_ms);
        Ok((Some(clocks), witnesses, dated_at_ms))
    }

    fn encode(&self, Mark { nonce, writes, generation }: Mark) -> Vec<u8> {
        let numbers = [writes, generation.term.0, generation.height.0].map(u64::to_le_bytes);
        let testimony: Testimony = (self.boot, nonce.0.to_le_bytes(), numbers);
        FORMAT.encode(&testimony)
    }
}

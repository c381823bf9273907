//! The write-ahead log: a replica's promises, blocks, headers and certificates, in one sequence.
//!
//! Everything appended between two syncs is one *write*: one frame, with the next number. A write
//! begins only after the last was synced, so at most the final one can be torn, and a sound write
//! that follows a bad one proves that synced data was lost. See [`segment`] for the bytes,
//! [`recovery`] for what opening does about damage, and [`boot_marker`] for how an old disk is told
//! from a current one.

mod bodies;
mod boot_marker;
mod contents;
mod recovery;
mod segment;
#[cfg(test)]
mod tests;

use std::{collections::VecDeque, io, time::Duration};

use boot_marker::BootMarker;
pub use contents::{LogContents, Logged};
use kestrel_types::{
    ClusterId, DiskState, Handover, Height, Record, ReplicaId, Tenure, Timeline, Transition,
};
pub(crate) use recovery::unused_name;
pub use segment::Nonce;
use segment::{Carried, Entry, Head, Mark, Segment, Stamp};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Disk, File,
    version::{FOREIGN_DATA, Format, unsupported},
};

/// Present from the moment that the disk is known to have gone back until it is trusted again.
const WENT_BACK: &str = "went-back";
/// Further copies of the timeline. A damaged log that forgot it would pass for one that was left out.
const TIMELINES: [&str; 2] = ["timeline", "copy-of-timeline"];
const TIMELINE_FORMAT: Format = Format { kind: *b"KSTL-TML", version: 2 };
/// Further copies of the handovers. Without them, nothing on the disk from a later epoch can be verified.
const EPOCHS: [&str; 2] = ["epochs", "copy-of-epochs"];
const EPOCHS_FORMAT: Format = Format { kind: *b"KSTL-EPO", version: 1 };
/// How far steps of the wall clocks have carried the date. Releases before 0.5.0 ignore it.
const DATE_GAIN: &str = "date-gain";
const DATE_GAIN_FORMAT: Format = Format { kind: *b"KSTL-GAI", version: 1 };
/// In how many steps a [`segment`]'s file grows: by default, 64 KiB each.
const STRIDES_A_SEGMENT: u64 = 256;

/// The sizes of a [`Log`].
#[derive(Clone, Copy, Debug)]
pub struct LogOptions {
    /// A segment is closed once it holds this much. Space is given back a segment at a time.
    pub segment_bytes: u64,
}

impl Default for LogOptions {
    fn default() -> Self {
        Self { segment_bytes: 16 << 20 }
    }
}

/// Whose log it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    /// The cluster.
    pub cluster: ClusterId,
    /// The replica.
    pub replica: ReplicaId,
}

impl Owner {
    /// Fails unless the owner that a file names is this one.
    fn require(self, name: &str, found: Self) -> io::Result<()> {
        if found == self {
            return Ok(());
        }
        Err(unsupported(format!(
            "{name} belongs to replica {} of cluster {}. {FOREIGN_DATA}",
            found.replica, found.cluster.0
        )))
    }

    /// Reads a file that names its owner. `None` if it is missing or damaged.
    fn read<T: DeserializeOwned>(
        self,
        disk: &impl Disk,
        format: &Format,
        name: &str,
    ) -> io::Result<Option<T>> {
        let found = format.read(disk, name)?;
        found.map(|(owner, value)| self.require(name, owner).map(|()| value)).transpose()
    }
}

/// One life of the process that opens a log.
#[derive(Clone, Debug, Default)]
pub struct Life {
    /// Who it is. Anyone else's log is refused.
    pub owner: Owner,
    /// Names this boot of the machine.
    pub boot_id: String,
    /// Fresh, random and secret.
    pub nonce: Nonce,
    /// The height of the newest snapshot. The log is needed only from there on.
    pub snapshot: Height,
}

/// A log that has been read, and not yet changed.
pub struct ScannedLog(recovery::Scan);

impl ScannedLog {
    /// What opening it will return.
    pub fn contents(&self) -> &LogContents {
        &self.0.contents
    }

    /// Whether there is a log, and it shows no loss by itself.
    pub fn is_whole(&self) -> bool {
        self.0.loss.is_none()
    }

    /// What opening it will find, unless other files show that it has lost records.
    pub fn disk_state<D: Disk>(
        &self,
        disk: &D,
        boot_marker: &D,
        life: &Life,
    ) -> io::Result<DiskState> {
        if self.0.loss.is_some() || disk.read(WENT_BACK)?.is_some() {
            return Ok(DiskState::Stale);
        }
        let mark = BootMarker::new(boot_marker.clone(), life).read()?;
        Ok(mark.map_or(DiskState::Unknown, |it| it.judge(&self.0.carried, life.owner.replica)))
    }

    /// Takes up a timeline that the disk's other files show it to have entered. The log has lost that record.
    pub fn restore_timeline(&mut self, timeline: Timeline) {
        self.0.contents.timeline = timeline;
        self.0.loss.get_or_insert("its log ends before the timeline that its other files are in");
    }
}

/// An open log. After any error it must be dropped.
pub struct Log<D: Disk> {
    disk: D,
    options: LogOptions,
    life: Life,
    boot_marker: BootMarker<D>,
    disk_state: DiskState,
    /// Oldest first. The last is the one being written.
    segments: VecDeque<Segment>,
    file: D::File,
    /// The state after all that was appended.
    carried: Carried,
    /// The entries of the next write.
    pending: Vec<u8>,
    /// The timeline that the next write enters.
    entered: Option<Timeline>,
    /// Whether the next write changes the handovers.
    has_new_handovers: bool,
}

impl<D: Disk> Log<D> {
    /// Reads the log, cuts it at its first bad write, syncs it, and judges its [`DiskState`].
    /// `boot_marker` is a directory off the data disk that does not outlive the machine's boot.
    pub fn open(
        disk: D,
        boot_marker: D,
        life: Life,
        options: LogOptions,
    ) -> io::Result<(Self, LogContents)> {
        let (log, mut contents) =
            Self::open_scanned(Self::scan(&disk, &life)?, disk, boot_marker, life, options)?;
        contents.blocks = log.load(&contents.blocks)?;
        Ok((log, contents))
    }

    /// The half of [`Log::open`] that only reads. It fails on a log that is another replica's, or that
    /// this build cannot read.
    pub fn scan(disk: &D, life: &Life) -> io::Result<ScannedLog> {
        recovery::scan(disk, life).map(ScannedLog)
    }

    /// The timeline that a disk has last entered, as far as that can be told without reading its log.
    pub fn timeline(disk: &D, owner: Owner) -> io::Result<Timeline> {
        Ok(recovery::copy_of_timeline(disk, owner)?.unwrap_or_default())
    }

    /// Whether a disk shows that it has entered some timeline, but no longer which.
    pub fn has_damaged_timeline(disk: &D, owner: Owner) -> io::Result<bool> {
        let has_file = disk.list_loose()?.iter().any(|name| TIMELINES.contains(&name.as_str()));
        Ok(has_file && recovery::copy_of_timeline(disk, owner)?.is_none())
    }

    /// The handovers that a disk knows, as far as that can be told without reading its log. A later
    /// timeline may have given up the last of them.
    pub fn handovers(disk: &D, owner: Owner) -> io::Result<Vec<Handover>> {
        let copy: Option<Vec<Transition>> =
            recovery::first_sound_copy(disk, owner, &EPOCHS_FORMAT, EPOCHS)?;
        Ok(copy.into_iter().flatten().map(|it| it.handover).collect())
    }

    /// The half that writes. The final blocks that it returns lack their bytes: see [`Log::load`].
    pub fn open_scanned(
        ScannedLog(mut scan): ScannedLog,
        disk: D,
        boot_marker: D,
        life: Life,
        options: LogOptions,
    ) -> io::Result<(Self, LogContents)> {
        let mut boot_marker = BootMarker::new(boot_marker, &life);
        let mark = boot_marker.read()?;
        let verdict = mark.map(|mark| mark.judge(&scan.carried, life.owner.replica));
        let is_behind = verdict == Some(DiskState::Stale);
        if let Some(reason) = scan.loss.or(is_behind.then_some("it is behind its boot marker")) {
            disk.replace(WENT_BACK, reason.as_bytes())?;
        }
        let disk_state = match disk.read(WENT_BACK)? {
            Some(_) => DiskState::Stale,
            None => verdict.unwrap_or(DiskState::Unknown),
        };
        let inherited = mark.filter(|_| disk_state == DiskState::Current);
        if inherited.is_none() {
            boot_marker.delete()?;
        }
        let file = match scan.repair(&disk, life.owner)? {
            Some(file) => file,
            None => {
                let (segment, file) = Segment::create(&disk, &Head::new(&life, &scan.carried))?;
                scan.segments.push_back(segment);
                file
            }
        };
        let recovery::Scan { segments, carried, mut contents, .. } = scan;
        let tenure = if inherited.is_some() {
            carried.stamp.tenure
        } else {
            Tenure((life.nonce.0 >> 64) as u64)
        };
        let (stamp, pending) = (Stamp { nonce: life.nonce, inherited, tenure }, Vec::new());
        let mut log = Self {
            disk,
            options,
            life,
            boot_marker,
            disk_state,
            segments,
            file,
            carried,
            pending,
            entered: None,
            has_new_handovers: false,
        };
        contents.withdrawn = log.load(&contents.withdrawn)?;
        log.push(&Entry::Stamp(stamp));
        // Either copy may be the stale one: the log's after damage, and the other after a crash.
        let copy = Self::timeline(&log.disk, log.life.owner)?;
        let is_lost = |name| {
            let found = log.life.owner.read::<Timeline>(&log.disk, &TIMELINE_FORMAT, name);
            !found.is_ok_and(|it| it.unwrap_or_default() == copy)
        };
        if TIMELINES.into_iter().any(is_lost)
            || copy != contents.timeline
            || log.carried.timeline != contents.timeline
        {
            log.append(Record::Timeline(contents.timeline.clone()));
        }
        let differs = |name| {
            let found = log.life.owner.read::<Vec<Transition>>(&log.disk, &EPOCHS_FORMAT, name);
            !found.is_ok_and(|it| it.unwrap_or_default() == contents.transitions)
        };
        if EPOCHS.into_iter().any(differs) || log.carried.transitions != contents.transitions {
            log.append(Record::Transitions(contents.transitions.clone()));
        }
        Ok((log, contents))
    }

    /// What is known of the disk.
    pub fn disk_state(&self) -> DiskState {
        self.disk_state
    }

    /// That of this life.
    pub fn tenure(&self) -> Tenure {
        self.carried.stamp.tenure
    }

    /// Remembers, until [`Log::trust`], that the disk has lost something for this reason.
    pub fn went_back(&mut self, reason: &str) -> io::Result<()> {
        self.disk.replace(WENT_BACK, reason.as_bytes())?;
        self.disk_state = DiskState::Stale;
        self.boot_marker.delete()
    }

    /// Makes the next start count as a reboot.
    pub fn void_boot_marker(&mut self) -> io::Result<()> {
        self.boot_marker.delete()
    }

    /// Keeps readings of the replicas' clocks and their witnesses beside the boot marker, until the machine reboots.
    pub fn save_clocks(
        &self,
        clocks: &impl Serialize,
        witnesses: &impl Serialize,
        dated_at_ms: Option<u64>,
    ) {
        if let Err(error) = self.boot_marker.save_clocks(clocks, witnesses, dated_at_ms) {
            tracing::warn!(%error, "cannot save the peers' clocks beside the boot marker");
        }
    }

    /// What was last [saved](Self::save_clocks) in this boot of the machine.
    pub fn saved_clocks<C: DeserializeOwned, W: DeserializeOwned>(
        &self,
    ) -> io::Result<(Option<C>, Option<W>, Option<u64>)> {
        self.boot_marker.saved_clocks()
    }

    /// Durably keeps the sum of the clocks' steps. The peers know it too, so a full disk goes on without it.
    pub fn save_date_gain(&self, gain: &impl Serialize) -> io::Result<()> {
        match self.disk.replace(DATE_GAIN, &DATE_GAIN_FORMAT.encode(gain)) {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                tracing::warn!(%error, "cannot save the sum of the clocks' steps");
                Ok(())
            }
            saved => saved,
        }
    }

    /// What was last [saved](Self::save_date_gain), unless that is damaged.
    pub fn saved_date_gain<G: DeserializeOwned>(&self) -> io::Result<Option<G>> {
        DATE_GAIN_FORMAT.read_copy(&self.disk, DATE_GAIN)
    }

    /// Copies the segments to files named `cut-log-*`, before the blocks in them are given up.
    pub fn keep_copy(&self) -> io::Result<()> {
        self.segments.iter().try_for_each(|Segment { name, .. }| {
            let copy = unused_name(&self.disk, format!("cut-{name}"))?;
            self.disk.replace(&copy, &self.disk.read(name)?.unwrap_or_default())
        })
    }

    /// Durably empties [`LogContents::cut_off`]. The segments that held those blocks stay.
    pub fn give_up_cut_off(&self) -> io::Result<()> {
        self.disk.remove(recovery::CUT_END)?;
        self.disk.sync()
    }

    /// Syncs, and forgets that the disk has lost anything.
    pub fn accept(&mut self) -> io::Result<()> {
        self.sync()?;
        if self.disk_state == DiskState::Stale {
            self.disk.remove(WENT_BACK)?;
            self.disk.sync()?;
            self.disk_state = DiskState::Unknown;
        }
        Ok(())
    }

    /// Adds a record to the next write.
    pub fn append(&mut self, record: Record) {
        if let Record::Timeline(timeline) = &record {
            self.entered = Some(timeline.clone());
        }
        self.has_new_handovers |= matches!(record, Record::Transitions(_));
        self.push(&Entry::Record(record));
    }

    /// How much the next write holds so far.
    pub fn pending_bytes(&self) -> usize {
        self.pending.len()
    }

    /// Makes all that was appended durable and then, if the disk is trusted, tells the boot marker.
    pub fn sync(&mut self) -> io::Result<()> {
        self.timed_sync().map(drop)
    }

    /// Likewise, and says how long the disk took over the write itself.
    pub fn timed_sync(&mut self) -> io::Result<Duration> {
        if self.pending.is_empty() {
            return Ok(Duration::ZERO);
        }
        if let Some(timeline) = self.entered.take() {
            let bytes = TIMELINE_FORMAT.encode(&(self.life.owner, timeline));
            TIMELINES.iter().try_for_each(|name| self.disk.replace(name, &bytes))?;
        }
        if std::mem::take(&mut self.has_new_handovers) {
            let bytes = EPOCHS_FORMAT.encode(&(self.life.owner, &self.carried.transitions));
            EPOCHS.iter().try_for_each(|name| self.disk.replace(name, &bytes))?;
        }
        self.carried.writes += 1;
        let segment = self.segments.back_mut().expect("there is always a segment");
        let stride_bytes = self.options.segment_bytes / STRIDES_A_SEGMENT;
        segment.write(&self.file, self.carried.writes, &self.pending, stride_bytes)?;
        self.pending.clear();
        let took = self.file.timed_sync()?;
        if segment.bytes >= self.options.segment_bytes {
            let (segment, file) =
                Segment::create(&self.disk, &Head::new(&self.life, &self.carried))?;
            self.segments.push_back(segment);
            self.file = file;
        }
        self.boot_marker.update(self.mark()).map(|()| took)
    }

    /// Syncs, declares the disk current, and keeps a boot marker from now on.
    pub fn trust(&mut self) -> io::Result<()> {
        self.accept()?;
        self.disk_state = DiskState::Current;
        if !self.boot_marker.is_kept()
            && let Err(error) = self.boot_marker.begin(self.mark())
        {
            // The marker only saves time, but an old one must not stay behind.
            tracing::warn!(%error, "cannot write the boot marker: the next start counts as a reboot");
            self.boot_marker.delete()?;
        }
        Ok(())
    }

    /// Gives up the segments that hold only blocks below `height`. The block at `height` stays, as
    /// the evidence that the log follows the snapshot there.
    ///
    /// Freeing a file can take far longer than a sync, so that is left to the caller, who must
    /// durably remove each of the names before the next.
    pub fn compact(&mut self, height: Height) -> Vec<String> {
        let closed = self.segments.iter().take(self.segments.len() - 1);
        let obsolete = closed.take_while(|segment| segment.reach < height).count();
        self.segments.drain(..obsolete).map(|segment| segment.name).collect()
    }

    fn push(&mut self, entry: &Entry) {
        let segment = self.segments.back_mut().expect("there is always a segment");
        segment.note(entry);
        self.carried.note(entry);
        kestrel_types::codec::encode_into(entry, &mut self.pending);
    }

    fn mark(&self) -> Mark {
        Mark::of(&self.carried, self.life.owner.replica)
    }
}

//! The archive worker: the one writer of the final history.
//!
//! Reads wait for [`Event::Archived`], so appending comes first, and all else that could take long
//! (sealing, filling gaps) is done in slices between appends, within the [budget](crate::budget). Repeats are only passed on to the
//! [`Resolver`], behind the blocks in which it will look for them.

mod backfill;
mod id_search;
mod prober;
mod repeats;
mod resolve;

use std::{io, sync::Arc, time::Duration};

use kestrel_replica::{ArchiveJob, Event, Expendable, FinalBlocks, Message};
use kestrel_store::{Disk, History, HistoryReader};
use kestrel_types::{Certificate, Height, Verifier};

use self::backfill::Backfill;
pub use self::{
    id_search::{IdSearch, submit},
    prober::Prober,
    resolve::{ResolveWork, Resolver},
};
use crate::{
    ArchiveWork, Fatal, SnapshotWork, Work, Worker,
    budget::{Budget, FREED_PER_BYTE, Turns},
};

/// A peer that is catching up gets one certificate in this many blocks. Each costs it four
/// signature checks; each that it goes without lengthens its receipts by a header.
const CERTIFICATE_STRIDE: u64 = 32;
/// It also gets one in this many bytes, since it keeps each result until a certificate follows.
const CERTIFICATE_STRIDE_BYTES: usize = 512 << 10;
/// A message grows up to this many times its usual size in order to reach a certificate,
const STRETCH_MAX: usize = 6;
/// or to span this much of the log's time. A pull takes a round trip, and one that brings less than
/// the cluster has added meanwhile never gains ground.
const SPAN_US_MIN: u64 = 500_000;

/// Keeps the final history, and shares it with peers.
pub struct ArchiveWorker<D: Disk> {
    history: History<D>,
    reader: HistoryReader<D>,
    backfill: Backfill,
    /// The blocks above this height stay, whatever the floor. It is that of the newest snapshot that a peer can
    /// start from, unless room had to be made.
    snapshot: Height,
    /// The state that this process started from. Its own next start needs no block up to there.
    start: Height,
    /// Whether a snapshot has not fitted on the disk since the last sealed one did.
    has_given_up_snapshot: bool,
    /// The last [`ArchiveWork::SnapshotLent`].
    lent: Option<Height>,
    /// Jobs for the snapshot worker, and the height that the history must reach for each.
    waiting: Vec<(Height, SnapshotWork)>,
    /// For scrubbing, sealing, merging and deleting, which take a slice each at a tick.
    upkeep: Turns,
    /// For the copy of history and the backlog of the index of ids, which take as many as they are given.
    bulk: Turns,
    has_id_work: bool,
}

impl<D: Disk> ArchiveWorker<D> {
    /// The worker of one replica in the cluster that has these keys, which booted from this snapshot.
    pub fn new(mut history: History<D>, verifier: Arc<dyn Verifier>, snapshot: Height) -> Self {
        history.set_handovers(verifier.handovers());
        let (reader, backfill) = (history.reader(), Backfill::new(verifier, history.options()));
        let (lent, waiting, has_id_work, budget) = (None, Vec::new(), false, Budget::default());
        let (start, upkeep, bulk) = (snapshot, budget.turns(), budget.turns());
        Self {
            history,
            reader,
            backfill,
            snapshot,
            start,
            has_given_up_snapshot: false,
            lent,
            waiting,
            upkeep,
            bulk,
            has_id_work,
        }
    }

    /// The same worker in a node that has this budget, and has started from a snapshot that may be later and have no seal.
    pub(crate) fn in_node(self, start: Height, budget: &Budget) -> Self {
        Self { start, upkeep: budget.turns(), bulk: budget.turns(), ..self }
    }

    /// Deletes a segment if one is due, and says what that counts for.
    fn trim(&mut self) -> io::Result<u64> {
        let bytes = self.reader.extent().bytes;
        self.history.trim(self.lent.map_or(self.snapshot, |lent| lent.min(self.snapshot)))?;
        Ok(bytes.saturating_sub(self.reader.extent().bytes) / FREED_PER_BYTE)
    }

    fn keep_up(&mut self, now: Duration) -> io::Result<()> {
        let (has_turn, before) = (now >= self.upkeep.next(), self.history.background_bytes());
        if has_turn {
            self.history.scrub(now)?;
        }
        self.history.repair()?;
        self.history.fill_from_tails()?;
        if has_turn {
            self.history.seal_slice()?;
        }
        let freed = if has_turn || self.reader.is_short_of_room() { self.trim()? } else { 0 };
        self.upkeep.spend(now, self.history.background_bytes() - before + freed);
        self.history.finish_filling()
    }

    fn handle(
        &mut self,
        job: ArchiveJob,
        now: Duration,
        out: &mut dyn FnMut(Work),
    ) -> io::Result<()> {
        match job {
            ArchiveJob::Append(blocks) => {
                blocks.iter().try_for_each(|block| self.history.append(block))?;
                let bytes = blocks.iter().map(|block| block.executed.block.bytes.len()).sum();
                self.backfill.pace.on_urgent(now, bytes);
                if let Some(last) = blocks.last() {
                    out(Work::Replica(Event::Archived(last.executed.header.height)));
                }
            }
            ArchiveJob::KeepTail(blocks) => self.history.keep_tail(&blocks)?,
            ArchiveJob::SkipTo(snapshot) => {
                self.history.skip_to_snapshot(&snapshot);
                self.snapshot = self.snapshot.max(snapshot.header.height);
                out(Work::Replica(Event::Archived(snapshot.header.height)));
            }
            ArchiveJob::Resolve(unresolved) => out(Work::Resolve(unresolved.into())),
            ArchiveJob::Serve(route, after, through) => {
                out(Work::Send(
                    route.carry(Message::FinalBlocks(self.blocks_after(after, through))),
                ));
            }
            ArchiveJob::Message(route, bytes) => {
                self.backfill.receive(&mut self.history, (route, &bytes), now, out)?;
            }
            ArchiveJob::Keys(verifier) => {
                self.history.set_handovers(verifier.handovers());
                self.backfill.verifier = verifier;
            }
            ArchiveJob::RaiseFloor(floor) => {
                self.history.raise_floor(floor);
                out(Work::Replica(Event::Floor(floor)));
            }
            ArchiveJob::MakeRoom(Expendable { at_once, as_last_resort }) => {
                let height = if self.has_given_up_snapshot { as_last_resort } else { at_once };
                self.snapshot = self.snapshot.max(height.min(self.start));
            }
            ArchiveJob::Tick(tick) => {
                self.keep_up(now)?;
                self.backfill.tick(&self.history, tick.peers, now, out);
            }
        }
        Ok(())
    }

    fn blocks_after(&self, after: Height, through: Option<Height>) -> FinalBlocks {
        let bytes_max = self.history.options().message_bytes_max;
        let (mut blocks, mut certificates) = (Vec::new(), Vec::<Certificate>::new());
        let (mut bytes, mut highest, mut began) = (0, None::<Certificate>, None);
        let mut certified_bytes = 0;
        let end = through.map_or(u64::MAX, |it| it.0.saturating_add(1));
        for stored in self.reader.checked(after.0.saturating_add(1)..end) {
            let stored = match stored {
                Ok(Some(stored)) => stored,
                Ok(None) => {
                    // The chain breaks here, so nothing proves the blocks since the last certificate.
                    let last = highest.as_ref().or(certificates.last());
                    blocks
                        .truncate(last.map_or(0, |it| it.claim.block.height.above(after)) as usize);
                    break;
                }
                Err(_) => break,
            };
            bytes += stored.size();
            blocks.push(stored.block());
            let span_us =
                stored.header.time.0.saturating_sub(began.get_or_insert(stored.header.time).0);
            if let Some(certificate) = stored.certificate {
                // Only a timeline's last certificate shows how far its readers' cursors hold.
                let timeline = certificate.claim.block.term.timeline();
                certificates
                    .extend(highest.take_if(|it| it.claim.block.term.timeline() != timeline));
                let previous = certificates.last().map_or(after, |last| last.claim.block.height);
                highest = Some(certificate);
                if stored.header.height.above(previous) >= CERTIFICATE_STRIDE
                    || bytes - certified_bytes >= CERTIFICATE_STRIDE_BYTES
                {
                    certified_bytes = bytes;
                    certificates.extend(highest.take());
                }
            }
            let is_certified = highest.is_some() || !certificates.is_empty();
            // A peer that names a range has asked for others too.
            let is_enough = through.is_some() || is_certified && span_us >= SPAN_US_MIN;
            if bytes >= if is_enough { bytes_max } else { bytes_max * STRETCH_MAX } {
                break;
            }
        }
        certificates.extend(highest);
        FinalBlocks { after, blocks, certificates }
    }
}

impl<D: Disk> Worker for ArchiveWorker<D> {
    type Job = ArchiveWork;

    fn run(
        &mut self,
        now: Duration,
        jobs: Vec<ArchiveWork>,
        out: &mut dyn FnMut(Work),
    ) -> Result<Option<Duration>, Fatal> {
        for job in jobs {
            match job {
                ArchiveWork::Job(job) => self.handle(job, now, out)?,
                ArchiveWork::SyncThen(height, job) => self.waiting.push((height, job)),
                ArchiveWork::SnapshotSaved(height) => {
                    (self.snapshot, self.has_given_up_snapshot) =
                        (self.snapshot.max(height), false);
                }
                ArchiveWork::SnapshotGivenUp => self.has_given_up_snapshot = true,
                ArchiveWork::IdsForgotten => self.history.note_forgotten_ids(),
                ArchiveWork::Search(search) => out(Work::Resolve(ResolveWork::Ids(search))),
                ArchiveWork::SnapshotLent(height) => self.lent = height,
            }
        }
        for (_, job) in self.waiting.extract_if(.., |(height, _)| *height <= self.reader.newest()) {
            self.history.sync()?;
            out(Work::Snapshot(job));
        }
        if now >= self.bulk.next() {
            let before = self.history.background_bytes();
            self.backfill.fill(&mut self.history)?;
            self.has_id_work = self.history.tend_ids();
            self.bulk.spend(now, self.history.background_bytes() - before);
        }
        let bulk_due =
            (self.has_id_work || self.backfill.has_arrived()).then(|| self.bulk.next().max(now));
        Ok(bulk_due.into_iter().chain(self.backfill.request(&self.history, now, out)).min())
    }
}

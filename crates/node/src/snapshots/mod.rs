//! The snapshot worker: saves this replica's snapshots, lends them to peers, and fetches theirs.
//!
//! All of it shares a disk with the log, whose syncs are urgent. So snapshots are saved, and old files freed, within
//! the [budget](crate::budget).
//! The worker also watches the free space on the disk.

mod download;
mod fetch;
mod file;
mod message;
mod plan;
mod schedule;
mod seals;
mod shredder;
mod sources;
mod store;

use std::{io, mem, sync::Arc, time::Duration};

use fetch::{Fetch, Fetched};
use file::Saving;
pub(crate) use file::{Flaw, is_costly, restore};
pub use file::{load_snapshot, save_snapshot, stored_accounts};
use kestrel_ledger::Checkpoint;
use kestrel_replica::{Event, Room, Route, SnapshotJob};
use kestrel_store::{
    Disk,
    snapshot::{Anchor, SealProof},
};
use kestrel_types::{Finality, Height, ReplicaSet, RulesSet, Verifier, codec};
use message::{Kind, Message, Offer, Reply, Request};
pub use schedule::Schedule;
use seals::Seals;
use shredder::Shredder;
pub use store::SnapshotReader;
pub(crate) use store::SnapshotStore;

use crate::{
    ArchiveWork, ExecutionWork, Fatal, LogWork, Options, SnapshotWork, Staged, Work, Worker,
    budget::{Budget, Turns},
    space::Space,
};

/// After a snapshot did not fit, no seal is asked for in this time. Each costs every replica a sweep.
const NO_ROOM_PAUSE: Duration = Duration::from_secs(60);

/// The pace of the [`SnapshotWorker`].
#[derive(Clone, Copy, Debug)]
pub struct SnapshotOptions {
    /// The most that a replica writes of its own snapshots while it is on schedule. Only the simulator sets a limit, to
    /// make its tiny snapshots last.
    pub bytes_per_second: u64,
    /// A snapshot takes no longer than this however busy the disk is, for a restart must replay that time too.
    pub writing_max: Duration,
    /// How much is written between two syncs on a busy disk. A sync of the log may have to wait behind this much.
    pub slice_bytes: usize,
    /// How much a fetch asks of one peer at once.
    pub window_bytes: usize,
    /// How long a fetch waits for an offer or a chunk before it looks elsewhere.
    pub timeout: Duration,
    /// The peers whose disks the operator vouches for. Nothing proves a snapshot without a certified seal, so even a
    /// recovery takes one only from these.
    pub trusted_unsealed: ReplicaSet,
}

impl Default for SnapshotOptions {
    fn default() -> Self {
        Self {
            bytes_per_second: u64::MAX,
            writing_max: Duration::from_secs(60),
            slice_bytes: 256 << 10,
            window_bytes: 4 << 20,
            timeout: Duration::from_secs(1),
            trusted_unsealed: ReplicaSet::default(),
        }
    }
}

/// Saves, serves and fetches snapshots.
pub struct SnapshotWorker<D: Disk> {
    options: SnapshotOptions,
    /// Those for loading a fetched snapshot, and those for running it.
    ledger: [kestrel_ledger::Options; 2],
    verifier: Arc<dyn Verifier>,
    supported_rules: RulesSet,
    store: SnapshotStore<D>,
    peers: Vec<Route>,
    saving: Option<Saving<D>>,
    turns: Turns,
    shredder: Shredder<D::File>,
    space: Space<D>,
    /// What was last reported as [`Event::Room`].
    room: Room,
    /// What was last reported as [`ArchiveWork::SnapshotLent`].
    lent: Option<Height>,
    seals: Seals,
    /// Without a sealed snapshot, a peer needs the blocks above this height.
    genesis: Height,
    fetch: Option<Fetch<D>>,
    /// What the last fetch brought, until the history is durable. Once it is in the store, a boot
    /// prefers it to the log, and can no longer replay the blocks that the history had not synced.
    fetched: Option<Fetched<D>>,
}

/// What the boot leaves for the worker.
pub(crate) struct Start {
    /// The height of the genesis, or zero if that is not known.
    pub(crate) genesis: Height,
    /// The snapshot that fell due in the replay.
    pub(crate) save: Option<(Checkpoint, Finality)>,
    /// The globals at its end.
    pub(crate) seals: Option<SealProof>,
    pub(crate) budget: Budget,
}

impl<D: Disk> SnapshotWorker<D> {
    pub(crate) fn new(
        store: SnapshotStore<D>,
        (space, room): (Space<D>, Room),
        verifier: Arc<dyn Verifier>,
        supported_rules: RulesSet,
        options: &Options,
        Start { genesis, save, seals, budget }: Start,
    ) -> Result<Self, Fatal> {
        let mut worker = Self {
            options: options.snapshots,
            ledger: [options.ledger_at_boot, options.ledger],
            verifier,
            supported_rules,
            store,
            peers: Vec::new(),
            saving: None,
            turns: budget.turns(),
            space,
            room,
            shredder: Shredder::new(budget.turns()),
            lent: None,
            seals: Seals::default(),
            genesis,
            fetch: None,
            fetched: None,
        };
        save.map(|snapshot| worker.save(snapshot)).transpose()?;
        seals.into_iter().for_each(|proof| worker.seals.learn(proof, None));
        Ok(worker)
    }

    fn save(&mut self, (checkpoint, finality): (Checkpoint, Finality)) -> Result<(), Fatal> {
        if checkpoint.manifest().globals().begins_seal(finality.header.height) {
            let unsealed = self.saving.take_if(|it| it.sealed_height().is_none());
            unsealed.map(|it| it.draft.abandon()).transpose()?;
        }
        if self.saving.is_none() {
            let (disk, parent) = (self.store.disk(), self.store.parent_for(finality.header.height));
            let anchor = Anchor::Certified(finality);
            self.saving = Some(Saving::begin(disk, store::SAVING, checkpoint, anchor, parent)?);
            self.limit_saving();
        }
        Ok(())
    }

    /// Must follow each change of the room, since only a disk that is short [gives a snapshot up](Self::is_out_of_room).
    fn limit_saving(&mut self) {
        if let Some(saving) = &mut self.saving {
            saving.bytes_left =
                if self.room == Room::Ample { u64::MAX } else { self.space.spare_bytes() };
        }
    }

    fn discard(&mut self, name: &str) -> io::Result<()> {
        let disk = self.store.disk();
        let file = match disk.open(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            opened => opened?,
        };
        disk.remove(name)?;
        disk.sync()?;
        self.shredder.take(file)
    }

    /// When the snapshot that is being saved gets its next slice. The log is freed only once it is whole.
    fn slice_due(&mut self, now: Duration) -> Option<Duration> {
        let behind_at = self.saving.as_mut()?.behind_at(now, self.options.writing_max);
        Some(if self.room == Room::Ample { behind_at.min(self.turns.next()) } else { now })
    }

    /// Saves one slice.
    fn toil(&mut self, now: Duration, out: &mut dyn FnMut(Work)) -> Result<(), Fatal> {
        // Its parent may have been found damaged, or been superseded by a fetch.
        let is_orphan =
            |it: &mut Saving<D>| it.parent.as_ref().is_some_and(|it| !self.store.holds(it));
        self.saving.take_if(is_orphan).map(|saving| saving.draft.abandon()).transpose()?;
        let Some(saving) = &mut self.saving else { return Ok(()) };
        let slice_bytes = self.options.slice_bytes.saturating_mul(self.turns.slice_scale());
        let written = saving.write_slice(slice_bytes);
        if written.as_ref().is_err_and(|it| self.is_out_of_room(it)) {
            return self.give_up(now, out);
        }
        let bytes = written? as u64;
        self.turns.spend(now, bytes);
        let pause = Duration::from_micros(bytes * 1_000_000 / self.options.bytes_per_second);
        self.turns.rest_until(now + pause);
        if let Some(saving) = self.saving.take_if(|saving| saving.is_whole()) {
            let height = saving.height();
            self.store.add(height, saving.draft, saving.parent.as_deref())?;
            if self.fetch.is_none() && self.fetched.is_none() {
                self.store.disk().remove(store::FETCHING)?;
            }
            tracing::info!(%height, "saved a snapshot");
            out(Work::Log(LogWork::Compact(height)));
        }
        Ok(())
    }

    /// A floor and a backup each bring a snapshot, on all replicas at once, and they are how full disks are freed. So
    /// one that does not fit on a disk that is known to be short is given up.
    fn is_out_of_room(&self, error: &io::Error) -> bool {
        error.kind() == io::ErrorKind::StorageFull && self.room != Room::Ample
    }

    fn give_up(&mut self, now: Duration, out: &mut dyn FnMut(Work)) -> Result<(), Fatal> {
        tracing::warn!("gave up a snapshot, because the disk has no room for it");
        self.saving.take().map(|saving| saving.draft.abandon()).transpose()?;
        self.store.disk().sync()?;
        self.seals.postpone(now + NO_ROOM_PAUSE);
        out(Work::Archive(ArchiveWork::SnapshotGivenUp));
        Ok(())
    }

    fn receive(
        &mut self,
        route: Route,
        bytes: &[u8],
        now: Duration,
        out: &mut dyn FnMut(Work),
    ) -> Result<(), Fatal> {
        match (codec::decode(bytes), &mut self.fetch) {
            (Ok(Message::Request(Request::Survey { above, kind })), _) => {
                let offer = self.answer_survey(above, kind, now, out);
                out(Message::Reply(Reply::Offer(offer.into())).send(route));
            }
            (Ok(Message::Request(Request::Chunk { height, index })), _) => {
                out(Message::Reply(self.store.chunk(height, index)?).send(route));
            }
            (Ok(Message::Reply(reply)), Some(fetch)) => {
                fetch.hear(route.to.replica, reply, self.store.disk())?;
            }
            _ => {}
        }
        Ok(())
    }

    /// The height of the snapshot that is being written, if that begins a seal.
    fn writing_sealed(&self) -> Option<Height> {
        self.saving.as_ref().and_then(Saving::sealed_height)
    }

    /// Gives the snapshot that waits for a proof its own, or gives up once that can no longer come.
    fn certify(&mut self, out: &mut dyn FnMut(Work)) -> io::Result<()> {
        let decided = self.store.uncertified_height().filter(|it| Some(*it) <= self.seals.newest());
        if let Some(height) = decided {
            self.store.certify(self.seals.proof_of(height))?;
            if self.store.sealed_height() == Some(height) {
                out(Work::Archive(ArchiveWork::SnapshotSaved(height)));
            }
        }
        Ok(())
    }

    /// Takes the next step towards holding a snapshot with a certified seal at this height or above.
    fn want_sealed(&mut self, wanted: Height, now: Duration, out: &mut dyn FnMut(Work)) {
        let uncertified = self.writing_sealed().or(self.store.uncertified_height());
        let asked =
            self.seals.ask(wanted, uncertified, (now, self.options.timeout / fetch::SURVEYS));
        asked.into_iter().for_each(|it| out(Work::Replica(Event::WantSeal(it))));
    }

    fn answer_survey(
        &mut self,
        above: Height,
        kind: Kind,
        now: Duration,
        out: &mut dyn FnMut(Work),
    ) -> Offer {
        let best = self.store.offer(above, kind);
        let height = best.as_ref().map_or(above, |it| it.anchor.header().height);
        let proof = self.store.proof_of(height).or(self.seals.proof_of(height)).cloned();
        let is_writing = self.writing_sealed().is_some();
        match kind {
            Kind::Fresh(fresh_above) if best.is_none() => {
                self.saving.iter_mut().for_each(|saving| saving.is_awaited |= is_writing);
                self.want_sealed(above.max(fresh_above), now, out);
            }
            Kind::ProofOnly if proof.is_none() => {
                let asked = self.seals.pace(above, (now, self.options.timeout / fetch::SURVEYS));
                asked.into_iter().for_each(|it| out(Work::Replica(Event::WantSeal(it))));
            }
            _ => {}
        }
        Offer { asked: (above, kind), heights: self.store.heights(), best, proof, is_writing }
    }

    fn drive_fetch(&mut self, out: &mut dyn FnMut(Work)) -> Result<(), Fatal> {
        let Some(fetch) = &mut self.fetch else { return Ok(()) };
        let [loading, _] = self.ledger;
        fetch.check_chunks(loading.threads)?;
        if fetch.advance(&self.peers, out)? {
            self.fetched = self.fetch.take().and_then(Fetch::finish);
            out(match self.fetched {
                Some(_) => {
                    Work::Archive(ArchiveWork::SyncThen(Height(0), SnapshotWork::HistorySynced))
                }
                None => Work::Replica(Event::SnapshotFetched(None)),
            });
        }
        Ok(())
    }

    fn store_fetched(&mut self, out: &mut dyn FnMut(Work)) -> Result<(), Fatal> {
        let Fetched { download, proof } =
            self.fetched.take().expect("only a fetch has the history synced");
        let (height, finality) = (download.height(), download.finality);
        let Some(file) = self.store.add(height, download.draft, None)? else {
            out(Work::Replica(Event::SnapshotFetched(None)));
            return Ok(());
        };
        if proof.is_some() && self.store.uncertified_height() == Some(height) {
            self.store.certify(proof.as_ref())?;
            out(Work::Archive(ArchiveWork::SnapshotSaved(height)));
        }
        // An older one would keep the whole of the replaced state in memory until it was done.
        let older = self.saving.take_if(|saving| saving.height() <= height);
        older.map(|saving| saving.draft.abandon()).transpose()?;
        let [loading, running] = self.ledger;
        let load = Box::new(move || {
            let damaged = |_| {
                io::Error::new(
                    io::ErrorKind::InvalidData,
                    "a snapshot was damaged as soon as it was fetched",
                )
            };
            let mut ledger = restore(&file, loading)?.map_err(damaged)?;
            ledger.set_options(running);
            Ok(ledger)
        });
        let report = Some(Box::new(finality.clone()));
        out(Work::Execution(ExecutionWork::Stage(Box::new(Staged { load, finality }))));
        out(Work::Replica(Event::SnapshotFetched(report)));
        Ok(())
    }
}

impl<D: Disk> Worker for SnapshotWorker<D> {
    type Job = SnapshotWork;

    fn run(
        &mut self,
        now: Duration,
        jobs: Vec<SnapshotWork>,
        out: &mut dyn FnMut(Work),
    ) -> Result<Option<Duration>, Fatal> {
        self.fetch.iter_mut().for_each(|fetch| fetch.keep_time(now));
        for job in jobs {
            match job {
                SnapshotWork::Job(SnapshotJob::Tick(tick)) => {
                    self.peers = tick.peers;
                    let room = self.space.review(now, self.store.newest_bytes())?;
                    if mem::replace(&mut self.room, room) != room {
                        tracing::warn!(?room, "the room on the disk has changed");
                        out(Work::Replica(Event::Room(room)));
                        self.limit_saving();
                        if room == Room::Ample {
                            self.seals.postpone(now);
                        }
                    }
                }
                SnapshotWork::Job(SnapshotJob::Keys(verifier)) => {
                    self.fetch.iter_mut().for_each(|fetch| fetch.verifier = verifier.clone());
                    self.verifier = verifier;
                }
                SnapshotWork::Job(SnapshotJob::Fetch(order)) => {
                    let (verifier, rules) = (self.verifier.clone(), self.supported_rules);
                    self.fetch = Some(Fetch::new(now, order, self.options, verifier, rules));
                }
                SnapshotWork::Job(SnapshotJob::Message(route, bytes)) => {
                    self.receive(route, &bytes, now, out)?;
                }
                SnapshotWork::Save(snapshot) => match self.save(*snapshot) {
                    Err(Fatal::Disk(error)) if self.is_out_of_room(&error) => {
                        self.give_up(now, out)?
                    }
                    saved => saved?,
                },
                SnapshotWork::Seals(proof) => {
                    self.seals.learn(*proof, self.writing_sealed());
                    self.certify(out)?;
                }
                SnapshotWork::HistorySynced => self.store_fetched(out)?,
                SnapshotWork::Entered(timeline) => self.store.timeline = timeline,
                SnapshotWork::Discard(names) => {
                    names.iter().try_for_each(|name| self.discard(name))?;
                }
            }
        }
        self.drive_fetch(out)?;
        let lease = self.options.timeout * fetch::STALLS_MAX;
        self.store.release(now, lease).into_iter().try_for_each(|file| self.shredder.take(file))?;
        // This goes before the news of a later snapshot, which lets more history go.
        let lent = self.store.oldest_on_loan(now);
        if mem::replace(&mut self.lent, lent) != lent {
            out(Work::Archive(ArchiveWork::SnapshotLent(lent)));
        }
        if self.slice_due(now).is_some_and(|due| now >= due) {
            self.toil(now, out)?;
        }
        self.certify(out)?;
        let wanted = self.seals.needed_by_floor();
        if wanted > self.store.sealed_height().unwrap_or(self.genesis) {
            self.want_sealed(wanted, now, out);
        }
        // Once it has read its draft, a fetch needs no timer: the replica's ticks drive it.
        let fetch_due = self.fetch.as_ref().is_some_and(Fetch::is_recovering).then_some(now);
        let freeing_due = self.shredder.work(now, self.room != Room::Ample)?;
        let due = [fetch_due, self.slice_due(now), freeing_due].into_iter().flatten().min();
        Ok(due.map(|it| it.max(now)))
    }
}

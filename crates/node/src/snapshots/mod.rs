//! The snapshot worker: saves this replica's snapshots, lends them to peers, and fetches theirs.
//!
//! None of it is urgent, and all of it shares a disk with the log, whose syncs are. So it goes a
//! slice at a time, at a set pace. The worker also watches the free space on the disk.

mod fetch;
mod file;
mod message;
mod plan;
mod schedule;
mod shredder;
mod sources;
mod store;

use std::{io, mem, sync::Arc, time::Duration};

use fetch::{Fetch, Fetched};
use file::Saving;
pub(crate) use file::{Flaw, restore};
pub use file::{load_snapshot, save_snapshot};
use kestrel_ledger::Checkpoint;
use kestrel_replica::{Event, Room, Route, SnapshotJob};
use kestrel_store::{Disk, snapshot::Anchor};
use kestrel_types::{Finality, Height, RulesSet, Verifier, codec};
use message::Message;
pub use schedule::Schedule;
use shredder::Shredder;
pub use store::SnapshotReader;
pub(crate) use store::SnapshotStore;

use crate::{
    ArchiveWork, ExecutionWork, Fatal, LogWork, Options, SnapshotWork, Work, Worker, space::Space,
};

/// The pace of the [`SnapshotWorker`].
#[derive(Clone, Copy, Debug)]
pub struct SnapshotOptions {
    /// How fast a replica writes its own snapshots.
    pub bytes_per_second: u64,
    /// It goes faster if one would take longer than this, for a restart must replay that time too.
    pub writing_max: Duration,
    /// How much is written between two syncs. A sync of the log may have to wait behind this much.
    pub slice_bytes: usize,
    /// How much a fetch asks of one peer at once.
    pub window_bytes: usize,
    /// How long a fetch waits for an offer or a chunk before it looks elsewhere.
    pub timeout: Duration,
}

impl Default for SnapshotOptions {
    fn default() -> Self {
        Self {
            bytes_per_second: 16 << 20,
            writing_max: Duration::from_secs(20),
            slice_bytes: 256 << 10,
            window_bytes: 4 << 20,
            timeout: Duration::from_secs(1),
        }
    }
}

/// Saves, serves and fetches snapshots.
pub struct SnapshotWorker<D: Disk> {
    options: SnapshotOptions,
    ledger: kestrel_ledger::Options,
    verifier: Arc<dyn Verifier>,
    supported_rules: RulesSet,
    store: SnapshotStore<D>,
    peers: Vec<Route>,
    saving: Option<Saving<D>>,
    /// That does not go on before this time.
    rest_until: Duration,
    shredder: Shredder<D::File>,
    space: Space<D>,
    /// What was last reported as [`Event::Room`].
    room: Room,
    /// What was last reported as [`ArchiveWork::SnapshotLent`].
    lent: Option<Height>,
    fetch: Option<Fetch<D>>,
    /// What the last fetch brought, until the history is durable. Once it is in the store, a boot
    /// prefers it to the log, and can no longer replay the blocks that the history had not synced.
    fetched: Option<Fetched<D>>,
}

impl<D: Disk> SnapshotWorker<D> {
    pub(crate) fn new(
        store: SnapshotStore<D>,
        (space, room): (Space<D>, Room),
        verifier: Arc<dyn Verifier>,
        supported_rules: RulesSet,
        options: &Options,
        save: Option<SnapshotWork>,
    ) -> Result<Self, Fatal> {
        let mut worker = Self {
            options: options.snapshots,
            ledger: options.ledger,
            verifier,
            supported_rules,
            store,
            peers: Vec::new(),
            saving: None,
            rest_until: Duration::ZERO,
            space,
            room,
            shredder: Shredder::new(),
            lent: None,
            fetch: None,
            fetched: None,
        };
        if let Some(SnapshotWork::Save(snapshot)) = save {
            worker.save(*snapshot)?;
        }
        Ok(worker)
    }

    fn save(&mut self, (checkpoint, finality): (Checkpoint, Finality)) -> Result<(), Fatal> {
        if self.saving.is_none() {
            let (disk, parent) = (self.store.disk(), self.store.parent_for(finality.header.height));
            let anchor = Anchor::Certified(finality);
            self.saving = Some(Saving::begin(disk, store::SAVING, checkpoint, anchor, parent)?);
        }
        Ok(())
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

    /// Saves one slice, and returns how long to rest after it.
    fn toil(&mut self, out: &mut dyn FnMut(Work)) -> Result<Duration, Fatal> {
        // Its parent may have been found damaged, or been superseded by a fetch.
        let is_orphan =
            |it: &mut Saving<D>| it.parent.as_ref().is_some_and(|it| !self.store.holds(it));
        self.saving.take_if(is_orphan).map(|saving| saving.draft.abandon()).transpose()?;
        let Some(saving) = &mut self.saving else { return Ok(Duration::ZERO) };
        let (bytes, share) = saving.write_slice(self.options.slice_bytes)?;
        if let Some(saving) = self.saving.take_if(|saving| saving.is_whole()) {
            let height = saving.height();
            self.store.add(height, saving.draft, saving.parent.as_deref())?;
            if self.fetch.is_none() && self.fetched.is_none() {
                self.store.disk().remove(store::FETCHING)?;
            }
            tracing::info!(%height, "saved a snapshot");
            out(Work::Log(LogWork::Compact(height)));
            out(Work::Archive(ArchiveWork::SnapshotSaved(height)));
        }
        Ok(self.pause_after(bytes).min(self.options.writing_max.mul_f64(share)))
    }

    fn pause_after(&self, bytes: usize) -> Duration {
        Duration::from_micros(bytes as u64 * 1_000_000 / self.options.bytes_per_second)
    }

    fn receive(
        &mut self,
        route: Route,
        bytes: &[u8],
        out: &mut dyn FnMut(Work),
    ) -> Result<(), Fatal> {
        match (codec::decode(bytes), &mut self.fetch) {
            (Ok(Message::Request(request)), _) => {
                out(Message::Reply(self.store.answer(request)?).send(route));
            }
            (Ok(Message::Reply(reply)), Some(fetch)) => {
                fetch.hear(route.to.replica, reply, self.store.disk())?;
                // Peers can be sending more while the chunks that queued up are verified.
                fetch.ask_for_chunks(&self.peers, out);
            }
            _ => {}
        }
        Ok(())
    }

    fn drive_fetch(&mut self, out: &mut dyn FnMut(Work)) -> Result<(), Fatal> {
        let Some(fetch) = &mut self.fetch else { return Ok(()) };
        fetch.recover()?;
        if !fetch.is_over(&self.peers) {
            fetch.follow_up(&self.peers, out);
            return Ok(());
        }
        self.fetched = self.fetch.take().map(Fetch::finish).transpose()?.flatten();
        out(match self.fetched {
            Some(_) => Work::Archive(ArchiveWork::SyncThen(Height(0), SnapshotWork::HistorySynced)),
            None => Work::Replica(Event::SnapshotFetched(None)),
        });
        Ok(())
    }

    fn store_fetched(&mut self, out: &mut dyn FnMut(Work)) -> Result<(), Fatal> {
        let Fetched { ledger, finality, draft } =
            self.fetched.take().expect("only a fetch has the history synced");
        self.store.add(finality.header.height, draft, None)?;
        // An older one would keep the whole of the replaced state in memory until it was done.
        let older = self.saving.take_if(|saving| saving.height() <= finality.header.height);
        older.map(|saving| saving.draft.abandon()).transpose()?;
        let report = Some(Box::new(finality.clone()));
        out(Work::Execution(ExecutionWork::Stage(Box::new((ledger, finality)))));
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
                    }
                }
                SnapshotWork::Job(SnapshotJob::Fetch(above, timeline)) => {
                    let (verifier, ledger) = (self.verifier.clone(), self.ledger);
                    let fetch = Fetch::new(
                        now,
                        (above, timeline),
                        self.options,
                        verifier,
                        self.supported_rules,
                        ledger,
                    );
                    self.fetch = Some(fetch);
                }
                SnapshotWork::Job(SnapshotJob::Message(route, bytes)) => {
                    self.receive(route, &bytes, out)?;
                }
                SnapshotWork::Save(snapshot) => self.save(*snapshot)?,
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
        if now >= self.rest_until {
            self.rest_until = now + self.toil(out)?;
        }
        // Once it has read its draft, a fetch needs no timer: the replica's ticks drive it.
        let fetch_due = self.fetch.as_ref().is_some_and(Fetch::is_recovering).then_some(now);
        let saving_due = self.saving.is_some().then_some(self.rest_until);
        Ok([fetch_due, saving_due, self.shredder.work(now)?].into_iter().flatten().min())
    }
}

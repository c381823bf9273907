//! The archiver: follows a cluster, executes each block again, stores it, and raises the floor.
//!
//! ```text
//! source ──► check ──► execute ──► write packs ──► write snapshots      see `pipeline`
//!                                       │
//!                                       ▼
//!                               floor        scrub
//! ```
//!
//! It keeps nothing but the archive. A *session* finds where that ends, loads its newest snapshot, and runs
//! these stages until one fails. The next session begins afresh, exactly as after a crash.

mod execute;
mod floor;
mod pipeline;
mod report;
mod scrubber;
mod source;

use std::{
    net::TcpListener,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use kestrel_types::{Finality, Height};
use parking_lot::Mutex;

use self::{execute::Executor, floor::Floor, report::Progress, source::Source};
pub use self::{floor::Retention, report::Report, source::Connect};
use crate::{
    Alarm, AlarmKind, Archive, Location, Unsuitable,
    storage::{Copies, SlowLine},
};

/// The pause before a call is tried again. That before a new session doubles up to the second figure.
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const SESSION_PAUSE_MAX: Duration = Duration::from_secs(16);

/// How the archiver runs.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// How much history stays on the replicas. With no bound here, their own settings say.
    pub retention: Retention,
    /// No block waits longer than this for its pack to fill. It also paces the floor and the scrub.
    pub flush_interval: Duration,
    /// The longest time between two snapshots, by the ledger's date.
    pub snapshot_interval: Duration,
    /// How fast each location is read again in search of decay, besides twice what is archived. It is not zero.
    pub scrub_bytes_per_second: u64,
    /// Whether to stop at the present, and at the first error.
    pub once: bool,
}

/// Follows one cluster.
pub struct Archiver {
    options: Options,
    connect: Box<Connect>,
    progress: Arc<Progress>,
    is_stopping: AtomicBool,
}

impl Archiver {
    /// An archiver that writes the same objects to each of these locations.
    pub fn new(locations: Vec<Location>, connect: Box<Connect>, options: Options) -> Result<Self> {
        let copies = Arc::new(Copies::new(locations)?);
        // A missing profile or key is reported now. This does not wait for the cluster.
        let progress = Arc::new(Progress::new(copies, Source::connect(&*connect)?.keys.cluster));
        if let Err(why) = progress.copies.require_safe() {
            tracing::warn!("{why}");
        }
        Ok(Self { options, connect, progress, is_stopping: AtomicBool::new(false) })
    }

    /// How it is doing.
    pub fn report(&self) -> Report {
        self.progress.report()
    }

    /// Serves `/metrics`, `/status` and `/healthz` for as long as the process lives.
    pub fn serve(&self, listener: TcpListener) -> Result<()> {
        report::serve(self.progress.clone(), listener)
    }

    /// Makes [`Self::run`] return soon. Killing the process instead is just as safe.
    pub fn stop(&self) {
        self.is_stopping.store(true, Ordering::Relaxed);
    }

    /// Runs until it is stopped, or until the archive proves [`Unsuitable`].
    pub fn run(&self) -> Result<()> {
        let mut pause = RETRY_PAUSE;
        loop {
            let begun = Instant::now();
            match self.run_session() {
                Err(error) if self.options.once || error.is::<Unsuitable>() => return Err(error),
                Err(error) if !self.is_stopping() => self.progress.note_error(&error),
                _ => return Ok(()),
            }
            pause = if begun.elapsed() > SESSION_PAUSE_MAX { RETRY_PAUSE } else { pause };
            if !sleep_unless(pause, || self.is_stopping()) {
                return Ok(());
            }
            pause = (2 * pause).min(SESSION_PAUSE_MAX);
        }
    }

    fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed)
    }

    fn run_session(&self) -> Result<()> {
        self.progress.note_incomplete(None);
        let source = Source::connect(&*self.connect)?;
        let mut archive = Archive::create(self.progress.copies.clone(), source.keys.cluster)?;
        self.progress.set_alarms(&archive.alarms()?);
        let head = source.head()?;
        enter_timeline(&mut archive, &source, &head)?;
        source.mark_ledger()?;
        archive.note_writer(source.client().identity())?;
        let (hole, written_snapshot, lost_snapshot, failure) = Default::default();
        let session = Session {
            archiver: self,
            archive,
            source,
            head,
            hole,
            written_snapshot,
            lost_snapshot,
            failure,
        };
        let archive = session.archive.clone();
        let ended = session.run();
        if let Some(alarm) = ended.as_ref().err().and_then(|it| it.downcast_ref::<Alarm>()) {
            archive.raise(alarm)?;
            self.progress.set_alarms(&archive.alarms()?);
        }
        ended
    }
}

/// Follows the cluster across a recovery. The new profile is the operator's word that there was one.
fn enter_timeline(archive: &mut Archive, source: &Source<'_>, head: &Finality) -> Result<()> {
    let name = head.header.term.timeline();
    if name == archive.timeline.first_term {
        return Ok(());
    }
    let timeline = source.keys.timeline.clone().unwrap_or_default();
    ensure!(
        name == timeline.first_term,
        "the cluster is in another timeline than the archive and the profile. After `kestrel \
         recover`, give the archiver the new profile"
    );
    archive.enter(timeline)?;
    tracing::warn!("the cluster was recovered. The archive keeps any blocks that it gave up");
    Ok(())
}

/// Sleeps, and says whether it did so to the end.
fn sleep_unless(duration: Duration, is_over: impl Fn() -> bool) -> bool {
    let begun = Instant::now();
    while !is_over() {
        let Some(left) = duration.checked_sub(begun.elapsed()) else { return true };
        thread::sleep(left.min(Duration::from_millis(50)));
    }
    false
}

/// What the stages share.
struct Session<'a> {
    archiver: &'a Archiver,
    archive: Archive,
    source: Source<'a>,
    /// The cluster's newest header when the session began.
    head: Finality,
    /// The highest block that it has found lost for good. Execution must start at or above that.
    hole: Mutex<Option<Height>>,
    /// The height and the name of the last snapshot that it has written.
    written_snapshot: Mutex<Option<(Height, String)>>,
    /// The height of the newest snapshot that it has found lost. Another is due at once.
    lost_snapshot: Mutex<Option<Height>>,
    /// The first error of any stage, which ends the others.
    failure: Mutex<Option<anyhow::Error>>,
}

impl Session<'_> {
    fn run(mut self) -> Result<()> {
        let alarms = self.archive.alarms()?;
        if let Some(fork) = alarms.iter().find(|it| it.kind == AlarmKind::Fork) {
            return Err(fork.clone().into());
        }
        self.rewrite_lost_records()?;
        let executor = Executor::resume(&self)?;
        // From here on, a location that fails holds up only the floor.
        self.archive.may_skip = true;
        let (session, mut floor) = (&self, Floor::default());
        thread::scope(|scope| {
            if !session.options().once {
                scope.spawn(|| session.stage(|| floor.run(session)));
                scope.spawn(|| session.stage(|| scrubber::run(session)));
            }
            pipeline::run(session, executor);
        });
        self.failure.lock().take().map_or(Ok(()), Err)?;
        scrubber::complete(&self);
        floor.finish(&self)
    }

    fn options(&self) -> &Options {
        &self.archiver.options
    }

    fn progress(&self) -> &Progress {
        &self.archiver.progress
    }

    fn hole(&self) -> Option<Height> {
        *self.hole.lock()
    }

    fn note_hole(&self, last: Height) {
        let mut hole = self.hole.lock();
        *hole = hole.max(Some(last));
    }

    /// Runs one stage. If it fails or panics, the others end too.
    fn stage(&self, work: impl FnOnce() -> Result<()>) {
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(work));
        if let Err(error) = result.unwrap_or_else(|_| Err(anyhow::anyhow!("a stage has panicked")))
        {
            self.failure.lock().get_or_insert(error);
        }
    }

    /// Waits, and fails if the session is over.
    fn pause(&self, duration: Duration) -> Result<()> {
        let is_over = || self.archiver.is_stopping() || self.failure.lock().is_some();
        ensure!(sleep_unless(duration, is_over), "the archiver is stopping");
        Ok(())
    }

    /// Tries a write until it succeeds, since a new session would have to load the ledger again.
    fn persist<T>(&self, mut write: impl FnMut() -> Result<T>) -> Result<T> {
        loop {
            match write() {
                Err(error) if !self.options().once || error.is::<SlowLine>() => {
                    self.progress().note_error(&error)
                }
                result => return result,
            }
            self.pause(RETRY_PAUSE)?;
        }
    }

    /// Replaces, from the cluster, the records of the timeline and the voters that every copy has lost.
    fn rewrite_lost_records(&self) -> Result<()> {
        self.archive.rewrite_lost_records(&*self.source.keys_for(Some(&self.head.certificate))?)
    }

    /// Freezes the floor, and records why.
    fn raise(&self, alarm: &Alarm) -> Result<()> {
        self.persist(|| self.archive.raise(alarm))?;
        self.progress().set_alarms(&self.archive.alarms()?);
        Ok(())
    }
}

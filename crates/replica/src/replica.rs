//! The parts of a replica, and the order in which they get their turn.

use std::{mem, time::Duration};

use kestrel_types::{Height, Promise, Provenance, ReplicaId};

use crate::{
    ArchiveJob, Clock, Command, Config, Endpoint, Envelope, Event, Message, Notice, Patience,
    Recovered, SnapshotJob, Standing, Tick, Tuning,
    admit::Admission,
    answer::Reads,
    backlog::{Milestones, Unarchived},
    beat::Beat,
    brake::Brake,
    catch_up::CatchUp,
    certify::Certifier,
    cut::Cutter,
    elect::Elector,
    forward::Forwarder,
    generations::GenerationTracker,
    ledger_time::LedgerClock,
    order::Order,
    peers::Peers,
    persist::Writer,
    recency::Recency,
    rejoin::Rejoin,
    speculate::Chain,
    throttle::Throttle,
};

/// The time between the [`Tick`]s that workers get.
const TICK_INTERVAL: Duration = Duration::from_millis(100);

/// One replica. Give it events with [`handle`](Self::handle), then [`poll`](Self::poll) it and do
/// what it says; poll it again at its [`deadline`](Self::deadline) at the latest.
pub struct Replica {
    pub(crate) tuning: Tuning,
    pub(crate) provenance: Provenance,
    pub(crate) clock: Clock,
    pub(crate) ledger_clock: LedgerClock,
    /// Given to the writer whenever it changes. Its term is at least that of every block.
    pub(crate) promise: Promise,

    pub(crate) admission: Admission,
    pub(crate) forwarder: Forwarder,
    pub(crate) cutter: Cutter,
    /// Runs only while the replica is trusted and not catching up. While it runs, it alone changes
    /// the promise and the chain's blocks.
    pub(crate) order: Option<Order>,
    pub(crate) chain: Chain,
    pub(crate) certifier: Certifier,
    pub(crate) reads: Reads,
    pub(crate) recency: Recency,

    pub(crate) peers: Peers,
    pub(crate) writer: Writer,
    pub(crate) unarchived: Unarchived,
    pub(crate) milestones: Milestones,
    pub(crate) throttle: Throttle,
    pub(crate) beat: Beat,
    pub(crate) brake: Brake,
    pub(crate) elector: Elector,
    /// Present while the replica pulls blocks, which a suspect always does.
    pub(crate) catch_up: Option<CatchUp>,
    /// When the log last held every block that is known to be certified.
    pub(crate) abreast_at: Duration,
    /// Present while the replica is suspect.
    pub(crate) rejoin: Option<Rejoin>,
    pub(crate) generations: GenerationTracker,

    pub(crate) draining: bool,
    pub(crate) halted: bool,
    pub(crate) pulse_due: Duration,
    tick_due: Duration,
    pub(crate) out: Vec<Command>,
}

impl Replica {
    /// A replica that carries on from what its disk holds.
    pub fn new(config: Config, recovered: Recovered, clock: Clock) -> Self {
        let Config { id, incarnation, entropy, signer, verifier, rules_max, tuning } = config;
        let Recovered { provenance, promise, generations, final_header, certificate, blocks } =
            recovered;
        let me = Endpoint { replica: id, incarnation };
        let now = clock.monotonic;
        Self {
            provenance,
            clock,
            ledger_clock: LedgerClock::new(id, verifier.replicas(), final_header.time, now),
            promise,
            admission: Admission::new(&tuning),
            forwarder: Forwarder::new(me),
            cutter: Cutter::new(entropy),
            order: None,
            chain: Chain::new(final_header, blocks, now),
            reads: Reads::new(final_header.height),
            recency: Recency::default(),
            peers: Peers::new(me, verifier.replicas(), rules_max, &tuning),
            certifier: Certifier::new(signer, verifier, certificate, &tuning),
            writer: Writer::default(),
            unarchived: Unarchived::default(),
            milestones: Milestones::default(),
            throttle: Throttle::new(now),
            beat: Beat::new(&tuning, now, final_header.requests_total),
            brake: Brake::default(),
            elector: Elector::new(now),
            catch_up: Some(CatchUp::new(final_header.height, Height(0))),
            abreast_at: now,
            rejoin: Some(Rejoin::new(provenance, now)),
            generations: GenerationTracker::new(id, generations),
            draining: false,
            halted: false,
            pulse_due: now,
            tick_due: now,
            out: Vec::new(),
            tuning,
        }
    }

    /// Takes note of one event. What follows from it comes out of the next [`poll`](Self::poll).
    pub fn handle(&mut self, clock: Clock, event: Event) {
        if self.halted {
            return;
        }
        self.clock = clock;
        match event {
            Event::Submit(submission) => self.on_submit(submission),
            Event::Read(call, freshness) => self.on_read(call, freshness),
            Event::Message(envelope) => self.on_message(envelope),
            Event::Reconnected(peer) => self.on_reconnected(peer),
            Event::Synced(write) => self.on_synced(write),
            Event::Executed(executed) => self.on_executed(executed),
            Event::Resolved(call) => self.admission.release_resolved(call),
            Event::Archived(height) => self.on_archived(height),
            Event::SnapshotFetched(finality) => self.on_snapshot_fetched(finality.map(|it| *it)),
            Event::Vouch => self.on_vouch(),
            Event::Bootstrap => self.on_bootstrap(),
            Event::Drain => self.on_drain(),
        }
    }

    /// Moves every stage as far as it can go, and returns what must be done, in order.
    pub fn poll(&mut self, clock: Clock) -> Vec<Command> {
        self.clock = clock;
        // The far end of the pipeline goes first: what leaves it makes room for what enters.
        if !self.halted {
            self.vote();
            self.finalize();
        }
        if !self.halted {
            self.rejoin();
            self.catch_up();
            self.elect();
            self.forward();
            self.cut();
            self.order();
            self.speculate();
            self.keep_time();
            self.persist();
        }
        mem::take(&mut self.out)
    }

    /// When to poll again if nothing happens before, on the monotonic clock.
    pub fn deadline(&self) -> Duration {
        if self.halted {
            return Duration::MAX;
        }
        let timers = [self.parcel_due(), self.block_due(), self.write_due(), self.election_due()];
        timers.into_iter().flatten().fold(self.pulse_due, Duration::min)
    }

    /// What it need not be woken for before its [`deadline`](Self::deadline). That is nothing,
    /// unless it is going to wake for its next parcel.
    pub fn patience(&self) -> Option<Patience> {
        self.parcel_due().map(|_| Patience { certified: self.certifier.certified_height() })
    }

    fn on_message(&mut self, envelope: Envelope) {
        let Some(Envelope { route, message }) = self.screen(envelope) else { return };
        let (from, back) = (route.from.replica, route.reversed());
        match message {
            Message::Hello(_) | Message::Welcome(_) => {}
            Message::Pulse(pulse) => self.on_pulse(from, *pulse),
            Message::Forward(lane, parcel) => self.on_parcel(from, lane, parcel),
            Message::Relay(lane, parcel) => self.on_relay(lane, parcel),
            Message::Raft(message) => self.on_raft(from, message),
            Message::Vote(vote) => self.certifier.count(from, vote),
            Message::FinalBlocks(blocks) => self.on_final_blocks(from, blocks),
            Message::RollCall(step) => self.on_roll_call(from, step),
            Message::Pull(after) => self.out.push(Command::Archive(ArchiveJob::Serve(back, after))),
            Message::Archive(bytes) => {
                self.out.push(Command::Archive(ArchiveJob::Message(back, bytes)));
            }
            Message::Snapshot(bytes) => {
                self.out.push(Command::Snapshot(SnapshotJob::Message(back, bytes)));
            }
        }
    }

    fn on_drain(&mut self) {
        self.draining = true;
        self.pulse_soon();
    }

    /// Runs everything that needs no finer timer than the pulse.
    fn keep_time(&mut self) {
        let now = self.now();
        if now < self.pulse_due {
            return;
        }
        self.take_own_measure(now - self.pulse_due);
        self.pulse_due = now + self.tuning.pulse_interval;
        self.review_leadership();
        self.review_beat();
        self.review_progress();
        self.review_lag();
        self.review_brake();
        self.review_throttle();
        self.review_admission();
        self.resend_overdue();
        self.expire_reads();
        self.review_recency();
        self.pulse();
        if now >= self.tick_due {
            self.tick_due = now + TICK_INTERVAL;
            let sources = self.peers.nearest_first(now);
            let peers = sources.into_iter().filter_map(|peer| self.peers.route(peer)).collect();
            let tick = Tick { now, peers };
            self.out.push(Command::Archive(ArchiveJob::Tick(tick.clone())));
            self.out.push(Command::Snapshot(SnapshotJob::Tick(tick)));
        }
    }

    /// Brings the next pulse forward, so that peers hear of a change at once.
    pub(crate) fn pulse_soon(&mut self) {
        self.pulse_due = self.pulse_due.min(self.now());
    }

    pub(crate) fn id(&self) -> ReplicaId {
        self.peers.me.replica
    }

    pub(crate) fn now(&self) -> Duration {
        self.clock.monotonic
    }

    pub(crate) fn standing(&self) -> Standing {
        match self {
            Self { rejoin: Some(_), .. } => Standing::Suspect,
            Self { catch_up: Some(_), .. } => Standing::CatchingUp,
            Self { draining: true, .. } => Standing::Draining,
            _ => Standing::Active,
        }
    }

    pub(crate) fn send(&mut self, to: ReplicaId, message: Message) {
        self.out.extend(self.peers.route(to).map(|route| Command::Send(route.carry(message))));
    }

    pub(crate) fn notice(&mut self, notice: Notice) {
        self.out.push(Command::Notice(notice));
    }
}

//! Three replicas on a network with no delay, whose blocks hold no requests.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use kestrel_types::{DiskState::*, ReplicaSet, TimelineId, *};

use crate::*;

pub(super) const STEP: Duration = Duration::from_millis(5);
pub(super) const SECOND: Duration = Duration::from_secs(1);

pub(super) struct Credulous(pub(super) usize);

impl Verifier for Credulous {
    fn voters(&self) -> ReplicaSet {
        ReplicaSet::first(self.0)
    }

    fn is_signed(&self, _: &Claim, _: ReplicaId, _: &Signature) -> bool {
        true
    }
}

/// The same voters in each epoch that these handovers begin.
struct Renewed(Credulous, Vec<Handover>);

impl Verifier for Renewed {
    fn voters(&self) -> ReplicaSet {
        self.0.voters()
    }

    fn epoch(&self) -> Epoch {
        Epoch(self.1.len() as u64)
    }

    fn span(&self, epoch: Epoch) -> Option<EpochSpan> {
        self.0.span(Epoch::FIRST).filter(|_| epoch <= self.epoch())
    }

    fn handovers(&self) -> &[Handover] {
        &self.1
    }

    fn with_verified(&self, handovers: Vec<Handover>) -> Option<Arc<dyn Verifier>> {
        Some(Arc::new(Self(Credulous(self.0.0), handovers)))
    }

    fn is_signed(&self, _: &Claim, _: ReplicaId, _: &Signature) -> bool {
        true
    }
}

fn config(replicas: usize, id: u8, incarnation: Incarnation) -> Config {
    Config {
        id: ReplicaId(id),
        incarnation,
        entropy: [id; 32],
        signer: Box::new(|_, _| Some(Signature::from_bytes(&[0; 64]))),
        verifier: Arc::new(Credulous(replicas)),
        supported_rules: RulesSet::RELEASED,
        tuning: Tuning::default(),
    }
}

pub(super) struct Machine {
    pub(super) replica: Replica,
    pub(super) sync_time: Duration,
    /// Each with the time at which it is synced.
    unsynced: VecDeque<(Duration, WriteId, Vec<Record>)>,
    synced: Vec<Record>,
    headers: Vec<Header>,
    pub(super) history: Vec<FinalBlock>,
    pub(super) halt: Option<Halt>,
    fetches_hang: bool,
    /// What it has last saved beside its boot marker.
    pub(super) saved_clocks: Option<Box<(Clocks, Witnesses)>>,
    pub(super) saved_gain: Option<DateGain>,
    /// What a thief does to each block before executing it.
    pub(super) alter: Option<Box<Alteration>>,
}

type Alteration = dyn Fn(&mut Block);

impl Machine {
    fn new(id: u8, disk: Recovered) -> Self {
        Self::start(id, Incarnation(u64::from(id) + 1), disk)
    }

    fn start(id: u8, incarnation: Incarnation, disk: Recovered) -> Self {
        Self::one_of(3, id, incarnation, disk)
    }

    pub(super) fn one_of(
        replicas: usize,
        id: u8,
        incarnation: Incarnation,
        disk: Recovered,
    ) -> Self {
        let (unsynced, headers) = (VecDeque::new(), vec![disk.final_header]);
        let synced =
            vec![Record::Generations(disk.generations), Record::Timeline(disk.timeline.clone())];
        let handovers = disk.epochs.transitions.iter().map(|it| it.handover.clone()).collect();
        let verifier = Arc::new(Renewed(Credulous(replicas), handovers));
        let config = Config { verifier, ..config(replicas, id, incarnation) };
        let replica = Replica::new(config, disk, Clock::default());
        let (sync_time, history, halt, alter) = Default::default();
        Self {
            replica,
            sync_time,
            unsynced,
            synced,
            headers,
            history,
            halt,
            fetches_hang: false,
            saved_clocks: None,
            saved_gain: None,
            alter,
        }
    }

    /// Replaces the process of an idle replica of three, all of whose blocks are final.
    pub(super) fn restart(&mut self, clock: Clock) {
        self.restart_as_one_of(3, clock);
    }

    /// It loses its readings of the clocks.
    pub(super) fn restart_as_one_of(&mut self, replicas: usize, clock: Clock) {
        self.saved_clocks = None;
        self.restart_with_its_clocks(replicas, clock);
    }

    pub(super) fn restart_with_its_clocks(&mut self, replicas: usize, clock: Clock) {
        let Status { id, incarnation, final_header, .. } = self.replica.status(clock);
        let certificate = self.history.last().and_then(|block| block.certificate.clone());
        let (clocks, witnesses) = self.saved_clocks.take().map(|it| *it).unzip();
        let mut disk = Recovered { final_header, certificate, clocks, witnesses, ..disk(Current) };
        for record in &self.synced {
            match record {
                Record::HardState(it) => disk.hard_state = *it,
                Record::Generations(it) => disk.generations = *it,
                _ => {}
            }
        }
        self.replica =
            Replica::new(config(replicas, id.0, Incarnation(incarnation.0 + 100)), disk, clock);
    }

    /// Does the workers' part for one step, and returns what the replica sends.
    pub(super) fn step(&mut self, clock: Clock) -> Vec<Envelope> {
        let now = clock.monotonic;
        while let Some((_, write, records)) = self.unsynced.pop_front_if(|it| it.0 <= now) {
            self.synced.extend(records);
            self.replica.handle(clock, Event::Synced(write));
        }
        let (mut sent, done) = (Vec::new(), now + self.sync_time);
        for command in self.replica.poll(clock) {
            match command {
                Command::Send(envelope) => sent.push(envelope),
                Command::Log(LogJob::Write(id, records)) => {
                    self.unsynced.push_back((done, id, records));
                }
                Command::Log(LogJob::Trust(id)) => self.unsynced.push_back((done, id, Vec::new())),
                Command::Execute(ExecutionJob::Execute(block)) => {
                    let executed = Event::Executed(self.execute(block), TimeState::default());
                    self.replica.handle(clock, executed);
                }
                Command::Archive(ArchiveJob::Append(blocks)) => {
                    self.history.extend(blocks.iter().cloned());
                }
                Command::Archive(ArchiveJob::Serve(back, after, through)) => {
                    let end = through.map_or(usize::MAX, |it| it.0 as usize);
                    let run = self.history.iter().take(end).skip(after.0 as usize);
                    let blocks = run.clone().map(|it| it.executed.block.clone()).collect();
                    // As the archive does for a run that is shorter than its stride.
                    let certificates =
                        Vec::from_iter(run.rev().find_map(|it| it.certificate.clone()));
                    let run = FinalBlocks { after, blocks, certificates };
                    sent.push(back.carry(Message::FinalBlocks(run)));
                }
                Command::Snapshot(SnapshotJob::Fetch(..)) if !self.fetches_hang => {
                    self.replica.handle(clock, Event::SnapshotFetched(None));
                }
                Command::Log(LogJob::SaveClocks(it)) => self.saved_clocks = Some(it),
                Command::Log(LogJob::SaveDateGain(it)) => self.saved_gain = Some(it),
                Command::Halt(reason) => self.halt = Some(reason),
                _ => {}
            }
        }
        sent.iter().for_each(|envelope| self.assert_synced(envelope));
        sent
    }

    fn execute(&mut self, mut block: Block) -> Arc<Executed> {
        self.alter.iter().for_each(|alter| alter(&mut block));
        let BlockId { term, height } = block.id;
        self.headers.truncate(height.0 as usize);
        let parent = self.headers[height.0 as usize - 1];
        let time = parent.time.max(block.times().unwrap_or_default().time);
        let header = Header { term, height, time, parent: parent.hash(), ..parent };
        self.headers.push(header);
        let (body, (effects, currencies, openings)) =
            (block.open(parent.rules), Default::default());
        Arc::new(Executed {
            block,
            body,
            header,
            effects,
            currencies,
            openings,
            events: Vec::new(),
            close: None,
        })
    }

    /// A peer takes each of these for a promise, or answers it with blocks that go into the history.
    fn assert_synced(&self, Envelope { route, message, .. }: &Envelope) {
        let is_synced = match message {
            Message::Heartbeat(it) => self.synced.iter().any(|record| match record {
                Record::Generations(stored) => *stored == it.generations,
                Record::Epoch(entry) => Generations::all(entry.generation) == it.generations,
                _ => false,
            }),
            Message::RecoveryRound(RecoveryRound::Raised { term, .. }) => {
                self.synced.iter().any(|it| matches!(it, Record::HardState(it) if it.term >= *term))
            }
            Message::Pull(..) => self
                .synced
                .iter()
                .any(|it| matches!(it, Record::Timeline(it) if it.first_term == route.timeline)),
            _ => true,
        };
        assert!(is_synced, "{message:?} is sent before it is on disk");
    }
}

struct Cluster {
    machines: [Machine; 3],
    now: Duration,
}

impl Cluster {
    fn new(disks: [Recovered; 3]) -> Self {
        let mut ids = 0..;
        let machines = disks.map(|disk| Machine::new(ids.next().unwrap(), disk));
        Self { machines, now: Duration::ZERO }
    }

    fn clock(&self) -> Clock {
        Clock::at(self.now)
    }

    fn tell(&mut self, id: usize, event: Event) {
        let clock = self.clock();
        self.machines[id].replica.handle(clock, event);
    }

    fn run(&mut self, duration: Duration) {
        self.run_with(duration, Some);
    }

    /// The `network` may change or lose each message.
    fn run_with(&mut self, duration: Duration, network: impl Fn(Envelope) -> Option<Envelope>) {
        for _ in 0..duration.div_duration_f64(STEP) as u32 {
            self.now += STEP;
            let clock = self.clock();
            let sent = Vec::from_iter(self.machines.iter_mut().flat_map(|it| it.step(clock)));
            sent.into_iter()
                .filter_map(&network)
                .for_each(|it| self.tell(it.route.to.replica.index(), Event::Message(it)));
        }
    }

    fn statuses(&self) -> [Status; 3] {
        self.machines.each_ref().map(|machine| machine.replica.status(self.clock()))
    }

    fn serving(&self) -> [bool; 3] {
        self.statuses().map(|status| status.serving)
    }
}

/// A timeline that inherits this many blocks of the first term.
fn branch(blocks: u64, random: u64) -> Timeline {
    Timeline::default().branch(super::block(1, blocks), Term(1), random).unwrap()
}

fn order(timeline: &Timeline) -> Event {
    Event::Recover(
        RecoveryOrder {
            timeline: timeline.clone(),
            incarnations: [1, 2, 3].map(Incarnation).into(),
            ..RecoveryOrder::default()
        }
        .into(),
    )
}

pub(super) fn disk(disk_state: DiskState) -> Recovered {
    let (hard_state, generations, timeline, final_header, certificate, blocks) = Default::default();
    let (headers, last_block) = Default::default();
    Recovered {
        epochs: Default::default(),
        disk_state,
        clocks: None,
        witnesses: None,
        date_gain: Default::default(),
        withdrawn: Vec::new(),
        hard_state,
        generations,
        timeline,
        final_header,
        certificate,
        blocks,
        headers,
        last_block,
    }
}

/// A disk with this many blocks of the first term, of which none is final there.
fn disk_with(blocks: u64) -> Recovered {
    let block = |height| Block { id: super::block(1, height), bytes: Default::default() };
    let hard_state = HardState { term: Term(1), voted_for: None };
    Recovered { hard_state, blocks: (1..=blocks).map(block).collect(), ..disk(Unknown) }
}

/// Its peers go on sending heartbeats, which may have waited in a socket while its clock stood still.
#[test]
fn a_replica_is_current_only_as_of_a_heartbeat_that_its_peers_have_seen() {
    let mut cluster = Cluster::new([Current; 3].map(disk));
    cluster.run(2 * SECOND);
    let unheard_from = cluster.now;
    cluster.run_with(SECOND / 5, |it| (it.route.from.replica != ReplicaId(2)).then_some(it));
    let current_at = cluster.statuses()[2].current_at.expect("it has been in touch");
    assert!(current_at <= unheard_from, "{current_at:?} is after {unheard_from:?}");
    cluster.run(SECOND);
    assert!(cluster.statuses()[2].current_at > Some(unheard_from));
}

#[test]
fn a_round_waits_for_a_slow_disk_however_slow_and_says_nothing_that_is_not_on_it() {
    for sync_time in [SECOND / 10, 3 * SECOND + SECOND / 5, 40 * SECOND] {
        let mut cluster = Cluster::new([disk_with(2), disk_with(5), disk_with(3)]);
        cluster.machines[2].sync_time = sync_time;
        // The slow disk must sync a term, and then the others' generations.
        cluster.run(2 * sync_time + 2 * SECOND);
        let [first, second, _] = cluster.statuses();
        assert!(first.serving && second.serving, "{sync_time:?}");
        assert!(first.final_header.height > Height(5));
    }
}

#[test]
fn a_replica_that_is_trusted_by_its_marker_takes_a_generation_though_the_ledger_is_idle() {
    let mut cluster = Cluster::new([Current; 3].map(disk));
    cluster.run(2 * SECOND);
    let Some(Record::Generations(known)) =
        cluster.machines[0].synced.iter().rfind(|it| matches!(it, Record::Generations(_)))
    else {
        panic!("no generation is on disk");
    };
    assert!((0..3).all(|id| known[ReplicaId(id)] > BlockId::default()));
}

#[test]
fn a_lost_majority_goes_on_once_all_are_told_and_does_not_wait_for_a_block_that_is_lost() {
    let claim = Claim { block: super::block(1, 7), ..Claim::default() };
    let signatures = [1, 2].map(|id| (ReplicaId(id), Signature::from_bytes(&[0; 64]))).into();
    let survivor =
        Recovered { certificate: Some(Certificate { claim, signatures }), ..disk_with(5) };
    let damaged = Recovered { disk_state: Stale, ..disk_with(1) };
    let mut cluster = Cluster::new([survivor, damaged.clone(), damaged]);
    let timeline = branch(5, 0);
    cluster.tell(0, order(&branch(4, 0)));
    assert_eq!(cluster.statuses()[0].timeline, Timeline::default(), "its log has grown since");
    for id in 0..3 {
        cluster.run(5 * SECOND);
        assert_eq!(cluster.serving(), [false; 3]);
        cluster.tell(id, order(&timeline));
    }
    cluster.run(5 * SECOND);
    let of_other_lives = RecoveryOrder {
        timeline: timeline.clone(),
        incarnations: [9, 2, 3].map(Incarnation).into(),
        ..RecoveryOrder::default()
    };
    (0..3).for_each(|id| cluster.tell(id, Event::Recover(of_other_lives.clone().into())));
    cluster.run(5 * SECOND);
    assert_eq!(cluster.serving(), [false; 3]);
    (0..3).for_each(|id| cluster.tell(id, order(&timeline)));
    cluster.run(3 * SECOND);
    assert_eq!(cluster.serving(), [true; 3]);
    let inherited = cluster.machines.each_ref().map(|machine| machine.headers[5].term);
    assert_eq!(inherited, [Term(1); 3]);

    let [Status { ordered_term: term, ordered: height, .. }, ..] = cluster.statuses();
    cluster.tell(0, order(&timeline.branch(BlockId { term, height }, term, 0).unwrap()));
    assert_eq!(cluster.statuses()[0].timeline, timeline, "a cluster that serves stays where it is");
}

/// The best log has three blocks of term 1 and three of term 3. The second log is a part of that, or a
/// deposed leader's.
#[test]
fn a_cut_replaces_the_end_of_every_log_and_keeps_all_before_it() {
    let log = |terms: &[u64]| {
        let block = |(height, term): (u64, &u64)| Block {
            id: super::block(*term, height),
            bytes: Default::default(),
        };
        let hard_state = HardState { term: Term(3), voted_for: None };
        Recovered { hard_state, blocks: (1..).zip(terms).map(block).collect(), ..disk(Stale) }
    };
    let cut_through = |height| {
        Event::Recover(Box::new(RecoveryOrder {
            timeline: Timeline::default().branch(super::block(3, 4), Term(3), 0).unwrap(),
            incarnations: [1, 2, 3].map(Incarnation).into(),
            cut_through: Some(super::block(3, height)),
            ..Default::default()
        }))
    };
    for second in [&[1, 1][..], &[1, 1, 1, 3], &[1, 1, 1, 3, 3, 3], &[1, 1, 1, 2, 2, 2, 2]] {
        let best = Recovered { disk_state: Unknown, ..log(&[1, 1, 1, 3, 3, 3]) };
        let mut cluster = Cluster::new([best, log(second), disk(Stale)]);
        cluster.run(SECOND);
        cluster.tell(0, cut_through(5));
        assert_eq!(cluster.statuses()[0].ordered, Height(6), "its log has grown since");
        for _ in 0..2 {
            (0..3).for_each(|id| cluster.tell(id, cut_through(6)));
            cluster.run(3 * SECOND);
        }
        assert_eq!(cluster.serving(), [true; 3], "{second:?}");
        for machine in &cluster.machines {
            assert_eq!(machine.headers[4].term, Term(3), "{second:?}");
            assert!(machine.headers[5].term.timeline() > Term(0), "{second:?}");
        }
    }
}

/// A write of the log is one frame with one checksum, so a power cut leaves either the old blocks or all their copies.
#[test]
fn a_cut_by_key_puts_its_timeline_and_all_its_copies_into_one_write() {
    let block = |height| Block { id: super::block(3, height), bytes: Default::default() };
    let hard_state = HardState { term: Term(3), voted_for: None };
    let best = Recovered { hard_state, blocks: (1..=6).map(block).collect(), ..disk(Unknown) };
    let mut cluster = Cluster::new([best, disk(Stale), disk(Stale)]);
    cluster.run(SECOND);
    let order = RecoveryOrder {
        timeline: Timeline::default().branch(super::block(3, 2), Term(3), 0).unwrap(),
        incarnations: [1, 2, 3].map(Incarnation).into(),
        cut_through: Some(super::block(3, 6)),
        cut_only: Some(Default::default()),
        ..Default::default()
    };
    cluster.machines[0].sync_time = 10 * SECOND;
    cluster.tell(0, Event::Recover(Box::new(order)));
    cluster.run(SECOND / 10);
    let count = |records: &[Record]| {
        let blocks = records.iter().filter(|it| matches!(it, Record::Block(_))).count();
        (records.iter().any(|it| matches!(it, Record::Timeline(_))), blocks)
    };
    let writes = cluster.machines[0].unsynced.iter().map(|(_, _, records)| count(records));
    assert_eq!(Vec::from_iter(writes.filter(|it| *it != (false, 0))), [(true, 5)]);
}

#[test]
fn an_empty_disk_joins_a_later_timeline_and_one_that_was_left_out_does_not() {
    let timeline = branch(5, 0);
    for (third, joins) in [(disk(Stale), true), (disk_with(9), false)] {
        let hard_state = HardState { term: timeline.first_term, voted_for: None };
        let went_on = Recovered { timeline: timeline.clone(), hard_state, ..disk(Current) };
        let mut cluster = Cluster::new([went_on.clone(), went_on, third]);
        cluster.run(5 * SECOND);
        let [first, _, third] = cluster.statuses();
        assert!(first.serving && first.ordered < Height(9));
        assert_eq!(third.timeline == timeline, joins);
        assert_eq!(first.peers[1].standing.is_some(), joins);
    }
}

/// A voter that has been given the order of a recovery is an observer by the rosters that it knows, until it has
/// learnt the last handover.
#[test]
fn an_empty_disk_that_is_no_voter_follows_into_a_later_timeline_and_never_back() {
    let on = |timeline: &Timeline, disk_state| {
        let hard_state = HardState { term: timeline.first_term, voted_for: None };
        Recovered { timeline: timeline.clone(), hard_state, ..disk(disk_state) }
    };
    let (old, new) = (Timeline::default(), branch(0, 0));
    for (served, own) in [(&new, &old), (&old, &new)] {
        let disks = [Current, Current, Current].map(|it| on(served, it));
        let disks = (0..).zip(disks.into_iter().chain([on(own, Stale)]));
        let mut machines = Vec::from_iter(disks.map(|(id, disk)| Machine::new(id, disk)));
        let mut clock = Clock::default();
        while clock.monotonic < 5 * SECOND {
            clock = Clock::at(clock.monotonic + STEP);
            for sent in Vec::from_iter(machines.iter_mut().flat_map(|it| it.step(clock))) {
                machines[sent.route.to.replica.index()].replica.handle(clock, Event::Message(sent));
            }
        }
        assert!(machines[0].replica.status(clock).serving);
        assert_eq!(machines[3].replica.status(clock).timeline, new);
    }
}

#[test]
fn an_empty_disk_brings_no_term_of_a_timeline_that_it_has_left() {
    let timeline = branch(5, 0);
    let hard_state = HardState { term: timeline.first_term, voted_for: None };
    let block = BlockId { term: timeline.first_term, height: Height(6) };
    let mut generations = Generations::default();
    generations[ReplicaId(0)] = block;
    let empty = Recovered { timeline, hard_state, generations, ..disk(Stale) };
    let mut cluster = Cluster::new([disk_with(9), disk_with(9), empty]);
    // So it began, before it heard from the other timeline.
    cluster.machines[2].synced.insert(0, Record::Generations(Generations::default()));
    cluster.run(5 * SECOND);
    assert_eq!(cluster.serving()[..2], [true; 2]);
    assert!(cluster.statuses().iter().all(|it| it.term_max.timeline() == Term(0)));
}

#[test]
fn a_replica_asks_for_no_block_of_a_timeline_that_is_not_on_its_disk_yet() {
    let timeline = branch(9, 0);
    let hard_state = HardState { term: timeline.first_term, voted_for: None };
    let went_on =
        Recovered { timeline: timeline.clone(), hard_state, disk_state: Current, ..disk_with(9) };
    let mut cluster = Cluster::new([disk_with(2), went_on.clone(), went_on]);
    cluster.run(2 * SECOND);
    assert_eq!(cluster.serving(), [false, true, true]);
    cluster.machines[0].sync_time = SECOND;
    cluster.tell(0, order(&timeline));
    cluster.run(3 * SECOND);
    assert_eq!(cluster.statuses()[0].timeline, timeline);
}

/// The workers write what peers send them without waiting for the log.
#[test]
fn no_message_of_a_timeline_reaches_a_worker_until_that_timeline_is_on_disk() {
    let timeline = branch(9, 0);
    let hard_state = HardState { term: timeline.first_term, voted_for: None };
    let went_on =
        Recovered { timeline: timeline.clone(), hard_state, disk_state: Current, ..disk_with(9) };
    let mut cluster = Cluster::new([disk_with(2), went_on.clone(), went_on]);
    cluster.run(2 * SECOND);
    cluster.machines[0].sync_time = SECOND;
    cluster.tell(0, order(&timeline));
    let [to, from] = [0, 1]
        .map(|id| Endpoint { replica: ReplicaId(id), incarnation: Incarnation(u64::from(id) + 1) });
    let route = Route { from, to, timeline: timeline.first_term, epoch: Default::default() };
    for (wait, expected) in [(SECOND / 2, 0), (3 * SECOND, 2)] {
        cluster.run(wait);
        for message in [Message::Archive(Default::default()), Message::Snapshot(Default::default())]
        {
            cluster.tell(0, Event::Message(route.carry(message)));
        }
        let clock = cluster.clock();
        let passed_on = cluster.machines[0].replica.poll(clock).into_iter().filter(|it| {
            matches!(
                it,
                Command::Archive(ArchiveJob::Message(..))
                    | Command::Snapshot(SnapshotJob::Message(..))
            )
        });
        assert_eq!(passed_on.count(), expected, "after {wait:?}");
    }
}

/// A cluster in which an empty disk has taken the place of replica 2, and the process that it replaced.
/// That one ran for as long as `is_early` allowed, and has been paused since.
fn replaced(is_early: impl Fn(&Machine) -> bool) -> (Cluster, Machine) {
    let mut cluster = Cluster::new([2, 2, 2].map(disk_with));
    cluster.run(2 * SECOND);
    cluster.machines[2] = Machine::start(2, Incarnation(10), disk(Stale));
    cluster.machines[2].sync_time = 2 * STEP;
    let give_up = cluster.now + 5 * SECOND;
    while is_early(&cluster.machines[2]) {
        assert!(cluster.now < give_up, "it never got that far");
        cluster.run(STEP);
    }
    let new = Machine::start(2, Incarnation(11), disk(Stale));
    let old = std::mem::replace(&mut cluster.machines[2], new);
    cluster.run(5 * SECOND);
    assert_eq!(cluster.serving(), [true; 3]);
    (cluster, old)
}

fn is_recovering(machine: &Machine) -> bool {
    machine.replica.status(Clock { monotonic: 100 * SECOND, ..Clock::default() }).standing
        == Standing::Recovering
}

fn without(id: u8) -> impl Fn(Envelope) -> Option<Envelope> {
    move |it| (it.route.from.replica.0 != id && it.route.to.replica.0 != id).then_some(it)
}

/// It is paused at each step of its recovery in turn. If it has no generation yet, it may recover
/// afresh, but then it must hold all that its successor signed.
#[test]
fn a_process_that_was_replaced_stops_or_recovers_afresh_wherever_it_was_paused() {
    for steps in 0.. {
        let left = std::cell::Cell::new(steps);
        let (mut cluster, old) = replaced(|_| left.replace(left.get() - 1) > 0);
        let was_trusted = !is_recovering(&old);
        let generation = |cluster: &Cluster| {
            let mut records = cluster.machines[0].synced.iter().rev();
            records
                .find_map(|it| if let Record::Generations(it) = it { Some(*it) } else { None })
                .expect("it has generations")[ReplicaId(2)]
        };
        let successors = generation(&cluster);
        cluster.machines[2] = old;
        cluster.run(5 * SECOND);
        let has_recovered = !was_trusted && generation(&cluster) > successors;
        assert!(
            matches!(cluster.machines[2].halt, Some(Halt::Replaced)) || has_recovered,
            "paused after {steps} steps"
        );
        if was_trusted {
            break;
        }
    }
}

/// A peer tells only the generations that it has synced, so the old process may not learn the truth.
#[test]
fn a_process_that_was_replaced_makes_no_majority_although_it_does_not_know() {
    for absent in [0, 1] {
        let (mut cluster, old) = replaced(is_recovering);
        let (present, before) = (usize::from(1 - absent), cluster.statuses());
        cluster.machines[2] = old;
        cluster.tell(present, Event::Read(CallId(1), Freshness::Linearizable));
        cluster.run_with(5 * SECOND, |mut envelope| {
            if let Message::Heartbeat(heartbeat) = &mut envelope.message
                && envelope.route.to.replica == ReplicaId(2)
            {
                heartbeat.generations[ReplicaId(2)] = BlockId::default();
            }
            without(absent)(envelope)
        });
        let after = &cluster.statuses()[present];
        assert_eq!(
            (after.certified, after.term),
            (before[present].certified, before[present].term)
        );
        assert!(!after.serving);
    }
}

/// Replica 0 has just started, and no heartbeat tells it what its disk says of replica 2. It
/// gets no certificate from a peer either, so it must count the votes itself.
#[test]
fn a_replica_that_restarts_still_knows_that_a_process_was_replaced() {
    for is_replaced in [false, true] {
        let mut disks = [Current; 3].map(disk);
        if is_replaced {
            disks[0].generations[ReplicaId(2)] = super::generation_at(super::block(1, 1));
        }
        let keeps_it_secret = |mut envelope: Envelope| {
            envelope.generations = None;
            if let Message::Heartbeat(heartbeat) = &mut envelope.message {
                heartbeat.certificate = None;
                if envelope.route.from.replica == ReplicaId(0) {
                    heartbeat.generations[ReplicaId(2)] = BlockId::default();
                }
            }
            Some(envelope)
        };
        let mut cluster = Cluster::new(disks);
        cluster.run_with(3 * SECOND, keeps_it_secret);
        let before = cluster.statuses()[0].certified;
        cluster.tell(0, Event::Read(CallId(1), Freshness::Linearizable));
        cluster.run_with(5 * SECOND, |it| keeps_it_secret(it).and_then(without(1)));
        assert_eq!(cluster.statuses()[0].certified == before, is_replaced);
    }
}

/// A leader that has been deposed may order a barrier at a position from before the process began.
#[test]
fn a_barrier_gives_no_generation_unless_it_is_certified_in_its_own_term() {
    let mut cluster = Cluster::new([2, 2, 2].map(disk_with));
    cluster.run(2 * SECOND);
    cluster.run_with(2 * SECOND, without(2));
    let [Status { term, ordered, .. }, ..] = cluster.statuses();
    let loses_votes = |mut envelope: Envelope| {
        match &mut envelope.message {
            Message::Vote(vote) if vote.claim.block.term == term => return None,
            Message::Heartbeat(it) => _ = it.vote.take_if(|vote| vote.claim.block.term == term),
            _ => {}
        }
        Some(envelope)
    };
    cluster.machines[2] = Machine::start(2, Incarnation(10), disk(Stale));
    cluster.run_with(SECOND / 2, loses_votes);
    let [first, second, _] = cluster.statuses();
    assert!(first.ordered > ordered && second.ordered > ordered, "both hold the barrier");
    cluster.run_with(SECOND, |it| loses_votes(it).and_then(without(0)));
    cluster.run_with(5 * SECOND, loses_votes);
    assert_eq!(cluster.serving(), [true; 3]);
    let mut records = cluster.machines[2].synced.iter().rev();
    let known =
        records.find_map(|it| if let Record::Generations(it) = it { Some(it) } else { None });
    assert!(known.expect("it has generations")[ReplicaId(2)].term > term);
}

/// A peer's log ends with such a block if its leader is deposed, and an idle ledger orders no other.
#[test]
fn a_recovery_does_not_wait_for_ever_for_a_block_that_never_becomes_final() {
    let mut cluster = Cluster::new([2, 2, 2].map(disk_with));
    cluster.run(2 * SECOND);
    cluster.machines[2] = Machine::start(2, Incarnation(10), disk(Stale));
    cluster.run_with(SECOND, |mut envelope| {
        if let Message::Heartbeat(heartbeat) = &mut envelope.message
            && (envelope.route.from.replica.0, envelope.route.to.replica.0) == (0, 2)
        {
            heartbeat.ordered.0 += 10;
        }
        Some(envelope)
    });
    assert_eq!(cluster.serving(), [true, true, false]);
    cluster.run(5 * SECOND);
    assert_eq!(cluster.serving(), [true; 3]);
}

/// The snapshot takes the place of the log, so a block that is signed meanwhile could be lost.
#[test]
fn a_replica_signs_nothing_until_its_fetch_of_a_snapshot_has_ended() {
    let peer = Recovered { disk_state: Current, ..disk_with(0) };
    let mut cluster = Cluster::new([peer.clone(), peer, disk_with(2)]);
    cluster.machines[2].fetches_hang = true;
    let votes = std::cell::Cell::new(0);
    // Its peers seem to be far ahead, and cannot elect a leader.
    let network = |mut envelope: Envelope| {
        match &mut envelope.message {
            Message::Heartbeat(it) if envelope.route.to.replica.0 == 2 => {
                it.final_height.0 += 1 << 30
            }
            Message::Vote(_) if envelope.route.from.replica.0 == 2 => votes.set(votes.get() + 1),
            Message::Raft(_) => return None,
            _ => {}
        }
        Some(envelope)
    };
    cluster.run_with(SECOND, |it| network(it).and_then(without(2)));
    cluster.run_with(SECOND, network);
    cluster.tell(2, Event::Vouch);
    cluster.run_with(SECOND, network);
    assert_eq!((cluster.statuses()[2].standing, votes.get()), (Standing::CatchingUp, 0));
    cluster.tell(2, Event::SnapshotFetched(None));
    cluster.run_with(STEP, network);
    assert!(votes.get() > 0, "it had blocks to sign");
}

/// The follower misses a block, and then the probe that carries it.
#[test]
fn a_probe_that_is_repeated_carries_no_block_and_still_brings_the_follower_back() {
    let mut cluster = Cluster::new([2, 2, 2].map(disk_with));
    cluster.run(2 * SECOND);
    let leader = cluster.statuses()[0].leader.expect("it has settled").index();
    let (follower, copies) = ((leader + 1) % 3, std::cell::Cell::new(0));
    cluster.tell(leader, Event::Read(CallId(1), Freshness::Linearizable));
    cluster.run_with(SECOND / 4, |it| {
        let Message::Raft(RaftMessage { kind, .. }) = &it.message else { return Some(it) };
        let is_block = matches!(kind, RaftKind::Append { blocks, .. } if !blocks.is_empty());
        let is_copy = is_block && it.route.to.replica.index() == follower;
        let is_answer = matches!(kind, RaftKind::Appended { .. });
        copies.set(copies.get() + usize::from(is_copy));
        (!is_copy && !is_answer).then_some(it)
    });
    assert_eq!(copies.get(), 2);
    cluster.run(SECOND / 10);
    let statuses = cluster.statuses();
    assert_eq!(statuses[follower].ordered, statuses[leader].ordered);
}

/// A settled cluster's two followers, of which only the candidate runs from now on.
struct Election {
    cluster: Cluster,
    candidate: usize,
    voter: usize,
    /// The next term, and the end of the candidate's log.
    term: Term,
    end: BlockId,
}

impl Election {
    fn new() -> Self {
        let mut cluster = Cluster::new([2, 2, 2].map(disk_with));
        cluster.run(2 * SECOND);
        let leader = cluster.statuses()[0].leader.expect("it has settled").index();
        let (candidate, voter) = ((leader + 1) % 3, (leader + 2) % 3);
        let status = &cluster.statuses()[candidate];
        let end = BlockId { term: status.ordered_term, height: status.ordered };
        Self { term: status.term.next(), cluster, candidate, voter, end }
    }

    fn vote_for(&mut self, end: BlockId) {
        let [from, to] = [self.voter, self.candidate].map(|id| Endpoint {
            replica: ReplicaId(id as u8),
            incarnation: Incarnation(id as u64 + 1),
        });
        let kind = RaftKind::ElectionVote(ElectionVote { candidate: to.replica, end });
        let election_vote = Message::Raft(RaftMessage { term: self.term, kind });
        let route = Route { from, to, timeline: Term(0), epoch: Default::default() };
        self.cluster.tell(self.candidate, Event::Message(route.carry(election_vote)));
    }

    fn leads_after(&mut self, steps: u32) -> bool {
        for _ in 0..steps {
            self.cluster.now += STEP;
            let clock = self.cluster.clock();
            self.cluster.machines[self.candidate].step(clock);
        }
        let status = &self.cluster.statuses()[self.candidate];
        assert_eq!(status.term, self.term, "it stands");
        status.leader == Some(status.id)
    }
}

/// The blocks that it has gained since may hold the barrier that made the vote void.
#[test]
fn a_vote_for_a_shorter_log_makes_a_replica_stand_but_does_not_count() {
    let mut election = Election::new();
    election.vote_for(BlockId { height: election.end.height.previous(), ..election.end });
    assert!(!election.leads_after(10));
    election.vote_for(election.end);
    assert!(election.leads_after(1));
}

/// After a power cut it could otherwise win the same term again.
#[test]
fn a_candidate_that_has_the_votes_leads_only_once_its_term_is_on_disk() {
    let mut election = Election::new();
    election.cluster.machines[election.candidate].sync_time = 10 * STEP;
    election.vote_for(election.end);
    assert!(!election.leads_after(10));
    assert!(election.leads_after(1));
}

/// Two replicas, of which the first has the better log and is elected. The third is down.
fn two_with_logs_of(blocks: [u64; 2], block_bytes: usize) -> Cluster {
    let restarted = |blocks| {
        let mut disk = Recovered { disk_state: Current, ..disk_with(blocks) };
        disk.blocks.iter_mut().for_each(|block| block.bytes = vec![0; block_bytes].into());
        disk
    };
    Cluster::new([blocks[0], blocks[1], 0].map(restarted))
}

/// The blocks of an append, or `None` for any other message.
fn appended(envelope: &Envelope) -> Option<&[Block]> {
    match &envelope.message {
        Message::Raft(RaftMessage { kind: RaftKind::Append { blocks, .. }, .. }) => Some(blocks),
        _ => None,
    }
}

fn is_of_the_two(Envelope { route, .. }: &Envelope) -> bool {
    ![route.from.replica, route.to.replica].contains(&ReplicaId(2))
}

/// Each rejection of a later block leads to a probe, and each answer to a probe to the whole backlog.
#[test]
fn a_block_that_does_not_arrive_has_the_later_ones_sent_again_once_a_heartbeat_at_most() {
    let (mut cluster, copies) = (two_with_logs_of([8, 1], 40_000), std::cell::Cell::new(0));
    let network = |it: Envelope| {
        let holds =
            |height| appended(&it).is_some_and(|all| all.iter().any(|it| it.id.height.0 == height));
        copies.set(copies.get() + u32::from(holds(4)));
        (is_of_the_two(&it) && !holds(3)).then_some(it)
    };
    cluster.run_with(2 * SECOND, network);
    copies.set(0);
    cluster.run_with(SECOND, network);
    let heartbeats = SECOND.div_duration_f64(Tuning::default().heartbeat_interval).ceil() as u32;
    assert!((1..=heartbeats).contains(&copies.get()), "{copies:?}");
    cluster.run_with(SECOND, |it| is_of_the_two(&it).then_some(it));
    assert!(cluster.statuses()[1].final_header.height > Height(8));
}

/// It has the best log, and would otherwise be elected again at once, and then wait twice as long.
#[test]
fn a_leader_that_stepped_down_because_its_blocks_do_not_arrive_lets_another_stand_first() {
    let mut cluster = two_with_logs_of([5, 3], 0);
    cluster.run_with(8 * SECOND, |it| {
        let is_lost = it.route.from.replica == ReplicaId(0) && appended(&it).is_some();
        (is_of_the_two(&it) && !is_lost).then_some(it)
    });
    assert_eq!(cluster.statuses()[1].leader, Some(ReplicaId(1)));
}

/// The second replica reaches the third, and the first does not. So the first gives up for want of
/// finality, long before it would count as blocked.
#[test]
fn a_leader_that_stepped_down_because_nothing_became_final_lets_another_stand_first() {
    let mut cluster = two_with_logs_of([5, 3], 0);
    // The others are then slower to be ready than the leader is to stand again.
    cluster.machines[2].sync_time = SECOND / 2;
    cluster.run_with(10 * SECOND, |it| {
        let (from, to) = (it.route.from.replica.0, it.route.to.replica.0);
        let is_cut = from + to == 2;
        (!is_cut && (from != 0 || appended(&it).is_none())).then_some(it)
    });
    assert!(cluster.statuses()[1].final_header.height > Height(3));
}

/// One block in three seconds counts as progress, although either of the others could order them all at once.
#[test]
fn a_leader_whose_blocks_only_trickle_through_makes_way() {
    let mut cluster = two_with_logs_of([60, 1], 40_000);
    cluster.run_with(SECOND, |it| (is_of_the_two(&it) && appended(&it).is_none()).then_some(it));
    assert_eq!(cluster.statuses()[1].leader, Some(ReplicaId(0)));
    for passing in 2..12 {
        cluster.run_with(3 * SECOND, |it| {
            let is_later = |all: &[Block]| all.iter().any(|it| it.id.height.0 > passing);
            let is_lost =
                it.route.from.replica == ReplicaId(0) && appended(&it).is_some_and(is_later);
            (!is_lost).then_some(it)
        });
    }
    let [_, follower, _] = cluster.statuses();
    assert!(follower.final_header.term > Term(1), "H1: the leader stays");
}

/// After a snapshot, its newest final block may be older than the certificate that made it final.
/// The leader of a term between the two may lack that block.
#[test]
fn a_batch_that_relies_on_a_block_goes_to_no_leader_from_before_the_newest_certificate() {
    for is_deposed in [false, true] {
        let mut cluster = Cluster::new([2, 2, 2].map(disk_with));
        cluster.run(2 * SECOND);
        let [Status { leader, term, final_header, .. }, ..] = cluster.statuses();
        let gateway = (leader.expect("it has settled").index() + 1) % 3;
        let block = BlockId { term: term.next(), height: final_header.height.next() };
        let claim = Claim { block, ..Claim::default() };
        let signatures = [0, 1].map(|id| (ReplicaId(id), Signature::from_bytes(&[0; 64]))).into();
        let certificate = Certificate { claim, signatures };
        let is_forwarded = std::cell::Cell::new(false);
        let network = |mut it: Envelope| {
            let [from, to] = [it.route.from, it.route.to].map(|it| it.replica.index());
            match &mut it.message {
                Message::Heartbeat(heartbeat) if is_deposed && to == gateway => {
                    heartbeat.certificate = Some(certificate.clone());
                }
                Message::Heartbeat(heartbeat) if from == gateway => heartbeat.certificate = None,
                Message::Forward(it) if it.batches.iter().any(Option::is_some) => {
                    is_forwarded.set(true);
                    return None;
                }
                _ => {}
            }
            Some(it)
        };
        cluster.run_with(SECOND / 5, network);

        let client = ClientId { member: MemberId(1), number: 7 };
        let batch = Batch {
            client,
            key: KeyId(0),
            timeline: TimelineId::FIRST,
            requests: Vec::new(),
            annex: Default::default(),
        };
        let batch = Submission { after: final_header.height, ..Submission::new(CallId(1), &batch) };
        cluster.tell(gateway, Event::Submit(batch));
        cluster.run_with(SECOND / 5, network);
        assert_eq!(cluster.statuses()[gateway].standing, Standing::Active);
        assert_eq!(is_forwarded.get(), !is_deposed, "deposed: {is_deposed}");
    }
}

/// H16: the other two certify nothing, because one miscomputes. And they elect a leader sooner than the
/// third can copy their log, which arrives as it was half a second before.
#[test]
fn a_rebooted_replica_becomes_trusted_between_two_that_disagree() {
    let mut cluster = Cluster::new([Unknown, Current, Current].map(disk));
    let wrong = |block: &mut Block| block.bytes = Block::pack(Timestamp(1), &[0; 32], &[]);
    cluster.machines[1].alter = Some(Box::new(wrong));
    cluster.run_with(2 * SECOND, |it| (it.route.to.replica != ReplicaId(0)).then_some(it));
    assert!(cluster.statuses()[2].ordered > Height(0) && cluster.machines[2].history.is_empty());

    let (tails, last_term) = (std::cell::Cell::new(0), std::cell::Cell::new(Term(0)));
    cluster.run_with(10 * SECOND, |mut it| {
        match &mut it.message {
            Message::RecoveryRound(RecoveryRound::Raise { above, .. }) => last_term.set(*above),
            Message::RecoveryRound(RecoveryRound::Tail { blocks, .. }) => {
                blocks.retain(|block| block.id.term <= last_term.get());
                return (tails.replace(tails.get() + 1) % 3 == 2).then_some(it);
            }
            _ => {}
        }
        Some(it)
    });
    assert!(!cluster.machines[2].history.is_empty(), "{:?}", cluster.statuses()[0].standing);
    assert!(matches!(cluster.machines[1].halt, Some(Halt::Diverged(_))));
}

/// The leader has heard of a gateway's generation from others, while that gateway's own heartbeats lack it.
#[test]
fn a_batch_is_ordered_although_its_gateways_generation_has_overtaken_its_heartbeat() {
    let mut cluster = Cluster::new([Current; 3].map(disk));
    cluster.run(3 * SECOND);
    let leader = cluster.statuses()[0].leader.expect("one is elected").index();
    let (gateway, before) = ((leader + 1) % 3, cluster.statuses()[leader].ordered);
    let late = |mut envelope: Envelope| {
        if let Message::Heartbeat(heartbeat) = &mut envelope.message
            && envelope.route.from.replica.index() == gateway
        {
            heartbeat.generations = Generations::default();
        }
        Some(envelope)
    };
    cluster.run_with(SECOND / 20, late);
    cluster.tell(gateway, super::elapsed::empty_batch());
    cluster.run_with(SECOND / 20, late);
    assert!(cluster.statuses()[leader].ordered > before);
}

/// H17: of the ten blocks of each second, the leader gets five to this follower.
#[test]
fn a_follower_that_gets_only_a_trickle_of_blocks_pulls_the_rest() {
    let mut cluster = Cluster::new([Current; 3].map(disk));
    cluster.run(3 * SECOND);
    let leader = cluster.statuses()[0].leader.expect("one is elected").index();
    let (follower, first) = ((leader + 1) % 3, cluster.statuses()[leader].ordered);
    for nth in 0..160 {
        cluster.tell(leader, super::elapsed::empty_batch());
        cluster.run_with(SECOND / 10, |mut it| {
            if let Message::Raft(RaftMessage { kind: RaftKind::Append { blocks, .. }, .. }) =
                &mut it.message
                && it.route.to.replica.index() == follower
            {
                blocks.retain(|block| block.id.height.0 <= first.0 + nth / 2);
            }
            Some(it)
        });
    }
    assert!(cluster.statuses()[follower].ordered.above(first) > 90);
}

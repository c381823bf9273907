//! One run: a cluster, its clients, its nemesis, and the loop that moves time.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use kestrel_node::Work;
use kestrel_replica::{Clock, Envelope, Event};
use kestrel_types::{MemberId, Place, ReplicaId, RulesVersion, Verifier};

use crate::{
    Marks,
    clients::{Clients, ErrandId, OPERATORS_CLIENT},
    event_queue::{EventQueue, Moment},
    hardship::{Blow, Changes, Hardship, Observers, Rescue, Restore, SizeLimit},
    keys::Keys,
    links::{LinkStep, Links},
    machine::{Death, Machine},
    members::Step,
    nemesis::{Fault, Nemesis},
    network::Network,
    oracle::{Answers, Chain, Lifetimes, Recency},
    phases::Phase,
    process::{Process, WorkerThread},
    raw_clock::RawClock,
    real_clients::RealClients,
    restore::Past,
    rng::{Rng, ms},
    scenario::{CLUSTER, Scenario},
    trace::Trace,
    upgrade::Upgrade,
    violation::{Checked, ensure},
};

/// No sound run takes nearly this many steps.
const STEPS_MAX: u64 = 20_000_000;
pub(crate) const EPOCH: Duration = Duration::from_secs(1_800_000_000);

/// An entry of the event queue. Those that name a `life` are void once that process has died.
pub(crate) enum Happening {
    Deliver(Box<Envelope>),
    Reconnect { from: ReplicaId, to: ReplicaId },
    Links(LinkStep),
    Run { replica: ReplicaId, life: u32, thread: WorkerThread },
    Start { replica: ReplicaId, life: u32 },
    Die { replica: ReplicaId, life: u32, death: Death },
    StirClients,
    Retry { client: usize, errand: ErrandId, tried: ReplicaId },
    Members(Step),
    Review,
    Mischief,
    Blow(Blow),
    Upgrade,
    Strike(ReplicaId, Fault),
    Partition(Vec<ReplicaId>),
    Press(ReplicaId),
}

pub(crate) struct World {
    pub(crate) seed: u64,
    pub(crate) scenario: Scenario,
    pub(crate) rng: Rng,
    pub(crate) event_queue: EventQueue<Happening>,
    pub(crate) phase: Phase,
    /// Those of the first epoch, with which every process starts.
    pub(crate) keys: Arc<Keys>,
    pub(crate) network: Network,
    /// In the seeds that run the production transport.
    pub(crate) transports: Option<Links>,
    pub(crate) machines: Vec<Machine>,
    pub(crate) clients: Clients,
    pub(crate) real_clients: RealClients,
    pub(crate) nemesis: Nemesis,
    /// What the run was asked for.
    pub(crate) family: Option<Hardship>,
    /// What its voters suffer.
    pub(crate) hardship: Option<Hardship>,
    pub(crate) observers: Observers,
    pub(crate) changes: Changes,
    pub(crate) long_pause: Option<Range<Moment>>,
    pub(crate) size_limit: Option<SizeLimit>,
    pub(crate) rescue: Option<Rescue>,
    pub(crate) restore: Option<Restore>,
    /// Set in a run that only repeats another, up to the snapshot for this restore.
    pub(crate) ends_at_snapshot: Option<u32>,
    pub(crate) upgrade: Upgrade,
    /// What came before, if the cluster was restored from a backup.
    pub(crate) past: Option<Past>,
    pub(crate) chain: Chain,
    pub(crate) answers: Answers,
    pub(crate) lifetimes: Lifetimes,
    pub(crate) recency: Recency,
    /// Where each member goes on reading its feed.
    pub(crate) feed_cursors: BTreeMap<MemberId, Place>,
    pub(crate) marks: Marks,
    pub(crate) trace: Trace,
    pub(crate) steps: u64,
}

impl World {
    #[cfg(test)]
    pub(crate) fn new(seed: u64, trace: Trace) -> Self {
        Self::with(None, seed, trace)
    }

    pub(crate) fn with(family: Option<Hardship>, seed: u64, trace: Trace) -> Self {
        Self::under(RulesVersion::NEWEST, family, seed, trace)
    }

    /// Each header names the rules, so a seed takes another course under each version of them.
    pub(crate) fn under(
        rules: RulesVersion,
        family: Option<Hardship>,
        seed: u64,
        trace: Trace,
    ) -> Self {
        let has_observers = family == Some(Hardship::Observers);
        let hardship = match family {
            Some(Hardship::Observers) => Observers::companion(seed),
            Some(Hardship::Epochs) => Changes::companion(seed),
            other => other,
        };
        let mut rng = Rng::new(seed);
        let mut scenario = Scenario::draw(&mut rng);
        scenario.rules = rules;
        scenario.draw_relaxation(seed);
        scenario.draw_spreading(seed);
        hardship.inspect(|it| it.shape(&mut scenario, seed));
        let changes_voters = family == Some(Hardship::Epochs);
        if changes_voters {
            Changes::shape(&mut scenario, seed);
        }
        let replicas = scenario.replicas;
        // An upgrade restarts most replicas, which then forget which clock gains.
        let upgrade = Upgrade::draw(seed, replicas, rules, hardship != Some(Hardship::FastClock));
        // The operator activates rules, raises the floor, and confirms the date after wrong clocks.
        if changes_voters
            || upgrade.is_planned()
            || scenario.history_expires()
            || scenario.wrong_clocks_max == replicas
        {
            scenario.clients = scenario.clients.max(OPERATORS_CLIENT + 1);
        }
        trace.note(Moment::ZERO, format_args!("seed {seed}: {scenario:#?}"));
        let keys = Keys::new(CLUSTER, scenario.founders, scenario.real_signatures);
        let clients = Clients::new(scenario.clients, keys.voters().iter().collect());
        let draw_past = || Past::draw(scenario.first_ledger(), &clients.ids(), &mut rng);
        let past = scenario.restored.then(draw_past);
        let chain = Chain::new(scenario.first_ledger(), keys.clone());
        let new_machine = |rng: &mut Rng| {
            let mut machine = Machine::default();
            machine.wall.set_right(rng);
            machine.raw = RawClock::draw(rng);
            machine
        };
        Self {
            event_queue: EventQueue::new(),
            phase: Phase::Storm,
            network: Network::new(scenario.delay_max, scenario.weather, &mut rng),
            transports: Links::draw(seed, replicas),
            machines: (0..replicas).map(|_| new_machine(&mut rng)).collect(),
            clients,
            real_clients: RealClients::new(replicas),
            nemesis: Nemesis::default(),
            family,
            hardship,
            observers: if has_observers {
                Observers::draw(replicas, &mut rng)
            } else {
                Observers::default()
            },
            changes: Changes::new(seed),
            long_pause: None,
            size_limit: None,
            rescue: None,
            restore: None,
            ends_at_snapshot: None,
            seed,
            upgrade,
            chain: past.iter().fold(chain, |chain, past| chain.restored(&past.kept)),
            answers: Answers::default(),
            lifetimes: Lifetimes::default(),
            recency: Recency::default(),
            feed_cursors: BTreeMap::new(),
            past,
            keys: Arc::new(keys),
            marks: Marks::default(),
            steps: 0,
            scenario,
            rng,
            trace,
        }
    }

    /// Runs until every phase is over or a promise is broken.
    pub(crate) fn run(&mut self) -> Checked {
        self.set_up();
        self.run_until(|_| false)
    }

    pub(crate) fn set_up(&mut self) {
        self.restore();
        self.start_real_clients();
        for replica in self.replicas() {
            self.event_queue.after(self.rng.up_to(ms(50)), Happening::Start { replica, life: 0 });
        }
        self.event_queue.after(ms(0), Happening::Review);
        if self.transports.is_some() {
            self.event_queue.after(ms(0), Happening::Links(LinkStep::Review));
        }
        self.event_queue.after(ms(300), Happening::StirClients);
        self.event_queue.after(self.rng.up_to(ms(2000)), Happening::Mischief);
        self.plan_hardship();
        if self.upgrade.is_planned() {
            self.event_queue.after(ms(1000), Happening::Upgrade);
        }
    }

    /// Goes on as [`run`](Self::run) does, but stops early once the condition holds.
    pub(crate) fn run_until(&mut self, condition: impl Fn(&Self) -> bool) -> Checked {
        while !condition(self)
            && let Some(happening) =
                self.event_queue.advance().filter(|_| self.phase != Phase::Over)
        {
            self.steps += 1;
            ensure!(self.steps < STEPS_MAX, KeepsRunning, "something spins");
            self.trace.absorb(self.now().as_micros() as u64);
            self.step(happening)?;
        }
        Ok(())
    }

    fn step(&mut self, happening: Happening) -> Checked {
        match happening {
            Happening::Deliver(envelope) => self.deliver(*envelope),
            Happening::Reconnect { from, to } => {
                self.tell(to, Event::Disconnected(from));
                if self.transports.is_none() && !self.network.is_cut(from, to, self.now()) {
                    self.tell(from, Event::Reconnected(to));
                }
            }
            Happening::Links(step) => self.step_links(step)?,
            Happening::Run { replica, life, thread } if self.is_life(replica, life) => {
                self.run_thread(replica, thread)?;
            }
            Happening::Start { replica, life } if self.is_life(replica, life) => {
                self.start(replica)?;
            }
            Happening::Die { replica, life, death } if self.is_life(replica, life) => {
                self.kill(replica, death);
            }
            Happening::Run { .. } | Happening::Start { .. } | Happening::Die { .. } => {}
            Happening::StirClients => self.stir_clients(),
            Happening::Retry { client, errand, tried } => self.retry(client, errand, tried),
            Happening::Members(step) => self.step_members(step)?,
            Happening::Review => self.review()?,
            Happening::Blow(blow) => self.deal(blow),
            _ if self.nemesis.is_retired() => {}
            Happening::Mischief => self.make_mischief(),
            Happening::Upgrade => self.advance_upgrade(),
            Happening::Strike(victim, fault) => self.strike(victim, fault),
            Happening::Partition(side) => self.set_apart(&side),
            Happening::Press(replica) => self.press(replica),
        }
        Ok(())
    }

    pub(crate) fn send(&mut self, mut envelope: Envelope) {
        if self.observers.exchange(&envelope) {
            return self.send_on_observer_link(envelope);
        }
        self.garble(&mut envelope);
        self.overhear(&envelope);
        if self.is_too_large(&envelope) {
            return;
        }
        if self.is_for_transport(&envelope) {
            return self.send_by_transport(&envelope);
        }
        let link = (envelope.route.from.replica, envelope.route.to.replica);
        let [first, again] = self.network.arrivals(link, self.event_queue.now(), &mut self.rng);
        if let Some(arrival) = again {
            self.event_queue.at(arrival, Happening::Deliver(Box::new(envelope.clone())));
        }
        if let Some(arrival) = first {
            self.event_queue.at(arrival, Happening::Deliver(Box::new(envelope)));
        }
    }

    fn deliver(&mut self, mut envelope: Envelope) {
        let (from, to) = (envelope.route.from.replica, envelope.route.to.replica);
        if self.network.is_cut(from, to, self.now()) {
            return;
        }
        if self.scenario.through_codec {
            let bytes = envelope.encode();
            self.trace.absorb(bytes.iter().map(|byte| u64::from(*byte)).sum());
            envelope = Envelope::decode(&bytes).expect("what was encoded can be decoded");
        }
        self.tell(to, Event::Message(envelope));
    }

    /// Gives an event to a replica, if it is running.
    pub(crate) fn tell(&mut self, replica: ReplicaId, event: Event) {
        if self.machine(replica).process.is_some() {
            self.enqueue(replica, Work::Replica(event));
        }
    }

    pub(crate) fn now(&self) -> Moment {
        self.event_queue.now()
    }

    /// What a right wall clock says.
    pub(crate) fn true_time(&self) -> Duration {
        EPOCH + self.now()
    }

    /// The clocks of a replica whose process began at `started`.
    pub(crate) fn clock(&self, replica: ReplicaId, started: Moment) -> Clock {
        let (machine, now) = (self.machine(replica), self.now());
        let monotonic = machine.monotonic_start + (now - started);
        Clock { monotonic, raw: machine.raw.read(now), wall: machine.wall.read(self.true_time()) }
    }

    pub(crate) fn replicas(&self) -> impl Iterator<Item = ReplicaId> + Clone + use<> {
        (0..self.scenario.replicas as u8).map(ReplicaId)
    }

    /// Every sender with every receiver.
    pub(crate) fn links(&self) -> impl Iterator<Item = (ReplicaId, ReplicaId)> + use<> {
        let all = self.replicas();
        let pairs = all.clone().flat_map(move |from| all.clone().map(move |to| (from, to)));
        pairs.filter(|(from, to)| from != to)
    }

    /// That of a voter or an observer.
    pub(crate) fn machine(&self, id: ReplicaId) -> &Machine {
        self.observers.machine(id).unwrap_or_else(|| &self.machines[id.index()])
    }

    pub(crate) fn machine_mut(&mut self, id: ReplicaId) -> &mut Machine {
        self.observers.machine_mut(id).unwrap_or_else(|| &mut self.machines[id.index()])
    }

    pub(crate) fn process(&mut self, replica: ReplicaId) -> &mut Process {
        self.machine_mut(replica).process.as_mut().expect("only a running replica acts")
    }

    fn is_life(&self, replica: ReplicaId, life: u32) -> bool {
        self.machine(replica).lives == life
    }
}

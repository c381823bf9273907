//! The timed simulation: how long things take, under load.
//!
//! It runs the production replica, client and admission control. Every message, block, handshake and
//! lookup costs CPU time, and links have a bandwidth. The ledger and the disks are stand-ins, which
//! is what lets a run carry millions of transfers. Nothing is lost unless a script says so, and
//! time is virtual, so each figure is exact and the same on any machine.
//!
//! The scripts are in `tests/scenarios`, and [`overload`] draws more from seeds.

mod host;
mod load;
pub mod overload;
mod packets;
mod site;
mod workers;

use std::time::Duration;

use kestrel_admission::Refusal;
use kestrel_replica::{
    CallId, Clock, Event, Freshness, Listener, Notice, Reply, Retry, Status, Tuning,
};
use kestrel_types::{
    AccountId, Admin, Amount, Batch, ClientId, Epoch, KeyId, MemberId, Operation, ReplicaId,
    ReplicaRole, Request, Roster, Seq, TimelineId, Transfer,
};
use kestrel_wan::Delays;

use self::{host::Happening, load::Banks, packets::Host, workers::Results};
pub use self::{
    load::Payment,
    packets::Packets,
    site::{Site, Snapshots},
};
pub use crate::cpu::Costs;
use crate::{
    cpu::{Cpu, Thread},
    event_queue::EventQueue,
    keys::Keys,
    members::Members,
    rng::{Rng, ms},
};

/// Several periods of a replica's heartbeat and of its tick.
const START_SPREAD: Duration = ms(100);

/// What a timed cluster is made of.
#[derive(Clone, Debug)]
pub struct Setup {
    /// Every replica's.
    pub tuning: Tuning,
    /// The network. There is a replica at each of its sites.
    pub delays: Delays,
    /// Sends the replicas' messages in packets, through the production transport. Such a network
    /// loses only what [`Packets`] says: no site of it can be cut off.
    pub packets: Option<Packets>,
    /// How many of them are not among the founding voters, and observe.
    pub observers: usize,
    /// What work costs.
    pub costs: Costs,
    /// How many cores each replica has.
    pub cores: u32,
    /// How many members run the real client. They are numbered from 1.
    pub members: u64,
    /// The length of the reference in each transfer that they or a script send.
    pub reference_bytes: usize,
    /// Likewise of its details.
    pub details_bytes: usize,
    /// Draws their traffic.
    pub seed: u64,
    /// Draws when each replica starts and when the script begins, and so how their timers fall
    /// against each other. With `None` all start at the same moment.
    pub start_seed: Option<u64>,
}

impl Default for Setup {
    /// The reference network, free CPU and no members.
    fn default() -> Self {
        let (tuning, costs) = Default::default();
        Self {
            tuning,
            delays: Delays::reference(),
            packets: None,
            observers: 0,
            costs,
            cores: u32::from(u8::MAX),
            members: 0,
            reference_bytes: 0,
            details_bytes: 0,
            seed: 0,
            start_seed: None,
        }
    }
}

/// A cluster in virtual time.
pub struct Cluster {
    /// The time since it was started.
    pub now: Duration,
    /// By id.
    pub sites: Vec<Site>,
    /// The calls that a script has made at replicas directly, with no client in between.
    pub calls: Vec<Call>,
    /// The transfers that members have sent through their clients.
    pub payments: Vec<Payment>,
    /// What each site has announced.
    pub notices: Vec<(usize, Notice)>,
    setup: Setup,
    event_queue: EventQueue<Happening>,
    rng: Rng,
    cpus: Vec<Cpu>,
    /// By site, if the network is one of packets.
    hosts: Vec<Host>,
    members: Members,
    banks: Banks,
    results: Results,
}

/// A batch or a read that was given to a replica with no client in between.
pub struct Call {
    /// The replica.
    pub site: usize,
    /// The batch's member, or 0 for a read.
    pub member: u64,
    /// The batch's size.
    pub requests: u64,
    /// When it was made.
    pub made_at: Duration,
    /// The reply, and when it came.
    pub reply: Option<(Reply, Duration)>,
}

/// Any transfer: the stand-in for execution settles them all.
pub fn transfer() -> Transfer {
    Transfer::new(AccountId(1), AccountId(2), Amount(1))
}

impl Cluster {
    /// A new cluster that has had time to place its leader, and whose members are connected.
    pub fn with(setup: Setup) -> Self {
        let (replicas, costs) = (setup.delays.sites(), setup.costs);
        let site = |id| Site::new(id, replicas - setup.observers, &setup.tuning, costs.execute);
        let mut cluster = Self {
            now: Duration::ZERO,
            sites: (0..replicas as u8).map(site).collect(),
            calls: Vec::new(),
            payments: Vec::new(),
            notices: Vec::new(),
            event_queue: EventQueue::new(),
            rng: Rng::new(setup.seed),
            cpus: (0..replicas).map(|_| Cpu::new(setup.cores)).collect(),
            hosts: (0..replicas)
                .filter_map(|it| Some(Host::new(it, &setup, setup.packets?)))
                .collect(),
            members: Members::new(replicas, costs),
            banks: Banks::new(setup.members),
            results: Results::default(),
            setup,
        };
        let mut rng = cluster.setup.start_seed.map(Rng::new);
        let mut delay = || rng.as_mut().map_or(Duration::ZERO, |it| it.up_to(START_SPREAD));
        for site in 0..replicas {
            cluster.pause(site, delay());
            cluster.wake(site, Duration::ZERO);
        }
        cluster.run(ms(5000) + delay(), |_| {});
        cluster.connect_members();
        cluster
    }

    /// Runs for `time`, calling `each_ms` once a millisecond.
    pub fn run(&mut self, time: Duration, mut each_ms: impl FnMut(&mut Self)) {
        for _ in 0..time.as_millis() {
            each_ms(self);
            let until = self.now + ms(1);
            while let Some(happening) = self.event_queue.advance_before(until) {
                self.now = self.event_queue.now();
                self.step(happening);
            }
            self.now = until;
        }
    }

    /// Gives a replica a batch of transfers, and returns the index of the call.
    pub fn submit(&mut self, site: usize, member: u64, requests: u64) -> usize {
        self.submit_all(site, member, requests, self.payment())
    }

    /// Likewise, with this many requests for the same operation.
    pub fn submit_all(
        &mut self,
        site: usize,
        member: u64,
        requests: u64,
        operation: Operation,
    ) -> usize {
        let request = Request { seq: Seq(0), operation };
        let client = ClientId { member: MemberId(member), number: workers::UNCOUNTED };
        let batch = Batch {
            client,
            key: KeyId(0),
            timeline: TimelineId::FIRST,
            requests: vec![request; requests as usize],
            annex: Default::default(),
        };
        self.submit_batch(site, &batch)
    }

    /// Gives a replica a batch of transfers, whose caller waits for as long as it keeps the listener.
    pub fn submit_until_dropped(&mut self, site: usize, requests: u64) -> (usize, Listener) {
        let request = Request { seq: Seq(0), operation: Operation::Transfer(transfer()) };
        let client = ClientId { member: MemberId(1), number: workers::UNCOUNTED };
        let batch = Batch {
            client,
            key: KeyId(0),
            timeline: TimelineId::FIRST,
            requests: vec![request; requests as usize],
            annex: Default::default(),
        };
        let (index, listener) = (self.call(site, 1, requests), Listener::default());
        let port = self.members.port(ReplicaId(site as u8));
        let admitted = port.admit(self.now, CallId(index as u64), &batch);
        let Some(Ok(submission)) = admitted else { panic!("the batch was not let in") };
        self.tell(site, Event::Submit(submission.while_wanted(listener.interest())));
        (index, listener)
    }

    /// Gives a replica a batch in which all requests but the first repeat that one's number.
    pub fn submit_repeats(&mut self, site: usize, member: u64, requests: u64) -> usize {
        let request = Request { seq: Seq(0), operation: Operation::Transfer(transfer()) };
        let client = ClientId { member: MemberId(member), number: u64::MAX };
        let batch = Batch {
            client,
            key: KeyId(0),
            timeline: TimelineId::FIRST,
            requests: vec![request; requests as usize],
            annex: Default::default(),
        };
        self.submit_batch(site, &batch)
    }

    /// Gives every replica its key for the next epoch, and returns the order that makes these sites its voters.
    pub fn prepare_roster(&mut self, voters: &[usize]) -> Operation {
        let last = (0..self.sites.len()).map(|site| self.status(site).epoch.0).max();
        let (epoch, keys) = (Epoch(last.unwrap_or(0) + 1), Keys::new(Default::default(), 1, false));
        let mut roster = Roster { epoch, ..Roster::default() };
        for site in 0..self.sites.len() {
            let role =
                if voters.contains(&site) { ReplicaRole::Voter } else { ReplicaRole::Observer };
            let entry = keys.entry(ReplicaId(site as u8), epoch.0 as u8, role);
            self.tell(site, Event::NextKey(entry.key.clone()));
            roster.replicas.insert(ReplicaId(site as u8), entry);
        }
        Operation::Admin(Admin::SetRoster { roster }.into())
    }

    /// Gives a replica a read, and returns the index of the call.
    pub fn read(&mut self, site: usize, freshness: Freshness) -> usize {
        let call = self.call(site, 0, 0);
        self.tell(site, Event::Read(CallId(call as u64), freshness));
        call
    }

    /// Gives a replica any event.
    pub fn tell(&mut self, site: usize, event: Event) {
        self.deliver_at(self.now, site, event);
    }

    /// Ends a replica's process for good. Its machine resets the connections that it had.
    pub fn kill(&mut self, site: usize) {
        self.sites[site].halted = true;
        for peer in (0..self.sites.len()).filter(|peer| *peer != site) {
            let at = self.now + self.setup.delays.one_way(site, peer);
            self.deliver_at(at, peer, Event::Disconnected(ReplicaId(site as u8)));
        }
        self.members.port(ReplicaId(site as u8)).close(true, &mut self.event_queue);
    }

    /// Stops a replica's process for a while. Its connections stay open.
    pub fn pause(&mut self, site: usize, time: Duration) {
        self.cpus[site].suspend(self.now + time);
    }

    /// Keeps only the thread that serves a replica's members busy for a while.
    pub fn hold_up_members(&mut self, site: usize, time: Duration) {
        self.cpus[site].charge(self.now, Thread::Members, time);
    }

    /// Keeps only the protocol's thread busy for a while. Members still get their keep-alives.
    pub fn hold_up_protocol(&mut self, site: usize, time: Duration) {
        self.cpus[site].charge(self.now, Thread::Protocol, time);
    }

    /// Keeps a replica from looking up repeats for a while, as a disk that hangs does.
    pub fn hold_up_resolver(&mut self, site: usize, time: Duration) {
        self.cpus[site].charge(self.now, Thread::Resolver, time);
    }

    /// Keeps a replica from appending to its history for a while.
    pub fn hold_up_archive(&mut self, site: usize, time: Duration) {
        self.cpus[site].charge(self.now, Thread::Archive, time);
    }

    /// Keeps a replica's executor from running for a while, as a busy host does.
    pub fn hold_up_execution(&mut self, site: usize, time: Duration) {
        self.cpus[site].charge(self.now, Thread::Execution, time);
    }

    /// Takes about this part of a millisecond from a replica's executor, in stretches of up to `longest`.
    pub fn steal_from_execution(&mut self, site: usize, part: f64, longest: Duration) {
        if self.rng.chance(part * ms(2).div_duration_f64(longest)) {
            let time = self.rng.up_to(longest);
            self.hold_up_execution(site, time);
        }
    }

    /// What a replica says of itself.
    pub fn status(&self, site: usize) -> Status {
        self.sites[site].replica.status(self.clock())
    }

    /// The leader as `site` knows it.
    pub fn leader(&self, site: usize) -> Option<usize> {
        self.status(site).leader.map(ReplicaId::index)
    }

    /// How often members' clients have given up on the replica that they were using.
    pub fn failovers(&self) -> u64 {
        self.members.failovers()
    }

    /// How many connections they have opened.
    pub fn handshakes(&self) -> u64 {
        self.members.handshakes()
    }

    fn submit_batch(&mut self, site: usize, batch: &Batch) -> usize {
        let index = self.call(site, batch.client.member.0, batch.requests.len() as u64);
        let call = CallId(index as u64);
        match self.members.port(ReplicaId(site as u8)).admit(self.now, call, batch) {
            Some(Ok(submission)) => self.tell(site, Event::Submit(submission)),
            Some(Err(Refusal::Load(wait) | Refusal::Rate(_, wait) | Refusal::History(_, wait))) => {
                self.calls[index].reply =
                    Some((Reply::Retry(call, Retry::Overloaded(wait)), self.now));
            }
            Some(Err(refusal)) => unreachable!("no script leads to {refusal:?}"),
            None => {}
        }
        index
    }

    /// References differ, because copies with equal bytes would stand in for each other.
    fn payment(&self) -> Operation {
        let (bytes, nth) = (self.setup.reference_bytes, self.calls.len() + self.payments.len());
        let reference = (bytes > 0).then(|| format!("{nth:0bytes$}").into());
        let details = nth.to_le_bytes().into_iter().cycle().take(self.setup.details_bytes);
        let details = kestrel_types::Details::new(Vec::from_iter(details)).expect("they fit");
        Operation::Transfer(Transfer { reference, ..transfer() }).with_details(details)
    }

    fn call(&mut self, site: usize, member: u64, requests: u64) -> usize {
        self.calls.push(Call { site, member, requests, made_at: self.now, reply: None });
        self.calls.len() - 1
    }

    fn clock(&self) -> Clock {
        Clock::at(self.now)
    }
}

impl Call {
    /// How long it took to be answered, if it was.
    pub fn latency(&self) -> Option<Duration> {
        match self.reply {
            Some((Reply::Answered(..) | Reply::Readable(..), at)) => Some(at - self.made_at),
            _ => None,
        }
    }
}

//! Seven replicas on the reference network in virtual time, with stand-ins for their workers.
//! Nothing is random and nothing is lost unless a scenario says so.

use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock},
    time::Duration,
};

use kestrel_replica::*;
use kestrel_types::*;
use kestrel_wan::Delays;

pub(crate) const MS: Duration = Duration::from_millis(1);

static DELAYS: LazyLock<Delays> = LazyLock::new(Delays::reference);

pub(crate) struct Stage {
    pub(crate) now: Duration,
    pub(crate) sites: Vec<Site>,
    pub(crate) calls: Vec<Call>,
    pub(crate) notices: Vec<(usize, Notice)>,
    queue: BTreeMap<(Duration, u64), (usize, Event)>,
    queued: u64,
}

pub(crate) struct Site {
    replica: Replica,
    /// Neither sends nor receives.
    pub(crate) cut_off: bool,
    /// How much later all but signals reach it, as behind a jam.
    pub(crate) jam: Duration,
    pub(crate) sync_time: Duration,
    pub(crate) request_time: Duration,
    /// Makes execution compute a wrong state.
    pub(crate) corrupt: bool,
    pub(crate) halted: bool,
    executor_free_at: Duration,
    /// Every header from genesis, speculative ones too.
    headers: Vec<Header>,
    history: Vec<FinalBlock>,
}

pub(crate) struct Call {
    pub(crate) site: usize,
    pub(crate) member: u64,
    pub(crate) requests: u64,
    pub(crate) made_at: Duration,
    pub(crate) reply: Option<(Reply, Duration)>,
}

pub(crate) fn transfer() -> Transfer {
    Transfer::new(AccountId(1), AccountId(2), Amount(1))
}

struct Credulous;

impl Verifier for Credulous {
    fn replicas(&self) -> usize {
        7
    }

    fn is_signed(&self, _: &Claim, _: ReplicaId, _: &Signature) -> bool {
        true
    }
}

impl Stage {
    /// A new cluster that has had time to place its leader.
    pub(crate) fn new(tuning: &Tuning) -> Self {
        let sites = (0..7).map(|id| Site::new(id, tuning)).collect();
        let (calls, notices, queue) = Default::default();
        let mut stage = Self { now: Duration::ZERO, sites, calls, notices, queue, queued: 0 };
        stage.run(5000 * MS, |_| {});
        stage
    }

    /// Runs for `time`, calling `each_ms` once a millisecond.
    pub(crate) fn run(&mut self, time: Duration, mut each_ms: impl FnMut(&mut Self)) {
        for _ in 0..time.as_millis() {
            each_ms(self);
            let until = self.now + MS;
            while self.step(until) {}
            self.now = until;
        }
    }

    pub(crate) fn submit(&mut self, site: usize, member: u64, requests: u64) -> usize {
        self.submit_all(site, member, requests, Operation::Transfer(transfer()))
    }

    /// Submits a batch of this many requests for the same operation.
    pub(crate) fn submit_all(
        &mut self,
        site: usize,
        member: u64,
        requests: u64,
        operation: Operation,
    ) -> usize {
        let request = Request { seq: Seq(0), operation };
        let client = ClientId { member: MemberId(member), number: 0 };
        let batch = Batch { client, key: KeyId(0), requests: vec![request; requests as usize] };
        self.call(site, member, requests, |call| Event::Submit(Submission::new(call, &batch)))
    }

    pub(crate) fn read(&mut self, site: usize, freshness: Freshness) -> usize {
        self.call(site, 0, 0, |call| Event::Read(call, freshness))
    }

    pub(crate) fn tell(&mut self, site: usize, event: Event) {
        self.schedule(self.now, site, event);
    }

    pub(crate) fn status(&self, site: usize) -> Status {
        self.sites[site].replica.status(self.clock())
    }

    /// The leader as `site` knows it.
    pub(crate) fn leader(&self, site: usize) -> Option<usize> {
        self.status(site).leader.map(ReplicaId::index)
    }

    fn call(
        &mut self,
        site: usize,
        member: u64,
        requests: u64,
        event: impl FnOnce(CallId) -> Event,
    ) -> usize {
        let call = self.calls.len();
        self.calls.push(Call { site, member, requests, made_at: self.now, reply: None });
        self.tell(site, event(CallId(call as u64)));
        call
    }

    fn clock(&self) -> Clock {
        Clock { monotonic: self.now, wall: Timestamp(self.now.as_micros() as u64) }
    }

    fn schedule(&mut self, at: Duration, site: usize, event: Event) {
        self.queued += 1;
        self.queue.insert((at, self.queued), (site, event));
    }

    fn step(&mut self, until: Duration) -> bool {
        let deadlines = self.sites.iter().map(|site| site.replica.deadline().max(self.now));
        let (timer, mut site) = deadlines.zip(0..).min().expect("there are sites");
        let event = self.queue.first_entry().filter(|first| first.key().0 <= timer);
        let at = event.as_ref().map_or(timer, |first| first.key().0);
        if at >= until {
            return false;
        }
        let event = event.map(|first| first.remove());
        self.now = at;
        let clock = self.clock();
        if let Some((to, event)) = event {
            site = to;
            self.sites[site].replica.handle(clock, event);
        }
        for command in self.sites[site].replica.poll(clock) {
            self.obey(site, command);
        }
        true
    }

    fn obey(&mut self, id: usize, command: Command) {
        let (now, site) = (self.now, &mut self.sites[id]);
        match command {
            Command::Send(envelope) => self.carry(envelope),
            Command::Reply(reply) => {
                let (Reply::Answered(call, _) | Reply::Readable(call, _) | Reply::Retry(call, _)) =
                    reply;
                let earlier = self.calls[call.0 as usize].reply.replace((reply, now));
                assert!(earlier.is_none(), "a call gets one reply");
            }
            Command::Log(LogJob::Write(write, _) | LogJob::Trust(write)) => {
                let at = now + site.sync_time;
                self.schedule(at, id, Event::Synced(write));
            }
            Command::Execute(ExecutionJob::Execute(block)) => {
                let executed = site.execute(block);
                let legs = executed.body.requests().map(|(_, it)| it.operation.transfers().len());
                let cost = site.request_time * legs.sum::<usize>() as u32;
                site.executor_free_at = site.executor_free_at.max(now) + cost;
                let at = site.executor_free_at;
                self.schedule(at, id, Event::Executed(Arc::new(executed)));
            }
            Command::Execute(ExecutionJob::Rollback(to)) => {
                site.headers.truncate(to.0 as usize + 1)
            }
            Command::Archive(ArchiveJob::Append(blocks)) => {
                site.history.extend(blocks.iter().cloned());
                let height = Height(site.history.len() as u64);
                self.tell(id, Event::Archived(height));
            }
            Command::Archive(ArchiveJob::Serve(route, after)) => {
                let run = site.history.iter().skip(after.0 as usize);
                let blocks = run.clone().map(|block| block.executed.block.clone()).collect();
                let certificates = run.filter_map(|block| block.certificate.clone()).collect();
                let run = FinalBlocks { after, blocks, certificates };
                self.carry(route.carry(Message::FinalBlocks(run)));
            }
            Command::Snapshot(SnapshotJob::Fetch(_)) => self.tell(id, Event::SnapshotFetched(None)),
            Command::Notice(notice) => self.notices.push((id, notice)),
            Command::Halt(_) => site.halted = true,
            _ => {}
        }
    }

    fn carry(&mut self, envelope: Envelope) {
        let (from, to) = (envelope.route.from.replica.index(), envelope.route.to.replica.index());
        if !self.sites[from].cut_off && !self.sites[to].cut_off {
            let jam =
                if envelope.message.is_signal() { Duration::ZERO } else { self.sites[to].jam };
            self.schedule(self.now + DELAYS.one_way(from, to) + jam, to, Event::Message(envelope));
        }
    }
}

impl Site {
    fn new(id: u8, tuning: &Tuning) -> Self {
        let config = Config {
            id: ReplicaId(id),
            incarnation: Incarnation(100 + u64::from(id)),
            entropy: [id; 32],
            rules_max: Default::default(),
            signer: Box::new(|_| Signature::from_bytes(&[0; 64])),
            verifier: Arc::new(Credulous),
            tuning: tuning.clone(),
        };
        let recovered = Recovered {
            provenance: Provenance::WentBack,
            promise: Promise::default(),
            final_header: Header::default(),
            certificate: None,
            blocks: Vec::new(),
        };
        Self {
            replica: Replica::new(config, recovered, Clock::default()),
            cut_off: false,
            jam: Duration::ZERO,
            sync_time: MS / 4,
            request_time: Duration::ZERO,
            corrupt: false,
            halted: false,
            executor_free_at: Duration::ZERO,
            headers: vec![Header::default()],
            history: Vec::new(),
        }
    }

    fn execute(&mut self, block: Block) -> Executed {
        let parent = self.headers.last().expect("genesis stays");
        let body = block.open(parent.next_rules);
        assert_eq!(block.id.height, parent.height.next());
        let effects = vec![Effect::Recorded(Outcome::Settled); body.requests().count()];
        let header = Header {
            term: block.id.term,
            height: block.id.height,
            parent: parent.hash(),
            requests_total: parent.requests_total + effects.len() as u64,
            state: Digest([self.corrupt.into(); 32]),
            ..*parent
        };
        self.headers.push(header);
        Executed { block, body, header, effects, openings: Vec::new() }
    }
}

impl Call {
    /// How long it took to be answered, if it was.
    pub(crate) fn wait(&self) -> Option<Duration> {
        match self.reply {
            Some((Reply::Answered(..) | Reply::Readable(..), at)) => Some(at - self.made_at),
            _ => None,
        }
    }
}

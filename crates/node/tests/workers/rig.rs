//! A certified chain of blocks, and a node whose workers run in turn.

use std::{
    collections::VecDeque,
    ops::RangeInclusive,
    sync::{Arc, LazyLock},
    time::Duration,
};

use kestrel_ledger::{Genesis, GenesisAccount, GenesisMember, Ledger, Limits};
use kestrel_node::*;
use kestrel_replica::{
    ArchiveJob, Clock, Command, Config, Envelope, Event, ExecutionJob, LogJob, Status, Tuning,
    WriteId,
};
use kestrel_store::{Disk, Life, Log, LogContents, LogOptions, Owner, SimDisk};
use kestrel_types::ReplicaSet;
use kestrel_types::*;

pub(crate) const CLUSTER: ClusterId = ClusterId(Digest([7; 32]));
/// Blocks between snapshots.
pub(crate) const INTERVAL: u64 = 10;

/// Takes the one signature [`SIGNED`] for anybody's.
pub(crate) struct Credulous;
const SIGNED: [u8; 64] = [1; 64];

impl Verifier for Credulous {
    fn voters(&self) -> ReplicaSet {
        ReplicaSet::first(3)
    }

    fn is_signed(&self, _: &Claim, _: ReplicaId, signature: &Signature) -> bool {
        signature.to_bytes() == SIGNED
    }
}

pub(crate) fn genesis() -> Ledger {
    genesis_of(8)
}

pub(crate) fn genesis_of(accounts: u64) -> Ledger {
    genesis_with(accounts, Amount(1000))
}

pub(crate) fn genesis_with(accounts: u64, balance: Amount) -> Ledger {
    let member = |id| GenesisMember {
        id: MemberId(id),
        name: "Bank".into(),
        keys: vec![(KeyId(0), Digest([id as u8; 32]))],
    };
    let account = |id| GenesisAccount {
        id: AccountId(id),
        owner: MemberId(1),
        currency: Currency::EUR,
        balance,
    };
    let genesis = Genesis {
        cluster: CLUSTER,
        secret: [3; 32],
        time: Timestamp(0),
        limits: Limits::default(),
        members: (0..2).map(member).collect(),
        accounts: (1..=accounts).map(account).collect(),
        policy: Default::default(),
        settlement_models: Vec::new(),
        credentials: Vec::new(),
    };
    Ledger::genesis(genesis, kestrel_ledger::Options::default()).unwrap()
}

/// A block with one transfer, which differs by term. Each that gets a snapshot also begins a seal.
pub(crate) fn block(term: u64, height: u64) -> Block {
    let (from, to) = (AccountId(height % 8 + 1), AccountId((height + 3) % 8 + 1));
    let operation = Operation::Transfer(Transfer::new(from, to, Amount(term + height)));
    let batch = Batch {
        client: ClientId { member: MemberId(1), number: 0 },
        key: KeyId(0),
        timeline: TimelineId::FIRST,
        requests: vec![Request { seq: Seq(height), operation }],
        annex: Default::default(),
    };
    let seal = Batch::querying(
        MemberId::OPERATOR,
        TimelineId::FIRST,
        Query::Seal { at_least: Height(height) },
    );
    block_of(
        term,
        height,
        [batch].into_iter().chain(height.is_multiple_of(INTERVAL).then_some(seal)),
    )
}

pub(crate) fn block_of(term: u64, height: u64, batches: impl IntoIterator<Item = Batch>) -> Block {
    let ticket = Ticket { replica: ReplicaId(0), incarnation: Incarnation(0), number: height };
    let bytes = batches.into_iter().flat_map(|batch| codec::encode(&batch)).collect();
    let parcel = Parcel { ticket, bytes };
    let id = BlockId { term: Term(term), height: Height(height) };
    Block { id, bytes: Block::pack(Timestamp(height * 1_000_000), &[0; 32], &[parcel]) }
}

pub(crate) fn certify(header: &Header) -> Certificate {
    let signature = |id| (ReplicaId(id), Signature::from_bytes(&SIGNED));
    Certificate { claim: Claim::of(header), signatures: (0..2).map(signature).collect() }
}

/// The final block at a height, all of term 2. Only every third has a certificate, so snapshots
/// fall on blocks with one and without.
pub(crate) fn chain(height: u64) -> &'static FinalBlock {
    static CHAIN: LazyLock<Vec<FinalBlock>> = LazyLock::new(|| {
        let blocks: Vec<_> = (1..=99).map(|height| block(2, height)).collect();
        let finalize = |executed: Arc<Executed>| FinalBlock {
            certificate: executed
                .header
                .height
                .0
                .is_multiple_of(3)
                .then(|| certify(&executed.header)),
            executed,
        };
        genesis().execute(&blocks).into_iter().map(finalize).collect()
    });
    &CHAIN[height as usize - 1]
}

pub(crate) fn header(height: u64) -> Header {
    if height == 0 { *genesis().final_header() } else { chain(height).executed.header }
}

/// A machine: its disks, and how it boots.
#[derive(Clone)]
pub(crate) struct Host {
    pub(crate) id: ReplicaId,
    pub(crate) disk: SimDisk,
    pub(crate) boot_marker: SimDisk,
    pub(crate) options: Options,
    /// What its wall clock says at a start.
    pub(crate) wall: Timestamp,
}

impl Host {
    pub(crate) fn new(id: u8) -> Self {
        let options = Options {
            cluster: CLUSTER,
            log: LogOptions { segment_bytes: 1000 },
            schedule: Schedule::every_blocks(INTERVAL),
            snapshots: SnapshotOptions { slice_bytes: 100, window_bytes: 1, ..Default::default() },
            ..Options::default()
        };
        let (disk, boot_marker) = (SimDisk::new(), SimDisk::new());
        Self { id: ReplicaId(id), disk, boot_marker, options, wall: Timestamp(0) }
    }

    /// A host that was trusted and has settled every block up to this height.
    pub(crate) fn settled(id: u8, height: u64) -> Self {
        let host = Self::new(id);
        host.trusted().settle(1..=height).unwrap();
        host
    }

    /// Moves it to a timeline that inherits the chain up to this height.
    pub(crate) fn branch_at(&self, height: u64) -> Timeline {
        let timeline = Timeline::default().branch(header(height).id(), Term(2), 5).unwrap();
        self.boot().write([Record::Timeline(timeline.clone())]).unwrap();
        timeline
    }

    pub(crate) fn fork(&self) -> Self {
        Self { disk: self.disk.copy(), boot_marker: self.boot_marker.copy(), ..self.clone() }
    }

    pub(crate) fn lose_power(&mut self, seed: u64) {
        self.disk.lose_power(seed);
        self.disk.heal();
        self.boot_marker = SimDisk::new();
    }

    pub(crate) fn try_boot(&self) -> Result<Rig, Fatal> {
        self.try_boot_on(genesis)
    }

    pub(crate) fn try_boot_on(&self, genesis: impl Fn() -> Ledger) -> Result<Rig, Fatal> {
        let config = Config {
            id: self.id,
            incarnation: Incarnation(self.disk.operations()),
            entropy: [0; 32],
            supported_rules: Default::default(),
            signer: Box::new(|_, _| Some(Signature::from_bytes(&SIGNED))),
            verifier: Arc::new(Credulous),
            tuning: Tuning::default(),
        };
        let Self { disk, boot_marker, options, .. } = self.clone();
        let clock = Clock { wall: self.wall, ..Clock::default() };
        let node = boot(config, options, disk, boot_marker, || Ok(genesis()), clock)?;
        Ok(Rig { node, now: Duration::ZERO, events: Vec::new(), sent: Vec::new() })
    }

    pub(crate) fn boot(&self) -> Rig {
        self.try_boot().unwrap()
    }

    pub(crate) fn salvage(&self) -> Result<Option<Header>, Fatal> {
        salvage(
            &self.disk,
            &self.options,
            self.id,
            Default::default(),
            &Credulous,
            || Ok(genesis()),
        )
    }

    pub(crate) fn trusted(&self) -> Rig {
        let mut rig = self.boot();
        rig.command(Command::Log(LogJob::Trust(WriteId(1)))).unwrap();
        rig
    }

    pub(crate) fn log(&self) -> LogContents {
        let life = Life { owner: Owner { cluster: CLUSTER, replica: self.id }, ..Life::default() };
        Log::open(self.disk.durable(), SimDisk::new(), life, self.options.log).unwrap().1
    }

    pub(crate) fn files(&self, prefix: &str) -> Vec<String> {
        self.disk.list().unwrap().into_iter().filter(|name| name.starts_with(prefix)).collect()
    }
}

/// A running node, with what its workers had for the replica and for peers.
pub(crate) struct Rig {
    pub(crate) node: Node<SimDisk>,
    pub(crate) now: Duration,
    pub(crate) events: Vec<Event>,
    pub(crate) sent: Vec<Envelope>,
}

impl Rig {
    pub(crate) fn status(&self) -> Status {
        self.node.replica.status(Clock::default())
    }

    /// Runs the workers until this command and all that follows from it are done.
    pub(crate) fn command(&mut self, command: Command) -> Result<(), Fatal> {
        let (mut queue, mut wake) = (VecDeque::from([Work::from(command)]), None);
        loop {
            let (work, node, now) = (queue.pop_front(), &mut self.node, self.now);
            let out = &mut |work| queue.push_back(work);
            match work {
                Some(Work::Log(job)) => _ = node.log.run(now, vec![job], out)?,
                Some(Work::Execution(job)) => _ = node.execution.run(now, vec![job], out)?,
                Some(Work::Archive(job)) => _ = node.archive.run(now, vec![job], out)?,
                Some(Work::Resolve(job)) => _ = node.resolver.run(now, vec![job], out)?,
                Some(Work::Snapshot(job)) => wake = node.snapshots.run(now, vec![job], out)?,
                Some(Work::Replica(event)) => self.events.push(event),
                Some(Work::Send(envelope)) => self.sent.push(envelope),
                Some(Work::Reply(_) | Work::Notice(_)) => {}
                None => {
                    let Some(at) = wake else { return Ok(()) };
                    self.now = now.max(at);
                    wake = node.snapshots.run(self.now, Vec::new(), out)?;
                }
            }
        }
    }

    pub(crate) fn write(&mut self, records: impl IntoIterator<Item = Record>) -> Result<(), Fatal> {
        self.command(Command::Log(LogJob::Write(WriteId(2), records.into_iter().collect())))
    }

    /// Takes the chain's blocks through the stages as a replica would, up to the last certificate.
    pub(crate) fn settle(&mut self, heights: RangeInclusive<u64>) -> Result<(), Fatal> {
        self.settle_blocks(heights.map(chain))
    }

    pub(crate) fn settle_blocks<'a>(
        &mut self,
        blocks: impl IntoIterator<Item = &'a FinalBlock>,
    ) -> Result<(), Fatal> {
        let mut run = Vec::new();
        for block in blocks {
            let Executed { block: ordered, header, .. } = &*block.executed;
            self.command(Command::Execute(ExecutionJob::Execute(ordered.clone())))?;
            self.write([Record::Block(ordered.clone()), Record::Header(*header)])?;
            run.push(block.clone());
            if let Some(certificate) = block.certificate.clone() {
                let blocks: Arc<[FinalBlock]> = run.drain(..).collect();
                self.command(Command::Log(LogJob::WriteLazily(Record::Certificate(certificate))))?;
                self.command(Command::Execute(ExecutionJob::Finalize(blocks.clone())))?;
                self.command(Command::Archive(ArchiveJob::Append(blocks)))?;
            }
        }
        Ok(())
    }
}

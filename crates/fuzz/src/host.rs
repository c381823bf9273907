//! One node of a tiny cluster, whose parts run in turn.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use kestrel_ledger::{Genesis, GenesisAccount, GenesisMember, Ledger, Limits};
use kestrel_model::key;
use kestrel_node::{Fatal, Node, Options, Schedule, Work, Worker};
use kestrel_replica::{Clock, Config, Envelope, Tuning};
use kestrel_store::{HistoryOptions, LogOptions, SimDisk};
use kestrel_types::ReplicaSet;
use kestrel_types::*;

pub(crate) const REPLICAS: u8 = 3;

/// Takes every signature for genuine.
struct Credulous;

impl Verifier for Credulous {
    fn voters(&self) -> ReplicaSet {
        ReplicaSet::first(REPLICAS.into())
    }

    fn is_signed(&self, _: &Claim, _: ReplicaId, _: &Signature) -> bool {
        true
    }
}

/// The operator and two members, with two accounts each.
pub(crate) fn genesis() -> Ledger {
    let member = |id| GenesisMember {
        id: MemberId(id),
        name: "Bank".into(),
        keys: vec![(KeyId(0), key(MemberId(id), KeyId(0)).hash())],
    };
    let account = |id: u64| GenesisAccount {
        id: AccountId(id),
        owner: MemberId(id.div_ceil(2)),
        currency: Currency::EUR,
        balance: Amount(1000),
    };
    let genesis = Genesis {
        cluster: ClusterId::default(),
        secret: [0; 32],
        time: Timestamp(0),
        limits: Limits::default(),
        members: (0..3).map(member).collect(),
        accounts: (1..=4).map(account).collect(),
        policy: Default::default(),
        settlement_models: Vec::new(),
        credentials: Vec::new(),
    };
    Ledger::genesis(genesis, kestrel_ledger::Options::default()).expect("the genesis is valid")
}

pub(crate) struct Host {
    pub(crate) node: Node<SimDisk>,
    pub(crate) disk: SimDisk,
    pub(crate) boot_marker: SimDisk,
}

impl Host {
    pub(crate) fn boot(
        id: u8,
        life: u64,
        disk: SimDisk,
        boot_marker: SimDisk,
    ) -> Result<Self, Fatal> {
        let config = Config {
            id: ReplicaId(id),
            incarnation: Incarnation(life),
            entropy: [id; 32],
            supported_rules: Default::default(),
            signer: Box::new(|_, _| Some(Signature::from_bytes(&[0; 64]))),
            verifier: Arc::new(Credulous),
            tuning: Tuning { retained_blocks_max: 8, snapshot_gap_blocks: 8, ..Tuning::default() },
        };
        let options = Options {
            log: LogOptions { segment_bytes: 2000 },
            schedule: Schedule::every_blocks(8),
            history: HistoryOptions {
                segment_blocks_max: 8,
                skip_fanout: 2,
                ..HistoryOptions::default()
            },
            ..Options::default()
        };
        let (clock, genesis) = (Clock::default(), || Ok(genesis()));
        let node =
            kestrel_node::boot(config, options, disk.clone(), boot_marker.clone(), genesis, clock)?;
        Ok(Self { node, disk, boot_marker })
    }

    pub(crate) fn empty(id: u8, life: u64) -> Self {
        Self::boot(id, life, SimDisk::new(), SimDisk::new()).expect("an empty disk boots")
    }

    /// Does this work and all that follows from it at once. Returns what the node sends.
    pub(crate) fn step(&mut self, now: Duration, work: Vec<Work>) -> Result<Vec<Envelope>, Fatal> {
        let clock = Clock::at(now);
        let (node, mut queue, mut sent) = (&mut self.node, VecDeque::from(work), Vec::new());
        loop {
            if queue.is_empty() {
                queue.extend(node.replica.poll(clock).into_iter().map(Work::from));
            }
            let Some(work) = queue.pop_front() else { return Ok(sent) };
            let out = &mut |work| queue.push_back(work);
            match work {
                Work::Replica(event) => node.replica.handle(clock, event),
                Work::Log(job) => _ = node.log.run(now, vec![job], out)?,
                Work::Execution(job) => _ = node.execution.run(now, vec![job], out)?,
                Work::Archive(job) => _ = node.archive.run(now, vec![job], out)?,
                Work::Resolve(job) => _ = node.resolver.run(now, vec![job], out)?,
                Work::Snapshot(job) => _ = node.snapshots.run(now, vec![job], out)?,
                Work::Send(envelope) => sent.push(envelope),
                Work::Reply(_) | Work::Notice(_) => {}
            }
        }
    }

    /// Reads the whole history in every way that a client can.
    pub(crate) fn browse(&self) {
        let (history, from) = (&self.node.history, Place::default());
        let through = history.newest();
        for height in (0..=through.0.min(64)).map(Height) {
            let _ = (history.block(height), history.finality(height));
        }
        let (account, known) = (AccountId(1), (through, Balance(0)));
        let query =
            kestrel_store::history::StatementQuery { account, from, through, limit: 99, known };
        let _ = (history.statement(&query), history.feed(MemberId(1), from, 99));
        let _ = history.find(ClientId { member: MemberId(1), number: 0 }, Seq(1));
        let _ = history.height_at(Timestamp(900_000));
    }
}

//! All that a seed settles before its run begins. Bounds are shrunk at random, so that a run of a
//! few hundred blocks meets full windows, compaction, snapshots and retention.

use std::{num::NonZero, time::Duration};

use kestrel_ledger::{Genesis, GenesisAccount, GenesisMember, Ledger, Limits};
use kestrel_node::{Options, Schedule, SnapshotOptions};
use kestrel_replica::{Pipeline, Tuning};
use kestrel_store::{HistoryOptions, LogOptions};
use kestrel_types::{
    AccountId, Amount, ClusterId, Currency, Digest, MemberId, MemberLimits, Role, RulesVersion,
    Timestamp,
};

use crate::{
    event_queue::Moment,
    nemesis::Mischief,
    network::Weather,
    process::WorkerThread,
    rng::{Rng, ms, us},
    workload::{self, GENESIS_ACCOUNTS, GENESIS_BALANCE, LASTING_KEY, MEMBERS},
};

pub(crate) const CLUSTER: ClusterId = ClusterId(Digest([7; 32]));
/// The one whose backup it is restored from, in some runs.
const RESTORED_CLUSTER: ClusterId = ClusterId(Digest([6; 32]));

fn tight_limits() -> Limits {
    let member = MemberLimits { ranges_max: 4, holds_max: 2, ..MemberLimits::default() };
    Limits {
        member,
        sweep_rows_max: NonZero::<u32>::MIN,
        seal_interval_ms: NonZero::new(500).expect("not 0"),
    }
}

#[derive(Debug)]
pub(crate) struct Scenario {
    pub(crate) replicas: usize,
    /// How many of them vote at first.
    pub(crate) founders: usize,
    pub(crate) tuning: Tuning,
    options: Options,
    /// The operator keeps the floor about this many blocks below the newest, or else never raises it.
    pub(crate) retained_blocks: Option<u64>,
    limits: Limits,
    /// Whether the cluster was created from a backup, and so begins at some height and term.
    pub(crate) restored: bool,
    /// The rules that the ledger begins with.
    pub(crate) rules: RulesVersion,
    /// Whether payers fill the table of ids, and name the present as their `since`.
    pub(crate) has_late_since: bool,
    pub(crate) real_signatures: bool,
    /// Whether messages are encoded and decoded on their way.
    pub(crate) through_codec: bool,

    /// The longest one-way delay of any link.
    pub(crate) delay_max: Duration,
    pub(crate) weather: Weather,
    /// The longest that each lane of any process takes to get to a job, when it is well.
    pub(crate) latencies_max: [Duration; WorkerThread::ALL.len()],

    pub(crate) clients: usize,
    pub(crate) client_pause_max: Duration,
    pub(crate) client_timeout_min: Duration,
    pub(crate) batch_requests_max: u64,
    /// Whether members put frames of the store into their requests.
    pub(crate) plants_frames: bool,
    /// The chance that an answer is followed by a read.
    pub(crate) read_back: f64,

    /// When the storm ends.
    pub(crate) storm: Moment,
    pub(crate) swarm: Vec<Mischief>,
    pub(crate) mischief_pause_max: Duration,
    pub(crate) outage_max: Duration,
    /// The chance that a delicate moment draws a fault.
    pub(crate) ambush: f64,
    /// Whether old messages come again, however long after.
    pub(crate) haunted: bool,
    /// How many wall clocks may go wrong.
    pub(crate) wrong_clocks_max: usize,
}

impl Scenario {
    pub(crate) fn draw(rng: &mut Rng) -> Self {
        let replicas = rng.pick(&[1, 3, 3, 3, 3, 3, 3, 5, 5, 5, 5, 5, 7, 7, 7, 7]);
        let replica_latency = rng.pick(&[us(0), us(50), ms(2)]);
        let mut worker_latency = || rng.pick(&[us(200), ms(2), ms(2), ms(20)]);
        let [log, execution, archive, snapshot, resolver] =
            WorkerThread::WORKERS.map(|_| worker_latency());
        let tuning = if rng.chance(0.3) { Tuning::default() } else { draw_tuning(rng) };
        let swarm = Mischief::draw_swarm(rng, &tuning);
        Self {
            replicas,
            founders: replicas,
            tuning,
            retained_blocks: draw_retained_blocks(rng),
            options: draw_options(rng),
            limits: if rng.chance(0.1) { tight_limits() } else { Limits::default() },
            restored: rng.chance(0.1),
            rules: RulesVersion::NEWEST,
            has_late_since: false,
            real_signatures: replicas <= 3 && rng.chance(0.02),
            through_codec: rng.chance(0.2),
            delay_max: rng.pick(&[us(400), ms(5), ms(20), ms(40), ms(80)]),
            weather: Weather::draw(rng),
            latencies_max: [replica_latency, log, execution, archive, snapshot, resolver],
            clients: rng.within(1..=6) as usize,
            client_pause_max: rng.pick(&[ms(100), ms(200), ms(400)]),
            client_timeout_min: rng.pick(&[ms(50), ms(300), ms(700)]),
            batch_requests_max: rng.pick(&[1, 3, 8]),
            plants_frames: false,
            read_back: rng.pick(&[0.05, 0.2, 0.6]),
            storm: ms(rng.within(2000..=9000)),
            swarm,
            mischief_pause_max: rng.pick(&[ms(300), ms(1300), ms(2600)]),
            outage_max: rng.pick(&[ms(200), ms(1300), ms(5200)]),
            ambush: rng.pick(&[0.0, 0.0, 0.1, 0.4]),
            haunted: rng.chance(0.3),
            wrong_clocks_max: if rng.chance(0.2) { replicas } else { replicas / 2 },
        }
    }

    /// On half of the seeds the links are taken to be so thin that gateways spread even these few batches.
    /// The dice are its own, so that the other seeds are the same with or without it.
    pub(crate) fn draw_spreading(&mut self, seed: u64) {
        let mut rng = Rng::new(seed ^ u64::from_le_bytes(*b"spreader"));
        if rng.chance(0.5) {
            self.tuning.assumed_link_bytes_per_second = rng.pick(&[10_000, 25_000, 60_000]);
        }
    }

    /// On half of the seeds with a tuning of their own, the replicas never relax. These dice are its
    /// own too: one more draw among the others would change the scenarios that tests name by their seed.
    pub(crate) fn draw_relaxation(&mut self, seed: u64) {
        let mut rng = Rng::new(seed ^ u64::from_le_bytes(*b"relaxing"));
        if self.tuning != Tuning::default() {
            self.tuning.relaxed_interval = rng.pick(&[ms(0), ms(4)]);
        }
    }

    pub(crate) fn resize(&mut self, replicas: usize) {
        let all_may_go_wrong = self.wrong_clocks_max == self.replicas;
        self.wrong_clocks_max = if all_may_go_wrong { replicas } else { replicas / 2 };
        self.real_signatures &= replicas <= 3;
        (self.replicas, self.founders) = (replicas, replicas);
    }

    /// No retention and no restore takes a block away.
    pub(crate) fn keep_all_history(&mut self) {
        (self.retained_blocks, self.restored) = (None, false);
    }

    /// Whether members reach their limits, which the operator then changes too.
    pub(crate) fn has_tight_limits(&self) -> bool {
        self.limits != Limits::default()
    }

    /// The options of a node on a machine that has lost power so many times.
    pub(crate) fn options(&self, boot: u32) -> Options {
        Options { boot_id: boot.to_string(), ..self.options.clone() }
    }

    /// Every other seed has no filters either, so that each id costs a read. Volumes are small too.
    pub(crate) fn shrink_id_slices(&mut self, seed: u64) {
        self.options.history.id_slice_entries = 4;
        self.options.history.volume_files = 2 + seed % 5;
        self.options.history.id_filter_bytes_max *= seed as usize % 2;
    }

    pub(crate) fn history_expires(&self) -> bool {
        self.retained_blocks.is_some()
    }

    /// Whether history moves between replicas in messages of a block or a few.
    pub(crate) fn history_trickles(&self) -> bool {
        self.options.history.message_bytes_max <= 8192
    }

    /// Whether tiny blocks meet a window of a few. The clients' retries alone may then be
    /// more than ever gets through.
    pub(crate) fn is_swamped(&self) -> bool {
        let Tuning { pipeline, block_bytes_max, window_blocks_max, window_bytes_max, .. } =
            self.tuning;
        match pipeline {
            Pipeline::Serial => block_bytes_max <= 512,
            _ => block_bytes_max <= 64 && (window_blocks_max <= 4 || window_bytes_max <= 1024),
        }
    }

    /// The ledger that `kestrel init` made, perhaps for a cluster that has since been restored.
    pub(crate) fn first_ledger(&self) -> Ledger {
        let member = |id| GenesisMember {
            id,
            name: format!("member {id}").into(),
            keys: vec![(LASTING_KEY, workload::key(id, LASTING_KEY).hash())],
        };
        let account = |id| GenesisAccount {
            id,
            owner: workload::owner(id),
            currency: Currency::EUR,
            balance: Amount(GENESIS_BALANCE),
        };
        let signing_keys = (0..=MEMBERS).map(MemberId).map(crate::signed::signing_key);
        let genesis = Genesis {
            cluster: if self.restored { RESTORED_CLUSTER } else { CLUSTER },
            secret: [9; 32],
            time: Timestamp(0),
            limits: self.limits,
            members: (0..=MEMBERS).map(MemberId).map(member).collect(),
            accounts: (1..=GENESIS_ACCOUNTS).map(AccountId).map(account).collect(),
            policy: Default::default(),
            settlement_models: Vec::new(),
            credentials: signing_keys
                .map(|key| (key.identity, key.credential(Role::Full)))
                .collect(),
        };
        Ledger::genesis_under(self.rules, genesis, self.options.ledger).expect("it is sound")
    }
}

fn draw_tuning(rng: &mut Rng) -> Tuning {
    let usual = Tuning::default();
    let baseline = rng.pick(&[Pipeline::Ordered, Pipeline::Serial]);
    let pipeline = if rng.chance(0.08) { baseline } else { Pipeline::Speculative };
    Tuning {
        pipeline,
        parcel_interval: rng.pick(&[us(100), ms(1), ms(1), ms(10)]),
        block_interval: rng.pick(&[us(500), ms(2), ms(2), ms(20)]),
        place_leader: rng.chance(0.7),
        block_bytes_max: rng.pick(&[64, 512, usual.block_bytes_max]),
        window_bytes_max: rng.pick(&[1024, usual.window_bytes_max, usual.window_bytes_max]),
        window_blocks_max: rng.pick(&[4, 64, usual.window_blocks_max]),
        retained_blocks_max: rng.pick(&[1, 8, 32, usual.retained_blocks_max]),
        retained_bytes_max: rng.pick(&[2048, usual.retained_bytes_max]),
        snapshot_gap_blocks: rng.pick(&[0, 0, 4, 16, 64, usual.snapshot_gap_blocks]),
        gateway_bytes_max: rng.pick(&[2048, usual.gateway_bytes_max, usual.gateway_bytes_max]),
        gateway_transfers_max: rng.pick(&[
            16,
            usual.gateway_transfers_max,
            usual.gateway_transfers_max,
        ]),
        ..usual
    }
}

fn draw_retained_blocks(rng: &mut Rng) -> Option<u64> {
    match rng.within(0..=9) {
        0 => Some(rng.within(0..=20)),
        1 => Some(rng.within(10..=150)),
        _ => None,
    }
}

fn draw_options(rng: &mut Rng) -> Options {
    Options {
        cluster: CLUSTER,
        ledger: kestrel_ledger::Options { threads: 1 },
        log: LogOptions { segment_bytes: rng.pick(&[512, 4096, 32 << 10]) },
        schedule: Schedule::every_blocks(rng.pick(&[5, 20, 20, 60, 1 << 16])),
        snapshots: SnapshotOptions {
            bytes_per_second: rng.pick(&[4 << 10, 64 << 10, 16 << 20]),
            slice_bytes: rng.pick(&[64, 256 << 10]),
            window_bytes: rng.pick(&[1, 4 << 20, 4 << 20]),
            // No disk is forged here, and the operator of a recovery vouches for each.
            trusted_unsealed: kestrel_types::ReplicaSet::first(kestrel_types::REPLICA_IDS),
            ..SnapshotOptions::default()
        },
        history: HistoryOptions {
            segment_blocks_max: rng.pick(&[8, 50, 1000]),
            skip_fanout: 2,
            cache_bytes_max: rng.pick(&[0, 1 << 20]),
            message_bytes_max: rng.pick(&[1024, 8192, 1 << 20]),
            ..HistoryOptions::default()
        },
        ..Options::default()
    }
}

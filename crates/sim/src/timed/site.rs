//! One machine of a timed cluster, with the knobs that scenarios turn.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use kestrel_replica::{Clock, Config, Event, Recovered, Replica, Tuning, Unresolved};
use kestrel_types::{
    DiskState, FinalBlock, Generations, HardState, Header, Incarnation, ReplicaId,
};

use crate::{event_queue::Moment, keys::Keys, rng::us};

/// What the snapshots that a site fetches are like.
#[derive(Clone, Copy)]
pub struct Snapshots {
    /// From the request until one is on its disk.
    pub fetch_time: Duration,
    /// How long its executor then takes to load that.
    pub load_time: Duration,
    /// How many accounts it holds.
    pub accounts: u64,
}

/// A replica and its machine.
pub struct Site {
    /// It neither sends to the other replicas nor hears from them.
    pub cut_off: bool,
    /// The sites that get nothing of what it sends.
    pub unreachable: Vec<usize>,
    /// Whether all but signals are lost on their way from it, as if large packets did not pass.
    pub sends_only_signals: bool,
    /// Likewise on their way to it.
    pub hears_only_signals: bool,
    /// Larger messages are lost on their way to it, unless they are signals.
    pub hears_bytes_max: usize,
    /// How much later all but signals reach it, as behind a jam.
    pub jam: Duration,
    /// How long its disk takes for a sync.
    pub sync_time: Duration,
    /// What its disk can write, in bytes a second.
    pub disk: Option<u64>,
    /// How long it takes to execute one transfer.
    pub request_time: Duration,
    /// What it can send to all other replicas together, in bytes a second.
    pub uplink: Option<u64>,
    /// Likewise for what it can receive. With this, its pulls are also answered as by a real peer: a few
    /// megabytes at a time, on half of that peer's link.
    pub downlink: Option<u64>,
    /// Without this, no peer has a snapshot for it.
    pub snapshots: Option<Snapshots>,
    /// Makes it answer every repeat with *history missing*, as while it is being rebuilt.
    pub lacks_history: bool,
    /// Makes execution compute a wrong state.
    pub corrupt: bool,
    /// Whether its replica has stopped, or was killed.
    pub halted: bool,
    /// How often it has written to a link. The messages of one round share a write, and signals do not count.
    pub writes: u64,
    /// The bytes of blocks and batches that other replicas have sent to it.
    pub received_bytes: u64,

    pub(super) replica: Replica,
    /// What its executor has used so far.
    pub(super) execution_cpu: Duration,
    /// What waits for the protocol's thread.
    pub(super) events: Vec<Event>,
    /// That thread's next run that is on the event queue.
    pub(super) due: Option<Moment>,
    pub(super) status_due: Moment,
    pub(super) uplink_free_at: Moment,
    pub(super) downlink_free_at: Moment,
    pub(super) bulk_free_at: Moment,
    pub(super) disk_free_at: Moment,
    pub(super) synced_at: Moment,
    /// Every header from genesis, speculative ones too.
    pub(super) headers: Vec<Header>,
    pub(super) history: Vec<FinalBlock>,
    /// What waits for the resolver. A lookup is on the event queue while there is any.
    pub(super) unresolved: VecDeque<Unresolved>,
}

impl Site {
    /// Queues bytes for the uplink, and says when the last of them will have left.
    pub(super) fn send(&mut self, now: Duration, bytes: usize) -> Duration {
        queue(&mut self.uplink_free_at, now, bytes, self.uplink)
    }

    /// Likewise for the half of it that bulk traffic gets.
    pub(super) fn send_bulk(&mut self, now: Duration, bytes: usize) -> Duration {
        queue(&mut self.bulk_free_at, now, bytes, self.uplink.map(|rate| rate / 2))
    }

    /// Likewise for the downlink.
    pub(super) fn receive(&mut self, now: Duration, bytes: usize) -> Duration {
        queue(&mut self.downlink_free_at, now, bytes, self.downlink)
    }

    /// Likewise for the disk.
    pub(super) fn store(&mut self, now: Duration, bytes: usize) -> Duration {
        queue(&mut self.disk_free_at, now, bytes, self.disk)
    }

    pub(super) fn new(id: u8, replicas: usize, tuning: &Tuning, request_time: Duration) -> Self {
        let keys = Keys::new(Default::default(), replicas, false);
        let config = Config {
            verifier: Arc::new(keys.clone()),
            id: ReplicaId(id),
            incarnation: Incarnation(100 + u64::from(id)),
            entropy: [id; 32],
            supported_rules: Default::default(),
            signer: Box::new(move |claim, key| Some(keys.sign_with(claim, ReplicaId(id), key?))),

            tuning: tuning.clone(),
        };
        let recovered = Recovered {
            epochs: Default::default(),
            disk_state: DiskState::Unknown,
            clocks: None,
            witnesses: None,
            date_gain: Default::default(),
            withdrawn: Vec::new(),
            generations: Generations::default(),
            timeline: Default::default(),
            hard_state: HardState::default(),
            final_header: Header::default(),
            certificate: None,
            blocks: Vec::new(),
            headers: Vec::new(),
            last_block: Default::default(),
        };
        Self {
            cut_off: false,
            unreachable: Vec::new(),
            sends_only_signals: false,
            hears_only_signals: false,
            hears_bytes_max: usize::MAX,
            jam: Duration::ZERO,
            sync_time: us(250),
            request_time,
            disk: None,
            uplink: None,
            downlink: None,
            snapshots: None,
            lacks_history: false,
            corrupt: false,
            halted: false,
            writes: 0,
            received_bytes: 0,
            execution_cpu: Duration::ZERO,
            replica: Replica::new(config, recovered, Clock::default()),
            events: Vec::new(),
            due: None,
            status_due: Moment::ZERO,
            uplink_free_at: Moment::ZERO,
            downlink_free_at: Moment::ZERO,
            bulk_free_at: Moment::ZERO,
            disk_free_at: Moment::ZERO,
            synced_at: Moment::ZERO,
            headers: vec![Header::default()],
            history: Vec::new(),
            unresolved: VecDeque::new(),
        }
    }
}

fn queue(free_at: &mut Moment, now: Moment, bytes: usize, bytes_per_second: Option<u64>) -> Moment {
    let seconds = bytes_per_second.map_or(0.0, |rate| bytes as f64 / rate as f64);
    *free_at = now.max(*free_at) + Duration::from_secs_f64(seconds);
    *free_at
}

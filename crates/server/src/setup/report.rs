//! What a replica tells people about itself.
//!
//! Replicas pass their reports to each other, so that any one of them can show the whole cluster.
//! Nothing in the protocol reads them. The release before must be able to read them too, so a
//! field is never removed, and a new one has a `#[serde(default)]`.

use std::{collections::BTreeSet, collections::VecDeque, ops::RangeInclusive};

use kestrel_net::usage::{Late, Summary};
use kestrel_replica::{Room, Standing, Status};
use kestrel_store::{HistoryReader, RealDisk, history::CopyProgress};
use kestrel_types::{
    DateStatus, DiskState, Height, KeyId, MemberId, Policy, ReplicaId, ReplicaMap, RulesSet,
    RulesVersion, Term, Timestamp,
};
use serde::{Deserialize, Serialize};

/// Each voter's report, or `None` if nobody has reached it.
pub type Reports = ReplicaMap<Option<Report>>;

/// One replica at one moment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// The replica.
    pub id: ReplicaId,
    /// When, by its own clock.
    pub at: Timestamp,
    /// What it runs.
    pub versions: Versions,
    /// What it is able to do.
    pub standing: Standing,
    /// What it made of its disk when it started.
    #[serde(rename = "provenance")]
    pub disk_state: DiskState,
    /// The name of the branch of the cluster's history that it is on.
    #[serde(default)]
    pub timeline: Term,
    /// Whether the cluster is new, as far as it can tell.
    #[serde(default)]
    pub awaits_bootstrap: bool,
    /// Whether it serves only the operator, until `kestrel open`.
    #[serde(default)]
    pub is_closed: bool,
    /// The key of the operator's that it honours meanwhile.
    #[serde(default)]
    pub only_key: Option<KeyId>,
    /// Whether it is closed only because one peer is.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_closed_provisionally: bool,
    /// Whether it cannot rule out that its machine was restored, and waits for another replica or for a vouch.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_in_doubt: bool,
    /// Whether its `witness_dir` is no place for a boot marker.
    #[serde(default)]
    pub lacks_boot_marker: bool,
    /// Whether its own setting requires members' certificates. Its peers then require them too.
    #[serde(default)]
    pub requires_member_certificates: bool,
    /// When its own certificate ends. From then on nobody can connect to it.
    #[serde(default)]
    pub certificate_ends: Option<Timestamp>,
    /// Of the certificates that members use here, when the first ends, and whose that is.
    #[serde(default)]
    pub member_certificate_ends: Option<(Timestamp, MemberId)>,
    /// The first block for which an earlier start computed another header.
    #[serde(default)]
    pub disputed: Option<Height>,
    /// Which signatures and approvals the ledger requires.
    #[serde(default)]
    pub policy: Option<Policy>,
    /// The gateways of the forged batches that it has seen since it started, each with its first block.
    #[serde(default)]
    pub forgers: Vec<(ReplicaId, Height)>,
    /// The members that have left their offers unanswered for longest, as far as it has seen since it started.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub silent_members: Vec<crate::Unanswered>,
    /// What it knows of the date.
    #[serde(default)]
    pub date: Option<DateStatus>,
    /// The replica that it takes new blocks from, if it is an observer.
    #[serde(default)]
    pub source: Option<ReplicaId>,
    /// The height of the block that closed the last epoch, as far as it knows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub closing_height: Option<Height>,
    /// The voters of an earlier epoch that all remain, although they are now fewer than a majority.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub outgrown_voters: Vec<ReplicaId>,
    /// The growths before rules 4 that old disks could undo, unless enough earlier voters have stored them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unannounced_growths: Vec<kestrel_types::Growth>,
    /// Whether a client should use it.
    pub serving: bool,
    /// Its Raft term.
    pub term: Term,
    /// The leader of that term, if it knows one.
    pub leader: Option<ReplicaId>,
    /// The end of its log.
    pub ordered: Height,
    /// How far it has executed.
    pub executed: Height,
    /// How far blocks and headers are on its disk.
    pub durable: Height,
    /// How far it is final.
    pub final_height: Height,
    /// The state digest at that height, in hex.
    pub final_digest: String,
    /// How many requests the log holds up to that height.
    pub requests_total: u64,
    /// Recent time from a block's arrival until it is executed.
    pub execute_wait_ms: f64,
    /// Recent time from a block's arrival until it and its header are synced.
    pub durable_wait_ms: f64,
    /// How long its oldest write has been waiting: for a sync, or to enter the history.
    #[serde(default)]
    pub sync_wait_ms: u64,
    /// How long blocks have waited without any of them becoming final.
    pub stuck_ms: u64,
    /// The median and the 99th percentile of its members' recent waits, if there were any.
    pub wait_ms: Option<[f64; 2]>,
    /// Set while many of its members are answered late.
    #[serde(default)]
    pub late: Option<Late>,
    /// How far the threads that serve members are behind with their sockets.
    #[serde(default)]
    pub lag_ms: u64,
    /// Who used it most in the last few seconds, and whom it refused most.
    #[serde(default)]
    pub usage: Summary,
    /// The blocks that its history still has to fill in from peers.
    pub history_missing_blocks: u64,
    /// Their heights, lowest first. If they lie in very many gaps, the last one spans all the rest.
    #[serde(default)]
    pub history_gaps: Vec<RangeInclusive<Height>>,
    /// The first retained height.
    #[serde(default)]
    pub history_floor: Height,
    /// The members that have lately sent it payment ids without `since`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub members_without_since: Vec<MemberId>,
    /// Whether there are any. A page that needs no key shows only this.
    #[serde(default)]
    pub ids_lack_since: bool,
    /// Whether the ledger's table still has every payment id, but is over half full.
    #[serde(default)]
    pub id_table_is_filling_up: bool,
    /// Whether the ledger shows that an archiver has followed it, if the replica says.
    #[serde(default)]
    pub is_archived: Option<bool>,
    /// The blocks below its snapshot that only a build which was rolled back has executed here.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rolled_back: Option<RangeInclusive<Height>>,
    /// The room on its disk.
    #[serde(default)]
    pub room: Room,
    /// How long that room would last, unless its history is too short to tell.
    #[serde(default)]
    pub disk_outlook: Option<DiskOutlook>,
    /// Whether it refuses members' batches, because too few disks have room.
    #[serde(default)]
    pub refuses_members: bool,
    /// How the filling of the gaps is going.
    #[serde(default)]
    pub history_copy: CopyProgress,
    /// The voters that its recovery round still needs while it is suspect, and the candidates that any round needs.
    pub waiting_for: Vec<ReplicaId>,
    /// The peers that it cannot dial.
    pub links_down: Vec<LinkDown>,
    /// Its counts since it started.
    pub counters: Counters,
    /// The last few things that happened to it, oldest first.
    pub happenings: VecDeque<Happening>,
}

/// The members that have lately sent any of these replicas payment ids without `since`.
pub fn members_without_since(reports: &Reports) -> BTreeSet<MemberId> {
    reports.values().flatten().flat_map(|it| &it.members_without_since).copied().collect()
}

impl Report {
    /// The median of the replicas' clocks, so that a few wrong ones end no certificate.
    pub(crate) fn median_time(reports: &Reports) -> Option<Timestamp> {
        let mut times = Vec::from_iter(reports.values().flatten().map(|report| report.at));
        times.sort_unstable();
        times.get(times.len().saturating_sub(1) / 2).copied()
    }

    /// How far it is with copying history, as the end of a sentence.
    pub(crate) fn copy_outlook(&self) -> String {
        let CopyProgress { percent, bytes_per_second, seconds_left, .. } = self.history_copy;
        let left = match seconds_left {
            None => return format!("{percent}% is here, and none has come lately"),
            Some(seconds @ ..120) => format!("{seconds} s"),
            Some(seconds @ ..7200) => format!("{} min", seconds / 60),
            Some(seconds) => format!("{} h", seconds / 3600),
        };
        let rate = bytes_per_second as f64 / 1e6;
        format!("{percent}% is here, and at {rate:.1} MB/s the rest takes about {left}")
    }
}

/// How long a replica's disk would last if nothing more were deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskOutlook {
    /// The room on it.
    pub free_bytes: u64,
    /// What the last day has added to the history. It is not zero.
    pub history_bytes_per_day: u64,
}

impl DiskOutlook {
    /// That of the disk which holds this history, at this date of the ledger's.
    pub(crate) fn of(history: &HistoryReader<RealDisk>, now: Timestamp) -> Option<Self> {
        let history_bytes_per_day = history.bytes_per_day(now).filter(|it| *it > 0)?;
        Some(Self { free_bytes: history.free_bytes().ok()?, history_bytes_per_day })
    }

    /// The days until it is full.
    pub fn days_left(&self) -> f64 {
        self.free_bytes as f64 / self.history_bytes_per_day as f64
    }

    /// A sentence about the disk that would be full first.
    pub fn describe_least(reports: &Reports) -> Option<String> {
        let outlooks = reports.values().flatten().filter_map(|it| Some((it.id, it.disk_outlook?)));
        let (id, least) = outlooks.min_by(|a, b| a.1.days_left().total_cmp(&b.1.days_left()))?;
        let days = match least.days_left() {
            days @ ..10.0 => format!("{days:.1} days"),
            days @ ..1000.0 => format!("{days:.0} days"),
            _ => "years".into(),
        };
        let [rate, free] =
            [least.history_bytes_per_day, least.free_bytes].map(|it| it as f64 / 1e9);
        Some(format!(
            "If no history were deleted, the first disk to fill would last {days}: replica {id} has \
             {free:.0} GB free, and adds {rate:.1} GB a day."
        ))
    }
}

/// An observer that the roster lists.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ObserverReport {
    /// The observer.
    pub id: ReplicaId,
    /// Where members dial it.
    pub address: String,
    /// Whether it was a voter once. It then serves no members.
    #[serde(default)]
    pub is_released: bool,
    /// What it has lately said of itself, if anything.
    pub report: Option<Report>,
}

/// What a replica runs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    /// The version of its software.
    pub release: String,
    /// The rules in force after its final height.
    pub rules: RulesVersion,
    /// The rules that it can run.
    pub supported_rules: RulesSet,
}

impl Versions {
    pub(crate) fn of(status: &Status) -> Self {
        Self {
            release: env!("CARGO_PKG_VERSION").into(),
            rules: status.final_header.next_rules,
            supported_rules: status.supported_rules,
        }
    }
}

/// A peer that cannot be dialed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkDown {
    /// The peer.
    pub peer: ReplicaId,
    /// Where it was dialed.
    pub address: String,
    /// What went wrong.
    pub why: String,
}

/// Counts since the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// Blocks executed, whether they arrived through Raft or were pulled.
    pub blocks_executed: u64,
    /// Blocks pulled from peers in order to catch up.
    pub blocks_pulled: u64,
    /// Snapshots fetched and installed.
    pub snapshots_installed: u64,
    /// Times that speculation was undone.
    pub rollbacks: u64,
    /// The most blocks undone at once.
    pub rollback_blocks_max: u64,
}

/// Something rare, in plain words.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Happening {
    /// When.
    pub at: Timestamp,
    /// A stable name for its kind.
    pub kind: String,
    /// What.
    pub text: String,
}

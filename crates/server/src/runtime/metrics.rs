//! What is counted and timed as it happens. What can be read off at any moment is in
//! `admin::gauges` instead.

use std::{
    collections::VecDeque,
    sync::{Arc, OnceLock},
    time::Duration,
};

use kestrel_edge::gateway::Meters;
use kestrel_net::{
    arrival::Lag,
    usage::{BY_THE_LEDGER, Latencies, Party, Summary, Usage},
};
use kestrel_replica::{Notice, Retry, SpreadStep, TrustedBy};
use kestrel_types::{Answer, Globals, MemberId, Outcome, Timestamp};
use parking_lot::Mutex;
use prometheus_client::{
    metrics::{
        counter::Counter,
        family::Family,
        gauge::Gauge,
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};

use super::{forgery::Forgeries, silence::Silences, stages::Stages};
use crate::{Counters, Happening};

const HAPPENINGS_MAX: usize = 8;
/// Closest together around the wait that a wide-area network allows.
const WAIT_BUCKETS_MS: [u32; 18] =
    [1, 2, 5, 10, 25, 50, 75, 100, 115, 125, 140, 175, 250, 500, 1000, 2500, 5000, 10_000];

type Label = [(&'static str, &'static str); 1];

pub(crate) struct Metrics {
    pub(crate) blocks_executed: Counter,
    pub(crate) connections: Gauge,
    pub(crate) usage: Usage,
    pub(crate) forgeries: Forgeries,
    pub(crate) silences: Silences,
    pub(super) stages: Stages,
    /// That of a recent final state.
    pub(crate) globals: Arc<Mutex<Option<Globals>>>,
    /// Whether that state shows an archiver's mark.
    pub(crate) is_archived: Arc<Mutex<Option<bool>>>,
    answers: Family<Label, Counter>,
    /// One of those, which spares nearly every batch a lookup.
    settled: OnceLock<Counter>,
    refusals: Family<Label, Counter>,
    retries: Family<Label, Counter>,
    notices: Family<Label, Counter>,
    rolled_back_blocks: Counter,
    spread_bytes: Family<Label, Counter>,
    waits: Histogram,
    rounds: Family<Label, Histogram, fn() -> Histogram>,
    pub(crate) latencies: Mutex<Latencies>,
    /// Of the threads that serve members.
    pub(crate) lag: Lag,
    /// The last window of `usage` that was closed.
    summary: Mutex<Summary>,
    refused: Family<Label, Counter>,
    noticed: Mutex<(Counters, VecDeque<Happening>)>,
}

impl Metrics {
    pub(crate) fn new() -> Self {
        let retries = Family::<Label, Counter>::default();
        // Prometheus sees no rise in a series that it first meets above zero.
        retries.get_or_create(&[("reason", "overloaded")]).inc_by(0);
        let notices = Family::<Label, Counter>::default();
        notices.get_or_create(&[("event", "unread")]).inc_by(0);
        let refused = Family::<Label, Counter>::default();
        refused.get_or_create(&[("reason", "bad_key")]).inc_by(0);
        Self {
            blocks_executed: Counter::default(),
            connections: Gauge::default(),
            usage: Usage::default(),
            forgeries: Forgeries::new(),
            silences: Silences::default(),
            stages: Stages::new(),
            globals: Arc::default(),
            is_archived: Arc::default(),
            answers: Family::default(),
            settled: OnceLock::new(),
            refusals: Family::default(),
            retries,
            notices,
            rolled_back_blocks: Counter::default(),
            spread_bytes: Family::default(),
            waits: Histogram::new(WAIT_BUCKETS_MS.map(|ms| f64::from(ms) / 1e3)),
            rounds: Family::new_with_constructor(|| {
                Histogram::new(exponential_buckets(0.000_125, 2.0, 15))
            }),
            latencies: Mutex::default(),
            lag: Lag::default(),
            summary: Mutex::default(),
            refused,
            noticed: Mutex::default(),
        }
    }

    pub(crate) fn register(&self, registry: &mut Registry) {
        macro_rules! register {
            ($($field:ident $name:literal $help:literal;)*) => {
                $(registry.register($name, $help, self.$field.clone());)*
            };
        }
        let help = "Batches in final blocks that lack their key's signature";
        registry.register("forged_batches", help, self.forgeries.batches.clone());
        let help = "Offers that expired";
        registry.register("offers_expired", help, self.silences.expired.clone());
        register! {
            blocks_executed "blocks_executed" "Blocks executed, speculation included";
            connections "client_connections" "Open connections on the client port";
            answers "answers" "Requests answered by this gateway";
            refusals "refusals" "Requests that the ledger's rules refused";
            retries "retries" "Batches and reads turned away, to be sent again";
            refused "refused" "Callers refused, throttled or disconnected, for any reason";
            notices "events" "Elections, rollbacks, catching up and the like";
            rolled_back_blocks "rolled_back_blocks" "Speculative blocks undone";
            spread_bytes "spread_bytes" "Bytes of batches that went past the leader's link, by step";
            waits "wait_seconds" "From a batch's arrival at this gateway to its final answer";
            rounds "worker_round_seconds" "One round of a worker; for `log`, a write and its fsync";
        }
    }

    /// Those that the edge keeps.
    pub(crate) fn for_edge(&self) -> Meters {
        Meters {
            connections: self.connections.clone(),
            overloads: self.retries.get_or_create_owned(&[("reason", "overloaded")]),
            usage: self.usage.clone(),
            lag: self.lag.clone(),
            globals: self.globals.clone(),
            is_archived: self.is_archived.clone(),
        }
    }

    pub(crate) fn rounds_of(&self, worker: &'static str) -> Histogram {
        self.rounds.get_or_create_owned(&[("worker", worker)])
    }

    pub(crate) fn answered(&self, member: MemberId, answers: &[Answer], wait: Duration) {
        self.waits.observe(wait.as_secs_f64());
        self.stages.answered(answers, wait);
        self.latencies.lock().record(member, wait, answers.len());
        let mut settled = 0;
        for answer in answers {
            let kind = match answer {
                Answer::Final(Outcome::Settled, _) => {
                    settled += 1;
                    continue;
                }
                Answer::Final(Outcome::Refused(refusal), _) => {
                    self.refusals.get_or_create(&[("reason", refusal.code())]).inc();
                    "refused"
                }
                Answer::Conflict => "conflict",
                Answer::TooOld => "too_old",
                Answer::HistoryMissing => "history_missing",
                Answer::OverBound => "over_bound",
                Answer::KeyRevoked => "key_revoked",
                Answer::Suspended => "suspended",
                Answer::Mistimed => "mistimed",
                Answer::NoOffer => "unknown_offer",
                Answer::Denied(denial) => denial.code(),
                Answer::Retired => "retired",
            };
            self.answers.get_or_create(&[("answer", kind)]).inc();
        }
        let create = || self.answers.get_or_create_owned(&[("answer", "settled")]);
        self.settled.get_or_init(create).inc_by(settled);
        if let unsettled @ 1.. = answers.len() as u64 - settled {
            self.usage.refuse_many(Party::Member(member), BY_THE_LEDGER, unsettled);
        }
    }

    pub(crate) fn turned_away(&self, retry: Retry) {
        let reason = match retry {
            Retry::Overloaded(_) => "overloaded",
            Retry::CatchingUp => "catching_up",
            Retry::Draining => "draining",
            Retry::Stalled => "stalled",
            Retry::SinceUnreached => "since_unreached",
            Retry::UnlistedCurrency => "unlisted_currency",
            Retry::NotInRules | Retry::DetailsNotInRules => "not_in_rules",
            Retry::HistoryMissing => "history_missing",
            Retry::DateInDoubt => "date_in_doubt",
            Retry::Abandoned => "abandoned",
            Retry::Observer => "observer",
            Retry::Recovered => "recovered",
            Retry::Released => "released",
        };
        self.retries.get_or_create(&[("reason", reason)]).inc();
    }

    /// Logs, counts and remembers it.
    pub(crate) fn notice(&self, notice: Notice, at: Timestamp) {
        let (kind, text) = describe(notice);
        if let Notice::Spread { bytes, .. } = notice {
            self.spread_bytes.get_or_create(&[("step", kind)]).inc_by(bytes);
            return;
        }
        self.notices.get_or_create(&[("event", kind)]).inc();
        let (counters, happenings) = &mut *self.noticed.lock();
        match notice {
            Notice::RolledBack { blocks } => {
                self.rolled_back_blocks.inc_by(blocks);
                counters.rollbacks += 1;
                counters.rollback_blocks_max = counters.rollback_blocks_max.max(blocks);
            }
            Notice::CaughtUp { blocks_pulled } => counters.blocks_pulled += blocks_pulled,
            Notice::SnapshotInstalled { .. } => counters.snapshots_installed += 1,
            Notice::Resent { .. } | Notice::InheritedFinal { .. } => {
                return tracing::debug!(event = kind, "{text}");
            }
            _ => {}
        }
        tracing::info!(event = kind, "{text}");
        if happenings.len() == HAPPENINGS_MAX {
            happenings.pop_front();
        }
        happenings.push_back(Happening { at, kind: kind.into(), text });
    }

    pub(crate) fn counters(&self) -> Counters {
        Counters { blocks_executed: self.blocks_executed.get(), ..self.noticed.lock().0 }
    }

    pub(crate) fn happenings(&self) -> VecDeque<Happening> {
        self.noticed.lock().1.clone()
    }

    /// Ends the window of `usage`, which lasted for `length`.
    pub(crate) fn close_usage_window(&self, length: Duration) -> Summary {
        let (summary, refusals) = self.usage.close_window(length);
        for (reason, count) in refusals {
            self.refused.get_or_create(&[("reason", reason)]).inc_by(count);
        }
        self.summary.lock().clone_from(&summary);
        summary
    }

    pub(crate) fn usage_summary(&self) -> Summary {
        self.summary.lock().clone()
    }
}

fn describe(notice: Notice) -> (&'static str, String) {
    match notice {
        Notice::Leader { leader, term } => {
            ("leader", format!("replica {leader} leads term {term}"))
        }
        Notice::HandingOver { to, cause } => {
            ("handover", format!("handing the lead to replica {to}: {cause}"))
        }
        Notice::SteppedDown { cause } => ("stepped_down", format!("stepped down: {cause}")),
        Notice::CopiedLog { end } => {
            ("copied_log", format!("elected with a peer's log, up to block {}", end.height))
        }
        Notice::RolledBack { blocks } => {
            ("rollback", format!("rolled back {blocks} speculative blocks"))
        }
        Notice::MistimedBlock { leader } => (
            "mistimed_block",
            format!("refused a block of leader {leader}, because most clocks contradict its times"),
        ),
        Notice::Disputed { height } => (
            "disputed",
            format!(
                "an earlier start computed another header for block {height}: signing nothing \
                 until the others certify or replace it. If they cannot, run the earlier release"
            ),
        ),
        Notice::InheritedFinal { blocks } => {
            ("inherited", format!("{blocks} blocks of an earlier term became final"))
        }
        Notice::CatchingUp { behind } => {
            ("catching_up", format!("catching up from {behind} blocks behind"))
        }
        Notice::CaughtUp { blocks_pulled } => {
            ("caught_up", format!("caught up after pulling {blocks_pulled} blocks"))
        }
        Notice::SnapshotInstalled { at } => {
            ("snapshot_installed", format!("installed a snapshot at height {}", at.height))
        }
        Notice::RecoveryRound => {
            ("roll_call", "calling the roll: every replica must answer".into())
        }
        Notice::Superseded => {
            ("superseded", "its disk is out of date: this replica has run on another since".into())
        }
        Notice::MajorityLost => (
            "majority_lost",
            "refusing to serve: a majority of the disks are empty or have lost records. Delete \
             nothing, and see `kestrel status`"
                .into(),
        ),
        Notice::EpochClosed(epoch) => ("epoch_closed", format!("epoch {} has ended", epoch.0)),
        Notice::EnteredEpoch(epoch) => ("epoch_entered", format!("entered epoch {}", epoch.0)),
        Notice::EnteredTimeline(timeline) => {
            ("timeline", format!("entered the timeline that begins at term {}", timeline))
        }
        Notice::Trusted(by) => {
            let why = match by {
                TrustedBy::BootMarker => {
                    "its witness shows that only the process restarted, and its peers agree"
                }
                TrustedBy::Barrier => "the others certified its barrier",
                TrustedBy::RecoveryRound => "every replica answered its roll call",
                TrustedBy::ClosingBlock => {
                    "the block that closed the last epoch named this process"
                }
                TrustedBy::Operator => "the operator vouched for its disk",
            };
            ("trusted", format!("trusted: {why}"))
        }
        Notice::InDoubt(cause) => (
            "in_doubt",
            format!(
                "its machine may have been restored from a snapshot: {cause}. It waits for another replica, or for a vouch"
            ),
        ),
        Notice::VouchRefused => ("vouch_refused", "refused a vouch: its disk went back".into()),
        Notice::RulesActivated { rules, from } => {
            ("rules_activated", format!("rules version {rules} is in force from height {from}"))
        }
        Notice::Unread { height, bytes } => {
            ("unread", format!("{bytes} bytes of block {height} are unreadable: this is a bug"))
        }
        Notice::Spread { step, .. } => {
            let step = match step {
                SpreadStep::Sent => "sent",
                SpreadStep::Carried => "carried",
                SpreadStep::Filled => "filled",
                SpreadStep::Requested => "requested",
                SpreadStep::GivenUp => "given_up",
            };
            (step, String::new())
        }
        Notice::Resent { parcels } => ("resent", format!("sent {parcels} parcels again")),
    }
}

//! What `kestrel-lab bench` prints.

use std::fmt;

use kestrel_types::{Height, MemberId, ReplicaId};
use serde::Serialize;

use super::{
    attack::Withstood,
    faults::Happened,
    feeds::Fed,
    monitor::Costs,
    read_flood::Flooded,
    readers::Reads,
    waits::{Recovery, Waits},
};

/// The figures of one run. Those that matter most come last, to be at the end of the output.
#[derive(Serialize)]
pub struct Report {
    pub(super) seed: u64,
    pub(super) pipeline: String,
    pub(super) seconds: f64,
    pub(super) linger_ms: f64,
    /// The longest that a gateway asked members to leave between sends. It is part of their waits.
    pub(super) send_interval_ms_max: f64,
    pub(super) sites: Vec<SiteReport>,
    pub(super) real_clients: RealReport,
    /// With `--one-site`: the other sites' operations. Long waits show that the ledger did not keep up with them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) presigned: Option<Waits>,
    pub(super) faults: Vec<FaultReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) heavy: Option<HeavyReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) closes: Option<CloseReport>,
    /// How waits settled after the last surge or flood ended.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) after_overload: Option<Recovery>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) attack: Option<Withstood>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) reads: Option<Reads>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) read_flood: Option<Flooded>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) feeds: Option<Fed>,
    /// Wrong answers, errors that clients gave instead of answers, replicas that crashed.
    pub(super) problems: Vec<String>,
    pub(super) replicas_checked: Vec<ReplicaId>,
    pub(super) height: Height,
    pub(super) digest: String,
    pub(super) settled: u64,
    pub(super) refused: u64,
    pub(super) repeats: u64,
    /// The messages with batches that all members sent, over the planned time.
    pub(super) messages_per_second: u64,
    /// Batches that were turned away for overload, and sent again.
    pub(super) overloads: u64,
    pub(super) failovers: u64,
    /// The longest that a member had no usable replica. One that still has none counts until the end.
    pub(super) unconnected_ms_max: u64,
    /// The most answers that came in one second.
    pub(super) rate_best: u64,
    pub(super) pacing_late_ms_max: f64,
    pub(super) history_bytes_per_transfer: Option<f64>,
    /// Absent for a cluster that runs elsewhere.
    #[serde(flatten)]
    pub(super) costs: Option<Costs>,
    #[serde(flatten)]
    pub(super) waits: Waits,
    pub(super) floor_ms: f64,
    pub(super) stall_ms_max: f64,
    /// With `--offers`: from when an offer was due until both sides knew its outcome.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) payment_p50_ms: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) payment_p99_ms: Option<f64>,
    /// With `--offers`: from when an offer or a reaction was due until the other side's feed delivered it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) event_p99_ms: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) event_max_ms: Option<f64>,
    pub(super) worst_site_p99_ms: f64,
}

#[derive(Serialize)]
pub(super) struct SiteReport {
    pub(super) site: usize,
    #[serde(flatten)]
    pub(super) waits: Waits,
    pub(super) floor_ms: f64,
    pub(super) stall_ms_max: f64,
}

/// The members that use the real client.
#[derive(Serialize)]
pub(super) struct RealReport {
    pub(super) members: usize,
    #[serde(flatten)]
    pub(super) waits: Waits,
    pub(super) worst_site_p99_ms: f64,
}

/// A fault, and the time from it until the next.
#[derive(Serialize)]
pub(super) struct FaultReport {
    #[serde(flatten)]
    pub(super) happened: Happened,
    pub(super) new_leader_after_ms: Option<u64>,
    pub(super) stall_ms_max: f64,
    #[serde(flatten)]
    pub(super) recovery: Option<Recovery>,
    /// From when waits were normal again.
    pub(super) steady_worst_site_p99_ms: Option<f64>,
}

/// The members that burst or flood, and the others while they do.
#[derive(Serialize)]
pub(super) struct HeavyReport {
    /// The last of them.
    pub(super) member: MemberId,
    pub(super) members: u64,
    #[serde(flatten)]
    pub(super) waits: Waits,
    pub(super) overloads: u64,
    pub(super) others_overloads: u64,
    pub(super) others_p99_ms: f64,
    pub(super) others_worst_site_p99_ms: f64,
}

/// The worst site's p99 in the half second after each close is sent, and in the rest of the run.
#[derive(Serialize)]
pub(super) struct CloseReport {
    pub(super) worst_site_p99_ms: f64,
    pub(super) otherwise_p99_ms: f64,
}

impl crate::Report for Report {
    fn passed(&self) -> bool {
        self.waits.wrong == 0
            && self.waits.answered == self.waits.offered
            && self.problems.is_empty()
            && self.reads.iter().all(|reads| reads.answered == reads.offered)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, pipeline, seconds, waits, .. } = self;
        writeln!(f, "{:.0} transfers/s for {seconds:.1} s, {pipeline}, seed {seed}\n", waits.rate)?;
        writeln!(
            f,
            "site     offered    answered     p50     p99   p99.9     max   floor   stall"
        )?;
        for SiteReport { site, waits, floor_ms, stall_ms_max } in &self.sites {
            table_row(f, site, waits, *floor_ms, *stall_ms_max)?;
        }
        table_row(f, "all", waits, self.floor_ms, self.stall_ms_max)?;
        writeln!(f)?;
        self.faults.iter().try_for_each(|fault| writeln!(f, "fault    {fault}"))?;
        self.write_extra_load(f)?;
        self.attack.iter().try_for_each(|attack| write!(f, "{attack}"))?;
        self.write_costs(f)?;
        let Self { settled, refused, repeats, height, digest, overloads, failovers, .. } = self;
        let messages = self.messages_per_second;
        writeln!(
            f,
            "clients  {messages} messages/s, {overloads} batches held back, {failovers} failovers"
        )?;
        let RealReport { members, waits: Waits { p99_ms, .. }, worst_site_p99_ms: worst } =
            &self.real_clients;
        writeln!(
            f,
            "real     {members} on the real client: p99 {p99_ms:.1} ms, {worst:.1} at the worst site"
        )?;
        if let longest @ 1.. = self.unconnected_ms_max {
            writeln!(f, "outage   no member was without a gateway for over {longest} ms")?;
        }
        writeln!(f, "log      {settled} settled, {refused} refused, {repeats} repeats")?;
        let checked = self.replicas_checked.len();
        writeln!(f, "state    {digest:.16} at height {height}, checked on {checked} replicas")?;
        self.problems.iter().try_for_each(|problem| writeln!(f, "PROBLEM  {problem}"))?;
        let (p99, floor, missing) =
            (self.worst_site_p99_ms, self.floor_ms, waits.offered - waits.answered);
        write!(f, "\nWorst site's p99: {p99:.1} ms, against a floor of {floor:.0} ms. ")?;
        writeln!(f, "{} wrong, {missing} unanswered.", waits.wrong)
    }
}

impl Report {
    fn write_extra_load(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(CloseReport { worst_site_p99_ms: near, otherwise_p99_ms: otherwise }) =
            &self.closes
        {
            writeln!(
                f,
                "closes   worst site's p99 {near:.1} ms around them, {otherwise:.1} otherwise"
            )?;
        }
        if let Some(Waits { offered, p50_ms, p99_ms, .. }) = self.presigned {
            writeln!(f, "others   {offered} presigned, p50 {p50_ms:.1} ms, p99 {p99_ms:.1} ms")?;
        }
        if let Some(heavy) = &self.heavy {
            let HeavyReport { members, waits: Waits { offered, max_ms, .. }, overloads, .. } =
                heavy;
            writeln!(
                f,
                "heavy    {members} sending {offered} transfers, longest wait {max_ms:.0} ms, held back {overloads} times"
            )?;
            let HeavyReport { others_p99_ms: p99, others_worst_site_p99_ms: worst, .. } = heavy;
            let overloads = heavy.others_overloads;
            writeln!(
                f,
                "others   p99 {p99:.1} ms meanwhile, {worst:.1} at the worst site, held back {overloads} times"
            )?;
        }
        if let Some(Recovery { normal_after_ms, .. }) = self.after_overload {
            let best = self.rate_best;
            writeln!(f, "overload {best}/s at best; normal {normal_after_ms} ms after it ended")?;
        }
        if let Some(Reads { offered, answered, p50_ms, p99_ms }) = self.reads {
            writeln!(
                f,
                "reads    {answered} of {offered}, p50 {p50_ms:.1} ms, p99 {p99_ms:.1} ms"
            )?;
        }
        if let Some(Flooded { site, answered_per_second: answered, refused_per_second: refused }) =
            self.read_flood
        {
            writeln!(
                f,
                "flood    {answered:.0} reads/s answered, {refused:.0} refused, at site {site}"
            )?;
        }
        if let Some((p50, p99)) = self.payment_p50_ms.zip(self.payment_p99_ms) {
            writeln!(f, "payments until both sides know: p50 {p50:.1} ms, p99 {p99:.1} ms")?;
        }
        if let Some((p99, max)) = self.event_p99_ms.zip(self.event_max_ms) {
            writeln!(
                f,
                "events   until the other side reads them: p99 {p99:.1} ms, max {max:.1} ms"
            )?;
        }
        if let Some(Fed { entries, lag_p50_ms: p50, lag_p99_ms: p99, .. }) = self.feeds {
            writeln!(f, "feeds    {entries} entries, lag p50 {p50:.0} ms, p99 {p99:.0} ms")?;
        }
        Ok(())
    }

    fn write_costs(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(costs) = &self.costs else { return Ok(()) };
        let Costs { leader_cores, follower_cores_max, load_cores, proxy_cores, .. } = costs;
        write!(f, "cores    leader {leader_cores:.2}, busiest follower {follower_cores_max:.2}; ")?;
        if costs.observers_cores > 0.0 {
            write!(f, "all observers {:.2}; ", costs.observers_cores)?;
        }
        let (audit, steal) = (costs.audit_cores, costs.steal_percent);
        writeln!(
            f,
            "load {load_cores:.2}, proxy {proxy_cores:.2}, audit {audit:.2}; steal {steal:.1}%"
        )?;
        let Costs { replica_rss_mb_max: most, replica_rss_mb_end: end, .. } = costs;
        writeln!(f, "memory   {most:.0} MiB a replica at most, {end:.0} at the end")?;
        if let Some(bytes) = self.history_bytes_per_transfer {
            writeln!(f, "history  {bytes:.0} bytes a transfer")?;
        }
        let leaders: Vec<_> = costs.leaders.iter().map(|reign| reign.replica.to_string()).collect();
        let rollback = costs.rollback_blocks_max;
        writeln!(f, "leaders  {}; deepest rollback {rollback} blocks", leaders.join(", "))
    }
}

fn table_row(
    f: &mut fmt::Formatter<'_>,
    name: impl fmt::Display,
    waits: &Waits,
    floor_ms: f64,
    stall_ms: f64,
) -> fmt::Result {
    write!(f, "{name:<4}{:>12}{:>12}", waits.offered, waits.answered)?;
    let times = [waits.p50_ms, waits.p99_ms, waits.p999_ms, waits.max_ms, floor_ms, stall_ms];
    times.iter().try_for_each(|ms| write!(f, " {ms:>7.1}"))?;
    writeln!(f, " ms")
}

impl fmt::Display for FaultReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}; stall {:.0} ms", self.happened, self.stall_ms_max)?;
        self.new_leader_after_ms.iter().try_for_each(|ms| write!(f, "; new leader in {ms} ms"))?;
        if let Some((recovery, p99)) = self.recovery.zip(self.steady_worst_site_p99_ms) {
            write!(f, "; steady in {} ms, worst site's p99 {p99:.1}", recovery.normal_after_ms)?;
        }
        Ok(())
    }
}

//! The metrics that are read off the replica at the moment of a scrape.

use std::{
    fmt,
    path::PathBuf,
    sync::Arc,
    time::{SystemTime, UNIX_EPOCH},
};

use kestrel_net::{
    tls::{NEVER, Tls},
    usage::Rate,
};
use kestrel_replica::{Admission, Clock, Standing, Status};
use kestrel_store::{HistoryReader, RealDisk};
use kestrel_types::ReplicaRole;
use prometheus_client::{collector::Collector, encoding::DescriptorEncoder, metrics::MetricType};

use super::copies::{Copies, count};
use super::has_certificate_ended;
use crate::{
    DiskOutlook, ObserverReport, Versions, members_without_since, peers::LinkState,
    runtime::dispatcher::Dispatcher,
};

pub(super) struct Gauges {
    pub(super) dispatcher: Arc<Dispatcher>,
    pub(super) history: HistoryReader<RealDisk>,
    pub(super) data_dir: PathBuf,
    pub(super) tls: Arc<Tls>,
}

impl fmt::Debug for Gauges {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Gauges").finish_non_exhaustive()
    }
}

impl Collector for Gauges {
    fn encode(&self, encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let (mut page, status) = (Page(encoder), self.dispatcher.status.borrow().clone());
        let is_serving = status.is_serving_at(self.dispatcher.process_clock.monotonic())
            && !self.dispatcher.lockout.is_closed()
            && status.date.is_known
            && !has_certificate_ended(&self.dispatcher, &self.tls);
        page.gauge(
            "replicas",
            "How many voters the cluster has.",
            self.dispatcher.peers.reports().ids().len() as f64,
        )?;
        self.observers(&mut page, &status)?;
        role(&mut page, &status, is_serving)?;
        versions(&mut page, &status)?;
        date(&mut page, &status, self.dispatcher.process_clock.clock())?;
        pipeline(&mut page, &status)?;
        let help = "How long its oldest write has waited for the disk.";
        page.gauge("sync_wait_seconds", help, self.dispatcher.disk_wait(&status).as_secs_f64())?;
        let stuck = self.dispatcher.stuck_for().as_secs_f64();
        page.gauge(
            "stuck_seconds",
            "How long blocks have waited with none becoming final.",
            stuck,
        )?;
        self.queues(&mut page, &status)?;
        self.members(&mut page)?;
        let silent = self.dispatcher.metrics.silences.silent(status.date.ledger).len() as f64;
        page.gauge("silent_members", "How many members leave their offers unanswered.", silent)?;
        self.peers(&mut page, &status)?;
        self.machine(&mut page)
    }
}

fn role(page: &mut Page<'_>, status: &Status, is_serving: bool) -> fmt::Result {
    page.gauge(
        "observer",
        "Whether it is an observer.",
        (status.role == ReplicaRole::Observer).into(),
    )?;
    page.gauge("serving", "Whether members should be sent here.", is_serving.into())?;
    page.gauge("leader", "Whether it leads.", (status.leader == Some(status.id)).into())?;
    // After a recovery, the whole term has more digits than a gauge can hold.
    let term = status.term.0 - status.term.timeline().0;
    page.gauge("term", "Its Raft term, counted from the start of its timeline.", term as f64)?;
    let standings = [
        ("suspect", Standing::Recovering),
        ("catching_up", Standing::CatchingUp),
        ("active", Standing::Active),
        ("draining", Standing::Draining),
    ];
    let standings = standings.map(|(name, standing)| (name, (standing == status.standing).into()));
    page.gauges("standing", "1 for what it is able to do.", "standing", standings)
}

fn date(page: &mut Page<'_>, status: &Status, clock: Clock) -> fmt::Result {
    let help = "Whether it is sure enough of the date to take payments.";
    page.gauge("date_known", help, status.date.is_known.into())?;
    let status_age = clock.monotonic.saturating_sub(status.at).as_secs_f64();
    let offset = (clock.wall.0 as f64 - status.date.ledger.0 as f64) / 1e6 - status_age;
    page.gauge("clock_offset_seconds", "How far its clock is ahead of the ledger's date.", offset)
}

fn versions(page: &mut Page<'_>, status: &Status) -> fmt::Result {
    let Versions { release, rules, supported_rules } = Versions::of(status);
    page.gauges("build_info", "1 for the version of its software.", "version", [(release, 1.0)])?;
    page.gauge("rules_version", "The rules in force.", rules.0.into())?;
    page.gauge(
        "rules_version_max",
        "The highest rules that it can run.",
        supported_rules.highest().0.into(),
    )
}

fn pipeline(page: &mut Page<'_>, status: &Status) -> fmt::Result {
    let header = &status.final_header;
    let heights = [
        ("ordered", status.ordered),
        ("executed", status.executed),
        ("durable", status.durable),
        ("certified", status.certified),
        ("final", header.height),
        ("archived", status.archived),
    ];
    let heights = heights.map(|(stage, height)| (stage, height.0 as f64));
    page.gauges("height", "The last block through each stage.", "stage", heights)?;
    let waits = [
        ("executed", status.execute_wait.as_secs_f64()),
        ("durable", status.durable_wait.as_secs_f64()),
        ("final", status.final_wait.as_secs_f64()),
    ];
    page.gauges("stage_wait_seconds", "Recent time from a block's arrival.", "stage", waits)?;
    let depth = status.executed.above(header.height) as f64;
    page.gauge("speculation_depth_blocks", "Blocks executed but not final.", depth)?;
    page.counter("final_requests", "Requests in the final log.", header.requests_total)
}

impl Gauges {
    fn queues(&self, page: &mut Page<'_>, status: &Status) -> fmt::Result {
        let dispatcher = &self.dispatcher;
        let (gateway_bytes, credit) = {
            let admission = dispatcher.admission.lock();
            (admission.bytes(), admission.share())
        };
        let bytes = [
            ("from_clients", dispatcher.calls.unhandled_bytes()),
            ("from_peers", dispatcher.peers.unhandled_bytes()),
            ("to_peers", dispatcher.peers.links().map(|link| link.queued_bytes).sum()),
            ("gateway", gateway_bytes),
            ("window", status.window_bytes),
        ];
        let bytes = bytes.map(|(queue, bytes)| (queue, bytes as f64));
        page.gauges("queue_bytes", "What each bounded queue holds.", "queue", bytes)?;
        let jobs = [
            ("log", dispatcher.log.waiting() as f64),
            ("execution", dispatcher.execution.waiting() as f64),
            ("archive", dispatcher.archive.waiting() as f64),
            ("prober", dispatcher.prober.waiting() as f64),
            ("resolver", dispatcher.resolver.waiting() as f64),
            ("snapshots", dispatcher.snapshots.waiting() as f64),
        ];
        page.gauges("worker_jobs", "Jobs that wait for each worker.", "worker", jobs)?;
        let help = "The transfers that a member of weight one may have unanswered here.";
        page.gauge("credit_transfers", help, credit as f64)?;
        let Some(Admission { rate, bottleneck, queue_delay }) = status.admission else {
            return Ok(());
        };
        let help = "How long all that waits at the leader takes at the admission rate.";
        page.gauge("queue_delay_seconds", help, queue_delay.as_secs_f64())?;
        let help = "The transfers a second that the leader would admit, and what sets that.";
        page.gauges("admission_rate", help, "bottleneck", [(bottleneck, rate as f64)])
    }

    fn members(&self, page: &mut Page<'_>) -> fmt::Result {
        let metrics = &self.dispatcher.metrics;
        let late = metrics.latencies.lock().late().map_or(0, |late| late.members) as f64;
        page.gauge("late_members", "Members answered late, while that is over a tenth.", late)?;
        let lag = metrics.lag.caught_up_to().elapsed().as_secs_f64();
        page.gauge("client_lag_seconds", "How far it is behind with members' sockets.", lag)?;
        let usage = metrics.usage_summary();
        page.rates("heaviest_per_second", "Who used most, lately.", "resource", &usage.heaviest)?;
        let help = "Who was refused most, lately.";
        page.rates("most_refused_per_second", help, "reason", &usage.most_refused)
    }

    fn peers(&self, page: &mut Page<'_>, status: &Status) -> fmt::Result {
        let peers = &self.dispatcher.peers;
        let round_trips =
            status.peers.iter().filter_map(|peer| Some((peer.id, peer.round_trip?.as_secs_f64())));
        page.gauges("peer_round_trip_seconds", "The least lately.", "peer", round_trips)?;
        let up = peers.links().map(|LinkState { peer, is_up, .. }| (peer, is_up.into()));
        page.gauges("peer_link_up", "Whether the link that it dialed is up.", "peer", up)?;
        let paths = peers.links().map(|link| (link.peer, link.has_path.into()));
        page.gauges("peer_datagrams_up", "Whether UDP passes both ways.", "peer", paths)?;
        let help = "Whether packets have lately been lost, so that it sends parity.";
        page.gauge("peer_redundancy", help, peers.is_redundant().into())?;
        let help = "UDP packets that came to the peer port uninvited.";
        page.counter("peer_stray_packets", help, peers.stray_packets())?;
        let dropped = peers.links().map(|link| link.dropped).sum();
        page.counter("peer_messages_dropped", "Messages that found a link's queue full.", dropped)?;
        page.counter("peer_handshakes_failed", "Strangers at the peer port.", peers.turned_away())
    }

    fn observers(&self, page: &mut Page<'_>, status: &Status) -> fmt::Result {
        // Only a voter hears from every observer.
        let mut observers = self.dispatcher.peers.observer_reports();
        observers.retain(|it| status.role == ReplicaRole::Voter && !it.is_released);
        let serves = |it: &ObserverReport| it.report.as_ref().is_some_and(|it| it.serving);
        let serving = observers.iter().map(|it| (it.id, serves(it).into()));
        page.gauges(
            "observer_serving",
            "Whether it has lately said that it serves.",
            "observer",
            serving,
        )?;
        let age = status.current_at.map_or(-1.0, |at| status.at.saturating_sub(at).as_secs_f64());
        page.gauge("staleness_seconds", "How long ago it had missed nothing; -1 if never.", age)
    }

    fn machine(&self, page: &mut Page<'_>) -> fmt::Result {
        let history = self.history.extent();
        page.gauge("history_bytes", "The size of the final history.", history.bytes as f64)?;
        let missing = history.missing_blocks as f64;
        page.gauge("history_missing_blocks", "Blocks still to be filled in from peers.", missing)?;
        let reports = self.dispatcher.peers.reports();
        let observers = self.dispatcher.peers.observer_reports();
        let lost = count(&Copies(&reports, &observers).lost()) as f64;
        page.gauge("history_lost_blocks", "Retained blocks that no replica holds.", lost)?;
        page.gauge("history_floor", "The first retained height.", history.oldest.0 as f64)?;
        page.gauge(
            "members_without_since",
            "Members that have lately sent any replica payment ids without `since`.",
            members_without_since(&reports).len() as f64,
        )?;
        let index_bytes = self.history.id_index_bytes() as f64;
        page.gauge(
            "payment_id_filter_bytes",
            "The memory of the index of payment ids.",
            index_bytes,
        )?;
        let refuses = self.dispatcher.status.borrow().storage.refuses_members;
        page.gauge(
            "disks_full",
            "1 while members are refused because too few disks have room.",
            f64::from(u8::from(refuses)),
        )?;
        let copy = self.history.copy_progress();
        page.counter("history_copied_bytes", "History filled in from peers.", copy.copied_bytes)?;
        let left = copy.seconds_left.map_or(if missing > 0.0 { -1.0 } else { 0.0 }, |it| it as f64);
        let help = "How long the missing blocks will take; -1 if none have come lately.";
        page.gauge("history_copy_seconds_left", help, left)?;
        let now = self.dispatcher.status.borrow().date.ledger;
        let (growth, days_left) = DiskOutlook::of(&self.history, now)
            .map_or((f64::NAN, f64::NAN), |it| (it.history_bytes_per_day as f64, it.days_left()));
        let help = "What the last day has added to the history. NaN until that spans an hour.";
        page.gauge("history_growth_bytes_per_day", help, growth)?;
        let help = "How long the data disk would last if no history were deleted. NaN while its growth is unknown.";
        page.gauge("disk_days_left", help, days_left)?;
        if let Ok(disk) = rustix::fs::statvfs(&self.data_dir) {
            let bytes = |blocks: u64| blocks as f64 * disk.f_frsize as f64;
            page.gauge("disk_free_bytes", "Room on the data disk.", bytes(disk.f_bavail))?;
            page.gauge("disk_size_bytes", "The size of the data disk.", bytes(disk.f_blocks))?;
            page.gauge("disk_free_inodes", "Free inodes on the data disk.", disk.f_favail as f64)?;
            page.gauge(
                "disk_inodes",
                "All its inodes; 0 if it has no fixed number.",
                disk.f_files as f64,
            )?;
        }
        let since_1970 = |time: SystemTime| time.duration_since(UNIX_EPOCH).unwrap_or_default();
        let (name, help) = ("certificate_expiry_timestamp_seconds", "When its certificate ends.");
        page.gauge(name, help, since_1970(self.tls.expiry).as_secs_f64())?;
        let first = self.tls.members.first_to_end().map_or(NEVER, |(end, _)| since_1970(end));
        let help = "When the first of the certificates that members use here ends.";
        page.gauge("member_certificate_expiry_timestamp_seconds", help, first.as_secs_f64())?;
        page.gauge(
            "uptime_seconds",
            "Since it started.",
            self.dispatcher.process_clock.0.elapsed().as_secs_f64(),
        )
    }
}

struct Page<'a>(DescriptorEncoder<'a>);

impl Page<'_> {
    fn gauge(&mut self, name: &str, help: &str, value: f64) -> fmt::Result {
        self.0.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)
    }

    fn gauges(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        values: impl IntoIterator<Item = (impl ToString, f64)>,
    ) -> fmt::Result {
        let mut family = self.0.encode_descriptor(name, help, None, MetricType::Gauge)?;
        values.into_iter().try_for_each(|(which, value)| {
            family.encode_family(&[(label, which.to_string())])?.encode_gauge(&value)
        })
    }

    fn rates(&mut self, name: &str, help: &str, label: &str, rates: &[Rate]) -> fmt::Result {
        let mut family = self.0.encode_descriptor(name, help, None, MetricType::Gauge)?;
        rates.iter().try_for_each(|Rate { party, what, per_second }| {
            family.encode_family(&[party.label(), (label, what.clone())])?.encode_gauge(per_second)
        })
    }

    fn counter(&mut self, name: &str, help: &str, value: u64) -> fmt::Result {
        let mut counter = self.0.encode_descriptor(name, help, None, MetricType::Counter)?;
        counter.encode_counter::<[(&str, &str); 0], _, u64>(&value, None)
    }
}

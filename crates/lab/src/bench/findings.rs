//! Puts what the load saw beside what the audit found, and draws the report from both.

use std::{
    ops::{Range, RangeInclusive},
    sync::atomic::Ordering::Relaxed,
};

use anyhow::Result;
use kestrel_types::MemberId;

use super::{
    args::Args,
    attack::Withstood,
    audit::Audit,
    closes,
    faults::Happened,
    judge::Sender,
    observe::Observed,
    record,
    report::{CloseReport, FaultReport, HeavyReport, RealReport, Report, SiteReport},
    waits::{Group, Moment, Samples, Waits, recovery},
};

/// A finished run.
pub(super) struct Findings<'a> {
    args: &'a Args,
    observed: Observed,
    audit: Audit,
    timeline: Vec<Moment>,
}

impl<'a> Findings<'a> {
    /// Takes an audit that is closed, and writes the timelines that were asked for.
    pub(super) fn new(args: &'a Args, observed: Observed, mut audit: Audit) -> Result<Self> {
        let timeline = audit.judge.operations.timeline();
        let rss_mb = observed.costs.as_ref().map_or(&[][..], |costs| &costs.rss_mb_by_second);
        let in_record = args.record.as_ref().map(|dir| dir.join("timeline.csv"));
        for path in args.timeline.iter().chain(&in_record) {
            record::timeline(path, &timeline, rss_mb)?;
        }
        // A feed may have stopped short of what other load machines sent last.
        for fed in observed.fed.iter().filter(|_| args.remote.sites.is_empty()) {
            audit.check_feeds(&fed.entries_by_member);
        }
        Ok(Self { args, observed, audit, timeline })
    }

    fn samples(&self) -> &Samples {
        &self.audit.judge.operations
    }

    /// The sites whose members' waits count, which are all but those whose batches are presigned.
    fn timed_sites(&self) -> impl Iterator<Item = usize> {
        (0..self.observed.sites).filter(|site| self.is_timed(*site))
    }

    fn is_timed(&self, site: usize) -> bool {
        self.audit.judge.members.senders[site] != Sender::Injectors
    }

    /// The counts are of all rows.
    fn overall_waits(&self) -> Waits {
        let all = 0..self.observed.end_us;
        let counted = Waits { wrong: self.audit.wrongs.count, ..self.waits(all.clone(), |_| true) };
        if !self.args.one_site {
            return counted;
        }
        let Waits { p50_ms, p99_ms, p999_ms, max_ms, .. } =
            self.waits(all, |one| self.is_timed(one.site.into()));
        Waits { p50_ms, p99_ms, p999_ms, max_ms, ..counted }
    }

    fn measured_from_us(&self) -> u64 {
        self.args.load.measure_from.as_micros() as u64
    }

    fn waits(&self, due_us: Range<u64>, test: impl Fn(Group) -> bool) -> Waits {
        self.samples().waits(due_us, self.measured_from_us(), |_, group| test(group))
    }

    /// The highest p99 of any site, among the rows that fell due in a span.
    pub(super) fn worst_site_p99_ms(&self, due_us: Range<u64>) -> f64 {
        self.worst_site_p99_of(due_us, |_, _| true)
    }

    /// Likewise, among those that also pass a test of their time and their group.
    fn worst_site_p99_of(&self, due_us: Range<u64>, test: impl Fn(u64, Group) -> bool) -> f64 {
        let p99_ms = |site| {
            let test = |at_us, group: Group| group.site == site && test(at_us, group);
            self.samples().waits(due_us.clone(), self.measured_from_us(), test).p99_ms
        };
        self.timed_sites().map(|site| p99_ms(site as u8)).fold(0.0, f64::max)
    }

    pub(super) fn report(&self) -> Result<Report> {
        let Self { args, observed, audit, .. } = self;
        let delays = args.cluster.network(observed.sites)?.delays;
        let floor = delays.floor(observed.sites);
        let all = 0..observed.end_us;
        let site = |site: usize| SiteReport {
            site,
            waits: self.waits(all.clone(), |one| usize::from(one.site) == site),
            floor_ms: delays.three_hops(site, floor.leader, observed.sites).as_micros() as f64
                / 1e3,
            stall_ms_max: self.samples().stall_ms(site as u8, self.measured_from_us()..all.end),
        };
        let sites: Vec<_> = self.timed_sites().map(site).collect();
        let [payments, events] = [&audit.judge.payments, &audit.judge.events].map(|samples| {
            let waits = samples.waits(all.clone(), self.measured_from_us(), |_, _| true);
            Some(waits).filter(|it| it.offered > 0)
        });
        let missing = Some(audit.judge.missing_events).filter(|count| *count > 0);
        let messages: u64 = observed.stats.values().map(|stats| stats.messages).sum();
        let errors = audit.tally.errors.lock();
        let errors = errors.iter().map(|(error, rows)| format!("{rows} rows ended as: {error}"));
        let answers_in = |second: &[Moment]| second.iter().map(|moment| moment.answered).sum();
        let logged = audit.settled + audit.refused;
        Ok(Report {
            seed: args.load.seed,
            pipeline: args.cluster.pipeline.clone(),
            seconds: observed.end_us as f64 / 1e6,
            linger_ms: args.load.linger().as_micros() as f64 / 1e3,
            send_interval_ms_max: (observed
                .stats
                .values()
                .map(|stats| stats.send_interval_max)
                .max())
            .map_or(0.0, |pace| pace.as_micros() as f64 / 1e3),
            faults: observed.faults.iter().map(|fault| self.fault_report(fault)).collect(),
            heavy: args.load.heavy_members().map(|members| self.heavy_report(members)),
            after_overload: (args.load.overload_end_us())
                .and_then(|end_us| recovery(&self.timeline, end_us..observed.end_us)),
            presigned: args
                .one_site
                .then(|| self.waits(all, |one| !self.is_timed(one.site.into()))),
            real_clients: self.real_report(),
            messages_per_second: messages * 1_000_000 / observed.end_us.max(1),
            closes: (!args.closes.is_empty()).then(|| self.close_report()),
            attack: self.attack_report(),
            reads: observed.reads.clone(),
            read_flood: observed.read_flood.clone(),
            feeds: observed.fed.clone(),
            problems: [&observed.problems, &audit.unreadable, &audit.wrongs.examples]
                .into_iter()
                .flatten()
                .cloned()
                .chain(errors)
                .chain(missing.map(|count| format!("{count} events of offers never came")))
                .collect(),
            replicas_checked: audit.replicas_checked.clone(),
            height: audit.header.height,
            digest: audit.header.state.to_string(),
            settled: audit.settled,
            refused: audit.refused,
            repeats: audit.repeats,
            overloads: observed.stats.values().map(|stats| stats.overloads).sum(),
            failovers: observed.stats.values().map(|stats| stats.failovers).sum(),
            unconnected_ms_max: (observed.stats.values().map(|it| it.unconnected_max).max())
                .map_or(0, |longest| longest.as_millis() as u64),
            rate_best: self.timeline.chunks(10).map(answers_in).max().unwrap_or(0),
            pacing_late_ms_max: audit.tally.late_us_max.load(Relaxed) as f64 / 1e3,
            history_bytes_per_transfer: (observed.history_bytes)
                .filter(|_| logged > 0 && args.cluster.retention_mib.is_none())
                .map(|bytes| (bytes * 10 / logged) as f64 / 10.0),
            payment_p50_ms: payments.as_ref().map(|it| it.p50_ms),
            payment_p99_ms: payments.map(|it| it.p99_ms),
            event_p99_ms: events.as_ref().map(|it| it.p99_ms),
            event_max_ms: events.map(|it| it.max_ms),
            costs: observed.costs.clone(),
            waits: self.overall_waits(),
            floor_ms: floor.wait.as_micros() as f64 / 1e3,
            stall_ms_max: sites.iter().map(|site| site.stall_ms_max).fold(0.0, f64::max),
            worst_site_p99_ms: sites.iter().map(|site| site.waits.p99_ms).fold(0.0, f64::max),
            sites,
        })
    }

    fn fault_report(&self, happened: &Happened) -> FaultReport {
        /// Faults closer together than this are one event.
        const APART_MS: u64 = 500;
        let Observed { faults, costs, end_us, sites, .. } = &self.observed;
        let next = faults.iter().find(|next| next.at_ms > happened.at_ms + APART_MS);
        let span_us = happened.at_ms * 1000..next.map_or(*end_us, |next| next.at_ms * 1000);
        let reigns = costs.iter().flat_map(|costs| costs.leaders.windows(2));
        let mut changes = reigns.filter(|pair| pair[0].replica != pair[1].replica);
        let change = changes.find(|pair| span_us.contains(&(pair[1].from_ms * 1000)));
        let recovery = recovery(&self.timeline, span_us.clone());
        let stalls = (0..*sites as u8).map(|site| self.samples().stall_ms(site, span_us.clone()));
        FaultReport {
            happened: happened.clone(),
            new_leader_after_ms: change.map(|pair| pair[1].from_ms - happened.at_ms),
            stall_ms_max: stalls.fold(0.0, f64::max),
            recovery,
            steady_worst_site_p99_ms: recovery.map(|recovery| {
                let from_us = span_us.start + recovery.normal_after_ms * 1000;
                self.worst_site_p99_ms(from_us..span_us.end)
            }),
        }
    }

    fn real_report(&self) -> RealReport {
        let all = 0..self.observed.end_us;
        RealReport {
            members: self.audit.judge.members.real.len(),
            waits: self.waits(all.clone(), |one| one.is_real),
            worst_site_p99_ms: self.worst_site_p99_of(all, |_, one| one.is_real),
        }
    }

    fn attack_report(&self) -> Option<Withstood> {
        let (mut report, attack) = self.observed.attack.clone().zip(self.args.attack.as_ref())?;
        report.worst_site_p99_ms = self.worst_site_p99_ms(attack.measured_us());
        Some(report)
    }

    fn close_report(&self) -> CloseReport {
        let is_near = |due_us| {
            let due = std::time::Duration::from_micros(due_us);
            self.args.closes.iter().any(|at| (*at..*at + closes::WINDOW).contains(&due))
        };
        let p99_ms = |near| {
            self.worst_site_p99_of(0..self.observed.end_us, |at_us, _| is_near(at_us) == near)
        };
        CloseReport { worst_site_p99_ms: p99_ms(true), otherwise_p99_ms: p99_ms(false) }
    }

    fn heavy_report(&self, members: RangeInclusive<MemberId>) -> HeavyReport {
        let (stats, meanwhile) = (&self.observed.stats, self.samples().span_us(|one| one.is_heavy));
        let overloads = stats.iter().filter(|(member, _)| members.contains(member));
        let overloads = overloads.map(|(_, stats)| stats.overloads).sum();
        HeavyReport {
            member: *members.end(),
            members: members.end().0 - members.start().0 + 1,
            waits: self.waits(meanwhile.clone(), |one| one.is_heavy),
            overloads,
            others_overloads: stats.values().map(|stats| stats.overloads).sum::<u64>() - overloads,
            others_p99_ms: self.waits(meanwhile.clone(), |one| one.is_bystander).p99_ms,
            others_worst_site_p99_ms: self.worst_site_p99_of(meanwhile, |_, one| one.is_bystander),
        }
    }
}

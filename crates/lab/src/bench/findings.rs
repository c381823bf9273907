//! Puts what the load saw beside what the audit found, and draws the report from both.

use std::{
    ops::{Range, RangeInclusive},
    sync::atomic::Ordering::Relaxed,
};

use anyhow::Result;
use kestrel_types::MemberId;
use rayon::prelude::*;

use super::{
    args::Args,
    attack::Withstood,
    audit::Audit,
    closes,
    faults::Happened,
    observe::Observed,
    offers::{Offers, Step},
    record,
    report::{CloseReport, FaultReport, HeavyReport, Report, SiteReport},
    traffic::{RowId, Traffic},
    waits::{Moment, Sample, Samples, Waits, recovery},
};
use crate::cluster::site_of;

/// A finished run.
pub(super) struct Findings<'a> {
    args: &'a Args,
    observed: Observed,
    audit: Audit,
    samples: Samples,
    timeline: Vec<Moment>,
    /// With `--offers`, each payment from when it was due until both sides knew its outcome.
    payments: Option<Samples>,
}

impl<'a> Findings<'a> {
    /// Holds each answer against the log, and writes the files that were asked for.
    pub(super) fn new(
        args: &'a Args,
        traffic: &dyn Traffic,
        observed: Observed,
        mut audit: Audit,
    ) -> Result<Self> {
        let answers = &observed.tally.answers;
        let is_wrong =
            |id| answers.get(id).is_some_and(|(told, _)| Some(told) != audit.replay.truth(id));
        let heavy_members = args.load.heavy_members();
        let sample = |id: RowId| {
            let (due_us, member) = traffic.heading(id);
            let answered_us = answers.get(id).map(|(_, at_us)| at_us);
            let wait_us = answered_us.unwrap_or(observed.gave_up_us).saturating_sub(due_us);
            (due_us < observed.end_us && observed.stats.contains_key(&member)).then(|| Sample {
                due_us,
                wait_us: wait_us.try_into().unwrap_or(u32::MAX),
                site: site_of(member, observed.sites) as u8,
                answered: answered_us.is_some(),
                wrong: is_wrong(id),
                heavy: traffic.is_heavy(id),
                bystander: heavy_members.as_ref().is_none_or(|heavy| !heavy.contains(&member)),
            })
        };
        let (offers, rows) = (audit.replay.offers, || (0..traffic.rows()).into_par_iter());
        let told_us = |id, step| Some(answers.get(offers?.row(id, step))?.1);
        let until = |from: Sample, end_us: Option<u64>| {
            let wait_us = end_us.unwrap_or(observed.gave_up_us).saturating_sub(from.due_us);
            Sample {
                wait_us: wait_us.try_into().unwrap_or(u32::MAX),
                answered: end_us.is_some(),
                ..from
            }
        };
        let acceptance = |id| {
            let payee = offers?
                .payee(&audit.replay, traffic, id)
                .filter(|it| observed.stats.contains_key(it))?;
            let due = Sample {
                due_us: told_us(id, Step::Noticed).unwrap_or_else(|| traffic.heading(id).0),
                site: site_of(payee, observed.sites) as u8,
                heavy: traffic.is_heavy(id),
                bystander: !traffic.is_heavy(id),
                ..Sample::default()
            };
            // The last acceptances fall due after the run's end, and count with its last moment.
            Some(Sample {
                due_us: due.due_us.min(observed.end_us - 1),
                ..until(due, told_us(id, Step::Accepted))
            })
        };
        let payment = |id| {
            let offer = sample(id)?;
            let Some(payee) = offers?.payee(&audit.replay, traffic, id) else { return Some(offer) };
            // Another load machine's payee is not waited for.
            let step =
                if observed.stats.contains_key(&payee) { Step::Accepted } else { Step::Ended };
            Some(until(
                offer,
                told_us(id, Step::Ended).zip(told_us(id, step)).map(|(one, other)| one.max(other)),
            ))
        };
        let samples =
            Samples::new(rows().filter_map(sample).chain(rows().filter_map(acceptance)).collect());
        let payments = offers.map(|_| Samples::new(rows().filter_map(payment).collect()));
        let timeline = samples.timeline();
        if let Some(dir) = &args.record {
            record::answers(dir, answers, (0..traffic.rows()).filter(|&id| sample(id).is_some()))?;
        }
        let rss_mb = observed.costs.as_ref().map_or(&[][..], |costs| &costs.rss_mb_by_second);
        let in_record = args.record.as_ref().map(|dir| dir.join("timeline.csv"));
        for path in args.timeline.iter().chain(&in_record) {
            record::timeline(path, &timeline, rss_mb)?;
        }
        for id in
            (0..Offers::answer_rows(args, traffic)).filter(|&id| is_wrong(id)).collect::<Vec<_>>()
        {
            let (told, truth) = (answers.get(id), audit.replay.truth(id));
            audit.wrongs.add(format_args!("row {id} was told {told:?}; the log says {truth:?}"));
        }
        // A feed may have stopped short of what other load machines sent last.
        for fed in observed.fed.iter().filter(|_| args.remote.sites.is_empty()) {
            audit.check_feeds(&fed.entries_by_member);
        }
        Ok(Self { args, observed, audit, samples, timeline, payments })
    }

    fn measured_from_us(&self) -> u64 {
        self.args.load.measure_from.as_micros() as u64
    }

    fn waits(&self, due_us: Range<u64>, test: impl Fn(&Sample) -> bool) -> Waits {
        self.samples.measured(due_us, self.measured_from_us(), test)
    }

    /// The highest p99 of any site, among the rows that fell due in a span and pass a test.
    pub(super) fn worst_site_p99_ms(
        &self,
        due_us: Range<u64>,
        test: impl Fn(&Sample) -> bool,
    ) -> f64 {
        let p99_ms = |site| self.waits(due_us.clone(), |one| one.site == site && test(one)).p99_ms;
        (0..self.observed.sites as u8).map(p99_ms).fold(0.0, f64::max)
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
            stall_ms_max: self.samples.stall_ms(site as u8, self.measured_from_us()..all.end),
        };
        let sites: Vec<_> = (0..observed.sites).into_par_iter().map(site).collect();
        let payments = self
            .payments
            .as_ref()
            .map(|it| it.measured(all.clone(), self.measured_from_us(), |_| true));
        let unfinished =
            payments.as_ref().map(|it| it.offered - it.answered).filter(|count| *count > 0);
        let mut waits = self.waits(all, |_| true);
        waits.wrong = audit.wrongs.count;
        let errors = observed.tally.errors.lock();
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
                .chain(unfinished.map(|count| {
                    format!("{count} payments have a side that was never told their end")
                }))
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
            pacing_late_ms_max: observed.tally.late_us_max.load(Relaxed) as f64 / 1e3,
            history_bytes_per_transfer: (observed.history_bytes)
                .filter(|_| logged > 0 && args.cluster.retention_mib.is_none())
                .map(|bytes| (bytes * 10 / logged) as f64 / 10.0),
            payment_p50_ms: payments.as_ref().map(|it| it.p50_ms),
            payment_p99_ms: payments.map(|it| it.p99_ms),
            costs: observed.costs.clone(),
            waits,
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
        let stalls = (0..*sites as u8).map(|site| self.samples.stall_ms(site, span_us.clone()));
        FaultReport {
            happened: happened.clone(),
            new_leader_after_ms: change.map(|pair| pair[1].from_ms - happened.at_ms),
            stall_ms_max: stalls.fold(0.0, f64::max),
            recovery,
            steady_worst_site_p99_ms: recovery.map(|recovery| {
                let from_us = span_us.start + recovery.normal_after_ms * 1000;
                self.worst_site_p99_ms(from_us..span_us.end, |_| true)
            }),
        }
    }

    fn attack_report(&self) -> Option<Withstood> {
        let (mut report, attack) = self.observed.attack.clone().zip(self.args.attack.as_ref())?;
        report.worst_site_p99_ms = self.worst_site_p99_ms(attack.measured_us(), |_| true);
        Some(report)
    }

    fn close_report(&self) -> CloseReport {
        let is_near = |one: &Sample| {
            let due = std::time::Duration::from_micros(one.due_us);
            self.args.closes.iter().any(|at| (*at..*at + closes::WINDOW).contains(&due))
        };
        let p99_ms =
            |near| self.worst_site_p99_ms(0..self.observed.end_us, |one| is_near(one) == near);
        CloseReport { worst_site_p99_ms: p99_ms(true), otherwise_p99_ms: p99_ms(false) }
    }

    fn heavy_report(&self, members: RangeInclusive<MemberId>) -> HeavyReport {
        let (stats, meanwhile) = (&self.observed.stats, self.samples.span_us(|one| one.heavy));
        let overloads = stats.iter().filter(|(member, _)| members.contains(member));
        let overloads = overloads.map(|(_, stats)| stats.overloads).sum();
        HeavyReport {
            member: *members.end(),
            members: members.end().0 - members.start().0 + 1,
            waits: self.waits(meanwhile.clone(), |one| one.heavy),
            overloads,
            others_overloads: stats.values().map(|stats| stats.overloads).sum::<u64>() - overloads,
            others_p99_ms: self.waits(meanwhile.clone(), |one| one.bystander).p99_ms,
            others_worst_site_p99_ms: self.worst_site_p99_ms(meanwhile, |one| one.bystander),
        }
    }
}

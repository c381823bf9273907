//! Turns the replicas' reports into plain words: is the cluster well, and what should be done?

mod date;
mod observers;
mod storage;

use std::{
    collections::BTreeMap,
    time::{Duration, UNIX_EPOCH},
};

use kestrel_net::{tls::in_words, usage::Late};
use kestrel_replica::Standing;
use kestrel_types::{DiskState, ReplicaId, Term, Timestamp, quorum};
use serde::Serialize;

use super::copies::Copies;
use crate::{ObserverReport, Report, Reports, setup::host::NO_BOOT_MARKER};

/// A replica that takes longer than this over a block holds up whoever needs its vote.
const SLOW_MS: f64 = 250.0;
/// Longer than any election takes.
const STUCK_MS: u64 = 2000;
/// More refusals than members' mistakes explain: somebody attacks, or somebody is being held back.
const REFUSALS_PER_SECOND: f64 = 100.0;
/// A certificate that ends within this long is worth a warning, as in `deploy/alerts.yml`.
const RENEW_WITHIN: Duration = Duration::from_hours(30 * 24);

const RENEW_ENDED: &str = "Run `kestrel certificate renew` for every such replica, and restart them \
                           all without waiting for any to be ready: a renewed one cannot link to \
                           one that is not.";
const RECOVER: &str = "Run `kestrel recover --dir DIR`, with the directory that `init` or `restore` \
                       wrote. It shows what each disk holds and what to do, and changes nothing \
                       until you confirm.";

/// How a cluster is, in a word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Health {
    /// Every replica takes full part, and members are answered in good time.
    Healthy,
    /// Transfers settle, but late, or with less to spare than there should be.
    Degraded,
    /// Transfers do not settle.
    Stalled,
}

/// How a cluster is, and what to do about it.
#[derive(Debug, Serialize)]
pub struct Diagnosis {
    /// In a word.
    pub health: Health,
    /// In a sentence or two.
    pub summary: String,
    /// One paragraph for each thing that is wrong.
    pub advice: Vec<String>,
    /// The replicas of which any one may lose its disk, and leave the whole history on a majority.
    pub replaceable: Vec<ReplicaId>,
    /// The released voters that may be switched off and erased.
    pub erasable: Vec<ReplicaId>,
    /// How many retained blocks no replica holds.
    pub lost_blocks: u64,
}

struct Cluster<'a>(&'a Reports, &'a [ObserverReport]);

impl Diagnosis {
    /// That of a cluster whose voters and observers have given these reports.
    pub fn of(reports: &Reports, observers: &[ObserverReport]) -> Self {
        let cluster = Cluster(reports, observers);
        if cluster.is_new() {
            return cluster.awaiting_bootstrap();
        }
        let (replicas, voters) = (reports.ids().len(), cluster.those(is_voter).len());
        let leaders = cluster.those(|report| report.serving && report.leader == Some(report.id));
        let mut advice = cluster.troubles();
        let is_moving = cluster.reached().any(|one| cluster.takes_members(one) && !is_stuck(one));
        let (health, summary) = match leaders.last() {
            Some(leader) if voters >= quorum(replicas) && is_moving => {
                let sound = cluster.those(|one| cluster.is_sound(one));
                let spare = sound.len().saturating_sub(quorum(replicas));
                let health = if advice.is_empty() { Health::Healthy } else { Health::Degraded };
                let summary = format!(
                    "Replica {leader} leads, {voters} of {replicas} vote, and {spare} more may fail."
                );
                (health, summary)
            }
            _ => {
                let (why, way_out) = cluster.stall();
                advice.insert(0, way_out);
                (Health::Stalled, why + cluster.assurance())
            }
        };
        let mut diagnosis = Self {
            health,
            summary,
            advice,
            replaceable: Vec::new(),
            erasable: Vec::new(),
            lost_blocks: 0,
        };
        diagnosis.note_closed(&cluster);
        diagnosis.note_forgers(&cluster);
        diagnosis.note_rollback(&cluster);
        diagnosis.note_room(&cluster);
        diagnosis.note_history(&Copies(reports, observers));
        diagnosis.note_date(&cluster, leaders.last().copied());
        diagnosis.note_observers(&cluster);
        diagnosis.note_silent_members(&cluster);
        diagnosis
    }

    fn note_date(&mut self, cluster: &Cluster<'_>, leader: Option<ReplicaId>) {
        let Some(status) = leader.and_then(|id| cluster.0.get(id)?.as_ref()?.date) else {
            return;
        };
        // A follower may hear wrong clocks that the leader does not.
        let of_follower = |it: &Report| {
            let advice =
                date::advice(it.date.filter(|date| it.serving && !date.is_known)?, cluster.0)?;
            Some(format!("Replica {} refuses payments. {advice}", it.id))
        };
        let advice =
            date::advice(status, cluster.0).or_else(|| cluster.reached().find_map(of_follower));
        let Some(advice) = advice else { return };
        self.advice.push(advice);
        if !status.is_known {
            self.health = Health::Stalled;
            self.summary += " It refuses payments, because the date is in doubt.";
        } else if self.health == Health::Healthy {
            self.health = Health::Degraded;
        }
    }

    fn note_forgers(&mut self, cluster: &Cluster<'_>) {
        let forgers =
            BTreeMap::from_iter(cluster.reached().flat_map(|it| it.forgers.iter().copied()));
        for (gateway, height) in forgers {
            self.advice.insert(0, format!(
                "Replica {gateway} is the gateway of a forged batch in block {height}, which recorded \
                 nothing. That replica, or the leader that cut the block, has been taken over or is \
                 faulty. Follow KestrelForgedBatch in docs/runbooks.md."
            ));
            if self.health == Health::Healthy {
                self.health = Health::Degraded;
            }
        }
    }

    /// A minority cannot have certified a result alone. An archiver's mark does not show that it still runs.
    fn note_rollback(&mut self, cluster: &Cluster<'_>) {
        let spans = Vec::from_iter(cluster.reached().filter_map(|it| it.rolled_back.as_ref()));
        let may_be_more = cluster.missing().len();
        let (first, last) =
            (spans.iter().map(|it| it.start()).min(), spans.iter().map(|it| it.end()).max());
        if let Some((first, last)) = first.zip(last)
            && spans.len() + may_be_more >= quorum(cluster.0.ids().len())
        {
            self.advice.push(format!(
                "A release that was rolled back has certified blocks {first} to {last}, and no replica has executed \
                 them since, so their results may be wrong. Run `kestrel audit` on the archive, or on a new backup with one \
                 from before block {first} unless it reaches the genesis. If that passes, delete the file `{}` beside \
                 the settings of {}. If not, see \"A replica that diverged\" in docs/runbooks.md.",
                crate::setup::builds::ROLLED_BACK_FILE,
                name_replicas(&cluster.those(|it| it.rolled_back.is_some()))
            ));
            if self.health == Health::Healthy {
                self.health = Health::Degraded;
            }
        }
    }

    /// The health stays that of the replicas, or any member could hold up an upgrade.
    fn note_silent_members(&mut self, cluster: &Cluster<'_>) {
        // A replica that is behind may have missed the answers.
        let current = cluster.reached().filter(|it| it.serving).flat_map(|it| &it.silent_members);
        let mut longest = Vec::from_iter(current);
        longest.sort_unstable_by_key(|it| (it.member, std::cmp::Reverse(it.offers)));
        longest.dedup_by_key(|it| it.member);
        for crate::Unanswered { member, offers, expired, .. } in longest {
            let (who, number) = match member {
                Some(member) => (format!("Member {member}"), member.to_string()),
                None => ("A member that the console names".into(), "MEMBER".into()),
            };
            self.summary += &format!(" {who} is not answering.");
            self.advice.push(format!(
                "{who} has answered none of its last {offers} offers, of which {expired} have expired. \
                 The others lock their payers' money. Call that bank, and have new offers to it refused \
                 with `kestrel member sign-off {number}`."
            ));
        }
    }

    fn note_closed(&mut self, cluster: &Cluster<'_>) {
        let closed = Vec::from_iter(cluster.those(|it| it.is_closed).iter().map(|id| id.0));
        if closed.is_empty() {
            return;
        }
        self.advice.push(format!(
            "Replicas {closed:?} are closed to members, after a restore or a recovery. Make again \
             each revocation, suspension, freeze and retirement that was lost. Then run \
             `kestrel open --dir DIR`."
        ));
        if cluster.reached().all(|report| report.is_closed) {
            self.health = Health::Stalled;
            self.summary += " It serves only the operator.";
        } else if self.health == Health::Healthy {
            self.health = Health::Degraded;
        }
    }
}

fn is_voter(report: &Report) -> bool {
    matches!(report.standing, Standing::Active | Standing::Draining)
}

fn has_lost_its_disk(report: &Report) -> bool {
    report.standing == Standing::Recovering && report.disk_state == DiskState::Stale
}

fn is_stuck(report: &Report) -> bool {
    report.stuck_ms > STUCK_MS
}

impl Cluster<'_> {
    fn reached(&self) -> impl Iterator<Item = &Report> {
        self.0.values().flatten()
    }

    fn those(&self, test: impl Fn(&Report) -> bool) -> Vec<ReplicaId> {
        self.reached().filter(|report| test(report)).map(|report| report.id).collect()
    }

    fn missing(&self) -> Vec<ReplicaId> {
        self.0.iter().filter(|(_, one)| one.is_none()).map(|(id, _)| id).collect()
    }

    /// Whether `end` has passed, or will have after this long.
    fn is_past(&self, end: Timestamp, after: Duration) -> bool {
        Report::median_time(self.0)
            .is_some_and(|now| now.0.saturating_add(after.as_micros() as u64) > end.0)
    }

    fn has_certificate_ended(&self, report: &Report) -> bool {
        report.certificate_ends.is_some_and(|end| self.is_past(end, Duration::ZERO))
    }

    fn takes_members(&self, report: &Report) -> bool {
        report.serving && !self.has_certificate_ended(report)
    }

    /// Whether it could stand in for a replica that fails. While the others certify, blocks become
    /// final even at one whose disk hangs, so only the age of its oldest write shows that.
    fn is_sound(&self, report: &Report) -> bool {
        is_voter(report)
            && self.takes_members(report)
            && !report.is_closed
            && report.sync_wait_ms <= STUCK_MS
            && report.history_missing_blocks == 0
    }

    fn is_new(&self) -> bool {
        self.reached().next().is_some() && self.reached().all(|report| report.awaits_bootstrap)
    }

    fn awaiting_bootstrap(&self) -> Diagnosis {
        let summary = "It is new, and awaits `kestrel bootstrap`.".into();
        let way_out = "Once every replica runs, run `kestrel bootstrap --dir DIR` once, with the \
                       directory that `init` or `restore` wrote. If this cluster has served before, \
                       do not: put its data directories back instead.";
        let advice = [way_out.into()].into_iter().chain(self.broken_links()).collect();
        Diagnosis {
            health: Health::Stalled,
            summary,
            advice,
            replaceable: Vec::new(),
            erasable: Vec::new(),
            lost_blocks: 0,
        }
    }

    /// The replicas that are not in the timeline that most are in.
    fn strays(&self) -> Vec<ReplicaId> {
        let size = |report: &&Report| self.those(|it| it.timeline == report.timeline).len();
        let common = self.reached().max_by_key(size).map(|report| report.timeline);
        self.those(|report| Some(report.timeline) != common)
    }

    /// What can be said of acknowledged transfers in a stall. Each is on a majority of the disks, so
    /// only a majority that is known to be current shows that none is lost. A replica that is
    /// suspect or cannot be reached shows nothing, and a recovery may have given some up.
    fn assurance(&self) -> &'static str {
        let needed = self.0.ids().quorum();
        if self.reached().any(|report| report.timeline != Term::default()) {
            ""
        } else if self.those(|report| report.standing != Standing::Recovering).len() >= needed {
            " Nothing acknowledged is lost."
        } else if self.those(has_lost_its_disk).len() < needed {
            " What was acknowledged is safe, unless a majority of the disks are lost or out of date."
        } else {
            ""
        }
    }

    /// The replicas that a recovery round waits for in vain: those that are down, those whose disk
    /// hangs, and those that most of the others do not hear.
    fn holding_up(&self) -> Vec<ReplicaId> {
        let suspects = self.those(|report| report.standing == Standing::Recovering);
        let is_unheard = |id: ReplicaId| {
            let callers = suspects.iter().filter(|caller| **caller != id).count();
            2 * self.those(|report| report.waiting_for.contains(&id)).len() > callers
        };
        let mut ids = self.missing();
        ids.extend(self.those(|report| report.sync_wait_ms > STUCK_MS || is_unheard(report.id)));
        ids.sort_unstable();
        ids
    }

    /// The candidates whose word a recovery round lacks.
    fn silent_candidates(&self) -> Vec<ReplicaId> {
        let is_awaited = |id: &ReplicaId| self.reached().any(|it| it.waiting_for.contains(id));
        self.1.iter().map(|it| it.id).filter(is_awaited).collect()
    }

    /// Why no transfer settles, and the way out.
    fn stall(&self) -> (String, String) {
        let (needed, reached, missing) =
            (self.0.ids().quorum(), self.reached().count(), self.missing());
        let suspects = self.those(|report| report.standing == Standing::Recovering);
        let trusted = reached - suspects.len();
        let lost = self.those(has_lost_its_disk);
        if !self.strays().is_empty() {
            let why = "Its replicas are in different timelines, and ignore each other.";
            return (why.into(), RECOVER.into());
        }
        if lost.len() >= needed {
            return Self::majority_lost(&lost);
        }
        if reached < needed {
            let why =
                format!("Only {reached} of the {needed} replicas that it needs can be reached.");
            let way_out = format!(
                "Start {}, or mend the network. If they are running, ask one of them too: \
                 they may be the majority.",
                name_replicas(&missing)
            );
            return (why, way_out);
        }
        let ended = self.those(|report| self.has_certificate_ended(report));
        if reached < needed + ended.len() {
            let why = format!(
                "Nobody can connect to {}, because of certificates that have ended.",
                name_replicas(&ended)
            );
            return (why, RENEW_ENDED.into());
        }
        let disputing = self.those(|report| report.disputed.is_some());
        if !disputing.is_empty() && reached < needed + disputing.len() {
            return Self::dispute(&disputing);
        }
        let doubting = self.those(|report| report.is_in_doubt);
        if !doubting.is_empty() {
            let names = name_replicas(&doubting);
            let why =
                format!("By its peers' clocks, {names} may have been restored from a snapshot.");
            let way_out = format!(
                "Start the replicas that are down, and correct any wrong clock. Or run `kestrel vouch \
                 --config replica.toml` on {names}, but only where you know that the machine was not restored."
            );
            return (why, way_out);
        }
        let held_up = self.those(|report| is_stuck(report) && report.durable < report.ordered);
        if trusted >= needed && trusted < needed + held_up.len() {
            let why = "Blocks are ordered, but too few replicas finish them.".into();
            return (
                why,
                format!("Free the CPU or mend the disks of {}.", name_replicas(&held_up)),
            );
        }
        if trusted >= needed {
            let why = "Enough replicas are trusted, but no leader has a majority yet.".into();
            let way_out = "They are catching up or electing one. If that takes more than a few \
                           seconds, look for broken links or slow disks below.";
            return (why, way_out.into());
        }
        let why = format!(
            "Only {trusted} of the {needed} replicas that it needs are trusted: {} cannot rule out \
             having started on an old disk.",
            name_replicas(&suspects)
        );
        (why, self.way_to_trust(needed - trusted, &lost))
    }

    /// How so many more replicas can come to be trusted.
    fn way_to_trust(&self, lacking: usize, lost: &[ReplicaId]) -> String {
        let (awaited, candidates) = (self.holding_up(), self.silent_candidates());
        if awaited.is_empty() && candidates.is_empty() {
            return "Every replica is up and in touch, so a roll call will settle that by itself. If it does not, \
                    mend the last leader's links to the others, or vouch for that leader if its disk is current."
                .into();
        }
        let mut way_out = format!(
            "A roll call would settle that, but it waits for {}. Start what is down on its own \
             disk, and mend what is named below.",
            name_replicas(&[&awaited[..], &candidates].concat())
        );
        let gone = lost.len() + awaited.iter().filter(|id| !lost.contains(id)).count();
        way_out += if awaited.is_empty() {
            " Only a candidate may know that the voters have grown, so do not empty its disk."
        } else if gone < self.0.ids().quorum() {
            " If that is lost for good, stop it: an empty one on a new machine will do."
        } else {
            " If that is lost for good, a majority of the disks is: see `kestrel recover --help`."
        };
        let intact = self.those(|report| {
            report.standing == Standing::Recovering
                && report.disk_state != DiskState::Stale
                && !awaited.contains(&report.id)
        });
        if intact.len() >= lacking {
            way_out += &format!(
                " Or run `kestrel vouch --config replica.toml` on {lacking} of {}, but only where \
                 you know that the replica has run on no other disk or machine since, and that the \
                 disk was not restored.",
                name_replicas(&intact)
            );
        }
        way_out
    }

    fn majority_lost(lost: &[ReplicaId]) -> (String, String) {
        let why = format!(
            "It refuses to serve, because a majority of its disks are empty or have lost records: \
             those of {}.",
            name_replicas(lost)
        );
        let way_out = format!(
            "Acknowledged transfers may exist only on the disks that were taken away, so delete \
             nothing. If you can, stop those replicas, put their data directories back, and start \
             them: nothing is lost then. If not, go on from the disks that are left. {RECOVER}"
        );
        (why, way_out)
    }

    fn dispute(disputing: &[ReplicaId]) -> (String, String) {
        let why = format!(
            "Too few replicas can sign: {} computed other results before, perhaps on another release.",
            name_replicas(disputing)
        );
        let way_out = "Start every replica. If that does not end it, put back the release that last \
                       ran, on all of them. If that settles nothing either, install a sound release \
                       and run `kestrel recover --dir DIR`.";
        (why, way_out.into())
    }

    /// What is wrong with single replicas and links.
    fn troubles(&self) -> Vec<String> {
        let mut troubles = self.broken_links();
        for report in self.reached() {
            let marker = report.lacks_boot_marker.then(|| NO_BOOT_MARKER.into());
            let is_lax = !report.requires_member_certificates
                && self.reached().any(|other| other.requires_member_certificates);
            let lax = is_lax.then(|| {
                "asks for members' certificates only because another replica does. Set \
                 `tls.require_member_certificates` there, and in the copy that you keep."
                    .into()
            });
            let own = self.ailment(report).into_iter().chain(marker).chain(lax);
            let own = own.chain(traffic_troubles(report));
            troubles.extend(own.map(|what| format!("Replica {} {what}", report.id)));
        }
        troubles.extend(self.ending_certificates());
        troubles.extend(self.unfinished_growth());
        troubles.extend(self.unstored_growth());
        troubles
    }

    /// A growth before rules 4 is safe once enough earlier voters have stored it. One that still votes and lacks
    /// it is a trouble by itself, so only the released ones are in question.
    fn unstored_growth(&self) -> Option<String> {
        let reports = self.reached().filter(|it| !it.unannounced_growths.is_empty());
        reports.max_by_key(|it| it.final_height)?.unannounced_growths.iter().find_map(|growth| {
            let has_stored = |it: &Report| it.final_height >= growth.closing_height;
            let released = self.1.iter().filter(|it| it.is_released && growth.voters.contains(it.id));
            let unproven = released.filter(|it| !it.report.as_ref().is_some_and(has_stored));
            let unproven = Vec::from_iter(unproven.map(|it| it.id));
            (growth.voters.len() < growth.needed + unproven.len()).then(|| {
                format!(
                    "The cluster grew before rules 4, and a minority of old disks could undo that unless \
                     it is stored by {}. Start those, and mend any disk that hangs. If one is gone for \
                     good, drop it with `kestrel roster change --drop`, and destroy its signing key.",
                    name_replicas(&unproven)
                )
            })
        })
    }

    fn unfinished_growth(&self) -> Option<String> {
        let voters = self.reached().map(|it| &it.outgrown_voters).find(|it| !it.is_empty())?;
        Some(format!(
            "The cluster once consisted of {} alone, so old copies of those disks could fork the \
             ledger. To end that, drop one such replica with `kestrel roster change --drop`. If it \
             still votes, first replace it with --promote and --release.",
            name_replicas(voters)
        ))
    }

    /// Warnings of the certificates that will soon shut members out.
    fn ending_certificates(&self) -> impl Iterator<Item = String> {
        let is_soon = |end: Timestamp| self.is_past(end, RENEW_WITHIN);
        let date = |end: Timestamp| in_words(UNIX_EPOCH + Duration::from_micros(end.0));
        let ending = self.those(|report| {
            report.certificate_ends.is_some_and(is_soon) && !self.has_certificate_ended(report)
        });
        let replicas = (!ending.is_empty()).then(|| {
            format!(
                "Within 30 days nobody will be able to connect to {}, unless you run `kestrel \
                 certificate renew` for each and restart it.",
                name_replicas(&ending)
            )
        });
        let first = self.reached().filter_map(|report| report.member_certificate_ends).min();
        let members = first.filter(|(end, _)| is_soon(*end)).map(|(end, member)| {
            format!(
                "The certificate of member {member} lasts only until {}. Renew it, and all that are \
                 as old, with `kestrel certificate member`.",
                date(end)
            )
        });
        replicas.into_iter().chain(members)
    }

    fn broken_links(&self) -> Vec<String> {
        let mut troubles = Vec::new();
        for id in self.missing() {
            let mut links = self.reached().flat_map(|report| &report.links_down);
            let link = links.find(|link| link.peer == id);
            let how = link.map(|link| format!(" at {} ({})", link.address, link.why));
            troubles.push(format!(
                "Replica {id} cannot be reached{}. If its process has stopped, the last line of \
                 its log says why.",
                how.unwrap_or_default()
            ));
        }
        for report in self.reached() {
            let id = report.id;
            let is_up = |peer: ReplicaId| self.0.get(peer).is_some_and(Option::is_some);
            troubles.extend(report.links_down.iter().filter(|link| is_up(link.peer)).map(|link| {
                format!(
                    "Replica {id} cannot dial replica {} at {} ({}), though that one is up. Check \
                     `peers` in its settings, the firewall, the certificates and both clocks.",
                    link.peer, link.address, link.why
                )
            }));
        }
        troubles
    }

    fn ailment(&self, report: &Report) -> Option<String> {
        let newest = self.reached().map(|report| report.final_height).max()?;
        let Report { execute_wait_ms, durable_wait_ms, history_missing_blocks, .. } = *report;
        Some(match report.standing {
            _ if self.strays().contains(&report.id) => {
                format!("is in another timeline than the others, and so is ignored. {RECOVER}")
            }
            _ if self.has_certificate_ended(report) => {
                format!("has a certificate that has ended. {RENEW_ENDED}")
            }
            _ if report.sync_wait_ms > STUCK_MS => format!(
                "has waited {} s for its disk to sync. Is that failing?",
                report.sync_wait_ms / 1000
            ),
            Standing::Recovering if report.disk_state == DiskState::Stale => {
                "has an empty disk, or one that is out of date. Once enough others are up, it \
                 copies what it lacks from them, and then votes."
                    .into()
            }
            Standing::Recovering if report.disk_state == DiskState::Current => {
                "has restarted. It votes once it is in touch with a majority that has not rebooted."
                    .into()
            }
            Standing::Recovering => {
                "has no witness, as after a reboot. It votes once the others confirm its disk."
                    .into()
            }
            Standing::CatchingUp => {
                format!("is catching up: {} blocks to go.", newest.above(report.final_height))
            }
            Standing::Draining => "is shutting down.".into(),
            Standing::Active if report.disputed.is_some() => {
                "has logged another result for a block that is not final, and signs nothing for now."
                    .into()
            }
            Standing::Active if is_stuck(report) && report.executed < report.ordered => {
                "has blocks that it does not execute. Is it short of CPU or memory?".into()
            }
            Standing::Active if is_stuck(report) && report.durable < report.ordered => {
                "has blocks that it does not sync. Does its disk hang?".into()
            }
            Standing::Active if execute_wait_ms > SLOW_MS => {
                format!("takes {execute_wait_ms:.0} ms to execute a block. Is it short of CPU?")
            }
            Standing::Active if durable_wait_ms > SLOW_MS => {
                format!("takes {durable_wait_ms:.0} ms to sync a block. Is its disk failing?")
            }
            Standing::Active if history_missing_blocks > 0 => storage::describe_gaps(&Copies(self.0, self.1), report),
Standing::Active if !report.serving => {
                "votes, but serves no members: it is out of touch, behind or stuck.".into()
            }
            Standing::Active => return None,
        })
    }
}

/// What is wrong between a replica and its callers.
fn traffic_troubles(Report { late, lag_ms, usage, .. }: &Report) -> impl Iterator<Item = String> {
    let late = late.map(|Late { members, of_members, limit_ms, longest_ms }| {
        format!(
            "answers {members} of its {of_members} members late: in up to {longest_ms} ms, where \
             {limit_ms} should do."
        )
    });
    let lag = (*lag_ms as f64 > SLOW_MS).then(|| format!("is {lag_ms} ms behind its members."));
    let slow = late.or(lag).map(|it| format!("{it} The heaviest are {}.", usage.name_heaviest()));
    let refusing = (usage.refused_per_second > REFUSALS_PER_SECOND).then(|| {
        format!(
            "refuses callers {:.0} times a second, most of all {}. Block an address at the \
             firewall; limit or suspend a member with `kestrel member`.",
            usage.refused_per_second,
            usage.name_most_refused()
        )
    });
    slow.into_iter().chain(refusing)
}

/// "replica 1", or "replicas 1, 2 and 5".
pub fn name_replicas(ids: &[ReplicaId]) -> String {
    let mut ids: Vec<_> = ids.iter().map(ToString::to_string).collect();
    match ids.pop() {
        None => "no replica".into(),
        Some(only) if ids.is_empty() => format!("replica {only}"),
        Some(last) => format!("replicas {} and {last}", ids.join(", ")),
    }
}

#[cfg(test)]
mod tests;

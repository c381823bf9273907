//! Turns the replicas' reports into plain words: is the cluster well, and what should be done?

use kestrel_replica::Standing;
use kestrel_types::{Provenance, ReplicaId, quorum};
use serde::Serialize;

use crate::{Report, usage::Late};

/// A replica that takes longer than this over a block holds up whoever needs its vote.
const SLOW_MS: f64 = 250.0;
/// Longer than any election takes.
const STUCK_MS: u64 = 2000;
/// More refusals than members' mistakes explain: somebody attacks, or somebody is being held back.
const REFUSALS_PER_SECOND: f64 = 100.0;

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
}

struct Cluster<'a>(&'a [Option<Report>]);

impl Diagnosis {
    /// `reports` are by id, with `None` for a replica that nobody reached.
    pub fn of(reports: &[Option<Report>]) -> Self {
        let cluster = Cluster(reports);
        let (replicas, voters) = (reports.len(), cluster.those(is_voter).len());
        let leaders = cluster.those(|report| report.serving && report.leader == Some(report.id));
        let mut advice = cluster.troubles();
        let is_moving = !cluster.those(|one| one.serving && !is_stuck(one)).is_empty();
        let (health, summary) = match leaders.last() {
            Some(leader) if voters >= quorum(replicas) && is_moving => {
                let sound = cluster.those(|one| is_voter(one) && one.history_missing_blocks == 0);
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
                let is_safe = cluster.those(has_lost_its_disk).len() < quorum(replicas);
                let assurance = if is_safe { " Nothing acknowledged is lost." } else { "" };
                (Health::Stalled, why + assurance)
            }
        };
        Self { health, summary, advice }
    }
}

fn is_voter(report: &Report) -> bool {
    matches!(report.standing, Standing::Active | Standing::Draining)
}

fn has_lost_its_disk(report: &Report) -> bool {
    report.standing == Standing::Suspect && report.provenance == Provenance::WentBack
}

fn is_stuck(report: &Report) -> bool {
    report.stuck_ms > STUCK_MS
}

impl Cluster<'_> {
    fn reached(&self) -> impl Iterator<Item = &Report> {
        self.0.iter().flatten()
    }

    fn those(&self, test: impl Fn(&Report) -> bool) -> Vec<ReplicaId> {
        self.reached().filter(|report| test(report)).map(|report| report.id).collect()
    }

    fn missing(&self) -> Vec<ReplicaId> {
        (0..)
            .map(ReplicaId)
            .zip(self.0)
            .filter(|(_, one)| one.is_none())
            .map(|(id, _)| id)
            .collect()
    }

    /// Why no transfer settles, and the way out.
    fn stall(&self) -> (String, String) {
        let (needed, reached, missing) =
            (quorum(self.0.len()), self.reached().count(), self.missing());
        let suspects = self.those(|report| report.standing == Standing::Suspect);
        let trusted = reached - suspects.len();
        let lost = self.those(has_lost_its_disk);
        if lost.len() >= needed {
            return self.majority_lost(&lost);
        }
        if reached < needed {
            let why =
                format!("Only {reached} of the {needed} replicas that it needs can be reached.");
            let way_out = format!(
                "Start {}, or mend the network. If they are running, ask one of them too: \
                 they may be the majority.",
                name(&missing)
            );
            return (why, way_out);
        }
        let held_up = self.those(|report| is_stuck(report) && report.durable < report.ordered);
        if trusted >= needed && trusted < needed + held_up.len() {
            let why = "Blocks are ordered, but too few replicas finish them.".into();
            return (why, format!("Free the CPU or mend the disks of {}.", name(&held_up)));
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
            name(&suspects)
        );
        if missing.is_empty() {
            let way_out = "Every replica is up, so a roll call will settle that by itself, as long \
                           as all can reach each other.";
            return (why, way_out.into());
        }
        let mut way_out = format!(
            "A roll call would settle that, but it waits for {}. Start what is missing on its own \
             disk.",
            name(&missing)
        );
        if lost.len() + missing.len() < needed {
            way_out += " If that is lost for good, an empty one on a new machine will do.";
        }
        let intact = self.those(|report| {
            report.standing == Standing::Suspect && report.provenance != Provenance::WentBack
        });
        if trusted + intact.len() >= needed {
            way_out += &format!(
                " Or run `kestrel vouch --config replica.toml` on {} of {}, but only where you \
                 know that the replica has run on no other disk or machine since, and that the \
                 disk was not restored.",
                needed - trusted,
                name(&intact)
            );
        }
        (why, way_out)
    }

    /// Nothing tells the disks of a new cluster from wiped ones, so the advice must suit both.
    fn majority_lost(&self, lost: &[ReplicaId]) -> (String, String) {
        let why = format!(
            "It refuses to serve, because a majority of its disks are empty or have lost records: \
             those of {}.",
            name(lost)
        );
        let mut way_out = String::new();
        if lost.len() == self.reached().count() {
            way_out += "If the cluster is new, run `kestrel bootstrap --dir DIR` once, with the \
                        directory that `init` or `restore` wrote. If it has served before, that is \
                        refused. ";
        }
        way_out += "Acknowledged transfers may exist only on the disks that were taken away, so \
                    delete nothing. Put those data directories back, or restore a backup as a new \
                    cluster: see docs/backup.md.";
        (why, way_out)
    }

    /// What is wrong with single replicas and links.
    fn troubles(&self) -> Vec<String> {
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
            troubles.extend(self.ailment(report).map(|what| format!("Replica {id} {what}")));
            troubles.extend(traffic_troubles(report).map(|what| format!("Replica {id} {what}")));
            let is_up = |peer: ReplicaId| self.0.get(peer.index()).is_some_and(Option::is_some);
            troubles.extend(report.links_down.iter().filter(|link| is_up(link.peer)).map(|link| {
                format!(
                    "Replica {id} cannot dial replica {} at {} ({}), though that one is up. Check \
                     `peers` in its settings, the firewall and the certificates.",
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
            Standing::Suspect if report.provenance == Provenance::WentBack => {
                "has an empty disk, or one that is out of date. It votes once it has copied what \
                 it lacks from the others."
                    .into()
            }
            Standing::Suspect if report.provenance == Provenance::Witnessed => {
                "has restarted. It votes once it is in touch with a majority that has not rebooted."
                    .into()
            }
            Standing::Suspect => {
                "has no witness, as after a reboot. It votes once the others confirm its disk."
                    .into()
            }
            Standing::CatchingUp => {
                format!("is catching up: {} blocks to go.", newest.above(report.final_height))
            }
            Standing::Draining => "is shutting down.".into(),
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
            Standing::Active if history_missing_blocks > 0 => format!(
                "is still copying {history_missing_blocks} blocks of history. Until it has them, \
                 count it as failed."
            ),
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
fn name(ids: &[ReplicaId]) -> String {
    let mut ids: Vec<_> = ids.iter().map(ToString::to_string).collect();
    match ids.pop() {
        None => "no replica".into(),
        Some(only) if ids.is_empty() => format!("replica {only}"),
        Some(last) => format!("replicas {} and {last}", ids.join(", ")),
    }
}

#[cfg(test)]
mod tests {
    use kestrel_types::Height;

    use super::*;

    /// A letter for each replica: Leader, Follower, Catching up, Rebooted, Wiped, Slow,
    /// Behind its members, Hung, or `-`.
    fn cluster(sketch: &str) -> Vec<Option<Report>> {
        let leader = sketch.find('L').map(|id| ReplicaId(id as u8));
        let report = |(id, letter)| {
            let (standing, provenance) = match letter {
                '-' => return None,
                'C' => (Standing::CatchingUp, Provenance::Witnessed),
                'R' => (Standing::Suspect, Provenance::Unknown),
                'W' => (Standing::Suspect, Provenance::WentBack),
                _ => (Standing::Active, Provenance::Witnessed),
            };
            let height = Height(if letter == 'C' { 400 } else { 1000 });
            Some(Report {
                id: ReplicaId(id),
                at: Default::default(),
                standing,
                provenance,
                serving: standing == Standing::Active && leader.is_some(),
                term: Default::default(),
                leader,
                ordered: if letter == 'H' { height.next() } else { height },
                executed: if letter == 'H' { height.next() } else { height },
                durable: height,
                final_height: height,
                final_digest: String::new(),
                requests_total: 0,
                versions: Default::default(),
                execute_wait_ms: 1.0,
                durable_wait_ms: if letter == 'S' { 900.0 } else { 2.0 },
                stuck_ms: if sketch.contains('H') { 9000 } else { 0 },
                wait_ms: None,
                late: None,
                lag_ms: if letter == 'B' { 3000 } else { 0 },
                usage: Default::default(),
                history_missing_blocks: 0,
                waiting_for: Vec::new(),
                links_down: Vec::new(),
                counters: Default::default(),
                happenings: Default::default(),
            })
        };
        (0..).zip(sketch.chars()).map(report).collect()
    }

    #[test]
    fn each_state_of_a_cluster_is_put_into_words() {
        for (sketch, health, says) in [
            ("FFFLFFF", Health::Healthy, "Replica 3 leads, 7 of 7 vote, and 3 more may fail"),
            ("L", Health::Healthy, "0 more may fail"),
            ("F-FLF-F", Health::Degraded, "Replica 5 cannot be reached"),
            ("FFCLFFF", Health::Degraded, "Replica 2 is catching up: 600 blocks to go"),
            ("FSFLFFF", Health::Degraded, "Replica 1 takes 900 ms to sync"),
            ("FFFLFBF", Health::Degraded, "Replica 5 is 3000 ms behind its members"),
            ("FF-L---", Health::Stalled, "Start replicas 2, 4, 5 and 6"),
            ("FFFF---", Health::Stalled, "no leader has a majority yet"),
            ("HHFLHHF", Health::Stalled, "mend the disks of replicas 0, 1, 4 and 5"),
            ("RRRRRRR", Health::Stalled, "a roll call will settle that by itself"),
            ("FFFRRW-", Health::Stalled, "on 1 of replicas 3 and 4"),
            ("RRRRWW-", Health::Stalled, "an empty one on a new machine will do"),
            ("WWWWWW-", Health::Stalled, "run `kestrel bootstrap --dir DIR` once"),
            ("FFFWWWW", Health::Stalled, "those of replicas 3, 4, 5 and 6"),
        ] {
            let diagnosis = Diagnosis::of(&cluster(sketch));
            assert_eq!(diagnosis.health, health, "{sketch}");
            assert!(format!("{diagnosis:?}").contains(says), "{sketch}: {diagnosis:#?}");
        }
    }

    #[test]
    fn no_advice_leads_to_a_majority_of_empty_disks_or_makes_light_of_one() {
        let says = |sketch| format!("{:?}", Diagnosis::of(&cluster(sketch)));
        assert!(!says("RRRWW--").contains("empty one"));
        assert!(!says("FFFWWWW").contains("bootstrap"));
        assert!(!says("FFFWWWW").contains("Nothing acknowledged is lost"));
    }

    #[test]
    fn vouching_is_not_advised_where_it_could_not_end_the_stall() {
        let diagnosis = Diagnosis::of(&cluster("FFRWWW-"));
        assert!(!format!("{diagnosis:?}").contains("vouch"), "{diagnosis:#?}");
    }
}

use kestrel_types::{DateStatus, Height};

use super::*;

/// A letter for each replica: Leader, Follower, Catching up, Rebooted, Wiped, Slow,
/// Behind its members, Hung, New, Jammed after a reboot, in another Timeline, or `-`.
fn cluster(sketch: &str) -> Reports {
    let leader = sketch.find('L').map(|id| ReplicaId(id as u8));
    let report = |(id, letter)| {
        let (standing, disk_state) = match letter {
            '-' => return None,
            'C' => (Standing::CatchingUp, DiskState::Current),
            'R' | 'J' | 'T' => (Standing::Recovering, DiskState::Unknown),
            'W' | 'N' => (Standing::Recovering, DiskState::Stale),
            _ => (Standing::Active, DiskState::Current),
        };
        let height = Height(if letter == 'C' { 400 } else { 1000 });
        Some(Report {
            id: ReplicaId(id),
            at: Default::default(),
            standing,
            disk_state,
            timeline: Term(u64::from(letter == 'T')),
            awaits_bootstrap: letter == 'N',
            is_closed: false,
            policy: None,
            forgers: Vec::new(),
            silent_members: Vec::new(),
            only_key: None,
            is_closed_provisionally: false,
            is_in_doubt: false,
            lacks_boot_marker: false,
            requires_member_certificates: false,
            certificate_ends: None,
            member_certificate_ends: None,
            disputed: None,
            date: None,
            sync_wait_ms: if letter == 'J' { 9000 } else { 0 },
            serving: standing == Standing::Active && leader.is_some(),
            term: Default::default(),
            leader,
            source: None,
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
            history_copy: Default::default(),
            disk_outlook: None,
            closing_height: None,
            outgrown_voters: Vec::new(),
            unannounced_growths: Vec::new(),
            history_gaps: Vec::new(),
            history_floor: Height(1),
            members_without_since: Vec::new(),
            ids_lack_since: false,
            is_archived: None,
            rolled_back: None,
            id_table_is_filling_up: false,
            room: Default::default(),
            refuses_members: false,
            waiting_for: Vec::new(),
            links_down: Vec::new(),
            counters: Default::default(),
            happenings: Default::default(),
        })
    };
    (0..).map(ReplicaId).zip((0..).zip(sketch.chars()).map(report)).collect()
}

#[test]
fn a_replica_that_copies_history_shows_its_progress_and_the_time_left() {
    for (seconds_left, says) in [
        (Some(90), "25% is here, and at 48.0 MB/s the rest takes about 90 s"),
        (Some(3000), "takes about 50 min"),
        (Some(200_000), "takes about 55 h"),
        (None, "25% is here, and none has come lately"),
    ] {
        let mut reports = cluster("FFFLFFF");
        let report = reports[ReplicaId(1)].as_mut().unwrap();
        report.history_missing_blocks = 750;
        let copy = &mut report.history_copy;
        (copy.percent, copy.bytes_per_second, copy.seconds_left) = (25, 48_000_000, seconds_left);
        let diagnosis = Diagnosis::of(&reports, &[]);
        assert_eq!(diagnosis.health, Health::Degraded);
        assert!(format!("{diagnosis:?}").contains(says), "{diagnosis:#?}");
    }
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
        ("RRRRRRJ", Health::Stalled, "it waits for replica 6"),
        ("NNNNNN-", Health::Stalled, "run `kestrel bootstrap --dir DIR` once"),
        ("WWWWWW-", Health::Stalled, "Run `kestrel recover --dir DIR`"),
        ("TTRRRRR", Health::Stalled, "different timelines"),
        ("FFFLFFT", Health::Degraded, "Replica 6 is in another timeline"),
        ("FFFWWWW", Health::Stalled, "those of replicas 3, 4, 5 and 6"),
    ] {
        let diagnosis = Diagnosis::of(&cluster(sketch), &[]);
        assert_eq!(diagnosis.health, health, "{sketch}");
        assert!(format!("{diagnosis:?}").contains(says), "{sketch}: {diagnosis:#?}");
    }
}

#[test]
fn no_advice_leads_to_a_majority_of_empty_disks_or_makes_light_of_one() {
    let says = |sketch| {
        let Diagnosis { summary, advice, .. } = Diagnosis::of(&cluster(sketch), &[]);
        format!("{summary} {advice:?}")
    };
    assert!(!says("RRRWW--").contains("empty one"));
    assert!(!says("FFFWWWW").contains("bootstrap"));
    assert!(!says("NNNNNNN").contains("lost"));
    assert!(!says("RRRRRRJ").contains("by itself"));
    assert!(!says("FFFWWWW").contains("Nothing acknowledged is lost"));
}

#[test]
fn vouching_is_not_advised_where_it_could_not_end_the_stall() {
    let diagnosis = Diagnosis::of(&cluster("FFRWWW-"), &[]);
    assert!(!format!("{diagnosis:?}").contains("vouch"), "{diagnosis:#?}");
}

#[test]
fn nothing_is_said_to_be_lost_or_safe_on_the_word_of_disks_that_were_not_seen() {
    let assures =
        |sketch| Diagnosis::of(&cluster(sketch), &[]).summary.contains("Nothing acknowledged");
    for sketch in ["WWW-RRR", "FFF----", "FFFWWW-", "RRRRRRR", "TTTTTTT"] {
        assert!(!assures(sketch), "{sketch}");
    }
    assert!(assures("FFFF---") && assures("HHFLHHF"));
}

fn diagnose(ids: &[usize], change: impl Fn(&mut Report)) -> (Health, String) {
    let mut reports = cluster("FFFLFFF");
    ids.iter().for_each(|id| change(reports[ReplicaId(*id as u8)].as_mut().unwrap()));
    let diagnosis = Diagnosis::of(&reports, &[]);
    (diagnosis.health, format!("{diagnosis:?}"))
}

#[test]
fn a_replica_whose_disk_hangs_or_that_serves_nobody_is_not_counted_as_spare() {
    let changes: [fn(&mut Report); 2] = [|it| it.sync_wait_ms = 9000, |it| it.serving = false];
    for change in changes {
        let (health, says) = diagnose(&[0, 1, 2], change);
        assert!(health == Health::Degraded && says.contains("0 more may fail"), "{says}");
    }
}

#[test]
fn a_certificate_is_told_of_before_it_ends_and_by_the_clocks_of_a_majority() {
    const ALL: &[usize] = &[0, 1, 2, 3, 4, 5, 6];
    let day = |nth: u64| Timestamp(nth * 86_400_000_000);
    for (ends, health, words) in [
        (131, Health::Healthy, "3 more may fail"),
        (129, Health::Degraded, "Within 30 days"),
        (99, Health::Stalled, "without waiting for any to be ready"),
    ] {
        let said = diagnose(ALL, |it| (it.at, it.certificate_ends) = (day(100), Some(day(ends))));
        assert!(said.0 == health && said.1.contains(words), "{said:?}");
    }
    let only_the_leaders = diagnose(ALL, |it| {
        (it.at, it.certificate_ends) = (day(100), Some(day(if it.id.0 == 3 { 99 } else { 999 })));
    });
    assert!(only_the_leaders.0 == Health::Degraded && only_the_leaders.1.contains("2 more"));
    let ahead = diagnose(&[0, 1, 2], |it| (it.at, it.certificate_ends) = (day(999), Some(day(99))));
    assert_eq!(ahead.0, Health::Healthy);
}

/// In each sketch, a digit stands for a follower that lacks the blocks from 1 to a hundred times as much.
#[test]
fn a_disk_may_be_replaced_only_while_a_majority_of_the_others_holds_all_that_there_is() {
    for (sketch, replaceable, unready, lost_blocks) in [
        ("LFFFFFF", "0123456", "", 0),
        ("L5FFFFF", "0123456", "", 0),
        ("L55FFFF", "0123456", "", 0),
        ("L555FFF", "123", "123", 0),
        ("L5--FFF", "123", "1", 0),
        ("L555555", "", "123456", 0),
        ("L5F", "1", "1", 0),
        ("L", "", "", 0),
        ("5555---", "", "", 0),
        ("555555C", "012345", "", 0),
        ("5555555", "0123456", "", 500),
        ("3555555", "", "123456", 300),
    ] {
        let mut reports = cluster(sketch);
        for (report, letter) in reports.values_mut().zip(sketch.chars()) {
            if let Some((report, digit)) = report.as_mut().zip(letter.to_digit(10)) {
                (report.serving, report.history_missing_blocks) = (true, 100 * u64::from(digit));
                report.history_gaps = vec![Height(1)..=Height(report.history_missing_blocks)];
            }
        }
        let names = |ids: &[ReplicaId]| String::from_iter(ids.iter().map(ToString::to_string));
        let waiting = Cluster(&reports, &[]).those(|it| Copies(&reports, &[]).must_wait_for(it.id));
        let diagnosis = Diagnosis::of(&reports, &[]);
        assert_eq!(
            (&*names(&diagnosis.replaceable), &*names(&waiting), diagnosis.lost_blocks),
            (replaceable, unready, lost_blocks),
            "{sketch}"
        );
    }
}

#[test]
fn a_date_that_differs_from_the_clocks_is_explained() {
    let day = |days: u64| Timestamp(days * 86_400_000_000);
    for (clocks, is_known, health, advice) in [
        (Some(10), true, Health::Healthy, ""),
        (Some(13), false, Health::Stalled, "kestrel date confirm"),
        (Some(13), true, Health::Degraded, "kestrel date confirm"),
        (Some(9), true, Health::Degraded, "half speed"),
        (None, false, Health::Stalled, "replica 2 says"),
        (None, true, Health::Degraded, "replica 2 says"),
    ] {
        let mut reports = cluster("FLF");
        let date = DateStatus { ledger: day(10), clocks: clocks.map(day), is_known };
        reports[ReplicaId(1)].as_mut().unwrap().date = Some(date);
        let diagnosis = Diagnosis::of(&reports, &[]);
        assert!(
            diagnosis.health == health && diagnosis.advice.concat().contains(advice),
            "{date:?}"
        );
    }
}

#[test]
fn a_released_voter_is_kept_unless_it_surely_lacks_what_the_voters_lack() {
    let lacking = |sketch, missing_blocks| {
        let mut reports = cluster(sketch);
        for report in reports.iter_mut().filter_map(|(_, it)| it.as_mut()) {
            report.history_missing_blocks = missing_blocks;
            report.history_gaps = vec![Height(501)..=Height(600)];
        }
        reports
    };
    let first = |reports: Reports| reports[ReplicaId(0)].clone().unwrap();
    let (voters, whole) = (lacking("LFF", 100), first(cluster("F")));
    for (case, released, is_needless) in [
        ("it has them", whole.clone(), false),
        ("it lacks them too", first(lacking("F", 100)), true),
        (
            "it has booted from an older snapshot",
            Report { final_height: Height(400), ..whole },
            false,
        ),
        ("it is catching up", first(cluster("C")), false),
        ("it has some between merged gaps", first(lacking("F", 60)), false),
    ] {
        assert_eq!(Copies(&voters, &[]).is_needless(Some(&released)), is_needless, "{case}");
    }
}

#[test]
fn voters_are_copying_the_history_that_only_a_released_voter_holds() {
    let mut voters = cluster("LFF");
    for report in voters.iter_mut().filter_map(|(_, it)| it.as_mut()) {
        report.history_missing_blocks = 100;
        report.history_gaps = vec![Height(501)..=Height(600)];
    }
    // Voters ask no other observer.
    for (is_released, says) in [(true, "is still copying"), (false, "only observer 7 can supply")] {
        let report = cluster("F")[ReplicaId(0)].clone();
        let other =
            ObserverReport { id: ReplicaId(7), address: "there".into(), is_released, report };
        let Diagnosis { advice, replaceable, erasable, .. } = Diagnosis::of(&voters, &[other]);
        assert_eq!(advice.iter().filter(|it| it.contains(says)).count(), 3, "{advice:?}");
        assert_eq!((replaceable.is_empty(), erasable), (is_released, Vec::new()));
    }
}

/// Five voters have grown to seven under rules 3, and have released replicas 7 and 8. The second is down.
#[test]
fn an_unannounced_growth_is_healthy_only_once_enough_earlier_voters_have_stored_it() {
    let voters = [0, 1, 2, 7, 8].map(ReplicaId).into_iter().collect();
    let growth = kestrel_types::Growth { voters, needed: 4, closing_height: Height(500) };
    for (released, is_safe) in [("F", true), ("C", false), ("-", false)] {
        let mut reports = cluster("FFFLFFF");
        reports[ReplicaId(0)].as_mut().unwrap().unannounced_growths = vec![growth];
        let others = [(7, released), (8, "-")].map(|(id, state)| {
            let id = ReplicaId(id);
            let report = cluster(state)[ReplicaId(0)].clone().map(|it| Report { id, ..it });
            ObserverReport { id, address: "there".into(), is_released: true, report }
        });
        let Diagnosis { health, erasable, advice, .. } = Diagnosis::of(&reports, &others);
        assert_eq!([health == Health::Healthy, !erasable.is_empty()], [is_safe; 2], "{advice:?}");
        assert_eq!(advice[0].contains("it is stored by replicas 7 and 8"), !is_safe);
    }
}

#[test]
fn a_followers_doubt_about_the_date_is_named() {
    let (mut reports, day) =
        (cluster("LFF"), |nth: u64| kestrel_types::Timestamp(nth * 86_400_000_000));
    for (id, clocks, is_known) in [(0, 10, true), (2, 20, false)] {
        let date = DateStatus { ledger: day(10), clocks: Some(day(clocks)), is_known };
        reports[ReplicaId(id)].as_mut().unwrap().date = Some(date);
    }
    let Diagnosis { health, advice, .. } = Diagnosis::of(&reports, &[]);
    assert!(health == Health::Degraded && advice.concat().contains("Replica 2 refuses payments"));
}

#[test]
fn a_disk_with_few_days_left_is_named_and_the_cluster_stays_healthy() {
    let mut reports = cluster("LFF");
    assert_eq!(crate::DiskOutlook::describe_least(&reports), None);
    for (report, free_gb) in reports.values_mut().flatten().zip([4000, 500, 601]) {
        let (free_bytes, history_bytes_per_day) = (free_gb * 1_000_000_000, 200_000_000_000);
        report.disk_outlook = Some(crate::DiskOutlook { free_bytes, history_bytes_per_day });
    }
    let Diagnosis { health, advice, .. } = Diagnosis::of(&reports, &[]);
    assert_eq!(health, Health::Healthy);
    assert!(
        matches!(&advice[..], [one] if one.contains("3 days of history at replica 1,")),
        "{advice:?}"
    );
    let least = crate::DiskOutlook::describe_least(&reports).unwrap();
    assert!(
        least.ends_with("2.5 days: replica 1 has 500 GB free, and adds 200.0 GB a day."),
        "{least}"
    );
}

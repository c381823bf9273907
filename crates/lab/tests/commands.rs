//! `kestrel-lab` as an outside check sees it: its JSON, its files, and what it leaves behind.

use std::{
    fs,
    path::Path,
    process::{Command, Stdio},
};

use kestrel_lab::cluster::{NO_NAMESPACE, eventually, skip_outside_ci};
use serde_json::Value;

const SMALL: &str = "--accounts 5000 --members 20 --threads 2 --patience 120";

fn lab(args: &str, dir: &Path) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_kestrel-lab"));
    command.args(args.split_whitespace()).arg("--json").current_dir(dir).env("TMPDIR", dir);
    command
}

/// Runs a command that must pass, and must clean up after itself.
fn report(args: &str, dir: &Path) -> Value {
    let output = lab(args, dir).output().unwrap();
    let [json, errors] = [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    assert!(output.status.success(), "{errors}\n{json}");
    assert_eq!(sandboxes(dir), [""; 0]);
    serde_json::from_str(&json).unwrap()
}

fn sandboxes(dir: &Path) -> Vec<String> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path().display().to_string());
    paths.filter(|path| path.contains("kestrel-lab-")).collect()
}

fn csv(path: &Path) -> Vec<Vec<String>> {
    let text = fs::read_to_string(path).unwrap();
    text.lines().map(|line| line.split(',').map(String::from).collect()).collect()
}

#[test]
fn the_benchmark_answers_everything_through_the_leaders_death() {
    let dir = tempfile::tempdir().unwrap();
    let faults = "--fault 1:kill-leader --reads-per-second 100 --feeds 20 --burst 2:500";
    let report = report(&format!("bench {SMALL} --rate 1000 --seconds 4 {faults}"), dir.path());
    assert_eq!([&report["offered"], &report["answered"], &report["wrong"]], [4500, 4500, 0]);
    assert_eq!(report["floor_ms"], 115.0);
    assert_eq!(report["replicas_checked"].as_array().unwrap().len(), 6);
    for field in "rate p50_ms p99_ms p999_ms max_ms stall_ms_max".split(' ') {
        assert!(report[field].is_number() && report["sites"][6][field].is_number(), "{field}");
    }
    for field in
        "worst_site_p99_ms rollback_blocks_max replica_rss_mb_max replica_cores_max".split(' ')
    {
        assert!(report[field].is_number(), "{field}");
    }
    // No protocol can beat a round trip from site 6 to its nearest majority.
    assert!(report["sites"][6]["p50_ms"].as_f64().unwrap() >= 106.0);
}

#[test]
fn the_benchmark_answers_everything_under_packet_loss_or_says_that_it_cannot_run() {
    let dir = tempfile::tempdir().unwrap();
    let probe = "bench --packets --wan none --replicas 1 --seconds 0 --accounts 50 --members 2";
    let refusal = String::from_utf8(lab(probe, dir.path()).output().unwrap().stderr).unwrap();
    if refusal.contains(NO_NAMESPACE) {
        return skip_outside_ci(&refusal);
    }
    let network = "--loss 2 --jitter-ms 2 --link-mbit 100 --fault 1:isolate-leader --fault 3:heal";
    let report = report(&format!("bench {SMALL} --rate 1000 --seconds 4 {network}"), dir.path());
    assert_eq!([&report["offered"], &report["answered"], &report["wrong"]], [4000, 4000, 0]);
    assert!(report["leaders"].as_array().unwrap().len() > 1, "the cut had no effect");
    assert!(report["sites"][6]["p50_ms"].as_f64().unwrap() >= 106.0);
}

#[test]
fn a_trace_is_sent_as_it_stands_and_recorded() {
    const BIG: u64 = u64::MAX;
    let rows = [
        (format!("1,7,1,{BIG},20,60"), "settled"),
        (format!("1,7,1,{BIG},20,60"), "settled"),
        (format!("1,7,1,{BIG},20,61"), "conflict"),
        (format!("1,7,2,{BIG},20,60"), "refused:insufficient_funds"),
        (format!("1,7,3,{BIG},20,0"), "refused:zero_amount"),
        (format!("1,7,4,{BIG},{BIG},1"), "refused:same_account"),
        (format!("1,7,5,{BIG},99,1"), "refused:unknown_payee"),
        (format!("1,7,{BIG},{BIG},20,{BIG}"), "refused:insufficient_funds"),
        ("55,0,0,20,1,1".into(), "refused:not_owner"),
        ("0,1,1,1,20,3".into(), "settled"),
    ];
    let dir = tempfile::tempdir().unwrap();
    let path = |name: &str| dir.path().join(name);
    let lines: String = rows.iter().map(|(row, _)| format!("0,{row}\n")).collect();
    fs::write(path("trace.csv"), format!("at_us,member,client,seq,from,to,amount\n{lines}"))
        .unwrap();
    fs::write(path("genesis.csv"), format!("account,member,balance\n1,0,3\n20,9,0\n{BIG},1,100\n"))
        .unwrap();
    report(
        "bench --genesis genesis.csv --trace trace.csv --record out --replicas 3 --wan none",
        dir.path(),
    );

    let (answers, log) = (csv(&path("out/answers.csv")), csv(&path("out/log.csv")));
    assert_eq!(answers[0].join(","), "row,outcome,height,index,answered_us");
    assert_eq!(log[0].join(","), "height,index,member,client,seq,from,to,amount,outcome");
    assert_eq!((answers.len(), log.len()), (1 + rows.len(), 1 + rows.len() - 2));
    for ((nth, (row, outcome)), answer) in rows.iter().enumerate().zip(&answers[1..]) {
        assert_eq!(answer[..2], [nth.to_string(), outcome.to_string()]);
        let entry = format!("{},{},{row},{outcome}", answer[2], answer[3]);
        assert_eq!(log.iter().any(|line| line.join(",") == entry), *outcome != "conflict");
    }
    for id in 0..3 {
        let balances = fs::read_to_string(path(&format!("out/balances-{id}.csv"))).unwrap();
        assert_eq!(balances, format!("account,balance\n1,0\n20,63\n{BIG},40\n"));
    }
}

/// Each row's sender, accounts, amount, id, lifetime and reaction; its answer; and its payee, its end and the answer to
/// its reaction.
type OfferRow = (&'static str, &'static str, Option<(&'static str, &'static str, &'static str)>);

/// Member 4 is paused for two seconds. No lifetime is short unless the offer must expire whatever the timing.
const OFFER_ROWS: [OfferRow; 14] = [
    ("1,10,20,60,1,600000,1,0", "settled", Some(("2", "accepted", "settled"))),
    ("1,10,20,60,1,600000,1,0", "settled", None),
    ("1,10,20,61,1,600000,1,0", "conflict", None),
    ("1,10,20,60,1,600001,1,0", "conflict", None),
    ("2,20,30,5,1,600000,2,300", "settled", Some(("3", "rejected", "settled"))),
    ("3,30,10,7,2,1,0,0", "settled", Some(("1", "expired", ""))),
    ("3,30,40,8,3,1,1,500", "settled", Some(("4", "expired", "refused:offer_expired"))),
    ("2,20,40,9,18446744073709551615,600000,1,0", "settled", Some(("4", "accepted", "settled"))),
    ("4,40,1,2,5,600000,1,0", "settled", Some(("0", "accepted", "settled"))),
    ("1,10,11,3,6,600000,1,0", "settled", Some(("1", "accepted", "settled"))),
    ("1,10,20,999,7,600000,1,0", "refused:insufficient_funds", None),
    ("1,10,99,1,8,600000,1,0", "refused:unknown_payee", None),
    ("1,10,20,1,9,0,1,0", "refused:invalid_lifetime", None),
    ("55,10,20,1,10,600000,1,0", "refused:not_owner", None),
];

#[test]
fn a_trace_of_offers_is_recorded_alike_by_lean_and_real_clients_in_several_processes() {
    // Each process has one real client, so the first run has both kinds.
    for flags in ["--load-processes 2", "--real-clients 100"] {
        let dir = tempfile::tempdir().unwrap();
        let write = |name: &str, text: &str| fs::write(dir.path().join(name), text).unwrap();
        let line = |(row, ..): &OfferRow| {
            let cells = Vec::from_iter(row.split(','));
            format!("0,{},0,0,{},0,{}\n", cells[0], cells[1..6].join(","), cells[6..].join(","))
        };
        let header = "at_us,member,client,seq,from,to,amount,id,lifetime_ms,details,react,react_ms";
        write(
            "trace.csv",
            &format!("{header}\n{}", String::from_iter(OFFER_ROWS.iter().map(line))),
        );
        write(
            "pauses.csv",
            "member,from_us,until_us\n4,0,1500000\n4,1000000,2000000\n1,0,1000000\n",
        );
        write(
            "genesis.csv",
            "account,member,balance\n1,0,0\n10,1,100\n11,1,0\n20,2,50\n30,3,50\n40,4,50\n",
        );
        let files = "--genesis genesis.csv --trace trace.csv --record out";
        let report = report(
            &format!("bench {files} --replicas 3 --wan none --patience 120 {flags}"),
            dir.path(),
        );
        assert_eq!([&report["offered"], &report["answered"], &report["wrong"]], [20, 20, 0]);
        check_offer_files(&dir.path().join("out"));
    }
}

fn check_offer_files(out: &Path) {
    let [answers, log, events, reactions] =
        ["answers", "log", "events", "reactions"].map(|name| csv(&out.join(format!("{name}.csv"))));
    assert_eq!(log[0][8..].join(","), "outcome,kind,id,lifetime_ms,details");
    assert_eq!(events[0].join(","), "member,payer,id,kind,height,index,seen_us,intact");
    assert_eq!(reactions[0].join(","), "payer,id,outcome,height,index,answered_us");
    assert_eq!(
        [answers.len(), log.len(), events.len(), reactions.len()],
        [1 + 14, 1 + 11 + 7, 1 + 20, 1 + 6]
    );
    let only = |file: &[Vec<String>], pattern: String| {
        let is_like = |line: &&Vec<String>| {
            line.iter().zip(pattern.split(',')).all(|(it, part)| part == "*" || part == it)
        };
        let found = Vec::from_iter(file.iter().filter(is_like));
        assert_eq!(found.len(), 1, "{pattern} in {file:?}");
        found[0].clone()
    };
    let number = |cell: &str| cell.parse::<u64>().unwrap();
    for (nth, (row, outcome, made)) in OFFER_ROWS.into_iter().enumerate() {
        let [payer, from, to, amount, id, lifetime, _, react_ms] =
            Vec::from_iter(row.split(','))[..]
        else {
            unreachable!()
        };
        let place = only(&answers, format!("{nth},{outcome}"))[2..4].join(",");
        if outcome != "conflict" {
            only(
                &log,
                format!(
                    "{place},{payer},0,0,{from},{to},{amount},{outcome},offered,{id},{lifetime},0"
                ),
            );
        }
        let Some((payee, end, reaction)) = made else { continue };
        let seen_us =
            number(&only(&events, format!("{payee},{payer},{id},offered,{place},*,1"))[6]);
        let place = only(&log, format!("*,*,{payer},0,0,0,0,0,0,{end},{id},0,0"))[..2].join(",");
        for member in [payer, payee] {
            only(&events, format!("{member},{payer},{id},{end},{place},*,1"));
        }
        if !reaction.is_empty() {
            let answered_us =
                number(&only(&reactions, format!("{payer},{id},{reaction},{place}"))[5]);
            assert!(answered_us >= seen_us + 1000 * number(react_ms));
        }
    }
    for (member, resumed_us) in [("1", 1_000_000), ("4", 2_000_000)] {
        assert!(
            events.iter().filter(|it| it[0] == member).all(|it| number(&it[6]) >= resumed_us),
            "{events:?}"
        );
    }
    for id in 0..3 {
        let balances = fs::read_to_string(out.join(format!("balances-{id}.csv"))).unwrap();
        assert_eq!(balances, "account,balance\n1,2\n10,37\n11,3\n20,101\n30,50\n40,57\n");
    }
}

#[test]
fn a_trace_s_details_reach_lean_and_real_payees_and_rows_that_differ_in_them_conflict() {
    // The rows with id 3 are not in the order of their times, so the second is the one that is made.
    let trace = "at_us,member,client,seq,from,to,amount,id,lifetime_ms,details,react,react_ms
        0,1,0,0,10,20,5,1,600000,1000,1,0
        0,1,0,0,10,20,5,1,600000,1000,1,0
        0,1,0,0,10,20,5,1,600000,999,1,0
        0,1,0,0,10,20,5,1,600000,0,1,0
        0,2,0,0,20,10,5,2,600000,1,2,0
        9,2,0,0,20,10,5,3,600000,300,1,0
        0,2,0,0,20,10,5,3,600000,2048,1,0";
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("trace.csv"), trace).unwrap();
    fs::write(dir.path().join("genesis.csv"), "account,member,balance\n10,1,50\n20,2,50\n")
        .unwrap();
    let files = "--genesis genesis.csv --trace trace.csv --record out";
    let report = report(&format!("bench {files} --replicas 1 --wan none"), dir.path());
    assert_eq!(
        [&report["answered"], &report["wrong"], &report["real_clients"]["members"]],
        [10, 0, 1]
    );
    let [answers, log, events] =
        ["answers", "log", "events"].map(|name| csv(&dir.path().join(format!("out/{name}.csv"))));
    let conflicts = answers.iter().filter(|it| it[1] == "conflict").map(|it| &it[0]);
    assert_eq!(Vec::from_iter(conflicts), ["2", "3", "5"]);
    let offered = log.iter().filter(|it| it[9] == "offered");
    let mut lengths = Vec::from_iter(offered.map(|it| format!("{}: {}", it[10], it[12])));
    lengths.sort();
    assert_eq!(lengths, ["1: 1000", "2: 1", "3: 2048"]);
    assert_eq!(Vec::from_iter(events[1..].iter().map(|it| &it[7])), ["1"; 9]);
}

#[test]
fn generated_offers_carry_their_details_from_lean_real_and_presigned_members() {
    let dir = tempfile::tempdir().unwrap();
    let load = "--signed --offers --reference-bytes 32 --details-bytes 300 --rate 2000 --seconds 1";
    let report = report(&format!("bench {SMALL} --one-site {load} --record out"), dir.path());
    assert_every_offer_was_accepted(&report, 1000);
    let log = csv(&dir.path().join("out/log.csv"));
    assert_eq!(log.iter().filter(|it| it[9] == "offered" && it[12] == "300").count(), 1000);
}

#[test]
fn lean_clients_take_their_offers_and_feeds_past_dead_and_silent_replicas_while_the_log_is_checked()
{
    let dir = tempfile::tempdir().unwrap();
    let load = "--signed --offers --reference-bytes 32 --rate 3000 --seconds 4 --retention-mib 1";
    let faults = "--replicas 5 --fault 1:kill:0 --fault 2:pause:1 --load-processes 2";
    let report = report(&format!("bench {SMALL} {load} {faults}"), dir.path());
    assert_every_offer_was_accepted(&report, 6000);
    assert!(
        report["failovers"].as_u64() > Some(2) && report["messages_per_second"].as_u64() > Some(0)
    );
    assert_eq!(report["real_clients"]["members"], 2);
    assert!(
        report["real_clients"]["p99_ms"].as_f64() > Some(0.0)
            && report["steal_percent"].is_number()
    );
}

/// Each offer that was not refused counts again, for its acceptance.
fn assert_every_offer_was_accepted(report: &Value, offers: u64) {
    let operations = 2 * offers - report["refused"].as_u64().unwrap();
    assert_eq!(
        [&report["offered"], &report["answered"], &report["wrong"]],
        [operations, operations, 0]
    );
    assert!(operations > offers * 39 / 20);
}

#[test]
fn one_site_runs_four_voters_and_checks_the_operations_of_all_sites() {
    let dir = tempfile::tempdir().unwrap();
    let report = report(
        &format!("bench {SMALL} --one-site --signed --offers --rate 2000 --seconds 2"),
        dir.path(),
    );
    assert_every_offer_was_accepted(&report, 2000);
    assert_eq!(report["replicas_checked"], serde_json::json!([2, 3, 4, 6]));
    let [site] = &report["sites"].as_array().unwrap()[..] else { panic!("{report}") };
    assert_eq!((&site["site"], &site["p99_ms"]), (&6.into(), &report["p99_ms"]));
    assert!(site["p50_ms"].as_f64() >= Some(106.0) && report["payment_p99_ms"].is_number());
    assert!(report["event_p99_ms"].as_f64() >= Some(68.0) && report["event_max_ms"].is_number());
    let [real, presigned] = [site, &report["presigned"]].map(|it| it["answered"].as_u64().unwrap());
    assert!(real + presigned == report["answered"] && real < presigned);
}

#[test]
fn missing_answers_fail_the_benchmark() {
    let dir = tempfile::tempdir().unwrap();
    let args = "bench --accounts 99 --members 3 --rate 100 --seconds 3 --replicas 3 --patience 1";
    let output =
        lab(&format!("{args} --fault 0:kill:0 --fault 0:kill:1"), dir.path()).output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(!output.status.success());
    assert!(report["answered"].as_u64().unwrap() < 300);
    assert_eq!(report["wrong"], 0);
}

#[test]
fn a_short_chaos_run_breaks_no_promise() {
    let dir = tempfile::tempdir().unwrap();
    let report = report("chaos --seed 1 --seconds 25 --rate 500", dir.path());
    assert_eq!(report["violations"], 0);
    assert!(report["acknowledged"].as_u64() > Some(0) && report["reads"].as_u64() > Some(0));
    assert!(!report["faults"].as_object().unwrap().is_empty());
}

#[tokio::test]
async fn nothing_outlives_a_lab_that_is_killed() {
    let dir = tempfile::tempdir().unwrap();
    let mut command =
        lab(&format!("bench {SMALL} --rate 10 --seconds 600 --replicas 1"), dir.path());
    let mut lab = command.stderr(Stdio::null()).spawn().unwrap();
    let replica_runs = || {
        let processes = Command::new("ps").args(["-Aww", "-o", "args"]).output().unwrap().stdout;
        let config = format!("start --config {}", dir.path().display());
        String::from_utf8_lossy(&processes).contains(&config)
    };
    let started = eventually(|| async { replica_runs().then_some(()) }).await;
    lab.kill().and_then(|()| lab.wait()).unwrap();
    started.expect("no replica was started");
    let gone = || async { (!replica_runs() && sandboxes(dir.path()).is_empty()).then_some(()) };
    eventually(gone).await.expect("a replica or its data is left");
}

#[test]
fn several_load_processes_share_the_members_and_one_audit() {
    let dir = tempfile::tempdir().unwrap();
    let flags = "--load-processes 3 --reads-per-second 100 --feeds 20";
    let report = report(&format!("bench {SMALL} --rate 1000 --seconds 2 {flags}"), dir.path());
    assert_eq!([&report["offered"], &report["answered"], &report["wrong"]], [2000, 2000, 0]);
    assert_eq!([&report["reads"]["offered"], &report["reads"]["answered"]], [200, 200]);
    assert!(report["feeds"]["entries"].as_u64().unwrap() >= 2000);
}

#[test]
fn reader_cores_must_leave_some_for_the_voters() {
    let words = "bench --observers 7 --reader-cores 0-1023".split(' ');
    let output = Command::new(env!("CARGO_BIN_EXE_kestrel-lab")).args(words).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("leave some cores for the voters"));
}

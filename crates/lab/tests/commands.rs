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

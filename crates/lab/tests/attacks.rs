//! A short form of every attack, on three replicas.
//!
//! The benchmark fails by itself if a replica passes 1.5 GiB, an honest transfer has no answer, a
//! newcomer is kept out, or a restarted replica does not rejoin while the attack goes on. No latency
//! is checked here: `docs/figures/attacks` measures that.

use std::process::Command;

use clap::ValueEnum;
use kestrel_lab::attack::Kind;
use parking_lot::Mutex;
use serde_json::Value;

const SMALL: &str = "--replicas 3 --accounts 5000 --members 20 --threads 2 --rate 500";
/// A start writes about 1.5 KB, and a replica under attack two lines every five seconds. A line for
/// each refusal is tens of kilobytes a second.
const LOG_BYTES_PER_SECOND_MAX: u64 = 2000;

// Attacks run together, to save time. Each group fails on a replica without budgets and limits.
const HELD_CALLS: &str = "fake-key+stalled-calls+unread-documents";
const FRAMES: &str = "fake-key-few+resets+control-frames+big-headers+reflection";
const CONNECTIONS: &str = "connects+peer-connects+slow-headers+admin+idle-connections";
const HANDSHAKES: &str = "handshakes+peer-handshakes";
const PACKETS: &str = "peer-packets";
const UNREAD: &str = "unread-feed";
const WORK: &str = "slow-bodies+invalid-batches+invalid-json+empty-batches+empty-messages+\
                    feed-pages+feed-pages-json+receipts+barrier-reads+repeats";
const JUNK: &str = "refused-links+new-clients";

/// Returns the report of the attack.
fn withstands(kinds: &str, seconds: u64) -> Value {
    static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
    let _turn = ONE_AT_A_TIME.lock();
    let timing = format!("--seconds {} --patience 120 --attack 0:{seconds}", seconds + 2);
    let args = format!("bench --json {SMALL} {timing}:{kinds}");
    let lab =
        Command::new(env!("CARGO_BIN_EXE_kestrel-lab")).args(args.split(' ')).output().unwrap();
    let [json, errors] = [&lab.stdout, &lab.stderr].map(|text| String::from_utf8_lossy(text));
    let report: Value = serde_json::from_str(&json).expect(&errors);
    let (attack, problems) = (&report["attack"], &report["problems"]);
    assert!(lab.status.success(), "{problems:#}\n{attack:#}");
    assert!(
        attack["log_bytes_per_second"].as_u64().unwrap() < LOG_BYTES_PER_SECOND_MAX,
        "{attack:#}"
    );
    attack.clone()
}

#[test]
fn strangers_who_hold_calls_open() {
    withstands(HELD_CALLS, 4);
}

#[test]
fn strangers_who_flood_with_frames() {
    withstands(FRAMES, 4);
}

#[test]
fn floods_of_connections() {
    withstands(CONNECTIONS, 4);
}

#[test]
fn floods_of_handshakes() {
    withstands(HANDSHAKES, 4);
}

#[test]
fn a_flood_of_udp_packets() {
    assert!(withstands(PACKETS, 2)["effort"]["bytes_sent"].as_u64().unwrap() > 0);
}

#[test]
fn a_member_that_reads_no_response() {
    withstands(UNREAD, 10);
}

#[test]
fn a_member_that_makes_work() {
    withstands(WORK, 4);
}

#[test]
fn a_member_that_fills_the_history() {
    // The default limit of docs/limits.md, and what that charges for the longest transfer.
    const TRANSFERS_PER_SECOND: f64 = 80_000.0;
    const BURST_SECONDS: f64 = 20.0;
    const TRANSFER_BYTES: f64 = 48.0 + 64.0;
    let attack = withstands(JUNK, 10);
    let [seconds, rate] =
        ["seconds", "history_bytes_per_second"].map(|it| attack[it].as_f64().unwrap());
    let allowed = (BURST_SECONDS + seconds) * TRANSFERS_PER_SECOND * TRANSFER_BYTES;
    assert!(rate * seconds <= allowed, "{attack:#}");
}

#[test]
fn every_attack_has_a_short_form() {
    let groups = [HELD_CALLS, FRAMES, CONNECTIONS, HANDSHAKES, PACKETS, UNREAD, WORK, JUNK];
    for kind in Kind::value_variants().iter().map(Kind::to_string) {
        assert!(groups.iter().any(|group| group.split('+').any(|it| it == kind)), "{kind}");
    }
}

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

const SMALL: &str = "--replicas 3 --accounts 5000 --members 20 --threads 2 --rate 500 --seconds 6";
/// A start writes about 1.5 KB, and a replica under attack two lines every five seconds. A line for
/// each refusal is tens of kilobytes a second.
const LOG_BYTES_PER_SECOND_MAX: u64 = 2000;

/// Attacks that run together, so that all fit into a minute.
const GROUPS: [&str; 7] = [
    "fake-key+stalled-calls+unread-documents",
    "fake-key-few+resets+control-frames+big-headers+reflection",
    "connects+peer-connects+slow-headers+admin",
    "handshakes+peer-handshakes",
    "unread-feed+feed-pages+feed-pages-json+receipts+barrier-reads",
    "slow-bodies+invalid-batches+invalid-json+empty-batches+empty-messages",
    "refused-links+new-clients+repeats+idle-connections",
];

fn withstands(group: usize) {
    static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
    let _turn = ONE_AT_A_TIME.lock();
    let args = format!("bench --json {SMALL} --patience 120 --attack 0:4:{}", GROUPS[group]);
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
}

#[test]
fn strangers_who_hold_calls_open() {
    withstands(0);
}

#[test]
fn strangers_who_flood_with_frames() {
    withstands(1);
}

#[test]
fn strangers_who_flood_with_connections() {
    withstands(2);
}

#[test]
fn strangers_who_flood_with_handshakes() {
    withstands(3);
}

#[test]
fn a_member_that_floods_with_reads() {
    withstands(4);
}

#[test]
fn a_member_that_uploads_nonsense() {
    withstands(5);
}

#[test]
fn a_member_that_fills_the_ledger() {
    withstands(6);
}

#[test]
fn every_attack_has_a_short_form() {
    for kind in Kind::value_variants().iter().map(Kind::to_string) {
        assert!(GROUPS.iter().any(|group| group.split('+').any(|it| it == kind)), "{kind}");
    }
}

//! A short form of every attack, on three replicas.
//!
//! The benchmark fails by itself if a replica passes 1.5 GiB, an honest transfer has no answer, a
//! newcomer is kept out, or a restarted replica does not rejoin while the attack goes on. No latency
//! is checked here: `docs/figures/attacks` measures that.

use std::process::Command;

use clap::ValueEnum;
use kestrel_lab::{
    attack::{Kind, can_forge_packets},
    cluster::skip_outside_ci,
};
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
const CHAINS: &str = "long-chains";
const PINNED: &str = "pinned-headers+pinned-by-member";
const REVOKED: &str = "revoked-key+admin-writes";
const CROWDED: &str = "idle-strangers";
const KNOWN: &str = "known-addresses";
const READS: &str = "client-reads";
const FORGED: &str = "forged-packets";
const JSON: &str = "json-batches+json-feed";

/// Returns the report of the attack.
fn withstands(kinds: &str, seconds: u64) -> Value {
    withstands_beside(SMALL, kinds, seconds)
}

fn withstands_beside(load: &str, kinds: &str, seconds: u64) -> Value {
    static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
    let _turn = ONE_AT_A_TIME.lock();
    let timing = format!("--seconds {} --patience 120 --attack 0:{seconds}", seconds + 2);
    let args = format!("bench --json {load} {timing}:{kinds}");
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
fn strangers_who_offer_long_chains() {
    withstands(CHAINS, 4);
}

#[test]
fn callers_who_fill_header_tables() {
    // The replica takes under 200 MiB, and each of 3,000 connections under 200 KiB. With full tables
    // it passes this within seconds, though 1.5 GiB would take it longer.
    let attack = withstands(PINNED, 15);
    assert!(attack["replica_rss_mb_max"].as_f64().unwrap() < 800.0, "{attack:#}");
}

#[test]
fn a_revoked_key_does_not_keep_its_member_out() {
    let attack = withstands(REVOKED, 4);
    // A member that is kept out tries ten times a second. An election can cost each newcomer a few.
    assert!(attack["newcomers"]["retries"].as_u64().unwrap() < 60, "{attack:#}");
}

#[test]
fn idle_strangers_evict_none_of_a_crowd_of_members() {
    let attack = withstands(CROWDED, 4);
    // Some tries may run out of time on a busy machine. With eviction, each of the 900 needs several.
    assert!(attack["newcomers"]["retries"].as_u64().unwrap() < 900, "{attack:#}");
}

#[test]
fn a_member_that_floods_from_where_it_has_shown_its_key_keeps_no_other_out() {
    for addresses in [4, 256] {
        let attack =
            withstands_beside(&format!("{SMALL} --attack-addresses {addresses}"), KNOWN, 10);
        // None of the 30 is evicted, or waits the five seconds after which it tries again. An election
        // may cost a few of them a try.
        assert!(attack["newcomers"]["retries"].as_u64().unwrap() < 30, "{attack:#}");
    }
}

fn cores(attack: &Value, thread: &str) -> f64 {
    attack["thread_cores"][thread].as_f64().unwrap()
}

#[test]
fn a_members_reads_take_little_of_the_execution_thread() {
    // A member's budget allows a twentieth, and the measurement errs by less than that.
    // A read is dear only while many members have requests in speculative blocks.
    let load = "--replicas 3 --accounts 5000 --members 900 --threads 2 --rate 20000";
    let attack = withstands_beside(&format!("{load} --attack-spares-one"), READS, 4);
    // What the honest load takes depends on the machine. The spared replica executes the same blocks.
    let honest = attack["spared_thread_cores"]["execution"].as_f64().unwrap();
    assert!(cores(&attack, "execution") - honest < 0.1, "{attack:#}");
    assert!(attack["effort"]["calls_served"].as_u64().unwrap() > 0);
}

#[test]
fn forged_packets_take_little_of_the_peers_thread() {
    if !can_forge_packets() {
        return skip_outside_ci("it takes CAP_NET_RAW");
    }
    // The honest load takes under a tenth, and two paths read 8,000 forgeries a second at most.
    let attack = withstands(FORGED, 4);
    assert!(cores(&attack, "peers") < 0.2, "{attack:#}");
    assert!(attack["effort"]["bytes_sent"].as_u64().unwrap() > 0);
}

#[test]
fn a_bank_that_sends_and_reads_json_as_fast_as_it_may() {
    withstands(JSON, 4);
}

#[test]
fn every_attack_has_a_short_form() {
    let groups = [HELD_CALLS, FRAMES, CONNECTIONS, HANDSHAKES, PACKETS, UNREAD, WORK, JUNK];
    let groups =
        [&groups[..], &[CHAINS, PINNED, REVOKED, CROWDED, KNOWN, READS, FORGED, JSON]].concat();
    for kind in Kind::value_variants().iter().map(Kind::to_string) {
        assert!(groups.iter().any(|group| group.split('+').any(|it| it == kind)), "{kind}");
    }
}

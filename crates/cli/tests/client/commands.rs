//! The commands, beyond those that docs/integrating.md shows and CI runs from there.

use std::{fs, os::unix::fs::PermissionsExt, process::Command, thread};

use futures_util::future::join_all;
use kestrel_lab::cluster::{Cluster, eventually};
use kestrel_types::*;
use serde_json::Value;

use crate::{BANK, FUNDS, PAYER, launch, spec};

pub(crate) fn command(cluster: &Cluster, words: &str) -> Command {
    let time_limit = (!words.contains("--deadline-ms")).then_some("--deadline-ms=120000");
    let mut command = Command::new(env!("CARGO_BIN_EXE_kestrel"));
    command
        .args(words.split(' ').chain(["--json"]).chain(time_limit))
        .env("KESTREL_PROFILE", cluster.dir().join("cluster.toml"))
        .env("XDG_STATE_HOME", cluster.dir())
        .env_remove("KESTREL_KEY_FILE");
    command
}

pub(crate) fn kestrel(cluster: &Cluster, words: &str) -> (i32, Value) {
    let output = command(cluster, words).output().unwrap();
    (output.status.code().unwrap(), serde_json::from_slice(&output.stdout).unwrap())
}

/// The options that repeat the command that gave this answer.
pub(crate) fn numbers(answer: &Value) -> String {
    let [client, seq] = ["client", "seq"].map(|name| answer[name].as_str().unwrap());
    format!("--client {client} --seq {seq}")
}

#[tokio::test]
async fn the_operator_takes_a_member_and_an_account_through_their_lives() {
    let cluster = launch(1).await;
    let script = [
        ("member add 9 --name Nine", 0, "verdict", "settled"),
        ("member add 9 --name Nine", 3, "refusal", "member_exists"),
        ("account open 90 --owner 9", 0, "verdict", "settled"),
        ("account issue 90 --amount 50 --reference in --as 9", 3, "refusal", "not_operator"),
        ("account issue 90 --amount 50 --reference in", 0, "verdict", "settled"),
        ("transfer --from 90 --to 20 --amount 60 --as 9", 3, "iso20022", "AM04"),
        ("account overdraft 90 --limit 10", 0, "verdict", "settled"),
        ("member cap 9 --limit 55", 0, "verdict", "settled"),
        ("transfer --from 90 --to 20 --amount 60 --as 9", 3, "refusal", "debit_cap_exceeded"),
        ("member cap 9 --lift", 0, "verdict", "settled"),
        ("account freeze 90", 0, "verdict", "settled"),
        ("balance 90 --as 9", 0, "account/state", "frozen"),
        ("account unfreeze 90", 0, "verdict", "settled"),
        ("hold reserve 1 --from 90 --to 20 --amount 60 --as 9", 0, "verdict", "settled"),
        ("hold release 1 --as 9", 0, "verdict", "settled"),
        ("hold reserve 1 --from 90 --to 20 --amount 50 --as 9", 0, "verdict", "settled"),
        ("hold confirm 1 --as 9 --client 1 --seq 1", 0, "verdict", "settled"),
        ("hold confirm 1 --as 9 --client 1 --seq 1", 0, "verdict", "settled"),
        ("request --as 9 --client 1 --seq 1", 0, "answer/verdict", "settled"),
        ("request --as 9 --client 1 --seq 2", 0, "answer/verdict", "(absent)"),
        ("account close 90", 0, "verdict", "settled"),
        ("member keys add 9", 0, "verdict", "settled"),
        ("member keys revoke 9 1", 0, "verdict", "settled"),
    ];
    for (words, code, field, value) in script {
        let (exit, json) = kestrel(&cluster, words);
        let found = json.pointer(&format!("/{field}")).map_or(Some("(absent)"), Value::as_str);
        assert_eq!((exit, found), (code, Some(value)), "{words}: {json}");
    }
    assert_eq!(kestrel(&cluster, "balance 90 --as 9").0, 1);
    let key = cluster.dir().join("keys/member-9.2.key");
    assert_eq!(fs::metadata(&key).unwrap().permissions().mode() & 0o777, 0o600);
    let (_, account) = kestrel(&cluster, &format!("balance 90 --key {}", key.display()));
    assert_eq!(account["account"]["state"], "closed");
}

#[tokio::test]
async fn the_operator_frees_a_member_that_has_used_up_its_clients_and_holds() {
    let cluster = launch(1).await;
    let bank = cluster.client(BANK).unwrap();
    let run = |words: &str| kestrel(&cluster, words);
    assert_eq!(run("member limits 1 --ranges-max 600 --holds-max 600 --weight 3").0, 0);
    let holds = (0..600).map(|id| {
        let transfer = Transfer::new(PAYER, AccountId(20), Amount(1));
        let hold = Hold { id: HoldId(id), transfer, lifetime_ms: HOLD_LIFETIME_MS_MAX };
        bank.submit(id, Seq(1), Operation::Hold(hold.into()))
    });
    assert!(
        join_all(holds).await.iter().all(|it| it.as_ref().unwrap().outcome == Outcome::Settled)
    );
    let hold = "hold reserve 900 --from 10 --to 20 --amount 1";
    assert_eq!(run(&format!("{hold} --client 7 --seq 2")).1["refusal"], "too_many_holds");

    assert_eq!(run("member retire-clients 1 --first 0 --last 999 --keep 7,300").0, 0);
    assert_eq!(run("member release-holds 1").0, 0);
    assert_eq!(run("member release-holds 1").1["refusal"], "unknown_hold");
    let member = &run("member show 1").1["member"];
    assert_eq!([&member["ranges"], &member["holds"], &member["limits"]["weight"]], [2, 0, 3]);
    assert_eq!(run(&format!("{hold} --client 8 --seq 2")).1["verdict"], "retired");

    assert_eq!(run("member suspend 1").0, 0);
    let (exit, held_up) = run(hold);
    assert!(exit == 5 && held_up["detail"].as_str().unwrap().contains("suspended"), "{held_up}");
    assert_eq!(run("member resume 1").0, 0);
    let again = format!("{hold} {}", numbers(&held_up));
    assert_eq!(run(&again).0, 0);
}

/// What a command fills in by itself must not change between the first time and the second.
#[tokio::test]
async fn a_command_that_is_repeated_under_the_number_it_printed_changes_nothing() {
    let cluster = launch(1).await;
    let run = |words: &str| {
        let (exit, json) = kestrel(&cluster, words);
        assert_eq!(exit, 0, "{words}: {json}");
        json
    };
    run("hold reserve 1 --from 10 --to 20 --amount 50");
    let commands = ["member add 9 --name Nine", "member keys add 9", "hold confirm 1"];
    let firsts = commands.map(run);
    run("hold reserve 1 --from 10 --to 20 --amount 7");
    for (words, first) in commands.iter().zip(firsts) {
        let again = run(&format!("{words} {}", numbers(&first)));
        assert_eq!(again["height"], first["height"], "{words}");
    }
    assert_eq!(run("member show 9")["member"]["keys"], serde_json::json!([1, 2]));
    assert_eq!(run("member show 1")["member"]["positions"][0]["held"], "7");
}

#[tokio::test]
async fn equal_transfers_at_one_moment_are_each_paid() {
    let cluster = launch(1).await;
    let pay = || assert_eq!(kestrel(&cluster, "transfer --from 10 --to 20 --amount 1").0, 0);
    thread::scope(|scope| (0..16).for_each(|_| drop(scope.spawn(pay))));
    assert_eq!(kestrel(&cluster, "balance 10").1["account"]["balance"], (FUNDS - 16).to_string());
}

/// While the first is on its way the ledger calls its number unused. An equal transfer that took it
/// would be one payment, of which both commands are told "settled".
#[tokio::test]
async fn a_client_number_is_used_again_unless_its_request_is_in_doubt() {
    // A request takes an hour, and the read that finds it a number takes no time.
    let slow = spec(1).set("execution.slowdown_ns=3600000000000");
    let cluster = Cluster::launch(slow).await.unwrap();
    let (only, pay) = (ReplicaId(0), "transfer --from 10 --to 20 --amount 1");
    let impatient = || Some(kestrel(&cluster, &format!("{pay} --deadline-ms 1000")));
    let doubtful = eventually(|| async { impatient().filter(|(exit, _)| *exit == 5) }).await;

    cluster.kill(only);
    cluster.set(only, "execution.slowdown_ns=0");
    cluster.start(only).unwrap();
    assert_eq!(kestrel(&cluster, pay).0, 1, "it may be a repeat");
    let [next, last] = [(); 2].map(|()| kestrel(&cluster, &format!("{pay} --reference another")).1);
    assert_eq!((&last["client"], last["verdict"].as_str()), (&next["client"], Some("settled")));
    assert_ne!(next["client"], doubtful.unwrap().1["client"]);
}

#[tokio::test]
async fn a_cluster_that_is_down_gives_unknown_and_the_reason() {
    let cluster = launch(1).await;
    cluster.ids().for_each(|id| cluster.kill(id));
    let pay = "transfer --from 10 --to 20 --amount 1 --deadline-ms 500";
    let (exit, json) = kestrel(&cluster, &format!("{pay} --client 1 --seq 1"));
    assert_eq!((exit, json["verdict"].as_str()), (5, Some("unknown")));
    assert!(
        json["detail"].as_str().unwrap().contains("no replica is serving; replica 0"),
        "{json}"
    );
    let (exit, json) = kestrel(&cluster, pay);
    assert!(exit == 1 && json["error"].as_str().unwrap().starts_with("nothing was sent"), "{json}");
}

/// These commands read the ledger before they send. Their first runs may have settled.
#[tokio::test]
async fn a_repeated_command_that_cannot_read_the_ledger_gives_unknown() {
    let cluster = launch(1).await;
    cluster.ids().for_each(|id| cluster.kill(id));
    for words in ["hold confirm 4", "member keys add 1"] {
        let (exit, json) =
            kestrel(&cluster, &format!("{words} --client 1 --seq 1 --deadline-ms 500"));
        assert_eq!((exit, json["verdict"].as_str()), (5, Some("unknown")), "{json}");
    }
}

#[tokio::test]
async fn no_output_passes_on_a_payers_terminal_escapes_or_formulas() {
    let cluster = launch(1).await;
    let reference = "\u{1b}[2J\u{9b}2J\u{7f}\u{202e};=1+1";
    let paid = kestrel(
        &cluster,
        &format!("transfer --from 10 --to 20 --amount 1 --reference {reference}"),
    )
    .1;
    let receipt = format!("receipt {}:{}", paid["height"].as_str().unwrap(), paid["index"]);
    for words in [
        "statement 20 --csv",
        "statement 20",
        "statement 20 --json",
        "feed --json",
        "feed",
        &receipt,
    ] {
        let output = Command::new(env!("CARGO_BIN_EXE_kestrel"))
            .args(words.split(' ').chain(["--as=2", "--deadline-ms=120000"]))
            .env("KESTREL_PROFILE", cluster.dir().join("cluster.toml"))
            .output();
        let text = String::from_utf8(output.unwrap().stdout).unwrap();
        assert!(text.contains("1+1"), "{words}: {text:?}");
        assert!(text.bytes().all(|byte| matches!(byte, b' '..=b'~' | b'\n')), "{words}: {text:?}");
        assert!(!words.contains("csv") || text.contains(";'=1+1"), "{text}");
    }
}

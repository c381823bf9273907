//! A command that is repeated under its number gets its first answer, and moves nothing.

use std::fs;

use futures_util::future::join_all;
use kestrel_lab::cluster::Cluster;
use kestrel_types::*;
use serde_json::{Value, json};

use crate::{
    BANK, PAYER,
    commands::{kestrel, numbers},
    launch, pay,
};

/// More than one request releases.
const HOLDS: u64 = 600;

async fn reserve_many(cluster: &Cluster) {
    let bank = cluster.client(BANK).unwrap();
    let holds = (1..=HOLDS).map(|id| {
        let transfer = Transfer::new(PAYER, AccountId(20), Amount(1));
        let hold = Hold { id: HoldId(id), transfer, lifetime_ms: HOLD_LIFETIME_MS_MAX };
        bank.submit(1, Seq(id), Operation::Hold(hold.into()))
    });
    assert!(join_all(holds).await.into_iter().all(|it| it.unwrap().outcome == Outcome::Settled));
}

fn repeat(cluster: &Cluster, words: &str, first: &Value) -> (i32, Value) {
    kestrel(cluster, &format!("{words} {}", numbers(first)))
}

#[tokio::test]
async fn a_repeated_release_spares_the_holds_that_were_made_since() {
    let cluster = launch(1).await;
    reserve_many(&cluster).await;
    let release = "member release-holds 1";
    let first = kestrel(&cluster, release);
    assert_eq!(first.0, 0);
    assert_eq!(kestrel(&cluster, "hold reserve 1 --from 10 --to 20 --amount 5").0, 0);

    let again = repeat(&cluster, release, &first.1);
    assert_eq!(kestrel(&cluster, "member show 1").1["member"]["holds"], 1);
    assert_eq!(again, first);
}

#[tokio::test]
async fn a_repeat_finishes_a_release_that_was_cut_short_and_reports_under_its_own_number() {
    let cluster = launch(1).await;
    reserve_many(&cluster).await;
    let release = Admin::ReleaseHolds { member: BANK, lasting_until: Timestamp(0) };
    let operator = cluster.client(MemberId::OPERATOR).unwrap();
    let begun = operator.submit(7, Seq(1), Operation::Admin(release.into())).await.unwrap();

    let (exit, json) = kestrel(&cluster, "member release-holds 1 --client 7 --seq 1");
    assert_eq!((exit, &json["client"], &json["seq"]), (0, &json!("7"), &json!("1")));
    assert_eq!(json["height"], begun.place.height.to_string());
    assert_eq!(kestrel(&cluster, "member show 1").1["member"]["holds"], 0);
}

#[tokio::test]
async fn a_retirement_of_several_spans_prints_the_number_that_repeats_it() {
    let cluster = launch(1).await;
    for words in [
        "member retire-clients 1 --first 0 --last 9 --keep 5",
        "member retire-clients 1 --first 0 --last 99 --keep 5,50",
    ] {
        let first = kestrel(&cluster, words);
        assert_eq!(first.0, 0);
        assert_eq!(repeat(&cluster, words, &first.1), first);
    }
}

#[tokio::test]
async fn a_repeated_addition_of_a_key_makes_no_second_secret() {
    let cluster = launch(1).await;
    let add = "member keys add 1";
    let first = kestrel(&cluster, add);
    assert_eq!(repeat(&cluster, add, &first.1), first);

    // The operator hands the key to its member, and deletes it.
    let file = first.1["key_file"].as_str().unwrap();
    fs::remove_file(file).unwrap();
    let (exit, again) = repeat(&cluster, add, &first.1);
    assert_eq!((exit, &again["height"]), (0, &first.1["height"]), "{again}");
    assert!(again["key_file"].is_null() && !fs::exists(file).unwrap());
    assert_eq!(repeat(&cluster, "member keys add 2", &first.1).1["verdict"], "conflict");

    let forbidden = "member keys add 1 --as 1";
    let refused = kestrel(&cluster, forbidden);
    assert_eq!(refused.0, 3);
    assert_eq!(repeat(&cluster, forbidden, &refused.1), refused);
}

#[tokio::test]
async fn the_operator_cannot_retire_the_client_numbers_of_later_steps() {
    let cluster = launch(1).await;
    let retire = format!("member retire-clients 0 --first {} --last {}", 1u64 << 52, u64::MAX);
    assert_eq!(kestrel(&cluster, &retire).0, 1);
    assert_eq!(kestrel(&cluster, "member add 9 --name Nine").0, 0);
}

/// Confirms part of a hold, makes another of that id, and confirms all of it under the same number.
async fn confirm_a_new_hold_under_an_old_number() -> (i32, Value) {
    let cluster = launch(1).await;
    let confirm = "hold confirm 7 --client 1 --seq 1";
    let reserve = |amount| format!("hold reserve 7 --from 10 --to 20 --amount {amount}");
    for words in [reserve(800), format!("{confirm} --amount 5"), reserve(900)] {
        assert_eq!(kestrel(&cluster, &words).0, 0);
    }
    kestrel(&cluster, confirm)
}

#[tokio::test]
async fn a_confirmation_under_a_used_number_says_that_the_open_hold_is_unpaid() {
    let (_, json) = confirm_a_new_hold_under_an_old_number().await;
    let note = json["note"].as_str().unwrap();
    assert!(note.contains("confirm 5 from 10 to 20") && note.contains("open for 900"), "{note}");
}

#[tokio::test]
async fn a_confirmation_of_a_new_hold_under_a_used_number_is_a_conflict() {
    let (exit, _) = confirm_a_new_hold_under_an_old_number().await;
    assert_eq!(exit, 4, "W8: it is told that the old confirmation settled");
}

/// Other requests, and other holds of the same id, lie between each hold and its confirmation.
#[tokio::test]
async fn all_of_a_hold_is_a_repeat_of_just_those_confirmations_that_paid_all_of_theirs() {
    let cluster = launch(1).await;
    let (bank, whole) = (cluster.client(BANK).unwrap(), "hold confirm 7");
    let reserve =
        |it| kestrel(&cluster, &format!("hold reserve 7 --from 10 --to 20 --amount {it}")).0;
    let mut firsts = Vec::new();
    for (client, held, confirm) in
        [(1, 5, whole), (2, 8, "hold confirm 7 --amount 5"), (3, 9, whole)]
    {
        assert_eq!((reserve(held), reserve(5)), (0, 3));
        for seq in 1..20 {
            _ = bank.submit(client, Seq(seq), pay(1)).await.unwrap();
        }
        firsts.push((confirm, kestrel(&cluster, confirm).1));
    }
    for has_later_hold in [false, true] {
        assert!(!has_later_hold || reserve(5) == 0);
        for (confirm, first) in &firsts {
            let (exit, again) = repeat(&cluster, confirm, first);
            assert_eq!((exit, &again["height"]), (0, &first["height"]), "{again}");
            let is_warned = again["note"].as_str().is_some_and(|it| it.contains("is unpaid"));
            assert_eq!(is_warned, has_later_hold, "{again}");
            assert_eq!(repeat(&cluster, whole, first).0, if *confirm == whole { 0 } else { 4 });
        }
    }
    assert_eq!(kestrel(&cluster, "hold show 7").1["amount"], "5");
}

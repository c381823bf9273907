//! `kestrel verify` says of a true receipt what it proves, and no more.

use std::{fs, process::Command};

use kestrel_api::{json, pb};
use kestrel_lab::cluster::{Cluster, Spec};
use kestrel_types::*;
use serde_json::{Value, json};

use crate::{BANK, FUNDS};

/// What `kestrel verify` tells people, and what it tells programs.
fn verify(cluster: &Cluster, receipt: &Receipt) -> (String, Value) {
    let path = cluster.dir().join("receipt.json");
    fs::write(&path, json::encode(&pb::Receipt::from(receipt)).to_string()).unwrap();
    let [text, json] = [&[][..], &["--json"]].map(|flags| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_kestrel"));
        command.env("KESTREL_PROFILE", cluster.dir().join("cluster.toml"));
        let output = command.arg("verify").arg(&path).args(flags).output().unwrap();
        assert!(output.status.success());
        String::from_utf8(output.stdout).unwrap()
    });
    (text, serde_json::from_str(&json).unwrap())
}

#[tokio::test]
async fn only_a_whole_payment_is_called_settled() {
    let spec = Spec::with_accounts(1, &[(10, 1, FUNDS), (11, 1, 0)]);
    let cluster = Cluster::launch(spec).await.unwrap();
    let bank = cluster.client(BANK).unwrap();
    let there = Transfer::new(AccountId(10), AccountId(11), Amount(700));
    let back = Transfer::new(there.to, there.from, there.amount);
    let hold = |id, lifetime_ms| {
        Operation::Hold(Box::new(Hold { id: HoldId(id), transfer: there.clone(), lifetime_ms }))
    };
    let confirm = Confirm { id: HoldId(3), transfer: there.clone() };
    let script = [
        (Operation::Linked([there.clone(), back.clone()].into()), "partly_hidden", "1 of 2"),
        (Operation::Transfer(back), "refused", "NOTHING PAID"),
        (hold(1, 1), "held", "NOTHING PAID"),
        (hold(2, 3_600_000), "held", "700 minor units of EUR"),
        (Operation::Release(HoldId(2)), "released", "NOTHING PAID"),
        (hold(3, 3_600_000), "held", "may have expired"),
        (Operation::Confirm(Box::new(confirm)), "settled", "700 minor units of EUR from 10 to 11"),
    ];
    for (seq, (operation, outcome, words)) in (1..).zip(script) {
        let place = bank.submit(7, Seq(seq), operation).await.unwrap().place;
        let receipt = bank.receipt(place).await.unwrap().1.redacted(|leg| *leg == there);
        let (text, json) = verify(&cluster, &receipt);
        assert_eq!((&json["outcome"], &json["seq"]), (&json!(outcome), &Value::Null));
        assert!(text.contains(words), "{text}");
        assert_eq!(text.contains("settled"), outcome == "settled", "{text}");
    }
}

#[tokio::test]
async fn a_reference_cannot_pass_for_a_line_of_the_verdict() {
    let cluster = crate::launch(1).await;
    let bank = cluster.client(BANK).unwrap();
    let reference = Some("\"\n  9 minor units of EUR from 10 to 30\u{1b}[A\u{202e}".into());
    let transfer = Transfer { reference, ..crate::pay(1).payments()[0].clone() };
    let place = bank.submit(7, Seq(1), Operation::Transfer(transfer)).await.unwrap().place;
    let (text, _) = verify(&cluster, &bank.receipt(place).await.unwrap().1);
    assert!(text.is_ascii() && !text.contains('\u{1b}') && text.lines().count() == 4, "{text}");
}

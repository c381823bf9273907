//! `kestrel --json` writes each answer just as the HTTP API does.

use std::process::Command;

use kestrel_lab::cluster::Cluster;
use serde_json::{Value, json};

use crate::{caller::Caller, launch};

const PAID: &str = "97ed4827-7b6f-4491-a06f-b548d5a7512d";
const OFFERED: &str = "0b1c0c2e-53a4-4f0e-9d57-6a1f1f0a7c11";

/// Each line that the command writes.
fn lines(cluster: &Cluster, words: &str) -> Vec<Value> {
    let output = Command::new(env!("CARGO_BIN_EXE_kestrel"))
        .args(words.split(' ').chain(["--json", "--deadline-ms=120000"]))
        .env("KESTREL_PROFILE", cluster.dir().join("cluster.toml"))
        .env("XDG_STATE_HOME", cluster.dir())
        .env_remove("KESTREL_KEY_FILE")
        .output()
        .unwrap();
    assert!(matches!(output.status.code(), Some(0 | 3 | 4)), "{words}: {output:?}");
    serde_json::Deserializer::from_slice(&output.stdout).into_iter().map(Result::unwrap).collect()
}

fn kestrel(cluster: &Cluster, words: &str) -> Value {
    lines(cluster, words).remove(0)
}

/// Takes these fields, which must be there, out of an object.
fn without(mut object: Value, fields: &[&str]) -> Value {
    for field in fields {
        assert!(object.as_object_mut().unwrap().remove(*field).is_some(), "no {field}: {object}");
    }
    object
}

#[tokio::test]
async fn a_payment_is_answered_as_over_http() {
    let cluster = launch(1).await;
    let bank = Caller::new(&cluster, 0, 1);
    let numbers = ["client", "seq", "timeline"];
    for (seq, amount, verdict) in [(1, 5, "settled"), (2, 5000, "refused"), (1, 6, "conflict")] {
        let words = format!("transfer --from 10 --to 20 --amount {amount} --client 1 --seq {seq}");
        let shown = without(kestrel(&cluster, &words), &numbers);
        let shown = without(shown, if verdict == "conflict" { &["detail"] } else { &[] });
        assert_eq!(shown["verdict"], verdict);
        assert_eq!(shown, bank.pay(seq, 10, 20, amount).await);
    }
    // A reader that keeps numbers as doubles would round this one, and repeat the payment as another client.
    let client = ((1u64 << 53) + 1).to_string();
    let words = format!("transfer --from 10 --to 20 --amount 1 --client {client} --seq 1");
    assert_eq!(kestrel(&cluster, &words)["client"], client);
}

#[tokio::test]
async fn each_read_is_answered_as_over_http() {
    let cluster = launch(1).await;
    for words in [
        "transfer --from 10 --to 20 --amount 5000 --client 7 --seq 1",
        &format!("transfer --from 10 --to 20 --amount 5 --reference rent --id {PAID}"),
        &format!("offer make --from 10 --to 20 --amount 3 --lifetime-ms 3600000 --id {OFFERED}"),
        "hold reserve 1 --from 10 --to 20 --amount 9 --lifetime-ms 3600000 --reference deposit",
        "account issue 20 --amount 50 --client 7 --seq 1",
        "member cap 1 --limit 900",
    ] {
        kestrel(&cluster, words);
    }
    let get = async |member, path: &str| {
        Caller::new(&cluster, 0, member).get(&format!("/v1/{path}")).await.ok()
    };

    // The ledger may make a block between two reads, and a hold's expiry is an estimate.
    for (words, member, path, varying) in [
        ("balance 10", 1, "accounts/10", &["height"][..]),
        ("statement 20", 2, "accounts/20/statement", &["height"]),
        ("statement 20 --limit 1", 2, "accounts/20/statement?limit=1", &["height"]),
        ("member show 1", 1, "member", &["height"]),
        ("hold show 1", 1, "holds/1", &["height", "expires_us"]),
        ("request --client 7 --seq 1", 1, "clients/7/requests/1", &["height"]),
        ("request --client 7 --seq 2", 1, "clients/7/requests/2", &["height"]),
        (&format!("payment {PAID}"), 0, &format!("payments?payment_id={PAID}"), &["height"]),
        (&format!("payment {OFFERED}"), 2, &format!("payments?payment_id={OFFERED}"), &["height"]),
    ] {
        let shown = kestrel(&cluster, &format!("{words} --as {member}"));
        let shown = without(shown, if words.starts_with("request") { &["member"] } else { &[] });
        assert_eq!(without(shown, varying), without(get(member, path).await, varying), "{words}");
    }

    for (words, member, path, field, varying) in [
        ("account list", 1, "accounts", "accounts", &[][..]),
        ("hold list", 1, "holds", "holds", &["expires_us"]),
        ("offer list", 2, "offers", "offers", &["expires_us"]),
        ("member list", 0, "operator/members", "members", &[]),
    ] {
        let mut shown = lines(&cluster, &format!("{words} --as {member}"));
        let items = get(member, path).await[field].as_array().unwrap().clone();
        assert_eq!(shown.pop(), Some(json!({ "complete": true, "count": items.len() })));
        let [shown, items] = [shown, items]
            .map(|items| Vec::from_iter(items.into_iter().map(|item| without(item, varying))));
        assert!(shown == items && !items.is_empty(), "{words}: {shown:?}\n{items:?}");
    }

    for (member, filled) in [(1, "entries"), (2, "events")] {
        let shown = without(kestrel(&cluster, &format!("feed --as {member}")), &["more"]);
        assert!(shown["next"]["height"].is_string() && shown[filled][0].is_object(), "{shown}");
        let page = get(member, "feed?cursor.height=1&cursor.index=0").await;
        assert_eq!(without(shown, &["next"]), without(page, &["next"]));
    }
}

//! Signing keys, roles and orders, through the command line and the client.

use std::{fs, time::Duration};

use anyhow::Result;
use kestrel_client::{Client, Error, Freshness, Obstacle, Options};
use kestrel_lab::cluster::{Cluster, Spec, eventually};
use kestrel_types::{
    Admin, Height, KeyId, MemberId, MemberKey, Operation, Outcome, Policy, ReplicaId, Request, Seq,
};
use serde_json::Value;

use crate::{
    PAYEE, client, kestrel, kestrel_json, one_cent, received, sh, spec, status_says, text,
};

const PAY: &str = "transfer --from 10 --to 20 --amount 1";
const POLICY: Policy = Policy { requires_signatures: true, approvals: 2 };

async fn launch(replicas: usize) -> Result<Cluster> {
    Cluster::launch(Spec { policy: POLICY, ..spec(replicas) }).await
}

fn run(cluster: &Cluster, command: &str) -> Result<Value> {
    kestrel_json(&cluster.dir(), &format!("{command} --profile cluster.toml"))
}

#[track_caller]
fn assert_fails(cluster: &Cluster, command: &str, words: &str) {
    let output = kestrel(&cluster.dir(), &format!("{command} --profile cluster.toml")).unwrap();
    assert!(
        !output.status.success() && text(&output).contains(words),
        "{command}: {}",
        text(&output)
    );
}

fn approve(cluster: &Cluster, file: &str, approver: u8) -> Result<Value> {
    run(cluster, &format!("order approve {file} --key approvers/approver-{approver}.key"))
}

/// Proposes a command, has two approvers sign it, and submits it.
fn order(cluster: &Cluster, command: &str) -> Result<Value> {
    _ = fs::remove_file(cluster.dir().join("order.json"));
    run(cluster, &format!("{command} --propose order.json"))?;
    approve(cluster, "order.json", 1)?;
    approve(cluster, "order.json", 2)?;
    run(cluster, "order submit order.json")
}

fn registration(cluster: &Cluster, member: u64, id: u32, file: &str) -> Result<String> {
    let made = kestrel_json(&cluster.dir(), &format!("key new {member} --id {id} --out {file}"))?;
    Ok(made["registration"].as_str().expect("it is text").into())
}

#[tokio::test(flavor = "multi_thread")]
async fn money_is_issued_once_and_only_by_the_very_order_that_two_approvers_signed() -> Result<()> {
    let cluster = launch(1).await?;
    assert_fails(&cluster, "account issue 20 --amount 5000", "takes 2 approvals");
    let operator = cluster.client(MemberId::OPERATOR)?;
    let issue = Admin::Issue { account: PAYEE, amount: kestrel_types::Amount(1) };
    let alone = operator.submit(1, Seq(1), Operation::Admin(issue.into())).await;
    assert!(matches!(alone, Err(Error::Forbidden(_))), "{alone:?}");

    run(
        &cluster,
        "account issue 20 --amount 5000 --reference in --propose a.json --key keys/daily.key",
    )?;
    let shown = text(&kestrel(&cluster.dir(), "order show a.json")?);
    assert!(shown.contains("CREATE MONEY: 5,000 minor units in account 20."), "{shown}");
    fs::copy(cluster.dir().join("a.json"), cluster.dir().join("b.json"))?;
    approve(&cluster, "a.json", 1)?;
    approve(&cluster, "a.json", 1)?;
    run(&cluster, "order approve a.json --key keys/operator.key")?;
    assert_fails(&cluster, "order submit a.json a.json", "1 of 2 approvals");
    approve(&cluster, "b.json", 3)?;
    let raised = fs::read_to_string(cluster.dir().join("b.json"))?.replace("\"5000\"", "\"9000\"");
    fs::write(cluster.dir().join("c.json"), raised)?;
    approve(&cluster, "c.json", 2)?;
    assert_fails(&cluster, "order submit c.json", "1 of 2 approvals");
    assert_fails(&cluster, "order submit a.json c.json", "another order");

    let settled = run(&cluster, "order submit a.json b.json --key keys/daily.key")?;
    assert_eq!(run(&cluster, "order submit a.json b.json")?, settled);
    assert_eq!(received(&cluster, ReplicaId(0)).await?, 5000);
    let height = Height(settled["height"].as_str().expect("it has a place").parse()?);
    let batch = operator.log(height, Some(height)).await?.blocks[0].batches[0].clone();
    assert_eq!((batch.key, batch.approvers), (KeyId(2), vec![KeyId(4), KeyId(6)]));

    order(&cluster, "member keys revoke 0 6")?;
    assert!(order(&cluster, "member keys revoke 0 5").is_err(), "two approvers must stay");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_funding_that_is_proposed_and_approved_twice_is_applied_once() -> Result<()> {
    let cluster = launch(1).await?;
    assert_fails(&cluster, "account issue 20 --amount 500 --propose a.json", "--reference");
    for file in ["a.json", "b.json"] {
        approved(&cluster, "account issue 20 --amount 500 --reference RTGS-1", file)?;
    }
    let (first, second) =
        (run(&cluster, "order submit a.json")?, run(&cluster, "order submit b.json")?);
    assert_eq!((&second["verdict"], &second["height"]), (&first["verdict"], &first["height"]));
    assert!(first["note"].is_null() && second["note"].to_string().contains("already decided"));
    assert!(order(&cluster, "account issue 20 --amount 501 --reference RTGS-1").is_err());
    order(&cluster, "account issue 20 --amount 500 --reference RTGS-2")?;
    assert_eq!(received(&cluster, ReplicaId(0)).await?, 1000);
    Ok(())
}

/// Proposes a command and has it approved. Returns the client number of the order.
fn approved(cluster: &Cluster, command: &str, file: &str) -> Result<u64> {
    run(cluster, &format!("{command} --propose {file}"))?;
    approve(cluster, file, 1)?;
    Ok(approve(cluster, file, 2)?["client"].as_str().expect("it is text").parse()?)
}

#[tokio::test(flavor = "multi_thread")]
async fn an_order_that_admits_a_newcomer_gives_it_no_key_of_another_member() -> Result<()> {
    let cluster = launch(1).await?;
    let joiner = registration(&cluster, 1, 1000, "joiner.key")?;
    let admit = format!("member add 1 --name Joiner --registration {joiner}");
    approved(&cluster, &admit, "taken.json")?;
    for _ in 0..2 {
        assert_fails(&cluster, "order submit taken.json", "member_exists");
    }

    // A daily key uses the first command's number, so that only the second is left.
    let client = approved(&cluster, &admit, "cut.json")?;
    run(&cluster, &format!("account unfreeze 10 --key keys/daily.key --client {client} --seq 1"))?;
    assert_fails(&cluster, "order submit cut.json --json", "conflict");
    let second = run(&cluster, &format!("request --as 0 --client {client} --seq 2"));
    assert!(format!("{second:?}").contains("order_stopped"), "{second:?}");

    let member = cluster.client(MemberId(1))?.member(MemberId(1), Freshness::Linearizable).await?;
    assert_eq!(member.value.keys, [KeyId(1)]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_key_can_withdraw_one_order_and_cannot_bar_them_all() -> Result<()> {
    let cluster = launch(1).await?;
    let all = Admin::RetireClients { member: MemberId::OPERATOR, first: 2, last: u64::MAX };
    let thief = cluster.client(MemberId::OPERATOR)?;
    let barred = thief.submit(1, Seq(1), Operation::Admin(all.into())).await;
    assert!(matches!(barred, Err(Error::Forbidden(_))), "{barred:?}");

    let client =
        approved(&cluster, "account issue 20 --amount 5 --reference in-1", "regretted.json")?;
    run(&cluster, &format!("member retire-clients 0 --first {client} --last {client}"))?;
    assert_fails(&cluster, "order submit regretted.json", "retired");
    order(&cluster, "account issue 20 --amount 7 --reference in-2")?;
    assert_eq!(received(&cluster, ReplicaId(0)).await?, 7);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operators_key_revokes_itself_without_an_order_unless_it_is_needed() -> Result<()> {
    let cluster = launch(1).await?;
    run(&cluster, "member keys revoke 0 2 --key keys/daily.key")?;
    run(&cluster, "member keys revoke 0 6 --key approvers/approver-3.key")?;
    for needed in ["5 --key approvers/approver-2.key", "1"] {
        assert_fails(&cluster, &format!("member keys revoke 0 {needed}"), "last_operator_key");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_rotates_its_first_key_after_it_was_given_one_of_another_thousand() -> Result<()> {
    let cluster = launch(1).await?;
    let spare = registration(&cluster, 1, 1000, "spare.key")?;
    order(&cluster, &format!("member keys add 1 --registration {spare}"))?;
    for (old, new) in [("keys/member-1.key", 2), ("spare.key", 1001)] {
        run(&cluster, &format!("member keys add 1 --key {old} --out {new}.key"))?;
        let key = fs::read_to_string(cluster.dir().join(format!("{new}.key")))?;
        assert_eq!(key.trim().parse::<MemberKey>()?.identity.key, KeyId(new));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn each_role_does_its_own_work_and_no_other() -> Result<()> {
    let cluster = launch(1).await?;
    run(&cluster, "balance 10 --key keys/auditor.key")?;
    assert_fails(&cluster, "account freeze 10 --key keys/auditor.key", "role `read`");
    run(&cluster, "account open 40 --owner 1 --key keys/daily.key")?;
    run(&cluster, "account freeze 40 --key keys/daily.key")?;
    assert_fails(&cluster, "member keys revoke 1 1 --key keys/daily.key", "role `daily`");
    assert_fails(&cluster, "account freeze 10 --key approvers/approver-1.key", "role `approver`");
    assert_fails(&cluster, "member keys add 1 --out taken.key", "takes 2 approvals");

    assert_fails(&cluster, "member suspend 1 --propose order.json", "needs no order");

    run(&cluster, "member keys add 1 --as 1 --role read --out reader.key")?;
    run(&cluster, "member keys add 1 --as 1 --role daily --out payer.key")?;
    run(&cluster, "balance 10 --key reader.key")?;
    assert_fails(&cluster, &format!("{PAY} --key reader.key"), "role `read`");
    run(&cluster, &format!("{PAY} --key payer.key"))?;
    assert_fails(&cluster, "member keys add 1 --key payer.key --out more.key", "role `daily`");
    assert_fails(&cluster, "member keys revoke 0 2 --as 1", "not_operator");

    let joiner = registration(&cluster, 5, 1, "joiner.key")?;
    order(&cluster, &format!("member add 5 --name Joiner --registration {joiner}"))?;
    run(&cluster, "member keys add 5 --key joiner.key --out second.key")?;
    run(&cluster, "member keys revoke 5 1 --key second.key")?;
    assert_fails(&cluster, "member show 5 --key joiner.key", "revoked");

    let archiver = fs::read_to_string(cluster.dir().join("keys/archiver.key"))?.trim().parse()?;
    let archiver = Client::new(cluster.profile(), archiver, Options::default())?;
    let parent = archiver.header(Some(Height(2))).await?.0.parent;
    assert_eq!(archiver.set_floor(Height(2), parent).await?, Outcome::Settled);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_bearer_key_that_a_gateway_sees_reads_and_cannot_pay() -> Result<()> {
    let cluster = launch(1).await?;
    let key = cluster.key(MemberId(1))?;
    let direct = cluster.direct(ReplicaId(0), &key)?;
    direct.balance(PAYEE, None).await?;
    let unsigned = direct.submit(7, &[Request { seq: Seq(1), operation: one_cent() }]).await;
    assert!(unsigned.unwrap_err().message().contains("must sign"));

    let signer = MemberKey::signing(key.identity, [1; 32]).signer;
    let thief = Client::new(cluster.profile(), MemberKey { signer, ..key }, Options::default())?;
    let forged = thief.submit(7, Seq(1), one_cent()).await;
    assert!(matches!(forged, Err(Error::Unauthenticated(_))), "{forged:?}");
    status_says(&cluster, "bad_signature").await;
    let log = cluster.client(MemberId::OPERATOR)?.log(Height(1), None).await?;
    assert_eq!(log.blocks, [], "nothing of it is ordered");
    assert_eq!(client(&cluster)?.submit(7, Seq(1), one_cent()).await?.outcome, Outcome::Settled);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_that_was_held_back_expires_and_a_client_that_still_waits_signs_it_again()
-> Result<()> {
    let cluster = launch(1).await?;
    let brief = |deadline| Options {
        deadline,
        signature_lifetime: Duration::from_secs(2),
        ..Options::default()
    };
    let patient = cluster.client_at(0, MemberId(1), brief(kestrel_lab::cluster::TIMEOUT))?;
    let hasty = cluster.client_at(0, MemberId(1), brief(Duration::from_secs(5)))?;
    patient.ready().await?;
    hasty.ready().await?;
    cluster.pause(ReplicaId(0));
    let waiting = patient.submit(7, Seq(1), one_cent());
    let given_up = hasty.submit(8, Seq(1), one_cent()).await;
    assert!(matches!(given_up, Err(Error::Unknown(it)) if it.obstacle != Obstacle::Recovered));
    cluster.resume(ReplicaId(0));
    assert_eq!(waiting.await?.outcome, Outcome::Settled);
    assert_eq!(patient.status(8, Seq(1), Freshness::Linearizable).await?, None);
    assert_eq!(received(&cluster, ReplicaId(0)).await?, 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_of_bearer_keys_goes_on_until_its_operator_requires_signatures() -> Result<()> {
    let cluster = crate::launch(1).await?;
    status_says(&cluster, "Signatures are not required").await;
    assert_fails(&cluster, "policy require-signatures --approvals 0", "invalid_policy");
    assert_fails(&cluster, "member keys add 1 --as 1 --signing --out own.key", "not_operator");
    let members = registration(&cluster, 1, 2, "member.key")?;
    run(&cluster, &format!("member keys add 1 --registration {members}"))?;
    run(&cluster, "member keys add 0 --signing --out operator.key")?;
    run(&cluster, PAY)?;
    run(&cluster, &format!("{PAY} --key member.key"))?;

    let require = "policy require-signatures --approvals 1 --key operator.key";
    assert_fails(&cluster, require, "invalid_policy");
    run(&cluster, "member keys add 0 --role approver --out approver.key")?;
    run(&cluster, require)?;
    status_says(&cluster, "Signatures are required, and an order needs 1").await;
    assert_fails(&cluster, PAY, "requires a signing key");
    run(&cluster, "balance 10")?;
    run(&cluster, &format!("{PAY} --key member.key"))?;
    assert_eq!(received(&cluster, ReplicaId(0)).await?, 3);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_takes_an_order_keeps_the_approvers_and_voids_their_old_orders() -> Result<()> {
    let cluster = launch(1).await?;
    run(&cluster, "backup --out older")?;
    run(&cluster, PAY)?;
    run(&cluster, "backup --out copy")?;
    order(&cluster, "account issue 20 --amount 100 --reference in-1")?;
    cluster.kill(ReplicaId(0));

    let at = cluster.addresses(ReplicaId(0));
    let ports = [at.peers, at.clients, at.admin].map(|it| it.port().to_string()).join(",");
    let restore = |backup| format!("restore {backup} --dir new --replicas 1 --ports {ports}");
    assert_fails(&cluster, &restore("copy"), "takes an order");
    run(&cluster, &restore("copy --propose restore.json"))?;
    approve(&cluster, "restore.json", 1)?;
    assert_fails(&cluster, &restore("copy --order restore.json"), "1 of 2 approvals");
    approve(&cluster, "restore.json", 2)?;
    assert_fails(
        &cluster,
        &restore("older --order restore.json"),
        "not for a restore of this backup",
    );
    run(&cluster, &restore("copy --order restore.json"))?;
    sh(&cluster.dir(), "rm -r replica-0 && cp -r new/. .")?;
    cluster.start(ReplicaId(0))?;
    kestrel_json(&cluster.dir(), "bootstrap --dir new")?;
    assert!(
        text(&kestrel(&cluster.dir(), "open --dir . --order restore.json")?)
            .contains("does not let")
    );
    kestrel_json(&cluster.dir(), "open --dir . --propose open.json")?;
    approve(&cluster, "open.json", 2)?;
    approve(&cluster, "open.json", 3)?;
    kestrel_json(&cluster.dir(), "open --dir . --order open.json")?;

    assert_fails(&cluster, "order submit order.json", "another cluster");
    assert_fails(&cluster, "account issue 20 --amount 100", "takes 2 approvals");
    order(&cluster, "account issue 20 --amount 10 --reference in-2")?;
    run(&cluster, PAY)?;
    assert_eq!(received(&cluster, ReplicaId(0)).await?, 12);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_takes_the_present_approvers_order_and_no_replicas_key() -> Result<()> {
    let cluster = launch(3).await?;
    let (dir, revoked) = (cluster.dir(), cluster.dir().join("approvers/approver-3.key"));
    let revoked = fs::read_to_string(revoked)?.trim().parse::<MemberKey>()?.public_key().unwrap();
    order(&cluster, "member keys revoke 0 6")?;
    run(&cluster, PAY)?;
    for id in cluster.ids() {
        let known = || fs::read_to_string(cluster.replica_dir(id).join("approvers.toml")).ok();
        let renewed =
            eventually(|| async { known().filter(|it| !it.contains(&revoked.to_string())) });
        renewed.await.expect("the replica forgets the approver");
    }
    assert_eq!(received(&cluster, ReplicaId(0)).await?, 1);
    cluster.ids().for_each(|id| cluster.kill(id));
    sh(&dir, "rm -r replica-[12]/data && mkdir desk && cp -r cluster.toml keys desk")?;
    cluster.start_all()?;
    status_says(&cluster, "kestrel recover").await;
    for id in cluster.ids() {
        eventually(|| cluster.status(id)).await.expect("it starts");
    }

    let says = |command: &str, words: &str| {
        let said = text(&kestrel(&dir, command).unwrap());
        assert!(said.contains(words), "{command}: {said}");
    };
    sh(&dir, "mkdir thief && cp -r cluster.toml replica-? thief && rm thief/*/approvers.toml")?;
    says("recover --dir thief", "takes an order");
    says("open --dir thief", "takes an order");
    kestrel_json(&dir, "recover --dir desk --propose recover.json")?;
    approve(&cluster, "recover.json", 1)?;
    approve(&cluster, "recover.json", 3)?;
    says("recover --dir desk --order recover.json", "1 of 2 approvals");
    approve(&cluster, "recover.json", 2)?;
    says("recover --dir desk --order recover.json --key keys/daily.key", "does not let this key");

    let shown = kestrel(&dir, "recover --dir desk --order recover.json --json")?;
    let height = &serde_json::from_slice::<Value>(&shown.stdout)?["continue_from"];
    let recover = "recover --dir desk --key keys/operator.key --order recover.json";
    let advised = format!("{recover} --continue-from {height}");
    says(recover, &format!("kestrel {advised}"));
    kestrel_json(&dir, &advised)?;
    says(
        "recover --dir desk --order recover.json",
        "`kestrel open --dir desk --order recover.json`",
    );
    kestrel_json(&dir, "open --dir desk --order recover.json")?;
    sh(&dir, "cp desk/cluster.toml .")?;
    run(&cluster, PAY)?;
    assert_eq!(received(&cluster, ReplicaId(2)).await?, 2);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_runs_on_keys_that_init_never_saw_and_its_receipts_name_their_signers()
-> Result<()> {
    let cluster = Cluster::init(spec(1))?;
    let (dir, at) = (cluster.dir(), cluster.addresses(ReplicaId(0)));
    let ports = [at.peers, at.clients, at.admin].map(|it| it.port().to_string()).join(",");
    let voter = kestrel_json(&dir, "key new-replica --out own.key")?;
    let (voter, approver) =
        (voter["public_key"].as_str().unwrap(), registration(&cluster, 0, 7, "mine.key")?);
    fs::write(dir.join("a.csv"), "account,member,balance\n10,1,5\n20,2,0\n")?;
    let init = format!(
        "init --dir new --genesis a.csv --no-total --replicas 1 --ports {ports} --replica-keys {voter}"
    );
    assert!(kestrel_json(&dir, &format!("{init} --approver {approver}")).is_err(), "it takes two");
    kestrel_json(&dir, &format!("{init} --approver {approver} --approvals 1"))?;
    assert!(!dir.join("new/replica-0/signing.key").exists() && !dir.join("new/approvers").exists());
    sh(&dir, "rm -r replica-0 && cp -r new/. . && mv own.key replica-0/signing.key")?;
    cluster.start(ReplicaId(0))?;
    kestrel_json(&dir, "bootstrap --dir .")?;

    run(&cluster, "account issue 20 --amount 3 --reference in-3 --propose order.json")?;
    run(&cluster, "order approve order.json --key mine.key")?;
    let signed_by = |answer: Value| {
        let receipt = run(
            &cluster,
            &format!("receipt {}:{} --as 2", answer["height"].as_str().unwrap(), answer["index"]),
        )?;
        fs::write(dir.join("receipt.json"), receipt.to_string())?;
        anyhow::Ok(run(&cluster, "verify receipt.json")?["signed_by"].clone())
    };
    let issuer = signed_by(run(&cluster, "order submit order.json")?)?;
    assert_eq!(issuer["approvers"], serde_json::json!([7]));
    let payer = kestrel_json(&dir, "key show keys/member-1.key")?;
    assert_eq!(signed_by(run(&cluster, PAY)?)?["public_key"], payer["public_key"]);
    let demand = |key: &Value| {
        format!("verify receipt.json --signed-by {}", key["public_key"].as_str().unwrap())
    };
    run(&cluster, &demand(&payer))?;
    assert_fails(&cluster, &demand(&issuer), "NOT VALID");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_observer_is_admitted_and_shut_out_only_by_an_approved_order() -> Result<()> {
    let cluster = launch(1).await?;
    let is_listed = || {
        fs::read_to_string(cluster.dir().join("cluster.toml")).map(|it| it.contains("[[observer]]"))
    };
    for (command, adds) in [("observer add", true), ("observer remove 7", false)] {
        assert_fails(&cluster, command, "takes 2 approvals");
        order(&cluster, command)?;
        let shown = text(&kestrel(&cluster.dir(), "order show order.json")?);
        assert_eq!(shown.contains("READ THE WHOLE LEDGER.\n    Observer 7 has"), adds, "{shown}");
        assert_eq!(is_listed()?, !adds);
        run(&cluster, command)?;
        assert_eq!(is_listed()?, adds);
    }
    Ok(())
}

/// The first key is in the archive's snapshot. The second is at first only in its blocks.
#[tokio::test(flavor = "multi_thread")]
async fn a_receipt_from_the_archive_bears_the_same_signature_as_one_from_a_replica() -> Result<()> {
    let cluster = launch(1).await?;
    run(&cluster, "member keys add 1 --as 1 --out new.key")?;
    let paid =
        [run(&cluster, &format!("{PAY} --as 1"))?, run(&cluster, &format!("{PAY} --key new.key"))?];
    run(&cluster, "member keys revoke 1 1 --key new.key")?;
    for snapshot_seconds in [3600, 0] {
        run(&cluster, &format!("archive --once --to a --snapshot-seconds {snapshot_seconds}"))?;
        for answer in &paid {
            let place = format!("{}:{}", answer["height"].as_str().unwrap(), answer["index"]);
            let archived = run(&cluster, &format!("archive receipt {place} --from a"))?;
            let live = run(&cluster, &format!("receipt {place} --key new.key"))?;
            assert!(archived["authorisation"].is_object(), "{archived}");
            assert_eq!(archived["authorisation"], live["authorisation"]);
        }
    }
    Ok(())
}

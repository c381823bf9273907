//! `kestrel recover --revoked`: the surviving leader had ordered a payment while the others revoked its key.

use kestrel_types::{BlockId, Height, Incarnation, RecoveryOrder, Seq, Term, Timeline};
use serde_json::json;

use super::{
    lost_majority::{give_order, lose_disks, recover, restart},
    *,
};

const THEFT: i64 = 100;
const HONEST_BEFORE: i64 = 10;
const HONEST_AFTER: i64 = 1000;

fn reference(cents: i64) -> String {
    format!("a payment of {cents} cents")
}

fn payment(cents: i64) -> Operation {
    let reference = Some(reference(cents).into());
    Operation::Transfer(Transfer { reference, ..Transfer::new(PAYER, PAYEE, Amount(cents as _)) })
}

/// Member 1's client, with its second key.
fn honest_client(cluster: &Cluster) -> Result<Client> {
    let key = fs::read_to_string(cluster.dir().join("honest.key"))?.trim().parse()?;
    Ok(Client::new(cluster.profile(), key, Options { deadline: TIMEOUT, ..Options::default() })?)
}

/// One cent has settled. Then the leader and `followers` others are cut off, and order three payments in
/// turn: an honest one, a theft with key 1:1, and another honest one. The rest revoke that key, and lose
/// their disks. Returns the cluster, and the survivors with the leader first.
async fn with_an_uncertified_theft(followers: usize) -> Result<(Cluster, Vec<ReplicaId>)> {
    // The leader must go on ordering for as long as the three payments take.
    let cluster =
        Cluster::launch(spec(3 + 2 * followers).set("tuning.election_timeout_ms=3000")).await?;
    let operate = |words: &str| {
        let rest = "--client 9 --deadline-ms 120000 --profile cluster.toml";
        kestrel_json(&cluster.dir(), &format!("member keys {words} {rest}"))
    };
    operate("add 1 --out honest.key --seq 1")?;
    let leader = cluster.leader().await?;
    let mut lost = Vec::from_iter(cluster.ids().filter(|id| *id != leader));
    let survivors = Vec::from_iter([leader].into_iter().chain(lost.drain(..followers)));
    let (thief, honest) =
        (client(&cluster)?.pinned(leader), honest_client(&cluster)?.pinned(leader));
    _ = thief.submit(666, Seq(1), one_cent()).await?;
    honest.balance(PAYEE, Freshness::Linearizable).await?;

    cluster.network().partition(&survivors);
    let mut unanswered = Vec::new();
    for (seq, (sender, cents)) in
        (2..).zip([(&honest, HONEST_BEFORE), (&thief, THEFT), (&honest, HONEST_AFTER)])
    {
        unanswered.push(sender.submit(666, Seq(seq), payment(cents)));
        for &id in &survivors {
            let is_ordered = || async { has_logged(&cluster, id, cents).then_some(()) };
            eventually(is_ordered).await.expect("the payment is ordered");
        }
    }
    drop((unanswered, thief, honest));
    survivors.iter().for_each(|id| cluster.kill(*id));
    operate("revoke 1 1 --seq 2")?;
    lost.iter().for_each(|id| cluster.kill(*id));
    cluster.network().heal();
    lose_disks(&cluster, &lost).await?;
    Ok((cluster, survivors))
}

/// Whether the files of this replica's log hold the payment of this amount.
fn has_logged(cluster: &Cluster, id: ReplicaId, cents: i64) -> bool {
    sh(&cluster.data_dir(id), &format!("grep -qF '{}' log-*", reference(cents))).is_ok()
}

/// What every replica shows as received, also after all of them have restarted.
async fn assert_received(cluster: &Cluster, cents: i64) -> Result<()> {
    for is_restarted in [false, true] {
        if is_restarted {
            cluster.ids().try_for_each(|id| cluster.reboot(id))?;
            restart(cluster).await?;
        }
        for id in cluster.ids() {
            let operator = cluster.client(MemberId::OPERATOR)?.pinned(id);
            assert_eq!(operator.balance(PAYEE, Freshness::Linearizable).await?.balance.0, cents);
        }
    }
    Ok(())
}

/// Runs the command with these options, and returns those of the command that it advises.
fn advice(cluster: &Cluster, options: &str) -> Result<String> {
    let shown = recover(cluster, options)?.1;
    Ok(shown.trim_end().rsplit_once("kestrel recover --dir .").expect(&shown).1.into())
}

fn proposal(cluster: &Cluster, options: &str) -> Result<Value> {
    let output = kestrel(&cluster.dir(), &format!("recover --dir . --json{options}"))?;
    Ok(serde_json::from_slice(&output.stdout)?)
}

/// The survivor's disk is just as it would be if the others had certified the payment and acknowledged it.
#[tokio::test(flavor = "multi_thread")]
async fn a_revoked_keys_payment_that_a_deposed_leader_had_ordered_does_not_settle() -> Result<()> {
    for followers in [0, 2] {
        let (cluster, _) = with_an_uncertified_theft(followers).await?;
        let (is_done, said) =
            recover(&cluster, &advice(&cluster, " --revoked keys/member-1.key")?)?;
        ensure!(is_done, "{said}");
        assert_received(&cluster, 1 + HONEST_BEFORE + HONEST_AFTER).await?;

        // The rest of the runbook. The honest payments are sent again, and do not settle twice.
        let revoke = "member keys revoke 1 1 --client 9 --seq 2 --deadline-ms 120000";
        kestrel_json(&cluster.dir(), &format!("{revoke} --profile cluster.toml"))?;
        cluster.open().await?;
        for (seq, cents) in [(2, HONEST_BEFORE), (4, HONEST_AFTER)] {
            let answer = honest_client(&cluster)?.submit(666, Seq(seq), payment(cents)).await?;
            assert_eq!(answer.outcome, Outcome::Settled);
        }
        assert_received(&cluster, 1 + HONEST_BEFORE + HONEST_AFTER).await?;
        cluster.whole().await?;
        kestrel_json(&cluster.dir(), "backup --out audited --profile cluster.toml")?;
        kestrel_json(&cluster.dir(), "audit audited --profile cluster.toml")?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_operator_is_shown_the_requests_and_must_choose() -> Result<()> {
    let (cluster, _) = with_an_uncertified_theft(0).await?;
    let unasked = recover(&cluster, "")?.1;
    ensure!(unasked.contains("key 1:1  1") && unasked.contains("--revoked"), "{unasked}");
    let named = recover(&cluster, " --revoked 1:1")?.1;
    ensure!(named.contains("client 666, number 3: 100 from 10 to 20"), "{named}");
    ensure!(named.contains("keeps the 1 requests of other keys"), "{named}");
    let shown = proposal(&cluster, " --revoked 1:1 --revoked 5:5")?;
    assert_eq!(shown["uncertified"]["keys"][0], json!({ "member": 1, "key": 1, "requests": 1 }));
    assert_eq!(shown["uncertified"]["revoked"].as_array().map(Vec::len), Some(1));

    let go_on = format!(" --continue-from {}", shown["continue_from"]);
    let (is_done, said) = recover(&cluster, &go_on)?;
    ensure!(!is_done && said.contains("add --cut or --keep"), "{said}");
    // From here on, the command knows only the keys that it is given.
    sh(&cluster.dir(), "rm revocations && rm -f replica-*/revocations")?;
    for (options, words) in [
        (" --revoked 1:1", "add --cut or --keep"),
        (" --revoked 1", "such as 7:2"),
        (" --cut", "--revoked"),
        (" --revoked 1:1 --cut --keep", "cannot be used with"),
    ] {
        let (is_done, said) = recover(&cluster, &format!("{go_on}{options}"))?;
        ensure!(!is_done && said.contains(words), "{options}: {said}");
    }
    assert!(!cluster.replica_dir(ReplicaId(0)).join("closed-to-members").exists());

    let (is_done, said) = recover(&cluster, &format!("{go_on} --revoked 1:1 --keep"))?;
    ensure!(is_done, "{said}");
    assert_received(&cluster, 1 + HONEST_BEFORE + THEFT + HONEST_AFTER).await
}

/// The first run reaches only the follower, so the leader's log still holds the theft.
#[tokio::test(flavor = "multi_thread")]
async fn an_interrupted_cut_is_finished_by_the_next_run() -> Result<()> {
    interrupt_a_cut(false).await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_interrupted_cut_by_key_still_keeps_the_other_requests() -> Result<()> {
    interrupt_a_cut(true).await
}

async fn interrupt_a_cut(is_by_key: bool) -> Result<()> {
    let (cluster, survivors) = with_an_uncertified_theft(1).await?;
    let shown = proposal(&cluster, " --revoked 1:1")?;
    let theft: Height =
        serde_json::from_value(shown["uncertified"]["revoked"][0]["height"].clone())?;
    let tell = |order| give_order(&cluster, (survivors[1], survivors[1]), order);
    let disk = tell(RecoveryOrder::default()).await?;
    let height = Height(disk.status.unwrap_or_default().ordered);
    let end = BlockId { term: Term(disk.ordered_term), height };
    let kept = BlockId { height: theft.previous(), ..end };
    let order = RecoveryOrder {
        timeline: Timeline::default().branch(kept, Term(disk.term_max), 7).expect("terms are left"),
        incarnations: vec![Incarnation(disk.incarnation); 5],
        cut_through: Some(end),
        read_after: None,
        cut_only: is_by_key.then_some(vec![(client(&cluster)?.identity(), Height(0))]),
    };
    let new_end = if is_by_key { height.next() } else { theft };
    let has_cut = || async {
        let disk = tell(order.clone()).await.ok()?;
        (disk.ordered_term > end.term.0 && disk.status?.durable == new_end.0).then_some(())
    };
    eventually(has_cut).await.expect("the follower takes the order");
    cluster.ids().try_for_each(|id| cluster.reboot(id))?;
    restart(&cluster).await?;

    assert!(recover(&cluster, "")?.1.contains("An earlier run began to cut"));
    let (is_done, said) = recover(&cluster, &advice(&cluster, "")?)?;
    ensure!(is_done, "{said}");
    assert_received(&cluster, 1 + HONEST_BEFORE + if is_by_key { HONEST_AFTER } else { 0 }).await
}

/// Two orders for one timeline stand in for a restored leader: they leave other bytes under the same ids.
#[tokio::test(flavor = "multi_thread")]
async fn no_log_is_cut_while_another_holds_a_rival_of_its_blocks() -> Result<()> {
    let (cluster, survivors) = with_an_uncertified_theft(1).await?;
    let shown = proposal(&cluster, " --revoked 1:1")?;
    let theft: Height =
        serde_json::from_value(shown["uncertified"]["revoked"][0]["height"].clone())?;
    let mut timeline = None;
    for (id, revoked) in
        survivors.into_iter().zip([None, Some(honest_client(&cluster)?.identity())])
    {
        let tell = |order| give_order(&cluster, (id, id), order);
        let disk = tell(RecoveryOrder::default()).await?;
        let height = Height(disk.status.unwrap_or_default().ordered);
        let end = BlockId { term: Term(disk.ordered_term), height };
        let kept = BlockId { height: theft.previous(), ..end };
        timeline = timeline.or(Timeline::default().branch(kept, Term(disk.term_max), 7));
        let order = RecoveryOrder {
            timeline: timeline.clone().expect("terms are left"),
            incarnations: vec![Incarnation(disk.incarnation); 5],
            cut_through: Some(end),
            read_after: None,
            cut_only: Some(Vec::from_iter(revoked.map(|key| (key, Height(0))))),
        };
        let has_cut =
            || async { (tell(order.clone()).await.ok()?.ordered_term > end.term.0).then_some(()) };
        eventually(has_cut).await.expect("the replica takes the order");
    }
    let (is_done, said) = recover(&cluster, &advice(&cluster, " --revoked 1:1")?)?;
    ensure!(!is_done && said.contains("hold different blocks"), "{said}");
    Ok(())
}

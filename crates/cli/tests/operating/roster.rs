//! `kestrel roster`, as `docs/roster.md` describes it.

use kestrel_lab::cluster::{Genesis, Ports};
use kestrel_types::{Admin, Epoch, Invalid, Policy, ReplicaRole, Request, Roster, Seq, Unproven};

use super::*;

fn run(cluster: &Cluster, command: &str) -> Result<Value> {
    kestrel_json(&cluster.dir(), &format!("{command} --profile cluster.toml"))
}

async fn change(cluster: &Cluster, words: &str) -> Result<()> {
    let changed = cluster.roster(&format!("change {words} --timeout 120")).await;
    changed.map(drop).map_err(|error| error.context(cluster.logs()))
}

async fn add(cluster: &mut Cluster, count: usize) -> Result<String> {
    let mut ids = Vec::new();
    for _ in 0..count {
        ids.push(cluster.add_observer(0, None).await?.to_string());
    }
    Ok(ids.join(","))
}

/// Switches released voters off and erases them, once `kestrel status` allows it.
async fn retire(cluster: &Cluster, ids: &[u8]) -> Result<()> {
    for &id in ids {
        status_says(cluster, &format!("erased: run `kestrel roster change --drop {id}`")).await;
        change(cluster, &format!("--drop {id}")).await?;
        cluster.wipe(ReplicaId(id))?;
    }
    Ok(())
}

/// Promotes so many that the founders would be a minority, and so replaces one of those too.
async fn outgrow_the_founders(cluster: &mut Cluster, newcomers: &str) -> Result<()> {
    let refusal = cluster.roster(&format!("change --promote {newcomers}")).await.unwrap_err();
    assert!(refusal.to_string().contains("as a minority of the next"), "{refusal}");
    let operator = cluster.client(MemberId::OPERATOR)?;
    let mut roster = operator.next_roster().await?;
    for (id, voter) in operator.keys_through(roster.epoch).await?.roster().replicas.iter() {
        roster.replicas.insert(id, voter.clone());
    }
    roster.replicas.iter_mut().for_each(|(_, entry)| entry.role = ReplicaRole::Voter);
    roster.epoch.0 += 1;
    let growth = Operation::Admin(Admin::SetRoster { roster }.into());
    let refusal = operator.submit(99, Seq(1), growth).await.unwrap_err();
    assert!(refusal.to_string().contains("as a minority of the next"), "{refusal}");
    let successor = add(cluster, 1).await?;
    change(cluster, &format!("--promote {newcomers},{successor} --release 0")).await?;
    status_says(cluster, "could fork the ledger").await;
    retire(cluster, &[0]).await
}

fn new_key(cluster: &Cluster, file: &str) -> Result<String> {
    let made = kestrel_json(&cluster.dir(), &format!("key new-replica --out {file}"))?;
    Ok(made["public_key"].as_str().expect("it is text").into())
}

/// Keeps the profile as members have it now, in `old.toml`.
fn keep_profile(cluster: &Cluster) -> Result<Profile> {
    sh(&cluster.dir(), "cp cluster.toml old.toml")?;
    Ok(Profile::load(cluster.dir().join("old.toml"))?)
}

#[tokio::test(flavor = "multi_thread")]
async fn three_dead_voters_and_then_all_seven_are_replaced_under_load() -> Result<()> {
    let mut cluster = Cluster::launch(Spec { is_unlimited: true, ..spec(7) }).await?;
    let (old, options) =
        (keep_profile(&cluster)?, Options { deadline: TIMEOUT, ..Options::default() });
    let bank = Client::new(&old, cluster.key(MemberId(1))?, options)?;
    let (first, load) = (bank.submit(7, Seq(1), one_cent()).await?, Load::start(&cluster).await?);
    (0..3).try_for_each(|id| cluster.wipe(ReplicaId(id)))?;
    let newcomers = add(&mut cluster, 3).await?;
    change(&cluster, &format!("--promote {newcomers} --drop 0,1,2")).await?;
    for id in cluster.ids() {
        let newcomer = add(&mut cluster, 1).await?;
        change(&cluster, &format!("--promote {newcomer} --release {id}")).await?;
        retire(&cluster, &[id.0]).await?;
    }
    assert_eq!(Vec::from_iter(cluster.ids().map(|id| id.0)), [10, 11, 12, 13, 14, 15, 16]);

    // A later run with the same profile finds the cluster by what the first has kept.
    let kept = Profile::load(cluster.dir().join("old.toml"))?;
    let bank = Client::new(&kept, cluster.key(MemberId(1))?, options)?;
    assert_eq!(bank.submit(7, Seq(1), one_cent()).await?, first);
    let last = bank.submit(7, Seq(2), one_cent()).await?;
    let (before, after) = (bank.receipt(first.place).await?.1, bank.receipt(last.place).await?.1);
    assert_eq!([&before, &after].map(|it| it.finality.header.epoch), [Epoch(0), Epoch(8)]);
    before.verify(&old.keys())?;
    assert_eq!(after.verify(&old.keys()).err(), Some(Invalid::from(Unproven::UnknownEpoch)));
    assert_nothing_lost(&cluster, load.finish().await? + 2).await?;
    assert_eq!(cluster.crashes(), [""; 0]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dropped_voter_that_comes_back_does_not_call_the_cluster_stalled() -> Result<()> {
    let mut cluster = launch(3).await?;
    cluster.kill(ReplicaId(0));
    let newcomer = add(&mut cluster, 1).await?;
    sh(&cluster.dir(), "cp -p replica-0/signing.key old.key")?;
    change(&cluster, &format!("--promote {newcomer} --drop 0")).await?;
    sh(&cluster.dir(), "mv old.key replica-0/signing.key")?;
    cluster.start(ReplicaId(0))?;
    let said = eventually(|| async {
        let said = text(&kestrel(&cluster.dir(), "status --config replica-0/replica.toml").ok()?);
        said.contains("has been dropped").then_some(said)
    });
    assert!(said.await.expect("it learns of the change").contains("replicas 1, 2 and 7"));
    status_says(&cluster, "is healthy").await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_machines_directory_knows_the_approvers_and_names_the_key_that_it_needs() -> Result<()>
{
    let policy = Policy { requires_signatures: true, approvals: 2 };
    let cluster = Cluster::launch(Spec { policy, ..spec(1) }).await?;
    let (dir, key) = (cluster.dir(), new_key(&cluster, "own.key")?);
    let says = |command: &str, words: &str| {
        let said = text(&kestrel(&dir, command).unwrap());
        assert!(said.contains(words), "{command}: {said}");
    };
    says("key new-replica --out own.key", "a key is never replaced");
    assert_eq!(kestrel_json(&dir, "key show own.key")?["public_key"], key);

    run(&cluster, &format!("roster admit 127.0.0.1={key} --propose order.json"))?;
    sh(&dir, "cmp replica-0/approvers.toml replica-7/approvers.toml")?;
    says("start --config replica-7/replica.toml", "`kestrel key new-replica` made");
    new_key(&cluster, "replica-7/signing.key")?;
    says("start --config replica-7/replica.toml", "with which replica 7 was admitted");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_grows_from_three_to_seven_and_shrinks_again_under_load() -> Result<()> {
    let mut cluster = Cluster::launch(Spec { is_unlimited: true, ..spec(3) }).await?;
    let load = Load::start(&cluster).await?;
    for size in [5, 7] {
        let newcomers = add(&mut cluster, 2).await?;
        if size == 5 {
            change(&cluster, &format!("--promote {newcomers}")).await?;
        } else {
            outgrow_the_founders(&mut cluster, &newcomers).await?;
        }
        status_says(&cluster, &format!("{size} of {size} vote, and {} more may fail", size / 2))
            .await;
    }
    // Four newcomers are a majority by themselves.
    [1, 2, 11].into_iter().for_each(|id| cluster.kill(ReplicaId(id)));
    let mut paid = pay_a_while(&cluster).await?;
    cluster.start_all()?;
    for (size, [one, other]) in [(5, [11, 9]), (3, [1, 7])] {
        change(&cluster, &format!("--release {one},{other}")).await?;
        retire(&cluster, &[one, other]).await?;
        status_says(&cluster, &format!("{size} of {size} vote, and {} more may fail", size / 2))
            .await;
    }
    paid += load.finish().await?;
    assert_nothing_lost(&cluster, paid).await?;
    assert_eq!(cluster.crashes(), [""; 0]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_voter_refuses_a_plain_client_only_retryably_until_it_serves() -> Result<()> {
    let mut cluster = launch(3).await?;
    let id = cluster.add_observer(0, None).await?;
    let line = cluster.direct(id, &cluster.key(MemberId(1))?)?;
    let batch = [kestrel_types::Request { seq: Seq(1), operation: one_cent() }];
    let code = |status| kestrel_api::Problem::from_status(&status).map(|it| it.code);
    // The observer cannot tell this moment from the one just after its promotion.
    let early = line.submit(7, &batch).await.unwrap_err();
    assert_eq!(code(early), Some(kestrel_api::ProblemCode::NotVoter));
    let pay = async {
        while let Err(status) = line.submit(7, &batch).await {
            ensure!(code(status.clone()).is_some_and(|it| it.is_retryable()), "{status:?}");
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        Ok(())
    };
    let words = format!("--promote {id} --release 0");
    tokio::try_join!(change(&cluster, &words), async {
        tokio::time::timeout(TIMEOUT, pay).await?
    })?;
    assert_eq!(received(&cluster, id).await?, 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn every_key_is_rotated_by_one_approved_order_and_the_old_ones_are_destroyed() -> Result<()> {
    let policy = Policy { requires_signatures: true, approvals: 2 };
    let cluster = Cluster::launch(Spec { policy, ..spec(3) }).await?;
    let (old, load, mut keys) = (keep_profile(&cluster)?, Load::start(&cluster).await?, Vec::new());
    for id in cluster.ids() {
        keys.push(format!(
            "{id}={}",
            new_key(&cluster, &format!("replica-{id}/next-signing.key"))?
        ));
    }
    let rotate = format!("change --rotate {}", keys.join(","));
    let early = cluster.roster(&format!("{rotate} --timeout 0")).await.unwrap_err().to_string();
    assert!(early.contains("does not offer that key"), "{early}");
    restart_in_turn(&cluster, cluster.ids()).await?;
    let alone = cluster.roster(&format!("{rotate} --timeout 120")).await.unwrap_err().to_string();
    assert!(alone.contains("takes 2 approvals"), "{alone}");

    cluster
        .roster(&format!(
            "{rotate} --timeout 120 --propose {}",
            cluster.dir().join("order.json").display()
        ))
        .await?;
    let shown = text(&kestrel(&cluster.dir(), "order show order.json")?);
    assert!(
        shown.contains("The voters are replicas 0, 1 and 2, and any 2 of their keys"),
        "{shown}"
    );
    for approver in [1, 2] {
        run(
            &cluster,
            &format!("order approve order.json --key approvers/approver-{approver}.key"),
        )?;
    }
    assert_eq!(
        run(&cluster, "order submit order.json --deadline-ms 120000")?["verdict"],
        "settled"
    );
    cluster.roster(&rotate).await?;
    assert_eq!(cluster.roster("show").await?["epoch"], "1");

    for id in cluster.ids() {
        kestrel_json(&cluster.dir(), &format!("certificate renew --replica {id}"))?;
        sh(&cluster.replica_dir(id), "mv next-signing.key signing.key")?;
    }
    restart_in_turn(&cluster, cluster.ids()).await?;
    cluster.wipe(ReplicaId(1))?;
    cluster.start(ReplicaId(1))?;
    // No replica proves a key of this profile any more.
    let options = Options { deadline: TIMEOUT, ..Options::default() };
    let sleeper = Client::new(&old, cluster.key(MemberId(1))?, options)?;
    let paid = sleeper.submit(7, Seq(1), one_cent()).await?;
    assert_eq!(sleeper.receipt(paid.place).await?.1.finality.header.epoch, Epoch(1));
    assert_nothing_lost(&cluster, load.finish().await? + 1).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_that_would_endanger_the_cluster_is_refused_with_the_reason() -> Result<()> {
    let mut cluster = launch(3).await?;
    let (ports, key) = (Ports::claim()?, new_key(&cluster, "new.key")?);
    let machine = ports.addresses(ReplicaId(0)).peers;
    for _ in 0..2 {
        assert_eq!(cluster.roster(&format!("admit {machine}={key}")).await?["replicas"], "7");
    }
    assert!(!cluster.replica_dir(ReplicaId(7)).join("signing.key").exists());
    assert_eq!(add(&mut cluster, 1).await?, "8");
    cluster.kill(ReplicaId(2));
    let is_down = || async {
        (cluster.roster("show").await.ok()?["replicas"][2]["ready"] == false).then_some(())
    };
    eventually(is_down).await.expect("the others notice");
    let founders = hex::encode(cluster.profile().replicas[0].public_key);
    for (words, reason) in [
        ("change --promote 7 --release 0", "replica 7 is not ready"),
        ("change --promote 7 --release 0 --without 2", "only 1 of the next voters are ready"),
        ("change --promote 8 --release 0", "add --without 2"),
        ("change --promote 8 --drop 0 --without 2", "still hears replica 0"),
        ("change --promote 7,8 --drop 0,2", "a majority of the voters cannot be dropped"),
        ("change --promote 8", "would leave 4 voters"),
        ("change --promote 9 --release 0", "there is no replica 9"),
        ("change --drop 200", "there is no replica 200"),
        ("change --release 0 --drop 0", "named twice"),
        (&format!("change --rotate 1={founders}"), "the key of replica 0"),
        (&format!("admit elsewhere={key}"), "the key of replica 7"),
        (&format!("admit a/b={key}"), "neither a host name nor an address"),
    ] {
        let timeout = if words.starts_with("change") { " --timeout 1" } else { "" };
        let refusal = cluster.roster(&format!("{words}{timeout}")).await.unwrap_err().to_string();
        assert!(refusal.contains(reason) && refusal.contains("nothing was sent"), "{refusal}");
    }

    sh(&cluster.dir(), "cp new.key replica-7/signing.key")?;
    let mut behind_a_firewall = tokio::process::Command::new(env!("CARGO_BIN_EXE_kestrel"));
    behind_a_firewall
        .current_dir(cluster.dir())
        .kill_on_drop(true)
        .stderr(std::process::Stdio::null());
    behind_a_firewall.args([
        "start",
        "--config=replica-7/replica.toml",
        "--set=listen.peers=127.0.0.1:0",
    ]);
    let witness = format!("--set=witness_dir={}", cluster.marker_dir(ReplicaId(7)).display());
    let _running = behind_a_firewall.arg(witness).spawn()?;
    let is_refused = || async {
        let refusal = cluster.roster("change --promote 7 --drop 2 --timeout 0").await.unwrap_err();
        refusal.to_string().contains("cannot connect to the peer port of replica 7").then_some(())
    };
    eventually(is_refused).await.expect("the command says why");

    // A voter that sleeps through a change comes back as one.
    change(&cluster, "--promote 8 --release 0 --drop 7 --without 2").await?;
    retire(&cluster, &[0]).await?;
    cluster.start(ReplicaId(2))?;
    cluster.serving(ReplicaId(2)).await?;
    cluster.kill(ReplicaId(1));
    let paid = pay_a_while(&cluster).await?;
    assert_eq!(received(&cluster, ReplicaId(2)).await?, paid);
    Ok(())
}

/// A cluster of voters 7, 8 and 9, which have taken over from all three founders at once, and what it has paid.
async fn moved_cluster() -> Result<(Cluster, i64)> {
    let mut cluster = launch(3).await?;
    keep_profile(&cluster)?;
    let load = Load::start(&cluster).await?;
    let newcomers = add(&mut cluster, 3).await?;
    change(&cluster, &format!("--promote {newcomers} --release 0,1,2")).await?;
    retire(&cluster, &[0, 1, 2]).await?;
    let paid = load.finish().await?;
    Ok((cluster, paid))
}

#[tokio::test(flavor = "multi_thread")]
async fn backups_and_archives_are_audited_and_restored_with_the_founding_profile() -> Result<()> {
    let (cluster, paid) = moved_cluster().await?;
    let last = client(&cluster)?.submit(7, Seq(1), one_cent()).await?;
    run(&cluster, "backup --out backup --deadline-ms 120000")?;
    run(&cluster, "archive --once --to archive --deadline-ms 120000")?;
    sh(&cluster.dir(), "mkdir founding; cp old.toml founding/cluster.toml")?;
    for source in ["backup", "archive"] {
        let audit = kestrel_json(
            &cluster.dir(),
            &format!("audit {source} --profile founding/cluster.toml"),
        )?;
        assert_eq!(audit["first_height"], 1);
        let genesis = Genesis::Backup(vec![cluster.dir().join(source)], cluster.dir());
        let mut new = Cluster::launch(Spec { genesis, ..spec(1) }).await?;
        assert_eq!(client(&new)?.submit(7, Seq(1), one_cent()).await?, last);
        let newcomers = add(&mut new, 2).await?;
        outgrow_the_founders(&mut new, &newcomers).await?;
        client(&new)?.receipt(last.place).await?;
        assert_nothing_lost(&new, paid + 1 + pay_a_while(&new).await?).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_later_epoch_comes_back_from_a_blackout_and_is_recovered_from_one_disk() -> Result<()> {
    let (cluster, mut paid) = moved_cluster().await?;
    cluster.ids().try_for_each(|id| cluster.reboot(id))?;
    cluster.start_all()?;
    paid += pay_a_while(&cluster).await?;
    assert_eq!(received(&cluster, ReplicaId(8)).await?, paid);
    lost_majority::lose_disks(&cluster, &[7, 9].map(ReplicaId)).await?;
    lost_majority::recover_as_advised(&cluster).await?;
    paid += pay_a_while(&cluster).await?;
    assert_nothing_lost(&cluster, paid).await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_observers_disk_is_enough_to_recover_from() -> Result<()> {
    let (mut cluster, mut paid) = moved_cluster().await?;
    let (observer, voter) = (cluster.add_observer(0, None).await?, ReplicaId(8));
    paid += pay_a_while(&cluster).await?;
    assert_eq!(received(&cluster, observer).await?, paid);
    lost_majority::lose_disks(&cluster, &[7, 8, 9].map(ReplicaId)).await?;
    let (_, said) = lost_majority::recover(&cluster, "")?;
    assert!(said.contains("Replica 10, which does not vote, is final up to"), "{said}");

    cluster.kill(voter);
    let salvage = || {
        let mut command = cluster.command("salvage", voter)?;
        anyhow::Ok(command.arg("--from").arg(cluster.data_dir(observer)).output()?)
    };
    assert!(text(&salvage()?).contains("is not empty"));
    cluster.wipe(voter)?;
    assert!(!salvage()?.status.success(), "the observer still runs");
    cluster.terminate(observer).await?;
    // A copy that has failed half way is of no use, until the command has been run again.
    let unreadable = cluster.data_dir(observer).join("history-unreadable");
    std::os::unix::fs::symlink("nowhere", &unreadable)?;
    assert!(!salvage()?.status.success());
    let refusal = text(&cluster.command("salvage", voter)?.output()?);
    assert!(refusal.contains("was interrupted"), "{refusal}");
    std::fs::remove_file(unreadable)?;
    let salvaged = salvage()?;
    assert!(salvaged.status.success(), "{}", text(&salvaged));
    lost_majority::restart(&cluster).await?;
    assert!(lost_majority::recover(&cluster, "")?.1.contains("8  lost"), "the copy earns no trust");
    lost_majority::recover_as_advised_with(&cluster, &format!(" --without-observer {observer}"))
        .await?;
    paid += pay_a_while(&cluster).await?;
    assert_nothing_lost(&cluster, paid).await
}

async fn propose(cluster: &Cluster, words: &str) -> Result<()> {
    let order = cluster.dir().join("order.json");
    change(cluster, &format!("{words} --propose {}", order.display())).await?;
    for approver in [1, 2] {
        run(cluster, &format!("order approve order.json --key approvers/approver-{approver}.key"))?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_order_does_not_drop_the_last_copy_of_some_history() -> Result<()> {
    let policy = Policy { requires_signatures: true, approvals: 2 };
    let spec = Spec { is_unlimited: true, policy, ..spec(5) };
    let cluster = Cluster::launch(spec.set("storage.snapshot_interval_blocks=20")).await?;
    let released = ReplicaId(0);
    floor::fill_a_segment(&cluster, 1).await?;
    propose(&cluster, "--release 0,1").await?;
    run(&cluster, "order submit order.json --deadline-ms 120000")?;
    sh(&cluster.dir(), "rm order.json")?;
    change(&cluster, "--release 0,1").await?;
    pay_a_while(&cluster).await?;
    propose(&cluster, "--drop 0").await?;

    [released, ReplicaId(1)].into_iter().for_each(|id| cluster.kill(id));
    cluster.ids().for_each(|id| cluster.kill(id));
    cluster.ids().try_for_each(|id| sh(&cluster.data_dir(id), "rm history-0000000000.*"))?;
    cluster.start_all()?;
    status_says(&cluster, "the voters may still need its history. Start it again").await;
    let submit = || {
        kestrel(
            &cluster.dir(),
            "order submit order.json --profile cluster.toml --deadline-ms 120000",
        )
    };
    let refusal = text(&submit()?);
    assert!(refusal.contains("may still need the history of replica 0"), "{refusal}");

    cluster.start(released)?;
    status_says(&cluster, "erased: run `kestrel roster change --drop 0`").await;
    let is_replaceable = || async {
        cluster.admin_get(released, "/replaceable").await.ok().filter(|it| it.0 == 200)
    };
    eventually(is_replaceable).await.expect("the released voter says so too");
    let submitted = submit()?;
    assert!(submitted.status.success(), "{}", text(&submitted));
    Ok(())
}

/// Voters 0, 1 and 2 and observers 7 and 8, whose disks can be jammed, and what they have paid.
#[cfg(target_os = "linux")]
async fn cluster_before_a_change() -> Result<(Cluster, i64)> {
    let mut cluster = launch(3).await?;
    add(&mut cluster, 2).await?;
    cluster.wire_power()?;
    restart_in_turn(&cluster, cluster.ids().chain(cluster.observers())).await?;
    let paid = pay_a_while(&cluster).await?;
    cluster.ready().await?;
    Ok((cluster, paid))
}

/// Asks that the observers replace these voters, and does not wait for the answer.
#[cfg(target_os = "linux")]
fn begin_change(cluster: &Cluster, [one, other]: [ReplicaId; 2]) -> Result<tokio::process::Child> {
    let words = format!(
        "roster change --promote 7,8 --release {one},{other} --client 9 --seq 1 --profile cluster.toml --deadline-ms 120000"
    );
    let mut command = tokio::process::Command::new(env!("CARGO_BIN_EXE_kestrel"));
    Ok(command.current_dir(cluster.dir()).args(words.split(' ')).kill_on_drop(true).spawn()?)
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn new_voters_that_lose_their_disks_before_their_first_block_are_recovered() -> Result<()> {
    let ((cluster, mut paid), newcomers) =
        (cluster_before_a_change().await?, [7, 8].map(ReplicaId));
    newcomers.iter().try_for_each(|id| cluster.jam_disk(*id))?;
    let command = begin_change(&cluster, [0, 1].map(ReplicaId))?;
    let has_entered = || async {
        let (_, status) = cluster.admin_get(ReplicaId(2), "/status").await.ok()?;
        Some(serde_json::from_str::<Value>(&status).ok()?).filter(|it| it["replica"]["epoch"] == 1)
    };
    eventually(has_entered).await.expect("the old voters hand over");
    drop(command);
    for id in newcomers {
        cluster.cut_power(id, |_| 0)?;
        cluster.wipe(id)?;
        cluster.start(id)?;
    }
    status_says(&cluster, "kestrel recover").await;
    lost_majority::recover_as_advised(&cluster).await?;
    change(&cluster, "--promote 7,8 --release 0,1").await?;
    paid += pay_a_while(&cluster).await?;
    assert_nothing_lost(&cluster, paid).await
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_completes_a_change_that_only_the_last_disk_holds() -> Result<()> {
    let (cluster, mut paid) = cluster_before_a_change().await?;
    let leader = cluster.leader().await?;
    let lost = [1, 2].map(|nth| ReplicaId((leader.0 + nth) % 3));
    let operator = cluster.client(MemberId::OPERATOR)?.pinned(leader);
    let mut roster = Roster { epoch: Epoch(1), ..operator.next_roster().await? };
    for (id, founder) in cluster.profile().keys().roster().replicas.iter() {
        roster.replicas.insert(id, founder.clone());
    }
    for (id, entry) in roster.replicas.iter_mut() {
        entry.role = if lost.contains(&id) { ReplicaRole::Observer } else { ReplicaRole::Voter };
    }
    lost.iter().try_for_each(|id| cluster.jam_disk(*id))?;
    // The empty block of an earlier read may not be final yet either.
    let roster_bytes = kestrel_types::codec::encoded_len(&roster);
    let holds_roster = |it: &kestrel_lab::cluster::Status| {
        it.replica.window_bytes >= roster_bytes && it.replica.durable == it.replica.ordered
    };
    let request =
        [Request { seq: Seq(1), operation: Operation::Admin(Admin::SetRoster { roster }.into()) }];
    let line = cluster.direct(leader, &cluster.key(MemberId::OPERATOR)?)?;
    tokio::select! {
        answer = line.submit(9, &request) => panic!("{answer:?} without a majority"),
        ordered = cluster.status_until(leader, holds_roster) => ordered?,
    };
    lost.iter().try_for_each(|id| cluster.cut_power(*id, |_| 0).map(drop))?;
    lost_majority::lose_disks(&cluster, &lost).await?;

    let (_, said) = lost_majority::recover(&cluster, "")?;
    let advised = said.trim_end().rsplit_once("kestrel recover --dir .").expect("it advises").1;
    let (is_done, said) = lost_majority::recover(&cluster, advised)?;
    assert!(is_done && said.contains("a change of the voters"), "{said}\n{}", cluster.logs());
    for id in cluster.observers() {
        assert!(cluster.admin_get(id, "/readyz").await?.1.contains("closed to members"));
    }
    cluster.open().await?;
    change(&cluster, &format!("--promote 7,8 --release {},{}", lost[0], lost[1])).await?;
    paid += pay_a_while(&cluster).await?;
    assert_nothing_lost(&cluster, paid).await
}

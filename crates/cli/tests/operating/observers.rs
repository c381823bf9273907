//! Observers, from `kestrel observer add` to `remove`.

use std::time::Instant;

use kestrel_client::Error;
use kestrel_lab::cluster::Genesis;
use kestrel_types::{Admin, Height, KeyId, Place, Request, Seq};

use super::*;

/// Member 1's client at the observers' site, which sends its reads to them.
fn reader(cluster: &Cluster) -> Result<Client> {
    let options = Options { deadline: TIMEOUT, prefer_observers: true, ..Options::default() };
    cluster.client_at(0, MemberId(1), options)
}

/// Runs a command against the cluster, and returns its JSON.
fn ask(cluster: &Cluster, words: &str) -> Result<Value> {
    let mut command = Command::new(kestrel_lab::cluster::kestrel_binary()?);
    command.current_dir(cluster.dir()).env("KESTREL_PROFILE", "cluster.toml");
    command.env("XDG_STATE_HOME", cluster.dir()).arg("--json").args(words.split(' '));
    Ok(serde_json::from_slice(&command.output()?.stdout)?)
}

/// Pays in bursts. After each, the payer's own read and a stranger's linearizable one must show it all.
async fn pay_and_read(
    payer: Client,
    stranger: Client,
    stop: Arc<AtomicBool>,
) -> Result<Vec<Place>> {
    let mut places = Vec::new();
    while !stop.load(Ordering::Relaxed) {
        let burst = (1..=50).map(|nth| payer.submit(7, Seq(places.len() as u64 + nth), one_cent()));
        for decision in futures_util::future::try_join_all(Vec::from_iter(burst)).await? {
            ensure!(decision.outcome == Outcome::Settled);
            places.push(decision.place);
        }
        let (own, theirs) = tokio::try_join!(
            payer.balance(PAYEE, Freshness::Session),
            stranger.balance(PAYEE, Freshness::Linearizable)
        )?;
        let (seen, paid) = ([own, theirs].map(|it| it.value.balance.0), places.len() as i64);
        ensure!(seen == [paid; 2], "{paid} were acknowledged, and the reads show {seen:?}");
    }
    Ok(places)
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_and_a_feed_stay_exact_under_load_while_observers_and_voters_fail() -> Result<()> {
    let mut cluster = Cluster::launch(Spec { is_unlimited: true, ..spec(3) }).await?;
    let first = cluster.add_observer(0, None).await?;
    let second = cluster.add_observer(0, Some(first)).await?;
    let (payer, stop) = (reader(&cluster)?, Arc::new(AtomicBool::new(false)));
    let (mut feed, (entries, mut fed)) =
        (reader(&cluster)?.feed_from_now().await?, tokio::sync::mpsc::unbounded_channel());
    let feeding = tokio::spawn(async move {
        while let Ok(page) = feed.next().await {
            page.iter().for_each(|entry| _ = entries.send(entry.place));
        }
    });
    let load = tokio::spawn(pay_and_read(payer.clone(), reader(&cluster)?, stop.clone()));
    let goes_on_at = async |observer: Option<ReplicaId>| {
        let moved = || async { (payer.observer() == observer).then(|| payer.token()) };
        let since = eventually(moved).await.expect("the reads move");
        let has_gone_on = || payer.token().above(since) >= 20 || load.is_finished();
        eventually(|| async { has_gone_on().then_some(()) }).await.expect("the load goes on");
    };

    let follows = || async {
        let status = ask(&cluster, "status --dir .").ok()?;
        (status["observers"][1]["report"]["source"] == first.0).then_some(())
    };
    eventually(follows).await.expect("the second observer follows the first");
    cluster.kill(first);
    goes_on_at(Some(second)).await;
    let leader = cluster.leader().await?;
    cluster.kill(leader);
    goes_on_at(Some(second)).await;
    cluster.start(leader)?;
    cluster.pause(second);
    goes_on_at(None).await;
    cluster.wipe(first)?;
    cluster.start(first)?;
    goes_on_at(Some(first)).await;
    cluster.resume(second);
    cluster.kill(first);
    goes_on_at(Some(second)).await;
    cluster.start(first)?;

    stop.store(true, Ordering::Relaxed);
    let mut places = load.await??;
    places.sort_unstable();
    for place in &places {
        assert_eq!(tokio::time::timeout(TIMEOUT, fed.recv()).await?, Some(*place));
    }
    feeding.abort();
    for observer in [first, second] {
        assert_eq!(received(&cluster, observer).await?, places.len() as i64);
        payer.pinned(observer).receipt(places[0]).await?;
    }
    assert_eq!(cluster.crashes(), [""; 0]);
    Ok(())
}

#[tokio::test]
async fn an_observer_joins_above_the_floor_takes_no_payments_and_can_be_removed() -> Result<()> {
    let mut cluster = Cluster::launch(spec(3).set("storage.snapshot_interval_blocks=8")).await?;
    let bank = client(&cluster)?;
    for seq in 1..=40 {
        assert_eq!(bank.submit(7, Seq(seq), one_cent()).await?.outcome, Outcome::Settled);
    }
    cluster.raise_floor(Height(20)).await?;
    let id = cluster.add_observer(0, None).await?;
    assert_eq!(received(&cluster, id).await?, 40);

    let (line, request) = (
        cluster.direct(id, &cluster.key(MemberId(1))?)?,
        Request { seq: Seq(41), operation: one_cent() },
    );
    let refusal = format!("{:?}", line.submit(7, &[request]).await.unwrap_err());
    assert!(refusal.contains("is an observer"), "{refusal}");

    let port = cluster.addresses(id).peers.port();
    assert_eq!(ask(&cluster, &format!("observer add --port {port}"))?["observer"], "7");
    assert!(ask(&cluster, "observer add --source 5")?.to_string().contains("neither a voter"));
    assert_eq!(ask(&cluster, "observer list")?["observers"].as_array().map(Vec::len), Some(1));

    // With this profile only the observer can answer, since it is no other replica.
    let mut profile = cluster.profile().clone();
    profile
        .replicas
        .iter_mut()
        .for_each(|it| it.address = cluster.addresses(id).clients.to_string());
    fs::write(cluster.dir().join("reads.toml"), profile.to_toml())?;
    let statement = ask(
        &cluster,
        "statement 20 --from-height 30 --profile reads.toml --prefer-observers --deadline-ms 120000",
    )?;
    assert_eq!(statement["closing_balance"], "40", "{statement}");
    // Its newest snapshot is then above every seal, and it must ask for another.
    for seq in 41..=80 {
        assert_eq!(bank.submit(7, Seq(seq), one_cent()).await?.outcome, Outcome::Settled);
    }
    let proof = reader(&cluster)?.balance_proof(PAYEE, Freshness::Linearizable).await?;
    assert_eq!((proof.account.balance.0, received(&cluster, id).await?), (80, 80));
    let backup = ask(
        &cluster,
        "backup --recent --out copy --profile reads.toml --prefer-observers --deadline-ms 120000",
    )?;
    assert!(backup["height"].as_u64() > Some(80), "{backup}");

    cluster.remove_observer(id)?;
    assert_eq!(cluster.profile().observers, Default::default());
    let is_shut_out =
        || async { cluster.log(id).contains("does not list this observer").then_some(()) };
    eventually(is_shut_out).await.expect("the voters hang up");
    let options = Options { deadline: Duration::from_secs(3), ..Options::default() };
    let stale = Client::new(&profile, cluster.key(MemberId(1))?, options)?.pinned(id);
    let fails = || async { stale.balance(PAYEE, Freshness::Linearizable).await.err() };
    assert!(matches!(eventually(fails).await.expect("it stops serving"), Error::Unknown(_)));
    assert_eq!(ask(&cluster, "status --dir .")?["observers"], serde_json::json!([]));
    Ok(())
}

#[tokio::test]
async fn a_revoked_key_reads_for_at_most_ten_seconds_at_an_observer_that_is_cut_off() -> Result<()>
{
    let mut cluster = launch(3).await?;
    let id = cluster.add_observer(0, Some(ReplicaId(0))).await?;
    let line = cluster.direct(id, &cluster.key(MemberId(1))?)?;
    let read = async |token| {
        let request = kestrel_api::pb::GetAccountRequest { account: PAYEE.0, token };
        line.ledger().get_account(line.sign(request)).await.is_ok()
    };
    eventually(|| async { read(Some(0)).await.then_some(()) }).await.expect("the key is good");

    // It still reaches its source, which is cut off with it.
    cluster.network().partition(&[ReplicaId(0)]);
    let options = Options { deadline: TIMEOUT, ..Options::default() };
    let operator = cluster.client_at(1, MemberId::OPERATOR, options)?.pinned(ReplicaId(1));
    let revoke = Admin::RevokeKey { member: MemberId(1), key: KeyId(1) };
    let decision = operator.submit(7, Seq(1), Operation::Admin(revoke.into())).await?;
    assert_eq!(decision.outcome, Outcome::Settled);
    let revoked_at = Instant::now();
    assert!(!read(None).await, "a linearizable read missed the revocation");
    tokio::time::sleep_until((revoked_at + Duration::from_secs(10)).into()).await;
    assert!(!read(Some(0)).await);
    Ok(())
}

#[tokio::test]
async fn after_a_recovery_an_observer_follows_unless_it_holds_what_was_given_up() -> Result<()> {
    let mut cluster = launch(3).await?;
    let (behind, ahead) =
        (cluster.add_observer(0, None).await?, cluster.add_observer(1, None).await?);
    let bank = client(&cluster)?;
    assert_eq!(bank.submit(7, Seq(1), one_cent()).await?.outcome, Outcome::Settled);
    assert_eq!(received(&cluster, behind).await?, 1);
    cluster.pause(behind);
    assert_eq!(received(&cluster, ReplicaId(0)).await?, 1);
    cluster.kill(ReplicaId(0));
    assert_eq!(bank.submit(7, Seq(2), one_cent()).await?.outcome, Outcome::Settled);
    assert_eq!(received(&cluster, ahead).await?, 2);

    lost_majority::lose_disks(&cluster, &[1, 2].map(ReplicaId)).await?;
    cluster.resume(behind);
    let option = format!(" --without-observer {ahead}");
    let refusal = lost_majority::recover_as_advised(&cluster).await.unwrap_err().to_string();
    assert!(refusal.contains("nothing was changed") && refusal.contains(&option), "{refusal}");
    lost_majority::recover_as_advised_with(&cluster, &option).await?;
    assert_eq!(received(&cluster, behind).await?, 1);
    assert!(!cluster.exited(ahead).await?.success());
    assert!(cluster.log(ahead).contains("a recovery has given up"), "{}", cluster.log(ahead));
    cluster.wipe(ahead)?;
    cluster.start(ahead)?;
    assert_eq!(received(&cluster, ahead).await?, 1);
    Ok(())
}

/// A source's word decides how recent its follower's reads are, so a stolen one must lose that say.
#[tokio::test(flavor = "multi_thread")]
async fn an_observer_hangs_up_on_a_source_that_has_been_removed() -> Result<()> {
    let mut cluster = launch(1).await?;
    let source = cluster.add_observer(0, None).await?;
    let follower = cluster.add_observer(0, Some(source)).await?;
    let last_event = |cluster: &Cluster| {
        let (log, address) = (cluster.log(follower), cluster.addresses(source).peers.to_string());
        log.lines().rfind(|line| line.contains(&address)).map(String::from)
    };
    let is_up = || async { last_event(&cluster).filter(|it| it.contains("link up")) };
    eventually(is_up).await.expect("it dials its source");

    cluster.remove_observer(source)?;
    let is_down = || async { last_event(&cluster).filter(|it| it.contains("no longer lists")) };
    eventually(is_down).await.expect("it hangs up");
    assert_eq!(client(&cluster)?.submit(7, Seq(1), one_cent()).await?.outcome, Outcome::Settled);
    assert_eq!(received(&cluster, follower).await?, 1);
    assert!(is_down().await.is_some(), "it has dialed again\n{}", cluster.log(follower));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_observer_joins_a_restored_cluster_and_serves_the_history_from_before() -> Result<()> {
    let mut old = launch(1).await?;
    let id = old.add_observer(0, None).await?;
    let paid = client(&old)?.submit(7, Seq(1), one_cent()).await?;
    kestrel_json(&old.dir(), "backup --out backup --profile cluster.toml --deadline-ms 120000")?;
    let genesis = Genesis::Backup(vec![old.dir().join("backup")], old.dir());
    let mut new = Cluster::launch(Spec { genesis, ..spec(1) }).await?;
    new.remove_observer(id)?;
    assert_eq!(new.add_observer(0, None).await?, id);
    assert_eq!(received(&new, id).await?, 1);
    let found = client(&new)?.pinned(id).status(7, Seq(1), Freshness::Linearizable).await?;
    assert_eq!(found.map(|it| it.decision), Some(paid));
    Ok(())
}

//! A key that was revoked in the part of the history that is lost stays out until it is revoked again.

use kestrel_api::pb::{self, ledger_client::LedgerClient};
use kestrel_client::Error;
use kestrel_lab::cluster::Genesis;
use kestrel_types::{Request, Seq};
use tokio::{io::AsyncWriteExt, net::unix::pipe};
use tonic_health::pb::{
    HealthCheckRequest, health_check_response::ServingStatus, health_client::HealthClient,
};

use super::{
    lost_majority::{lose_disks, recover},
    *,
};

const THIEF: MemberId = MemberId(1);

fn revoke(cluster: &Cluster) -> Result<()> {
    let revoke = "member keys revoke 1 1 --client 9 --seq 1 --deadline-ms 120000";
    kestrel_json(&cluster.dir(), &format!("{revoke} --profile cluster.toml")).map(drop)
}

/// The options of the command that `kestrel recover` advises.
pub(super) fn advice(cluster: &Cluster) -> Result<String> {
    let shown = recover(cluster, "")?.1;
    Ok(shown.trim_end().rsplit_once("kestrel recover --dir .").expect(&shown).1.into())
}

async fn assert_closed(cluster: &Cluster) -> Result<()> {
    for id in cluster.ids() {
        cluster.serving(id).await?;
        let thief = cluster.direct(id, &cluster.key(THIEF)?)?;
        let paid = thief.submit(666, &[Request { seq: Seq(1), operation: one_cent() }]).await;
        for error in [paid.err(), thief.balance(PAYER, None).await.err(), thief.feed().await.err()]
        {
            let error = error.expect("the key was honoured");
            assert!(error.message().contains("not yet opened"), "{error}");
        }
    }
    assert_eq!(status_says(cluster, "It serves only the operator").await, Some(1));
    Ok(())
}

/// The rest of the runbook. Afterwards a new key works at every replica, and the thief has paid nothing.
async fn revoke_again_and_open(cluster: &Cluster) -> Result<()> {
    revoke(cluster)?;
    let add = "member keys add 1 --out new.key --client 9 --seq 2 --deadline-ms 120000";
    kestrel_json(&cluster.dir(), &format!("{add} --profile cluster.toml"))?;
    kestrel_json(&cluster.dir(), "open --dir .")?;
    let key = fs::read_to_string(cluster.dir().join("new.key"))?.trim().parse()?;
    let options = Options { deadline: TIMEOUT, ..Options::default() };
    let bank = Client::new(cluster.profile(), key, options)?;
    for id in cluster.ids() {
        assert_eq!(bank.pinned(id).balance(PAYEE, Freshness::Linearizable).await?.balance.0, 0);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_cluster_serves_only_the_operator_until_it_is_opened() -> Result<()> {
    let old = launch(3).await?;
    kestrel_json(&old.dir(), "backup --out backup --profile cluster.toml")?;
    revoke(&old)?;
    let genesis = Genesis::Backup(vec![old.dir().join("backup")], old.dir());
    let new = Cluster::init(Spec { genesis, ..spec(3) })?;
    new.start_all()?;
    new.ready().await?;
    assert_closed(&new).await?;

    new.wipe(ReplicaId(2))?;
    new.start(ReplicaId(2))?;
    assert_closed(&new).await?;
    revoke_again_and_open(&new).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovered_cluster_serves_only_the_operator_until_it_is_opened() -> Result<()> {
    let cluster = launch(3).await?;
    let survivor = ReplicaId((cluster.leader().await?.0 + 1) % 3);
    let lost = Vec::from_iter(cluster.ids().filter(|id| *id != survivor));
    let thief = client(&cluster)?.pinned(survivor);
    thief.balance(PAYER, Freshness::Linearizable).await?;

    // The survivor takes a payment that it cannot pass on, and misses the revocation.
    cluster.network().partition(&[survivor]);
    let theft = thief.submit(666, Seq(2), one_cent());
    revoke(&cluster)?;
    lost.iter().for_each(|id| cluster.kill(*id));
    cluster.network().heal();
    lose_disks(&cluster, &lost).await?;
    let (is_done, said) = recover(&cluster, &advice(&cluster)?)?;
    ensure!(is_done, "{said}");
    assert_closed(&cluster).await?;
    revoke_again_and_open(&cluster).await?;
    let theft = theft.await;
    assert!(matches!(theft, Err(Error::Unauthenticated(_))), "{theft:?}");
    Ok(())
}

/// The streams are from before the closing, so no later look at their key keeps them out.
#[tokio::test(flavor = "multi_thread")]
async fn a_closing_holds_up_open_streams_and_the_operators_other_keys() -> Result<()> {
    let cluster = launch(3).await?;
    let (survivor, lost) = (ReplicaId(2), [0, 1].map(ReplicaId));
    let thief = client(&cluster)?.pinned(survivor);
    thief.balance(PAYER, Freshness::Linearizable).await?;
    let add = "member keys add 0 --out other.key --client 8 --seq 1 --deadline-ms 120000";
    kestrel_json(&cluster.dir(), &format!("{add} --profile cluster.toml"))?;
    thief.balance(PAYER, Freshness::Linearizable).await?;
    lose_disks(&cluster, &lost).await?;
    let (is_done, said) = recover(&cluster, &advice(&cluster)?)?;
    ensure!(is_done, "{said}");

    let theft = thief.submit(666, Seq(2), one_cent());
    assert_closed(&cluster).await?;
    let other = fs::read_to_string(cluster.dir().join("other.key"))?.trim().parse()?;
    let read = cluster.direct(survivor, &other)?.balance(PAYER, None).await;
    assert!(read.is_err_and(|it| it.message().contains("only the operator's key 1")));
    revoke_again_and_open(&cluster).await?;
    assert!(theft.await.is_err());
    Ok(())
}

/// Its stream is from before the recovery, and the replica that `kestrel open` missed would hold the batch.
#[tokio::test(flavor = "multi_thread")]
async fn a_closed_replica_ends_a_members_stream() -> Result<()> {
    let (cluster, survivor) = (launch(3).await?, ReplicaId(2));
    let (sender, mut responses) = cluster.direct(survivor, &cluster.key(THIEF)?)?.stream().await?;
    lose_disks(&cluster, &[0, 1].map(ReplicaId)).await?;
    let (is_done, said) = recover(&cluster, &advice(&cluster)?)?;
    ensure!(is_done, "{said}");
    let requests = vec![(&Request { seq: Seq(1), operation: one_cent() }).into()];
    let batches = vec![pb::Batch {
        id: 1,
        client: 666,
        requests,
        timeline: None,
        after_height: 0,
        signature: None,
        approval: None,
        since: None,
        since_time_us: None,
        columns: None,
    }];
    _ = sender.send(pb::SubmitRequest { batches, ..Default::default() }).await;
    // A replica that holds a batch sends twenty of these a second.
    for _ in 0..400 {
        if let Err(end) = responses.message().await {
            assert!(end.message().contains("not yet opened"), "{end}");
            return Ok(());
        }
    }
    panic!("the stream goes on, so its client has no reason to leave");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_closed_replica_does_not_say_that_members_should_be_sent_to_it() -> Result<()> {
    let (cluster, id) = (launch(3).await?, ReplicaId(2));
    let claims = async || {
        let is_ready = cluster.admin_get(id, "/readyz").await?.0 == 200;
        let is_counted = cluster.admin_get(id, "/metrics").await?.1.contains("\nkestrel_serving 1");
        let channel = cluster.direct(id, &cluster.key(THIEF)?)?.channel();
        let ping = LedgerClient::new(channel.clone()).ping(pb::PingRequest {}).await?.into_inner();
        let health = HealthClient::new(channel).check(HealthCheckRequest::default()).await?;
        let is_healthy = health.into_inner().status() == ServingStatus::Serving;
        anyhow::Ok([is_ready, is_counted, ping.serving, is_healthy])
    };
    received(&cluster, id).await?;
    lose_disks(&cluster, &[0, 1].map(ReplicaId)).await?;
    let (is_done, said) = recover(&cluster, &advice(&cluster)?)?;
    ensure!(is_done, "{said}");
    assert_closed(&cluster).await?;
    assert_eq!(claims().await?, [false; 4]);
    assert_eq!(
        status_says(&cluster, "0 more may fail. It serves only the operator").await,
        Some(1)
    );
    cluster.open().await?;
    eventually(|| async { claims().await.ok().filter(|it| *it == [true; 4]) })
        .await
        .expect("it is open");
    Ok(())
}

/// The second run reads its key after it has planned, and a pipe holds it there.
#[tokio::test(flavor = "multi_thread")]
async fn a_run_succeeds_if_an_earlier_recovery_ends_under_it() -> Result<()> {
    let cluster = launch(3).await?;
    received(&cluster, ReplicaId(2)).await?;
    lose_disks(&cluster, &[0, 1].map(ReplicaId)).await?;
    let (dir, advised) = (cluster.dir(), advice(&cluster)?);
    sh(&dir, "mkfifo pipe")?;
    let height = advised.rsplit(' ').next().expect("it ends in a height");
    let command = format!("recover --dir . --key pipe --continue-from {height}");
    let second = std::thread::spawn(move || kestrel(&dir, &command));
    let open = || async { pipe::OpenOptions::new().open_sender(cluster.dir().join("pipe")).ok() };
    let mut pipe = eventually(open).await.expect("the second run reads its key");
    let (is_done, said) = recover(&cluster, &advised)?;
    pipe.write_all(&fs::read(cluster.dir().join("keys/operator.key"))?).await?;
    drop(pipe);
    let second = second.join().expect("it does not panic")?;
    ensure!(is_done, "{said}");
    let said = text(&second);
    ensure!(
        second.status.success() && said.contains("`kestrel open --dir . --key pipe`"),
        "{said}"
    );
    assert_closed(&cluster).await
}

/// It was not there to be closed, so its directory lacks the mark.
#[tokio::test(flavor = "multi_thread")]
async fn a_machine_that_joins_a_closed_cluster_is_closed_too() -> Result<()> {
    let (cluster, id) = (launch(3).await?, ReplicaId(0));
    received(&cluster, ReplicaId(2)).await?;
    lose_disks(&cluster, &[0, 1].map(ReplicaId)).await?;
    let (is_done, said) = recover(&cluster, &advice(&cluster)?)?;
    ensure!(is_done, "{said}");
    assert_closed(&cluster).await?;

    cluster.wipe(id)?;
    let mark = cluster.replica_dir(id).join("closed-to-members");
    fs::remove_file(&mark)?;
    cluster.start(id)?;
    assert_closed(&cluster).await?;
    assert!(mark.exists());
    let read = || async {
        let words = "balance 10 --as 1 --profile cluster.toml --deadline-ms 2000";
        text(&kestrel(&cluster.dir(), words).ok()?).contains("closed to members").then_some(())
    };
    eventually(read).await.expect("a member is told why");
    revoke_again_and_open(&cluster).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_closed_replica_shows_its_console_to_one_key_only() -> Result<()> {
    let (cluster, id) = (launch(3).await?, ReplicaId(2));
    let add = "member keys add 0 --out other.key --client 8 --seq 1 --deadline-ms 120000";
    kestrel_json(&cluster.dir(), &format!("{add} --profile cluster.toml"))?;
    received(&cluster, id).await?;
    lose_disks(&cluster, &[0, 1].map(ReplicaId)).await?;
    let (is_done, said) = recover(&cluster, &advice(&cluster)?)?;
    ensure!(is_done, "{said}");
    assert_closed(&cluster).await?;

    let codes = || {
        let url = format!("http://{}/console/overview", cluster.addresses(id).admin);
        ["keys/operator.key", "other.key"].map(|file| {
            let key = format!("-H \"Authorization: Bearer $(cat {file})\"");
            let curl = format!("curl -s -o /dev/null -w '%{{http_code}}' {key} {url} > code");
            sh(&cluster.dir(), &curl).unwrap();
            fs::read_to_string(cluster.dir().join("code")).unwrap()
        })
    };
    assert_eq!(codes(), ["200", "503"]);
    cluster.open().await?;
    assert_eq!(codes(), ["200", "200"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_key_is_not_the_one_whose_revocation_was_lost() -> Result<()> {
    let old = launch(1).await?;
    let run = |cluster: &Cluster, words: &str| {
        kestrel(&cluster.dir(), &format!("{words} --profile cluster.toml --deadline-ms 120000"))
    };
    kestrel_json(&old.dir(), "backup --out backup --profile cluster.toml")?;
    for words in ["member keys add 1 --client 8 --seq 1", "member add 9 --name Nine"] {
        assert!(run(&old, words)?.status.success());
    }
    let genesis = Genesis::Backup(vec![old.dir().join("backup")], old.dir());
    let new = Cluster::launch(Spec { genesis, ..spec(1) }).await?;
    // As after a recovery, the files are still there, and the ledger has forgotten their keys.
    sh(&new.dir(), &format!("cp -n {}/keys/member-* keys/", old.dir().display()))?;

    for words in [
        "member keys add 1",
        "member keys add 1 --client 8 --seq 1",
        "member add 9 --name Nine --client 8 --seq 2",
    ] {
        let output = run(&new, words)?;
        let said = text(&output);
        assert!(!output.status.success() && said.contains("--out"), "{words}: {said}");
    }
    let operator = new.client(MemberId::OPERATOR)?;
    let keys = async |id| operator.member(MemberId(id), Freshness::Linearizable).await;
    assert_eq!((keys(1).await?.keys.len(), keys(9).await?.keys.len()), (1, 0));
    assert!(run(&new, "member keys add 1 --out keys/member-1.2.key")?.status.success());
    assert_eq!(keys(1).await?.keys.len(), 2);

    // As if the command that made the file had got no answer.
    let mark = new.dir().join("keys/member-9.key.pending");
    fs::write(&mark, format!("--client 8 --seq 2 in {} 0\n", new.profile().cluster.0))?;
    assert!(run(&new, "member add 9 --name Nine --client 8 --seq 2")?.status.success());
    assert_eq!((keys(9).await?.keys.len(), mark.exists()), (1, false));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_changes_the_name_of_the_timeline() -> Result<()> {
    let name = async |cluster: &Cluster| {
        let mut request = tonic::Request::new(pb::GetClientRequest::default());
        let key = cluster.key(THIEF)?;
        request.metadata_mut().insert("authorization", format!("Bearer {}", key.reveal()).parse()?);
        let channel = cluster.direct(ReplicaId(0), &key)?.channel();
        anyhow::Ok(LedgerClient::new(channel).get_client(request).await?.into_inner().timeline)
    };
    let old = launch(1).await?;
    kestrel_json(&old.dir(), "backup --out backup --profile cluster.toml")?;
    let mut names = vec![name(&old).await?];
    for _ in 0..2 {
        let genesis = Genesis::Backup(vec![old.dir().join("backup")], old.dir());
        let new = Cluster::init(Spec { genesis, ..spec(1) })?;
        new.start_all()?;
        new.ready().await?;
        new.open().await?;
        let own = name(&new).await?;
        assert!(!names.contains(&own), "{own:?} is among {names:?}");
        names.push(own);

        let (sender, mut responses) = new.direct(ReplicaId(0), &new.key(THIEF)?)?.stream().await?;
        for (id, &timeline) in (1..).zip(&names) {
            let requests = vec![(&Request { seq: Seq(id), operation: one_cent() }).into()];
            let batches = vec![pb::Batch {
                id,
                client: 666,
                requests,
                timeline,
                after_height: 0,
                signature: None,
                approval: None,
                since: None,
                since_time_us: None,
                columns: None,
            }];
            sender.send(pb::SubmitRequest { batches, ..Default::default() }).await?;
            while responses.message().await?.expect("it goes on").replies.is_empty() {}
        }
        let paid = client(&new)?.balance(PAYEE, Freshness::Linearizable).await?.balance.0;
        assert_eq!(paid, 1, "only the batch that names its own timeline is applied");
    }
    Ok(())
}

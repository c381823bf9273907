//! One disk was full and was freed by a retention. "The other replicas still answer for those blocks."

use kestrel_types::{Place, Seq, TEXT_BYTES_MAX};
use kestrel_wan::Delays;

use super::*;

const TRIMMED: ReplicaId = ReplicaId(0);

/// Pays enough to fill a segment of the history, under as many numbers of this client.
pub(super) async fn fill_a_segment(cluster: &Cluster, number: u64) -> Result<()> {
    let reference = Some("x".repeat(TEXT_BYTES_MAX).into());
    let payment = Transfer { reference, ..Transfer::new(PAYER, PAYEE, Amount(1)) };
    let (client, round) = (client(cluster)?, (2_000_000 / TEXT_BYTES_MAX) as u64);
    for first in (0..20).map(|nth| nth * round + 1) {
        let submit = |seq| client.submit(number, Seq(seq), Operation::Transfer(payment.clone()));
        for answer in Vec::from_iter((first..first + round).map(submit)) {
            assert_eq!(answer.await?.outcome, Outcome::Settled);
        }
    }
    Ok(())
}

/// Leaves a backup of the first payment in `earlier`, and the profile of the trimmed replica's site
/// in `cluster.toml`.
async fn with_one_replica_trimmed() -> Result<Cluster> {
    let spec = Spec { is_unlimited: true, network: Delays::reference().into(), ..spec(7) };
    let cluster = Cluster::launch(spec.set("storage.snapshot_interval_blocks=20")).await?;
    _ = client(&cluster)?.submit(7, Seq(1), one_cent()).await?;
    kestrel_json(&cluster.dir(), "backup --out earlier --profile cluster.toml")?;
    fill_a_segment(&cluster, 1).await?;
    pay_a_while(&cluster).await?;
    cluster.whole().await?;
    cluster.set(TRIMMED, "storage.retention_mib=16");
    restart_in_turn(&cluster, [TRIMMED]).await?;
    let status = async |id| {
        anyhow::Ok(client(&cluster)?.pinned(id).status(7, Seq(1), Freshness::Linearizable).await)
    };
    eventually(|| async { status(TRIMMED).await.ok()?.err() }).await.expect("it is trimmed");
    assert!(status(ReplicaId(1)).await??.is_some());
    fs::write(cluster.dir().join("cluster.toml"), cluster.profile_at(TRIMMED.index()).to_toml())?;
    Ok(cluster)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_whole_backup_holds_the_history_that_six_replicas_keep() -> Result<()> {
    let cluster = with_one_replica_trimmed().await?;
    let backup = kestrel_json(&cluster.dir(), "backup --out whole --profile cluster.toml")?;
    assert_eq!(backup["first_height"], 1, "it exited with 0: {backup}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_increment_finds_the_blocks_that_six_replicas_keep() -> Result<()> {
    let cluster = with_one_replica_trimmed().await?;
    let increment = "backup --after earlier --out increment --profile cluster.toml";
    kestrel_json(&cluster.dir(), increment).map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_is_not_told_too_old_of_a_payment_that_six_replicas_keep() -> Result<()> {
    let cluster = with_one_replica_trimmed().await?;
    let bank = client(&cluster)?;
    bank.ready().await?;
    let answers = [
        bank.submit(7, Seq(1), one_cent()).await.map(drop),
        bank.status(7, Seq(1), Freshness::Linearizable).await.map(drop),
        bank.feed(Place::default()).next().await.map(drop),
    ];
    assert_eq!(answers, [const { Ok(()) }; 3]);
    Ok(())
}

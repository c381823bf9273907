//! Coming back never takes the memory of two states, and a ledger does not outgrow its memory.

use std::{fs, time::Duration};

use anyhow::{Context, Result};
use kestrel_api::{REQUEST_BYTES_MAX, pb};
use kestrel_lab::cluster::{Cluster, Genesis, Spec, eventually};
use kestrel_types::*;

const ACCOUNTS: u64 = 4_000_000;
const BANK: MemberId = MemberId(1);

fn status_kib(cluster: &Cluster, id: ReplicaId, field: &str) -> Result<u64> {
    let status =
        fs::read_to_string(format!("/proc/{}/status", cluster.pid(id).context("it is down")?))?;
    let kib = status.lines().find_map(|it| it.strip_prefix(field)?.split_whitespace().next());
    Ok(kib.context("Linux reports it")?.parse()?)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rebuild_and_a_restart_take_little_more_memory_than_an_idle_replica() -> Result<()> {
    let genesis = Genesis::Written(Box::new(|file| {
        writeln!(file, "account,member,balance")?;
        (1..=ACCOUNTS).try_for_each(|id| writeln!(file, "{id},1,1000"))
    }));
    let spec = Spec { genesis, ..Spec::with_accounts(3, &[]) }.set("storage.retention_mib=1");
    let (cluster, id) = (Cluster::launch(spec).await?, ReplicaId(2));
    let steady_kib = status_kib(&cluster, id, "VmRSS:")?;

    // The first blocks are deleted, so only a snapshot can rebuild a replica.
    let (bank, mut height) = (cluster.client(BANK)?, Height(0));
    for seq in 1..=300 {
        let transfer = Transfer::new(AccountId(seq), AccountId(ACCOUNTS - seq), Amount(1));
        height = bank.submit(1, Seq(seq), Operation::Transfer(transfer)).await?.place.height;
    }
    cluster.raise_floor(height).await?;
    let is_trimmed = |id| !cluster.data_dir(id).join("history-0000000001.blocks").exists();
    eventually(|| async { cluster.ids().all(is_trimmed).then_some(()) })
        .await
        .context("no block is deleted")?;

    cluster.wipe(id)?;
    for installed in [1, 0] {
        cluster.start(id)?;
        assert_eq!(cluster.serving(id).await?.counters.snapshots_installed, installed);
        let peak_kib = status_kib(&cluster, id, "VmHWM:")?;
        assert!(5 * peak_kib <= 6 * steady_kib, "{peak_kib} KiB, against {steady_kib} when idle");
        cluster.kill(id);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_account_for_which_there_is_no_memory_is_opened_only_once_there_is() -> Result<()> {
    const LIMIT_MIB: u64 = 256;
    const FITTING: u64 = (LIMIT_MIB << 20) / 96;
    let genesis = Genesis::Written(Box::new(|file| {
        writeln!(file, "account,member,balance")?;
        (1..FITTING).try_for_each(|id| writeln!(file, "{id},1,0"))
    }));
    let spec = Spec { genesis, ..Spec::with_accounts(1, &[]) };
    let (cluster, id) =
        (Cluster::launch(spec.set(&format!("tuning.memory_mib={LIMIT_MIB}"))).await?, ReplicaId(0));
    let open = async |account| {
        let admin = Admin::OpenAccount {
            account: AccountId(account),
            owner: BANK,
            currency: Currency::EUR,
        };
        let options =
            kestrel_client::Options { deadline: Duration::from_secs(10), ..Default::default() };
        let operator = kestrel_client::Client::new(
            cluster.profile(),
            cluster.key(MemberId::OPERATOR)?,
            options,
        )?;
        anyhow::Ok(operator.submit(1, Seq(account), Operation::Admin(admin.into())).await?.outcome)
    };
    assert_eq!(open(FITTING).await?, Outcome::Settled);
    let error = format!("{:#}", open(FITTING + 1).await.unwrap_err());
    assert!(error.contains(&format!("has memory for only {FITTING} accounts")), "{error}");

    cluster.kill(id);
    cluster.set(id, "tuning.memory_mib=1024");
    cluster.start(id)?;
    cluster.serving(id).await?;
    assert_eq!(open(FITTING + 1).await?, Outcome::Settled);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_message_with_too_many_batches_is_refused_before_they_take_memory() -> Result<()> {
    let (cluster, id) =
        (Cluster::launch(Spec::with_accounts(1, &[(1, 1, 1)])).await?, ReplicaId(0));
    let (sender, mut responses) = cluster.direct(id, &cluster.key(BANK)?)?.stream().await?;
    let before_kib = status_kib(&cluster, id, "VmHWM:")?;
    // It takes four bytes on the wire.
    let batch = pb::Batch { columns: Some(Box::default()), ..Default::default() };
    sender
        .send(pb::SubmitRequest {
            batches: vec![batch; REQUEST_BYTES_MAX / 4],
            ..Default::default()
        })
        .await?;
    let refusal = loop {
        match responses.message().await {
            Ok(response) => _ = response.context("the stream has ended well")?,
            Err(refusal) => break refusal,
        }
    };
    assert!(refusal.message().contains("at most 16384 batches"), "{refusal}");
    let grown = (status_kib(&cluster, id, "VmHWM:")?.saturating_sub(before_kib) << 10) as usize;
    assert!(grown <= 16 * REQUEST_BYTES_MAX, "it took {} MiB", grown >> 20);
    Ok(())
}

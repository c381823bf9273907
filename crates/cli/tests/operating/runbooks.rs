//! What the runbooks and the errors advise, as a table. Each row is followed while members pay: on
//! one replica and then on all seven at once, in a crash loop, interrupted, and twice over.

use std::time::Instant;

use anyhow::Context;
use futures_util::future::try_join_all;

use super::*;

/// Something that is done to a stopped replica.
#[derive(Clone, Copy)]
enum Step {
    Nothing,
    /// A script, in the replica's directory. It has `$KESTREL`, `$ID`, and in `$OTHER` the directory
    /// of a replica of another cluster.
    Shell(&'static str),
    /// Installs a release in which this hash has another label, or else the sound one.
    Install(Option<&'static str>),
    Set(&'static str),
    /// To a host that has never seen it.
    Move,
}
use Step::*;

struct Row {
    mishap: Step,
    /// The advice with which the replica then exits. With none, it runs.
    advice: Option<&'static str>,
    /// It may be applied twice.
    remedy: Step,
}

const fn refused(mishap: Step, advice: &'static str, remedy: Step) -> Row {
    Row { mishap, advice: Some(advice), remedy }
}

const fn runs(mishap: Step, remedy: Step) -> Row {
    Row { mishap, advice: None, remedy }
}

const ROLL_BACK: Step = Install(None);
const PUT_DATA_BACK: Step = Shell("if [ -d aside ]; then rm -rf data; mv aside data; fi");
const RENEW: Step = Shell("$KESTREL certificate renew --dir .. --replica $ID");

const WHAT_LAST_RAN: &str = "put back what last ran";

const RELEASES: &[Row] = &[
    refused(Install(Some("row")), WHAT_LAST_RAN, ROLL_BACK),
    refused(Install(Some("node")), WHAT_LAST_RAN, ROLL_BACK),
    refused(Install(Some("state")), WHAT_LAST_RAN, ROLL_BACK),
    refused(Install(Some("header")), WHAT_LAST_RAN, ROLL_BACK),
    // An upgrade and its rollback, which is also a plain restart.
    runs(Set("execution.trial_rules=true"), Set("execution.trial_rules=false")),
];

const SETTINGS: &[Row] = &[
    refused(
        Shell(
            r#"cp replica.toml kept.toml; own=$((ID + 1))
            key() { grep -E '^    "[0-9a-f]{64}",' $1 | sed -n $2p; }
            for n in 1 2 3 4 5 6 7; do
                [ $n = $own ] || sed -i "s/$(key kept.toml $n)/$(key $OTHER/replica.toml 1)/" replica.toml
            done"#,
        ),
        "put back what last ran",
        Shell("cp kept.toml replica.toml"),
    ),
    refused(
        Shell("mv data aside; cp -a $OTHER/data ."),
        "that the right disk is mounted",
        PUT_DATA_BACK,
    ),
    refused(
        Shell("mv data aside; cp -a ../replica-$(((ID + 1) % 7))/sample data"),
        "that the right disk is mounted",
        PUT_DATA_BACK,
    ),
    refused(Shell("chmod 644 signing.key"), "chmod 600", Shell("chmod 600 signing.key")),
    refused(Shell("cp $OTHER/tls.* ."), "kestrel certificate renew", RENEW),
    // A renewal that stopped between its two files, and one that is merely due.
    refused(Shell("cp $OTHER/tls.key ."), "kestrel certificate renew", RENEW),
    runs(Nothing, RENEW),
];

const DISKS: &[Row] = &[
    // A damaged snapshot needs no remedy.
    runs(
        Shell("printf damage | dd of=$(ls data/snapshot-0* | tail -1) bs=1 seek=20 conv=notrunc"),
        Nothing,
    ),
    // A copy to another disk that had not got to the snapshots when the replica was started.
    runs(
        Shell("mkdir late; mv data/snapshot-* late"),
        Shell("if [ -d late ]; then mv -n late/* data || true; rm -r late; fi"),
    ),
    // Replacing a machine, or rebuilding a replica. On all seven that was a mistake, and is undone.
    runs(Shell("mv data aside"), PUT_DATA_BACK),
    runs(Move, Nothing),
];

struct Drill {
    cluster: Cluster,
    other: Cluster,
}

impl Drill {
    fn apply(&self, step: Step, id: ReplicaId) -> Result<()> {
        let Self { cluster, other } = self;
        match step {
            Nothing => {}
            Shell(script) => {
                let (program, other) =
                    (env!("CARGO_BIN_EXE_kestrel"), other.replica_dir(ReplicaId(0)));
                let names = format!("KESTREL={program} ID={id} OTHER={}", other.display());
                sh(&cluster.replica_dir(id), &format!("{names}; {script}"))?;
            }
            Install(label) => {
                let program = label.map(|label| bad_release::build(cluster, label)).transpose()?;
                cluster.install(id, program.as_deref());
            }
            Set(setting) => cluster.set(id, setting),
            Move => cluster.move_away(id)?,
        }
        Ok(())
    }

    async fn follow(&self, row: &Row, ids: &[ReplicaId]) -> Result<()> {
        let cluster = &self.cluster;
        ids.iter().for_each(|id| cluster.kill(*id));
        ids.iter().try_for_each(|id| self.apply(row.mishap, *id))?;
        for _ in 0..3 {
            try_join_all(ids.iter().map(|id| self.try_to_start(*id, row.advice))).await?;
            ids.iter().for_each(|id| cluster.kill(*id));
        }
        for lifetime_ms in [Some(15), Some(60), None] {
            ids.iter().try_for_each(|id| self.apply(row.remedy, *id))?;
            ids.iter().try_for_each(|id| cluster.start(*id))?;
            if let Some(lifetime_ms) = lifetime_ms {
                sleep(Duration::from_millis(lifetime_ms)).await;
                ids.iter().for_each(|id| cluster.kill(*id));
            }
        }
        cluster.whole().await
    }

    /// A start that is refused must leave the log and the snapshots as they were.
    async fn try_to_start(&self, id: ReplicaId, advice: Option<&str>) -> Result<()> {
        let cluster = &self.cluster;
        let Some(advice) = advice else {
            cluster.start(id)?;
            return cluster.status_until(id, |_| true).await.map(drop);
        };
        let kept = ["snapshot-0", "snapshot-layer", "log-", "cut-", "went-back"];
        let before = fingerprints(&cluster.data_dir(id), &kept)?;
        let last_words = refuses(cluster, id, &[65, 78]).await?;
        ensure!(last_words.contains(advice), "{last_words}");
        let after = fingerprints(&cluster.data_dir(id), &kept)?;
        ensure!(after == before, "replica {id} had {before:?}, and has {after:?}");
        Ok(())
    }
}

/// On a busy machine a while of paying makes few blocks, and snapshots are saved in the background.
async fn pay_until_each_has_a_snapshot(cluster: &Cluster, ids: &[ReplicaId]) -> Result<i64> {
    let (began, mut paid) = (Instant::now(), 0);
    for &id in ids {
        while sh(&cluster.data_dir(id), "ls snapshot-0*").is_err() {
            ensure!(began.elapsed() < TIMEOUT, "replica {id} saves no snapshot");
            paid += pay_a_while(cluster).await?;
        }
    }
    Ok(paid)
}

async fn drill(rows: &[Row], snapshot_interval_blocks: u64, is_loaded: bool) -> Result<()> {
    let interval = format!("storage.snapshot_interval_blocks={snapshot_interval_blocks}");
    let (cluster, other) = (Cluster::launch(spec(7).set(&interval)).await?, launch(1).await?);
    other.kill(ReplicaId(0));
    let (drill, mut paid) = (Drill { cluster, other }, 0);
    let (cluster, all) = (&drill.cluster, Vec::from_iter(drill.cluster.ids()));
    for &id in &all {
        drill.apply(Shell("mkdir sample; cp data/log-* sample"), id)?;
    }
    for (nth, row) in rows.iter().enumerate() {
        for ids in [&[all[nth % all.len()]], &all[..]] {
            paid += pay_a_while(cluster).await?;
            if matches!(row.mishap, Shell(script) if script.contains("data/snapshot-")) {
                paid += pay_until_each_has_a_snapshot(cluster, ids).await?;
            }
            let load = if is_loaded { Some(Load::start(cluster).await?) } else { None };
            drill.follow(row, ids).await.with_context(|| format!("row {nth} on {ids:?}"))?;
            if let Some(load) = load {
                paid += load.finish().await?;
            }
        }
    }
    assert_eq!(cluster.crashes(), [""; 0]);
    assert_nothing_lost(cluster, paid).await
}

#[tokio::test]
async fn a_bad_release_is_rolled_back_under_load_with_snapshots() -> Result<()> {
    drill(RELEASES, 10, true).await
}

#[tokio::test]
async fn a_bad_release_is_rolled_back_when_idle_with_no_snapshot() -> Result<()> {
    drill(RELEASES, 1 << 40, false).await
}

#[tokio::test]
async fn wrong_settings_and_foreign_files_are_put_right_as_the_errors_say() -> Result<()> {
    drill(SETTINGS, 10, true).await
}

#[tokio::test]
async fn disks_are_repaired_replaced_and_moved_as_the_runbooks_say() -> Result<()> {
    drill(DISKS, 10, true).await
}

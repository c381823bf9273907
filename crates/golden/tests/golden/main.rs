//! Holds this build to what each release has pinned under `golden/`: it must compute the same
//! results, read that release's files and messages, and write them as that release did.
//!
//! `docs/versions.md` says what to do when one of these tests fails.

mod cases;
mod files;
mod format1;
mod release;
mod story;

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use kestrel_api::{json, pb};
use kestrel_archive::Backup;
use kestrel_format1::AnyLedger;
use kestrel_node::Fatal;
use kestrel_replica::{Clock, Config, Envelope, Tuning};
use kestrel_server::Report;
use kestrel_store::{History, HistoryOptions, SimDisk, snapshot};
use kestrel_types::*;

use crate::release::{for_each_live_release, for_each_release};

const UNKNOWN: RulesVersion = RulesVersion(RulesVersion::NEWEST.0 + 1);

#[test]
fn every_block_executes_as_it_did() -> Result<()> {
    for_each_release(|release| {
        let (disk, genesis) = (release.disk("backup")?, snapshot::name(Height(0)));
        let (mut ledger, _) = AnyLedger::load(&disk, &genesis, Default::default())?;
        for pinned in release.history()? {
            let ours = match &mut ledger {
                AnyLedger::Old(ledger, _) => ledger.execute(pinned.block.clone())?.into(),
                AnyLedger::Current(ledger) => {
                    ledger.execute(std::slice::from_ref(&pinned.block)).remove(0)
                }
            };
            let height = pinned.header.height;
            let effects = ours.effects.iter().zip(&pinned.effects);
            for ((_, request), (ours, theirs)) in pinned.body.requests().zip(effects) {
                ensure!(
                    ours == theirs,
                    "{request:?} in block {height} was {theirs:?}, and is {ours:?}"
                );
            }
            ensure!(ours.header == pinned.header, "block {height} has another header");
        }
        Ok(())
    })
}

#[test]
fn every_rules_version_is_pinned_with_each_operation_and_refusal() -> Result<()> {
    let mut pinned = Vec::new();
    for_each_release(|release| {
        let history = release.history()?;
        let missing = cases::missing(&history);
        ensure!(missing.is_empty(), "its log lacks {missing:?}");
        pinned.push(history[0].header.rules);
        Ok(())
    })?;
    for rules in (1..=RulesVersion::NEWEST.0).map(RulesVersion) {
        ensure!(pinned.contains(&rules), "no release pins rules version {rules}");
    }
    Ok(())
}

/// So a replica can be rolled back: until newer rules are activated, it writes what the release
/// before would have written.
#[test]
fn the_same_blocks_are_written_as_the_same_files() -> Result<()> {
    for_each_live_release(|release| {
        let blocks: Vec<_> = release.history()?.iter().map(|it| it.block.clone()).collect();
        let ours = files::write(release.genesis()?, &blocks)?;
        let pinned = release.files.iter().filter(|(name, _)| !name.starts_with("peers/"));
        let differ = pinned.filter(|(name, bytes)| ours.get(*name) != Some(bytes));
        let differ: Vec<_> = differ.map(|(name, _)| name).collect();
        ensure!(differ.is_empty(), "this build writes {differ:?} differently");
        Ok(())
    })
}

#[test]
fn every_backup_passes_an_audit_from_each_of_its_snapshots() -> Result<()> {
    for_each_release(|release| {
        let backup = Backup::on(release.disk("backup")?, files::CLUSTER, files::keys())?;
        let audit = |start: &Height| backup.verify(*start, |_| Ok(())).map(drop);
        backup.manifest.snapshots.iter().try_for_each(audit)
    })
}

#[test]
fn a_replica_boots_on_every_disk_and_loses_nothing() -> Result<()> {
    for_each_live_release(|release| {
        let config = Config {
            id: files::REPLICA,
            incarnation: Incarnation(1),
            entropy: [0; 32],
            signer: Box::new(|_, _| unreachable!("it only boots")),
            verifier: Arc::new(files::keys()),
            supported_rules: RulesSet::KNOWN,
            tuning: Tuning::default(),
        };
        let options = kestrel_node::Options { cluster: files::CLUSTER, ..Default::default() };
        let (disk, boot_marker) = (release.disk("replica")?, SimDisk::new());
        let genesis = || Ok(release.genesis().expect("it is pinned"));
        let node =
            kestrel_node::boot(config, options, disk, boot_marker, genesis, Clock::default())?;

        let history = release.history()?;
        let end = history.last().context("it has blocks")?.header;
        ensure!(*node.execution.final_state().header() == end, "its log was not replayed");
        // The log raises the floor, so the blocks below that are read from the files as they were.
        let floor = node.execution.final_state().globals().floor;
        let unbooted = History::open(release.disk("replica")?, HistoryOptions::default())?.reader();
        for pinned in history {
            let reader = if pinned.header.height < floor { &unbooted } else { &node.history };
            let found = reader.block(pinned.header.height)?;
            ensure!(found.executed == pinned, "block {} differs", pinned.header.height);
        }
        Ok(())
    })
}

#[test]
fn every_receipt_verifies() -> Result<()> {
    for_each_release(|release| {
        for line in release.lines("receipts.jsonl")? {
            let receipt = json::decode::<pb::Receipt>(&serde_json::from_str(line)?)?;
            Receipt::try_from(receipt)?.verify(&files::keys())?;
        }
        let proof = serde_json::from_slice(release.file("balance.json")?)?;
        BalanceProof::try_from(json::decode::<pb::BalanceProof>(&proof)?)?.verify(&files::keys())?;
        Ok(())
    })
}

#[test]
fn what_its_replicas_said_is_understood_and_said_alike() -> Result<()> {
    for_each_live_release(|release| {
        for line in release.lines("peers/messages.hex")? {
            let bytes = hex::decode(line)?;
            let envelope = Envelope::decode(&bytes).context("a message has changed")?;
            ensure!(envelope.encode() == bytes, "{envelope:?} has changed");
        }
        for line in release.lines("peers/reports.jsonl")? {
            let theirs: serde_json::Value = serde_json::from_str(line)?;
            let ours = serde_json::to_value(serde_json::from_str::<Report>(line)?)?;
            let mut fields = theirs.as_object().into_iter().flatten();
            ensure!(fields.all(|(name, _)| ours.get(name).is_some()), "a report has lost a field");
        }
        Ok(())
    })
}

/// Not as "not sound", which would have its owner throw a good backup away.
#[test]
fn a_backup_under_unknown_rules_asks_for_an_upgrade() -> Result<()> {
    for_each_release(|release| {
        let disk = release.disk("backup")?;
        let mut manifest = kestrel_store::backup::Manifest::read(&disk)?;
        manifest.end = files::certify(Header { next_rules: UNKNOWN, ..manifest.end.header });
        manifest.write(&disk)?;
        let error = Backup::on(disk, files::CLUSTER, files::keys()).err().context("it opened")?;
        ensure!(error.is::<UpgradeNeeded>() && !format!("{error:#}").contains("not sound"));
        Ok(())
    })
}

/// After a power cut the history can be ahead of the log, and so be the first to show newer rules.
#[test]
fn a_history_under_unknown_rules_is_left_as_it_is() -> Result<()> {
    for_each_release(|release| {
        let mut executed = release.history()?.swap_remove(0);
        let header = &mut Arc::make_mut(&mut executed).header;
        (header.rules, header.next_rules) = (UNKNOWN, UNKNOWN);
        let disk = SimDisk::new();
        let open = || History::open(disk.clone(), HistoryOptions::default());
        open()?.append(&FinalBlock { executed, certificate: None })?;
        let before = files::read(&disk)?;
        ensure!(matches!(open().map_err(Fatal::from), Err(Fatal::Upgrade(_))));
        ensure!(files::read(&disk)? == before);
        Ok(())
    })
}

//! The files that this build makes of a genesis and some blocks, with the code that replicas use.
//! They depend on nothing else, so they can be compared with those of an earlier release.
//!
//! ```text
//! backup/          as `kestrel backup` leaves it, with the genesis and a later snapshot
//! replica/         a data directory: log, history and that snapshot
//! receipts.jsonl   the first receipt of each case
//! balance.json     a proof of a balance
//! ```

use std::{collections::BTreeSet, sync::Arc};

use anyhow::{Context, Result};
use kestrel_api::{json, pb};
use kestrel_ledger::Ledger;
use kestrel_node::save_snapshot;
use kestrel_store::{
    Disk, History, HistoryOptions, HistoryOwner, Life, Log, LogOptions, Owner, Salt, SimDisk,
    backup::{BlockWriter, Manifest},
    history::StoredBlock,
    snapshot,
};
use kestrel_types::Roster;
use kestrel_types::*;

use crate::{cases::case, release::Files};

pub(crate) const CLUSTER: ClusterId = ClusterId(Digest([0x60; 32]));
pub(crate) const REPLICA: ReplicaId = ReplicaId(1);
pub(crate) const SNAPSHOT: Height = Height(100);
/// The others are final through a descendant.
const CERTIFIED_EVERY: u64 = 4;

fn signing_key(replica: u8) -> SigningKey {
    SigningKey::from_bytes(&[replica; 32])
}

pub(crate) fn keys() -> ClusterKeys {
    ClusterKeys::new(CLUSTER, Roster::founding((0..3).map(|id| signing_key(id).verifying_key())))
}

pub(crate) fn certify(header: Header) -> Finality {
    let claim = Claim::of(&header);
    let votes = [0, 2].map(|id| (ReplicaId(id), claim.sign(CLUSTER, &signing_key(id))));
    Finality {
        header,
        descendants: vec![],
        certificate: Certificate { claim, signatures: votes.into() },
    }
}

pub(crate) fn write(mut ledger: Ledger, blocks: &[Block]) -> Result<Files> {
    let (backup, replica) = (SimDisk::new(), SimDisk::new());
    save_snapshot(&backup, &snapshot::name(Height(0)), &ledger.checkpoint(), None)?;
    let executed = ledger.execute(blocks);
    let end = certify(ledger.tip());
    let make_final = |executed: Arc<Executed>| {
        let Header { height, .. } = executed.header;
        let is_certified = height.0 % CERTIFIED_EVERY == 0 || height == end.header.height;
        let certificate = is_certified.then(|| certify(executed.header).certificate);
        FinalBlock { executed, certificate }
    };
    let blocks: Vec<_> = executed.into_iter().map(make_final).collect();

    ledger.finalize(SNAPSHOT);
    let finality = certify(*ledger.final_header());
    for disk in [&backup, &replica] {
        let name = snapshot::name(SNAPSHOT);
        save_snapshot(disk, &name, &ledger.checkpoint(), Some(finality.clone()))?;
    }
    let proven = ledger.final_state().proven_balance(AccountId(1));
    let proven = proven.context("no block proves account 1")?;
    let finality = certify(blocks[proven.height.0 as usize - 1].executed.header);
    let balance = json::encode(&pb::BalanceProof::from(&proven.with(finality)));

    write_log(&replica, &blocks)?;
    write_history(&replica, &blocks)?;
    BlockWriter::create(&backup)?.append(&Vec::from_iter(blocks.iter().map(StoredBlock::new)))?;
    Manifest { snapshots: vec![Height(0), SNAPSHOT], first: Height(1), end }.write(&backup)?;

    let proofs = [("receipts.jsonl", receipts(&blocks)), ("balance.json", lines([balance]))];
    let proofs = proofs.map(|(name, bytes)| (name.to_owned(), bytes));
    Ok(under("backup", read(&backup)?)
        .chain(under("replica", read(&replica)?))
        .chain(proofs)
        .collect())
}

fn write_log(disk: &SimDisk, blocks: &[FinalBlock]) -> Result<()> {
    let life = Life { owner: Owner { cluster: CLUSTER, replica: REPLICA }, ..Life::default() };
    let options = LogOptions { segment_bytes: 64 << 10 };
    let (mut log, _) = Log::open(disk.clone(), SimDisk::new(), life, options)?;
    log.append(Record::Restart(BlockId::default()));
    log.append(Record::HardState(HardState { term: Term(1), voted_for: Some(ReplicaId(0)) }));
    log.append(Record::Generations(Generations::default()));
    log.trust()?;
    for FinalBlock { executed, certificate } in blocks {
        log.append(Record::Block(executed.block.clone()));
        log.append(Record::Header(executed.header));
        if let Some(certificate) = certificate {
            log.append(Record::Certificate(certificate.clone()));
            log.sync()?;
        }
    }
    Ok(())
}

/// One sealed segment with its index, and one that is still open.
fn write_history(disk: &SimDisk, blocks: &[FinalBlock]) -> Result<()> {
    let options = HistoryOptions { segment_blocks_max: 120, ..HistoryOptions::default() };
    let owner =
        HistoryOwner { cluster: Some(CLUSTER), replica: Some(REPLICA), salt: Salt([0x5a; 8]) };
    let mut history = History::open_at(disk.clone(), options, owner)?;
    blocks.iter().try_for_each(|block| history.append(block))?;
    while history.seal_slice()? {}
    Ok(history.sync()?)
}

/// Those of payments also in the form that others than the sender get.
fn receipts(blocks: &[FinalBlock]) -> Vec<u8> {
    let (mut shown, mut receipts) = (BTreeSet::new(), Vec::new());
    for FinalBlock { executed, .. } in blocks {
        let requests = executed.body.requests().zip(&executed.effects);
        for (index, ((_, request), effect)) in (0..).zip(requests) {
            // The ledger has verdicts for requests that no gateway lets in, and no receipt carries.
            let is_valid = Request::try_from(pb::Request::from(request)).is_ok();
            let operation = &request.operation;
            if is_valid
                && shown.insert(case(operation, effect))
                && let Some(whole) = Receipt::build(executed, index, certify(executed.header))
            {
                let is_paid = whole.outcome == Outcome::Settled && !operation.payments().is_empty();
                receipts.extend(is_paid.then(|| whole.clone().redacted(|_| false)));
                receipts.push(whole);
            }
        }
    }
    lines(receipts.iter().map(|receipt| json::encode(&pb::Receipt::from(receipt))))
}

pub(crate) fn read(disk: &SimDisk) -> Result<Files> {
    let file = |name: String| Ok((name.clone(), disk.read(&name)?.context("it was listed")?));
    disk.list()?.into_iter().map(file).collect()
}

pub(crate) fn under(directory: &str, files: Files) -> impl Iterator<Item = (String, Vec<u8>)> {
    files.into_iter().map(move |(name, bytes)| (format!("{directory}/{name}"), bytes))
}

pub(crate) fn lines(lines: impl IntoIterator<Item = impl ToString>) -> Vec<u8> {
    lines.into_iter().flat_map(|line| (line.to_string() + "\n").into_bytes()).collect()
}

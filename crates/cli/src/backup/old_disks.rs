//! What the ledger did after a backup or an archive ends. Neither can show that itself, but the old disks can.

use std::{collections::HashSet, fs, path::PathBuf, slice};

use anyhow::{Context, Result};
use kestrel_ledger::KeyState;
use kestrel_server::Config;
use kestrel_store::{
    Life, Log, LogContents, Owner, RealDisk, ScannedLog,
    history::{SegmentFiles, StoredBlock},
    snapshot,
};
use kestrel_types::{
    Batch, BlockId, ClusterId, Credential, Effect, FinalBlock, Header, Height, Identity, MemberId,
    Operation, Outcome, REPLICA_IDS, ReplicaId, Request, Role, RulesVersion,
};

use super::coverage::Coverage;
use crate::{
    layout::Layout,
    output::note,
    revocations::{Listed, Revocations, added_by, revoked_by},
};

/// The data directory of one of the old cluster's replicas.
pub(super) struct OldDisk {
    pub(super) id: ReplicaId,
    pub(super) data_dir: PathBuf,
}

impl From<&Config> for OldDisk {
    fn from(config: &Config) -> Self {
        Self { id: config.id, data_dir: config.data_dir.clone() }
    }
}

impl OldDisk {
    pub(super) fn is_same(&self, other: &Self) -> bool {
        fs::canonicalize(&self.data_dir).ok() == fs::canonicalize(&other.data_dir).ok()
    }
}

/// A block after `end` on this disk whose batches pass the test. Fails if none does, and the disk lacks any.
pub(super) fn later_on_disk(
    old: &OldDisk,
    end: &Header,
    mut test: impl FnMut(&[Batch]) -> bool,
) -> Result<Option<Height>> {
    let mut coverage = Coverage::default();
    let mut read = |height, batches: &[Batch]| {
        coverage.note_read(height);
        test(batches)
    };
    let in_history =
        |it: &StoredBlock| Ok(read(it.header.height, &decode(it)?.executed.body.batches));
    let found = match find_later(old, end, in_history)? {
        None => later_in_log(old, end, |id, batches| read(id.height, batches))?,
        found => found,
    };
    if found.is_none() {
        let snapshots = snapshot::heights(&RealDisk::new(&old.data_dir)?)?;
        snapshots.into_iter().for_each(|height| coverage.note_reached(height));
        coverage.note_reached(scan(old, end)?.1.contents().start().unwrap_or_default());
        coverage.require_all_after(end.height)?;
    }
    Ok(found)
}

fn scan(old: &OldDisk, end: &Header) -> Result<(RealDisk, ScannedLog)> {
    let disk = RealDisk::new(&old.data_dir)?;
    let owner = Owner { cluster: end.cluster, replica: old.id };
    let log = Log::scan(&disk, &Life { owner, ..Life::default() })?;
    Ok((disk, log))
}

/// Whether the directory has this replica's log, with no sign that a part is missing.
/// Otherwise it may be a bad copy of a disk that holds more.
pub(super) fn has_whole_log(old: &OldDisk, end: &Header) -> Result<bool> {
    // A log that is cut short looks whole, so the files that go with it must be there too.
    let (disk, log) = scan(old, end)?;
    let has = |name| old.data_dir.join(name).exists();
    let has_history = has("history-manifest") && !SegmentFiles::list(&disk)?.is_empty();
    // A replica that has started empty may have nothing final yet.
    Ok(log.is_whole() && (has_history || has("went-back")))
}

/// A block after `end` in this replica's log that passes the test.
///
/// Only the log is synced before an answer, so after a power cut it may hold the only copy of a block.
fn later_in_log(
    old: &OldDisk,
    end: &Header,
    mut test: impl FnMut(BlockId, &[Batch]) -> bool,
) -> Result<Option<Height>> {
    let (disk, log) = scan(old, end)?;
    let LogContents { blocks, withdrawn, cut_off, .. } = log.contents();
    for logged in [blocks, withdrawn, cut_off].into_iter().flatten() {
        if is_later(logged.block.id, end) {
            let block = Log::load_from(&disk, slice::from_ref(logged))?.remove(0).block;
            if test(block.id, &block.open(RulesVersion::NEWEST).batches) {
                return Ok(Some(block.id.height));
            }
        }
    }
    Ok(None)
}

/// The keys that those disks, as far as they can be read, show to have been revoked after `end`. `stored` gives
/// the keys of the restored ledger.
pub(super) fn later_revocations(
    old: &Layout,
    end: &Header,
    stored: impl Fn(Identity) -> Option<KeyState>,
) -> Vec<Identity> {
    let (mut changes, mut decided) = (KeyChanges::default(), HashSet::new());
    let report = |disk: &OldDisk, read: Result<_>| {
        if let Err(error) = read {
            let dir = disk.data_dir.display();
            note(format_args!("cannot search {dir} for revocations: {error:#}"));
        }
    };
    for disk in disks(old, end) {
        let read = find_later(&disk, end, |stored| {
            let block = decode(stored)?.executed;
            let requests = block.body.requests().zip(&block.effects);
            let settled = requests.filter(|(_, it)| **it == Effect::Recorded(Outcome::Settled));
            settled.for_each(|((_, it), _)| changes.apply(&it.operation, stored.header.id()));
            decided.insert(stored.header.height);
            Ok(false)
        });
        report(&disk, read);
    }
    // A later timeline that had lost a key may have given its id to another.
    let mut namesakes = changes.added.clone();
    namesakes.retain(|(id, new, _)| {
        stored(*id).is_some_and(|it| it.credential.fingerprint() != new.fingerprint())
    });
    // A log holds no outcomes. A command there counts if its sender had the right to give it.
    for disk in disks(old, end) {
        let read = later_in_log(&disk, end, |id, batches| {
            if !decided.contains(&id.height) {
                batches.iter().for_each(|it| changes.apply_permitted(it, id, &stored));
            }
            false
        });
        report(&disk, read);
    }
    let is_of_namesake = |(id, revoked): &(Identity, BlockId)| {
        namesakes.iter().any(|(other, _, added)| {
            other == id && added <= revoked && added.term.timeline() == revoked.term.timeline()
        })
    };
    changes.revoked.into_iter().filter(|it| !is_of_namesake(it)).map(|(id, _)| id).collect()
}

/// What the lists say that lie beside the replicas' settings in this directory.
pub(crate) fn listed_revocations(old: &Layout, cluster: ClusterId) -> Listed {
    let mut listed = Listed::default();
    for id in (0..REPLICA_IDS as u8).map(ReplicaId) {
        let list = Revocations(Layout(old.replica(id)).revocations(), cluster);
        match list.bytes(0, u64::MAX) {
            Ok(bytes) => listed.merge(Listed::of_replica(&bytes, cluster)),
            Err(error) => note(format_args!("cannot read {}: {error}", list.0.display())),
        }
    }
    listed
}

#[derive(Default)]
struct KeyChanges {
    added: Vec<(Identity, Credential, BlockId)>,
    revoked: Vec<(Identity, BlockId)>,
}

impl KeyChanges {
    fn apply(&mut self, operation: &Operation, block: BlockId) {
        self.added.extend(added_by(operation).map(|(id, credential)| (id, credential, block)));
        self.revoked.extend(revoked_by(operation).map(|id| (id, block)));
    }

    /// Applies what the operator, or a member that has signed, asks for that member's keys, and an order's
    /// revocation of an approver. A key of any role may revoke itself.
    fn apply_permitted(
        &mut self,
        batch: &Batch,
        block: BlockId,
        stored: impl Fn(Identity) -> Option<KeyState>,
    ) {
        let sender = batch.sender();
        for Request { operation, .. } in &batch.requests {
            let subject = revoked_by(operation).or(added_by(operation).map(|(id, _)| id));
            let Some(subject @ Identity { member, .. }) = subject else { continue };
            let added = self.added.iter().find_map(|(id, it, _)| (*id == sender).then_some(*it));
            // The restore itself has revoked the operator's keys.
            let kept =
                stored(sender).filter(|it| !it.revoked || sender.member == MemberId::OPERATOR);
            let credential = added.or(kept.map(|it| it.credential));
            let is_ordered = batch.annex.approval.is_some()
                && stored(subject).is_some_and(|it| it.credential.role == Role::Approver);
            let needs_no_role = is_ordered || revoked_by(operation) == Some(sender);
            let has_role = credential.is_some_and(|it| it.role == Role::Full || needs_no_role)
                && !sender.is_archiver()
                && self.revoked.iter().all(|(id, _)| *id != sender);
            let is_entitled = sender.member == MemberId::OPERATOR
                || sender.member == member && batch.annex.signature.is_some();
            if has_role && is_entitled && (member != MemberId::OPERATOR || is_ordered) {
                self.apply(operation, block);
            }
        }
    }
}

/// The data directories beside the old profile: the one that each replica's settings name, and any `replica-N/data`.
pub(super) fn disks(old: &Layout, end: &Header) -> Vec<OldDisk> {
    let mut disks = Vec::<OldDisk>::new();
    for id in (0..REPLICA_IDS as u8).map(ReplicaId) {
        let config = Config::load(&old.config(id), &[]).ok();
        if config.as_ref().is_some_and(|it| it.cluster != end.cluster) {
            continue;
        }
        let copied = OldDisk { id, data_dir: old.replica(id).join("data") };
        for disk in config.as_ref().map(OldDisk::from).into_iter().chain([copied]) {
            if disk.data_dir.is_dir() && !disks.iter().any(|it| it.is_same(&disk)) {
                disks.push(disk);
            }
        }
    }
    disks
}

/// A block of a newer timeline is later at any height.
pub(super) fn is_later(block: BlockId, end: &Header) -> bool {
    block.height > end.height || block.term.timeline() > end.term.timeline()
}

/// A block after `end` in this replica's history that passes the test.
fn find_later(
    old: &OldDisk,
    end: &Header,
    mut test: impl FnMut(&StoredBlock) -> Result<bool>,
) -> Result<Option<Height>> {
    let disk = RealDisk::new(&old.data_dir)?;
    let mut segments = SegmentFiles::list(&disk)?;
    segments.retain(|it| it.last_block_of(end.cluster).is_some_and(|id| is_later(id, end)));
    for segment in segments {
        for stored in segment.blocks(&disk)?.iter().filter(|it| it.header.cluster == end.cluster) {
            if is_later(stored.header.id(), end) && test(stored)? {
                return Ok(Some(stored.header.height));
            }
        }
    }
    Ok(None)
}

/// Whether anything would be lost with this block.
pub(crate) fn holds_requests(stored: &StoredBlock) -> Result<bool> {
    Ok(decode(stored)?.executed.body.batches.iter().any(matters))
}

/// An archiver that has stored everything still adds blocks, to mark the ledger and to raise the floor.
pub(super) fn matters(batch: &Batch) -> bool {
    batch.requests.iter().any(|it| it.operation.floor().is_none())
}

pub(super) fn decode(stored: &StoredBlock) -> Result<FinalBlock> {
    stored.decode().with_context(|| format!("block {} is damaged", stored.header.height))
}

#[cfg(test)]
mod tests {
    use kestrel_types::{Admin, Annex, BatchSignature, ClientId, Expiry, KeyId, Seq, Signature};

    use super::*;
    use crate::revocations::parse_ids;

    #[test]
    fn a_logged_revocation_counts_only_if_its_sender_had_the_right() {
        let stored = |Identity { key: id, .. }| {
            let role = if id == KeyId(3) { Role::Read } else { Role::Full };
            let credential = Credential { role, ..Credential::default() };
            (id != KeyId(5)).then_some(KeyState { id, revoked: id == KeyId(4), credential })
        };
        for (sender, is_signed, counts) in [
            ("0:1", false, true),
            ("1:2", true, true),
            ("1:2", false, false),
            ("2:1", true, false),
            ("1:3", true, false),
            ("1:4", true, false),
            ("1:5", true, false),
            ("1:6", true, false),
        ] {
            let [from, subject, gone] = [sender, "1:1", "1:6"].map(|it| parse_ids(it).unwrap());
            let admin = Admin::RevokeKey { member: subject.member, key: subject.key };
            let signature =
                BatchSignature { expires: Expiry(0), signature: Signature::from_bytes(&[0; 64]) };
            let batch = Batch {
                client: ClientId { member: from.member, number: 1 },
                key: from.key,
                timeline: Default::default(),
                requests: vec![Request { seq: Seq(1), operation: Operation::Admin(admin.into()) }],
                annex: Annex { signature: is_signed.then(|| signature.into()), ..Annex::default() },
            };
            let mut changes =
                KeyChanges { revoked: vec![(gone, BlockId::default())], ..KeyChanges::default() };
            changes.apply_permitted(&batch, BlockId::default(), stored);
            assert_eq!(
                changes.revoked.iter().any(|(id, _)| *id == subject),
                counts,
                "{sender}, {is_signed}"
            );
        }
    }
}

//! What comes from other replicas.

use std::time::Duration;

use kestrel_ledger::{Checkpoint, Ledger, Options, Restore};
use kestrel_replica::{Envelope, Message};
use kestrel_types::{Block, BlockId, Height, RulesSet, Term, codec};

use crate::{
    host::{Host, genesis},
    recording::{LATECOMER, RECORDING, STEP, deliver},
};

pub(crate) fn envelope(bytes: &[u8]) {
    if let Ok(envelope) = Envelope::decode(bytes) {
        assert_eq!(Envelope::decode(&envelope.encode()), Ok(envelope));
    }
}

pub(crate) fn envelopes() -> Vec<Vec<u8>> {
    let mut seeds: Vec<_> = RECORDING.envelopes.iter().map(Envelope::encode).collect();
    seeds.sort_by_key(Vec::len);
    seeds.dedup_by_key(|seed| seed.len());
    seeds
}

/// Whatever a block holds, it executes, can be undone, and leaves a state that can be restored.
pub(crate) fn block(bytes: &[u8]) {
    let id = BlockId { term: Term(1), height: Height(1) };
    let (mut ledger, blocks) = (genesis(), [Block { id, bytes: bytes.to_vec().into() }]);
    let Ok(executed) = ledger.try_execute(&blocks, RulesSet::KNOWN) else { return };
    ledger.rollback(Height(0));
    assert_eq!(ledger.execute(&blocks), executed);
    ledger.finalize(id.height);
    assert!(restore(&ledger.checkpoint(), None).is_some());
}

pub(crate) fn blocks() -> Vec<Vec<u8>> {
    let bytes =
        crate::recording::batches().iter().flat_map(codec::encode).collect::<Vec<_>>().into();
    let ticket = RECORDING.blocks.iter().find_map(|it| it.executed.body.parcels.first());
    let parcel = kestrel_types::Parcel { ticket: ticket.expect("there are parcels").ticket, bytes };
    let recorded = RECORDING.blocks.iter().map(|block| block.executed.block.bytes.to_vec());
    recorded
        .chain([Block::pack(kestrel_types::Timestamp(0), &[0; 32], &[parcel]).to_vec()])
        .collect()
}

/// A chunk's index, then its bytes. A false chunk must not spoil the true one that follows it.
pub(crate) fn chunk(bytes: &[u8]) {
    let ledger = restore(&checkpoint(), bytes.split_first());
    let (mut ledger, expected) = (ledger.expect("every true chunk was added"), checkpoint());
    let found = ledger.checkpoint();
    assert!((0..expected.manifest().chunks()).all(|at| found.chunk(at) == expected.chunk(at)));
}

pub(crate) fn chunks() -> Vec<Vec<u8>> {
    let checkpoint = checkpoint();
    let seed = |index| [vec![index as u8], checkpoint.chunk(index)].concat();
    (0..checkpoint.manifest().chunks()).map(seed).collect()
}

fn checkpoint() -> Checkpoint {
    static CHECKPOINT: std::sync::LazyLock<Checkpoint> = std::sync::LazyLock::new(|| {
        let blocks: Vec<_> = RECORDING.blocks.iter().map(|it| it.executed.block.clone()).collect();
        let mut ledger = genesis();
        ledger.execute(&blocks);
        ledger.finalize(ledger.tip().height);
        ledger.checkpoint()
    });
    CHECKPOINT.clone()
}

fn restore(checkpoint: &Checkpoint, first: Option<(&u8, &[u8])>) -> Option<Ledger> {
    let (header, manifest) = (*checkpoint.header(), checkpoint.manifest());
    let mut restore = Restore::new(header, manifest.clone(), Options::default()).ok()?;
    let _ = first.map(|(&index, bytes)| restore.add(index.into(), bytes));
    (0..manifest.chunks()).try_for_each(|at| restore.add(at, &checkpoint.chunk(at))).ok()?;
    restore.finish().ok()
}

/// Which message for a snapshot or archive worker to replace, then its replacement. The latecomer
/// lives its life again with that one change.
pub(crate) fn workers(bytes: &[u8]) {
    let Some((&nth, replacement)) = bytes.split_first() else { return };
    let mut inboxes = RECORDING.inboxes.clone();
    if let Some(Message::Archive(bytes) | Message::Snapshot(bytes)) =
        for_workers(&mut inboxes).nth(nth.into())
    {
        *bytes = replacement.to_vec().into();
    }
    relive(inboxes);
}

/// Likewise with any message at all, which the first two bytes pick.
pub(crate) fn replica(bytes: &[u8]) {
    let Some((&nth, replacement)) = bytes.split_first_chunk() else { return };
    let Ok(message) = codec::decode(replacement) else { return };
    let mut inboxes = RECORDING.inboxes.clone();
    if let Some(envelope) = inboxes.iter_mut().flatten().nth(u16::from_le_bytes(nth).into()) {
        envelope.message = message;
        relive(inboxes);
    }
}

pub(crate) fn messages() -> Vec<Vec<u8>> {
    let seed =
        |(nth, envelope): (u16, &Envelope)| codec::encode(&(nth.to_le_bytes(), &envelope.message));
    (0..).zip(RECORDING.inboxes.iter().flatten()).map(seed).collect()
}

fn relive(inboxes: Vec<Vec<Envelope>>) {
    let (mut host, mut now) = (Host::empty(LATECOMER.0, LATECOMER.1), Duration::ZERO);
    for inbox in inboxes {
        if host.step(now, deliver(&inbox)).is_err() {
            return;
        }
        now += STEP;
    }
    host.browse();
}

pub(crate) fn worker_messages() -> Vec<Vec<u8>> {
    let mut inboxes = RECORDING.inboxes.clone();
    let (mut seeds, mut kinds) = (Vec::new(), Vec::new());
    for (nth, message) in (0..=u8::MAX).zip(for_workers(&mut inboxes)) {
        kinds.push(matches!(message, Message::Archive(_)));
        if let Message::Archive(bytes) | Message::Snapshot(bytes) = message {
            seeds.push([&[nth], &bytes[..]].concat());
        }
    }
    assert!(kinds.contains(&true) && kinds.contains(&false), "both workers had to ask their peers");
    seeds
}

fn for_workers(inboxes: &mut [Vec<Envelope>]) -> impl Iterator<Item = &mut Message> {
    let messages = inboxes.iter_mut().flatten().map(|envelope| &mut envelope.message);
    messages.filter(|message| matches!(message, Message::Archive(_) | Message::Snapshot(_)))
}

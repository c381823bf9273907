//! The judgements of a start: which state to begin with, and what the replay shows. Nothing here writes.

use kestrel_ledger::Ledger;
use kestrel_store::{Disk, HistoryReader, LogContents, Logged, snapshot::SnapshotFile};
use kestrel_types::{
    BlockId, Certificate, DiskState, Finality, HardState, Header, Height, Record, ReplicaId,
    Verifier,
};

use crate::{
    Fatal, Options,
    divergence::Reporter,
    snapshots::{Flaw, SnapshotStore, restore},
};

/// Where the replay of the log has led.
pub(super) struct Replayed {
    pub(super) final_header: Header,
    /// It proves that header, unless that is the genesis.
    pub(super) certificate: Option<Certificate>,
    /// The blocks above it.
    pub(super) tail: Vec<Logged>,
    /// Whether the log begins above every sound state, so that none of it was replayed.
    pub(super) is_cut_off: bool,
    /// Whether the log has taken in every block of the history that continues it.
    pub(super) has_all_that_joins: bool,
}

/// What the replica makes of its disk.
pub(super) struct Verdict {
    pub(super) disk_state: DiskState,
    pub(super) hard_state: HardState,
    /// The history's blocks beyond this one are set aside.
    pub(super) history_end: Option<BlockId>,
    /// The last block of the log that cannot be reached, and is kept.
    pub(super) stranded: Option<BlockId>,
}

impl Verdict {
    pub(super) fn of(
        replayed: &Replayed,
        log: &LogContents,
        log_state: DiskState,
        id: ReplicaId,
        options: &Options,
    ) -> Self {
        let Replayed { final_header, ref certificate, ref tail, is_cut_off, has_all_that_joins } =
            *replayed;
        let end = tail.last().map_or(final_header.id(), |last| last.block.id);
        // A sound log holds all that the replica has signed, so what lies behind a hole in the history is as
        // good as torn off with it.
        let may_give_up = log_state != DiskState::Stale || options.give_up_stranded;
        let cut_off = log.cut_off.last().filter(|_| !options.give_up_stranded);
        let set_aside = cut_off.into_iter().chain(log.withdrawn.last()).map(|it| it.block.id).max();

        // The replica may have taken blocks from its peers without ever having been in their terms.
        let certified = certificate.as_ref().map_or(final_header.term, |it| it.claim.block.term);
        let first_term = log.timeline.first_term;
        let term = tail.iter().map(|it| it.block.id.term).fold(certified.max(first_term), Ord::max);
        // A damaged log may end with a hard state of another timeline.
        let is_outdated =
            term > log.hard_state.term || log.hard_state.term.timeline() != first_term;
        Self {
            disk_state: if is_cut_off { DiskState::Stale } else { log_state },
            hard_state: if is_outdated {
                HardState { term, voted_for: Some(id) }
            } else {
                log.hard_state
            },
            history_end: (may_give_up && has_all_that_joins).then_some(end),
            stranded: set_aside.max(log.end().filter(|_| is_cut_off)),
        }
    }
}

/// The state from which to replay the log.
///
/// That is the newest snapshot, unless the history lacks blocks below it that the log can supply
/// from an older state. That repairs damage, and a crash in the middle of a catch-up, without peers.
pub(super) fn choose_state<D: Disk>(
    store: &mut SnapshotStore<D>,
    log: &mut LogContents,
    history: &HistoryReader<D>,
    options: &Options,
    (verifier, reporter): (&dyn Verifier, &Reporter<D>),
    genesis: impl Fn() -> Result<Ledger, Fatal>,
) -> Result<(Ledger, Option<Finality>), Fatal> {
    let restore = |file: &SnapshotFile<D>| {
        let finality = file.summary().anchor.finality().cloned();
        if finality.as_ref().is_some_and(|it| it.verify(verifier).is_err()) {
            return Ok(Err(Flaw::Digest));
        }
        Ok::<_, Fatal>(restore(file, options.ledger_at_boot)?.map(|ledger| (ledger, finality)))
    };
    let newest = store.kept().next_back().and_then(|file| file.summary().anchor.finality());
    if let Some(Finality { header, certificate, .. }) = newest
        && log.claimed(&certificate.claim).is_some()
        && log.start().is_some_and(|start| lacks_any(history, start, header.height))
    {
        // The replay must get as far as the snapshot, even if the log lost its own copy of this.
        log.apply(Record::Certificate(certificate.clone()));
        let older = store.kept().nth_back(1).map_or_else(|| Ok(Ok((genesis()?, None))), restore)?;
        if let Ok(older) = older
            && log.after(older.0.final_header().id()).is_some()
        {
            return Ok(older);
        }
    }
    let mut doubted = None;
    let (ledger, finality) = loop {
        let Some(newest) = store.kept().next_back() else { break (genesis()?, None) };
        let header = *newest.summary().anchor.header();
        match restore(newest)? {
            Ok(state) => break state,
            Err(Flaw::Digest) => doubted = Some(header),
            Err(Flaw::Checksum) => {}
        }
        store.pass_over(header.height);
    };
    // Only a replay from an older state can show that the file is at fault, and not this build.
    if let Some(header) = doubted.filter(|_| begins_above(log, ledger.final_header().height)) {
        let finding = format!(
            "its snapshot at height {} passes its checksums, but does not match its certificate",
            header.height
        );
        return Err(reporter.report(&finding, &header));
    }
    Ok((ledger, finality))
}

/// Whether the log needs a later state than the one at this height.
pub(super) fn begins_above(log: &LogContents, height: Height) -> bool {
    log.start().is_some_and(|needed| needed > height)
}

/// Power loss can leave holes in what the history had not synced, and not only cut it short.
fn lacks_any<D: Disk>(history: &HistoryReader<D>, after: Height, through: Height) -> bool {
    history.newest() < through
        || history.gaps().iter().any(|gap| *gap.start() <= through && *gap.end() > after)
}

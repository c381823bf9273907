//! From a directory to a running node.
//!
//! A crash can fall between any two writes, and the log, the snapshots and the history are written
//! by three workers that do not wait for each other. So booting assumes only this of them:
//!
//! - a snapshot is final, and the history's files hold all that the replica signed below it, so it
//!   wins over a log that does not pass through it;
//! - the log gives up no block until a snapshot above it is durable, so a log that begins above
//!   every sound snapshot shows that the disk has lost something;
//! - the history may lack anything that the log still holds, and may hold final blocks beyond it;
//! - the log's timeline is durable before any block is taken in it, so it admits all that this replica
//!   has written anywhere.
//!
//! Any file may have been copied in by mistake, so nothing is changed until all are known to be of this
//! cluster and timeline.
//!
//! The build that boots may itself be faulty. So whatever passes its checksums is left as it is until
//! this build has reproduced what the disk certifies, and a start that fails can simply be repeated
//! with another build.

use std::{cell::Cell, io};

use kestrel_ledger::Ledger;
use kestrel_replica::{Clock, Config, Recovered, Replica};
use kestrel_store::{
    Disk, FOREIGN_DATA, History, HistoryOptions, HistoryOwner, HistoryReader, Life, Lineage, Log,
    LogContents, Logged, Nonce, Owner, Salt,
    history::Extent,
    left_out,
    snapshot::{self, SnapshotFile},
};
use kestrel_types::{
    BlockId, Certificate, DiskState, Finality, HardState, Header, Height, Record, Term, Timeline,
    Verifier,
};

use crate::{
    ArchiveWorker, ExecutionWorker, Fatal, LogWorker, Node, Options, Resolver, SnapshotWorker,
    archived::{continuation, last_archived},
    builds::{Builds, make_room_after},
    divergence::Reporter,
    replay::replay,
    snapshots::{Flaw, SnapshotStore, restore, waypoints},
};

/// Fetching this many accounts takes about as long as pulling and executing one block.
const ACCOUNTS_PER_BLOCK: u64 = 2048;
const ANY_BLOCK: BlockId = BlockId { term: Term(u64::MAX), height: Height(u64::MAX) };

/// Opens the disk, loads the newest sound snapshot or else the genesis, and replays what the log
/// certifies. `boot_marker` is a directory off the data disk that does not outlive the machine's boot.
pub fn boot<D: Disk>(
    config: Config,
    options: Options,
    disk: D,
    boot_marker: D,
    genesis: impl Fn() -> Result<Ledger, Fatal>,
    clock: Clock,
) -> Result<Node<D>, Fatal> {
    try_boot(config, options, disk.clone(), boot_marker, genesis, clock)
        .inspect_err(|error| make_room_after(error, &disk))
}

fn try_boot<D: Disk>(
    mut config: Config,
    options: Options,
    disk: D,
    boot_marker: D,
    genesis: impl Fn() -> Result<Ledger, Fatal>,
    clock: Clock,
) -> Result<Node<D>, Fatal> {
    let (reporter, mut store) =
        (Reporter::new(disk.clone(), &options), SnapshotStore::open(disk.clone())?);
    let genesis = || require_own_genesis(genesis()?, &options);
    // To an older release a snapshot under newer rules looks damaged, and would be set aside.
    let supported_rules = config.supported_rules;
    for header in store.kept().map(|file| file.summary().anchor.header()) {
        require_own(header, &options, "a snapshot")?;
        header.require_rules(supported_rules)?;
    }
    // A build that can read no file at all must not go on to take the log for damaged.
    let first_state = store.kept().next().is_none().then(&genesis).transpose()?;
    let founding = first_state.as_ref().map(|ledger| *ledger.final_header());
    let first_state = Cell::new(first_state);
    let genesis = || first_state.take().map_or_else(&genesis, Ok);
    let newest = store.kept().next_back().map(|file| file.summary().anchor.header());
    let life = life(&config, &options, newest);
    let mut scanned = Log::scan(&disk, &life)?;
    let owner = life.owner;
    let newest = newest.or(founding.as_ref());
    let (cluster, own_height) = (options.cluster, newest.map(|it| it.height));
    // If the log has lost blocks, the history may hold their last copies, and a read error may yet pass.
    let replaces_through = match scanned.disk_state(&disk, &boot_marker, &life)? {
        DiskState::Current => ANY_BLOCK,
        DiskState::Unknown => scanned.contents().end().unwrap_or_default(),
        DiskState::Stale => BlockId::default(),
    };
    let check = |log: &LogContents, timeline: &Timeline| {
        require_one_timeline(log, timeline, &store)?;
        let verifier = &*config.verifier;
        Lineage { cluster, timeline, verifier, own_height, replaces_through }.check(&disk)
    };
    let (logged, copy) = (scanned.contents(), Log::timeline(&disk, owner)?);
    match check(logged, &logged.timeline) {
        // A log that is cut short shows no damage, and may end before its last timeline.
        Err(error)
            if error.kind() == io::ErrorKind::Unsupported
                && copy.first_term > logged.timeline.first_term
                && check(logged, &copy).is_ok() =>
        {
            scanned.restore_timeline(copy);
        }
        result => result?,
    }
    let history_owner = history_owner(&config, &options);
    // Retention comes after all that may refuse the disk, and before all that takes space on it.
    // It does not go by a snapshot from the future, which wrong clocks may have left.
    let as_of = newest.map(|it| Header { time: it.time.min(clock.wall), ..*it });
    let sparing = HistoryOptions { spares_blocks: options.build.is_some(), ..options.history };
    let mut history = History::open_at(disk.clone(), sparing, history_owner, as_of.as_ref())?;
    waypoints::remove_passed(&disk, &history.reader())?;
    let (mut log, mut contents) =
        Log::open_scanned(scanned, disk.clone(), boot_marker, life, options.log)?;

    history.replace_bad_sectors_through(replaces_through);
    let (verifier, reader) = (config.verifier.clone(), history.reader());
    if log.disk_state() == DiskState::Unknown
        && has_signed_beyond(&contents, owner, &store, &mut history)?
    {
        log.went_back("it holds its own signature of a block beyond the end of its log")?;
    }
    // A certificate reaches the history before the log, and binds this build just the same.
    if let Ok(finality) = reader.finality(reader.newest()) {
        contents.apply(Record::Certificate(finality.certificate));
    }
    let (ledger, finality) =
        load(&mut store, &mut contents, &reader, &options, (&*verifier, &reporter), genesis)?;
    let start = *ledger.final_header();
    tracing::info!(snapshot = %start.height, "loaded the state; replaying the log");
    start.require_rules(supported_rules)?;
    history.skip_to(start);
    let builds = options.build.map(|name| Builds::read(&disk, name()));
    if let Some(builds) = &builds {
        builds.check(
            (&disk, &mut history),
            start.height,
            options.ledger_at_boot,
            genesis,
            &reporter,
        )?;
    }
    let mut is_cut_off = begins_above(&contents, start.height);
    if is_cut_off && options.give_up_stranded {
        log.keep_copy()?;
        log.went_back("its log was given up, for want of the snapshot that it follows")?;
        is_cut_off = false;
    }
    let (blocks, has_all_that_joins) = if is_cut_off {
        (Vec::new(), false)
    } else {
        follow(&start, &mut log, &mut contents, &mut history, &*verifier)?
    };
    let end = blocks.last().map_or(start.id(), |last| last.block.id);

    finality.iter().for_each(|snapshot| history.skip_to_snapshot(snapshot));
    let mut execution = ExecutionWorker::new(ledger, finality, supported_rules, &options);
    let (tail, save) = replay(&reporter, blocks, &mut execution, &mut history)?;
    execution.ledger().set_options(options.ledger);
    // The next snapshot will remove the older one, which that replay may have needed.
    history.sync()?;
    let final_header = *execution.final_state().header();
    let certificate = execution.finality().map(|finality| finality.certificate.clone());
    if let Some(Err(why)) = certificate.as_ref().map(|it| it.verify(&*verifier)) {
        let finding = format!("the last certificate in its log does not verify: {why}");
        return Err(reporter.report(&finding, &certificate));
    }
    // A sound log holds all that the replica has signed, so what lies behind a hole in the history is as
    // good as torn off with it.
    let may_give_up = log.disk_state() != DiskState::Stale || options.give_up_stranded;
    if may_give_up && has_all_that_joins && last_archived(&mut history)? > end {
        history.set_aside_beyond(final_header, end)?;
    }
    let cut_off = contents.cut_off.last().filter(|_| !options.give_up_stranded);
    let last_block = [cut_off.map(|it| it.block.id), contents.end().filter(|_| is_cut_off)];
    let last_block = last_block.into_iter().flatten().fold(last_archived(&mut history)?, Ord::max);
    history.withhold_unproven(&contents.timeline, final_header)?;
    let headers = tail.iter().map_while(|logged| logged.header).collect();
    let blocks = Vec::from_iter(tail.into_iter().map(|logged| logged.block));

    // The replica may have taken these from its peers without ever having been in their terms.
    let terms = blocks.iter().map(|block| block.id.term);
    let certified = certificate.as_ref().map_or(start.term, |it| it.claim.block.term);
    let first_term = contents.timeline.first_term;
    let (term, mut hard_state) =
        (terms.fold(certified.max(first_term), Ord::max), contents.hard_state);
    // A damaged log may end with a promise of another timeline.
    if term > hard_state.term || hard_state.term.timeline() != first_term {
        hard_state = HardState { term, voted_for: Some(config.id) };
        log.append(Record::HardState(hard_state));
    }
    let disk_state = if is_cut_off { DiskState::Stale } else { log.disk_state() };
    if !is_cut_off {
        store.set_aside()?;
    }
    // The boot marker must follow every write, also while the peers have yet to confirm it.
    if log.disk_state() == DiskState::Current { log.trust() } else { log.sync() }?;
    if options.give_up_stranded {
        log.give_up_cut_off()?;
    }
    if disk_state != DiskState::Stale {
        history.replace_bad_sectors_through(ANY_BLOCK);
    }
    if let Some(builds) = builds {
        builds.record(&disk, start.height, &mut execution);
    }
    tracing::info!(?disk_state, snapshot = %start.height, height = %final_header.height, "booted");

    let fetch_blocks = execution.final_state().account_count() as u64 / ACCOUNTS_PER_BLOCK;
    config.tuning.snapshot_gap_blocks = config.tuning.snapshot_gap_blocks.max(fetch_blocks);
    let LogContents { generations, timeline, .. } = contents;
    let recovered = Recovered {
        disk_state,
        hard_state,
        generations,
        timeline,
        final_header,
        certificate,
        blocks,
        headers,
        last_block,
    };
    Ok(Node {
        replica: Replica::new(config, recovered, clock),
        log: LogWorker::new(reporter, log, start.height, is_cut_off.then_some(start.id())),
        execution,
        history: history.reader(),
        resolver: Resolver::new(history.reader()),
        archive: ArchiveWorker::new(history, verifier.clone(), start.height),
        snapshot_reader: store.reader(),
        snapshots: SnapshotWorker::new((store, reader), verifier, supported_rules, &options, save)?,
    })
}

/// The blocks that follow `start`: those of the log, continued from the history and from what was cut off
/// the log, whose next write takes them in. Also says whether none was left out for their size.
fn follow<D: Disk>(
    start: &Header,
    log: &mut Log<D>,
    contents: &mut LogContents,
    history: &mut History<D>,
    verifier: &dyn Verifier,
) -> io::Result<(Vec<Logged>, bool)> {
    let mut blocks = if let Some(first) = contents.after(start.id()) {
        contents.blocks.split_off(first)
    } else {
        log.append(Record::Restart(start.id()));
        Vec::new()
    };
    let archived = continuation(history, start, &blocks, log.disk_state(), verifier)?;
    let (is_whole, mut unlogged) = (archived.is_some(), archived.unwrap_or_default());
    if let Some(first) = unlogged.first() {
        blocks.retain(|it| it.block.id.height < first.block.id.height);
    }
    if log.disk_state() == DiskState::Stale {
        let end = unlogged.last().or(blocks.last()).map_or(start.id(), |last| last.block.id);
        unlogged
            .extend(contents.cut_off.iter().skip_while(|it| it.block.id != end).skip(1).cloned());
    }
    unlogged.iter().flat_map(Logged::records).for_each(|record| log.append(record));
    blocks.extend(unlogged);
    Ok((blocks, is_whole))
}

pub(crate) fn require_own_genesis(genesis: Ledger, options: &Options) -> Result<Ledger, Fatal> {
    let (found, expected) = (genesis.final_header().cluster.0, options.cluster.0);
    if found == expected {
        return Ok(genesis);
    }
    Err(Fatal::Unusable(format!("the genesis belongs to cluster {found}, and not to {expected}")))
}

pub(crate) fn require_own(header: &Header, options: &Options, what: &str) -> Result<(), Fatal> {
    if header.cluster == options.cluster {
        return Ok(());
    }
    let cluster = header.cluster.0;
    Err(Fatal::Unusable(format!("{what} belongs to cluster {cluster}. {FOREIGN_DATA}")))
}

/// Files that were put back after `kestrel recover` may hold other final blocks than this timeline's.
fn require_one_timeline<D: Disk>(
    log: &LogContents,
    timeline: &Timeline,
    store: &SnapshotStore<D>,
) -> io::Result<()> {
    let ends = [("the log", log.end()), ("`cut-log-*`", log.cut_off.last().map(|it| it.block.id))];
    for (name, end) in ends {
        if end.is_some_and(|end| !timeline.admits(end)) {
            return Err(left_out(name));
        }
    }
    let mut saved = store.kept().filter_map(|file| file.summary().anchor.finality());
    let foreign = saved.find(|it| !timeline.admits_final(it));
    foreign.map_or(Ok(()), |it| Err(left_out(&snapshot::name(it.header.height))))
}

/// A replica signs only what its log has synced, and a certified block is never replaced. So such a
/// signature shows that the log was cut short, which the log itself cannot tell from a torn write.
fn has_signed_beyond<D: Disk>(
    log: &LogContents,
    Owner { cluster, replica }: Owner,
    store: &SnapshotStore<D>,
    history: &mut History<D>,
) -> io::Result<bool> {
    let end = log.end().unwrap_or_default();
    let is_signed = |it: &Certificate| it.signatures.iter().any(|(signer, _)| *signer == replica);
    let mut saved = store.kept().filter_map(|file| file.summary().anchor.finality());
    if saved.any(|it| it.header.id() > end && is_signed(&it.certificate)) {
        return Ok(true);
    }
    let Extent { oldest, newest, .. } = history.reader().extent();
    for height in (oldest.0..=newest.0).rev().map(Height) {
        let Some(block) = history.read_repairing(height)? else { continue };
        // What a restore has inherited has the old cluster's terms.
        if block.header.id() <= end || block.header.cluster != cluster {
            break;
        }
        if block.certificate.as_ref().is_some_and(is_signed) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether the log needs a later state than the one at this height.
fn begins_above(log: &LogContents, height: Height) -> bool {
    log.start().is_some_and(|needed| needed > height)
}

fn life(config: &Config, options: &Options, snapshot: Option<&Header>) -> Life {
    let key = blake3::derive_key("kestrel log nonce v1", &config.entropy);
    let nonce = blake3::keyed_hash(&key, &config.incarnation.0.to_le_bytes());
    Life {
        owner: Owner { cluster: options.cluster, replica: config.id },
        snapshot: snapshot.map_or(Height(0), |header| header.height),
        boot_id: options.boot_id.clone(),
        nonce: Nonce(u128::from_le_bytes(nonce.as_bytes().as_chunks().0[0])),
    }
}

fn history_owner(config: &Config, options: &Options) -> HistoryOwner {
    let key = blake3::derive_key("kestrel history salt v1", &config.entropy);
    let salt = Salt(key.as_chunks().0[0]);
    HistoryOwner { cluster: Some(options.cluster), replica: Some(config.id), salt }
}

/// The state from which to replay the log.
///
/// That is the newest snapshot, unless the history lacks blocks below it that the log can supply
/// from an older state. That repairs damage, and a crash in the middle of a catch-up, without peers.
fn load<D: Disk>(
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
        && log.position(certificate.claim.block).is_some()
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

/// Power loss can leave holes in what the history had not synced, and not only cut it short.
fn lacks_any<D: Disk>(history: &HistoryReader<D>, after: Height, through: Height) -> bool {
    history.newest() < through
        || history.gaps().iter().any(|gap| *gap.start() <= through && *gap.end() > after)
}

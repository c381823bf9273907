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
//!
//! A start has three steps. [`inspect`] reads, and refuses a disk that is not this replica's. [`decide`]
//! chooses the state to start from, and what to make of the replay. [`repair`] makes every change.

mod archived;
mod decide;
mod epochs;
mod inspect;
mod repair;
mod replay;

use std::cell::Cell;

use kestrel_ledger::Ledger;
use kestrel_replica::{Clock, Config, Event, Recovered, Replica, Room, StoredEpochs, Witnesses};
use kestrel_store::{Disk, LogContents};
use kestrel_types::{BlockId, DiskState, Globals, Height, Term};

pub(crate) use self::inspect::{require_own, require_own_genesis};
use self::{
    decide::{Replayed, Verdict, choose_state},
    inspect::inspect,
    repair::Files,
};
use crate::{
    ArchiveWorker, ExecutionWorker, Fatal, LogWorker, Node, Options, Resolver, SnapshotWorker,
    budget::Budget, divergence::Reporter, snapshots, space::Space,
};

const ANY_BLOCK: BlockId = BlockId { term: Term(u64::MAX), height: Height(u64::MAX) };

/// Opens the disk, loads the newest sound snapshot or else the genesis, and replays what the log
/// certifies. `boot_marker` is a directory off the data disk that does not outlive the machine's boot.
pub fn boot<D: Disk>(
    mut config: Config,
    options: Options,
    disk: D,
    boot_marker: D,
    genesis: impl Fn() -> Result<Ledger, Fatal>,
    clock: Clock,
) -> Result<Node<D>, Fatal> {
    let genesis = || require_own_genesis(genesis()?, &options);
    let mut inspected = inspect(&mut config, &options, (&disk, &boot_marker), genesis)?;
    let mut transitions = std::mem::take(&mut inspected.transitions);
    let (reporter, verifier) = (Reporter::new(disk.clone(), &options), config.verifier.clone());
    let (rules, judge) = (config.supported_rules, (&*verifier, &reporter));
    let first_state = Cell::new(inspected.first_state.take());
    let genesis = || first_state.take().map_or_else(&genesis, Ok);

    let mut files = Files::open(inspected, &options, &disk, boot_marker)?;
    let reader = files.history.reader();
    let (ledger, finality) =
        choose_state(&mut files.store, &mut files.contents, &reader, &options, judge, genesis)?;
    let start = *ledger.final_header();
    tracing::info!(snapshot = %start.height, "loaded the state; replaying the log");
    start.require_rules(rules)?;
    let mut execution = ExecutionWorker::new(ledger, finality, rules, &options);
    let (replayed, save) = files.replay(&mut execution, &options, judge)?;
    epochs::complete(
        &mut transitions,
        &mut config.verifier,
        &execution,
        (&mut files.log, &files.contents),
    );
    let verifier = config.verifier.clone();

    let verdict =
        Verdict::of(&replayed, &files.contents, files.log.disk_state(), config.id, &options);
    let Globals { floor, payment_ids, .. } = execution.final_state().globals();
    let is_stale = verdict.disk_state == DiskState::Stale;
    if verdict
        .history_end
        .is_some_and(|end| is_stale || files.history.reader().newest() > end.height)
    {
        // The floor up to which this disk has deleted may be among what is given up.
        files.history.retain_again_from(floor)?;
    }
    let last_block = files.carry_out(&verdict, &replayed, &options)?;
    let Verdict { disk_state, hard_state, .. } = verdict;
    let Replayed { final_header, certificate, tail, is_cut_off, .. } = replayed;
    tracing::info!(?disk_state, snapshot = %start.height, height = %final_header.height, "booted");

    let Files {
        mut store,
        log,
        contents: LogContents { entered, generations, timeline, withdrawn, .. },
        mut history,
    } = files;
    store.timeline = timeline.clone();
    let (clocks, mut witnesses, dated_at_ms) = log.saved_clocks::<_, Witnesses>()?;
    witnesses.iter_mut().for_each(|it| it.dated_at_ms = dated_at_ms);
    let recovered = Recovered {
        disk_state,
        clocks,
        witnesses,
        date_gain: log.saved_date_gain()?.unwrap_or_default(),
        epochs: StoredEpochs { transitions, entered: entered.epoch, tenure: log.tenure() },
        hard_state,
        generations,
        timeline,
        final_header,
        certificate,
        headers: tail.iter().map_while(|logged| logged.header).collect(),
        blocks: tail.into_iter().map(|logged| logged.block).collect(),
        withdrawn: withdrawn.into_iter().map(|logged| logged.block).collect(),
        last_block,
    };
    let mut replica = Replica::new(config, recovered, clock);

    history.note_no_ids_through(options.migrated_at);
    history.note_blocks_of_first_rules();
    history.raise_floor(floor);
    if payment_ids.has_forgotten() {
        history.note_forgotten_ids();
    }
    let mut space = Space::new(disk, options.space, reader.clone());
    let room = space.review(clock.monotonic, store.newest_bytes())?;
    replica.handle(clock, execution.candidates());
    replica.handle(clock, Event::Accounts(execution.final_state().account_count() as u64));
    replica.handle(clock, Event::Floor(floor));
    replica.handle(clock, Event::Room(room));
    // That snapshot may be what filled the disk.
    let save = save.filter(|_| room != Room::Exhausted);
    let genesis = if store.kept().next().is_none() { start.height } else { Height(0) };
    let needed_above = store.sealed_height().unwrap_or(genesis).min(start.height);
    let (budget, restart_at) = (Budget::default(), is_cut_off.then_some(start.id()));
    let first =
        snapshots::Start { genesis, save, seals: execution.seal_proof(), budget: budget.clone() };
    Ok(Node {
        replica,
        log: LogWorker::new(reporter, log, start.height, restart_at, budget.clone()),
        execution,
        resolver: Resolver::new(reader.clone()),
        history: reader,
        archive: ArchiveWorker::new(history, verifier.clone(), needed_above)
            .in_node(start.height, &budget),
        snapshot_reader: store.reader(),
        snapshots: SnapshotWorker::new(store, (space, room), verifier, rules, &options, first)?,
    })
}

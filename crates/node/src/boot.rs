//! From a directory to a running node.
//!
//! A crash can fall between any two writes, and the log, the snapshots and the history are written
//! by three workers that do not wait for each other. So booting assumes only this of them:
//!
//! - a snapshot is final, so it wins over a log that does not pass through it;
//! - the log gives up no block until a snapshot above it is durable, so a log that begins above
//!   every sound snapshot shows that the disk has lost something;
//! - the history may lack anything that the log still holds.

use kestrel_ledger::Ledger;
use kestrel_replica::{Clock, Config, Recovered, Replica};
use kestrel_store::{
    Disk, History, HistoryReader, Life, Log, LogContents, Nonce, Owner, snapshot::SnapshotFile,
};
use kestrel_types::{Finality, Height, Promise, Provenance, Record};

use crate::{
    ArchiveWorker, ExecutionWorker, Fatal, LogWorker, Node, Options, Resolver, SnapshotWorker,
    quarantine,
    replay::replay,
    snapshots::{SnapshotStore, restore},
};

/// Fetching this many accounts takes about as long as pulling and executing one block.
const ACCOUNTS_PER_BLOCK: u64 = 2048;

/// Opens the disk, loads the newest sound snapshot or else the genesis, and replays what the log
/// certifies. `witness` is a directory off the data disk that does not outlive the machine's boot.
pub fn boot<D: Disk>(
    mut config: Config,
    options: Options,
    disk: D,
    witness: D,
    genesis: impl Fn() -> Result<Ledger, Fatal>,
    clock: Clock,
) -> Result<Node<D>, Fatal> {
    quarantine::check(&disk)?;
    let (mut log, mut contents) =
        Log::open(disk.clone(), witness, life(&config, &options), options.log)?;
    let mut store = SnapshotStore::open(disk.clone())?;
    // To an older release a snapshot under newer rules looks damaged, and would be set aside.
    let supported_rules = config.supported_rules;
    store
        .kept()
        .try_for_each(|file| file.summary().anchor.header().require_rules(supported_rules))?;
    let mut history = History::open(disk.clone(), options.history)?;

    let (ledger, finality) = load(&mut store, &mut contents, &history.reader(), &options, genesis)?;
    let start = *ledger.final_header();
    tracing::info!(snapshot = %start.height, "loaded the state; replaying the log");
    if start.cluster != options.cluster {
        let (found, expected) = (start.cluster.0, options.cluster.0);
        let message = format!("the ledger belongs to cluster {found}, and not to {expected}");
        return Err(Fatal::Unusable(message));
    }
    start.require_rules(supported_rules)?;
    let blocks = if let Some(first) = contents.after(start.id()) {
        contents.blocks.split_off(first)
    } else {
        if contents.start().is_some_and(|needed| needed > start.height) {
            log.went_back("the snapshot that its log follows is damaged or missing")?;
        }
        log.append(Record::Restart(start.id()));
        Vec::new()
    };

    history.skip_to(start);
    let mut execution = ExecutionWorker::new(ledger, finality, supported_rules, &options);
    let (blocks, save) = replay(&disk, blocks, &mut execution, &mut history)?;
    execution.ledger().set_options(options.ledger);
    // The next snapshot will remove the older one, which that replay may have needed.
    history.sync()?;
    let final_header = *execution.final_state().header();
    let certificate = execution.finality().map(|finality| finality.certificate.clone());

    // The replica may have taken these from its peers without ever having been in their terms.
    let terms = blocks.iter().map(|block| block.id.term);
    let certified = certificate.as_ref().map_or(start.term, |it| it.claim.block.term);
    let (term, mut promise) = (terms.fold(certified, Ord::max), contents.promise);
    if term > promise.term {
        promise = Promise { term, voted_for: Some(config.id) };
        log.append(Record::Promise(promise));
    }
    let provenance = log.provenance();
    // The boot marker must follow every write, also while the peers have yet to confirm it.
    if provenance == Provenance::Witnessed { log.trust() } else { log.sync() }?;
    tracing::info!(?provenance, snapshot = %start.height, height = %final_header.height, "booted");

    let fetch_blocks = execution.final_state().account_count() as u64 / ACCOUNTS_PER_BLOCK;
    config.tuning.snapshot_gap_blocks = config.tuning.snapshot_gap_blocks.max(fetch_blocks);
    let verifier = config.verifier.clone();
    let generations = contents.generations;
    let recovered =
        Recovered { provenance, promise, generations, final_header, certificate, blocks };
    Ok(Node {
        replica: Replica::new(config, recovered, clock),
        log: LogWorker::new(disk, log, start.height),
        execution,
        history: history.reader(),
        resolver: Resolver::new(history.reader()),
        archive: ArchiveWorker::new(history, verifier.replicas(), start.height),
        snapshot_reader: store.reader(),
        snapshots: SnapshotWorker::new(store, verifier, supported_rules, &options, save)?,
    })
}

fn life(config: &Config, options: &Options) -> Life {
    let key = blake3::derive_key("kestrel log nonce v1", &config.entropy);
    let nonce = blake3::keyed_hash(&key, &config.incarnation.0.to_le_bytes());
    Life {
        owner: Owner { cluster: options.cluster, replica: config.id },
        boot_id: options.boot_id.clone(),
        nonce: Nonce(u128::from_le_bytes(nonce.as_bytes().as_chunks().0[0])),
    }
}

/// The state from which to replay the log.
///
/// That is the newest snapshot, unless the history lacks blocks below it that the log can supply
/// from an older state. Peers could too, but not after a blackout left all with the same gap.
fn load<D: Disk>(
    store: &mut SnapshotStore<D>,
    log: &mut LogContents,
    history: &HistoryReader<D>,
    options: &Options,
    genesis: impl Fn() -> Result<Ledger, Fatal>,
) -> Result<(Ledger, Option<Finality>), Fatal> {
    let restore = |file: &SnapshotFile<D>| {
        let finality = file.summary().anchor.finality().cloned();
        Ok::<_, Fatal>(restore(file, options.ledger_at_boot)?.map(|ledger| (ledger, finality)))
    };
    let newest = store.kept().next_back().and_then(|file| file.summary().anchor.finality());
    if let Some(Finality { header, certificate, .. }) = newest
        && log.position(certificate.claim.block).is_some()
        && log.start().is_some_and(|start| lacks_any(history, start, header.height))
    {
        // The replay must get as far as the snapshot, even if the log lost its own copy of this.
        log.apply(Record::Certificate(certificate.clone()));
        let older =
            store.kept().nth_back(1).map_or_else(|| Ok(Some((genesis()?, None))), restore)?;
        if let Some(older) = older
            && log.after(older.0.final_header().id()).is_some()
        {
            return Ok(older);
        }
    }
    loop {
        let Some(newest) = store.kept().next_back() else { return Ok((genesis()?, None)) };
        match restore(newest)? {
            Some(state) => return Ok(state),
            None => store.condemn(newest.height())?,
        }
    }
}

/// Power loss can leave holes in what the history had not synced, and not only cut it short.
fn lacks_any<D: Disk>(history: &HistoryReader<D>, after: Height, through: Height) -> bool {
    history.newest() < through
        || history.gaps().iter().any(|gap| *gap.start() <= through && *gap.end() > after)
}

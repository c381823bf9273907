//! The first step of a start: refusing a disk that is another cluster's, replica's or timeline's.
//!
//! It changes no data, so a mistake in the settings costs nothing.

use std::io;

use kestrel_ledger::Ledger;
use kestrel_replica::Config;
use kestrel_store::{
    Disk, FOREIGN_DATA, HistoryOwner, Life, Lineage, Log, LogContents, Nonce, Owner, Salt,
    ScannedLog, history::SegmentFiles, left_out, snapshot,
};
use kestrel_types::{BlockId, ClusterId, DiskState, Header, Height, Timeline, Transition};

use super::ANY_BLOCK;
use crate::{Fatal, Options, snapshots::SnapshotStore};

/// A disk whose files are all this replica's own.
pub(super) struct Inspected<D: Disk> {
    pub(super) store: SnapshotStore<D>,
    pub(super) scanned: ScannedLog,
    pub(super) life: Life,
    /// The known handovers, which the verifier now knows too.
    pub(super) transitions: Vec<Transition>,
    pub(super) history_owner: HistoryOwner,
    /// The highest block that a bad sector may cost the history without a second look.
    pub(super) replaces_through: BlockId,
    /// The genesis, if there is no snapshot.
    pub(super) first_state: Option<Ledger>,
}

pub(super) fn inspect<D: Disk>(
    config: &mut Config,
    options: &Options,
    (disk, boot_marker): (&D, &D),
    genesis: impl Fn() -> Result<Ledger, Fatal>,
) -> Result<Inspected<D>, Fatal> {
    let store = SnapshotStore::open(disk.clone())?;
    // To an older release a snapshot under newer rules looks damaged, and would be set aside.
    for header in store.kept().map(|file| file.summary().anchor.header()) {
        require_own(header, options, "a snapshot")?;
        header.require_rules(config.supported_rules)?;
    }
    // A build that can read no file at all must not go on to take the log for damaged.
    let first_state = store.kept().next().is_none().then(genesis).transpose()?;
    let founding = first_state.as_ref().map(|ledger| *ledger.final_header());
    let newest = store.kept().next_back().map(|file| file.summary().anchor.header());
    let life = life(config, options, newest);
    let mut scanned = Log::scan(disk, &life)?;
    let owner = life.owner;
    let newest = newest.or(founding.as_ref());
    let (cluster, own_height) = (options.cluster, newest.map(|it| it.height));
    let disk_state = scanned.disk_state(disk, boot_marker, &life)?;
    // If the log has lost blocks, the history may hold their last copies, and a read error may yet pass.
    let replaces_through = match disk_state {
        DiskState::Current => ANY_BLOCK,
        DiskState::Unknown => scanned.contents().end().unwrap_or_default(),
        DiskState::Stale => BlockId::default(),
    };
    let check = |log: &LogContents, timeline: &Timeline| {
        require_one_timeline(log, timeline, &store)?;
        let mut verifier = config.verifier.clone();
        super::epochs::known(log, timeline, &mut verifier);
        let verifier = &*verifier;
        Lineage { cluster, timeline, verifier, own_height, replaces_through }.check(disk)
    };
    // Beside a sound log, a snapshot of another timeline has been put back.
    let copy = match disk_state {
        DiskState::Stale => store.recorded_timeline(owner)?,
        DiskState::Current | DiskState::Unknown => Log::timeline(disk, owner)?,
    };
    let logged = scanned.contents();
    match check(logged, &logged.timeline) {
        // A log that is cut short shows no damage, and may end before its last timeline.
        Err(error) if error.kind() == io::ErrorKind::Unsupported => {
            let fits = |it: &Timeline| {
                it.first_term > logged.timeline.first_term && check(logged, it).is_ok()
            };
            let found = match disk_state {
                _ if fits(&copy) => Some(copy),
                // Without that sign, the history may have been copied in from a timeline that was given up.
                DiskState::Stale if Log::has_damaged_timeline(disk, owner)? => {
                    next_timeline(disk, cluster, &copy).filter(fits)
                }
                _ => None,
            };
            scanned.restore_timeline(found.ok_or(error)?);
        }
        result => result?,
    }
    let log = scanned.contents();
    let transitions = super::epochs::known(log, &log.timeline, &mut config.verifier);
    let history_owner = history_owner(config, options);
    Ok(Inspected {
        store,
        scanned,
        life,
        transitions,
        history_owner,
        replaces_through,
        first_state,
    })
}

/// The timeline into which the history passes from `parent`, if it holds the blocks on both sides of that point.
/// Until that timeline's first snapshot is saved, a disk that loses its log may have no other record of it.
fn next_timeline(disk: &impl Disk, cluster: ClusterId, parent: &Timeline) -> Option<Timeline> {
    let is_later = |id: &BlockId| id.term.timeline() > parent.first_term;
    let segments = SegmentFiles::list(disk).ok()?;
    let later =
        segments.iter().filter(|it| it.last_block_of(cluster).as_ref().is_some_and(is_later));
    let blocks = later.min_by_key(|it| *it.heights.start())?.blocks(disk).ok()?;
    let ids = blocks.iter().filter(|it| it.header.cluster == cluster).map(|it| it.header.id());
    let first = ids.clone().filter(is_later).min()?;
    let mut known = ids.chain(segments.iter().filter_map(|it| it.last_block_of(cluster)));
    let end = known
        .find(|id| id.height.next() == first.height && id.term.timeline() == parent.first_term)?;
    Some(Timeline { first_term: first.term.timeline(), ..parent.inheriting_through(end) })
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

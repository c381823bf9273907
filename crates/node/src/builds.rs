//! What a build checks below its snapshot, after another build has run on the same disk.
//!
//! A start replays only the blocks above its snapshot. So a release that is rolled back could go on from
//! results that it cannot reproduce, and then no release could check the whole history. The file `builds`
//! lists those that have run here, the oldest first, each with the height of the snapshot that it
//! started from. `builds-snapshot` holds the state at which the last of them began, unless that was the genesis.
//! The blocks that retention has taken since the last such state are [`Spared`], if the disk has room.
//! Where a block above that state is gone, the check goes on from the next of the [`waypoints`] and snapshots.

use std::{io, thread};

use kestrel_ledger::{Ledger, Options};
use kestrel_store::{
    Disk, History, HistoryReader,
    history::{Spared, StoredBlock},
    snapshot,
};
use kestrel_types::{Header, Height, RulesSet};

use crate::{
    ExecutionWorker, Fatal, divergence::Reporter, load_snapshot, save_snapshot,
    snapshots::waypoints,
};

const NAME: &str = "builds";
const SNAPSHOT: &str = "builds-snapshot";
/// Stands for the builds of a list that cannot be read.
const UNKNOWN: &str = "unknown";
const BUILDS_KEPT: usize = 64;
/// About how much of the history is executed at once.
const RUN_BYTES: usize = 4 << 20;

/// The builds that have run on a disk, and the one that is starting.
pub(crate) struct Builds {
    earlier: Vec<(String, Height)>,
    own: String,
}

impl Builds {
    /// If the list cannot be read, any build may have run.
    pub(crate) fn read(disk: &impl Disk, own: String) -> Self {
        let text = disk.read(NAME).or_else(|_| disk.read(NAME));
        let text = text.unwrap_or_else(|_| Some(format!("{UNKNOWN} 0").into())).unwrap_or_default();
        let entry = |line: &str| {
            let (build, height) = line.split_once(' ')?;
            Some((build.into(), height.parse().ok()?))
        };
        Self { earlier: String::from_utf8_lossy(&text).lines().filter_map(entry).collect(), own }
    }

    /// The height above which other builds have run, if any has since this one last did.
    fn others_began(&self) -> Option<Height> {
        match self.earlier.iter().rposition(|(build, _)| *build == self.own) {
            Some(own) => self.earlier.get(own + 1).map(|(_, height)| *height),
            None => self.earlier.first().map(|_| Height(0)),
        }
    }

    /// Checks that this build reproduces what those certified up to `snapshot`. It executes the blocks of
    /// the last of them again. Of the others, whose states are gone, it hashes the requests and outcomes.
    pub(crate) fn check<D: Disk>(
        &self,
        (disk, history): (&D, &mut History<D>),
        snapshot: Height,
        options: Options,
        genesis: impl Fn() -> Result<Ledger, Fatal>,
        reporter: &Reporter<D>,
    ) -> Result<(), Fatal> {
        let Some(began) = self.others_began() else { return Ok(()) };
        // This also finds out which heights each file that was replaced may hold.
        history.revisit()?;
        let reader = &history.reader();
        let first = began.next().max(reader.extent().oldest);
        tracing::info!(from = %first, through = %snapshot, "checking what another build certified");
        let load = |name: &str| match load_snapshot(disk, name, options) {
            Err(Fatal::Disk(error)) if name.starts_with(SNAPSHOT) => {
                Err(advise(name, &error).into())
            }
            loaded => present(loaded.map(|(it, _)| it)),
        };
        let saved = load(SNAPSHOT)?;
        let (mut base, mut reached, mut wrong) = (Height(0), Height(0), None);
        // A replica that has a snapshot does not need its genesis in order to start.
        if let Some(mut ledger) = saved.map_or_else(|| present(genesis()), |it| Ok(Some(it)))? {
            base = ledger.final_header().height.min(snapshot);
            wrong = execute(&mut ledger, (disk, reader), snapshot)?;
            reached = ledger.final_header().height;
        }
        let passed = reached..reader.extent().oldest.previous();
        let (mut reached, mut skipped) = (reached.max(first.previous()), Vec::new());
        for (height, name) in later_states(disk)? {
            if wrong.is_none()
                && ((reached..snapshot).contains(&height)
                    || reached <= passed.end && passed.contains(&height))
                && !history.lacks(height.next())
                && let Some(mut ledger) = load(&name)?
                && ledger.final_header().height == height
            {
                skipped.push((reached.next(), height));
                wrong = execute(&mut ledger, (disk, reader), snapshot)?;
                reached = reached.max(ledger.final_header().height);
            }
        }
        skipped.push((reached.next(), snapshot));
        for (from, through) in skipped.iter().filter(|it| wrong.is_none() && it.0 <= it.1) {
            tracing::warn!(%from, %through, "a block or a state is gone, so these are only hashed");
        }
        for (first, last) in [(first, base)].into_iter().chain(skipped) {
            wrong = wrong.or_else(|| hash(reader, first, last, options.threads));
        }
        if wrong.is_none() && history.has_failed_reads() {
            let why = "a part of the history cannot be read, so this build cannot check it. The build \
                       that last ran can mend that";
            return Err(Fatal::Disk(io::Error::other(why)));
        }
        if wrong.is_none() && history.may_regain_through(snapshot) {
            let why = "this build cannot check blocks that only a file `unreadable-*` or `tail-*` may \
                       hold. The build that last ran fetches them, if a peer has them. To go on without \
                       them, move that file out of the data directory";
            return Err(Fatal::Unusable(why.into()));
        }
        let Some(header) = wrong else { return Ok(()) };
        let finding = format!(
            "block {} passes its checksums, but this build cannot reproduce its header, which \
             another build has computed. If other replicas start on this build, only this copy is bad",
            header.height
        );
        Err(reporter.report(&finding, &header))
    }

    /// Notes that this build has started. A full disk must not keep it from that.
    pub(crate) fn record(
        mut self,
        disk: &impl Disk,
        snapshot: Height,
        execution: &mut ExecutionWorker,
    ) {
        if self.earlier.last().is_some_and(|(build, _)| *build == self.own) {
            return;
        }
        // It may be the build that last ran, and then the state at which that began is still wanted.
        let is_new = self.earlier.last().is_none_or(|(build, _)| build != UNKNOWN);
        self.earlier.push((self.own, snapshot));
        let kept = &self.earlier[self.earlier.len().saturating_sub(BUILDS_KEPT)..];
        let text =
            String::from_iter(kept.iter().map(|(build, height)| format!("{build} {height}\n")));
        let noted = disk.replace(NAME, text.as_bytes());
        if let Err(error) =
            noted.and_then(|()| if is_new { keep_state(disk, execution) } else { Ok(()) })
        {
            tracing::warn!(%error, "could not note which build runs, so a rollback will check less");
        }
    }
}

/// Removes the spared blocks if the replica stops for want of space. Under a quota nothing else would, and they
/// must not keep it down.
pub(crate) fn make_room_after(error: &Fatal, disk: &impl Disk) {
    if matches!(error, Fatal::Disk(error) if error.kind() == io::ErrorKind::StorageFull)
        && let Err(error) = Spared::remove_all(disk)
    {
        tracing::warn!(%error, "could not remove the spared blocks");
    }
}

/// The height of the snapshot from which the last build started.
pub(crate) fn last_began(disk: &impl Disk) -> Height {
    Builds::read(disk, String::new()).earlier.last().map_or(Height(0), |(_, height)| *height)
}

/// The heights and names of the waypoints and the snapshots, lowest first.
fn later_states(disk: &impl Disk) -> io::Result<Vec<(Height, String)>> {
    let waypoints = waypoints::heights(disk)?.into_iter().map(|it| (it, waypoints::name(it)));
    let snapshots = snapshot::heights(disk)?.into_iter().map(|it| (it, snapshot::name(it)));
    let mut states = Vec::from_iter(waypoints.chain(snapshots));
    states.sort_unstable();
    Ok(states)
}

/// A state that is missing or damaged is gone, but one that cannot be read may not be.
fn present(state: Result<Ledger, Fatal>) -> Result<Option<Ledger>, Fatal> {
    match state {
        Err(error @ Fatal::Disk(_)) => Err(error),
        state => Ok(state.ok()),
    }
}

/// Names the remedy for a read error in a file that only the check needs. No build repairs such a file.
fn advise(name: &str, error: &io::Error) -> io::Error {
    let why = format!(
        "{error}. If that persists, delete {name}, in spite of the advice that follows. It serves only \
         to check another build's results, and this build will then check less"
    );
    io::Error::new(error.kind(), why)
}

fn keep_state(disk: &impl Disk, execution: &mut ExecutionWorker) -> io::Result<()> {
    let Some(finality) = execution.finality().cloned() else { return Ok(()) };
    save_snapshot(disk, SNAPSHOT, &execution.ledger().checkpoint(), Some(finality))
        .inspect_err(|_| _ = disk.remove(&format!("{SNAPSHOT}.draft")))
}

/// Executes the spared blocks and the history up to `last`, as far as they are one chain. Returns any header that
/// comes out otherwise.
fn execute<D: Disk>(
    ledger: &mut Ledger,
    (disk, history): (&D, &HistoryReader<D>),
    last: Height,
) -> Result<Option<Header>, Fatal> {
    for file in Spared::all(disk)? {
        let wanted = ledger.final_header().height.next()..history.extent().oldest;
        if (file.first..=file.last).contains(&wanted.start) && !wanted.is_empty() {
            let blocks = file.read(disk).map_err(|it| advise(&file.name(), &it))?.into_iter();
            let wrong =
                execute_chain(ledger, blocks.filter(|it| wanted.contains(&it.header.height)))?;
            if wrong.is_some() {
                return Ok(wrong);
            }
        }
    }
    let stored = history.stored(ledger.final_header().height.next().0..=last.0);
    execute_chain(ledger, stored.map_while(Result::ok))
}

fn execute_chain(
    ledger: &mut Ledger,
    blocks: impl Iterator<Item = StoredBlock>,
) -> Result<Option<Header>, Fatal> {
    let mut parent = ledger.final_header().hash();
    let mut chain = blocks.take_while(|block| {
        block.header.parent == std::mem::replace(&mut parent, block.header.hash())
    });
    loop {
        let (mut run, mut bytes) = (Vec::new(), 0);
        let is_whole = chain.any(|block| {
            bytes += block.size();
            run.push(block);
            bytes >= RUN_BYTES
        });
        let Some((_, earlier)) = run.split_last() else { return Ok(None) };
        let blocks = Vec::from_iter(run.iter().map(StoredBlock::block));
        let states = Vec::from_iter(earlier.iter().map(|block| block.header.state));
        let ours = ledger.redo(&blocks, &states, RulesSet::KNOWN)?;
        let wrong = run.iter().zip(ours).find(|(theirs, ours)| theirs.header != ours.header);
        if wrong.is_some() || !is_whole {
            return Ok(wrong.map(|(theirs, _)| theirs.header));
        }
    }
}

/// A header that does not commit to its block. One that is missing or damaged says nothing of any build.
fn hash<D: Disk>(
    history: &HistoryReader<D>,
    first: Height,
    last: Height,
    threads: usize,
) -> Option<Header> {
    let share = last.next().above(first).div_ceil(threads.max(1) as u64).max(1);
    let search = |from: u64| {
        let mut blocks = history.stored(from..=last.0.min(from + share - 1)).flatten();
        blocks.find(|it| it.check(it.header.hash()).is_none()).map(|it| it.header)
    };
    thread::scope(|scope| {
        let starts = (first.0..=last.0).step_by(share as usize);
        let searches = Vec::from_iter(starts.map(|from| scope.spawn(move || search(from))));
        searches.into_iter().find_map(|it| it.join().expect("hashing does not panic"))
    })
}

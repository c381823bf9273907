//! Keeps an observer's [outline](Outline) of the archive: indexes on its own disk, of blocks that stay in the archive.
//!
//! It needs no keys. Each block must be the child of the last, and readers check that the chain leads to the
//! observer's own history.

use std::{convert::Infallible, io, sync::Arc, thread, time::Duration};

use anyhow::{Context, Result, ensure};
use kestrel_store::{
    Disk, HistoryOptions, HistoryReader, RealDisk,
    history::{BlockSource, HistoryOwner, Outline, Salt, StoredBlock, Unavailable},
};
use kestrel_types::{ClusterId, Header, Height, RulesSet, Timestamp};
use parking_lot::RwLock;
use rayon::prelude::*;

use crate::{Archive, Location, storage::END};

const IDLE_PAUSE: Duration = Duration::from_millis(200);
const FAILURE_PAUSE: Duration = Duration::from_secs(5);
/// Above the floor it stays this far behind the ledger, since it must begin anew if a recovery gives up a block of its own.
const LAG_US: u64 = 3600 * 1_000_000;
/// It looks for such blocks only in every so many passes, since each look lists the archive.
const PASSES_PER_LOOK: u64 = 300;
/// Headers are small, so this bounds the indexes that are held in memory, and what a restart must index again.
const SEGMENT_BLOCKS: u32 = 2048;
/// Only a statement's details are looked up through those filters.
const ID_FILTER_BYTES: usize = 64 << 20;

/// What an observer needs to answer from an archive.
pub struct Indexer {
    /// The archive's copies.
    pub locations: Vec<String>,
    /// Whose archive it is.
    pub cluster: ClusterId,
    /// Where the outline is kept. Every file in it may be deleted.
    pub disk: RealDisk,
    /// How far back the outline reaches, by the ledger's date.
    pub period: Duration,
    /// The observer's own history.
    pub live: HistoryReader<RealDisk>,
    /// Random and secret.
    pub salt: Salt,
}

/// The outline has lost a part, or does not lead to the observer's history.
#[derive(Debug, thiserror::Error)]
#[error("{0}, so the index of the archive is made again")]
struct Useless(String);

/// The outline's own disk has failed, so it must be opened again.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
struct Unwritable(io::Error);

/// The archive, once it could be opened.
#[derive(Default)]
struct Source(RwLock<Option<Archive>>);

impl BlockSource for Source {
    fn fetch(&self, header: &Header, address: &[u8]) -> Result<StoredBlock, Unavailable> {
        let archive = self.0.read().clone().ok_or(Unavailable::Missing(header.height))?;
        archive.block_of(header, address).map_err(|it| Unavailable::Unreadable(format!("{it:#}")))
    }
}

impl Indexer {
    /// Starts a thread that goes on for as long as the process does. No failure of it stops the observer.
    pub fn start(self) {
        self.live.set_outline(None);
        let thread = thread::Builder::new().name("archive-index".into());
        thread.spawn(move || self.run()).expect("a thread can be started");
    }

    fn run(&self) -> ! {
        loop {
            let Err(error) = self.keep();
            tracing::error!("cannot index the archive: {error:#}");
            self.live.set_outline(None);
            if error.is::<Useless>() {
                let names = self.disk.list().unwrap_or_default();
                names.iter().for_each(|name| _ = self.disk.remove(name));
            }
            thread::sleep(FAILURE_PAUSE);
        }
    }

    fn keep(&self) -> Result<Infallible> {
        let source = Arc::new(Source::default());
        let options = HistoryOptions {
            segment_blocks_max: SEGMENT_BLOCKS,
            id_filter_bytes_max: ID_FILTER_BYTES,
            ..HistoryOptions::default()
        };
        let owner = HistoryOwner { cluster: Some(self.cluster), replica: None, salt: self.salt };
        let outline = Outline::open(self.disk.clone(), options, owner, source.clone());
        let mut outline = outline.map_err(|error| match error.kind() {
            // It is only a cache, so a file that this build cannot read need not be kept for one that can.
            io::ErrorKind::InvalidData | io::ErrorKind::Unsupported => {
                Useless(error.to_string()).into()
            }
            _ => anyhow::Error::from(error),
        })?;
        self.live.set_outline(Some(outline.reader()));
        let mut pass = 0;
        loop {
            let last = self.last_of(&outline)?;
            let lags = outline.reader().newest().next() < self.live.oldest();
            if lags || pass % PASSES_PER_LOOK == 0 || source.0.read().is_none() {
                match self.extend(&mut outline, last, &source) {
                    Err(error) if error.is::<Useless>() || error.is::<Unwritable>() => {
                        return Err(error);
                    }
                    // What is indexed already can be read meanwhile, from whichever copy answers.
                    Err(error) => {
                        tracing::error!("cannot read the archive: {error:#}");
                        thread::sleep(FAILURE_PAUSE);
                    }
                    Ok(()) => {}
                }
            }
            pass += 1;
            thread::sleep(IDLE_PAUSE);
        }
    }

    /// The outline's last header, if the observer's own history does not contradict it.
    fn last_of(&self, outline: &Outline<RealDisk>) -> Result<Option<Header>> {
        let last = outline.last().map_err(|why| match why {
            Unavailable::Unreadable(_) => anyhow::Error::from(why),
            _ => Useless("a file is damaged or missing".into()).into(),
        })?;
        if let Some(last) = last
            && self.live.header(last.height.next()).is_ok_and(|it| it.parent != last.hash())
        {
            return Err(given_up(&last));
        }
        Ok(last)
    }

    /// Indexes all that is due, and deletes what is no longer.
    fn extend(
        &self,
        outline: &mut Outline<RealDisk>,
        mut last: Option<Header>,
        source: &Source,
    ) -> Result<()> {
        // It is opened each time, since a recovery may have begun another timeline.
        let (sound, failed): (Vec<_>, Vec<_>) =
            self.locations.iter().map(|it| Location::open(it)).partition(Result::is_ok);
        let locations =
            if sound.is_empty() { failed } else { sound }.into_iter().collect::<Result<_>>()?;
        let archive = Archive::open_to_read_any_copy(locations, self.cluster)?;
        *source.0.write() = Some(archive.clone());
        let Ok(Header { time: now, .. }) = self.live.header(self.live.newest()) else {
            return Ok(());
        };
        let earliest = Timestamp(now.0.saturating_sub(self.period.as_micros() as u64));
        let first = match last {
            None => first_height(&archive, earliest)?,
            Some(last) => outline.reader().height_at(earliest.min(last.time)).unwrap_or_default(),
        };
        // The block before the period shows where that begins.
        outline
            .begin_at(if last.is_some() { first.previous() } else { first })
            .map_err(Unwritable)?;

        let is_due = |it: &StoredBlock| {
            it.header.height < self.live.oldest() || it.header.time.0.saturating_add(LAG_US) < now.0
        };
        for pack in archive.packs_from(outline.reader().newest().next()) {
            let (pack, next) = (pack?, outline.reader().newest().next());
            let blocks = archive.read_pack(&pack)?;
            let wanted =
                blocks.iter().zip(pack.addresses(&blocks)).skip(next.above(pack.first) as usize);
            let wanted = Vec::from_iter(wanted.take_while(|(it, _)| is_due(it)));
            for some in wanted.chunks(rayon::current_num_threads()) {
                let checked: Vec<_> =
                    some.par_iter().map(|(it, _)| it.check(it.header.hash())).collect();
                for (block, (StoredBlock { header, .. }, address)) in checked.into_iter().zip(some)
                {
                    header.require_rules(RulesSet::KNOWN)?;
                    let block = block.with_context(|| {
                        format!("block {} is not what its header commits to", header.height)
                    })?;
                    if let Some(last) = last.filter(|it| it.hash() != header.parent) {
                        return Err(given_up(&last));
                    }
                    outline.add(&block.executed, address.clone()).map_err(Unwritable)?;
                    last = Some(*header);
                }
            }
            outline.tend().map_err(Unwritable)?;
            if outline.reader().newest() < pack.last.height {
                return Ok(());
            }
        }
        let next = outline.reader().newest().next();
        ensure!(next >= self.live.oldest(), "it lacks block {next}, which is below the floor");
        Ok(())
    }
}

fn given_up(header: &Header) -> anyhow::Error {
    Useless(format!("a recovery has given up block {}", header.height)).into()
}

/// A height from before this time, or else the archive's first. Snapshots say which, to within their interval.
fn first_height(archive: &Archive, time: Timestamp) -> Result<Height> {
    let first = archive.first()?.context("it holds no block yet")?;
    let mut snapshots = archive.snapshots_below(END);
    let earlier = snapshots.find(|it| it.as_ref().map_or(true, |it| it.time < time)).transpose()?;
    Ok(earlier.map_or(first, |it| it.height.max(first)).max(Height(1)))
}

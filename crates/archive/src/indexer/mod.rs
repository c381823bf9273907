//! Keeps an observer's [outline](Outline) of the archive: indexes on its own disk, of blocks that stay in the archive.
//!
//! It does two things in turn. It drops the segments that are damaged or given up, and a [pass](pass) fills whatever
//! the outline lacks. The whole outline is deleted only if it is another cluster's or another format's.

mod pass;
mod source;

use std::{
    convert::Infallible,
    io,
    path::PathBuf,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use kestrel_store::{
    Disk, HistoryOptions, HistoryReader, RealDisk,
    history::{HistoryOwner, Outline, Salt},
};
use kestrel_types::{ClusterKeys, Timeline};

use self::{
    pass::Pass,
    source::{Locations, Source},
};

const IDLE_PAUSE: Duration = Duration::from_millis(200);
const FAILURE_PAUSE: Duration = Duration::from_secs(5);
/// Unless readers lack a block, passes are so far apart, since each lists the archive.
const PASS_INTERVAL: Duration = Duration::from_secs(60);
/// Headers are small, so this bounds the indexes that are held in memory, and what a restart must index again.
const SEGMENT_BLOCKS: u32 = 2048;
/// Only a statement's details are looked up through those filters.
const ID_FILTER_BYTES: usize = 64 << 20;

/// What an observer needs to answer from an archive.
pub struct Indexer {
    /// The archive's copies.
    pub locations: Vec<String>,
    /// The cluster's keys and timeline, as the observer knows them at the moment.
    pub keys: Box<dyn Fn() -> ClusterKeys + Send>,
    /// Where the outline is kept. Every file in it may be deleted.
    pub dir: PathBuf,
    /// How far back the outline reaches, by the ledger's date.
    pub period: Duration,
    /// The observer's own history.
    pub live: HistoryReader<RealDisk>,
    /// Random and secret.
    pub salt: Salt,
}

/// The outline's own disk has failed, so it must be opened again.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
struct Unwritable(io::Error);

impl Indexer {
    /// Starts a thread that goes on for as long as the process does. No failure of it stops the observer.
    pub fn start(self) {
        self.live.set_outline(None);
        let thread = thread::Builder::new().name("archive-index".into());
        thread.spawn(move || self.run()).expect("a thread can be started");
    }

    fn run(&self) -> ! {
        let mut locations = Locations::new(&self.locations);
        loop {
            let Err(error) = self.keep(&mut locations);
            tracing::error!("cannot index the archive: {error:#}");
            self.live.set_outline(None);
            thread::sleep(FAILURE_PAUSE);
        }
    }

    fn open(&self, source: Arc<Source>) -> io::Result<Outline<RealDisk>> {
        let disk = RealDisk::new(&self.dir)?;
        let options = HistoryOptions {
            segment_blocks_max: SEGMENT_BLOCKS,
            id_filter_bytes_max: ID_FILTER_BYTES,
            ..HistoryOptions::default()
        };
        let cluster = Some((self.keys)().cluster);
        let owner = HistoryOwner { cluster, replica: None, salt: self.salt };
        match Outline::open(disk.clone(), options, owner, source.clone()) {
            // It is only a cache, so it need not be kept for the cluster or the release that can use it.
            Err(error)
                if matches!(
                    error.kind(),
                    io::ErrorKind::InvalidData | io::ErrorKind::Unsupported
                ) =>
            {
                tracing::warn!("the index of the archive is made again: {error}");
                disk.list()?.iter().try_for_each(|name| disk.remove(name))?;
                Outline::open(disk, options, owner, source)
            }
            opened => opened,
        }
    }

    fn keep(&self, locations: &mut Locations) -> Result<Infallible> {
        let source = Arc::new(Source::default());
        let mut outline = self.open(source.clone())?;
        let (mut timeline, mut pass_at) = (Timeline::default(), Instant::now());
        loop {
            let keys = (self.keys)();
            let mut has_changed = self.drop_unsound(&mut outline)?;
            if let Some(entered) = keys.timeline.as_ref().filter(|it| **it != timeline) {
                if let Some(height) = outline.drop_given_up(keys.cluster, entered)? {
                    tracing::warn!(%height, "indexing the archive again from here, after a recovery");
                }
                (timeline, has_changed) = (entered.clone(), true);
            }
            self.live.set_outline(Some(outline.reader()));
            if has_changed || self.lacks_link(&outline) || pass_at <= Instant::now() {
                let passed = locations.look(keys).and_then(|look| {
                    source.set(&look);
                    Pass::new(&look, &mut outline, &self.live).run(self.period)
                });
                let pause = match passed {
                    Ok(is_finished) => PASS_INTERVAL * is_finished.into(),
                    Err(error) if error.is::<Unwritable>() => return Err(error),
                    // What is indexed already can be read meanwhile, from whichever copy answers.
                    Err(error) => {
                        tracing::error!("cannot read the archive: {error:#}");
                        thread::sleep(FAILURE_PAUSE);
                        Duration::ZERO
                    }
                };
                pass_at = Instant::now() + pause;
            }
            thread::sleep(IDLE_PAUSE);
        }
    }

    /// Drops what is damaged, or what the observer's own history contradicts, and says whether there was any.
    fn drop_unsound(&self, outline: &mut Outline<RealDisk>) -> io::Result<bool> {
        let (is_damaged, floor) = (outline.drop_damaged()?, self.live.oldest());
        if is_damaged {
            tracing::warn!("making a damaged part of the archive's index again");
        }
        let is_contradicted = self.live.follows(&outline.reader(), floor) == Some(false);
        if is_contradicted {
            let height = floor.previous();
            tracing::warn!(%height, "the archive's index has a block that is not this ledger's");
            outline.drop_from(height)?;
        }
        Ok(is_damaged || is_contradicted)
    }

    /// Whether all old reads fail for want of the block below the floor.
    fn lacks_link(&self, outline: &Outline<RealDisk>) -> bool {
        let (reader, last) = (outline.reader(), self.live.oldest().previous());
        reader.newest() < last && !reader.is_lost(last)
    }
}

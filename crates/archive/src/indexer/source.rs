//! The archive as the indexer and the observer's readers see it, of whose copies any may fail or hang.

use std::{
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow};
use crossbeam_channel::{Receiver, bounded};
use kestrel_store::history::{BlockSource, StoredBlock, Unavailable};
use kestrel_types::{ClusterKeys, Header};
use parking_lot::RwLock;

use crate::{Archive, Location, storage::Copies};

/// A copy is left out of a pass unless it answers within this, and twice the time of its last answer.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// The copies that the settings name.
pub(super) struct Locations(Vec<Probed>);

/// A copy that has answered, whether it holds an archive, and how long that took.
type Answer = Result<(Location, bool, Duration)>;

struct Probed {
    name: String,
    /// Once it has answered. It is kept for readers even if it fails later.
    location: Option<Location>,
    took: Duration,
    /// The probe that has not been heard from, with its timeout. A copy that hangs holds one thread.
    probe: Option<(Instant, Receiver<Answer>)>,
}

/// The archive at the start of a pass, in the observer's timeline.
pub(super) struct Look {
    /// Of the copies that answer.
    pub(super) archive: Archive,
    /// Whether those are all, and none is empty, as a mount point is without its device.
    pub(super) has_every_copy: bool,
    pub(super) keys: Arc<ClusterKeys>,
    /// Of those copies first, and then of the others.
    for_readers: Archive,
}

impl Probed {
    fn begin(&mut self) {
        self.probe.get_or_insert_with(|| {
            let (name, begun, (sender, receiver)) = (self.name.clone(), Instant::now(), bounded(1));
            // Even opening a directory can hang.
            thread::spawn(move || {
                let answer = Location::open(&name)
                    .and_then(|it| it.ping().map(|is_archive| (it, is_archive, begun.elapsed())));
                _ = sender.send(answer);
            });
            (begun + PROBE_TIMEOUT + 2 * self.took, receiver)
        });
    }

    fn finish(&mut self) -> Result<(Location, bool)> {
        let (timeout, receiver) = self.probe.as_ref().expect("it has begun");
        let answer = receiver.recv_deadline(*timeout);
        self.probe.take_if(|_| !answer.as_ref().is_err_and(|it| it.is_timeout()));
        let (location, is_archive, took) =
            answer.map_err(|_| anyhow!("{} does not answer", self.name))??;
        (self.location, self.took) = (Some(location.clone()), took);
        Ok((location, is_archive))
    }
}

impl Locations {
    pub(super) fn new(names: &[String]) -> Self {
        let new = |name: &String| Probed {
            name: name.clone(),
            location: None,
            took: Duration::ZERO,
            probe: None,
        };
        Self(names.iter().map(new).collect())
    }

    /// Opens the archive with the copies that answer now.
    ///
    /// The archive's own newest timeline will not do. Until the archiver has the profile that a recovery wrote, that is
    /// the one which has ended.
    pub(super) fn look(&mut self, keys: ClusterKeys) -> Result<Look> {
        self.0.iter_mut().for_each(Probed::begin);
        let (mut answering, mut silent, mut failure) = (Vec::new(), Vec::new(), None);
        let mut has_every_copy = true;
        for copy in &mut self.0 {
            match copy.finish() {
                Ok((location, is_archive)) => {
                    if !is_archive {
                        tracing::warn!("{location} holds no archive");
                    }
                    has_every_copy &= is_archive;
                    answering.push(location);
                }
                Err(error) => {
                    tracing::warn!("doing without a copy of the archive: {error:#}");
                    silent.extend(copy.location.clone());
                    failure = Some(error);
                }
            }
        }
        has_every_copy &= failure.is_none();
        failure.filter(|_| answering.is_empty()).map_or(Ok(()), Err)?;
        let archive = Archive::open_to_read_any_copy(answering.clone(), keys.cluster)?
            .in_timeline(keys.timeline.clone().unwrap_or_default());
        let copies = Arc::new(Copies::new([answering, silent].concat())?);
        let for_readers = Archive { copies, ..archive.clone() };
        Ok(Look { archive, has_every_copy, keys: keys.into(), for_readers })
    }
}

/// Where readers fetch blocks, once the archive could be opened.
#[derive(Default)]
pub(super) struct Source(RwLock<Option<(Archive, Arc<ClusterKeys>)>>);

impl Source {
    pub(super) fn set(&self, look: &Look) {
        *self.0.write() = Some((look.for_readers.clone(), look.keys.clone()));
    }
}

impl BlockSource for Source {
    fn fetch(&self, header: &Header, address: &[u8]) -> Result<StoredBlock, Unavailable> {
        let (archive, keys) = self.0.read().clone().ok_or(Unavailable::Missing(header.height))?;
        let block = archive.block_of(header, address, &keys);
        block.map_err(|it| Unavailable::Unreadable(format!("{it:#}")))
    }
}

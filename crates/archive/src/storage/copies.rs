//! The same objects in several locations.
//!
//! An object's name ends with the hash of its bytes. So any copy can be checked alone, writing one twice
//! is harmless, and no two writers ever give one name different contents.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::{AtomicU64, AtomicUsize, Ordering},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};
use kestrel_types::{Height, codec};
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};

use super::{
    calls::Part,
    location::{Location, require_safe},
};
use crate::RUNTIME;

/// Begins every object.
const MAGIC: [u8; 8] = *b"KSTL-ARC";
const VERSION: u32 = 1;
/// Where an object's contents begin.
pub(super) const CONTENTS_OFFSET: usize = MAGIC.len() + size_of_val(&VERSION);
/// So many of the newest objects are looked for again and again, and at most so many wait for a first look.
const RECENT_KEPT: usize = 8;
const RECENT_MAX: usize = 256;
/// A member waits for a part of an object, so the next copy is asked too if none has given it within this.
const HEDGE_AFTER: Duration = Duration::from_millis(300);

/// No location holds a sound copy of an object, although all of them answered.
#[derive(Debug, thiserror::Error)]
#[error("{0} is damaged or missing in every copy of the archive")]
pub(crate) struct Lost(String);

/// The contents of one directory, in all locations together.
#[derive(Default)]
pub(crate) struct Listing {
    /// Each object's size in each location that holds it.
    pub(crate) objects: BTreeMap<String, Vec<u64>>,
    pub(crate) directories: BTreeSet<String>,
}

pub(crate) struct Copies {
    pub(super) locations: Vec<Location>,
    /// The locations whose last write failed, and why.
    failing: Mutex<BTreeMap<String, String>>,
    /// The objects that some location lacked after their last repair, and why.
    unrepaired: Mutex<BTreeMap<String, String>>,
    /// The copies whose last write failed, as the names of the object and the location. Such a copy may be
    /// listed and read although it is not durable.
    doubted: Mutex<BTreeSet<(String, String)>>,
    /// The objects that were last put, oldest first.
    recent: Mutex<Vec<String>>,
    repaired: AtomicU64,
    failed_writes: AtomicU64,
    /// The lowest height of the packs and snapshots that a location has lacked since the last clean comparison.
    lowest_flaw: Mutex<Option<Height>>,
    /// The size of all the objects that have been put.
    written_bytes: AtomicU64,
    /// The position of the location that reads ask first. It is the last that has stood in for one which failed.
    preferred: AtomicUsize,
}

/// The name and the bytes of the object that holds this value.
pub(super) fn object(stem: &str, value: &impl Serialize) -> (String, Bytes) {
    let bytes = Bytes::from(codec::encode(&(MAGIC, VERSION.to_le_bytes(), value)));
    (format!("{stem}.{}", hash(&bytes)), bytes)
}

/// The height at which a pack begins, or of the snapshot to which an object belongs. A record has none.
pub(super) fn height_of(name: &str) -> Option<Height> {
    let field = match *name.split('/').collect::<Vec<_>>() {
        ["blocks", _, _, file] | ["snapshots", file] => file.split('-').next()?,
        ["state", height, _] => height,
        _ => return None,
    };
    field.parse().ok().map(Height)
}

pub(super) fn hash(bytes: &[u8]) -> String {
    blake3::hash(bytes).to_hex()[..32].into()
}

/// The numbers in `DIRECTORY/NUMBER-NUMBER.HASH`, if there are `N` of them.
pub(super) fn numbers<const N: usize>(name: &str) -> Option<[u64; N]> {
    let (stem, hash) = name.rsplit('/').next()?.split_once('.')?;
    let numbers: Option<Vec<_>> = stem.split('-').map(|it| it.parse().ok()).collect();
    numbers.filter(|_| hash.len() == 32)?.try_into().ok()
}

/// Returns `None` if the object is absent or damaged. One wrong answer is not enough to show that.
async fn read(location: &Location, name: &str) -> Result<Option<Bytes>> {
    match read_once(location, name).await? {
        None => read_once(location, name).await,
        sound => Ok(sound),
    }
}

async fn read_once(location: &Location, name: &str) -> Result<Option<Bytes>> {
    Ok(location.get(name).await?.filter(|bytes| name.ends_with(&hash(bytes))))
}

impl Copies {
    pub(crate) fn new(locations: Vec<Location>) -> Result<Self> {
        ensure!(!locations.is_empty(), "no archive was named");
        let (failing, unrepaired, doubted, recent, repaired, failed_writes) = Default::default();
        let (lowest_flaw, written_bytes, preferred) = Default::default();
        Ok(Self {
            locations,
            failing,
            unrepaired,
            doubted,
            recent,
            repaired,
            failed_writes,
            lowest_flaw,
            written_bytes,
            preferred,
        })
    }

    pub(crate) fn count(&self) -> usize {
        self.locations.len()
    }

    /// What is wrong with each location whose last write failed.
    pub(crate) fn failures(&self) -> Vec<String> {
        self.failing.lock().values().cloned().collect()
    }

    /// The objects whose last repair left some location without a sound copy, each with the reason.
    pub(crate) fn unrepaired(&self) -> BTreeMap<String, String> {
        self.unrepaired.lock().clone()
    }

    /// The locations in which the last write of this object failed.
    pub(super) fn doubted(&self, name: &str) -> Vec<String> {
        let doubted = self.doubted.lock();
        let copies = doubted.range((name.to_owned(), String::new())..);
        copies.take_while(|it| it.0 == name).map(|it| it.1.clone()).collect()
    }

    /// Stops expecting an object that is no part of the archive.
    pub(super) fn forget(&self, name: &str) {
        self.unrepaired.lock().remove(name);
        self.recent.lock().retain(|it| it != name);
    }

    /// How many copies of objects have been written again.
    pub(crate) fn repaired(&self) -> u64 {
        self.repaired.load(Ordering::Relaxed)
    }

    /// How often a location has been seen to lack an object. Each time, it may lack others too.
    pub(crate) fn flaws(&self) -> u64 {
        self.repaired() + self.failed_writes.load(Ordering::Relaxed)
    }

    fn note_flaw(&self, counter: &AtomicU64, name: &str) {
        let mut lowest = self.lowest_flaw.lock();
        counter.fetch_add(1, Ordering::Relaxed);
        *lowest = lowest.iter().copied().chain(height_of(name)).min();
    }

    /// The lowest height at which a location has lacked an object lately, or still does.
    pub(super) fn lowest_flaw(&self) -> Option<Height> {
        let unrepaired = self.unrepaired().into_keys().filter_map(|it| height_of(&it));
        unrepaired.chain(*self.lowest_flaw.lock()).min()
    }

    /// Forgets where the flaws were, if there are still just so many, and says whether that is so.
    pub(super) fn forget_flaws(&self, flaws: u64) -> bool {
        let mut lowest = self.lowest_flaw.lock();
        let is_clean = self.flaws() == flaws;
        lowest.take_if(|_| is_clean);
        is_clean
    }

    pub(crate) fn written_bytes(&self) -> u64 {
        self.written_bytes.load(Ordering::Relaxed)
    }

    /// Fails unless the locations are enough to take the place of the replicas.
    pub(crate) fn require_safe(&self) -> Result<()> {
        require_safe(&self.locations)
    }

    async fn write(&self, location: &Location, name: &str, bytes: &Bytes) -> Result<()> {
        let write = async {
            location.put(name, bytes).await?;
            let copy = read(location, name).await?;
            copy.map(drop).with_context(|| format!("{location} did not keep {name} as written"))
        };
        let (result, copy) = (write.await, (name.to_owned(), location.name.clone()));
        match &result {
            Ok(()) => {
                self.doubted.lock().remove(&copy);
                self.failing.lock().remove(&location.name)
            }
            Err(error) => {
                self.doubted.lock().insert(copy);
                tracing::warn!("{error:#}");
                self.note_flaw(&self.failed_writes, name);
                self.failing.lock().insert(location.name.clone(), format!("{error:#}"))
            }
        };
        result
    }

    /// Writes an object everywhere, reads it back, and returns its name. One copy is enough for success,
    /// since the copies are counted again before anything leaves the replicas.
    pub(crate) fn put(&self, stem: &str, value: &impl Serialize) -> Result<String> {
        let (name, bytes) = object(stem, value);
        let writes = self.locations.iter().map(|it| self.write(it, &name, &bytes));
        let results = RUNTIME.block_on(join_all(writes));
        results.into_iter().reduce(Result::or).expect("there is a location")?;
        self.written_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        let mut recent = self.recent.lock();
        if recent.len() < RECENT_MAX && !recent.contains(&name) {
            recent.push(name.clone());
        }
        Ok(name)
    }

    /// Repairs any of the newest objects that a location lacks. That shows a device which was away for a while.
    pub(crate) fn repair_recent(&self) -> Result<()> {
        let names = self.recent.lock().clone();
        let directories = names.iter().filter_map(|it| Some(it.rsplit_once('/')?.0));
        let mut listed = BTreeMap::new();
        for directory in BTreeSet::from_iter(directories) {
            let here = names.iter().filter(|it| it.starts_with(directory));
            let lowest = here.min().map_or("", |it| &it[..it.len() - 1]);
            listed.extend(
                self.list_part(directory, Part { after: lowest, ..Part::ALL }, false)?.objects,
            );
        }
        // One flaw is enough to have all the listings compared.
        let is_lacking = |it: &&String| listed.get(*it).is_none_or(|it| it.len() < self.count());
        names.iter().find(is_lacking).map(|it| self.repair(it)).transpose()?;
        let older = &names[..names.len().saturating_sub(RECENT_KEPT)];
        self.recent.lock().retain(|it| !older.contains(it));
        Ok(())
    }

    /// The locations in the order in which a read asks them, each with its position.
    fn for_reading(&self) -> impl Iterator<Item = (usize, &Location)> {
        let all = self.locations.iter().enumerate().cycle();
        all.skip(self.preferred.load(Ordering::Relaxed)).take(self.count())
    }

    /// Reads the first sound copy of an object.
    pub(crate) fn get<T: DeserializeOwned>(&self, name: &str) -> Result<T> {
        let mut failure = None;
        for (position, location) in self.for_reading() {
            match RUNTIME.block_on(read(location, name)) {
                Ok(Some(bytes)) => {
                    failure.inspect(|_| self.preferred.store(position, Ordering::Relaxed));
                    return decode(name, &bytes);
                }
                Ok(None) => {}
                Err(error) => failure = Some(error),
            }
        }
        Err(failure.unwrap_or_else(|| Lost(name.into()).into()))
    }

    /// The first copy of a part of an object to arrive that `accept` takes.
    pub(super) fn get_part<T>(
        &self,
        name: &str,
        range: std::ops::Range<u64>,
        accept: impl Fn(&[u8]) -> Option<T>,
    ) -> Option<T> {
        let mut unasked = self.for_reading().map(|(position, location)| {
            let part = location.get_range(name, range.clone());
            async move { (position, part.await) }
        });
        let mut asked = FuturesUnordered::new();
        RUNTIME.block_on(async {
            loop {
                asked.extend(unasked.next());
                let Ok(answer) = tokio::time::timeout(HEDGE_AFTER, asked.next()).await else {
                    continue;
                };
                let (position, part) = answer?;
                if let Some(accepted) = part.ok().and_then(|it| accept(&it)) {
                    self.preferred.store(position, Ordering::Relaxed);
                    return Some(accepted);
                }
            }
        })
    }

    /// Lists a directory. If it `may_skip` locations that fail, it needs only one answer.
    pub(crate) fn list(&self, directory: &str, may_skip: bool) -> Result<Listing> {
        self.list_part(directory, Part::ALL, may_skip)
    }

    /// Lists at least that part of a directory.
    pub(super) fn list_part(
        &self,
        directory: &str,
        part: Part<'_>,
        may_skip: bool,
    ) -> Result<Listing> {
        let mut listing = Listing::default();
        let list = self.locations.iter().map(|it| it.list(directory, part));
        let mut answers = RUNTIME.block_on(join_all(list));
        if may_skip && answers.iter().any(Result::is_ok) {
            answers.retain(Result::is_ok);
        }
        for answer in answers {
            let answer = answer?;
            listing.directories.extend(answer.directories);
            for (name, size) in answer.objects {
                listing.objects.entry(name).or_default().push(size);
            }
        }
        Ok(listing)
    }

    /// Reads every copy of an object, and replaces those that are damaged or missing. Returns the
    /// locations that hold it now. Unless those are all, the object counts as [unrepaired](Self::unrepaired).
    pub(crate) fn repair(&self, name: &str) -> Result<Vec<&Location>> {
        let note = |error: &anyhow::Error| {
            self.unrepaired.lock().insert(name.into(), format!("{error:#}"));
        };
        let copies = RUNTIME.block_on(join_all(self.locations.iter().map(|it| read(it, name))));
        let Some(sound) = copies.iter().flatten().flatten().next().cloned() else {
            let failure = copies.into_iter().find_map(Result::err);
            return Err(failure.unwrap_or_else(|| Lost(name.into()).into())).inspect_err(note);
        };
        let (mut holders, doubted) = (Vec::new(), self.doubted(name));
        for (location, copy) in self.locations.iter().zip(copies) {
            if !matches!(copy, Ok(Some(_))) || doubted.contains(&location.name) {
                if RUNTIME.block_on(self.write(location, name, &sound)).inspect_err(note).is_err() {
                    continue;
                }
                tracing::warn!(%location, name, "replaced a damaged or missing copy");
                self.note_flaw(&self.repaired, name);
            }
            holders.push(location);
        }
        if holders.len() == self.count() {
            self.unrepaired.lock().remove(name);
        }
        Ok(holders)
    }

    /// Repairs an object, and fails unless enough copies were just read and synced for it to leave the replicas.
    pub(crate) fn secure(&self, name: &str) -> Result<()> {
        let is_durable = |location: &&Location| {
            let synced = location.sync_name(name);
            synced
                .inspect_err(|error| tracing::warn!(%location, name, "cannot sync: {error}"))
                .is_ok()
        };
        require_safe(self.repair(name)?.into_iter().filter(is_durable))
    }

    /// Moves what is left of a lost object to `damaged/`, where readers do not look.
    pub(crate) fn set_aside(&self, name: &str) -> Result<()> {
        let to = format!("damaged/{name}");
        self.locations.iter().try_for_each(|it| RUNTIME.block_on(it.rename(name, &to)))?;
        self.forget(name);
        Ok(())
    }
}

fn decode<T: DeserializeOwned>(name: &str, bytes: &[u8]) -> Result<T> {
    let rest = bytes.strip_prefix(&MAGIC).and_then(|it| it.strip_prefix(&VERSION.to_le_bytes()));
    rest.and_then(|it| codec::decode(it).ok()).with_context(|| {
        format!("{name} is intact, but this build cannot read it: run the release that wrote it")
    })
}

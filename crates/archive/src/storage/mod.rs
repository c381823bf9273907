//! The archive: immutable objects. Only the scrub's old positions are ever deleted.
//!
//! ```text
//! cluster/ID.HASH                                  whose archive it is
//! writers/KEY.HASH                                 a key with which an archiver has written it
//! start/HEIGHT.HASH                                its first block
//! start/HEIGHT-TERM.HASH                           a lower first block, from that timeline on
//! timelines/N.HASH                                 the timeline that its Nth recovery began
//! handovers/EPOCH.HASH                             the proof of the voters that followed that epoch
//! blocks/A/B/FIRST-LAST-TERM-TIME-AFTER.HASH       a pack: consecutive blocks that end at a certificate
//! snapshots/HEIGHT-TERM-TIME.HASH                  a snapshot's summary, and the names of its parts
//! first-snapshot/HEIGHT-TERM.HASH                  a snapshot that has been the lowest
//! state/HEIGHT/N.HASH                              one part of a snapshot
//! alarms/HEIGHT.HASH, resolved/HEIGHT.HASH         what went wrong, and the operator's answer
//! scrub/LOCATION/N-TERM-NEW-OLD-REREAD.HASH        how far the scrub has come in this copy
//!
//! object = "KSTL-ARC", version u32 LE, contents    HASH is the start of its BLAKE3 hash
//! ```
//!
//! There is no manifest and no lock. Names say what each object holds, and packs may overlap, so a crash
//! or a second archiver can leave spare objects but never a wrong one. A recovery removes nothing
//! either: each name has a term, which shows whether a timeline has kept the object's blocks.

mod addresses;
mod alarms;
mod calls;
mod copies;
mod first_snapshot;
mod location;
mod packs;
mod position;
mod records;
mod scrub;
mod snapshots;
mod start;
#[cfg(test)]
mod tests_of_age;

use std::sync::Arc;

use anyhow::{Result, ensure};
use kestrel_types::{ClusterId, Height, Timeline};

pub use self::{
    alarms::{Alarm, AlarmKind},
    calls::Unusable,
    location::{Location, Medium},
    scrub::Scrubbed,
};
pub(crate) use self::{
    calls::SlowLine,
    copies::{Copies, Listing, Lost},
    packs::{PACK_BLOCKS, Pack, finality_of},
    scrub::{Damage, Depth, Loss},
    snapshots::{Snapshot, assemble},
};

/// Ends a range of heights that has no end.
pub(crate) const END: Height = Height(u64::MAX);
const CLUSTER: &str = "cluster";

/// The archive and the cluster do not belong together, so trying again would not help.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unsuitable(pub(crate) String);

/// One cluster's archive, as seen from one of its timelines.
#[derive(Clone)]
pub struct Archive {
    pub(crate) copies: Arc<Copies>,
    pub(crate) cluster: ClusterId,
    pub(crate) timeline: Timeline,
    /// Whether the reader has named that timeline. Otherwise it is the newest that is recorded.
    pub(crate) is_timeline_named: bool,
    /// Whether listings go on without a location that fails. A reader must not, since the archive could
    /// then seem shorter than it is.
    pub(crate) may_skip: bool,
}

impl Archive {
    /// Opens the archive of which these locations hold copies, in its newest timeline.
    pub fn open(locations: Vec<Location>, cluster: ClusterId) -> Result<Self> {
        let names = Vec::from_iter(locations.iter().map(Location::to_string)).join(" or ");
        let archive = Self::on(Arc::new(Copies::new(locations)?), cluster)?;
        ensure!(!archive.list(CLUSTER)?.objects.is_empty(), "there is no archive in {names}");
        Ok(archive)
    }

    /// Likewise for a reader that checks by itself whether it has all, and so can do without a copy that fails.
    pub(crate) fn open_to_read_any_copy(
        locations: Vec<Location>,
        cluster: ClusterId,
    ) -> Result<Self> {
        Self::on_skipping(Arc::new(Copies::new(locations)?), cluster, true)
    }

    /// Opens the archive, or starts one.
    pub(crate) fn create(copies: Arc<Copies>, cluster: ClusterId) -> Result<Self> {
        Self::on(copies.clone(), cluster)?;
        copies.put(&format!("{CLUSTER}/{}", cluster.0), &cluster)?;
        // Another cluster's archiver may have found the location empty too.
        Self::on(copies, cluster)
    }

    fn on(copies: Arc<Copies>, cluster: ClusterId) -> Result<Self> {
        Self::on_skipping(copies, cluster, false)
    }

    fn on_skipping(copies: Arc<Copies>, cluster: ClusterId, may_skip: bool) -> Result<Self> {
        let mut archive = Self {
            copies,
            cluster,
            timeline: Timeline::default(),
            is_timeline_named: false,
            may_skip,
        };
        for name in archive.list(CLUSTER)?.objects.keys() {
            let (found, own) = (&name[CLUSTER.len() + 1..], cluster.0.to_string());
            ensure!(
                found.starts_with(&own),
                Unsuitable(format!(
                    "the archive is of cluster {found:.12}, and the profile of {own:.12}. Each \
                     cluster needs an archive of its own, and so does one that was restored"
                ))
            );
        }
        archive.timeline = archive.timelines()?.pop().unwrap_or_default();
        Ok(archive)
    }

    fn list(&self, directory: &str) -> Result<Listing> {
        self.copies.list(directory, self.may_skip)
    }
}

#[cfg(test)]
mod tests {
    use kestrel_store::snapshot::{Anchor, Summary};
    use kestrel_types::{Header, Timestamp, codec};

    use super::{snapshots::Head, *};

    /// Later builds must read these bytes. The golden backup pins those of blocks and summaries.
    #[test]
    fn the_archives_own_records_keep_their_bytes() -> Result<()> {
        let home = tempfile::tempdir()?;
        let copies = Copies::new(vec![Location::open(home.path().to_str().unwrap())?])?;
        let archive = Archive::create(Arc::new(copies), ClusterId::default())?;
        let alarm = Alarm::new(AlarmKind::Loss, Height(9), "lost".into());
        archive.begin_at(Height(7))?;
        archive.raise(&Alarm { raised_at: Timestamp(5), ..alarm })?;
        archive.resolve(Height(9), true)?;
        assert_eq!(
            archive.records()?[1..],
            [
                "start/0000000000007.cd795a135f30e8535664774aa43cc37f",
                "alarms/0000000000009.55f7ed98cb907edbaa60347453efd598",
                "resolved/0000000000009.985e3957d41a9b308a73761b7c6554e5"
            ]
        );

        let summary =
            Summary { anchor: Anchor::Genesis(Header::default()), manifest: "".into(), chunks: 0 };
        let head =
            Head { summary: summary.clone(), floor: Height(7), bytes: 8, parts: vec!["a".into()] };
        assert_eq!(
            codec::encode(&head),
            [codec::encode(&summary), vec![7, 8, 1, 1, b'a']].concat()
        );
        Ok(())
    }
}

//! Where a history begins and ends. Opening it through the store would repair it, and so change it.
//!
//! ```text
//! history-manifest    frame("KSTRLHIS", 2, owner, the last height that was given up)
//! history-floor-H     frame("KSTL-FLR", 2, owner)                 the same height, in its name
//! ```

use anyhow::Result;
use kestrel_store::{Disk, history::SegmentFiles};
use kestrel_types::{BlockId, ClusterId, Height, ReplicaId};
use serde::{Deserialize, Serialize};

use super::{Format, number_in};

const MANIFEST: Format = Format(*b"KSTRLHIS", 2);
const FLOOR: Format = Format(*b"KSTL-FLR", 2);

type Owner = (Option<ClusterId>, Option<ReplicaId>, [u8; 8]);

/// Which heights one replica's history holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryExtent {
    /// The last height that retention has given up, or zero.
    pub expired_through: Height,
    /// The first and the last height of each unbroken run of segments, lowest first.
    pub runs: Vec<(Height, Height)>,
    /// The highest block that it holds, unless that was inherited from another cluster.
    pub last: Option<BlockId>,
}

impl HistoryExtent {
    /// Reads a history whose files are spread over these directories. The segments have kept their format.
    pub fn read(disks: &[impl Disk], cluster: ClusterId) -> Result<Self> {
        let (mut expired_through, mut segments) = (Height(0), Vec::new());
        for disk in disks {
            expired_through = expired_through.max(read_floor(disk)?);
            segments.extend(SegmentFiles::list(disk)?);
        }
        segments.sort_by_key(|it| *it.heights.start());
        let mut runs = Vec::<(Height, Height)>::new();
        for segment in segments.iter().filter(|it| *it.heights.end() > expired_through) {
            let (first, last) = segment.heights.clone().into_inner();
            match runs.last_mut().filter(|(_, end)| first <= end.next()) {
                Some((_, end)) => *end = last.max(*end),
                None => runs.push((first.max(expired_through.next()), last)),
            }
        }
        let last = segments.iter().filter_map(|it| it.last_block_of(cluster));
        Ok(Self { expired_through, runs, last: last.max_by_key(|it| it.height) })
    }
}

/// The last height that a sound file says was given up.
fn read_floor(disk: &impl Disk) -> Result<Height> {
    let manifest = MANIFEST.read::<(Owner, Height)>(disk, "history-manifest")?;
    let mut expired_through = manifest.map_or(Height(0), |(_, height)| height);
    for name in disk.list()? {
        if let Some(height) = number_in(&name, "history-floor-")
            && FLOOR.read::<Owner>(disk, &name)?.is_some()
        {
            expired_through = expired_through.max(Height(height));
        }
    }
    Ok(expired_through)
}

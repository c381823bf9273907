//! Where a history begins and ends. Opening it through the store would repair it, and so change it.
//!
//! ```text
//! history-manifest    frame("KSTRLHIS", 2, owner, the last height that was given up)
//! history-floor-H     frame("KSTL-FLR", 2, owner)                 the same height, in its name
//! history-N.blocks    frame("KSTL-BLK", 3, cluster, salt), tagged frame(header, ...)...
//! ```

use anyhow::Result;
use kestrel_store::{Disk, File, frame};
use kestrel_types::{BlockId, ClusterId, Header, Height, ReplicaId, codec};
use serde::{Deserialize, Serialize};

use super::{Format, number_in};

const MANIFEST: Format = Format(*b"KSTRLHIS", 2);
const FLOOR: Format = Format(*b"KSTL-FLR", 2);
const BLOCKS: Format = Format(*b"KSTL-BLK", 3);
/// Where a segment's first block starts.
const HEAD_BYTES: usize = 60;

type Owner = (Option<ClusterId>, Option<ReplicaId>, [u8; 8]);

/// Where one replica's history begins and ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryExtent {
    /// The last height that retention has given up, or zero.
    pub expired_through: Height,
    /// The lowest height that it holds.
    pub first: Option<Height>,
    /// The highest block that it holds, unless that was inherited from another cluster.
    pub last: Option<BlockId>,
}

impl HistoryExtent {
    /// Whether it holds blocks, and all of them lie below `height`.
    pub fn ends_below(&self, height: Height) -> bool {
        self.last.is_some_and(|last| last.height < height)
    }

    /// Reads the first block of each segment, and all of the lowest and the highest segment.
    pub fn read(disk: &impl Disk, cluster: ClusterId) -> Result<Self> {
        let manifest = MANIFEST.read::<(Owner, Height)>(disk, "history-manifest")?;
        let mut expired_through = manifest.map_or(Height(0), |(_, height)| height);
        let mut segments = Vec::new();
        for name in disk.list()? {
            if let Some(height) = number_in(&name, "history-floor-")
                && FLOOR.read::<Owner>(disk, &name)?.is_some()
            {
                expired_through = expired_through.max(Height(height));
            } else if name
                .strip_suffix(".blocks")
                .and_then(|it| number_in(it, "history-"))
                .is_some()
                && let Some(header) = headers(disk, &name, 1)?.pop()
            {
                segments.push((header.height, name));
            }
        }
        // Segments do not overlap, so any one block of each puts them in order.
        segments.sort_unstable();
        let mut ends = Vec::new();
        for (_, name) in [segments.first(), segments.last()].into_iter().flatten() {
            ends.extend(headers(disk, name, usize::MAX)?);
        }
        let first = ends.iter().map(|it| it.height.max(expired_through.next())).min();
        let last = ends.iter().max_by_key(|it| it.height).filter(|it| it.cluster == cluster);
        Ok(Self { expired_through, first, last: last.map(Header::id) })
    }
}

/// The headers of a segment's first blocks, up to the first frame that is torn or damaged.
fn headers(disk: &impl Disk, name: &str, count_max: usize) -> Result<Vec<Header>> {
    let mut headers = Vec::new();
    let Some((_, salt)) = BLOCKS.read::<(ClusterId, [u8; 8])>(disk, name)? else {
        return Ok(headers);
    };
    let (file, mut offset) = (disk.open(name)?, HEAD_BYTES as u64);
    let size = file.size()?;
    while headers.len() < count_max && offset + frame::HEADER_BYTES as u64 <= size {
        let mut length = [0; 4];
        file.read_at(offset, &mut length)?;
        let length = frame::HEADER_BYTES as u64 + u64::from(u32::from_le_bytes(length));
        let bytes = file.read_vec(offset, length.min(size - offset) as usize)?;
        let tag = u64::from_le_bytes(salt).wrapping_add(offset);
        let Some((block, _)) = frame::split_tagged(&bytes, tag) else { break };
        headers.push(codec::decode_prefix(block)?.0);
        offset += length;
    }
    Ok(headers)
}

//! The final blocks, kept for as long as retention says, and everything that is looked up in them.
//!
//! One [`History`] writes; any number of [`HistoryReader`]s read. The blocks lie in *segments*,
//! each a run of consecutive heights with an index of the accounts, members and requests in it.
//! A tree of *skip indexes* over the segments tells a lookup which of them to read.
//!
//! ```text
//!            floor                                                          newest
//!   expired    │ segment 7 │ segment 8 │   gap   ◄─ segment 10 │ segment 9 ─► │
//!              │  sealed   │  sealed   │         filled from   │  appended    │
//!                                                peers
//!
//! history-manifest     see `manifest`
//! history-clock        see `clock`
//! history-wait         see `clock`
//! history-floor-H      see `manifest`
//! history-N.blocks     see `segment`               in the order in which they arrived
//! history-N.index      see `index`                 once the segment is sealed
//! history-M.index      see `skip`                  a skip index has no blocks
//! builds-blocks-A-B    see `spared`                blocks that are past retention
//! tail-HEIGHT-HASH     see `fill`                  blocks that are not yet proven
//! ```
//!
//! The log keeps a block until [`History::sync`] has covered it, so appending waits for no disk.
//! Whatever fails its checksum becomes a gap, which peers fill.
//! A reader that needs a gap says so; it never guesses.

mod catalog;
mod files;
mod index;
mod manifest;
mod query;
mod repair;
mod retention;
mod segment;
mod shared;
mod varint;
mod writer;

use std::time::Duration;

pub use catalog::Extent;
use kestrel_types::Height;
pub use manifest::HistoryOwner;
pub use query::feed::{Feed, FeedEntry, Sent};
pub use query::find::Finder;
pub use query::movement::Movement;
pub use query::reader::HistoryReader;
pub use query::statement::{Statement, StatementEntry, StatementQuery};
pub use repair::lineage::Lineage;
pub use retention::clock::ClockReading;
pub use retention::spared::Spared;
pub use segment::Salt;
pub use segment::piece::Attempt;
pub use segment::stored::StoredBlock;
pub use shared::CopyProgress;
pub use writer::History;

/// How much history to keep. It is dropped a segment at a time, oldest first, when either bound is
/// passed. The default keeps everything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Retention {
    /// The most disk space, indexes included.
    pub bytes_max: Option<u64>,
    /// The greatest age, by the time of the newest block.
    pub age_max: Option<Duration>,
}

/// The sizes of things. They may change from one start to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HistoryOptions {
    /// A segment takes no more blocks once it is this large. Opening reads unsealed segments whole.
    pub segment_bytes_max: u32,
    /// Nor once it has this many, or 16,384.
    pub segment_blocks_max: u32,
    /// How many children a skip index has, from 2 to 16.
    pub skip_fanout: usize,
    /// Roughly how much memory readers may keep decoded blocks in.
    pub cache_bytes_max: usize,
    /// A page of a statement or a feed ends early once it has gone through this many requests.
    /// Each further segment that it reads counts for 4,096, because a cold disk makes it as slow.
    pub page_scan_requests_max: usize,
    /// How much one message to a peer holds, give or take a block.
    pub message_bytes_max: usize,
    /// How fast gaps are filled from peers, at most. It is not zero.
    pub copy_bytes_per_second: u64,
    /// How fast the blocks are reread in search of decay, at most. Zero turns that off.
    pub scrub_bytes_per_second: u64,
    /// See [`Retention`].
    pub retention: Retention,
    /// Retention by size takes no segment that would leave less than this.
    pub kept_bytes_min: u64,
    /// Whether the blocks that are given up are [`Spared`] while the disk has room. The caller removes those files.
    pub spares_blocks: bool,
}

impl Default for HistoryOptions {
    fn default() -> Self {
        Self {
            segment_bytes_max: 32 << 20,
            segment_blocks_max: index::mentions::BLOCKS_MAX,
            skip_fanout: 8,
            cache_bytes_max: 48 << 20,
            page_scan_requests_max: 64 << 10,
            message_bytes_max: 4 << 20,
            copy_bytes_per_second: 62_500_000,
            scrub_bytes_per_second: 16 << 20,
            retention: Retention::default(),
            kept_bytes_min: 0,
            spares_blocks: false,
        }
    }
}

impl HistoryOptions {
    /// Has retention by size keep at least this much, and as a rule at most an eighth or four segments more.
    /// It takes a whole segment with its index at a time, so a small history gets small segments.
    #[must_use]
    pub fn keeping_bytes(self, bytes: u64) -> Self {
        let segment_bytes = (bytes / 32).min(self.segment_bytes_max.into());
        let bytes_max = Some(bytes.saturating_add(4 * segment_bytes));
        let retention = Retention { bytes_max, ..self.retention };
        Self { retention, segment_bytes_max: segment_bytes as u32, kept_bytes_min: bytes, ..self }
    }
}

/// Why the history cannot answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unavailable {
    /// The answer depends on a block that this replica does not hold yet. Retryable.
    #[error("this replica does not hold block {0} yet: try again, or try another")]
    Missing(Height),
    /// The answer depends on a block that this replica has given up, but another may keep. Retryable.
    #[error("this replica no longer holds block {0}, but another may: try another")]
    Elsewhere(Height),
    /// The answer depends on a block that is past retention, here and at the peers.
    #[error("the history before height {oldest} is past retention")]
    Expired {
        /// The first height that this replica or a peer still keeps.
        oldest: Height,
    },
    /// The operating system refused a read. Retryable.
    #[error("{0}")]
    Unreadable(String),
}

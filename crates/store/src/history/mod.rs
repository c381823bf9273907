//! The final blocks, from the first retained height on, and everything that is looked up in them.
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
//! history-floor-H      see `manifest`
//! history-N.blocks     see `segment`               in the order in which they arrived
//! history-N.index      see `index`                 once the segment is sealed
//! history-M.index      see `skip`                  a skip index has no blocks
//! history-heads-V      see `volumes`               once there are many segments
//! history-ids-D-N      see `id_index`              once there are many payment ids
//! tail-HEIGHT-HASH     see `fill`                  blocks that are not yet proven
//! ```
//!
//! The log keeps a block until [`History::sync`] has covered it, so appending waits for no disk.
//! Whatever fails its checksum becomes a gap, which peers fill.
//! A reader that needs a gap says so; it never guesses.

mod catalog;
mod files;
mod floor;
mod growth;
mod id_index;
mod index;
mod inventory;
mod manifest;
mod merges;
mod opening;
mod outline;
mod parallel;
mod query;
mod repair;
mod room;
mod segment;
mod shared;
mod varint;
mod volumes;
mod writer;

pub use catalog::Extent;
pub use id_index::{PageRead, Probe, SyntheticIds};
pub use index::ids::PaymentName;
pub use inventory::SegmentFiles;
use kestrel_types::Height;
pub use manifest::{HistoryOwner, reassign_history};
pub use outline::{BlockSource, Outline};
pub use query::find::Finder;
pub use query::live::{FeedNews, NewBlock};
pub use query::lookups::{LOOKUP_BYTES, LookupId, Lookups, OnAnswer};
pub use query::movement::Movement;
pub use query::page::{Feed, FeedEntry, FeedEvent, FeedQuery, Sent};
pub use query::payments::{PaymentQuery, Screening};
pub use query::presented::ProvenPayment;
pub use query::question::{About, Found, FoundAttempt, Question};
pub use query::reader::HistoryReader;
pub use query::rivals::{NotBefore, Readings, Rival};
pub use query::statement::{Statement, StatementEntry, StatementQuery};
pub use repair::lineage::Lineage;
pub use segment::Salt;
pub use segment::piece::Attempt;
pub use segment::stored::StoredBlock;
pub use shared::CopyProgress;
pub use writer::History;

/// The sizes of things. They may change from one start to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HistoryOptions {
    /// A segment takes no more blocks once it is this large. Opening reads unsealed segments whole.
    pub segment_bytes_max: u32,
    /// Nor once it has this many, or 16,384.
    pub segment_blocks_max: u32,
    /// How many children a skip index has, from 2 to 16.
    pub skip_fanout: usize,
    /// Roughly how much memory readers may keep decoded blocks in. Feeds that catch up have as much again.
    pub cache_bytes_max: usize,
    /// Roughly how much memory the newest blocks' part of the feeds may take while any feed is followed.
    pub live_bytes_max: usize,
    /// A page of a statement or a feed ends early once it has gone through this many requests.
    /// Each further segment that it reads counts for 4,096, because a cold disk makes it as slow.
    pub page_scan_requests_max: usize,
    /// How much one message to a peer holds, give or take a block.
    pub message_bytes_max: usize,
    /// How fast gaps are filled from peers, at most. It is not zero.
    pub copy_bytes_per_second: u64,
    /// How fast the blocks are reread in search of decay, at most. Zero turns that off.
    pub scrub_bytes_per_second: u64,
    /// The most memory for the filters of payment ids. With less than 2.5 bytes for each retained id, more new ids
    /// cost a read.
    pub id_filter_bytes_max: usize,
    /// They may take this much more, but only to keep half a byte for each id.
    pub id_filter_spare_bytes: usize,
    /// A slice of the index of payment ids is split once it has more entries. Up to half as many need no file.
    pub id_slice_entries: usize,
    /// How many segments and skip indexes a [volume](crate::Volume) takes, up to 1,000. As many come before the first.
    pub volume_files: u64,
    /// How many threads opening may use.
    pub open_threads: usize,
}

impl HistoryOptions {
    /// What five days of the daily peak need. A start reads all the filters, so they get no more unless that is set.
    pub const ID_FILTER_SPARE_BYTES_MAX: usize = 2 << 30;
}

impl Default for HistoryOptions {
    fn default() -> Self {
        Self {
            segment_bytes_max: 32 << 20,
            segment_blocks_max: index::mentions::BLOCKS_MAX,
            skip_fanout: 8,
            cache_bytes_max: 48 << 20,
            live_bytes_max: 1 << 30,
            page_scan_requests_max: 64 << 10,
            message_bytes_max: 4 << 20,
            copy_bytes_per_second: 62_500_000,
            scrub_bytes_per_second: 16 << 20,
            id_filter_bytes_max: 1 << 30,
            id_filter_spare_bytes: 0,
            id_slice_entries: 2 << 20,
            volume_files: crate::Volume::NUMBERS,
            open_threads: 1,
        }
    }
}

/// Why the history cannot answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unavailable {
    /// The answer depends on a block that this replica does not hold yet. Retryable.
    #[error("this replica does not hold block {0} yet: try again, or try another")]
    Missing(Height),
    /// The answer depends on a block below the floor.
    #[error("the history before height {oldest} is past retention")]
    Expired {
        /// The first retained height.
        oldest: Height,
    },
    /// The operating system refused a read. Retryable.
    #[error("{0}")]
    Unreadable(String),
}

//! What a replica writes to its log. Term, vote, blocks and headers share that one log, so any
//! prefix of it is a state that the replica was once in.

use serde::{Deserialize, Serialize};

use crate::{Block, BlockId, Certificate, Header, ReplicaId, Term};

/// Raft's hard state: what a replica has promised in elections.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promise {
    /// It heeds no leader of an earlier term.
    pub term: Term,
    /// Whom it voted for in that term. Naming itself spends the vote.
    pub voted_for: Option<ReplicaId>,
}

/// One entry of a replica's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    /// Replaces the last promise.
    Promise(Promise),
    /// Appends a block, after dropping any at its height or above, with their headers.
    Block(Block),
    /// The header that executing a block of the log gave.
    Header(Header),
    /// A block of the log is final. Losing this costs only time.
    Certificate(Certificate),
    /// Drops every block: the log now follows the snapshot at this block.
    Restart(BlockId),
}

/// What a starting replica can tell about the disk that it finds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Provenance {
    /// The witness confirms that it holds everything that was ever synced.
    Witnessed,
    /// There is no witness, as after a reboot. The disk may be current or old.
    Unknown,
    /// It is empty, or has lost records that were synced. Nobody can vouch for it.
    WentBack,
}

//! Appends that came ahead of their parents.
//!
//! Raft rejects those, and its leader then sends everything again from the gap. On a link that
//! reorders, each such round would gain only a block or two. So the follower keeps them as well,
//! and gives them to Raft again once they fit, which to Raft looks like a late duplicate.

use std::collections::BTreeMap;

use kestrel_types::{Height, ReplicaId};

use super::APPENDS_IN_FLIGHT_MAX;
use crate::message::{RaftKind, RaftMessage};

const BYTES_MAX: usize = 4 << 20;

#[derive(Default)]
pub(super) struct Early {
    /// By the height of their parents, with their senders and sizes.
    appends: BTreeMap<Height, (ReplicaId, RaftMessage, usize)>,
    bytes: usize,
}

impl Early {
    /// Keeps a copy of the message if its blocks begin beyond `end`. The lowest are kept longest.
    pub(super) fn offer(&mut self, from: ReplicaId, message: &RaftMessage, end: Height) {
        let RaftKind::Append { parent, blocks, .. } = &message.kind else { return };
        if parent.height <= end || blocks.is_empty() {
            return;
        }
        let bytes = blocks.iter().map(|block| size_of_val(block) + block.bytes.len()).sum();
        let replaced = self.appends.insert(parent.height, (from, message.clone(), bytes));
        self.bytes = self.bytes + bytes - replaced.map_or(0, |(.., bytes)| bytes);
        while (self.bytes > BYTES_MAX || self.appends.len() > APPENDS_IN_FLIGHT_MAX)
            && let Some((_, (.., bytes))) = self.appends.pop_last()
        {
            self.bytes -= bytes;
        }
    }

    /// One whose parent the log has reached.
    pub(super) fn take(&mut self, end: Height) -> Option<(ReplicaId, RaftMessage)> {
        let lowest = self.appends.first_entry().filter(|lowest| *lowest.key() <= end)?;
        let (from, message, bytes) = lowest.remove();
        self.bytes -= bytes;
        Some((from, message))
    }
}

//! What a block can be asked to show of its state.

use serde::{Deserialize, Serialize};

use crate::{AccountId, Annex, Batch, Body, ClientId, Height, KeyId, MemberId, TimelineId};

/// Asks that a header commit to something about the state.
///
/// A query is no request. It changes no row, and has no number, outcome or receipt. Execution checks no
/// key or signature for it, because only replicas see the result, and they decide whom to show it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    /// Prove this account as the block leaves it, if it exists.
    Balance(AccountId),
    /// Begin a [seal](crate::Seal), unless one is pending or the last is new enough. Send it again until
    /// the globals hold such a seal, since a quiet ledger needs a later block to complete one.
    Seal {
        /// The lowest height whose seal would do.
        at_least: Height,
    },
}

impl Batch {
    /// A batch that holds no request and only carries a query, for which `member` is charged.
    pub fn querying(member: MemberId, timeline: TimelineId, query: Query) -> Self {
        let annex = Annex { query: Some(query), ..Annex::default() };
        let client = ClientId { member, number: 0 };
        Self { client, key: KeyId(0), timeline, requests: Vec::new(), annex }
    }
}

impl Body {
    /// The queries of all its batches, in order.
    pub fn queries(&self) -> impl Iterator<Item = Query> {
        self.batches.iter().filter_map(|batch| batch.annex.query)
    }
}

//! The ledger's state that belongs to no table.

use serde::{Deserialize, Serialize};

use crate::{
    Digest, Elapsed, Header, Height, IdWindow, LastClose, PendingSeal, Policy, RosterId, Seal,
    SealStart, Timestamp, codec, merkle::Domain, state_digest,
};

const GLOBALS: Domain = Domain::named("kestrel globals v2");
const REST: Domain = Domain::named("kestrel rest v2");

/// The few values of which a ledger has exactly one.
///
/// The rules change them while a block executes, and the header's `state` commits to them. So the
/// ledger can gain such a value while the [`Header`](crate::Header) keeps the form that verifiers
/// know.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Globals {
    /// How long the ledger has run, which is independent of the date.
    pub elapsed: Elapsed,
    /// The date that the operator last confirmed, or zero.
    pub confirmed_date: Timestamp,
    /// The roster in force.
    pub roster: RosterId,
    /// The first height that replicas must retain. Zero retains the whole history.
    pub floor: Height,
    /// The newest seal that is complete. The certificate of any header that commits to it certifies it.
    pub seal: Option<Seal>,
    /// The seal that has begun and is not yet complete.
    pub sealing: Option<PendingSeal>,
    /// When the newest of those two began.
    pub seal_began: SealStart,
    /// Which payment ids the ledger remembers.
    pub payment_ids: IdWindow,
    /// Which signatures and approvals a batch needs.
    pub policy: Policy,
    /// The last business day that was closed.
    pub last_close: LastClose,
}

impl Globals {
    /// Whether the block at this height, whose globals these are, began a seal.
    pub fn begins_seal(&self, height: Height) -> bool {
        self.sealing.is_some_and(|pending| pending.height == height)
    }

    /// The `rest` of a [state digest](crate::state_digest), given the digest of the tables.
    ///
    /// The cluster's secret enters only through `tables`. Whoever is shown that digest and the
    /// globals can therefore check the globals against a header, and learns nothing of any row.
    pub fn rest(&self, tables: Digest) -> Digest {
        self.roster.bind(self.remainder(tables))
    }

    /// The same before the roster is bound to it.
    pub(crate) fn remainder(&self, tables: Digest) -> Digest {
        Digest(REST.hash([GLOBALS.hash(&codec::encode(self)), tables.0].as_flattened()))
    }
}

/// The globals of a state, with the evidence that its header commits to them. It shows no row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GlobalsProof {
    /// What is claimed.
    pub globals: Globals,
    /// The digest of the tables.
    pub tables: Digest,
    /// The root of the balances that the block proves, or zero.
    pub balances: Digest,
}

impl GlobalsProof {
    /// The globals, if they are those of `header`, which the caller must have reason to trust.
    pub fn verify(&self, header: &Header) -> Option<&Globals> {
        (self.state() == header.state).then_some(&self.globals)
    }

    /// The `rest` of the [state digest](state_digest).
    pub fn rest(&self) -> Digest {
        self.globals.rest(self.tables)
    }

    /// The header's `state`.
    pub fn state(&self) -> Digest {
        state_digest(self.balances, self.rest())
    }
}

//! The ledger's state that belongs to no table.

use serde::{Deserialize, Serialize};

use crate::{Digest, Elapsed, Height, RosterId, Timestamp, codec, merkle::Domain};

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
}

impl Globals {
    /// The `rest` of a [state digest](crate::state_digest), given the digest of the tables.
    ///
    /// The cluster's secret enters only through `tables`. Whoever is shown that digest and the
    /// globals can therefore check the globals against a header, and learns nothing of any row.
    pub fn rest(&self, tables: Digest) -> Digest {
        Digest(REST.hash([GLOBALS.hash(&codec::encode(self)), tables.0].as_flattened()))
    }
}

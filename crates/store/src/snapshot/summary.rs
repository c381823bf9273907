//! What a snapshot is of.

use bytes::Bytes;
use kestrel_types::{Finality, Header};
use serde::{Deserialize, Serialize};

/// Why a snapshot's header can be believed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Anchor {
    /// The cluster was created on it.
    Genesis(Header),
    /// A majority certified it.
    Certified(Finality),
}

impl Anchor {
    /// The header whose state the snapshot holds.
    pub fn header(&self) -> &Header {
        match self {
            Self::Genesis(header) | Self::Certified(Finality { header, .. }) => header,
        }
    }

    /// The proof, unless this is the genesis.
    pub fn finality(&self) -> Option<&Finality> {
        match self {
            Self::Genesis(_) => None,
            Self::Certified(finality) => Some(finality),
        }
    }
}

/// All of a snapshot but its chunks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// Its header.
    pub anchor: Anchor,
    /// Ties the chunks to the header's state digest.
    pub manifest: Bytes,
    /// How many chunks there are.
    pub chunks: u32,
}

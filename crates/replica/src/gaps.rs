//! How an append names the bytes that have been cut from it.
//!
//! Members take turns at a leader that has a queue, which breaks a copy into many small pieces. If each
//! bore the copy's hash, the names would fill a thin link, and the queue would never drain. So an append
//! lists each copy once, and its gaps refer to that list.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_types::{Digest, Height, ReplicaId};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

/// About what a gap takes on the wire, besides the name of its copy.
const GAP_BYTES: usize = 12;

/// A place in a block from which bytes have been cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// The block's.
    pub height: Height,
    /// The offset in what is left of it.
    pub at: u32,
    /// What belongs there.
    pub piece: Piece,
    /// Whose copy that is.
    pub gateway: ReplicaId,
}

/// Names some bytes of a copy, and can name no others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Piece {
    /// The BLAKE3 hash of the whole copy.
    pub copy: Digest,
    /// Where in that they begin.
    pub start: u32,
    /// How many there are.
    pub size: u32,
}

/// The copies, and then each gap's height, offset, place in that list, start and size.
type Wire = (Vec<(Digest, ReplicaId)>, Vec<(Height, u32, usize, u32, u32)>);

/// About what the gaps for these pieces take on the wire.
pub(crate) fn wire_bytes(pieces: impl ExactSizeIterator<Item = Piece>) -> usize {
    let gaps = pieces.len();
    let copies = BTreeSet::from_iter(pieces.map(|piece| piece.copy));
    gaps * GAP_BYTES + copies.len() * size_of::<(Digest, ReplicaId)>()
}

pub(crate) fn serialize<S: Serializer>(gaps: &[Gap], to: S) -> Result<S::Ok, S::Error> {
    let ((mut copies, mut short), mut places) = (Wire::default(), BTreeMap::new());
    for &Gap { height, at, piece: Piece { copy, start, size }, gateway } in gaps {
        let place = *places.entry((copy, gateway)).or_insert_with(|| {
            copies.push((copy, gateway));
            copies.len() - 1
        });
        short.push((height, at, place, start, size));
    }
    (copies, short).serialize(to)
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Gap>, D::Error> {
    let (copies, short) = Wire::deserialize(from)?;
    let gap = |(height, at, place, start, size): (_, _, usize, _, _)| {
        let &(copy, gateway) = copies.get(place).ok_or_else(|| Error::custom("no such copy"))?;
        Ok(Gap { height, at, piece: Piece { copy, start, size }, gateway })
    };
    short.into_iter().map(gap).collect()
}

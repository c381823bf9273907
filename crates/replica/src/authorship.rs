//! How a replica recognises the blocks that it has cut, in any of its lives.
//!
//! ```text
//! salt = 24 random bytes, the first 8 bytes of BLAKE3(those bytes, the leader's id)
//! ```
//!
//! The tag is part of the block, so no crash can separate the two. To every other reader a salt is opaque.

use kestrel_types::{Block, BlockTime, ReplicaId, Salt, codec};

const RANDOM_BYTES: usize = 24;

/// Ends a random salt with the leader's tag.
pub(crate) fn tagged(mut salt: Salt, leader: ReplicaId) -> Salt {
    let (random, tag) = salt.split_at_mut(RANDOM_BYTES);
    let hash = blake3::Hasher::new().update(random).update(&[leader.0]).finalize();
    tag.copy_from_slice(&hash.as_bytes()[..tag.len()]);
    salt
}

/// A term's first block is nobody's. It is empty, and so is the same each time that it is cut.
pub(crate) fn is_cut_by(block: &Block, replica: ReplicaId) -> bool {
    codec::decode_prefix::<(BlockTime, Salt)>(&block.bytes)
        .is_ok_and(|((_, salt), _)| salt == tagged(salt, replica))
}

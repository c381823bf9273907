//! The one shape of Merkle tree, for requests and for balances.
//!
//! A node is the hash of its four children, with zeros for those that are missing. A tree has as
//! few levels as hold its leaves: one leaf is its own root, and the root of none is zero.
//!
//! Every hash is keyed BLAKE3, and most are of whole 64-byte blocks, so that the processor can
//! compute sixteen at once. `docs/receipts.md` is the specification.

use blake3::{
    IncrementCounter,
    platform::{Platform, le_bytes_from_words_32, words_from_le_bytes_32},
};
use serde::{Deserialize, Serialize};

use crate::Digest;

/// A leaf or an inner node.
pub type Node = [u8; 32];

/// The children of one node.
pub type Children = [Node; ARITY];

/// The secret part of a leaf. Without it, the leaf's content cannot be guessed from its hash.
pub type Blind = [u8; 16];

/// How many children a node has.
pub const ARITY: usize = 4;

/// How many messages are worth hashing at once.
pub const HASHES_AT_ONCE: usize = 32;

const CHUNK_START: u8 = 1;
const CHUNK_END_AND_ROOT: u8 = 2 | 8;
const KEYED_HASH: u8 = 16;

/// A BLAKE3 key. It keeps one kind of hash from passing for another.
#[derive(Clone, Copy)]
pub struct Domain(pub [u8; 32]);

impl Domain {
    const NODE: Self = Self::named("kestrel node v1");

    /// The key that is `name` padded with zeros.
    pub const fn named(name: &str) -> Self {
        let mut key = [0; 32];
        key.split_at_mut(name.len()).0.copy_from_slice(name.as_bytes());
        Self(key)
    }

    /// The keyed hash of `message`.
    pub fn hash(&self, message: &[u8]) -> Node {
        blake3::keyed_hash(&self.0, message).into()
    }

    /// Fills `hashes` with the [`hash`](Self::hash) of each message, several times as fast as one
    /// by one. `N` is a multiple of 64, up to 1,024.
    ///
    /// The `blake3` crate does not document this entry point, so a test holds it to the public one.
    pub fn hash_each<'a, const N: usize>(
        &self,
        messages: impl Iterator<Item = &'a [u8; N]>,
        hashes: &mut [Node],
    ) {
        self.hash_each_on(Platform::detect(), messages, CHUNK_END_AND_ROOT, hashes);
    }

    /// The same for messages of one `length`, from 65 to 128 bytes, each padded with zeros. Only their first blocks
    /// are hashed together.
    pub fn hash_each_padded(&self, messages: &[[[u8; 64]; 2]], length: u8, hashes: &mut [Node]) {
        let platform = Platform::detect();
        self.hash_each_on(platform, messages.iter().map(|[first, _]| first), 0, hashes);
        for ([_, last], hash) in messages.iter().zip(hashes) {
            let mut chained = words_from_le_bytes_32(hash);
            platform.compress_in_place(
                &mut chained,
                last,
                length - 64,
                0,
                KEYED_HASH | CHUNK_END_AND_ROOT,
            );
            *hash = le_bytes_from_words_32(&chained);
        }
    }

    fn hash_each_on<'a, const N: usize>(
        &self,
        platform: Platform,
        mut messages: impl Iterator<Item = &'a [u8; N]>,
        last_flags: u8,
        hashes: &mut [Node],
    ) {
        let key = words_from_le_bytes_32(&self.0);
        let mut inputs = [const { &[0; N] }; HASHES_AT_ONCE];
        for hashes in hashes.chunks_mut(HASHES_AT_ONCE) {
            let inputs = &mut inputs[..hashes.len()];
            inputs.fill_with(|| messages.next().expect("a message for each hash"));
            platform.hash_many(
                inputs,
                &key,
                0,
                IncrementCounter::No,
                KEYED_HASH,
                CHUNK_START,
                last_flags,
                hashes.as_flattened_mut(),
            );
        }
    }
}

/// Fills `parents` with the node above each of `families`.
pub fn hash_children<'a>(families: impl Iterator<Item = &'a Children>, parents: &mut [Node]) {
    let bytes = |children: &'a Children| children.as_flattened().first_chunk::<128>();
    Domain::NODE.hash_each(families.filter_map(bytes), parents);
}

/// How many levels a tree has above its `leaves`.
pub fn height(leaves: usize) -> usize {
    leaves.next_power_of_two().ilog2().div_ceil(ARITY.ilog2()) as usize
}

/// The root of the tree over `level`.
pub fn root(mut level: Vec<Node>) -> Digest {
    while level.len() > 1 {
        level = climb(&mut level);
    }
    Digest(level.first().copied().unwrap_or_default())
}

/// A known-answer test of this build's trees, on this processor.
pub fn passes_self_test() -> bool {
    const ROOT: &str = "83e741a19c6c1ca3dbeffc94f1173e840f386d283000d347a897d88e87568380";
    root((0..64).map(|nth| [nth; 32]).collect()).to_string() == ROOT
}

/// Every level of the tree over `leaves`, the lowest first. All but the root's are padded to whole families.
pub fn levels(leaves: Vec<Node>) -> Vec<Vec<Node>> {
    let height = height(leaves.len());
    let mut levels = vec![leaves];
    for level in 0..height {
        let parents = climb(&mut levels[level]);
        levels.push(parents);
    }
    levels
}

/// Pads `level` to whole families, and returns the level above it.
fn climb(level: &mut Vec<Node>) -> Vec<Node> {
    level.resize(level.len().next_multiple_of(ARITY), Node::default());
    let mut parents = vec![Node::default(); level.len() / ARITY];
    hash_children(level.as_chunks().0.iter(), &mut parents);
    parents
}

/// The way from one leaf to the root.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Path {
    /// The leaf's position, from 0.
    pub index: u32,
    /// The other three children at each level, left to right, from the leaves up.
    pub siblings: Vec<[Digest; ARITY - 1]>,
}

impl Path {
    /// The path of leaf `index` in a tree whose nodes `node(level, position)` gives.
    pub fn through(index: u32, height: usize, node: impl Fn(usize, usize) -> Node) -> Self {
        let siblings = (0..height).map(|level| {
            let own = index as usize / ARITY.pow(level as u32);
            let first = own - own % ARITY;
            [0, 1, 2].map(|nth| Digest(node(level, first + nth + usize::from(first + nth >= own))))
        });
        Self { index, siblings: siblings.collect() }
    }

    /// The path of leaf `index` in the tree of these [`levels`].
    pub fn of(index: u32, levels: &[Vec<Node>]) -> Self {
        Self::through(index, levels.len() - 1, |level, position| levels[level][position])
    }

    /// The root that `leaf` leads to, unless the index lies outside a tree of this height.
    pub fn root(&self, leaf: Node) -> Option<Digest> {
        let (mut node, mut position) = (leaf, self.index as usize);
        for siblings in &self.siblings {
            let mut children = siblings.map(|sibling| sibling.0).to_vec();
            children.insert(position % ARITY, node);
            node = Domain::NODE.hash(children.as_flattened());
            position /= ARITY;
        }
        (position == 0).then_some(Digest(node))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The portable code, and every instruction set that this processor has.
    fn platforms() -> impl Iterator<Item = Platform> {
        let all = [Platform::portable(), Platform::detect()].into_iter();
        #[cfg(target_arch = "x86_64")]
        let all = all
            .chain([Platform::sse2(), Platform::sse41(), Platform::avx2()].into_iter().flatten());
        all
    }

    fn hashes_like_the_public_function<const N: usize>() {
        let domain = Domain::named("test");
        for (count, platform) in (0..70).flat_map(|count| platforms().map(move |it| (count, it))) {
            let messages: Vec<[u8; N]> =
                (0..count).map(|nth| std::array::from_fn(|byte| nth ^ byte as u8)).collect();
            let mut hashes = vec![Node::default(); messages.len()];
            domain.hash_each_on(platform, messages.iter(), CHUNK_END_AND_ROOT, &mut hashes);
            assert!(messages.iter().map(|message| domain.hash(message)).eq(hashes));
        }
    }

    #[test]
    fn hashing_many_equals_hashing_each_on_every_instruction_set() {
        hashes_like_the_public_function::<64>();
        hashes_like_the_public_function::<128>();
        hashes_like_the_public_function::<256>();
    }

    #[test]
    fn hashing_padded_messages_equals_hashing_each() {
        let domain = Domain::named("test");
        for length in 65..=128 {
            let messages = Vec::from_iter((0..length - 60).map(|nth| vec![nth; length.into()]));
            let mut padded = vec![[[0; 64]; 2]; messages.len()];
            for (padded, message) in padded.iter_mut().zip(&messages) {
                padded.as_flattened_mut()[..message.len()].copy_from_slice(message);
            }
            let mut hashes = vec![Node::default(); messages.len()];
            domain.hash_each_padded(&padded, length, &mut hashes);
            assert!(messages.iter().map(|message| domain.hash(message)).eq(hashes));
        }
    }

    #[test]
    fn a_path_leads_only_its_own_leaf_to_the_root() {
        for count in 1..70 {
            let leaves: Vec<Node> = (1..=count).map(|nth| [nth; 32]).collect();
            let root = Some(root(leaves.clone()));
            for (index, leaf) in (0..).zip(&leaves) {
                let path = Path::of(index, &levels(leaves.clone()));
                assert_eq!(path.root(*leaf), root);
                assert_ne!(path.root([0xff; 32]), root);
                for index in [index ^ 1, index + 256] {
                    assert_ne!(Path { index, ..path.clone() }.root(*leaf), root);
                }
            }
        }
    }
}

//! Forward error correction on one path, with a Reed-Solomon code.
//!
//! The fragments that share a datagram are one *original shard*, and consecutive originals form a
//! *group*. When the sender closes a group it adds *parity shards*. Any of a group's shards restore
//! the originals, once there are as many as there were originals.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;

use crate::packet::{Code, SHARD_BYTES_MAX, Shard};

/// A larger group would need a smaller share of parity, but hardly so.
const ORIGINALS_MAX: usize = 64;
/// Parity is sized for a path that loses this share of its packets.
const LOSS: f64 = 0.01;
/// What a receiver keeps of the groups that it may yet have to restore: about 2 MB.
const KEPT_SHARDS_MAX: usize = 2048;

/// The fewest parity shards with which a group is lost no more often than `residual`.
pub(crate) fn parity_for(originals: usize, residual: f64) -> usize {
    // The chance that one shard more is lost than there is parity, by the union bound.
    let (mut parity, mut chance) = (0, originals as f64 * LOSS);
    while chance > residual {
        parity += 1;
        chance *= LOSS * (originals + parity) as f64 / (parity + 1) as f64;
    }
    parity
}

/// The sender's open group.
#[derive(Default)]
pub(crate) struct Encoder {
    group: u64,
    originals: Vec<Bytes>,
    opened_at: Duration,
}

impl Encoder {
    /// Adds an original to the group, which must not be full.
    pub(crate) fn add(&mut self, now: Duration, bytes: Bytes) -> Shard {
        assert!(!self.is_full(), "a full group is closed at once");
        if self.originals.is_empty() {
            self.opened_at = now;
        }
        self.originals.push(bytes.clone());
        Shard { group: self.group, index: self.originals.len() as u8 - 1, code: None, bytes }
    }

    pub(crate) fn originals(&self) -> usize {
        self.originals.len()
    }

    pub(crate) fn is_full(&self) -> bool {
        self.originals.len() == ORIGINALS_MAX
    }

    /// When the group got its first original, if it has any.
    pub(crate) fn opened_at(&self) -> Option<Duration> {
        self.originals.first().map(|_| self.opened_at)
    }

    /// The size of each of the group's parity shards. The code works on pairs of bytes.
    pub(crate) fn shard_bytes(&self) -> usize {
        self.originals.iter().map(Bytes::len).max().unwrap_or_default().next_multiple_of(2)
    }

    /// Ends the group, and returns this many parity shards for it.
    pub(crate) fn close(&mut self, parity: usize) -> Vec<Shard> {
        let (group, originals, size) = (self.group, self.originals.len(), self.shard_bytes());
        let padded = Vec::from_iter(self.originals.drain(..).map(|it| pad(&it, size)));
        self.group += 1;
        let shards = match &padded[..] {
            _ if parity == 0 => Vec::new(),
            // Plain repeats are as good, and need no decoding.
            [only] => vec![only.clone(); parity],
            all => reed_solomon_simd::encode(originals, parity, all).expect("the group is valid"),
        };
        let code = Some(Code { originals: originals as u8, parity: parity as u8 });
        let shard = |(bytes, index)| Shard { group, index, code, bytes: Bytes::from(bytes) };
        shards.into_iter().zip(0..=u8::MAX).map(shard).collect()
    }
}

/// The receiver's recent groups.
#[derive(Default)]
pub(crate) struct Decoder {
    /// `None` once all of a group's originals have been given out.
    groups: BTreeMap<u64, Option<Group>>,
    /// The shards in them.
    shards: usize,
}

#[derive(Default)]
struct Group {
    originals: BTreeMap<usize, Bytes>,
    parity: BTreeMap<usize, Bytes>,
    code: Option<Code>,
}

impl Decoder {
    /// Takes any shard, and returns the originals that it brings or restores. Restored ones may end
    /// in padding. A shard that is malformed can only spoil its own group.
    pub(crate) fn take(&mut self, Shard { group, index, code, bytes }: Shard) -> Vec<Bytes> {
        while self.groups.len() + self.shards >= KEPT_SHARDS_MAX {
            self.shards -= self.groups.pop_first().and_then(|(_, it)| it).map_or(0, |it| it.len());
        }
        let slot = self.groups.entry(group).or_insert_with(|| Some(Group::default()));
        let Some(group) = slot.as_mut().filter(|_| bytes.len() <= SHARD_BYTES_MAX) else {
            return Vec::new();
        };
        let shards = if code.is_some() { &mut group.parity } else { &mut group.originals };
        if shards.insert(index.into(), bytes.clone()).is_some() {
            return Vec::new();
        }
        self.shards += 1;
        group.code = group.code.or(code);
        let mut originals = Vec::from_iter(code.is_none().then_some(bytes));
        if let Some(code) = group.code.filter(|it| group.len() >= it.originals.into()) {
            originals.extend(group.restore(code));
            self.shards -= group.len();
            *slot = None;
        }
        originals
    }
}

impl Group {
    fn len(&self) -> usize {
        self.originals.len() + self.parity.len()
    }

    fn restore(&self, code: Code) -> Vec<Bytes> {
        let (originals, parity) = (usize::from(code.originals), usize::from(code.parity));
        let any_parity = self.parity.values().next().expect("only parity names a code");
        if self.originals.len() >= originals {
            return Vec::new();
        } else if originals == 1 {
            return vec![any_parity.clone()];
        }
        let padded = self.originals.iter().map(|(index, it)| (*index, pad(it, any_parity.len())));
        let shards = self.parity.iter().map(|(index, it)| (*index, it));
        let restored = reed_solomon_simd::decode(originals, parity, padded, shards);
        restored.unwrap_or_default().into_values().map(Bytes::from).collect()
    }
}

fn pad(bytes: &[u8], size: usize) -> Vec<u8> {
    let mut padded = Vec::with_capacity(size);
    padded.extend_from_slice(bytes);
    padded.resize(size, 0);
    padded
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Originals of uneven sizes, none of which ends in a zero, and then their parity.
    fn group(encoder: &mut Encoder, originals: u8, parity: usize) -> Vec<Shard> {
        let add = |nth| encoder.add(Duration::ZERO, vec![nth; 7 * usize::from(nth)].into());
        [Vec::from_iter((1..=originals).map(add)), encoder.close(parity)].concat()
    }

    #[test]
    fn any_shards_restore_a_group_once_they_are_as_many_as_its_originals() {
        for originals in [1, 2, 5] {
            let shards = group(&mut Encoder::default(), originals, 3);
            let count = usize::from(originals);
            for arrivals in (0..1u32 << shards.len()).filter(|it| it.count_ones() >= count as u32) {
                let arrived = shards.iter().zip(0..).filter(|(_, nth)| arrivals >> nth & 1 == 1);
                let (mut decoder, mut found) = (Decoder::default(), Vec::new());
                for (shard, _) in arrived.clone().chain(arrived) {
                    found.extend(decoder.take(shard.clone()).into_iter().map(Vec::from));
                }
                found.iter_mut().for_each(|bytes| bytes.retain(|byte| *byte != 0));
                found.sort();
                assert!(shards[..count].iter().map(|it| &it.bytes).eq(&found), "{arrivals:b}");
            }
        }
    }

    #[test]
    fn small_groups_get_many_repeats_and_large_ones_a_small_share() {
        assert_eq!([1, 4, 64].map(|originals| parity_for(originals, 1e-10)), [5, 5, 11]);
        assert_eq!([1, 9, 64].map(|originals| parity_for(originals, 1e-5)), [2, 3, 7]);
    }

    #[test]
    fn shards_that_contradict_each_other_spoil_only_their_own_group() {
        use rand::{RngExt, SeedableRng, rngs::StdRng};
        let (mut rng, mut encoder, mut decoder) =
            (StdRng::seed_from_u64(0), Encoder::default(), Decoder::default());
        let mut pick = || rng.random_range(0..6);
        let (counts, sizes) =
            ([0, 1, 2, 3, 64, 255], [0, 1, 2, 2, SHARD_BYTES_MAX, SHARD_BYTES_MAX + 1]);
        for _ in 0..5000 {
            for _ in 0..6 {
                let code = Code { originals: counts[pick()], parity: counts[pick()] };
                let (code, bytes) = ((pick() < 4).then_some(code), vec![1; sizes[pick()]].into());
                decoder.take(Shard { group: encoder.group, index: counts[pick()], code, bytes });
            }
            encoder.close(0);
            let sound = group(&mut encoder, 2, 1).into_iter().skip(1);
            assert_eq!(sound.flat_map(|shard| decoder.take(shard)).count(), 2);
            assert!(decoder.shards <= KEPT_SHARDS_MAX);
        }
    }

    #[test]
    fn groups_that_never_become_whole_are_forgotten() {
        let (mut encoder, mut decoder) = (Encoder::default(), Decoder::default());
        for shard in (0..500).flat_map(|_| group(&mut encoder, 20, 0)) {
            assert_eq!(decoder.take(shard).len(), 1);
            assert!(decoder.shards <= KEPT_SHARDS_MAX);
        }
        assert_eq!(decoder.shards, decoder.groups.values().flatten().map(Group::len).sum());
    }
}

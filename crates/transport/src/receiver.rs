//! The receiving end of one link: reassembly, deduplication and order.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use kestrel_types::ReplicaId;

use crate::packet::{ACK_RANGES_MAX, Ack, Class, FRAGMENT_BYTES_MAX, Fragment, LinkKey};

/// How far ahead of a gap fragments are kept, both in messages and in fragments: about 8 MB. The
/// stream brings what is dropped.
const AHEAD_MAX: u16 = 8192;

/// A message that has arrived for the first time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Delivery {
    /// Who sent it, whoever relayed it.
    pub from: ReplicaId,
    /// Its class.
    pub class: Class,
    /// Its bytes.
    pub message: Bytes,
}

/// A stream skipped a message that had not arrived. No correct sender does that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OutOfOrder;

pub(crate) struct Receiver {
    from: ReplicaId,
    class: Class,
    key: LinkKey,
    /// Every message below this has been delivered, and this one is not whole.
    next: u64,
    ahead: BTreeMap<u64, Assembly>,
    /// The sum of their counts.
    fragments: usize,
}

struct Assembly {
    count: u16,
    /// By index.
    pieces: BTreeMap<u16, Bytes>,
}

impl Assembly {
    fn is_whole(&self) -> bool {
        self.pieces.len() == usize::from(self.count)
    }

    fn join(&self) -> Bytes {
        match &Vec::from_iter(self.pieces.values().cloned())[..] {
            [only] => only.clone(),
            pieces => pieces.concat().into(),
        }
    }
}

impl Receiver {
    pub(crate) fn new(from: ReplicaId, class: Class, key: LinkKey) -> Self {
        Self { from, class, key, next: 0, ahead: BTreeMap::new(), fragments: 0 }
    }

    pub(crate) fn is_for(&self, key: &LinkKey) -> bool {
        self.key.id() == key.id()
    }

    pub(crate) fn on_stream(
        &mut self,
        number: u64,
        message: Bytes,
        deliveries: &mut Vec<Delivery>,
    ) -> Result<(), OutOfOrder> {
        if number == self.next {
            deliveries.push(self.delivery(message));
            self.advance(deliveries);
        } else if number > self.next {
            return Err(OutOfOrder);
        }
        Ok(())
    }

    pub(crate) fn on_fragment(&mut self, fragment: Fragment, deliveries: &mut Vec<Delivery>) {
        if !self.lacks(&fragment) || self.key.tag(&fragment) != u128::from_le_bytes(fragment.tag) {
            return;
        }
        let Fragment { number, index, count, bytes, .. } = fragment;
        let assembly = self.ahead.entry(number).or_insert_with(|| {
            self.fragments += usize::from(count);
            Assembly { count, pieces: BTreeMap::new() }
        });
        assembly.pieces.insert(index, bytes);
        if assembly.is_whole() && (number == self.next || self.class == Class::Signal) {
            let message = assembly.join();
            deliveries.push(self.delivery(message));
            if number == self.next {
                self.advance(deliveries);
            }
        }
    }

    pub(crate) fn ack(&self) -> Ack {
        let mut ranges = Vec::<Range<u16>>::new();
        for (number, _) in self.ahead.iter().filter(|(_, assembly)| assembly.is_whole()) {
            let offset = (number - self.next) as u16;
            if let Some(last) = ranges.last_mut().filter(|last| last.end == offset) {
                last.end += 1;
            } else if ranges.len() < ACK_RANGES_MAX {
                ranges.push(offset..offset + 1);
            }
        }
        Ack { link: self.key.short_id(), next: self.next, ranges }
    }

    /// Whether the fragment is well formed and new, and there is room for it.
    fn lacks(&self, Fragment { number, index, count, bytes, .. }: &Fragment) -> bool {
        let is_near = number.checked_sub(self.next).is_some_and(|ahead| ahead < AHEAD_MAX.into());
        let is_new = match self.ahead.get(number) {
            Some(known) => known.count == *count && !known.pieces.contains_key(index),
            None => self.fragments + usize::from(*count) <= AHEAD_MAX.into(),
        };
        is_near && is_new && index < count && bytes.len() <= FRAGMENT_BYTES_MAX
    }

    /// Moves past `next`, which has just been delivered, and past the whole messages behind it.
    fn advance(&mut self, deliveries: &mut Vec<Delivery>) {
        loop {
            self.fragments -= self.ahead.remove(&self.next).map_or(0, |it| usize::from(it.count));
            self.next += 1;
            let Some(whole) = self.ahead.get(&self.next).filter(|it| it.is_whole()) else { return };
            // A signal was delivered when it became whole.
            if self.class == Class::Ordered {
                deliveries.push(self.delivery(whole.join()));
            }
        }
    }

    fn delivery(&self, message: Bytes) -> Delivery {
        Delivery { from: self.from, class: self.class, message }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sender::{Numbered, Sender};

    const ROUTE: (ReplicaId, ReplicaId, Class) = (ReplicaId(0), ReplicaId(1), Class::Ordered);

    fn fragments(secret: u8, number: u64, bytes: usize) -> Vec<Fragment> {
        let message = Numbered { number, message: vec![7; bytes].into() };
        Sender::new(LinkKey::new([secret; 32])).fragments(ROUTE, &message)
    }

    fn receiver() -> Receiver {
        Receiver::new(ROUTE.0, ROUTE.2, LinkKey::new([1; 32]))
    }

    #[test]
    fn a_relay_can_neither_forge_a_fragment_nor_change_one_nor_replay_it() {
        let (mut receiver, mut deliveries) = (receiver(), Vec::new());
        let honest = fragments(1, 0, 10).remove(0);
        for forged in [
            fragments(2, 0, 10).remove(0),
            Fragment { bytes: vec![8; 10].into(), ..honest.clone() },
            Fragment { number: 0, ..fragments(1, 1, 10).remove(0) },
            Fragment { count: 1, ..fragments(1, 0, 1500).remove(0) },
        ] {
            receiver.on_fragment(forged, &mut deliveries);
        }
        assert!(deliveries.is_empty() && receiver.ahead.is_empty());
        receiver.on_fragment(honest.clone(), &mut deliveries);
        receiver.on_fragment(honest, &mut deliveries);
        assert_eq!(deliveries.len(), 1);
    }

    #[test]
    fn what_waits_behind_a_gap_is_bounded_and_only_that_is_acknowledged() {
        let (mut receiver, mut deliveries) = (receiver(), Vec::new());
        for fragment in (1..=AHEAD_MAX.into()).flat_map(|number| fragments(1, number, 1500)) {
            receiver.on_fragment(fragment, &mut deliveries);
        }
        let kept = 1..AHEAD_MAX / 2 + 1;
        assert_eq!(receiver.ack().ranges, std::slice::from_ref(&kept));
        assert_eq!(receiver.on_stream(1, Bytes::new(), &mut deliveries), Err(OutOfOrder));
        assert_eq!(receiver.on_stream(0, Bytes::new(), &mut deliveries), Ok(()));
        assert_eq!((deliveries.len(), receiver.fragments), (kept.end.into(), 0));
    }
}

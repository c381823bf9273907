//! The sending end of one link.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use kestrel_types::ReplicaId;

use crate::packet::{Ack, Class, FRAGMENT_BYTES_MAX, Fragment, LinkKey};

/// Numbers messages, and remembers those that only datagrams have carried.
///
/// The stream carries numbers in rising order, and skips only those that are acknowledged. So the
/// receiver never has to hold back what the stream brings, and can always go on reading it.
pub(crate) struct Sender {
    key: LinkKey,
    next: u64,
    /// In order. Each is above every number that the stream has carried.
    unacknowledged: VecDeque<(Duration, Numbered)>,
}

#[derive(Clone)]
pub(crate) struct Numbered {
    pub(crate) number: u64,
    pub(crate) message: Bytes,
}

impl Sender {
    pub(crate) fn new(key: LinkKey) -> Self {
        Self { key, next: 0, unacknowledged: VecDeque::new() }
    }

    pub(crate) fn number(&mut self, message: Bytes) -> Numbered {
        self.next += 1;
        Numbered { number: self.next - 1, message }
    }

    pub(crate) fn fragments(
        &self,
        (from, to, class): (ReplicaId, ReplicaId, Class),
        Numbered { number, message }: &Numbered,
    ) -> Vec<Fragment> {
        // Parity is as long as the longest fragment, so they are cut evenly.
        let size = message.len().div_ceil(message.len().div_ceil(FRAGMENT_BYTES_MAX));
        let pieces = message.chunks(size);
        let count = u16::try_from(pieces.len()).expect("no path has room for so long a message");
        let fragment = |(piece, index)| {
            let (number, bytes) = (*number, message.slice_ref(piece));
            let bare = Fragment { from, to, class, number, index, count, bytes, tag: [0; 16] };
            Fragment { tag: self.key.tag(&bare).to_le_bytes(), ..bare }
        };
        pieces.zip(0..count).map(fragment).collect()
    }

    pub(crate) fn await_ack(&mut self, now: Duration, message: Numbered) {
        self.unacknowledged.push_back((now, message));
    }

    pub(crate) fn on_ack(&mut self, ack: &Ack) {
        if ack.link != self.key.short_id() {
            return;
        }
        while self.unacknowledged.pop_front_if(|(_, it)| it.number < ack.next).is_some() {}
        for range in &ack.ranges {
            let range = u64::from(range.start)..u64::from(range.end);
            self.unacknowledged.retain(|(_, it)| !range.contains(&(it.number - ack.next)));
        }
    }

    /// When the oldest message that is not acknowledged was sent.
    pub(crate) fn waiting_since(&self) -> Option<Duration> {
        self.unacknowledged.front().map(|(sent, _)| *sent)
    }

    /// Gives up that message, for the stream to carry.
    pub(crate) fn take_oldest(&mut self) -> Option<Numbered> {
        self.unacknowledged.pop_front().map(|(_, message)| message)
    }
}

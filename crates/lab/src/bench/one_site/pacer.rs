//! Decides whether a presigned batch may leave as it is. No IO: time is passed in.
//!
//! A real member accepts only the offers that were made, obeys its gateway's send interval and credit, and waits when it
//! is turned away. What it holds back meanwhile leaves in one batch, which costs the ledger far less than many. A load
//! that did otherwise would be heavier than any real one, just when the ledger is behind.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
    time::Duration,
};

use foldhash::HashMap;
use kestrel_api::{FULL_MESSAGE_REQUESTS, ORDINARY_INTERVAL_MAX};
use kestrel_types::{Batch, ClientId, Request};
use serde::{Deserialize, Serialize};

use super::batches::fitting;
use crate::bench::{desk::reaction_of, tally::Fate, traffic::RowId};

const ORDINARY_INTERVAL_US: u64 = ORDINARY_INTERVAL_MAX.as_micros() as u64;

/// A request with its tag.
pub(super) type Tagged = (u64, Request);

/// A batch as it would leave if the ledger kept up.
#[derive(Serialize, Deserialize)]
pub(super) struct Presigned {
    pub(super) leaves_us: u64,
    /// One for each request.
    pub(super) tags: Vec<u64>,
    pub(super) batch: Batch,
}

/// What came of a batch.
pub(super) struct Reply {
    pub(super) client: ClientId,
    pub(super) cost: u32,
    /// If there are any, they are sent again after the `pause`.
    pub(super) open: Vec<Tagged>,
    pub(super) pause: Duration,
}

/// What a client has held back, and when it may send.
#[derive(Default)]
struct Backlog {
    requests: VecDeque<Tagged>,
    /// The cost of its batches that have no reply.
    in_flight: u32,
    sent_us: Option<u64>,
    /// It was turned away until this.
    resumes_us: u64,
    /// Its current entry among the timers.
    wake_us: Option<u64>,
}

pub(super) fn cost(requests: &[Request]) -> u32 {
    requests.iter().map(|it| it.operation.cost()).sum()
}

impl Backlog {
    fn can_send(&self, credit: u32) -> bool {
        !self.requests.is_empty() && self.in_flight < credit
    }

    fn take_batch(&mut self) -> (Vec<u64>, Vec<Request>) {
        let count = fitting(self.requests.iter().map(|(_, it)| it.operation.details_bytes()));
        let (tags, requests): (_, Vec<_>) = self.requests.drain(..count).unzip();
        self.in_flight += cost(&requests);
        (tags, requests)
    }

    /// When `count` requests may leave, if the gateway asks for `interval_us`.
    fn free_us(&self, count: usize, interval_us: u64) -> u64 {
        let asked_us = if count < FULL_MESSAGE_REQUESTS { interval_us } else { 0 };
        let free_us = self.sent_us.map_or(0, |it| it + asked_us.max(ORDINARY_INTERVAL_US));
        free_us.max(self.resumes_us)
    }
}

#[derive(Default)]
pub(super) struct Pacer {
    /// What the gateway last asked for.
    interval_us: u64,
    /// A client sends only while it has less than this in flight.
    credit: u32,
    /// By row: whether the offer was made, once its payer knows.
    is_made: Vec<Option<bool>>,
    /// The acceptances that fell due before that, by their offers.
    early: HashMap<RowId, (ClientId, Tagged)>,
    backlogs: HashMap<ClientId, Backlog>,
    timers: BinaryHeap<Reverse<(u64, ClientId)>>,
}

impl Pacer {
    pub(super) fn new(offers: RowId) -> Self {
        Self { is_made: vec![None; offers as usize], credit: u32::MAX, ..Self::default() }
    }

    pub(super) fn set_terms(&mut self, interval: Duration, credit: u32) {
        (self.interval_us, self.credit) = (interval.as_micros() as u64, credit.max(1));
    }

    /// Takes a batch that has fallen due, and returns it if it may leave as it is.
    pub(super) fn offer(&mut self, now_us: u64, one: Presigned) -> Option<Presigned> {
        let (client, is_made) = (one.batch.client, &self.is_made);
        let state = |tag: u64| reaction_of(tag).map_or(Some(true), |row| is_made[row as usize]);
        let backlog = self.backlogs.entry(client).or_default();
        // Presigned batches are an ordinary interval apart already.
        let is_free = match self.interval_us > ORDINARY_INTERVAL_US {
            true => backlog.free_us(one.tags.len(), self.interval_us) <= now_us,
            false => backlog.resumes_us <= now_us,
        };
        if is_free
            && backlog.in_flight < self.credit
            && backlog.requests.is_empty()
            && one.tags.iter().all(|tag| state(*tag) == Some(true))
        {
            backlog.sent_us = Some(now_us);
            backlog.in_flight += cost(&one.batch.requests);
            return Some(one);
        }
        for (tag, request) in one.tags.into_iter().zip(one.batch.requests) {
            match state(tag) {
                Some(true) => backlog.requests.push_back((tag, request)),
                Some(false) => {}
                None => _ = self.early.insert(tag as RowId, (client, (tag, request))),
            }
        }
        if is_free {
            backlog.sent_us = None;
        }
        self.schedule(client);
        None
    }

    pub(super) fn learn(&mut self, Fate { offer, is_made }: Fate) {
        self.is_made[offer as usize] = Some(is_made);
        if let Some((client, acceptance)) = self.early.remove(&offer).filter(|_| is_made) {
            self.backlogs.entry(client).or_default().requests.push_back(acceptance);
            self.schedule(client);
        }
    }

    pub(super) fn on_reply(&mut self, now_us: u64, Reply { client, cost, open, pause }: Reply) {
        let backlog = self.backlogs.get_mut(&client).expect("it has sent");
        backlog.in_flight -= cost;
        if !open.is_empty() {
            backlog.resumes_us = backlog.resumes_us.max(now_us + pause.as_micros() as u64);
        }
        open.into_iter().rev().for_each(|it| backlog.requests.push_front(it));
        self.schedule(client);
    }

    /// A timer is only ever moved earlier. One that goes off too soon is set again.
    fn schedule(&mut self, client: ClientId) {
        let backlog = self.backlogs.get_mut(&client).expect("the caller has added it");
        let free_us = backlog.free_us(backlog.requests.len(), self.interval_us);
        if backlog.can_send(self.credit) && backlog.wake_us.is_none_or(|it| free_us < it) {
            backlog.wake_us = Some(free_us);
            self.timers.push(Reverse((free_us, client)));
        }
    }

    /// Gives `send` the backlogs that may leave, as batches that are yet to be signed. Returns when to poll again.
    pub(super) fn poll(
        &mut self,
        now_us: u64,
        mut send: impl FnMut(ClientId, (Vec<u64>, Vec<Request>)),
    ) -> Option<u64> {
        while let Some(&Reverse((at_us, client))) = self.timers.peek().filter(|it| it.0.0 <= now_us)
        {
            self.timers.pop();
            let backlog = self.backlogs.get_mut(&client).expect("none is removed");
            if backlog.wake_us.take_if(|it| *it == at_us).is_none() {
                continue;
            }
            if backlog.free_us(backlog.requests.len(), self.interval_us) <= now_us {
                while backlog.can_send(self.credit) {
                    backlog.sent_us = Some(now_us);
                    send(client, backlog.take_batch());
                }
            }
            self.schedule(client);
        }
        self.timers.peek().map(|Reverse((at_us, _))| *at_us)
    }
}

#[cfg(test)]
mod tests {
    use kestrel_types::{
        BATCH_REQUESTS_MAX, KeyId, MemberId, Operation, PaymentId, Seq, TimelineId,
    };

    use super::*;
    use crate::bench::desk::REACTION_TAG;

    const CLIENT: ClientId = ClientId { member: MemberId(1), number: 0 };

    fn tagged(tag: u64) -> Tagged {
        let operation = Operation::Accept { payer: MemberId(2), id: PaymentId([1; 16]) };
        (tag, Request { seq: Seq(0), operation })
    }

    /// Whether a batch with these tags leaves with its own signature.
    fn passes(pacer: &mut Pacer, at_ms: u64, tags: impl IntoIterator<Item = u64>) -> bool {
        let (tags, requests) = tags.into_iter().map(tagged).unzip();
        let (key, timeline, annex) = (KeyId(1), TimelineId::FIRST, Default::default());
        let batch = Batch { client: CLIENT, key, timeline, requests, annex };
        pacer.offer(at_ms * 1000, Presigned { leaves_us: at_ms * 1000, tags, batch }).is_some()
    }

    /// The tags of each batch that is to be signed anew.
    fn polled(pacer: &mut Pacer, at_ms: u64) -> Vec<Vec<u64>> {
        let mut batches = Vec::new();
        pacer.poll(at_ms * 1000, |_, (tags, _)| batches.push(tags));
        batches
    }

    #[test]
    fn an_acceptance_leaves_only_once_its_offer_was_made_and_holds_nothing_else_back() {
        let (mut pacer, [made, late, refused]) =
            (Pacer::new(3), [0, 1, 2].map(|row| REACTION_TAG | row));
        pacer.learn(Fate { offer: 0, is_made: true });
        assert!(passes(&mut pacer, 0, [7, made]));
        assert!(!passes(&mut pacer, 30, [8, late, refused]));
        assert_eq!(polled(&mut pacer, 30), [[8]]);
        assert!(polled(&mut pacer, 9000).is_empty());
        pacer.learn(Fate { offer: 1, is_made: true });
        pacer.learn(Fate { offer: 2, is_made: false });
        assert_eq!(polled(&mut pacer, 9000), [[late]]);
        assert!(passes(&mut pacer, 9030, [9]));
    }

    #[test]
    fn batches_are_joined_while_the_gateway_asks_for_a_longer_interval_unless_they_are_full() {
        let mut pacer = Pacer::new(0);
        pacer.set_terms(Duration::from_millis(100), u32::MAX);
        assert_eq!([0, 30, 60].map(|ms| passes(&mut pacer, ms, [ms])), [true, false, false]);
        assert!(polled(&mut pacer, 99).is_empty());
        assert_eq!(polled(&mut pacer, 100), [[30, 60]]);
        assert!(passes(&mut pacer, 130, 0..FULL_MESSAGE_REQUESTS as u64));
        pacer.set_terms(Duration::ZERO, u32::MAX);
        assert!(passes(&mut pacer, 160, [1]));
    }

    #[test]
    fn a_client_that_was_turned_away_sends_nothing_until_it_may_and_then_full_batches() {
        let mut pacer = Pacer::new(0);
        let tags = 0..BATCH_REQUESTS_MAX as u64;
        assert!(passes(&mut pacer, 0, tags.clone()));
        let (open, pause) = (tags.map(tagged).collect(), Duration::from_millis(150));
        pacer.on_reply(
            50_000,
            Reply { client: CLIENT, cost: BATCH_REQUESTS_MAX as u32, open, pause },
        );
        assert!(!passes(&mut pacer, 100, [5000]));
        assert!(polled(&mut pacer, 199).is_empty());
        let lengths = Vec::from_iter(polled(&mut pacer, 200).iter().map(Vec::len));
        assert_eq!(lengths, [BATCH_REQUESTS_MAX, 1]);
    }

    #[test]
    fn a_client_that_has_used_its_credit_sends_again_only_after_a_reply() {
        let mut pacer = Pacer::new(0);
        pacer.set_terms(Duration::ZERO, 3);
        assert_eq!([0, 30, 60].map(|ms| passes(&mut pacer, ms, [ms, ms + 1])), [true, true, false]);
        assert!(polled(&mut pacer, 9000).is_empty());
        let (open, pause) = (Vec::new(), Duration::ZERO);
        pacer.on_reply(9_000_000, Reply { client: CLIENT, cost: 2, open, pause });
        assert_eq!(polled(&mut pacer, 9000), [[60, 61]]);
    }
}

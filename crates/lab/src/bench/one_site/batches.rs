//! The batches that members would send to a crowded gateway, worked out before the run.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
};

use foldhash::HashMap;
use kestrel_api::ORDINARY_INTERVAL_MAX;
use kestrel_types::{BATCH_DETAILS_BYTES_MAX, BATCH_REQUESTS_MAX, ClientId, MemberId};

use crate::{
    bench::traffic::{Due, Traffic},
    model::Books,
};

/// These payees read no feed. Each acceptance is due this long after its offer, which has then been made.
pub(in crate::bench) const ACCEPTED_AFTER_US: u64 = 400_000;
/// The time that such a gateway asks members to leave between their messages.
const INTERVAL_US: u64 = ORDINARY_INTERVAL_MAX.as_micros() as u64;

/// One request.
#[derive(Clone, Copy)]
pub(super) enum Item {
    Row(Due),
    Acceptance(Due),
}

impl Item {
    pub(super) fn details_bytes(&self) -> usize {
        if let Self::Row(due) = self { due.row.details_bytes() } else { 0 }
    }
}

/// How many of the first requests fit in one batch, given the length of each one's details.
pub(super) fn fitting(details_bytes: impl Iterator<Item = usize>) -> usize {
    let mut total = 0;
    let fits = |bytes: &usize| {
        total += bytes;
        total <= BATCH_DETAILS_BYTES_MAX
    };
    details_bytes.take(BATCH_REQUESTS_MAX).take_while(fits).count()
}

/// One batch.
pub(super) struct Cut {
    pub(super) leaves_us: u64,
    pub(super) client: ClientId,
    pub(super) items: Vec<Item>,
}

/// Gives `send` the batches of some members in the order in which they leave, until it returns `None`.
pub(super) fn cut(
    (traffic, books): (&dyn Traffic, &Books),
    is_ours: &dyn Fn(MemberId) -> bool,
    send: impl FnMut(Cut) -> Option<()>,
) -> Option<()> {
    let mut cutter = Cutter { clients: HashMap::default(), leaving: BinaryHeap::new(), send };
    let mut acceptances = VecDeque::<(u64, MemberId, Due)>::new();
    let is_needed = |member| traffic.has_offers() || is_ours(member);
    for due in traffic.schedule(&is_needed).map(Some).chain([None]) {
        let now_us = due.map_or(u64::MAX, |it| it.row.due_us);
        while let Some((at_us, member, offer)) =
            acceptances.pop_front_if(|(at_us, ..)| *at_us <= now_us)
        {
            cutter.add(at_us, ClientId { member, number: 0 }, Item::Acceptance(offer))?;
        }
        let Some(due) = due else { break };
        let ClientId { member, number } = due.row.client;
        if is_ours(member) {
            let number = if due.row.offer.is_some() { 0 } else { number };
            cutter.add(now_us, ClientId { member, number }, Item::Row(due))?;
        }
        let payee =
            due.row.offer.and_then(|_| books.get(due.row.payment.to)).map(|(owner, _)| owner);
        acceptances.extend(
            payee.filter(|it| is_ours(*it)).map(|it| (now_us + ACCEPTED_AFTER_US, it, due)),
        );
    }
    cutter.send_through(u64::MAX)
}

struct Cutter<F> {
    /// When each may send next, and what waits for that.
    clients: HashMap<ClientId, (u64, Vec<Item>)>,
    leaving: BinaryHeap<Reverse<(u64, ClientId)>>,
    send: F,
}

impl<F: FnMut(Cut) -> Option<()>> Cutter<F> {
    fn add(&mut self, now_us: u64, client: ClientId, item: Item) -> Option<()> {
        self.send_through(now_us)?;
        let (free_us, waiting) = self.clients.entry(client).or_default();
        if waiting.is_empty() {
            self.leaving.push(Reverse((now_us.max(*free_us), client)));
        }
        waiting.push(item);
        Some(())
    }

    fn send_through(&mut self, now_us: u64) -> Option<()> {
        while let Some(&Reverse((leaves_us, client))) =
            self.leaving.peek().filter(|it| it.0.0 <= now_us)
        {
            self.leaving.pop();
            let (free_us, waiting) =
                self.clients.get_mut(&client).expect("it has something waiting");
            *free_us = leaves_us + INTERVAL_US;
            while !waiting.is_empty() {
                let count = fitting(waiting.iter().map(Item::details_bytes));
                (self.send)(Cut { leaves_us, client, items: waiting.drain(..count).collect() })?;
            }
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{bench::trace::Trace, model::Opening};

    #[test]
    fn a_batch_is_bounded_by_its_requests_and_by_its_details() {
        let counts = [0, 512, 513, 2048].map(|bytes| fitting(std::iter::repeat(bytes)));
        assert_eq!(counts, [1024, 1024, 1022, 256]);
    }

    #[test]
    fn a_request_leaves_at_once_or_when_the_interval_is_over_and_acceptances_follow_their_offers() {
        let header =
            "at_us,member,client,seq,from,to,amount,id,lifetime_ms,details,react,react_ms\n";
        let rows = [(0, 1, 20), (5, 1, 20), (9, 1, 20), (10, 2, 10), (70, 1, 99), (420, 1, 20)];
        let line =
            |(id, (at_ms, member, to))| format!("{at_ms}000,{member},0,0,1,{to},1,{id},9,0,1,0\n");
        let text = header.to_owned() + &String::from_iter((1..).zip(rows).map(line));
        let trace = Trace::parse(text.as_bytes(), 0).unwrap();
        let books = [(10, 1, 0), (20, 2, 0)].map(Opening::from).into_iter().collect();
        let mut batches = Vec::new();
        cut(
            (&trace, &books),
            &|member| member == MemberId(1),
            |Cut { leaves_us, items, .. }| {
                let name = |item: &Item| match item {
                    Item::Row(due) => due.id.to_string(),
                    Item::Acceptance(due) => format!("accept {}", due.id),
                };
                batches.push(format!(
                    "{}: {}",
                    leaves_us / 1000,
                    Vec::from_iter(items.iter().map(name)).join(" ")
                ));
                Some(())
            },
        );
        assert_eq!(batches, ["0: 0", "30: 1 2", "70: 4", "410: accept 3", "440: 5"]);
    }
}

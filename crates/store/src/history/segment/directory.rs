//! Reading one payment of a heavy block without reading the block.
//!
//! A block is checksummed as a whole, and details can make it megabytes. So the index has a *directory* of each such
//! block, which says where every request and every event lies, and has a checksum for each page of them.
//!
//! A directory is only a short cut to an answer. Where it gives none, or anything in it fails its checksum, the block is
//! read whole, as are those that earlier releases have indexed.
//!
//! ```text
//! row = tag u16       of the payment that it makes or ends, or zero
//!       number        one more than the low bits of its sequence number, or zero
//!       length        up to the next request
//!       length        of its event
//!       sender
//!       payee         one more than the owner of the account that it has paid from its sender's, or zero
//! ```
//!
//! There is a row for each request, and then one for each event that no request caused.

use std::ops::Range;

use bytes::Bytes;
use hashbrown::{HashMap, HashSet};
use kestrel_types::{
    AccountId, Balance, ClientId, Currencies, Effect, Executed, Header, LedgerEvent, MemberId,
    Opening, Operation, PaymentId, Place, Request, Seq,
    codec::{self, take_number},
    merkle::{Domain, Node},
};
use serde::{Deserialize, Serialize};

use super::{
    Placement, Salt, events,
    excerpt::Excerpt,
    piece::{Attempt, Attempts},
    results::USUAL,
};
use crate::{File, history::index::mentions::mix};

/// A smaller block is read whole about as fast as its directory and a page of it are.
pub(in crate::history) const BLOCK_BYTES_MIN: usize = 64 << 10;
/// A block with less for each row has none, so a directory adds about a twentieth at most.
const ROW_BYTES_MIN: usize = 160;
/// One chunk of BLAKE3, so that the pages which a read needs are hashed side by side, wherever they lie.
const PAGE_BYTES: usize = 1 << 10;
/// Reading and hashing this much that is not needed costs about as much as another read.
const GAP_BYTES_MAX: usize = 2 * PAGE_BYTES;
/// A row has so many values for a sequence number, which take two bytes.
const NUMBERS: u64 = (1 << 14) - 1;

#[derive(Serialize, Deserialize)]
pub(in crate::history) struct Directory {
    header: Header,
    /// From the first request on.
    requests: Pages,
    events: Pages,
    request_count: u32,
    currencies: Currencies,
    /// Each effect other than "settled", by rising index.
    unusual: Vec<(u32, Effect)>,
    rows: Bytes,
}

/// A stretch of the file of blocks.
#[derive(Serialize, Deserialize)]
struct Pages {
    offset: u32,
    length: u32,
    /// Four bytes for each page, the last of which is padded with zeros.
    checksums: Bytes,
}

struct Row {
    index: u32,
    tag: u16,
    number: u64,
    request: Range<usize>,
    event: Range<usize>,
    sender: MemberId,
    payee: Option<MemberId>,
}

/// Runs of pages that have passed their checksums.
struct Runs {
    /// Each one's range among all pages, and where it begins in `bytes`, rising.
    runs: Vec<(Range<usize>, usize)>,
    bytes: Vec<u8>,
}

fn tag_of((payer, PaymentId(id)): (MemberId, PaymentId)) -> u16 {
    let id = u128::from_le_bytes(id);
    (mix(mix(mix(payer.0) ^ id as u64) ^ (id >> 64) as u64) as u16).max(1)
}

/// The checksum of each page, keyed as a frame's is.
fn checksums(key: u64, bytes: &[u8]) -> impl Iterator<Item = [u8; 4]> + use<> {
    let (pages, rest) = bytes.as_chunks::<PAGE_BYTES>();
    let (mut domain, mut last) = (Domain::named("kestrel page v1"), [0; PAGE_BYTES]);
    domain.0[24..].copy_from_slice(&key.to_le_bytes());
    last[..rest.len()].copy_from_slice(rest);
    let mut hashes = vec![Node::default(); bytes.len().div_ceil(PAGE_BYTES)];
    domain.hash_each(pages.iter().chain([&last]), &mut hashes);
    hashes.into_iter().map(|hash| hash.as_chunks().0[0])
}

impl Pages {
    fn new(salt: Salt, offset: u32, bytes: &[u8]) -> Self {
        let checksums = checksums(salt.tag(offset as usize), bytes).flatten().collect();
        Self { offset, length: bytes.len() as u32, checksums }
    }

    /// Reads the pages that these rising ranges touch, and those that lie close together in one read.
    fn read(
        &self,
        (file, salt): (&impl File, Salt),
        ranges: impl Iterator<Item = Range<usize>>,
    ) -> Option<Runs> {
        let (mut runs, mut stated) = (Vec::<(Range<usize>, usize)>::new(), Vec::new());
        for range in ranges.filter(|range| !range.is_empty()) {
            let end = range.end.next_multiple_of(PAGE_BYTES).min(self.length as usize);
            match (range.start - range.start % PAGE_BYTES, runs.last_mut()) {
                (start, Some((last, _))) if start <= last.end + GAP_BYTES_MAX => last.end = end,
                (start, _) => runs.push((start..end, 0)),
            }
        }
        let mut length = 0;
        for (run, at) in &mut runs {
            let pages = run.start / PAGE_BYTES..run.end.div_ceil(PAGE_BYTES);
            stated.extend_from_slice(self.checksums.as_chunks::<4>().0.get(pages)?);
            (*at, length) = (length, length + run.len());
        }
        let (mut bytes, base) = (vec![0; length], u64::from(self.offset));
        let in_file = |run: &Range<usize>| base + run.start as u64..base + run.end as u64;
        for (nth, (run, at)) in runs.iter().enumerate() {
            let (offset, buffer) = (in_file(run).start, &mut bytes[*at..][..run.len()]);
            if nth == 0 && runs.len() > 1 {
                if file.try_read_at(offset, buffer).ok()? {
                    continue;
                }
                // The block is not in memory, so the disk is asked for all the runs at once.
                runs.iter().for_each(|(run, _)| file.prefetch(in_file(run)));
            }
            file.read_at(offset, buffer).ok()?;
        }
        checksums(salt.tag(self.offset as usize), &bytes).eq(stated).then_some(Runs { runs, bytes })
    }
}

impl Runs {
    fn get(&self, range: &Range<usize>) -> Option<&[u8]> {
        if range.is_empty() {
            return Some(&[]);
        }
        let begun = self.runs.partition_point(|(run, _)| run.start <= range.start);
        let (run, at) = self.runs[..begun].last().filter(|(run, _)| range.end <= run.end)?;
        Some(&self.bytes[at + range.start - run.start..][..range.len()])
    }

    fn request(&self, row: &Row) -> Option<Request> {
        Some(codec::decode_prefix(self.get(&row.request)?).ok()?.0)
    }

    /// In bytes. A run counts for a page of the disk at least.
    fn cost(&self) -> usize {
        self.runs.iter().map(|(run, _)| run.len().max(4096)).sum()
    }
}

impl Directory {
    /// That of a block whose frame lies here, if the block is heavy.
    pub(in crate::history) fn of(executed: &Executed, salt: Salt, at: Placement) -> Option<Self> {
        let Executed { block, body, header, effects, .. } = executed;
        let uncaused = executed.events.iter().filter(|it| it.index as usize >= effects.len());
        let bytes_min =
            BLOCK_BYTES_MIN.max(ROW_BYTES_MIN * (effects.len() + uncaused.clone().count()));
        // An outline's frame does not hold the block.
        if block.bytes.len().min(at.length as usize) < bytes_min {
            return None;
        }
        let starts = block.skim(header.rules)?.into_iter();
        let starts = starts.map(|it| it.bytes.as_ptr().addr() - block.bytes.as_ptr().addr());
        let starts = Vec::from_iter(starts.chain([body.spans.last()?.end as usize]));

        let owners = HashMap::from_iter(executed.openings.iter().map(|it| (it.account, it.owner)));
        let (mut rows, mut stored_events) = (Vec::with_capacity(8 * effects.len()), Vec::new());
        let mut put = |name: Option<_>, numbers: [u64; 2], event, parties: [u64; 2]| {
            let before = stored_events.len();
            Option::into_iter(event).for_each(|it| events::put(it, executed, &mut stored_events));
            rows.extend(name.map_or(0, tag_of).to_le_bytes());
            let event_length = (stored_events.len() - before) as u64;
            codec::put_numbers([numbers[0], numbers[1], event_length, parties[0]], &mut rows);
            codec::put_numbers([parties[1]], &mut rows);
        };
        let mut caused = executed.events.iter().peekable();
        for ((index, (client, request)), effect) in (0..).zip(body.requests()).zip(effects) {
            let (sender, operation) = (client.member, &request.operation);
            let is_recorded = matches!(effect, Effect::Recorded(_));
            let answered = operation.answer().map(|(payer, id, _)| (payer, id));
            let name = answered.or(operation.payment_id().map(|id| (sender, id)));
            let number = request.number().filter(|_| is_recorded).map_or(0, Row::number_of);
            let length = (starts[index + 1] - starts[index]) as u64;
            let payee = payee_of(operation, sender, &owners).map_or(0, |it| it.0.wrapping_add(1));
            let event = caused.next_if(|event| event.index as usize == index);
            put(name.filter(|_| is_recorded), [number, length], event, [sender.0, payee]);
        }
        for event in uncaused {
            put(event.kind.payment_id().map(|id| (event.payer, id)), [0; 2], Some(event), [0; 2]);
        }

        let requests = &block.bytes[starts[0]..*starts.last()?];
        let events_offset = (at.offset + at.length).checked_sub(stored_events.len() as u32)?;
        Some(Self {
            header: *header,
            requests: Pages::new(salt, at.offset + at.bytes_start + starts[0] as u32, requests),
            events: Pages::new(salt, events_offset, &stored_events),
            request_count: effects.len() as u32,
            currencies: executed.currencies.clone(),
            unusual: (0..).zip(effects.iter().copied()).filter(|one| one.1 != USUAL).collect(),
            rows: rows.into(),
        })
    }

    /// About its size.
    pub(in crate::history) fn bytes(&self) -> usize {
        self.rows.len() + self.requests.checksums.len() + 4 * self.unusual.len()
    }

    fn rows(&self) -> impl Iterator<Item = Row> {
        let (mut rest, mut request_end, mut event_end) = (&self.rows[..], 0usize, 0usize);
        (0..).map_while(move |index| {
            let tag = u16::from_le_bytes(*rest.split_off(..2)?.first_chunk()?);
            let mut take = || take_number(&mut rest);
            let (number, lengths, sender, payee) = (take()?, [take()?, take()?], take()?, take()?);
            let request = request_end..request_end.checked_add(lengths[0] as u32 as usize)?;
            let event = event_end..event_end.checked_add(lengths[1] as u32 as usize)?;
            (request_end, event_end) = (request.end, event.end);
            let (sender, payee) = (MemberId(sender), payee.checked_sub(1).map(MemberId));
            Some(Row { index, tag, number, request, event, sender, payee })
        })
    }

    fn effect(&self, index: u32) -> Effect {
        let found = self.unusual.binary_search_by_key(&index, |(index, _)| *index);
        found.map_or(USUAL, |nth| self.unusual[nth].1)
    }

    /// The requests that make or end these payments, with their events, and perhaps a few more. It lacks the returns
    /// and notices that name them. Its `stored_bytes` are the cost of its reads.
    pub(in crate::history) fn excerpt(
        &self,
        source: (&impl File, Salt),
        names: &HashSet<(MemberId, PaymentId)>,
    ) -> Option<Excerpt> {
        let tags = HashSet::<u16>::from_iter(names.iter().copied().map(tag_of));
        let rows = Vec::from_iter(self.rows().filter(|row| tags.contains(&row.tag)));
        let requests = self.requests.read(source, rows.iter().map(|row| row.request.clone()))?;
        let events = self.events.read(source, rows.iter().map(|row| row.event.clone()))?;
        let mut excerpt = Excerpt::empty(self.header, 0, requests.cost() + events.cost());
        for row in rows {
            let (own_index, stored) = (excerpt.indexes.len() as u32, &mut events.get(&row.event)?);
            if row.index >= self.request_count {
                excerpt.executed.events.extend(events::uncaused(own_index, stored).ok()?);
                excerpt.indexes.push(row.index);
                continue;
            }
            let request = requests.request(&row)?;
            let (place, effect) = ((row.index, row.sender), self.effect(row.index));
            let event = events::caused(place, &request.operation, effect, &self.currencies, stored);
            let event = event.ok()?.map(|event| LedgerEvent { index: own_index, ..event });
            let route = match (request.operation.payments(), &event, row.payee) {
                ([paid], _, Some(payee)) => Some([(paid.from, row.sender), (paid.to, payee)]),
                ([], Some(it), _) => Some([(it.from, it.payer), (it.to, it.payee)])
                    .filter(|_| effect == USUAL && request.operation.answer().is_some()),
                ([] | [_], ..) => None,
                // The owners of a link's accounts are not here.
                _ => return None,
            };
            let opening = |(account, owner)| Opening { account, owner, balance: Balance(0) };
            excerpt.executed.openings.extend(route.into_iter().flatten().map(opening));
            excerpt.executed.events.extend(event);
            let client = ClientId { member: row.sender, number: 0 };
            excerpt.add_request(row.index, client, request, effect);
        }
        Some(excerpt)
    }

    /// The attempts under these numbers of one client, whose batch lies in this range of the file, and the cost of
    /// its reads. `None` unless it finds them all.
    pub(in crate::history) fn attempts(
        &self,
        source: (&impl File, Salt),
        batch: Range<usize>,
        numbers: &HashSet<(ClientId, Seq)>,
    ) -> Option<(Attempts, usize)> {
        let wanted = HashSet::<u64>::from_iter(numbers.iter().map(|(_, seq)| Row::number_of(*seq)));
        let (client, _) = *numbers.iter().min()?;
        let is_own =
            |row: &Row| batch.contains(&(self.requests.offset as usize + row.request.start));
        let rows =
            Vec::from_iter(self.rows().filter(|row| is_own(row) && wanted.contains(&row.number)));
        let requests = self.requests.read(source, rows.iter().map(|row| row.request.clone()))?;
        let mut attempts = Vec::new();
        for row in rows {
            let request = requests.request(&row)?;
            let Effect::Recorded(outcome) = self.effect(row.index) else { return None };
            if numbers.contains(&(client, request.seq)) {
                let Header { height, time, .. } = self.header;
                let (place, operation) = (Place { height, index: row.index }, request.operation);
                attempts.push(((client, request.seq), Attempt { place, time, outcome, operation }));
            }
        }
        (attempts.len() == numbers.len()).then(|| (Attempts::new(attempts), requests.cost()))
    }
}

impl Row {
    fn number_of(seq: Seq) -> u64 {
        seq.0 % NUMBERS + 1
    }
}

/// The member that a payment with an id would pay, if it is one transfer from an account of its sender's.
fn payee_of(
    operation: &Operation,
    sender: MemberId,
    owners: &HashMap<AccountId, MemberId>,
) -> Option<MemberId> {
    let [paid] = operation.payments() else { return None };
    let is_own = operation.payment_id().is_some() && owners.get(&paid.from) == Some(&sender);
    owners.get(&paid.to).copied().filter(|_| is_own)
}

//! What a backlog of lookups costs, counted in reads of the history: each block once, in whatever order they come.

use std::{mem, sync::Arc, time::Duration};

use kestrel_ledger::{Genesis, GenesisAccount, GenesisMember, Ledger, Limits};
use kestrel_node::{ResolveWork, Resolver, Work, Worker};
use kestrel_replica::{CallId, Event, Reply, Submission, Unresolved, answers_to};
use kestrel_store::{Disk, File, History, HistoryOptions, SimDisk};
use kestrel_types::*;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use crate::rig::{CLUSTER, block_of};

/// Each pays the next.
const MEMBERS: u64 = 12;
/// So many blocks of offers, each followed by one of their acceptances.
const ROUNDS: u64 = 32;
/// What each member offers in one block, with 2 KiB of details. That makes a block of 800 KB.
const OFFERS: u64 = 32;
const EACH: u64 = ROUNDS * OFFERS;

fn next(member: u64) -> u64 {
    member % MEMBERS + 1
}

fn id(nth: u64) -> PaymentId {
    PaymentId::from_name(&nth.to_string())
}

fn transfer(from: u64, to: u64) -> Transfer {
    Transfer::new(AccountId(from), AccountId(to), Amount(1))
}

fn offer(payer: u64, nth: u64) -> Request {
    let offer = Operation::Offer { transfer: transfer(payer, next(payer)), lifetime_ms: 60_000 };
    let details = Details::new(vec![b'x'; DETAILS_BYTES_MAX]).unwrap();
    Request { seq: Seq(nth + 1), operation: offer.with_details(details).with_id(id(nth)) }
}

fn accept(payer: u64, nth: u64) -> Request {
    Request { seq: Seq(0), operation: Operation::Accept { payer: MemberId(payer), id: id(nth) } }
}

fn batch(member: u64, requests: impl IntoIterator<Item = Request>) -> Batch {
    let client = ClientId { member: MemberId(member), number: 0 };
    let (requests, annex) = (requests.into_iter().collect(), Annex::default());
    Batch { client, key: KeyId(0), timeline: TimelineId::FIRST, requests, annex }
}

fn ledger() -> Ledger {
    let member = |id| GenesisMember {
        id: MemberId(id),
        name: "Bank".into(),
        keys: vec![(KeyId(0), Digest([id as u8; 32]))],
    };
    let (currency, balance) = (Currency::EUR, Amount(1 << 30));
    let account = |id| GenesisAccount { id: AccountId(id), owner: MemberId(id), currency, balance };
    let genesis = Genesis {
        cluster: CLUSTER,
        secret: [3; 32],
        time: Timestamp(0),
        limits: Limits::default(),
        members: (0..=MEMBERS).map(member).collect(),
        accounts: (1..=MEMBERS).map(account).collect(),
        policy: Default::default(),
        settlement_models: Vec::new(),
        credentials: Vec::new(),
    };
    Ledger::genesis(genesis, Default::default()).unwrap()
}

struct Gateway {
    disk: SimDisk,
    history: History<SimDisk>,
    /// The size of the blocks of offers, and of those of acceptances.
    bytes: [u64; 2],
}

/// What the resolver has put out, and how many bytes it had read by then.
type Done = Vec<(Work, u64)>;

impl Gateway {
    /// Its history has sealed segments, skip indexes, and a segment that still grows.
    fn new() -> Self {
        let options =
            HistoryOptions { segment_blocks_max: 10, skip_fanout: 2, ..HistoryOptions::default() };
        let (disk, mut ledger, mut bytes) = (SimDisk::new(), ledger(), [0; 2]);
        let mut history = History::open(disk.clone(), options).unwrap();
        for nth in 0..2 * ROUNDS {
            let own = || nth / 2 * OFFERS..(nth / 2 + 1) * OFFERS;
            let batches = (1..=MEMBERS).map(|payer| match nth % 2 {
                0 => batch(payer, own().map(|it| offer(payer, it))),
                _ => batch(next(payer), own().map(|it| accept(payer, it))),
            });
            let executed: Arc<_> = ledger.execute(&[block_of(2, nth + 1, batches)]).remove(0);
            assert!(executed.effects.iter().all(|it| *it == Effect::Recorded(Outcome::Settled)));
            let before = disk.bytes_written();
            history.append(&FinalBlock { executed, certificate: None }).unwrap();
            bytes[nth as usize % 2] += disk.bytes_written() - before;
            while history.seal_slice().unwrap() | history.tend_ids() {}
        }
        Self { disk, history, bytes }
    }

    /// Each member sends something about each of its payments, in no order, in batches of this size.
    fn backlog(size: usize, request: impl Fn(u64, u64) -> (u64, Request)) -> Vec<Batch> {
        let (rng, mut batches) = (&mut ChaCha8Rng::seed_from_u64(size as u64), Vec::new());
        for payer in 1..=MEMBERS {
            let mut own = Vec::from_iter((0..EACH).map(|nth| request(payer, nth)));
            own.shuffle(rng);
            let to_batch =
                |some: &[(u64, Request)]| batch(some[0].0, some.iter().map(|it| it.1.clone()));
            batches.extend(own.chunks(size).map(to_batch));
        }
        batches.shuffle(rng);
        batches
    }

    fn search(&self, call: usize, batch: &Batch) -> ResolveWork {
        let submission = Submission::new(CallId(call as u64), batch);
        match kestrel_node::submit(&self.history.reader(), submission) {
            Work::Resolve(job) => job,
            _ => panic!("it needs no search"),
        }
    }

    fn resolve(&self, mut jobs: Vec<ResolveWork>) -> Done {
        let (mut resolver, mut done) = (Resolver::new(self.history.reader()), Vec::new());
        let before = self.disk.bytes_read();
        let out = &mut |work| match work {
            Work::Replica(Event::Resolving | Event::Resolved(_)) => {}
            work => done.push((work, self.disk.bytes_read() - before)),
        };
        while resolver.run(Duration::ZERO, mem::take(&mut jobs), out).unwrap().is_some() {}
        done
    }

    /// Resolves a backlog with few reads, of at most half as much again as these blocks have.
    fn drain(&self, jobs: Vec<ResolveWork>, block_bytes: u64) -> Done {
        let (count, before) = (jobs.len(), self.disk.reads());
        let done = self.resolve(jobs);
        let (reads, bytes) = (self.disk.reads() - before, done.last().unwrap().1);
        assert_eq!(done.len(), count);
        assert!(bytes <= block_bytes * 3 / 2 + (1 << 20), "{bytes} bytes, of {block_bytes}");
        assert!(reads <= MEMBERS * EACH / 4, "{reads} reads");
        done
    }
}

fn repeats(call: usize, batch: &Batch) -> ResolveWork {
    ResolveWork::Repeats(Unresolved {
        call: CallId(call as u64),
        batch: codec::encode(batch).into(),
        first: Place { height: Height(2 * ROUNDS), index: 0 },
        effects: vec![Effect::Duplicate; batch.requests.len()],
        weight: 1,
        orderings: 1,
        earlier: Vec::new(),
        known: Vec::new(),
        barred: Vec::new(),
        interest: Default::default(),
    })
}

fn all_repeats(batches: &[Batch]) -> Vec<ResolveWork> {
    batches.iter().enumerate().map(|(call, batch)| repeats(call, batch)).collect()
}

/// The answer of a payer's nth offer, or with a `lag` of one that of its acceptance.
fn settled(payer: u64, nth: u64, lag: u64) -> Answer {
    let (height, index) = (2 * (nth / OFFERS) + 1 + lag, (payer - 1) * OFFERS + nth % OFFERS);
    Answer::Final(Outcome::Settled, Place { height: Height(height), index: index as u32 })
}

fn answers_to_offers(batch: &Batch) -> Vec<Answer> {
    batch.requests.iter().map(|it| settled(batch.client.member.0, it.seq.0 - 1, 0)).collect()
}

fn replies(done: Done) -> impl Iterator<Item = (usize, Vec<Answer>)> {
    done.into_iter().map(|(work, _)| match work {
        Work::Reply(Reply::Answered(call, answers)) => (call.0 as usize, answers),
        _ => panic!("it was not answered"),
    })
}

fn submissions(done: Done) -> impl Iterator<Item = Submission> {
    done.into_iter().map(|(work, _)| match work {
        Work::Replica(Event::Submit(submission)) => submission,
        _ => panic!("it was not submitted"),
    })
}

#[test]
fn shuffled_repeats_read_each_block_once_and_nothing_more_after_their_ordering() {
    let gateway = Gateway::new();
    for size in [4, 256] {
        let batches = Gateway::backlog(size, |payer, nth| (payer, offer(payer, nth)));
        let jobs = batches.iter().enumerate().map(|(call, it)| gateway.search(call, it)).collect();
        for submission in submissions(gateway.drain(jobs, gateway.bytes[0])) {
            let sent: Batch = codec::decode(submission.bytes()).unwrap();
            assert!(sent.annex.repeats.iter().copied().eq(0..size as u16));
            let effects = vec![Effect::Duplicate; size];
            let answers =
                Option::from_iter(answers_to(Place::default(), &effects, &submission.known));
            assert_eq!(answers, Some(answers_to_offers(&sent)));
        }
    }
}

#[test]
fn conflicts_cost_no_more_than_plain_repeats() {
    let gateway = Gateway::new();
    let batches = Gateway::backlog(256, |payer, nth| {
        let other = Operation::Transfer(transfer(payer, next(payer))).with_id(id(nth));
        (payer, Request { seq: Seq(0), operation: other })
    });
    for (_, answers) in replies(gateway.drain(all_repeats(&batches), gateway.bytes[0])) {
        assert_eq!(answers, [Answer::Conflict; 256]);
    }
}

#[test]
fn shuffled_repeats_by_number_read_each_batch_once() {
    let gateway = Gateway::new();
    let batches = Gateway::backlog(256, |payer, nth| {
        let Request { seq, operation } = offer(payer, nth);
        (payer, Request { seq, operation: operation.without_id().clone() })
    });
    for (call, answers) in replies(gateway.drain(all_repeats(&batches), gateway.bytes[0])) {
        assert_eq!(answers, answers_to_offers(&batches[call]));
    }
}

#[test]
fn late_answers_read_only_the_blocks_of_the_ends() {
    let gateway = Gateway::new();
    let batches = Gateway::backlog(64, |payer, nth| {
        (next(payer), Request { seq: Seq(nth), ..accept(payer, nth) })
    });
    for (call, answers) in replies(gateway.drain(all_repeats(&batches), gateway.bytes[1])) {
        let first = |it: &Request| settled(it.operation.answer().unwrap().0.0, it.seq.0, 1);
        assert_eq!(answers, Vec::from_iter(batches[call].requests.iter().map(first)));
    }
}

#[test]
fn shuffled_recalls_and_returns_read_each_block_once() {
    let (gateway, reason) = (Gateway::new(), "AC04".parse::<Reason>().unwrap());
    let request = |operation: Operation, nth| Request {
        seq: Seq(0),
        operation: operation.with_id(id(EACH + nth)),
    };
    let recalls = Gateway::backlog(256, |payer, nth| {
        let (to, kind) = (MemberId(next(payer)), NoticeKind::Recall);
        let notice =
            Notice { to, payer: MemberId(payer), payment_id: id(nth), kind, reason: Some(reason) };
        (payer, request(Operation::Notify(notice.into()), nth))
    });
    let returns = Gateway::backlog(256, |payer, nth| {
        let (transfer, of) =
            (transfer(next(payer), payer), ReturnOf { payment_id: id(nth), reason });
        (next(payer), request(Return { transfer, payer: MemberId(payer), of }.into(), nth))
    });
    for (batches, block_bytes) in [recalls, returns].iter().zip(gateway.bytes) {
        let jobs = batches.iter().enumerate().map(|(call, it)| gateway.search(call, it)).collect();
        for submission in submissions(gateway.drain(jobs, block_bytes)) {
            let Batch { annex, .. } = codec::decode(submission.bytes()).unwrap();
            let is_found =
                |it: &&_| matches!(it, Evidence::Found(Original { amount: Amount(1), .. }));
            assert_eq!(annex.originals.values().filter(is_found).count(), 256);
        }
    }
}

/// As after the loss of their gateway, each member repeats one offer of the same block.
#[test]
fn members_that_come_together_share_the_reads_of_a_block() {
    let gateway = Gateway::new();
    let batches = Vec::from_iter((1..=MEMBERS).map(|it| batch(it, [offer(it, EACH - 1)])));
    let done = gateway.resolve(all_repeats(&batches));
    assert_eq!(done[0].1, done[batches.len() - 1].1, "the first member's read answers all");
    replies(done).for_each(|(call, it)| assert_eq!(it, answers_to_offers(&batches[call])));
}

/// The backlog never needs the newest block, so no read of its own answers the two.
#[test]
fn a_backlog_delays_neither_its_members_next_repeat_nor_another_members() {
    let gateway = Gateway::new();
    let old = |payer, nth| (payer, offer(payer, nth % (EACH - OFFERS)));
    let mut batches = Gateway::backlog(256, old);
    batches.retain(|it| it.client.member == MemberId(1));
    let (mut resolver, mut jobs) = (Resolver::new(gateway.history.reader()), all_repeats(&batches));
    for _ in 0..2 {
        assert!(resolver.run(Duration::ZERO, mem::take(&mut jobs), &mut |_| {}).unwrap().is_some());
    }
    for (member, nth) in [(1, EACH - 1), (2, EACH - 1)] {
        let (before, mut reply) = (gateway.disk.bytes_read(), None);
        jobs.push(repeats(1000, &batch(member, [offer(member, nth)])));
        while reply.is_none() {
            let out = &mut |work| {
                if let Work::Reply(Reply::Answered(CallId(1000), answers)) = work {
                    reply = Some((answers, gateway.disk.bytes_read() - before));
                }
            };
            assert!(resolver.run(Duration::ZERO, mem::take(&mut jobs), out).unwrap().is_some());
        }
        let (answers, bytes) = reply.unwrap();
        assert_eq!(answers, [settled(member, nth, 0)]);
        assert!(bytes <= 512 << 10, "{bytes}");
    }
}

/// A repeat by id and one by number, a late answer and a recall, each alone.
fn lone_lookups(gateway: &Gateway, nth: u64) -> [u64; 4] {
    let Request { seq, operation } = offer(3, nth);
    let numbered = Request { seq, operation: operation.without_id().clone() };
    let answered = |sent: Batch, answer| {
        let done = gateway.resolve(vec![repeats(0, &sent)]);
        let bytes = done[0].1;
        assert_eq!(replies(done).next(), Some((0, vec![answer])));
        bytes
    };
    let (to, payer, kind) = (MemberId(4), MemberId(3), NoticeKind::Recall);
    let recall =
        Operation::Notify(Notice { to, payer, payment_id: id(nth), kind, reason: None }.into());
    let recall = batch(3, [Request { seq: Seq(0), operation: recall.with_id(id(EACH)) }]);
    let recalled = gateway.resolve(vec![gateway.search(0, &recall)]);
    let bytes = recalled[0].1;
    let sent: Batch = codec::decode(submissions(recalled).next().unwrap().bytes()).unwrap();
    assert!(matches!(sent.annex.originals[&0], Evidence::Found(_)));
    [
        answered(batch(3, [offer(3, nth)]), settled(3, nth, 0)),
        answered(batch(3, [numbered]), settled(3, nth, 0)),
        answered(batch(4, [accept(3, nth)]), settled(3, nth, 1)),
        bytes,
    ]
}

#[test]
fn a_lone_lookup_reads_a_few_pages_of_a_heavy_block() {
    let gateway = Gateway::new();
    for nth in (0..EACH).step_by(37).chain([EACH - 1]) {
        let bytes = lone_lookups(&gateway, nth);
        assert!(bytes.iter().all(|it| *it <= 48 << 10), "{nth}: {bytes:?}");
    }
}

/// The indexes of release 0.4.0 end without the places of any directories.
#[test]
fn a_block_whose_directory_is_not_found_is_read_whole() {
    let gateway = Gateway::new();
    for name in gateway.disk.list().unwrap().into_iter().filter(|it| it.ends_with(".index")) {
        if gateway.disk.open(&name.replace(".index", ".blocks")).is_ok() {
            let bits = 8 * gateway.disk.open(&name).unwrap().size().unwrap();
            (0..10).for_each(|nth| gateway.disk.flip_bit(&name, bits - 64 * (nth + 1)));
        }
    }
    assert!(lone_lookups(&gateway, 100)[0] > gateway.bytes[0] / ROUNDS * 9 / 10);
}

#[test]
fn a_damaged_page_of_a_heavy_block_gives_no_answer() {
    let gateway = Gateway::new();
    let names = gateway.disk.list().unwrap();
    gateway.disk.flip_bit(names.iter().find(|it| it.ends_with(".blocks")).unwrap(), 8 * 1500);
    let done = gateway.resolve(vec![repeats(0, &batch(1, [offer(1, 0), offer(1, OFFERS)]))]);
    assert_eq!(replies(done).next().unwrap().1, [Answer::HistoryMissing, settled(1, OFFERS, 0)]);
}

/// Member 1 has named one payment in many blocks, and member 5 answers it 40,000 times. It was not paid to that member,
/// so every answer needs every block. Those are tiny, so it is the lookups that must end a turn.
#[test]
fn a_turn_ends_by_the_lookups_that_it_serves_as_well_as_by_what_it_reads() {
    let (mut gateway, mut ledger) = (Gateway::new(), ledger());
    gateway.history = History::open(SimDisk::new(), HistoryOptions::default()).unwrap();
    let (to, payer, kind) = (MemberId(2), MemberId(1), NoticeKind::Inquiry);
    let notice =
        Operation::Notify(Notice { to, payer, payment_id: id(0), kind, reason: None }.into());
    let original = Evidence::Found(Original { amount: Amount(1), date: Timestamp(1_000_000) });
    for height in 1..=8 {
        let mut sent =
            batch(1, [Request { seq: Seq(0), operation: notice.clone().with_id(id(height)) }]);
        sent.annex.originals.insert(0, original);
        let sent = if height == 1 { batch(1, [offer(1, 0)]) } else { sent };
        let executed = ledger.execute(&[block_of(2, height, [sent])]).remove(0);
        assert_eq!(executed.effects, [Effect::Recorded(Outcome::Settled)]);
        gateway.history.append(&FinalBlock { executed, certificate: None }).unwrap();
    }
    let mut jobs = all_repeats(&vec![batch(5, vec![accept(1, 0); 1000]); 40]);
    let (mut resolver, mut turns) = (Resolver::new(gateway.history.reader()), 0);
    while resolver.run(Duration::ZERO, mem::take(&mut jobs), &mut |_| {}).unwrap().is_some() {
        turns += 1;
    }
    assert!(turns >= 40_000 * 8 / 6000, "{turns}");
}

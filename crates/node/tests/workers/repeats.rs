//! What it costs to answer repeats, counted in bytes read from the history.

use std::{mem, sync::Arc, time::Duration};

use kestrel_node::{Resolver, Work, Worker};
use kestrel_replica::{CallId, Event, Listener, Reply, Retry, Submission, Unresolved};
use kestrel_store::{History, HistoryOptions, SimDisk};
use kestrel_types::*;

use crate::rig::{block_of, genesis};

const BLOCKS: u64 = 64;
/// The requests that the retrying client has in each block.
const OWN: u64 = 16;
/// What the others have there, in full batches. That makes a block of some 200 KB.
const OTHERS_BATCHES: u64 = 24;
const FULL: u64 = BATCH_REQUESTS_MAX as u64;

fn batch(client: u64, seqs: impl IntoIterator<Item = u64>) -> Batch {
    let request = |seq: u64| {
        let (from, to) = (AccountId(seq % 8 + 1), AccountId((seq + 3) % 8 + 1));
        Request {
            seq: Seq(seq),
            operation: Operation::Transfer(Transfer::new(from, to, Amount(1))),
        }
    };
    let client = ClientId { member: MemberId(1), number: client };
    Batch {
        client,
        key: KeyId(0),
        timeline: TimelineId::FIRST,
        requests: seqs.into_iter().map(request).collect(),
        annex: Default::default(),
    }
}

/// Large blocks as an overload leaves them. Client 0 has a small batch first in each.
fn overloaded(disk: &SimDisk) -> History<SimDisk> {
    let options = HistoryOptions { segment_bytes_max: 4 << 20, ..HistoryOptions::default() };
    let (mut history, mut ledger) = (History::open(disk.clone(), options).unwrap(), genesis());
    for nth in 0..BLOCKS {
        let others = (1..=OTHERS_BATCHES).map(|client| batch(client, nth * FULL..(nth + 1) * FULL));
        let batches = [batch(0, nth * OWN..(nth + 1) * OWN)].into_iter().chain(others);
        let executed: Arc<Executed> = ledger.execute(&[block_of(2, nth + 1, batches)]).remove(0);
        history.append(&FinalBlock { executed, certificate: None }).unwrap();
    }
    history
}

fn repeat(call: u64, batch: &Batch) -> Unresolved {
    Unresolved {
        call: CallId(call),
        batch: codec::encode(batch).into(),
        first: Place { height: Height(BLOCKS), index: 0 },
        effects: vec![Effect::Duplicate; batch.requests.len()],
        weight: 1,
        orderings: 1,
        earlier: Vec::new(),
        known: Vec::new(),
        barred: Vec::new(),
        interest: Default::default(),
    }
}

/// Each reply, with how much had been read from the disk since the jobs arrived.
fn resolve(
    history: &History<SimDisk>,
    disk: &SimDisk,
    mut jobs: Vec<Unresolved>,
) -> Vec<(CallId, Vec<Answer>, u64)> {
    let (mut resolver, before) = (Resolver::new(history.reader()), disk.bytes_read());
    let mut replies = Vec::new();
    let out = &mut |work| {
        if let Work::Reply(Reply::Answered(call, answers)) = work {
            replies.push((call, answers, disk.bytes_read() - before));
        }
    };
    while resolver
        .run(Duration::ZERO, mem::take(&mut jobs).into_iter().map(Into::into).collect(), out)
        .unwrap()
        .is_some()
    {}
    replies
}

/// A client that changes gateway merges its small batches, so one retry spans many blocks. If each
/// block has to be read whole, the retry outlasts the client's timeout and is sent again for ever.
#[test]
fn a_repeat_reads_little_however_large_its_block() {
    let disk = SimDisk::new();
    let history = overloaded(&disk);
    let merged = batch(0, 0..BLOCKS * OWN);
    let (_, answers, bytes) = resolve(&history, &disk, vec![repeat(1, &merged)]).remove(0);
    for (seq, answer) in (0..).zip(&answers) {
        let first = Place { height: Height(seq / OWN + 1), index: (seq % OWN) as u32 };
        assert!(matches!(answer, Answer::Final(_, place) if *place == first), "{seq}: {answer:?}");
    }
    // 2 KiB for each first batch, index included. A block is a hundred times that.
    assert!(bytes <= BLOCKS * 2048, "{} bytes for each repeat", bytes / (BLOCKS * OWN));
}

/// The worst that a member can ask for: one number from each of many full batches, again and again.
#[test]
fn scattered_repeats_delay_another_member_by_one_turn() {
    let disk = SimDisk::new();
    let history = overloaded(&disk);
    let scattered = batch(1, (0..FULL).map(|nth| nth * 29 % BLOCKS * FULL + nth));
    let mut honest = batch(0, [0]);
    honest.client.member = MemberId(2);
    let jobs = (1..=4).map(|call| repeat(call, &scattered)).chain([repeat(0, &honest)]);
    let replies = resolve(&history, &disk, jobs.collect());
    // A turn is 256 KiB, and the lookup before it and the one that ends it a batch each at most.
    assert!(matches!(replies[0], (CallId(0), _, ..400_000)), "{:?}", (replies[0].0, replies[0].2));
    assert_eq!(replies.len(), 5);
}

/// A lookup that finds nothing reads every block that mentions its id.
#[test]
fn a_search_through_many_blocks_takes_many_turns_and_ends() {
    let (disk, id) = (SimDisk::new(), PaymentId([1; 16]));
    let mut history = History::open(disk.clone(), HistoryOptions::default()).unwrap();
    let mut ledger = genesis();
    for nth in 0..BLOCKS {
        let mut own = batch(0, [nth + 1]);
        own.requests[0].operation = own.requests[0].operation.clone().with_id(id);
        let others = (1..=OTHERS_BATCHES).map(|client| batch(client, nth * FULL..(nth + 1) * FULL));
        let block = block_of(2, nth + 1, [own].into_iter().chain(others));
        let mut executed = ledger.execute(&[block]).remove(0);
        // Each block then mentions the id, as it would with a return of that payment.
        Arc::make_mut(&mut executed).effects[0] =
            Effect::Recorded(Outcome::Refused(Refusal::UnknownPayee));
        history.append(&FinalBlock { executed, certificate: None }).unwrap();
    }
    let (mut hostile, mut honest) = (batch(0, [0]), batch(0, [0]));
    hostile.requests[0].operation = Operation::Accept { payer: MemberId(1), id };
    honest.client.member = MemberId(2);
    let replies = resolve(&history, &disk, vec![repeat(1, &hostile), repeat(0, &honest)]);
    assert!(matches!(replies[0], (CallId(0), _, ..1_000_000)), "{replies:?}");
    let (_, answers, bytes) = &replies[1];
    assert_eq!(answers[..], [Answer::NoOffer]);
    assert!(*bytes > 5_000_000, "{bytes}");
}

/// The caller goes while its batches wait, one of them half done.
#[test]
fn nothing_more_is_read_for_batches_whose_caller_has_gone() {
    let disk = SimDisk::new();
    let history = overloaded(&disk);
    let scattered = batch(1, (0..FULL).map(|nth| nth * 29 % BLOCKS * FULL + nth));
    let (mut resolver, listener) = (Resolver::new(history.reader()), Listener::default());
    let job = |call| Unresolved { interest: listener.interest(), ..repeat(call, &scattered) };
    let (jobs, mut done) = (Vec::from_iter((0..100).map(job)), Vec::new());
    assert!(
        resolver
            .run(Duration::ZERO, Vec::into_iter(jobs).map(Unresolved::into).collect(), &mut |_| {})
            .unwrap()
            .is_some()
    );

    drop(listener);
    let before = disk.bytes_read();
    assert_eq!(resolver.run(Duration::ZERO, vec![], &mut |work| done.push(work)).unwrap(), None);
    assert_eq!(disk.bytes_read(), before);
    let count = |is_it: fn(&&Work) -> bool| done.iter().filter(is_it).count();
    assert_eq!(count(|it| matches!(it, Work::Reply(Reply::Retry(_, Retry::Abandoned)))), 100);
    assert_eq!(count(|it| matches!(it, Work::Replica(Event::Resolved(_)))), 100);
}

#[test]
fn a_gateway_that_is_loading_its_filters_sends_a_backlog_of_ids_elsewhere() {
    let with_ids = |nth: u64| {
        let mut batch = batch(0, [0; FULL as usize]);
        for (at, request) in batch.requests.iter_mut().enumerate() {
            request.operation =
                request.operation.clone().with_id(PaymentId::from_name(&format!("{nth} {at}")));
        }
        batch
    };
    let (disk, options) =
        (SimDisk::new(), HistoryOptions { segment_blocks_max: 4, ..Default::default() });
    let (mut history, mut ledger) = (History::open(disk.clone(), options).unwrap(), genesis());
    for nth in 1..=BLOCKS {
        let executed = ledger.execute(&[block_of(2, nth, [with_ids(nth)])]).remove(0);
        history.append(&FinalBlock { executed, certificate: None }).unwrap();
    }
    history.sync().unwrap();

    let count_taken = |history: &History<SimDisk>| {
        let search = |nth| match kestrel_node::submit(
            &history.reader(),
            Submission::new(CallId(nth), &with_ids(nth)),
        ) {
            Work::Resolve(job) => job,
            _ => panic!("used ids were ruled out"),
        };
        let (mut resolver, mut jobs) =
            (Resolver::new(history.reader()), Vec::from_iter((1..=20).map(search)));
        let (mut taken, mut refused) = (0, 0);
        let out = &mut |work| match work {
            Work::Replica(Event::Submit(_)) => taken += 1,
            Work::Reply(Reply::Retry(_, Retry::HistoryMissing)) => refused += 1,
            _ => {}
        };
        while resolver.run(Duration::ZERO, mem::take(&mut jobs), out).unwrap().is_some() {}
        assert_eq!(taken + refused, 20);
        taken
    };
    let mut history = History::open(disk, options).unwrap();
    assert!((1..5).contains(&count_taken(&history)));
    while history.tend_ids() {}
    assert_eq!(count_taken(&history), 20);
}

#[test]
fn a_return_that_is_ordered_again_keeps_its_members_weight() {
    let history = History::open(SimDisk::new(), HistoryOptions::default()).unwrap();
    let of = ReturnOf { payment_id: PaymentId([1; 16]), reason: "AC04".parse().unwrap() };
    let transfer = Transfer::new(AccountId(1), AccountId(2), Amount(1));
    let mut sent = batch(0, [0]);
    sent.requests[0].operation =
        Operation::from(Return { transfer, payer: MemberId(2), of }).with_id(PaymentId([2; 16]));
    let job = Unresolved {
        effects: vec![Effect::HeldBack(PaymentStage::Unknown)],
        weight: 7,
        ..repeat(1, &sent)
    };
    let mut again = Vec::new();
    let out = &mut |work| {
        if let Work::Replica(Event::Submit(submission)) = work {
            again.push(format!("{submission:?}"));
        }
    };
    Resolver::new(history.reader()).run(Duration::ZERO, vec![job.into()], out).unwrap();
    assert!(matches!(&again[..], [one] if one.contains("weight: 7")), "{again:?}");
}

/// What the resolver replies at once from an empty history. `None` means that it has the batch ordered again.
fn reply_to(job: Unresolved) -> Option<Vec<Answer>> {
    let disk = SimDisk::new();
    let history = History::open(disk.clone(), HistoryOptions::default()).unwrap();
    resolve(&history, &disk, vec![job]).pop().map(|(_, answers, _)| answers)
}

#[test]
fn a_second_ordering_neither_reverses_a_batch_nor_hides_a_decision() {
    let mut sent = batch(0, 1..=3);
    let of = ReturnOf { payment_id: PaymentId([1; 16]), reason: "AC04".parse().unwrap() };
    let transfer = Transfer::new(AccountId(1), AccountId(2), Amount(1));
    let back = Operation::Return(Return { transfer, payer: MemberId(2), of }.into());
    sent.requests[2].operation = back.with_id(PaymentId([2; 16]));
    let (settled, held_back) =
        (Effect::Recorded(Outcome::Settled), Effect::HeldBack(PaymentStage::Unknown));
    let ordered = |effects: [Effect; 3], earlier| {
        reply_to(Unresolved { effects: effects.into(), earlier, ..repeat(0, &sent) })
    };
    assert_eq!(ordered([settled, settled, held_back], Vec::new()), None);
    let first = ordered([Effect::Mistimed, settled, held_back], Vec::new()).unwrap();
    assert!(matches!(first[..], [Answer::Mistimed, Answer::Final(..), Answer::OverBound]));
    let second = ordered([Effect::KeyRevoked; 3], first.clone()).unwrap();
    assert_eq!(second, [Answer::KeyRevoked, first[1], Answer::KeyRevoked]);
}

#[test]
fn an_answer_that_finds_no_offer_is_never_final() {
    let mut sent = batch(0, [0]);
    sent.requests[0].operation = Operation::Accept { payer: MemberId(2), id: PaymentId([1; 16]) };
    assert_eq!(reply_to(repeat(0, &sent)), Some(vec![Answer::NoOffer]));
}

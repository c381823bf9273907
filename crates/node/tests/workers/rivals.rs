//! A gateway's search for an instruction that was sent under another id.

use std::{mem, sync::Arc, time::Duration};

use kestrel_node::{ArchiveWork, ResolveWork, Resolver, Work, Worker};
use kestrel_replica::{CallId, Event, Submission};
use kestrel_store::{
    History, HistoryOptions, SimDisk,
    history::{NotBefore, Readings, Rival},
};
use kestrel_types::*;

use crate::rig::{block_of, genesis};

const BLOCKS: u64 = 64;

fn batch(member: u64, number: u64, operations: impl IntoIterator<Item = Operation>) -> Batch {
    let request = |operation| Request { seq: Seq(0), operation };
    Batch {
        client: ClientId { member: MemberId(member), number },
        key: KeyId(0),
        timeline: TimelineId::FIRST,
        requests: operations.into_iter().map(request).collect(),
        annex: Default::default(),
    }
}

fn transfer() -> Operation {
    Operation::Transfer(Transfer::new(AccountId(1), AccountId(2), Amount(1)))
}

fn by_hash(text: &str) -> Batch {
    batch(1, 0, [transfer().with_id(PaymentId::from_name(text))])
}

/// Each block has 256 payments of a connector of 0.4.0, under the texts `HEIGHT-NTH`. It has been opened again since.
fn history_of_texts(disk: &SimDisk) -> History<SimDisk> {
    let options = HistoryOptions { segment_bytes_max: 256 << 10, ..HistoryOptions::default() };
    let (mut history, mut ledger) = (History::open(disk.clone(), options).unwrap(), genesis());
    for height in 1..=BLOCKS {
        let message = |nth| {
            let text = format!("{height}-{nth}");
            let details = format!(r#"{{"$iso20022":1,"PmtId":{{"TxId":"{text}"}}}}"#);
            let details = Details::new(details.into_bytes()).unwrap();
            transfer().with_details(details).with_id(Subject::Payment.message_id(&text))
        };
        let block = block_of(2, height, [batch(1, UNCLAIMING_CLIENT, (0..256).map(message))]);
        let executed: Arc<Executed> = ledger.execute(&[block]).remove(0);
        assert!(matches!(executed.effects[0], Effect::Recorded(_)));
        history.append(&FinalBlock { executed, certificate: None }).unwrap();
    }
    history.sync().unwrap();
    let mut history = History::open(disk.clone(), options).unwrap();
    while history.tend_ids() {}
    history
}

/// The calls in the order in which they reach the replica, each with whether it is barred and the turns until then.
fn search(
    history: &History<SimDisk>,
    resolver: &mut Resolver<SimDisk>,
    batches: &[Batch],
) -> Vec<(u64, bool, usize)> {
    let (mut jobs, mut ordered, mut turns) = (Vec::new(), Vec::new(), 0);
    let mut take = |work, turns, jobs: &mut Vec<_>| match work {
        Work::Archive(ArchiveWork::Search(search)) => jobs.push(ResolveWork::Ids(search)),
        Work::Resolve(job) => jobs.push(job),
        Work::Replica(Event::Submit(it)) => ordered.push((it.call().0, it.barred == [0], turns)),
        work => assert!(matches!(work, Work::Replica(Event::Resolving))),
    };
    for (call, batch) in (0..).zip(batches) {
        let submission = Submission::new(CallId(call), batch);
        take(kestrel_node::submit(&history.reader(), submission), 0, &mut jobs);
    }
    let mut is_due = false;
    while is_due || !jobs.is_empty() {
        turns += 1;
        let due = mem::take(&mut jobs);
        let out = &mut |work| take(work, turns, &mut jobs);
        is_due = resolver.run(Duration::ZERO, due, out).unwrap().is_some();
    }
    ordered
}

#[test]
fn the_history_is_read_once_and_holds_up_neither_a_uuid_nor_another_member() {
    let disk = SimDisk::new();
    let history = history_of_texts(&disk);
    let resolver = &mut Resolver::new(history.reader());
    let uuid = batch(1, 0, [transfer().with_id(PaymentId::from_random([7; 16]))]);
    let others = Batch { client: ClientId { member: MemberId(2), number: 0 }, ..by_hash("1-0") };
    let ordered = search(&history, resolver, &[by_hash("1-0"), others.clone(), uuid]);
    assert!(matches!(ordered[..], [(2, false, 0), (1, false, _), (0, true, 4..)]), "{ordered:?}");

    let before = disk.bytes_read();
    let ordered = search(&history, resolver, &[by_hash("new"), others]);
    assert_eq!(ordered, [(1, false, 0), (0, false, 2)]);
    assert_eq!(disk.bytes_read(), before);
    assert_eq!(search(&history, resolver, &[by_hash("64-255")]), [(0, true, 2)]);
}

#[test]
fn a_hash_is_refused_if_its_rival_may_be_among_the_marks_that_had_no_room() {
    let history = history_of_texts(&SimDisk::new());
    let (reader, readings) = (history.reader(), &mut Readings::with_room_for(1024));
    for (text, since, expected) in [
        ("new", 0, Rival::TooMany),
        ("1-0", 0, Rival::TooMany),
        ("new", BLOCKS - 1, Rival::None),
        ("64-0", BLOCKS - 1, Rival::Found),
    ] {
        let batch = by_hash(text);
        let it = Unclaimed::of(batch.client, &batch.requests[0]).unwrap();
        let not_before =
            NotBefore { since: Height(since), time: Timestamp(0), original: Timestamp(0) };
        let mut turn =
            || reader.finder().find_rival((&reader, readings), &it, not_before, 0).unwrap();
        assert_eq!(
            (0..2 * BLOCKS).map(|_| turn()).find(|it| *it != Rival::Pending),
            Some(expected)
        );
    }
}

#[test]
fn a_row_of_an_earlier_release_is_not_refused_for_lack_of_room() {
    let history = history_of_texts(&SimDisk::new());
    let (reader, readings) = (history.reader(), &mut Readings::with_room_for(1024));
    let batch = batch(1, UNCLAIMING_CLIENT, [transfer().with_id(PaymentId::from_name("row"))]);
    let it = Unclaimed::of(batch.client, &batch.requests[0]).unwrap();
    let not_before = NotBefore { since: Height(0), time: Timestamp(0), original: Timestamp(0) };
    let mut turn = || reader.finder().find_rival((&reader, readings), &it, not_before, 0).unwrap();
    assert_eq!((0..2 * BLOCKS).map(|_| turn()).find(|it| *it != Rival::Pending), Some(Rival::None));
}

#[test]
fn a_gateway_with_a_gap_takes_a_hash_only_if_its_since_is_above_that() {
    let whole = history_of_texts(&SimDisk::new()).reader();
    let mut history = History::open(SimDisk::new(), HistoryOptions::default()).unwrap();
    history.skip_to(whole.header(Height(BLOCKS)).unwrap());
    let (reader, batch) = (history.reader(), by_hash("1-0"));
    let it = Unclaimed::of(batch.client, &batch.requests[0]).unwrap();
    for (since, is_clear) in [(0, false), (BLOCKS - 1, false), (BLOCKS, true)] {
        let not_before =
            NotBefore { since: Height(since), time: Timestamp(0), original: Timestamp(0) };
        assert_eq!(reader.has_no_old_files(MemberId(1), not_before), is_clear);
        let readings = &mut Readings::default();
        let rival = reader.finder().find_rival((&reader, readings), &it, not_before, usize::MAX);
        assert_eq!(rival.ok(), is_clear.then_some(Rival::None));
    }
}

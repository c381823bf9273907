//! What new payment ids cost an old ledger's gateway, counted in reads and in the batches that a slow one holds up.

use std::{mem, ops::Range, time::Duration};

use kestrel_node::{IdSearch, Prober, ResolveWork, Resolver, Work, Worker};
use kestrel_replica::{CallId, Event, NamedSince, Submission};
use kestrel_store::{Disk, History, HistoryOptions, SimDisk};
use kestrel_types::*;

use crate::rig::{block_of, genesis};

type Searches = Vec<<Prober<SimDisk> as Worker>::Job>;

/// The ids below this number are used.
const USED: u64 = 4000;

fn batch(member: u64, ids: Range<u64>) -> Batch {
    let transfer = Operation::Transfer(Transfer::new(AccountId(1), AccountId(2), Amount(0)));
    let request = |nth: u64| Request {
        seq: Seq(0),
        operation: transfer.clone().with_id(PaymentId::from_name(&nth.to_string())),
    };
    Batch {
        client: ClientId { member: MemberId(member), number: 0 },
        key: KeyId(0),
        timeline: TimelineId::FIRST,
        requests: ids.map(request).collect(),
        annex: Default::default(),
    }
}

/// A gateway with no room for filters, so that every id needs its page.
struct Gateway {
    disk: SimDisk,
    history: History<SimDisk>,
    prober: Prober<SimDisk>,
    now: Duration,
    /// The calls that have gone on to be ordered, each with its repeats.
    submitted: Vec<(u64, Vec<u16>)>,
    left_to_resolver: Vec<ResolveWork>,
}

impl Gateway {
    fn new() -> Self {
        let options = HistoryOptions {
            segment_blocks_max: 4,
            id_slice_entries: 400,
            id_filter_bytes_max: 0,
            ..Default::default()
        };
        let (disk, mut ledger) = (SimDisk::new(), genesis());
        let mut history = History::open(disk.clone(), options).unwrap();
        for nth in 0..USED / 100 {
            let block = block_of(2, nth + 1, [batch(1, 100 * nth..100 * (nth + 1))]);
            let executed = ledger.execute(&[block]).remove(0);
            history.append(&FinalBlock { executed, certificate: None }).unwrap();
            while history.tend_ids() {}
        }
        let (prober, (now, submitted, left_to_resolver)) =
            (Prober::new(history.reader()), Default::default());
        Self { disk, history, prober, now, submitted, left_to_resolver }
    }

    fn files(&self) -> Vec<String> {
        self.disk.list().unwrap().into_iter().filter(|it| it.starts_with("history-ids-")).collect()
    }

    fn delay(&self, files: &[String], is_slow: bool) {
        files.iter().for_each(|name| self.disk.delay_reads_of(name, is_slow));
    }

    fn search(&self, call: u64, batch: &Batch) -> Box<IdSearch> {
        match kestrel_node::submit(&self.history.reader(), Submission::new(CallId(call), batch)) {
            Work::Resolve(ResolveWork::Ids(search)) => search,
            _ => panic!("memory alone has ruled the ids out"),
        }
    }

    fn take(&mut self, work: Work) {
        match work {
            Work::Replica(Event::Submit(it)) => {
                let batch: Batch = codec::decode(it.bytes()).unwrap();
                self.submitted.push((it.call().0, batch.annex.repeats.to_vec()));
            }
            Work::Resolve(job) => self.left_to_resolver.push(job),
            _ => {}
        }
    }

    /// Runs the prober until it is idle, or for this long.
    fn probe(&mut self, mut jobs: Searches, time: Duration) {
        let (end, mut done) = (self.now + time, Vec::new());
        while let Some(due) =
            self.prober.run(self.now, mem::take(&mut jobs), &mut |it| done.push(it)).unwrap()
            && due < end
        {
            self.now = self.now.max(due);
        }
        self.now = end;
        done.into_iter().for_each(|work| self.take(work));
    }

    fn resolve(&mut self) {
        let (mut resolver, mut done) = (Resolver::new(self.history.reader()), Vec::new());
        let mut jobs = mem::take(&mut self.left_to_resolver);
        while resolver
            .run(self.now, mem::take(&mut jobs), &mut |it| done.push(it))
            .unwrap()
            .is_some()
        {}
        done.into_iter().for_each(|work| self.take(work));
    }
}

const MOMENT: Duration = Duration::from_millis(10);

#[test]
fn the_reads_of_new_ids_overlap_and_each_is_made_once() {
    let mut gateway = Gateway::new();
    gateway.delay(&gateway.files(), true);
    let before = (gateway.disk.reads(), gateway.disk.prefetches());
    let ids = |call| USED + 5 * call..USED + 5 * (call + 1);
    let jobs = (0..10).map(|call| gateway.search(call, &batch(1, ids(call)))).collect();
    gateway.probe(jobs, MOMENT);
    assert_eq!((gateway.disk.reads(), gateway.disk.prefetches()), (before.0, before.1 + 50));
    assert_eq!(gateway.submitted, []);

    gateway.delay(&gateway.files(), false);
    gateway.probe(Vec::new(), MOMENT);
    assert_eq!(gateway.submitted, Vec::from_iter((0..10).map(|call| (call, Vec::new()))));
    assert_eq!((gateway.disk.reads(), gateway.disk.prefetches()), (before.0 + 50, before.1 + 50));
}

#[test]
fn a_slow_page_holds_up_only_the_batches_that_need_it() {
    let mut gateway = Gateway::new();
    let slow = &gateway.files()[..1];
    gateway.delay(slow, true);
    let one = |call| gateway.search(call, &batch(1, USED + call..USED + call + 1));
    gateway.probe((0..200).map(one).collect(), MOMENT);
    assert!((170..200).contains(&gateway.submitted.len()), "{}", gateway.submitted.len());
    gateway.delay(slow, false);
    gateway.probe(Vec::new(), MOMENT);
    assert_eq!((gateway.submitted.len(), gateway.left_to_resolver.len()), (200, 0));
}

#[test]
fn a_members_file_of_ids_leaves_room_for_the_others_reads() {
    let mut gateway = Gateway::new();
    gateway.delay(&gateway.files(), true);
    let file = (0..5).map(|nth| gateway.search(nth, &batch(1, USED..USED + 1000))).collect();
    gateway.probe(file, MOMENT);
    let before = gateway.disk.prefetches();
    gateway.probe(vec![gateway.search(9, &batch(0, 0..3))], MOMENT);
    assert_eq!(gateway.disk.prefetches(), before + 3);
    gateway.delay(&gateway.files(), false);
    gateway.probe(Vec::new(), 10 * MOMENT);
    assert_eq!(Vec::from_iter(gateway.submitted.iter().map(|it| it.0)), [9, 0, 1, 2, 3, 4]);
}

#[test]
fn a_used_id_is_found_although_its_page_is_damaged_lost_or_never_arrives() {
    for fault in 0..5 {
        let mut gateway = Gateway::new();
        for name in &gateway.files() {
            match fault {
                0 => {}
                1 => gateway.disk.flip_bit(name, 77),
                2 => gateway.disk.remove(name).unwrap(),
                3 => gateway.disk.fail_reads_of(name, 0..1),
                _ => gateway.disk.delay_reads_of(name, true),
            }
        }
        let mut sent = batch(1, 0..20);
        sent.requests.extend(batch(1, USED - 10..USED + 10).requests);
        gateway.probe(vec![gateway.search(1, &sent)], Duration::from_secs(5));
        assert_eq!(gateway.submitted, [], "fault {fault}");
        gateway.resolve();
        assert_eq!(gateway.submitted, [(1, Vec::from_iter(0..30))], "fault {fault}");
    }
}

/// Block `n` is dated `n` seconds. The time became the height below a floor of 10, or zero before there was a floor.
#[test]
fn a_time_is_compared_with_the_floor_that_a_search_ends_under() {
    for (since, floor, is_new) in [(9, 19, true), (0, 19, true), (9, 20, false), (0, 21, false)] {
        for rises_before_search in [false, true] {
            let mut gateway = Gateway::new();
            let mut submission = Submission::new(CallId(1), &batch(1, USED..USED + 2));
            submission.named_since = Some(NamedSince::Time(Timestamp(20_000_000)));
            submission.since = Some(Height(since));
            gateway.history.note_forgotten_ids();
            gateway.history.raise_floor(Height(if rises_before_search {
                floor
            } else {
                since + 1
            }));
            let work = kestrel_node::submit(&gateway.history.reader(), submission);
            let Work::Resolve(ResolveWork::Ids(search)) = work else {
                panic!("it needs its pages")
            };
            gateway.history.raise_floor(Height(floor));
            gateway.probe(vec![search], MOMENT);
            gateway.resolve();
            assert_eq!(gateway.submitted, [(1, if is_new { vec![] } else { vec![0, 1] })]);
        }
    }
}

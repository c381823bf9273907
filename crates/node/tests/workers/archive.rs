use std::{mem, ops::RangeInclusive, sync::Arc, time::Duration};

use kestrel_node::{ArchiveWork, ArchiveWorker, Resolver, SnapshotWork, Work, Worker};
use kestrel_replica::{
    ArchiveJob, CallId, Endpoint, Envelope, FinalBlocks, Message, Reply, Route, Tick, Unresolved,
};
use kestrel_store::{
    Disk, History, HistoryOptions, HistoryReader, SimDisk,
    history::{StatementQuery, Unavailable},
};
use kestrel_types::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::rig::{Credulous, block, chain, genesis, header};

const TICK: Duration = Duration::from_millis(100);

fn options() -> HistoryOptions {
    HistoryOptions { segment_blocks_max: 2, message_bytes_max: 4000, ..HistoryOptions::default() }
}

fn route(from: usize, to: usize) -> Route {
    let end = |id| Endpoint { replica: ReplicaId(id as u8), incarnation: Incarnation(0) };
    Route { from: end(from), to: end(to), timeline: Default::default(), epoch: Default::default() }
}

pub(crate) struct Archive {
    disk: SimDisk,
    worker: ArchiveWorker<SimDisk>,
    reader: HistoryReader<SimDisk>,
    now: Duration,
}

impl Archive {
    /// One of three replicas, which is final at 99 and holds these blocks.
    pub(crate) fn holding(heights: impl IntoIterator<Item = u64>) -> Self {
        Self::with(options(), heights)
    }

    fn with(options: HistoryOptions, heights: impl IntoIterator<Item = u64>) -> Self {
        Self::above(0, options, heights)
    }

    /// One that has given up all through `floor`.
    fn above(floor: u64, options: HistoryOptions, heights: impl IntoIterator<Item = u64>) -> Self {
        let disk = SimDisk::new();
        let mut history = History::open(disk.clone(), options).unwrap();
        if floor > 0 {
            history.give_up_through(Height(floor)).unwrap();
        }
        heights.into_iter().for_each(|height| history.append(chain(height)).unwrap());
        history.skip_to(header(99));
        Self {
            now: Duration::ZERO,
            disk,
            reader: history.reader(),
            worker: ArchiveWorker::new(history, Arc::new(Credulous), Height(99)),
        }
    }

    fn work(&mut self, mut jobs: Vec<ArchiveWork>) -> Vec<Work> {
        let mut done = Vec::new();
        let out = &mut |work| done.push(work);
        while self.worker.run(self.now, mem::take(&mut jobs), out).unwrap().is_some() {}
        done
    }

    pub(crate) fn send(&mut self, job: ArchiveJob) -> Vec<Envelope> {
        let sent = |work| if let Work::Send(envelope) = work { Some(envelope) } else { None };
        self.work(vec![ArchiveWork::Job(job)]).into_iter().filter_map(sent).collect()
    }

    pub(crate) fn serve(&mut self, after: u64) -> FinalBlocks {
        match self.send(ArchiveJob::Serve(route(0, 1), Height(after), None)).remove(0).message {
            Message::FinalBlocks(blocks) => blocks,
            other => panic!("{other:?}"),
        }
    }

    fn gaps(&self) -> Vec<RangeInclusive<u64>> {
        self.reader.gaps().iter().map(|gap| gap.start().0..=gap.end().0).collect()
    }

    fn assert_whole(&self) {
        (1..=99).for_each(|at| assert_eq!(&self.reader.block(Height(at)).unwrap(), chain(at)));
    }
}

/// Runs three archives for a minute, and counts their messages. `meddle` sees each tick's.
fn run(archives: &mut [Archive; 3], mut meddle: impl FnMut(&mut Vec<Envelope>)) -> usize {
    let (mut flying, mut messages) = (Vec::new(), 0);
    for _ in 0..600 {
        for (id, archive) in archives.iter_mut().enumerate() {
            let peers = (0..3).filter(|peer| *peer != id).map(|peer| route(id, peer)).collect();
            archive.now += TICK;
            flying.extend(archive.send(ArchiveJob::Tick(Tick { now: archive.now, peers })));
        }
        messages += flying.len();
        meddle(&mut flying);
        for Envelope { route, message, .. } in mem::take(&mut flying) {
            let Message::Archive(bytes) = message else { panic!("{message:?}") };
            let job = ArchiveJob::Message(route.reversed(), bytes);
            flying.extend(archives[route.to.replica.index()].send(job));
        }
    }
    messages
}

#[test]
fn gaps_are_filled_through_loss_repeats_and_a_dead_peer() {
    for seed in 0..20 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut archives = [(1..=9).chain(40..=45).collect(), vec![], Vec::from_iter(1..=99)]
            .map(Archive::holding);
        run(&mut archives, |flying| {
            flying.retain(|one| one.route.to.replica != ReplicaId(1) && rng.random_ratio(9, 10));
            flying.extend(flying.first().filter(|_| rng.random()).cloned());
        });
        archives[0].assert_whole();
    }
}

#[test]
fn replicas_with_different_gaps_complete_each_other_and_then_fall_silent() {
    let mut archives = [1..=30, 31..=60, 61..=99].map(Archive::holding);
    run(&mut archives, |_| {});
    archives.iter().for_each(Archive::assert_whole);
    assert_eq!(run(&mut archives, |_| {}), 0);
}

#[test]
fn a_gap_that_nobody_can_fill_does_not_hold_up_the_others() {
    let lacking = |height: &u64| *height != 80;
    let mut archives = [50..=99, 1..=99, 1..=99].map(|held| Archive::holding(held.filter(lacking)));
    run(&mut archives, |_| {});
    assert_eq!(archives[0].gaps(), [80..=80]);
}

#[test]
fn blocks_that_the_chain_does_not_commit_to_are_not_taken() {
    let other = genesis().execute(&Vec::from_iter((1..=60).map(|at| block(3, at)))).remove(59);
    let mut altered = (*chain(60).executed).clone();
    altered.effects[0] = Effect::Duplicate;
    let forged = [other, altered.into()].map(|executed| FinalBlock { executed, certificate: None });
    let mut archives = [(); 3].map(|()| Archive::holding((1..=59).chain(61..=99)));
    for (archive, block) in archives[1..].iter_mut().zip(forged) {
        archive.send(ArchiveJob::Append([block].into()));
    }
    run(&mut archives, |_| {});
    assert_eq!(archives[0].gaps(), [60..=60]);
}

/// An empty archive and two whole ones, which send a block at a time.
fn one_empty() -> [Archive; 3] {
    let options = HistoryOptions { message_bytes_max: 4, ..options() };
    [1..1, 1..100, 1..100].map(|held| Archive::with(options, held))
}

/// Runs them, and returns the last tick at which replica 0 was sent anything.
fn ticks_to_copy(mut meddle: impl FnMut(usize, &mut Vec<Envelope>)) -> usize {
    let (mut archives, mut tick, mut last) = (one_empty(), 0, 0);
    run(&mut archives, |flying| {
        tick += 1;
        meddle(tick, flying);
        last = if flying.iter().any(|one| is_to(0, one)) { tick } else { last };
    });
    archives[0].assert_whole();
    last
}

fn is_to(replica: u8, envelope: &Envelope) -> bool {
    envelope.route.to.replica == ReplicaId(replica)
}

/// A round trip takes two ticks, and a window that doubles in each covers 99 pieces in seven.
#[test]
fn many_pieces_are_fetched_at_once_from_several_peers() {
    let mut asked = [0; 3];
    let ticks = ticks_to_copy(|_, flying| {
        flying.iter().for_each(|one| asked[one.route.to.replica.index()] += 1);
    });
    assert!(ticks <= 14, "{ticks}");
    assert!(asked[2] > 0 && asked[1] > asked[2], "the leader is spared: {asked:?}");
}

/// One at a time, the pieces would take 198 ticks. The limit allows three timeouts of a second.
#[test]
fn a_source_that_dies_or_turns_slow_costs_a_few_timeouts() {
    for (from_tick, delay_ticks) in (1..12).flat_map(|at| [(at, 30), (at, 1000)]) {
        let mut held = Vec::new();
        let ticks = ticks_to_copy(|tick, flying| {
            let late = flying.extract_if(.., |one| tick >= from_tick && is_to(1, one));
            held.extend(late.map(|one| (tick + delay_ticks, one)));
            flying.extend(held.extract_if(.., |(due, _)| *due <= tick).map(|(_, one)| one));
        });
        let late_answers = if delay_ticks == 30 { 30 } else { 0 };
        assert!(ticks <= 14 + 30 + late_answers, "{ticks} from {from_tick} by {delay_ticks}");
    }
}

/// At this rate a full answer takes 8 s, so a minute has room for eight. None comes back.
#[test]
fn requests_of_unknown_size_are_repeated_no_faster_than_a_thin_link_carries_their_answers() {
    let options = HistoryOptions { copy_bytes_per_second: 125, ..options() };
    let (mut worker, mut requests) = (Archive::with(options, []).worker, 0);
    for now in (1..=600).map(|nth| nth * TICK) {
        let tick = ArchiveJob::Tick(Tick { now, peers: vec![route(0, 1), route(0, 2)] });
        let count = &mut |work| requests += usize::from(matches!(work, Work::Send(_)));
        worker.run(now, vec![ArchiveWork::Job(tick)], count).unwrap();
    }
    assert!((2..=8).contains(&requests), "{requests}");
}

#[test]
fn the_time_left_is_told_while_copying_and_the_history_is_durable_once_it_counts_as_whole() {
    let (mut archives, mut told) = (one_empty(), Vec::new());
    let (reader, disk) = (archives[0].reader.clone(), archives[0].disk.clone());
    run(&mut archives, |_| {
        let (progress, missing) = (reader.copy_progress(), reader.extent().missing_blocks);
        told.extend(progress.seconds_left.map(|_| progress.percent));
        if missing == 0 {
            let durable = History::open(disk.durable(), options()).unwrap().reader();
            assert_eq!((durable.newest(), durable.gaps()), (Height(99), vec![]));
        }
    });
    assert!(told.is_sorted() && told.first() < told.last(), "{told:?}");
    assert_eq!((reader.copy_progress().seconds_left, reader.extent().missing_blocks), (None, 0));
}

#[test]
fn between_its_last_copied_block_and_the_sync_a_history_is_not_whole() {
    let mut history = History::open(SimDisk::new(), HistoryOptions::default()).unwrap();
    history.skip_to(header(9));
    let blocks =
        (1..=9).rev().map(|height| kestrel_store::history::StoredBlock::new(chain(height)));
    assert_eq!(history.fill(&Vec::from_iter(blocks)).unwrap(), 9);
    assert_ne!(history.reader().extent().missing_blocks, 0);
    history.finish_filling().unwrap();
    assert_eq!(history.reader().extent().missing_blocks, 0);
}

#[test]
fn a_damaged_block_is_fetched_again() {
    let mut archives = [(); 3].map(|()| Archive::holding(1..=99));
    archives[0].disk.flip_bit("history-0000000007.blocks", 500);
    assert!(archives[0].reader.block(Height(15)).is_err());
    run(&mut archives, |_| {});
    archives[0].assert_whole();
}

#[test]
fn what_is_below_the_floor_is_not_fetched() {
    let mut archives = [1..1, 1..100, 1..100].map(Archive::holding);
    archives[0].send(ArchiveJob::RaiseFloor(Height(78)));
    assert!(run(&mut archives, |_| {}) <= 12);
    assert_eq!((archives[0].reader.extent().oldest, archives[0].gaps()), (Height(78), vec![]));
}

#[test]
fn the_start_of_the_history_is_given_up_for_the_floor_and_never_on_the_word_of_peers() {
    let trimmed = || Archive::above(77, options(), 78..=99);
    let mut archives = [Archive::holding([]), trimmed(), trimmed()];
    run(&mut archives, |_| {});
    assert_eq!(archives[0].gaps(), [1..=77]);
    archives[0].send(ArchiveJob::RaiseFloor(Height(78)));
    assert_eq!((archives[0].gaps(), run(&mut archives, |_| {})), (vec![], 0));
}

#[test]
fn a_copy_ends_although_the_floor_keeps_rising_under_it() {
    let mut archives = one_empty();
    for floor in [10, 20, 30] {
        let mut ticks = 0..;
        run(&mut archives, |flying| {
            if ticks.next() > Some(3) {
                flying.clear()
            }
        });
        archives.iter_mut().for_each(|it| _ = it.send(ArchiveJob::RaiseFloor(Height(floor))));
    }
    run(&mut archives, |_| {});
    assert!(archives[0].reader.stored(30..=99).all(|it| it.is_ok()));
    assert_eq!(run(&mut archives, |_| {}), 0);
}

#[test]
fn served_blocks_stop_at_a_gap_and_keep_few_certificates() {
    let options = HistoryOptions { message_bytes_max: 1 << 20, ..options() };
    let mut archive = Archive::with(options, (1..=80).chain(90..=99));
    let served = archive.serve(2);
    assert_eq!(served.blocks, Vec::from_iter((3..=80).map(|at| block(2, at))));
    let certified: Vec<_> =
        served.certificates.iter().map(|one| one.claim.block.height.0).collect();
    assert_eq!(certified, [36, 69, 78]);
    assert_eq!(archive.serve(80).blocks, []);
    assert_eq!(archive.serve(u64::MAX).blocks, []);
}

#[test]
fn a_full_message_stretches_to_reach_a_certificate() {
    let options = HistoryOptions { message_bytes_max: 200, ..options() };
    let served = Archive::with(options, 1..=99).serve(3);
    assert_eq!((served.blocks.len(), served.certificates.len()), (3, 1));
}

/// A batch, final at height 99, that repeats the request of each of these blocks.
fn repeat(call: u64, heights: impl IntoIterator<Item = u64>) -> (Batch, Unresolved) {
    let mut batch = chain(1).executed.body.batches[0].clone();
    let request = |at| chain(at).executed.body.batches[0].requests[0].clone();
    batch.requests = heights.into_iter().map(request).collect();
    let unresolved = Unresolved {
        call: CallId(call),
        batch: codec::encode(&batch).into(),
        first: Place { height: Height(99), index: 4 },
        effects: vec![Effect::Duplicate; batch.requests.len()],
        weight: 1,
        orderings: 1,
        earlier: Vec::new(),
        known: Vec::new(),
        barred: Vec::new(),
        interest: Default::default(),
    };
    (batch, unresolved)
}

/// The replies that up to this many runs of the resolver give.
fn replies_within(
    runs: usize,
    archive: &mut Archive,
    batches: impl IntoIterator<Item = Unresolved>,
) -> Vec<Reply> {
    let jobs = batches.into_iter().map(ArchiveJob::Resolve).map(ArchiveWork::Job).collect();
    let passed_on = |work| if let Work::Resolve(job) = work { Some(job) } else { None };
    let mut jobs = archive.work(jobs).into_iter().filter_map(passed_on).collect();
    let (mut resolver, mut replies) = (Resolver::new(archive.reader.clone()), Vec::new());
    let out = &mut |work| replies.extend(if let Work::Reply(it) = work { Some(it) } else { None });
    (0..runs).find(|_| resolver.run(Duration::ZERO, mem::take(&mut jobs), out).unwrap().is_none());
    replies
}

fn replies(archive: &mut Archive, batches: impl IntoIterator<Item = Unresolved>) -> Vec<Reply> {
    replies_within(usize::MAX, archive, batches)
}

#[test]
fn a_repeat_gets_the_first_outcome_or_says_why_not() {
    let settled =
        |height, index| Answer::Final(Outcome::Settled, Place { height: Height(height), index });
    let mixed = || {
        let (mut batch, mut unresolved) = repeat(7, [90, 91, 92, 5]);
        batch.requests[1].operation = Operation::Release(HoldId(1));
        unresolved.effects[2] = Effect::Recorded(Outcome::Settled);
        Unresolved { batch: codec::encode(&batch).into(), ..unresolved }
    };
    let expired = |held, floor| {
        let mut archive = Archive::holding(held);
        archive.send(ArchiveJob::RaiseFloor(Height(floor)));
        archive
    };
    let cases = [
        (Archive::holding((1..=9).chain(50..=99)), settled(5, 0)),
        (Archive::holding(50..=99), Answer::HistoryMissing),
        (expired(70..=99, 70), Answer::TooOld),
        (expired(1..=99, 6), Answer::TooOld),
        (expired(1..=99, 5), settled(5, 0)),
        (expired(70..=99, 69), Answer::HistoryMissing),
    ];
    for (mut archive, oldest) in cases {
        let answers = vec![settled(90, 0), Answer::Conflict, settled(99, 6), oldest];
        assert_eq!(replies(&mut archive, [mixed()]), [Reply::Answered(CallId(7), answers)]);
    }
}

#[test]
fn old_repeats_do_not_hold_up_recent_ones() {
    let replies = replies(&mut Archive::holding(1..=99), [repeat(1, 1..=50).1, repeat(2, [98]).1]);
    assert!(matches!(replies[..], [Reply::Answered(CallId(2), _), Reply::Answered(CallId(1), _)]));
}

/// The same from a member that has no part in the history, so that every search goes through all.
fn hopeless(call: u64, requests: usize) -> Unresolved {
    let (mut batch, unresolved) = repeat(call, vec![1; requests]);
    batch.client.member = MemberId(77);
    Unresolved { batch: codec::encode(&batch).into(), ..unresolved }
}

#[test]
fn a_member_that_floods_the_search_neither_shuts_out_nor_holds_up_another() {
    let flood = (1..=600).map(|call| hopeless(call, BATCH_REQUESTS_MAX));
    let replies =
        replies_within(1, &mut Archive::holding(1..=99), flood.chain([repeat(0, [98]).1]));
    let settled = Answer::Final(Outcome::Settled, Place { height: Height(98), index: 0 });
    let honest = replies.iter().find(|it| matches!(it, Reply::Answered(CallId(0), _)));
    assert_eq!(honest, Some(&Reply::Answered(CallId(0), vec![settled])));
    assert!(replies.len() > 1, "the flood is bounded");
}

#[test]
fn repeats_cost_the_worker_that_appends_no_reading() {
    let mut archive = Archive::holding(1..=98);
    let read = archive.disk.bytes_read();
    let repeats = (0..32).map(|call| ArchiveJob::Resolve(repeat(call, 1..=98).1));
    let jobs = repeats.chain([ArchiveJob::Append([chain(99).clone()].into())]);
    archive.work(jobs.map(ArchiveWork::Job).collect());
    assert_eq!((archive.disk.bytes_read(), archive.gaps()), (read, vec![]));
}

#[test]
fn a_snapshot_is_begun_only_once_the_history_is_durable_that_far() {
    let disk = SimDisk::new();
    let history = History::open(disk.clone(), HistoryOptions::default()).unwrap();
    let mut archive = Archive {
        now: Duration::ZERO,
        disk,
        reader: history.reader(),
        worker: ArchiveWorker::new(history, Arc::new(Credulous), Height(0)),
    };
    let append = |heights: RangeInclusive<u64>| {
        ArchiveWork::Job(ArchiveJob::Append(heights.map(chain).cloned().collect()))
    };
    let job = ArchiveWork::SyncThen(Height(10), SnapshotWork::HistorySynced);
    let is_passed_on = |done: Vec<Work>| done.iter().any(|it| matches!(it, Work::Snapshot(_)));
    assert!(!is_passed_on(archive.work(vec![append(1..=9), job])));
    assert!(is_passed_on(archive.work(vec![append(10..=12)])));
    let durable = History::open(archive.disk.durable(), options()).unwrap().reader();
    assert!(durable.newest() >= Height(10) && durable.gaps().is_empty());
}

/// Replica 1 has given up the oldest blocks, and only replica 2 holds them.
#[test]
fn a_peer_that_fails_to_read_a_block_does_not_make_another_give_it_up() {
    let faults: [fn(&SimDisk); 2] = [
        |disk| disk.fail_one_read_after(0),
        // The offset of block 77, in the index of the blocks 77 and 78.
        |disk| disk.flip_bit("history-0000000038.index", 8 * 256),
    ];
    for fault in faults {
        let trimmed = Archive::above(77, options(), 78..=99);
        // It must be the peer's request that meets the fault.
        let keeper =
            Archive::with(HistoryOptions { scrub_bytes_per_second: 0, ..options() }, 1..=99);
        let mut archives = [Archive::holding(1..=99), trimmed, keeper];
        run(&mut archives, |_| {});
        archives[0] = Archive::holding(78..=99);
        fault(&archives[2].disk);
        run(&mut archives, |_| {});
        archives[0].assert_whole();
    }
}

/// Replica 2 lacks the oldest blocks when it is first asked, and has them by the time that replica 1 answers.
#[test]
fn history_is_not_given_up_on_an_old_refusal() {
    let trimmed = Archive::above(77, options(), 78..=99);
    let mut archives = [Archive::holding(78..=99), trimmed, Archive::holding(78..=99)];
    run(&mut archives, |flying| flying.retain(|one| !is_to(1, one)));
    archives[2] = Archive::holding(1..=99);
    run(&mut archives, |flying| flying.retain(|one| !is_to(2, one)));
    run(&mut archives, |_| {});
    archives[0].assert_whole();
}

/// Replica 0 hears that replica 1 has given up the oldest blocks, and is then cut off. Replica 1 is rebuilt
/// with no retention and copies them all. Then replica 2 is rebuilt, and replica 1 is silent for a while.
#[test]
fn history_is_not_given_up_on_the_word_of_a_disk_that_was_since_replaced() {
    let mut archives = [
        Archive::holding(78..=99),
        Archive::above(77, options(), 78..=99),
        Archive::holding(1..=99),
    ];
    let is_between_0_and = |peer, Envelope { route, .. }: &Envelope| {
        [(0, peer), (peer, 0)].contains(&(route.from.replica.0, route.to.replica.0))
    };
    run(&mut archives, |flying| flying.retain(|one| !is_between_0_and(2, one)));
    archives[1] = Archive::holding(78..=99);
    run(&mut archives, |flying| {
        flying.retain(|one| !is_between_0_and(1, one) && !is_between_0_and(2, one));
    });
    archives[1].assert_whole();
    archives[2] = Archive::holding(78..=99);
    run(&mut archives, |flying| flying.retain(|one| !is_to(1, one)));
    let oldest = archives[0].reader.extent().oldest;
    assert_eq!(oldest, Height(1), "it has given up blocks that replica 1 holds");
}

/// Block 80 is lost everywhere. Block 78 is the highest below it that has a certificate.
#[test]
fn the_blocks_below_one_that_is_lost_everywhere_are_copied_all_the_same() {
    let survivor = Archive::holding((1..=79).chain(81..=99));
    let mut archives = [Archive::holding([]), Archive::holding([]), survivor];
    run(&mut archives, |_| {});
    assert_eq!(archives.each_ref().map(Archive::gaps), [[79..=80], [79..=80], [80..=80]]);
    (1..=78).for_each(|at| assert_eq!(&archives[0].reader.block(Height(at)).unwrap(), chain(at)));
}

/// Replica 1 has given up the oldest blocks, and one bit costs their only keeper the highest of them.
#[test]
fn one_lost_block_does_not_make_another_replica_give_up_all_below_it() {
    let trimmed = Archive::above(77, options(), 78..=99);
    let mut archives = [Archive::holding(1..=99), trimmed, Archive::holding(1..=99)];
    run(&mut archives, |_| {});
    archives[0] = Archive::holding(78..=99);
    archives[2].disk.flip_bit("history-0000000038.blocks", 8 * 200);
    run(&mut archives, |_| {});
    assert_eq!(
        (archives[0].reader.extent().oldest, archives[0].gaps()),
        (Height(1), vec![76..=77])
    );
}

#[test]
fn a_block_below_a_hole_is_taken_only_on_a_certificate_that_verifies() {
    let unsigned = Certificate { signatures: Vec::new(), ..chain(78).certificate.clone().unwrap() };
    let mut archives = [81..=99, 81..=99, 81..=99].map(Archive::holding);
    let block = FinalBlock { certificate: Some(unsigned), ..chain(78).clone() };
    archives[2].send(ArchiveJob::Append([block].into()));
    run(&mut archives, |_| {});
    assert_eq!(archives[0].gaps(), [1..=80]);
}

#[test]
fn a_block_that_nobody_reads_is_mended_all_the_same() {
    let mut archives = [(); 3].map(|()| Archive::holding(1..=99));
    for file in [7, 30] {
        archives[0].disk.flip_bit(&format!("history-{file:010}.blocks"), 8 * 200);
        run(&mut archives, |_| {});
        run(&mut archives, |_| {});
        archives[0].assert_whole();
    }
}

/// Three whole archives, each with one sealed segment of several pages.
fn with_long_segments() -> [Archive; 3] {
    let options = HistoryOptions { segment_blocks_max: 90, ..options() };
    let mut archives = [(); 3].map(|()| Archive::with(options, 1..=99));
    run(&mut archives, |_| {});
    archives
}

#[test]
fn a_bad_sector_counts_as_missing_until_it_is_mended() {
    for (name, sector) in [("blocks", 4096..4608), ("blocks", 0..512), ("index", 256..512)] {
        let mut archives = with_long_segments();
        let (reader, mut was_missing) = (archives[0].reader.clone(), false);
        archives[0].disk.fail_reads_of(&format!("history-0000000000.{name}"), sector);
        for _ in 0..2 {
            run(&mut archives, |_| was_missing |= reader.extent().missing_blocks > 0);
        }
        archives[0].assert_whole();
        assert!(was_missing && reader.extent().missing_blocks == 0);
    }
}

/// No peer could give the blocks back. One page fails for three seconds, or all for a minute.
#[test]
fn reads_that_fail_for_a_while_cost_no_block() {
    const NAME: &str = "history-0000000000.blocks";
    for (bytes, ticks) in [(4096..4608, 30), (0..u64::MAX, 590)] {
        let mut archives = with_long_segments();
        let (disk, mut tick) = (archives[0].disk.clone(), 0);
        disk.fail_reads_of(NAME, bytes);
        assert!(archives[0].reader.stored(1..=99).any(|it| it.is_err()));
        run(&mut archives, |flying| {
            flying.clear();
            tick += 1;
            if tick == ticks {
                disk.fail_reads_of(NAME, 0..0);
            }
        });
        run(&mut archives, Vec::clear);
        archives[0].assert_whole();
        assert_eq!(archives[0].reader.extent().missing_blocks, 0);
    }
}

/// Its peers have given up the oldest blocks, and its first pages fail for twenty seconds.
#[test]
fn blocks_in_a_file_that_cannot_be_read_for_a_while_are_not_given_up() {
    let trimmed = || Archive::above(77, options(), 78..=99);
    let keeper = Archive::with(HistoryOptions { segment_blocks_max: 90, ..options() }, 1..=99);
    let mut archives = [keeper, trimmed(), trimmed()];
    run(&mut archives, |_| {});
    let (disk, mut tick) = (archives[0].disk.clone(), 0);
    disk.fail_reads_of("history-0000000000.blocks", 0..8192);
    run(&mut archives, |_| {
        tick += 1;
        if tick == 200 {
            disk.list().unwrap().iter().for_each(|name| disk.fail_reads_of(name, 0..0));
        }
    });
    archives[0].assert_whole();
}

/// The keeper's first pages fail for a while, and another keeper asks for those blocks meanwhile.
#[test]
fn a_peer_gives_up_nothing_on_the_word_of_one_whose_file_cannot_be_read_for_a_while() {
    let trimmed = || Archive::above(77, options(), 78..=99);
    let keeper = Archive::with(HistoryOptions { segment_blocks_max: 90, ..options() }, 1..=99);
    let mut archives = [keeper, trimmed(), trimmed()];
    run(&mut archives, |_| {});
    let disk = archives[0].disk.clone();
    disk.fail_reads_of("history-0000000000.blocks", 0..8192);
    run(&mut archives, |_| {});
    archives[1] = Archive::with(options(), 95..=99);
    run(&mut archives, |_| {});
    disk.list().unwrap().iter().for_each(|name| disk.fail_reads_of(name, 0..0));
    run(&mut archives, |_| {});
    run(&mut archives, |_| {});
    archives[0].assert_whole();
    archives[1].assert_whole();
}

/// The keeper also holds older blocks, which the one that asks has given up.
#[test]
fn a_peer_gives_up_nothing_for_a_hole_that_an_unreadable_file_may_fill() {
    let oldest = [false, true].map(|has_file| {
        let keeper = Archive::holding((1..=20).chain(78..=99));
        if has_file {
            let name = "unreadable-history-0000000077.blocks";
            keeper.disk.replace(name, &[1; 512]).unwrap();
            keeper.disk.fail_reads_of(name, 0..512);
        }
        let mut archives = [
            keeper,
            Archive::above(20, options(), 78..=99),
            Archive::above(77, options(), 78..=99),
        ];
        (0..3).for_each(|_| _ = run(&mut archives, |_| {}));
        archives[1].reader.extent().oldest
    });
    assert_eq!(oldest, [Height(21); 2]);
}

/// The file is left from a bad sector that was repaired long ago, and holds nothing of the gap.
#[test]
fn an_unrelated_kept_file_does_not_keep_a_gap_open() {
    let trimmed = || Archive::above(77, options(), 78..=99);
    let missing = [false, true].map(|has_file| {
        let mut archives = [Archive::with(options(), 95..=99), trimmed(), trimmed()];
        archives[0].send(ArchiveJob::RaiseFloor(Height(78)));
        if has_file {
            archives[0].disk.create("unreadable-history-0000000077.blocks").unwrap();
        }
        (0..3).for_each(|_| _ = run(&mut archives, |_| {}));
        archives[0].reader.extent().missing_blocks
    });
    assert_eq!(missing, [0, 0], "L8: the gap stays open");
}

/// Replica 0 was down while the floor rose past its newest block (Y6).
#[test]
fn a_gap_below_the_floor_is_too_old_and_does_not_count_as_missing() {
    let trimmed = || Archive::above(77, options(), 78..=99);
    let mut archives = [Archive::holding((1..=20).chain(90..=99)), trimmed(), trimmed()];
    run(&mut archives, |_| {});
    assert!(matches!(find(&archives[0], 50), Err(Unavailable::Missing(_))));
    assert_eq!(
        (archives[0].reader.extent().missing_blocks, find(&archives[0], 10)),
        (57, Ok(Some(10)))
    );

    archives[0].send(ArchiveJob::RaiseFloor(Height(78)));
    run(&mut archives, Vec::clear);
    assert_eq!(archives[0].reader.extent().missing_blocks, 0);
    let too_old = || Err(Unavailable::Expired { oldest: Height(78) });
    assert_eq!(
        [10, 50, 80].map(|seq| find(&archives[0], seq)),
        [too_old(), too_old(), Ok(Some(80))]
    );
}

/// What replica 0 makes of blocks 1 to 20 and 78 to 99, once its peers have answered.
fn with_an_expired_gap(peer: Archive) -> [Archive; 3] {
    let trimmed = Archive::above(77, options(), 78..=99);
    let mut archives = [Archive::holding((1..=20).chain(78..=99)), peer, trimmed];
    run(&mut archives, |_| {});
    archives
}

fn find(archive: &Archive, seq: u64) -> Result<Option<u64>, Unavailable> {
    let found = archive.reader.find(ClientId { member: MemberId(1), number: 0 }, Seq(seq))?;
    Ok(found.map(|it| it.place.height.0))
}

/// Replica 1 names its floor when it is asked for the lower gap. Nothing proves its block 23.
#[test]
fn a_retry_is_not_too_old_while_one_peers_floor_lies_inside_the_gap() {
    let mut archives = [
        Archive::holding((1..=5).chain(11..=20).chain(78..=99)),
        Archive::above(22, options(), (23..=23).chain(78..=99)),
        Archive::above(77, options(), 78..=99),
    ];
    assert_eq!(find(&archives[1], 23), Ok(Some(23)));
    let reader = archives[0].reader.clone();
    run(&mut archives, |_| {
        let found = reader.find(ClientId { member: MemberId(1), number: 0 }, Seq(23));
        assert!(matches!(found, Err(Unavailable::Missing(_))), "{found:?}");
    });
}

/// Block 90 is lost everywhere but not past retention, and an unreadable file may yet be read.
#[test]
fn a_retry_is_not_too_old_while_another_gap_or_an_unreadable_file_may_hold_it() {
    for has_file in [false, true] {
        let recent = || (78..=99).filter(|height| has_file || *height != 90);
        let keeper = Archive::holding((1..=20).chain(recent()));
        if has_file {
            let name = "unreadable-history-0000000077.blocks";
            keeper.disk.replace(name, &[1; 512]).unwrap();
            keeper.disk.fail_reads_of(name, 0..512);
        }
        let trimmed = || Archive::above(77, options(), recent());
        let mut archives = [keeper, trimmed(), trimmed()];
        for _ in 0..2 {
            let reader = archives[0].reader.clone();
            run(&mut archives, |_| {
                let found = reader.find(ClientId { member: MemberId(1), number: 0 }, Seq(50));
                assert!(matches!(found, Err(Unavailable::Missing(_))), "{has_file}: {found:?}");
            });
        }
    }
}

/// Account 3 moves in block 18, and next in block 23.
#[test]
fn a_statement_below_an_expired_gap_is_not_too_old() {
    let archives = with_an_expired_gap(Archive::above(77, options(), 78..=99));
    let statement = |from| {
        archives[0].reader.statement(&StatementQuery {
            account: AccountId(3),
            from: Place { height: Height(from), index: 0 },
            through: Height(20),
            limit: 100,
            known: (Height(99), Balance(0)),
        })
    };
    assert_eq!(statement(18).unwrap().entries.len(), 1);
    let found = statement(19);
    let is_too_old = matches!(found, Err(Unavailable::Expired { .. }));
    assert!(!is_too_old, "R2: a period that is kept is called too old: {found:?}");
}

/// The page runs into the gap. Too old would have a member skip the entries below it, which are kept.
#[test]
fn a_statement_that_runs_into_an_expired_gap_is_not_too_old() {
    let archives = with_an_expired_gap(Archive::above(77, options(), 78..=99));
    let found = archives[0].reader.statement(&StatementQuery {
        account: AccountId(3),
        from: Place { height: Height(1), index: 0 },
        through: Height(99),
        limit: 100,
        known: (Height(99), Balance(0)),
    });
    let is_too_old = matches!(found, Err(Unavailable::Expired { .. }));
    assert!(!is_too_old, "R2: the entries below the gap are called too old: {found:?}");
}

/// The peer has lost block 24, whose certificate proved blocks 22 and 23. It still answers for those.
#[test]
fn a_block_that_a_peer_keeps_without_a_certificate_is_not_too_old() {
    let archives = with_an_expired_gap(Archive::holding((1..=23).chain(78..=99)));
    let client = ClientId { member: MemberId(1), number: 0 };
    let [own, peer] = [0, 1].map(|id| archives[id].reader.find(client, Seq(23)));
    assert_eq!(peer.unwrap().map(|it| it.place.height), Some(Height(23)));
    let is_too_old = matches!(own, Err(Unavailable::Expired { .. }));
    assert!(!is_too_old, "R3: it says too old of a block that a peer keeps");
}

/// Whether a new id that was first sent after block 99 is known to be new.
fn takes_a_late_since(archive: &Archive) -> bool {
    let (payer, id, since) = (MemberId(1), PaymentId([1; 16]), Height(99));
    let is_screened = archive.reader.screen_ids(payer, [id].into_iter(), since).doubtful.is_empty();
    let is_used = archive.reader.finder().is_id_used(payer, id, since);
    assert!(matches!(is_used, Ok(false) | Err(Unavailable::Missing(_))));
    assert_eq!(is_screened, is_used.is_ok());
    is_screened
}

/// That `since` may be later than the id's first attempt, which would then be paid again.
#[test]
fn a_since_passes_over_a_gap_only_once_every_other_voter_has_said_that_it_lacks_it() {
    let holed = || Archive::holding((1..=78).chain(81..=99));
    let mut archives = [holed(), holed(), holed()];
    assert!(!takes_a_late_since(&archives[0]));
    run(&mut archives, |flying| flying.retain(|it| !is_to(2, it)));
    assert!(!takes_a_late_since(&archives[0]), "a silent peer may have the blocks");
    for _ in 0..100 {
        archives[0].now += TICK;
        let tick = Tick { now: archives[0].now, peers: vec![route(0, 1)] };
        for Envelope { route, message, .. } in archives[0].send(ArchiveJob::Tick(tick)) {
            let Message::Archive(ask) = message else { panic!("{message:?}") };
            for reply in archives[1].send(ArchiveJob::Message(route.reversed(), ask)) {
                let Message::Archive(note) = reply.message else { panic!("{reply:?}") };
                archives[0].send(ArchiveJob::Message(reply.route.reversed(), note));
            }
        }
    }
    assert!(!takes_a_late_since(&archives[0]), "so may one that is down");
    run(&mut archives, |_| {});
    assert!(archives.iter().all(takes_a_late_since));

    // Block 79 has no certificate, so its keeper cannot supply it, and only that keeper can rule an id out.
    let mut archives = [holed(), holed(), Archive::holding((1..=79).chain(81..=99))];
    run(&mut archives, |_| {});
    assert_eq!(archives.each_ref().map(takes_a_late_since), [false, false, true]);
}

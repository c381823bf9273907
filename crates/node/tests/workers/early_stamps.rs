//! Retention by age, of blocks that are stamped earlier than they were made (Q6).
//!
//! Blocks 1 to 10 are made in the first ten seconds. None follows until second 1,011. From then on each second has
//! one, but those up to 30 are stamped as if there had been no pause. Retention is twenty seconds.

use std::{ops::RangeInclusive, time::Duration};

use kestrel_replica::{ArchiveJob, Clock, Command, Event};
use kestrel_store::{Disk, History, HistoryOptions, SimDisk, history::Unavailable};
use kestrel_types::{Block, BlockId, BlockTime, FinalBlock, Height, Term, Timestamp};

use crate::rig::*;

const PAUSE: u64 = 1000;
const YEAR: u64 = 365 * 86_400;

fn at(second: u64) -> Timestamp {
    Timestamp((YEAR + second) * 1_000_000)
}

fn made(height: u64) -> u64 {
    if height <= 10 { height } else { PAUSE + height }
}

fn options(segment_blocks_max: u32) -> HistoryOptions {
    let mut options = HistoryOptions { segment_blocks_max, ..Default::default() };
    options.retention.age_max = Some(Duration::from_secs(20));
    options
}

struct Chain(Vec<FinalBlock>);

impl Chain {
    /// The blocks that are stamped early have a `holds_from` so many seconds beyond their time.
    fn new(doubt: u64) -> Self {
        Self::with_election(doubt, 0)
    }

    /// The blocks at these heights are empty.
    fn with_elections(heights: &[u64]) -> Self {
        let blocks = Self::new(PAUSE).0.into_iter().map(|it| it.executed.block.clone());
        let blocks =
            Vec::from_iter(blocks.map(|block| match heights.contains(&block.id.height.0) {
                true => Block { bytes: Default::default(), ..block },
                false => block,
            }));
        let executed = genesis().execute(&blocks).into_iter();
        Self(executed.map(|executed| FinalBlock { executed, certificate: None }).collect())
    }

    /// The block at `election` is empty, as a new leader's first one is.
    fn with_election(doubt: u64, election: u64) -> Self {
        let blocks = Vec::from_iter((1..=99).map(|height| {
            let (time, doubt) =
                if (11..=30).contains(&height) { (height, doubt) } else { (made(height), 0) };
            let time = BlockTime { time: at(time), holds_from: at(time + doubt) };
            let id = BlockId { term: Term(2), height: Height(height) };
            let bytes = Some(Block::pack(time, &[0; 32], &[])).filter(|_| height != election);
            Block { id, bytes: bytes.unwrap_or_default() }
        }));
        let executed = genesis().execute(&blocks).into_iter();
        Self(executed.map(|executed| FinalBlock { executed, certificate: None }).collect())
    }

    fn block(&self, height: u64) -> &FinalBlock {
        &self.0[height as usize - 1]
    }

    /// A history that has run through the pause with a right clock.
    fn idle(&self, disk: &SimDisk, segment_blocks: u32) -> History<SimDisk> {
        let mut history = History::open(disk.clone(), options(segment_blocks)).unwrap();
        (1..=10).for_each(|height| history.append(self.block(height)).unwrap());
        history.sync().unwrap();
        for second in [0, PAUSE + 10] {
            assert_eq!(age(&mut history, second), 1);
        }
        history
    }

    /// Appends these blocks when they are made, and returns the oldest height that is then kept.
    fn run(&self, history: &mut History<SimDisk>, heights: RangeInclusive<u64>) -> u64 {
        let oldest = heights.map(|height| {
            history.append(self.block(height)).unwrap();
            age(history, made(height))
        });
        oldest.max().unwrap()
    }

    fn restart(&self, disk: &SimDisk, snapshot: u64) -> History<SimDisk> {
        let snapshot = self.block(snapshot).executed.header;
        let mut history =
            History::open_at(disk.clone(), options(1), Default::default(), Some(&snapshot))
                .unwrap();
        history.skip_to(snapshot);
        history
    }
}

/// Runs retention at this second under a right clock, and returns the oldest height.
fn age(history: &mut History<SimDisk>, second: u64) -> u64 {
    history.advance_clock(at(second), Duration::from_secs(second)).unwrap();
    (0..99).for_each(|_| history.expire(Height(99)).unwrap());
    oldest(history)
}

fn oldest(history: &History<SimDisk>) -> u64 {
    history.reader().extent().oldest.0
}

#[test]
fn a_replica_that_never_restarted_keeps_each_block_for_the_retention_and_no_longer() {
    for segment_blocks in [1, 4, 7] {
        let chain = Chain::new(PAUSE);
        let mut history = chain.idle(&SimDisk::new(), segment_blocks);
        assert!(chain.run(&mut history, 11..=30) <= 11);
        for height in 31..=99 {
            let (oldest, due) = (chain.run(&mut history, height..=height), height - 20);
            assert!(oldest <= due, "Q6: block {} is gone at block {height}", oldest - 1);
            assert!(oldest + u64::from(segment_blocks) > due, "block {oldest} is kept too long");
        }
    }
}

#[test]
fn a_replica_that_was_cut_off_keeps_the_blocks_that_it_catches_up_on_and_offers_them() {
    let chain = Chain::new(PAUSE);
    let mut history = chain.idle(&SimDisk::new(), 1);
    (11..=35).for_each(|height| history.append(chain.block(height)).unwrap());
    assert_eq!(age(&mut history, made(35)), 15, "Q6");
    assert_eq!(history.keeps_from(), Height(15));
    assert_eq!(chain.run(&mut history, 36..=60), 40);
}

/// It is restarted before the blocks are made, and again on a full disk once the time is right.
#[test]
fn a_start_takes_no_block_by_its_early_stamp() {
    let (chain, disk) = (Chain::new(PAUSE), SimDisk::new());
    drop(chain.idle(&disk, 1));
    let mut history = chain.restart(&disk, 10);
    (11..=99).for_each(|height| history.append(chain.block(height)).unwrap());
    while history.seal_slice().unwrap() {}
    history.sync().unwrap();
    let full = disk.copy();
    full.limit_capacity(full.used_bytes());
    assert_eq!(oldest(&chain.restart(&full, 35)), 11, "Q6");

    let mut history = chain.restart(&disk, 35);
    assert_eq!([made(10), made(35)].map(|it| age(&mut history, it)), [11, 15], "Q6");
}

/// The blocks come newest first, so it must neither delete them nor give up the gap below them.
#[test]
fn a_rebuilt_replica_fetches_every_block_that_is_young_and_few_more() {
    for segment_blocks in [1, 4] {
        let chain = Chain::new(PAUSE);
        let mut peer = chain.idle(&SimDisk::new(), 1);
        chain.run(&mut peer, 11..=35);
        let mut rebuilt = History::open(SimDisk::new(), options(segment_blocks)).unwrap();
        rebuilt.adopt_clock(peer.clock().unwrap());
        for height in (1..=35).rev() {
            rebuilt.append(chain.block(height)).unwrap();
            age(&mut rebuilt, made(35));
        }
        assert!((14..=15).contains(&oldest(&rebuilt)), "Q6: it keeps from {}", oldest(&rebuilt));
        assert_eq!(rebuilt.reader().gaps(), []);
    }
}

/// One clock of the bare majority was a year ahead. The first block without that doubt shows how old the others are.
#[test]
fn a_bound_that_is_far_ahead_keeps_blocks_only_until_a_later_one_is_past_retention() {
    let (chain, disk) = (Chain::new(YEAR), SimDisk::new());
    let mut history = chain.idle(&disk, 1);
    assert_eq!(chain.run(&mut history, 11..=51), 11);
    assert_eq!(chain.run(&mut history, 52..=52), 32);
}

#[test]
fn a_block_that_cannot_be_read_is_not_taken_for_old_and_does_not_stop_retention() {
    for (now, expected) in [(35, 15), (60, 40)] {
        let (chain, disk) = (Chain::new(PAUSE), SimDisk::new());
        let mut history = chain.idle(&disk, 1);
        (11..=now).for_each(|height| history.append(chain.block(height)).unwrap());
        let mut files = disk.list().unwrap();
        files.retain(|it| it.ends_with(".blocks"));
        files.sort();
        [12, 15, 16].iter().for_each(|height| disk.fail_reads_of(&files[height - 1], 0..10_000));
        assert_eq!(age(&mut history, made(now)), expected);
    }
}

/// Most clocks are behind, so `holds_from` is early too. This replica's is one of them, and is set right at block 31.
/// Its retention clock then runs at twice the true rate, so block 30 lasts for half of the retention.
#[test]
fn a_majority_of_clocks_that_is_behind_takes_no_block_before_half_of_the_retention() {
    for restarts in [false, true] {
        let (chain, disk) = (Chain::new(0), SimDisk::new());
        let mut history = chain.idle(&disk, 1);
        for height in 11..=30 {
            history.append(chain.block(height)).unwrap();
            history.advance_clock(at(height), Duration::from_secs(made(height))).unwrap();
        }
        if restarts {
            history.sync().unwrap();
            history = chain.restart(&disk, 30);
        }
        assert!(chain.run(&mut history, 31..=40) <= 30, "Q6: block 30 is gone within ten seconds");
        chain.run(&mut history, 41..=99);
        assert_eq!(age(&mut history, made(99) + PAUSE), 79);
    }
}

/// Lets three replicas with these wall clocks exchange messages for a second. Returns the time up to which the
/// first then lets its archive count ages.
fn ages_until(rigs: &mut [Rig; 3], second: u64, walls: [Timestamp; 3]) -> Timestamp {
    let mut told = None;
    for step in (0..100).map(|it| Duration::from_millis(10 * it)) {
        for (id, wall) in walls.into_iter().enumerate() {
            let wall = Timestamp(wall.0 + step.as_micros() as u64);
            let clock = Clock { monotonic: Duration::from_secs(second) + step, wall };
            for command in rigs[id].node.replica.poll(clock) {
                match command {
                    Command::Send(envelope) => {
                        let to = envelope.route.to.replica.index();
                        rigs[to].node.replica.handle(clock, Event::Message(envelope));
                    }
                    Command::Archive(ArchiveJob::AgeUntil(time, _)) if id == 0 => told = Some(time),
                    _ => {}
                }
            }
        }
    }
    told.unwrap()
}

/// As above, but this replica's own clock is right all along.
#[test]
fn a_replica_whose_clock_is_right_keeps_blocks_as_long_as_a_majority_that_is_behind() {
    let (chain, mut rigs) = (Chain::new(0), [0, 1, 2].map(|id| Host::new(id).boot()));
    let mut history = chain.idle(&SimDisk::new(), 1);
    for height in 11..=30 {
        history.append(chain.block(height)).unwrap();
        let time = ages_until(&mut rigs, height, [made(height), height, height].map(at));
        history.advance_clock(time, Duration::from_secs(made(height))).unwrap();
    }
    assert!(chain.run(&mut history, 31..=39) <= 30, "Q6: block 30 is gone within nine seconds");
}

/// It was cut off until the clocks were right again. The blocks look as if they had been made when they were stamped.
#[test]
#[should_panic(expected = "Q6: block 30 is gone within a second")]
fn a_replica_that_was_cut_off_keeps_the_blocks_of_a_majority_that_was_behind() {
    let chain = Chain::new(0);
    let mut history = chain.idle(&SimDisk::new(), 1);
    (11..=31).for_each(|height| history.append(chain.block(height)).unwrap());
    assert!(age(&mut history, made(31)) <= 30, "Q6: block 30 is gone within a second");
}

/// Most clocks are behind until block 31, and this replica's is one of them. Returns for how many seconds it keeps block 30.
fn kept_under_clocks_that_are_behind(restarts: bool) -> u64 {
    let (chain, disk) = (Chain::new(0), SimDisk::new());
    let mut history = chain.idle(&disk, 1);
    history.note_agreed_lead(Duration::from_secs(YEAR - PAUSE));
    for height in 11..=30 {
        history.append(chain.block(height)).unwrap();
        history.advance_clock(at(height), Duration::from_secs(made(height))).unwrap();
    }
    if restarts {
        history.sync().unwrap();
        // The life was too short to save the clock again.
        let saved = history.clock().unwrap();
        history = chain.restart(&disk, 30);
        history.adopt_clock(saved);
    }
    history.note_agreed_lead(Duration::from_secs(YEAR));
    (31..=99).find(|it| chain.run(&mut history, *it..=*it) > 30).unwrap() - 30
}

#[test]
fn clocks_that_were_behind_take_no_block_early_from_a_replica_that_keeps_running() {
    let kept = kept_under_clocks_that_are_behind(false);
    assert!(kept >= 20, "Q6: block 30 is gone after {kept} of its 20 seconds");
}

/// To the replica this looks like a downtime, which it must make up for.
#[test]
#[should_panic(expected = "Q6: block 30 is gone after 12 of its 20 seconds")]
fn clocks_that_were_behind_take_no_block_early_from_a_replica_that_restarts() {
    let kept = kept_under_clocks_that_are_behind(true);
    assert!(kept >= 20, "Q6: block 30 is gone after {kept} of its 20 seconds");
}

#[test]
fn a_new_leaders_empty_block_makes_no_block_old_and_stops_no_retention() {
    for (segment_blocks, election) in [1, 4].into_iter().flat_map(|it| [(it, 24), (it, 25)]) {
        let chain = Chain::with_election(PAUSE, election);
        let mut history = chain.idle(&SimDisk::new(), segment_blocks);
        assert!(chain.run(&mut history, 11..=30) <= 11, "Q11: an empty block ages those below it");
        for height in 31..=99 {
            let (oldest, due) = (chain.run(&mut history, height..=height), height - 20);
            assert!(oldest <= due, "Q11: block {} is gone at block {height}", oldest - 1);
            assert!(oldest + u64::from(segment_blocks) >= due, "block {oldest} is kept too long");
        }
    }
}

/// Segment 9 to 12 is the one that retention takes next. Each of the next three begins with an election.
#[test]
fn young_segments_that_begin_with_an_empty_block_are_offered() {
    let chain = Chain::with_elections(&[13, 17, 21]);
    let mut history = chain.idle(&SimDisk::new(), 4);
    assert_eq!(chain.run(&mut history, 11..=31), 9);
    assert_eq!(history.keeps_from(), Height(13), "Q12: young segments are not offered");
}

/// What a peer says of a block that it has given up for want of space, once it has heard this history's offer.
fn at_a_smaller_peer(chain: &Chain, history: &History<SimDisk>, height: u64) -> Unavailable {
    let mut peer = History::open(SimDisk::new(), options(1)).unwrap();
    peer.give_up_through(Height(30)).unwrap();
    peer.append(chain.block(31)).unwrap();
    peer.set_kept_elsewhere(Some(history.keeps_from()));
    peer.reader().block(Height(height)).unwrap_err()
}

/// When the ledger's time jumps, ten segments are past retention at once, and each tick takes one. It takes none
/// while a backup has the snapshot at height 0 on loan. Blocks 11 to 30 are young throughout.
#[test]
fn young_blocks_are_offered_while_older_ones_wait_to_be_taken() {
    for snapshot in [0, 99] {
        let chain = Chain::new(PAUSE);
        let mut history = chain.idle(&SimDisk::new(), 1);
        (11..=31).for_each(|height| history.append(chain.block(height)).unwrap());
        history.advance_clock(at(made(31)), Duration::from_secs(made(31))).unwrap();
        for tick in 0..20 {
            history.expire(Height(snapshot)).unwrap();
            assert_eq!(
                at_a_smaller_peer(&chain, &history, 12),
                Unavailable::Elsewhere(Height(12)),
                "F6: a young block that is kept is too old at tick {tick}"
            );
        }
        assert_eq!(oldest(&history), if snapshot == 0 { 1 } else { 11 });
    }
}

/// Their stamps are past retention, and a read that fails shows nothing else.
#[test]
fn young_blocks_are_offered_after_reads_of_them_have_failed_for_a_while() {
    let (chain, disk) = (Chain::new(PAUSE), SimDisk::new());
    let mut history = chain.idle(&disk, 1);
    (11..=31).for_each(|height| history.append(chain.block(height)).unwrap());
    let mut files = disk.list().unwrap();
    files.retain(|it| it.ends_with(".blocks"));
    files.sort();
    files[10..].iter().for_each(|file| disk.fail_reads_of(file, 0..10_000));
    assert_eq!(age(&mut history, made(31)), 11);
    files[10..].iter().for_each(|file| disk.fail_reads_of(file, 0..0));
    assert_eq!(age(&mut history, made(31)), 11);
    assert_eq!(&history.reader().block(Height(12)).unwrap(), chain.block(12));
    let answer = at_a_smaller_peer(&chain, &history, 12);
    assert_eq!(answer, Unavailable::Elsewhere(Height(12)), "F8: a young block is too old");
}

/// Each segment from 13 to 28 begins and ends with an election. The offer follows the blocks in between, so it
/// neither hides a segment of young blocks nor names one that a peer with shorter segments has given up.
#[test]
fn segments_with_an_empty_block_at_each_end_are_offered_until_one_inside_is_old() {
    let chain = Chain::with_elections(&[13, 16, 17, 20, 21, 24, 25, 28]);
    let [mut history, mut peer] = [4, 1].map(|blocks| chain.idle(&SimDisk::new(), blocks));
    chain.run(&mut history, 11..=30);
    chain.run(&mut peer, 11..=30);
    for height in 31..=60 {
        chain.run(&mut history, height..=height);
        let (offered, oldest) = (history.keeps_from().0, chain.run(&mut peer, height..=height));
        assert!(offered < height - 20 + 4, "F8: it offers from {offered} at block {height}");
        assert!(offered >= oldest, "it offers block {offered}, which its peer has given up");
    }
}

/// Segment 1 to 4 ends in an empty block and nothing above it is old, so it stays. The peer has given up all through 10.
#[test]
fn a_gap_above_the_last_old_segment_is_not_offered_until_it_is_filled() {
    let (chain, disk) = (Chain::with_elections(&[4, 11]), SimDisk::new());
    let mut history = History::open(disk.clone(), options(4)).unwrap();
    (1..=4).for_each(|height| history.append(chain.block(height)).unwrap());
    age(&mut history, 0);
    assert_eq!(chain.run(&mut history, 11..=31), 1);
    assert_eq!(history.keeps_from(), Height(11), "F11: it offers blocks that it lacks");
    let too_old = Unavailable::Expired { oldest: Height(11) };
    assert_eq!(at_a_smaller_peer(&chain, &history, 5), too_old);
    history.append(chain.block(10)).unwrap();
    assert_eq!(history.keeps_from(), Height(10));
    disk.replace("unreadable-segment", &[]).unwrap();
    assert_eq!(history.keeps_from(), Height(5), "that file may yet supply the gap");
}

/// Segment 13 to 16 has come of age, and cannot be read at first.
#[test]
fn an_old_segment_is_offered_only_until_it_can_be_read() {
    let (chain, disk) = (Chain::new(PAUSE), SimDisk::new());
    let mut history = chain.idle(&disk, 4);
    (11..=35).for_each(|height| history.append(chain.block(height)).unwrap());
    let mut files = disk.list().unwrap();
    files.retain(|it| it.ends_with(".blocks"));
    files.sort();
    for (failing, offered) in [(0..10_000, 13), (0..0, 17)] {
        disk.fail_reads_of(&files[3], failing);
        if history.has_failed_reads() {
            history.scrub(Duration::ZERO).unwrap();
        }
        age(&mut history, made(35));
        assert_eq!(history.keeps_from(), Height(offered), "F8");
    }
}

/// A real disk can take seconds to fail a read. Ten ticks a second queue up meanwhile, and appending waits for them.
/// A loan keeps every block, so only the offer moves: past segment 13 to 16 once the next has come of age.
#[test]
fn a_read_that_failed_is_not_made_in_every_tick_and_hides_no_later_segment() {
    let (chain, disk) = (Chain::new(PAUSE), SimDisk::new());
    let mut history = chain.idle(&disk, 4);
    (11..=39).for_each(|height| history.append(chain.block(height)).unwrap());
    let mut files = disk.list().unwrap();
    files.retain(|it| it.ends_with(".blocks"));
    files.sort();
    disk.fail_reads_of(&files[3], 0..10_000);
    history.advance_clock(at(made(39)), Duration::from_secs(made(39))).unwrap();
    let [_, reads] = [(); 2].map(|()| {
        let before = disk.reads();
        (0..100).for_each(|_| history.expire(Height(0)).unwrap());
        disk.reads() - before
    });
    assert_eq!((reads, history.keeps_from()), (0, Height(21)), "F8: reads in 100 ticks, and offer");
}

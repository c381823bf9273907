//! Retention by age, across starts. The chain has a block for each second, so to a replica that has not run
//! for as long, its later blocks are what clocks that were ahead would have made.

use std::time::Duration;

use kestrel_replica::{ArchiveJob, Clock, Command, Event, Tick};
use kestrel_store::{Disk, History, SimDisk};
use kestrel_types::{FinalBlock, Height, Timestamp};

use crate::rig::*;

const CLOCK: &str = "history-clock";
const A_YEAR_AHEAD: Timestamp = Timestamp(365 * 86_400_000_000);

/// It keeps ten seconds.
fn host() -> Host {
    let mut host = Host { wall: A_YEAR_AHEAD, ..Host::new(0) };
    host.options.history.segment_blocks_max = 1;
    host.trusted().settle(1..=99).unwrap();
    host.options.history.retention.age_max = Some(Duration::from_secs(10));
    host
}

/// Starts the host, runs it for so long, and returns the oldest height that it then keeps.
fn oldest_after(host: &Host, seconds: u64) -> u64 {
    let mut rig = host.boot();
    for tenths in 0..=10 * seconds {
        rig.now = Duration::from_millis(100 * tenths);
        let tick = Tick { now: rig.now, peers: Vec::new() };
        for job in [ArchiveJob::AgeUntil(host.wall, None), ArchiveJob::Tick(tick)] {
            rig.command(Command::Archive(job)).unwrap();
        }
    }
    rig.node.history.extent().oldest.0
}

#[test]
fn a_second_start_with_a_clock_that_is_ahead_ages_no_history() {
    let host = host();
    for _ in 0..3 {
        assert_eq!(oldest_after(&host, 1), 1, "L4: retention has aged the history");
    }
    let oldest = oldest_after(&host, 30);
    for _ in 0..3 {
        assert_eq!(oldest_after(&host, 0), oldest, "L4: retention has aged the history");
    }
}

#[test]
fn retention_follows_no_jump_ahead_and_makes_up_for_a_downtime() {
    assert_eq!(oldest_after(&host(), 20), 31);
    assert_eq!(oldest_after(&Host { wall: header(25).time, ..host() }, 20), 15);
}

/// Runs three replicas for so many seconds, and returns the oldest height that the first then keeps. `wall` says what
/// a replica's clock shows in a second. The first one's archive takes no job before the second `stalled_until`.
fn oldest_among_three(seconds: u64, stalled_until: u64, wall: impl Fn(usize, u64) -> u64) -> u64 {
    let (mut rigs, mut queued) = ([host(), Host::new(1), Host::new(2)].map(|it| it.boot()), vec![]);
    for now in (0..=100 * seconds).map(|it| Duration::from_millis(10 * it)) {
        for id in 0..3 {
            let wall = 1_000_000 * wall(id, now.as_secs()) + u64::from(now.subsec_micros());
            let clock = Clock { monotonic: now, wall: Timestamp(wall) };
            for command in rigs[id].node.replica.poll(clock) {
                match command {
                    Command::Send(envelope) => {
                        let to = envelope.route.to.replica.index();
                        rigs[to].node.replica.handle(clock, Event::Message(envelope));
                    }
                    Command::Archive(_) if id == 0 => queued.push(command),
                    _ => {}
                }
            }
        }
        if now.as_secs() >= stalled_until {
            rigs[0].now = now;
            queued.drain(..).for_each(|command| rigs[0].command(command).unwrap());
        }
    }
    rigs[0].node.history.extent().oldest.0
}

/// Its machine boots with a clock that is behind, and that is set right after a second.
#[test]
fn one_clock_that_is_behind_at_a_start_does_not_stop_a_downtime_from_being_made_up() {
    let wall = |id, second| if (id, second) == (0, 0) { 0 } else { 1000 + second };
    let oldest = oldest_among_three(20, 0, wall);
    assert!(oldest >= 28, "L4: the lag stays, and it keeps from {oldest}");
}

#[test]
fn an_archive_that_has_stalled_makes_up_for_it() {
    let oldest = oldest_among_three(70, 30, |_, second| 25 + second);
    assert!(oldest >= 70, "L4: the lag stays, and it keeps from {oldest}");
}

/// The step is believed after five seconds. In the end the true time is that of block 41.
#[test]
fn a_step_of_all_clocks_is_not_made_up_once_it_is_believed() {
    let oldest = oldest_among_three(40, 0, |_, second| second + if second < 2 { 1 } else { 6 });
    assert!((30..=32).contains(&oldest), "L4: it keeps from {oldest}");
}

#[test]
fn the_time_of_one_life_counts_in_the_next() {
    let host = host();
    assert_eq!(oldest_after(&host, 30), 51);
    assert_eq!(oldest_after(&host, 10), 71);
}

#[test]
fn a_retention_that_is_set_late_frees_a_full_disk_by_the_stored_clock_alone() {
    let host = host();
    let mut unlimited = host.clone();
    unlimited.options.history.retention.age_max = None;
    assert_eq!(oldest_after(&unlimited, 30), 1);

    let behind = Host { wall: header(25).time, ..host.fork() };
    assert_eq!(behind.boot().node.history.extent().oldest, Height(15));
    let (lost, damaged) = (host.fork(), host.fork());
    lost.disk.remove(CLOCK).unwrap();
    damaged.disk.replace(CLOCK, b"damage").unwrap();
    assert_eq!([lost, damaged].map(|it| oldest_after(&it, 1)), [1, 1]);

    host.disk.limit_capacity(host.disk.used_bytes());
    assert_eq!(host.boot().node.history.extent().oldest, Height(51));
}

#[test]
fn the_replica_tells_the_archive_the_time() {
    let mut rig = host().boot();
    let mut commands = (0..10).flat_map(|second| {
        rig.node.replica.poll(Clock { monotonic: Duration::from_secs(second), wall: Timestamp(7) })
    });
    assert!(
        commands.any(|it| matches!(it, Command::Archive(ArchiveJob::AgeUntil(Timestamp(7), _))))
    );
}

/// No replica has a clock yet, as after a restore or an upgrade, and none has the first block.
#[test]
fn a_hole_at_the_oldest_block_does_not_stop_retention() {
    let host = host();
    host.files("history-0000000000").iter().for_each(|name| host.disk.remove(name).unwrap());
    assert!(oldest_after(&host, 300) > 50, "V5: retention by age never begins");
}

/// The history spans 99 s and the wall clock is right. The operator follows "A full or failing disk".
#[test]
#[should_panic(expected = "V6: retention_days frees nothing on a full disk")]
fn a_retention_by_age_frees_a_full_disk_soon_after_a_restore_or_an_upgrade() {
    let host = Host { wall: header(99).time, ..host() };
    oldest_after(&host, 4);
    host.disk.limit_capacity(host.disk.used_bytes());
    let oldest = host.try_boot().map(|rig| rig.node.history.extent().oldest);
    assert!(
        oldest.is_ok_and(|it| it > Height(1)),
        "V6: retention_days frees nothing on a full disk"
    );
}

/// It was rebuilt, and no peer has a clock. The blocks that come first may be from after a jump of the ledger's time.
#[test]
fn the_newest_blocks_do_not_age_the_older_ones_that_follow_them() {
    let mut history = History::open(SimDisk::new(), host().options.history).unwrap();
    for (second, height) in (1..=99).rev().enumerate() {
        history.append(chain(height)).unwrap();
        history.advance_clock(A_YEAR_AHEAD, Duration::from_secs(second as u64)).unwrap();
        history.expire(Height(99)).unwrap();
    }
    assert_eq!(history.reader().extent().oldest, Height(1));
}

#[test]
fn a_first_block_from_before_the_time_was_known_does_not_stop_retention() {
    let mut history = History::open(SimDisk::new(), host().options.history).unwrap();
    for height in 1..=99 {
        let (mut executed, now) = ((*chain(height).executed).clone(), Duration::from_secs(height));
        let wall = Timestamp(A_YEAR_AHEAD.0 + now.as_micros() as u64);
        executed.header.time = if height <= 3 { header(height).time } else { wall };
        history.append(&FinalBlock { executed: executed.into(), certificate: None }).unwrap();
        history.advance_clock(wall, now).unwrap();
        history.expire(Height(99)).unwrap();
    }
    assert_eq!(history.reader().extent().oldest, Height(89));
}

/// It keeps 70 s, and is restarted every 31 s. Each life is long enough to save the clock.
#[test]
fn a_hole_at_the_oldest_block_does_not_stop_retention_across_restarts() {
    let [whole, holed] = [false, true].map(|has_hole| {
        let mut host = host();
        host.options.history.retention.age_max = Some(Duration::from_secs(70));
        let first = host.files("history-0000000000");
        first.iter().filter(|_| has_hole).for_each(|name| host.disk.remove(name).unwrap());
        (0..10).map(|_| oldest_after(&host, 31)).max().unwrap()
    });
    assert!(whole > 20);
    assert!(holed > 20, "R4: retention by age never begins");
}

/// The first blocks are from before the time was known, and those above the gap from after a jump of the ledger's time.
#[test]
fn the_clock_does_not_begin_above_a_gap_that_follows_the_first_stamps() {
    let mut history = History::open(SimDisk::new(), host().options.history).unwrap();
    let wall = Timestamp(2 * A_YEAR_AHEAD.0);
    for (tenths, height) in (1..=3).chain((4..=30).rev()).enumerate() {
        let mut executed = (*chain(height).executed).clone();
        executed.header.time.0 += match height {
            ..=3 => 0,
            4..=20 => A_YEAR_AHEAD.0,
            _ => wall.0,
        };
        history.append(&FinalBlock { executed: executed.into(), certificate: None }).unwrap();
        history.advance_clock(wall, Duration::from_millis(100 * tenths as u64)).unwrap();
    }
    (0..30).for_each(|_| history.expire(Height(30)).unwrap());
    assert_eq!(history.reader().extent().oldest, Height(4));
}

/// The ledger's time jumped at block 21, and the wall clocks are still ahead. One peer keeps little, and has lost its
/// clock. The replica that keeps most has been rebuilt, and hears from that peer and from one whose clock is right.
#[test]
fn a_clock_that_one_peer_began_after_a_jump_ages_no_other_history() {
    let wall = Timestamp(2 * A_YEAR_AHEAD.0);
    let holding = |first: u64| {
        let mut history = History::open(SimDisk::new(), host().options.history).unwrap();
        history.give_up_through(Height(first - 1)).unwrap();
        for height in first..=30 {
            let mut executed = (*chain(height).executed).clone();
            executed.header.time.0 += if height <= 20 { A_YEAR_AHEAD.0 } else { wall.0 };
            history.append(&FinalBlock { executed: executed.into(), certificate: None }).unwrap();
        }
        history.advance_clock(wall, Duration::ZERO).unwrap();
        history
    };
    let (sound, mut short, mut rebuilt) = (holding(1), holding(21), holding(1));
    sound.clock().into_iter().for_each(|time| short.adopt_clock(time));
    [sound, short].iter().filter_map(History::clock).for_each(|time| rebuilt.adopt_clock(time));
    rebuilt.advance_clock(wall, Duration::from_millis(100)).unwrap();
    (0..30).for_each(|_| rebuilt.expire(Height(30)).unwrap());
    let oldest = rebuilt.reader().extent().oldest;
    assert_eq!(oldest, Height(1), "B2: one peer's guess has aged the history");
}

/// The chain's block, as if blocks up to `unknown` were made before the time was known, and those above 20 after
/// the ledger's time had jumped by a year.
fn stamped(height: u64, unknown: u64) -> FinalBlock {
    let mut executed = (*chain(height).executed).clone();
    executed.header.time.0 +=
        A_YEAR_AHEAD.0 * (u64::from(height > unknown) + u64::from(height > 20));
    FinalBlock { executed: executed.into(), certificate: None }
}

/// Runs retention at these seconds under a wall clock that is far ahead, and returns the oldest height.
fn age(history: &mut History<SimDisk>, seconds: impl IntoIterator<Item = u64>) -> u64 {
    for second in seconds {
        history.advance_clock(Timestamp(3 * A_YEAR_AHEAD.0), Duration::from_secs(second)).unwrap();
        (0..3).for_each(|_| history.expire(Height(99)).unwrap());
    }
    history.reader().extent().oldest.0
}

fn holding(disk: &SimDisk, blocks: impl Iterator<Item = FinalBlock>) -> History<SimDisk> {
    let mut history = History::open(disk.clone(), host().options.history).unwrap();
    blocks.for_each(|block| history.append(&block).unwrap());
    history
}

/// Each second has a block, and retention is ten seconds. From block 21 on, the ledger's time and this replica's
/// clock are a year ahead. Returns the least age, in true seconds, at which a block goes.
fn least_age_under_clocks_that_are_ahead(restarts: bool) -> u64 {
    let disk = SimDisk::new();
    let (mut history, mut ages) = (holding(&disk, [].into_iter()), Vec::new());
    for second in 1..=60 {
        if restarts && second == 21 {
            history.sync().unwrap();
            // The life was too short to save the clock.
            let saved = history.clock().unwrap();
            history = holding(&disk, [].into_iter());
            history.adopt_clock(saved);
        }
        let (block, before) = (stamped(second, 0), history.reader().extent().oldest);
        history.append(&block).unwrap();
        let (time, now) = (block.executed.header.time, Duration::from_secs(second));
        history.note_agreed_lead(Duration::from_micros(time.0) - now);
        history.advance_clock(time, now).unwrap();
        (0..3).for_each(|_| history.expire(Height(99)).unwrap());
        ages.extend((before.0..history.reader().extent().oldest.0).map(|height| second - height));
    }
    ages.into_iter().min().unwrap()
}

#[test]
fn clocks_that_step_ahead_take_no_block_early_from_a_replica_that_keeps_running() {
    let age = least_age_under_clocks_that_are_ahead(false);
    assert!(age >= 10, "L4: a block is gone after {age} of its 10 seconds");
}

/// To the replica this looks like a downtime, which it must make up for.
#[test]
#[should_panic(expected = "L4: a block is gone after 7 of its 10 seconds")]
fn clocks_that_are_ahead_take_no_block_early_from_a_replica_that_restarts() {
    let age = least_age_under_clocks_that_are_ahead(true);
    assert!(age >= 10, "L4: a block is gone after {age} of its 10 seconds");
}

/// Retention is ten seconds. The older blocks come after nine, and are then kept as if they had been there.
#[test]
fn a_wait_for_the_oldest_block_ages_nothing_that_comes_in_time() {
    let mut history = holding(&SimDisk::new(), (21..=40).map(|it| stamped(it, 0)));
    assert_eq!(age(&mut history, 0..=9), 1);
    for height in (1..=20).rev() {
        history.append(&stamped(height, 0)).unwrap();
        history.expire(Height(99)).unwrap();
    }
    assert_eq!(age(&mut history, 9..=13), 1);
    assert!(history.clock().is_some_and(|it| it.time < stamped(21, 0).executed.header.time));
}

/// A peer that keeps more may yet be sent the blocks from before the jump.
#[test]
fn a_clock_that_began_after_a_wait_is_given_to_no_peer() {
    let disk = SimDisk::new();
    let mut history = holding(&disk, (21..=40).map(|it| stamped(it, 0)));
    assert_eq!(age(&mut history, 0..=11), 21);
    assert_eq!((age(&mut history, 12..=60), history.clock()), (30, None));
    let mut history = holding(&disk, [].into_iter());
    assert_eq!((age(&mut history, 0..=1), history.clock()), (30, None));
}

#[test]
fn a_wait_counts_for_no_block_that_was_made_after_it_began() {
    let disk = SimDisk::new();
    let mut history = holding(&disk, [stamped(5, 0)].into_iter());
    let mut options = *history.options();
    options.retention.age_max = Some(Duration::from_secs(40));
    history.sync().unwrap();
    assert_eq!(age(&mut History::open(disk.clone(), options).unwrap(), 0..=31), 1);
    let blocks = disk.list().unwrap().into_iter().filter(|it| it.starts_with("history-0"));
    blocks.for_each(|name| disk.remove(&name).unwrap());
    let mut history = History::open(disk, options).unwrap();
    (30..=99).for_each(|height| history.append(&stamped(height, 0)).unwrap());
    assert_eq!(age(&mut history, 0..=40), 1);
    assert_eq!(age(&mut history, [41]), 30);
}

#[test]
fn a_wait_gives_up_nothing_that_is_young_by_the_newest_block_or_by_the_wall_clock() {
    let mut idle = holding(&SimDisk::new(), (21..=30).map(|it| stamped(it, 0)));
    assert_eq!(age(&mut idle, 0..=60), 1);
    let host = Host { wall: header(11).time, ..host() };
    host.files("history-0000000000").iter().for_each(|name| host.disk.remove(name).unwrap());
    assert_eq!(oldest_after(&host, 60), 1);
}

/// The clock begins in 1970. After 16 days it would have passed for a true one, and stayed decades behind.
#[test]
fn a_hole_above_the_first_stamps_does_not_stop_retention() {
    const LATER: u64 = 16 * 86_400;
    let mut history = holding(&SimDisk::new(), (1..=3).chain(5..=30).map(|it| stamped(it, 3)));
    assert_eq!(age(&mut history, [0, LATER]), 4);
    assert_eq!(age(&mut history, LATER..LATER + 60), 21);
}

/// It has given up the blocks before `first`, and has no clock yet.
fn keeping_from(disk: &SimDisk, first: u64) -> History<SimDisk> {
    let mut history = holding(disk, (first..=40).map(|it| stamped(it, 0)));
    history.give_up_through(Height(first - 1)).unwrap();
    history.sync().unwrap();
    history
}

/// It keeps 70 s, which is more than a guess counts in the 31 s that it takes to be saved.
fn keeping_longer(first: u64) -> History<SimDisk> {
    let mut options = host().options.history;
    options.retention.age_max = Some(Duration::from_secs(70));
    let mut history = History::open(SimDisk::new(), options).unwrap();
    (first..=40).for_each(|height| history.append(&stamped(height, 0)).unwrap());
    history
}

/// The guess is from after the jump. It is saved and restarted on, passed on by another peer, and heard alone or
/// in either order with a sound clock. Retention runs after each answer.
#[test]
fn a_guess_ages_no_older_block_whatever_way_it_takes() {
    let (disk, mut sound) = (SimDisk::new(), keeping_from(&SimDisk::new(), 1));
    age(&mut sound, [0]);
    age(&mut keeping_from(&disk, 21), 0..=31);
    let (short, mut relay) = (holding(&disk, [].into_iter()), keeping_from(&SimDisk::new(), 25));
    relay.adopt_clock(short.clock().unwrap());
    relay.adopt_clock(sound.clock().unwrap());
    for peers in [&[&short][..], &[&relay], &[&short, &sound], &[&sound, &short]] {
        let mut rebuilt = keeping_longer(1);
        for peer in peers {
            rebuilt.adopt_clock(peer.clock().unwrap());
            assert_eq!(age(&mut rebuilt, [0]), 1, "B2: one peer's guess has aged the history");
        }
        assert_eq!(rebuilt.wants_clock(), peers.len() == 1);
        assert_eq!(age(&mut rebuilt, 1..=60), 21, "retention has stopped");
    }
}

/// Every clock is such a guess after a restore of a recent backup. The peer has since deleted more, and restarted.
#[test]
fn a_guess_is_taken_once_the_blocks_below_it_are_given_up() {
    let disk = SimDisk::new();
    assert_eq!(age(&mut keeping_from(&disk, 21), 0..=31), 30);
    let guess = holding(&disk, [].into_iter()).clock().unwrap();
    let mut longer = keeping_longer(21);
    longer.adopt_clock(guess);
    assert_eq!((age(&mut longer, [0]), longer.clock()), (1, None));
    longer.give_up_through(Height(20)).unwrap();
    longer.adopt_clock(guess);
    assert_eq!(longer.clock(), Some(guess));
    let mut rebuilt = holding(&SimDisk::new(), (21..=40).map(|it| stamped(it, 0)));
    rebuilt.give_up_through(Height(20)).unwrap();
    rebuilt.adopt_clock(guess);
    assert_eq!(age(&mut rebuilt, [0; 4]), 30);
}

/// Both records of the floor are lost, so the blocks from before the jump are fetched again.
#[test]
fn a_saved_guess_ages_no_block_that_comes_back() {
    let disk = SimDisk::new();
    age(&mut keeping_from(&disk, 21), 0..=31);
    let is_record = |it: &String| it == "history-manifest" || it.starts_with("history-floor-");
    disk.list().unwrap().into_iter().filter(is_record).for_each(|it| disk.remove(&it).unwrap());
    let mut history = holding(&disk, (1..30).rev().map(|it| stamped(it, 0)));
    assert_eq!(age(&mut history, [0]), 1, "B2: its own guess has aged the history");
}

/// An older release wrote only the first frame. The clock goes on, and is taken to have begun at the floor.
#[test]
fn a_saved_clock_that_does_not_say_where_it_began_ages_no_older_block() {
    let disk = SimDisk::new();
    age(&mut keeping_from(&disk, 21), 0..=31);
    let bytes = disk.read(CLOCK).unwrap().unwrap();
    let (_, second) = kestrel_store::frame::split(&bytes, 0).unwrap();
    disk.replace(CLOCK, &bytes[..bytes.len() - second.len()]).unwrap();
    let mut rebuilt = keeping_longer(1);
    rebuilt.adopt_clock(holding(&disk, [].into_iter()).clock().unwrap());
    assert_eq!(age(&mut rebuilt, [0]), 1, "B2: one peer's guess has aged the history");
}

/// The oldest height that a peer keeps which has all blocks, a retention of a day and no clock, and asks for this one.
fn oldest_at_a_peer_of(history: &History<SimDisk>) -> u64 {
    let mut options = host().options.history;
    options.retention.age_max = Some(Duration::from_secs(86_400));
    let mut peer = History::open(SimDisk::new(), options).unwrap();
    (1..=40).for_each(|height| peer.append(&stamped(height, 0)).unwrap());
    assert_eq!((age(&mut peer, [0]), peer.wants_clock()), (1, true));
    history.clock().into_iter().for_each(|time| peer.adopt_clock(time));
    age(&mut peer, 1..=20)
}

/// Only `history-wait` says that the clock in `history-clock` began above a gap.
#[test]
fn a_clock_that_began_after_a_wait_is_given_to_no_peer_after_damage() {
    let disk = SimDisk::new();
    let mut history = holding(&disk, (21..=40).map(|it| stamped(it, 0)));
    assert_eq!((age(&mut history, 0..=60), oldest_at_a_peer_of(&history)), (30, 1));
    disk.flip_bit("history-wait", 100);
    let oldest = oldest_at_a_peer_of(&holding(&disk, [].into_iter()));
    assert_eq!(oldest, 1, "I2: a peer deletes blocks that are a minute old");
}

/// It was rebuilt, and `retention_mib` gives up the gap before the wait does.
#[test]
fn a_clock_that_began_above_what_a_limit_on_size_took_is_given_to_no_peer() {
    let mut options = host().options.history;
    (options.retention.bytes_max, options.kept_bytes_min) = (Some(2000), 0);
    let mut history = History::open(SimDisk::new(), options).unwrap();
    (21..=40).for_each(|height| history.append(&stamped(height, 0)).unwrap());
    assert!(age(&mut history, 0..=3) > 20);
    assert_eq!(oldest_at_a_peer_of(&history), 1, "I3: a peer deletes blocks that are a minute old");
}

/// How many blocks a rebuilt replica that keeps ten seconds holds at most, while it fetches from a peer that keeps
/// everything from `first` on, and has run for far longer than that.
fn most_held_while_rebuilt_from(first: u64) -> u64 {
    let mut options = host().options.history;
    options.retention.age_max = None;
    let mut peer = History::open(SimDisk::new(), options).unwrap();
    let block = |height| {
        let mut executed = (*chain(height).executed).clone();
        executed.header.time.0 += A_YEAR_AHEAD.0;
        FinalBlock { executed: executed.into(), certificate: None }
    };
    peer.give_up_through(Height(first - 1)).unwrap();
    (first..=99).for_each(|height| peer.append(&block(height)).unwrap());
    age(&mut peer, 0..=99);
    let mut rebuilt = holding(&SimDisk::new(), [].into_iter());
    let held = (first..=99).rev().map(|height| {
        rebuilt.append(&block(height)).unwrap();
        rebuilt.adopt_clock(peer.clock().unwrap());
        age(&mut rebuilt, [0]);
        let extent = rebuilt.reader().extent();
        extent.newest.next().above(extent.oldest) - extent.missing_blocks
    });
    held.max().unwrap()
}

#[test]
fn a_rebuilt_replica_keeps_to_its_retention_by_a_clock_that_began_long_ago() {
    assert_eq!(most_held_while_rebuilt_from(1), 11);
    assert_eq!(most_held_while_rebuilt_from(2), 11, "I6: it keeps far more than its retention");
}

/// The peer has lost its clock. Its first segment begins before the time was known, and ends after the jump.
#[test]
fn a_clock_that_began_at_the_end_of_a_segment_ages_no_earlier_block_of_it() {
    let mut options = host().options.history;
    options.segment_blocks_max = 25;
    let mut peer = History::open(SimDisk::new(), options).unwrap();
    (1..=40).for_each(|height| peer.append(&stamped(height, 3)).unwrap());
    assert_eq!(age(&mut peer, [0]), 1);
    let mut rebuilt = holding(&SimDisk::new(), (1..=40).rev().map(|it| stamped(it, 3)));
    assert_eq!(age(&mut rebuilt, [0; 9]), 4);
    peer.clock().into_iter().for_each(|it| rebuilt.adopt_clock(it));
    assert_eq!(age(&mut rebuilt, [0; 9]), 4, "I7: a guess has aged the history");
}

/// The jump lies in the second segment, and the first has the first true time. The clock goes on after a restart.
#[test]
fn a_clock_begins_at_the_first_true_time_within_a_segment() {
    let (disk, mut options) = (SimDisk::new(), host().options.history);
    options.segment_blocks_max = 10;
    let mut history = History::open(disk.clone(), options).unwrap();
    (1..=40).for_each(|height| history.append(&stamped(height, 3)).unwrap());
    history.sync().unwrap();
    assert_eq!(age(&mut history, [0]), 1);
    assert_eq!(history.clock().unwrap().time, stamped(4, 3).executed.header.time);
    assert_eq!(age(&mut history, 1..=30), 21);
    assert_eq!(History::open(disk, options).unwrap().clock(), history.clock());
}

/// The disk filled while the second and largest of three segments was being indexed. The limit is a fifth of the history.
#[test]
fn a_limit_on_size_frees_a_full_disk_although_most_of_the_history_has_no_index() {
    let (disk, mut options) = (SimDisk::new(), Host::new(0).options.history);
    options.segment_blocks_max = 20;
    let mut history = History::open(disk.clone(), options).unwrap();
    (1..=20).for_each(|height| history.append(chain(height)).unwrap());
    while history.seal_slice().unwrap() {}
    options.segment_blocks_max = 70;
    let mut history = History::open(disk.clone(), options).unwrap();
    (21..=99).for_each(|height| history.append(chain(height)).unwrap());
    history.sync().unwrap();

    let limit = history.reader().extent().bytes / 5;
    (options.retention.bytes_max, options.kept_bytes_min) = (Some(limit), limit);
    options.segment_blocks_max = 5;
    let oldest = |disk| {
        let history = History::open_at(disk, options, Default::default(), Some(&header(99)));
        history.map(|it| it.reader().extent().oldest.0).ok()
    };
    assert_eq!(oldest(disk.copy()), Some(21));
    disk.limit_capacity(disk.used_bytes());
    assert_eq!(oldest(disk), Some(21), "I8: the start needs space before it frees any");
}

/// No segment has an index, and each must count before the first may go. The blocks above the snapshot stay.
#[test]
fn a_start_on_a_full_disk_counts_every_segment_before_it_writes_an_index() {
    let (disk, mut options) = (SimDisk::new(), Host::new(0).options.history);
    options.segment_blocks_max = 70;
    let mut history = History::open(disk.clone(), options).unwrap();
    (1..=99).for_each(|height| history.append(chain(height)).unwrap());
    history.sync().unwrap();

    let limit = history.reader().extent().bytes / 5;
    (options.retention.bytes_max, options.kept_bytes_min) = (Some(limit), limit);
    options.segment_blocks_max = 5;
    let held = |disk, snapshot| {
        let history = History::open_at(disk, options, Default::default(), Some(&header(snapshot)));
        let extent = history.ok()?.reader().extent();
        Some((extent.oldest.0, extent.newest.0, extent.missing_blocks))
    };
    assert_eq!(held(disk.copy(), 69), Some((1, 99, 0)));
    disk.limit_capacity(disk.used_bytes());
    assert_eq!(held(disk, 99), Some((71, 99, 0)), "I8: the start needs space before it frees any");
}

/// The oldest and the newest height and the blocks missing between them, after a start with a limit of a fifth.
fn held_after_a_limit(disk: SimDisk, bytes: u64) -> Option<(u64, u64, u64)> {
    let mut options = Host::new(0).options.history;
    (options.retention.bytes_max, options.kept_bytes_min) = (Some(bytes / 5), bytes / 5);
    options.segment_blocks_max = 5;
    let history = History::open_at(disk, options, Default::default(), Some(&header(99)));
    let extent = history.ok()?.reader().extent();
    Some((extent.oldest.0, extent.newest.0, extent.missing_blocks))
}

#[test]
fn a_limit_on_size_frees_a_full_disk_that_has_lost_every_index() {
    let (disk, mut options) = (SimDisk::new(), Host::new(0).options.history);
    options.segment_blocks_max = 10;
    let mut history = History::open(disk.clone(), options).unwrap();
    (1..=99).for_each(|height| history.append(chain(height)).unwrap());
    history.sync().unwrap();
    let indexes = disk.list().unwrap().into_iter().filter(|it| it.ends_with(".index"));
    indexes.for_each(|name| disk.remove(&name).unwrap());
    let bytes = disk.used_bytes();
    disk.limit_capacity(bytes);
    let held = held_after_a_limit(disk, bytes);
    assert_eq!(held, Some((71, 99, 0)), "I8: the start needs space before it frees any");
}

/// The first segment may go only once the second counts. Most of that follows a damaged block, and must be moved.
#[test]
#[should_panic(expected = "I8: the start needs space before it frees any")]
fn a_limit_on_size_frees_a_full_disk_whose_newest_segment_is_damaged() {
    let (disk, mut options) = (SimDisk::new(), Host::new(0).options.history);
    options.segment_blocks_max = 60;
    let mut history = History::open(disk.clone(), options).unwrap();
    (1..=99).for_each(|height| history.append(chain(height)).unwrap());
    while history.seal_slice().unwrap() {}
    history.sync().unwrap();
    disk.flip_bit("history-0000000001.blocks", 8 * 1000);
    let bytes = disk.used_bytes();
    assert_eq!(held_after_a_limit(disk.copy(), bytes).map(|it| it.0 > 60), Some(true));
    disk.limit_capacity(bytes);
    let held = held_after_a_limit(disk, bytes);
    assert!(held.is_some(), "I8: the start needs space before it frees any");
}

/// Whatever the layout and whichever read fails, the clock begins at the first true time or not yet.
#[test]
fn a_clock_begins_at_no_later_block_for_a_failed_read_or_a_gap() {
    for (blocks_max, unknown) in [7, 25].into_iter().flat_map(|it| [3, 19].map(|n| (it, n))) {
        let first_true = stamped(unknown + 1, unknown).executed.header.time;
        for (missing, layout) in
            [0, 1, 3, 4, 5, 20, 21].into_iter().flat_map(|it| [0, 1, 2, 3].map(|n| (it, n)))
        {
            let (disk, mut options) = (SimDisk::new(), host().options.history);
            options.segment_blocks_max = blocks_max;
            let mut history = History::open(disk.clone(), options).unwrap();
            let heights = (1..=40).map(|it| if layout % 2 == 0 { it } else { 41 - it });
            heights
                .filter(|it| *it != missing)
                .for_each(|it| history.append(&stamped(it, unknown)).unwrap());
            while layout > 1 && history.seal_slice().unwrap() {}
            for reads in 0..6 {
                let disk = disk.copy();
                let mut history = History::open(disk.clone(), options).unwrap();
                let case = format!("{blocks_max} {unknown} {missing} {layout} {reads}");
                disk.fail_one_read_after(reads);
                let is_early =
                    |it: &History<SimDisk>| it.clock().is_none_or(|it| it.time <= first_true);
                assert!(age(&mut history, [0]) <= unknown + 1 && is_early(&history), "{case}");
                disk.heal();
                if missing > 0 {
                    history.append(&stamped(missing, unknown)).unwrap();
                }
                assert!(age(&mut history, [0; 9]) <= unknown + 1, "{case}");
                assert_eq!(history.clock().map(|it| it.time), Some(first_true), "{case}");
            }
        }
    }
}

/// The search for the first true time may run into a block that stays unreadable, until the scrub has made it a gap.
#[test]
fn a_bad_sector_in_the_first_segment_does_not_stop_retention() {
    let (whole, mut options) = (SimDisk::new(), host().options.history);
    options.segment_blocks_max = 30;
    let mut history = History::open(whole.clone(), options).unwrap();
    (1..=99).for_each(|height| history.append(&stamped(height, 3)).unwrap());
    while history.seal_slice().unwrap() {}
    let (name, mut delayed) = ("history-0000000000.blocks", 0);
    for offset in (200..4000).step_by(200) {
        let disk = whole.copy();
        let mut history = History::open(disk.clone(), options).unwrap();
        disk.fail_reads_of(name, offset..offset + 1);
        age(&mut history, [0]);
        delayed += u64::from(history.clock().is_none());
        for second in 1..60 {
            history.scrub(Duration::from_secs(second)).unwrap();
            age(&mut history, [second]);
        }
        assert!(history.reader().extent().oldest > Height(4), "offset {offset}");
    }
    assert!(delayed > 0, "no search met the sector");
}

/// Under wall clocks that are ahead, a sound clock takes a block after half of the retention. A guess takes none sooner.
#[test]
fn a_guess_ages_older_blocks_only_once_it_has_itself_counted_the_retention() {
    for seconds in 0..=40 {
        let mut peer = keeping_from(&SimDisk::new(), 21);
        (41..=99).for_each(|height| peer.append(&stamped(height, 0)).unwrap());
        age(&mut peer, 0..=seconds);
        let mut rebuilt = keeping_longer(1);
        rebuilt.adopt_clock(peer.clock().unwrap());
        assert_eq!(age(&mut rebuilt, [0; 9]), if seconds > 35 { 21 } else { 1 }, "{seconds} s");
    }
}

/// A replica that keeps ten seconds takes a guess, saves it, and loses the file's second frame to damage or to an
/// older release. Its one segment holds the newest block, so its floor is still below where the guess began.
#[test]
fn a_guess_that_was_taken_above_the_floor_ages_no_peer_after_damage() {
    let mut short = keeping_from(&SimDisk::new(), 21);
    age(&mut short, 0..=15);
    let (disk, mut options) = (SimDisk::new(), host().options.history);
    options.segment_blocks_max = 40;
    let mut relay = History::open(disk.clone(), options).unwrap();
    (1..=40).for_each(|height| relay.append(&stamped(height, 0)).unwrap());
    relay.sync().unwrap();
    relay.adopt_clock(short.clock().unwrap());
    assert_eq!((age(&mut relay, [0]), oldest_at_a_peer_of(&relay)), (1, 1));
    if let Some(bytes) = disk.read(CLOCK).unwrap() {
        let (_, second) = kestrel_store::frame::split(&bytes, 0).unwrap();
        disk.replace(CLOCK, &bytes[..bytes.len() - second.len()]).unwrap();
    }
    let oldest = oldest_at_a_peer_of(&History::open(disk, options).unwrap());
    assert_eq!(oldest, 1, "I9: a peer deletes blocks that are seconds old");
}

/// Four files that no copy can repair, since none of their pages can be read.
#[test]
fn retention_passes_four_segments_that_cannot_be_read() {
    let mut host = Host { wall: A_YEAR_AHEAD, ..Host::new(0) };
    host.options.history.segment_blocks_max = 4;
    host.trusted().settle(1..=99).unwrap();
    host.options.history.retention.age_max = Some(Duration::from_secs(10));
    let oldest_without = |files| {
        let host = host.fork();
        let (mut rig, mut names) = (host.boot(), host.files("history-0"));
        names.retain(|it| it.ends_with(".blocks"));
        names.sort();
        names[..files].iter().for_each(|name| host.disk.fail_reads_of(name, 0..u64::MAX));
        for now in (0..3000).map(|tenths| Duration::from_millis(100 * tenths)) {
            rig.now = now;
            let tick = Tick { now, peers: Vec::new() };
            for job in [ArchiveJob::AgeUntil(host.wall, None), ArchiveJob::Tick(tick)] {
                rig.command(Command::Archive(job)).unwrap();
            }
        }
        rig.node.history.extent().oldest.0
    };
    assert_eq!([0, 3].map(oldest_without), [89, 89]);
    assert_eq!(oldest_without(4), 89, "Q7: unreadable segments stop retention by age");
}

/// The start itself deletes the file with the bad sector, so the check of the other build does not need it.
#[test]
fn a_bad_sector_in_a_segment_that_the_start_deletes_does_not_stop_an_upgrade() {
    let mut host = crate::builds::on(&Host { wall: A_YEAR_AHEAD, ..Host::new(0) }, || "1".into());
    host.options.history.segment_blocks_max = 4;
    host.trusted().settle(1..=99).unwrap();
    assert_eq!(oldest_after(&host, 30), 1);
    host.options.history.retention.age_max = Some(Duration::from_secs(10));
    let host = crate::builds::on(&host, || "2".into());
    assert_eq!(oldest_after(&host.fork(), 0), 49);

    host.disk.fail_reads_of("history-0000000000.blocks", 0..512);
    let error = host.try_boot().err();
    assert_eq!(oldest_after(&host, 0), 49);
    assert!(error.is_none(), "Q8: a file that retention has deleted stops an upgrade: {error:?}");
}

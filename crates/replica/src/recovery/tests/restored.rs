//! Seven replicas whose machines are paused or restored, or whose clocks jump.
//!
//! A cluster runs the same way each time, so a snapshot of a machine is taken from a second cluster.

use std::{cell::RefCell, time::Duration};

use kestrel_types::*;

use super::{
    elapsed::empty_batch,
    replicas::{Machine, SECOND, STEP, disk},
};
use crate::*;

pub(super) const ALL: &[usize] = &[0, 1, 2, 3, 4, 5, 6];

pub(super) struct Cluster {
    pub(super) machines: Vec<Machine>,
    /// What each machine's clocks say.
    clocks: [Duration; 7],
    /// By how much each wall clock is ahead of that.
    wall_leads: [Duration; 7],
    /// The machines whose links have wire version 5.
    of_wire_5: Vec<usize>,
    /// How long each message takes.
    delay: Duration,
}

impl Cluster {
    fn of(machines: Vec<Machine>) -> Self {
        let (clocks, wall_leads, of_wire_5, delay) = Default::default();
        Self { machines, clocks, wall_leads, of_wire_5, delay }
    }

    pub(super) fn serving() -> Self {
        let start =
            |id| Machine::one_of(7, id, Incarnation(u64::from(id) + 1), disk(DiskState::Current));
        let mut cluster = Self::of((0..7).map(start).collect());
        cluster.run(ALL, 3 * SECOND);
        assert!(cluster.serve(ALL));
        cluster
    }

    fn clock(&self, id: usize) -> Clock {
        Clock {
            wall: Clock::at(self.clocks[id] + self.wall_leads[id]).wall,
            ..Clock::at(self.clocks[id])
        }
    }

    fn tell(&mut self, id: usize, event: Event) {
        let clock = self.clock(id);
        self.machines[id].replica.handle(clock, event);
    }

    /// The other processes are stopped meanwhile, and their clocks run on.
    fn run(&mut self, group: &[usize], duration: Duration) {
        self.run_with(group, duration, |_| true);
    }

    pub(super) fn run_with(
        &mut self,
        group: &[usize],
        duration: Duration,
        passes: impl Fn(&Envelope) -> bool,
    ) {
        for _ in 0..duration.div_duration_f64(STEP + self.delay) as u32 {
            self.pass(ALL, STEP);
            let mut sent = Vec::new();
            for &id in group {
                let clock = self.clock(id);
                sent.extend(self.machines[id].step(clock));
            }
            sent.retain(|it| group.contains(&it.route.to.replica.index()) && passes(it));
            self.pass(ALL, self.delay);
            sent.into_iter().for_each(|it| self.deliver(&it));
        }
    }

    fn deliver(&mut self, envelope: &Envelope) {
        let ends = [envelope.route.from, envelope.route.to].map(|it| it.replica.index());
        let version = if ends.iter().any(|id| self.of_wire_5.contains(id)) { 5 } else { 7 };
        if envelope.message.wire_version() > version {
            return;
        }
        let mut bytes = Vec::new();
        envelope.encode_into(version, &mut bytes);
        self.tell(ends[1], Event::Message(Envelope::decode(&bytes).unwrap()));
    }

    /// Only the clocks of these machines move.
    fn pass(&mut self, group: &[usize], duration: Duration) {
        group.iter().for_each(|id| self.clocks[*id] += duration);
    }

    /// Takes a machine back to where [`Self::serving`] left it.
    fn restore(&mut self, id: usize) {
        self.restore_from(Self::serving(), id);
    }

    fn restore_from(&mut self, mut past: Self, id: usize) {
        (self.machines[id], self.clocks[id]) = (past.machines.swap_remove(id), past.clocks[id]);
    }

    /// Gives a machine a new boot and an empty disk.
    fn reboot(&mut self, id: usize) {
        let life = Incarnation(100 + id as u64);
        self.machines[id] = Machine::one_of(7, id as u8, life, disk(DiskState::Unknown));
    }

    pub(super) fn status(&self, id: usize) -> Status {
        self.machines[id].replica.status(self.clock(id))
    }

    fn serve(&self, group: &[usize]) -> bool {
        group.iter().all(|id| self.status(*id).serving)
    }

    /// The leader, and then the others.
    pub(super) fn by_role(&self) -> Vec<usize> {
        let leader = self.status(0).leader.expect("it serves").index();
        (0..7).map(|offset| (leader + offset) % 7).collect()
    }

    /// A linearizable read orders a block.
    pub(super) fn read(&mut self, id: usize) {
        self.tell(id, Event::Read(CallId(0), Freshness::Linearizable));
    }

    fn evidence(&self, id: usize) -> Option<Restored> {
        match self.machines[id].halt.as_ref()? {
            Halt::Restored(evidence) => Some(*evidence),
            other => panic!("replica {id} has halted for good: {other:?}"),
        }
    }
}

fn is_heartbeat(envelope: &Envelope) -> bool {
    matches!(envelope.message, Message::Heartbeat(_))
}

#[test]
fn a_peer_proves_a_restore_that_is_too_short_for_clocks_to_tell() {
    let mut cluster = Cluster::serving();
    cluster.run(ALL, SECOND / 10);
    cluster.restore(6);
    cluster.run(ALL, SECOND / 10);
    assert!(matches!(cluster.evidence(6), Some(Restored::Heartbeat(_))));
}

#[test]
fn peers_that_missed_a_block_take_none_from_a_restored_leader() {
    let mut cluster = Cluster::serving();
    let ids = cluster.by_role();
    let (leader, before) = (ids[0], cluster.status(ids[0]).ordered);
    cluster.read(ids[1]);
    cluster.run(&ids[..4], SECOND);
    assert!(cluster.status(ids[1]).final_header.height > before);
    cluster.restore(leader);
    cluster.read(leader);
    let rest = [leader, ids[4], ids[5], ids[6]];
    cluster.run_with(&rest, SECOND / 20, |it| it.route.from.replica.index() == leader);
    assert!(cluster.status(leader).ordered > before, "it has cut another block at that height");
    cluster.run(&rest, 2 * SECOND);
    assert!(cluster.status(leader).is_in_doubt);
    assert!(ids[4..].iter().all(|id| cluster.status(*id).ordered == before));
    cluster.run(ALL, SECOND / 2);
    assert!(cluster.evidence(leader).is_some());
}

#[test]
fn no_message_overtakes_the_greeting() {
    let mut cluster = Cluster::serving();
    let ids = cluster.by_role();
    let (follower, before) = (ids[6], cluster.status(ids[6]).final_header);
    cluster.run(&ids[..6], SECOND);
    cluster.restore(follower);
    cluster.read(ids[0]);
    cluster.run_with(ALL, SECOND / 10, |it| {
        it.route.to.replica.index() != follower || !is_heartbeat(it)
    });
    cluster.run(ALL, SECOND / 10);
    assert!(cluster.evidence(follower).is_some());
    let status = cluster.status(follower);
    assert_eq!((status.final_header, status.ordered), (before, before.height));
}

#[test]
fn a_machine_that_was_rebooted_after_its_snapshot_restarts_and_does_not_stop_for_good() {
    let mut cluster = Cluster::serving();
    cluster.machines[6] = Machine::one_of(7, 6, Incarnation(99), disk(DiskState::Unknown));
    cluster.run(ALL, 3 * SECOND);
    assert!(cluster.serve(ALL));
    cluster.restore(6);
    cluster.run(ALL, SECOND);
    assert_eq!(cluster.evidence(6), Some(Restored::Successor));
}

#[test]
fn such_a_machine_restarts_although_the_first_peer_that_it_hears_has_rebooted() {
    let mut cluster = Cluster::serving();
    [0, 6].into_iter().for_each(|id| cluster.reboot(id));
    cluster.run(ALL, 5 * SECOND);
    assert!(cluster.serve(ALL));
    cluster.restore(6);
    cluster.run(&[0, 6], SECOND / 2);
    cluster.run(ALL, SECOND);
    assert_eq!(cluster.evidence(6), Some(Restored::Successor));
}

#[test]
fn such_a_machine_restarts_although_it_hears_only_a_rebooted_peer() {
    let mut cluster = Cluster::serving();
    cluster.reboot(6);
    cluster.run(ALL, 3 * SECOND);
    cluster.reboot(0);
    cluster.clocks[0] = Duration::ZERO;
    cluster.run(&ALL[..6], 3 * SECOND);
    cluster.restore(6);
    cluster.pass(&[6], 4 * SECOND);
    cluster.run(&[0, 6], 3 * SECOND);
    cluster.run(ALL, SECOND);
    assert!(cluster.evidence(6).is_some());
}

#[test]
fn rebooted_peers_do_not_outvote_one_that_can_tell() {
    let mut cluster = Cluster::serving();
    let ids = cluster.by_role();
    for id in &ids[3..6] {
        cluster.reboot(*id);
        cluster.run(&ids[..6], 3 * SECOND);
    }
    cluster.restore(ids[6]);
    cluster.run(&ids[2..], 3 * SECOND);
    assert!(!cluster.serve(&ids[6..]));
    cluster.run(ALL, 3 * SECOND);
    assert!(matches!(cluster.evidence(ids[6]), Some(Restored::LostTime(_))));
}

/// Four make a block final. The last of them is restored, and has lost too little time for any peer to tell.
fn restored_unnoticed() -> (Cluster, Vec<usize>) {
    let mut cluster = Cluster::serving();
    let ids = cluster.by_role();
    cluster.read(ids[0]);
    let is_forgotten = |it: &Envelope| it.route.from.replica.index() == ids[3] && is_heartbeat(it);
    cluster.run_with(&ids[..4], SECOND / 10, |it| !is_forgotten(it));
    cluster.restore(ids[3]);
    assert!(cluster.status(ids[0]).final_header.height > cluster.status(ids[3]).ordered);
    (cluster, ids)
}

#[test]
fn a_replica_is_not_current_below_a_certificate_that_it_knows() {
    let (mut cluster, ids) = restored_unnoticed();
    let restored_at = cluster.clocks[ids[3]];
    cluster.run_with(ALL, SECOND / 2, is_heartbeat);
    assert!(cluster.status(ids[3]).current_at <= Some(restored_at));
}

#[test]
#[should_panic(expected = "it lacks a final block")]
fn a_restored_machine_does_not_count_as_current() {
    let (mut cluster, ids) = restored_unnoticed();
    let restored_at = cluster.clocks[ids[3]];
    cluster.run_with(&ids[3..], SECOND / 2, is_heartbeat);
    assert!(cluster.status(ids[3]).current_at <= Some(restored_at), "it lacks a final block");
}

#[test]
#[should_panic(expected = "a final block is lost")]
fn a_restored_machine_that_no_peer_can_tell_makes_no_majority() {
    let (mut cluster, ids) = restored_unnoticed();
    cluster.run(&ids[3..], 3 * SECOND);
    assert!(!cluster.serve(&ids[3..]), "a final block is lost");
}

/// The fourth replica's peers have had its vote, and no heartbeat that it has forgotten.
#[test]
fn a_peer_that_has_had_only_the_forgotten_vote_proves_the_restore() {
    let mut cluster = Cluster::serving();
    let ids = cluster.by_role();
    cluster.read(ids[0]);
    cluster.run_with(ALL, SECOND / 10, |it| {
        let (from, to) = (it.route.from.replica.index(), it.route.to.replica.index());
        let is_missed = ids[4..].contains(&to) && from != ids[3];
        !is_missed && (from != ids[3] || !is_heartbeat(it))
    });
    cluster.restore(ids[3]);
    // The links that have carried anything since the snapshot are made anew.
    ids[4..].iter().for_each(|id| cluster.tell(*id, Event::Accepted(ReplicaId(ids[3] as u8))));
    cluster.run(&ids[3..], 3 * SECOND);
    assert!(matches!(cluster.evidence(ids[3]), Some(Restored::Vote(_))));
    assert!(!cluster.serve(&ids[4..5]), "a final block is lost");
}

/// Three reboot in turn while the fourth replica is away. Their raw clocks go on, or start again from `uptime`.
fn with_rebooted_peers(uptime: Option<Duration>) -> (Cluster, Vec<usize>) {
    with_peers_that_rebooted_behind(uptime, Duration::ZERO)
}

/// Likewise, but their wall clocks are behind the others' by `lag` from before the first reboot.
fn with_peers_that_rebooted_behind(
    uptime: Option<Duration>,
    lag: Duration,
) -> (Cluster, Vec<usize>) {
    let mut cluster = Cluster::serving();
    let ids = cluster.by_role();
    if !lag.is_zero() {
        ids[..4].iter().for_each(|id| cluster.wall_leads[*id] += lag);
        cluster.run(ALL, 3 * SECOND);
    }
    for id in &ids[4..] {
        cluster.reboot(*id);
        let uptime = uptime.unwrap_or(cluster.clocks[*id]);
        cluster.wall_leads[*id] = std::mem::replace(&mut cluster.clocks[*id], uptime) - uptime;
        cluster.run(&[&ids[..3], &ids[4..]].concat(), 3 * SECOND);
    }
    (cluster, ids)
}

fn finalize_without_the_last_three(cluster: &mut Cluster, ids: &[usize]) {
    cluster.read(ids[0]);
    cluster.run(&ids[..4], 3 * SECOND);
    assert!(cluster.status(ids[0]).final_header.height > cluster.status(ids[4]).ordered);
}

/// After those reboots the other three crash. Returns whether the rest serve.
fn left_with_rebooted_peers(is_restored: bool, uptime: Option<Duration>) -> bool {
    let (mut cluster, ids) = with_rebooted_peers(uptime);
    if is_restored {
        finalize_without_the_last_three(&mut cluster, &ids);
        cluster.restore(ids[3]);
        let before = cluster.status(ids[4]).ordered;
        cluster.read(ids[4]);
        cluster.run(&ids[3..], 10 * SECOND);
        assert!(cluster.status(ids[3]).is_in_doubt);
        assert!(ids[4..].iter().all(|id| cluster.status(*id).ordered <= before));
        return cluster.serve(&ids[4..]);
    }
    cluster.run(&ids[3..], 10 * SECOND);
    cluster.serve(&ids[3..])
}

#[test]
fn a_sound_replica_makes_a_majority_with_peers_that_have_all_rebooted() {
    assert!(left_with_rebooted_peers(false, None));
    assert!(left_with_rebooted_peers(false, Some(Duration::ZERO)));
}

#[test]
fn a_restored_machine_makes_no_majority_with_peers_that_have_all_rebooted() {
    assert!(!left_with_rebooted_peers(true, None));
    assert!(!left_with_rebooted_peers(true, Some(Duration::ZERO)));
}

#[test]
fn a_restored_machine_makes_no_majority_with_peers_that_rebooted_before_its_snapshot() {
    for is_of_wire_5 in [false, true] {
        let (mut cluster, ids) = restored_to_after_the_reboots();
        cluster.of_wire_5.extend(ids[4..].iter().filter(|_| is_of_wire_5));
        // The peers read its clock long before it hears them.
        cluster.run_with(&ids[3..], 3 * SECOND, |it| {
            it.route.to.replica.index() != ids[3] || !is_heartbeat(it)
        });
        cluster.run(&ids[3..], 10 * SECOND);
        assert!(!cluster.serve(&ids[4..5]), "a final block is lost");
        cluster.run(ALL, 3 * SECOND);
        assert!(cluster.evidence(ids[3]).is_some());
    }
}

#[test]
fn a_rebooted_peer_whose_wall_clock_hides_the_loss_speaks_for_no_other() {
    let (mut cluster, ids) = restored_to_after_the_reboots();
    cluster.wall_leads[ids[4]] -= 3 * SECOND;
    cluster.run(&ids[3..], 10 * SECOND);
    assert!(!cluster.serve(&ids[4..5]), "a final block is lost");
}

/// They were wrong from their boots on, so the peers have no doubt of themselves.
#[test]
#[should_panic(expected = "a final block is lost")]
fn a_restored_machine_makes_no_majority_with_rebooted_peers_whose_wall_clocks_have_all_lost_as_much()
 {
    let misled = || with_peers_that_rebooted_behind(Some(Duration::ZERO), 3 * SECOND);
    let (mut cluster, ids) = misled();
    finalize_without_the_last_three(&mut cluster, &ids);
    cluster.restore_from(misled().0, ids[3]);
    cluster.run(&ids[3..], 10 * SECOND);
    assert!(!cluster.serve(&ids[4..5]), "a final block is lost");
}

#[test]
fn rebooted_peers_whose_wall_clocks_go_back_beside_three_right_ones_count_no_restored_machine() {
    let misled = || {
        let (mut cluster, ids) = with_rebooted_peers(Some(Duration::ZERO));
        ids[4..].iter().for_each(|id| cluster.wall_leads[*id] -= 3 * SECOND);
        cluster.run(&[&ids[..3], &ids[4..]].concat(), SECOND);
        (cluster, ids)
    };
    let (mut cluster, ids) = misled();
    finalize_without_the_last_three(&mut cluster, &ids);
    cluster.restore_from(misled().0, ids[3]);
    cluster.run(&ids[3..], 10 * SECOND);
    assert!(!cluster.serve(&ids[4..5]), "a final block is lost");
}

#[test]
fn rebooted_peers_whose_wall_clocks_go_back_with_no_majority_in_touch_count_no_restored_machine() {
    let (mut cluster, ids) = restored_to_after_the_reboots();
    ids[4..].iter().for_each(|id| cluster.wall_leads[*id] -= 3 * SECOND);
    cluster.run(&ids[3..], 10 * SECOND);
    assert!(!cluster.serve(&ids[4..5]), "a final block is lost");
}

#[test]
fn a_restored_machine_whose_wall_clock_was_corrected_believes_no_rebooted_peers_that_hide_the_loss()
{
    let (mut cluster, ids) = restored_to_after_the_reboots();
    ids[4..].iter().for_each(|id| cluster.wall_leads[*id] -= 3 * SECOND);
    cluster.wall_leads[ids[3]] += 3 * SECOND;
    cluster.run(&ids[3..], 10 * SECOND);
    assert!(!cluster.serve(&ids[4..5]), "a final block is lost");
}

/// Their wall clocks begin again at the start of the test, an hour ago.
#[test]
fn peers_whose_reboots_reset_their_wall_clocks_hide_no_restore() {
    let rebooted = || {
        let mut cluster = Cluster::serving();
        let ids = cluster.by_role();
        cluster.pass(ALL, 3600 * SECOND);
        cluster.run(ALL, 3 * SECOND);
        for id in &ids[4..] {
            cluster.reboot(*id);
            cluster.clocks[*id] = Duration::ZERO;
            cluster.run(&[&ids[..3], &ids[4..]].concat(), 3 * SECOND);
        }
        (cluster, ids)
    };
    let (mut cluster, ids) = rebooted();
    finalize_without_the_last_three(&mut cluster, &ids);
    cluster.restore_from(rebooted().0, ids[3]);
    cluster.run(&ids[3..], 10 * SECOND);
    assert!(cluster.status(ids[3]).is_in_doubt && !cluster.serve(&ids[4..5]));
}

#[test]
fn a_sound_replica_among_rebooted_peers_with_wrong_clocks_waits_for_a_witness_a_correction_or_a_vouch()
 {
    for remedy in 0..3 {
        let (mut cluster, ids) = with_rebooted_peers(None);
        cluster.wall_leads[ids[4]] += 60 * SECOND;
        cluster.run(&ids[3..], 5 * SECOND);
        assert!(cluster.status(ids[3]).is_in_doubt && !cluster.serve(&ids[4..5]));
        match remedy {
            0 => cluster.run(&ids[2..], SECOND),
            1 => cluster.wall_leads[ids[4]] -= 60 * SECOND,
            // The peer with the wrong clock has only two witnesses, so it is in doubt too.
            _ => {
                for &id in &ids[3..5] {
                    assert!(cluster.status(id).is_in_doubt);
                    cluster.tell(id, Event::Vouch);
                    cluster.run(&ids[3..], STEP);
                    assert_eq!(cluster.evidence(id), Some(Restored::Vouched));
                    let clock = cluster.clock(id);
                    cluster.machines[id].halt = None;
                    cluster.machines[id].restart_with_its_clocks(7, clock);
                }
            }
        }
        cluster.run(&ids[3..], 5 * SECOND);
        assert!(cluster.serve(&ids[3..]) && !cluster.status(ids[3]).is_in_doubt, "{remedy}");
    }
}

/// Its peers have all rebooted while it was cut off, and its wall clock is wrong. It reaches the leader and two more,
/// which take its batches and are too few for it to recover with.
#[test]
fn a_gateway_that_stays_in_doubt_sends_its_members_away() {
    let mut cluster = Cluster::serving();
    let gateway = cluster.by_role()[6];
    let others = Vec::from_iter((0..7).filter(|id| *id != gateway));
    let reaching = |peers: Vec<usize>| {
        move |it: &Envelope| {
            let ends = [it.route.from, it.route.to].map(|end| end.replica.index());
            !ends.contains(&gateway) || ends.iter().any(|id| peers.contains(id))
        }
    };
    for pair in others.chunks(2) {
        pair.iter().for_each(|id| cluster.reboot(*id));
        cluster.run_with(ALL, 5 * SECOND, reaching(Vec::new()));
    }
    cluster.wall_leads[gateway] = 60 * SECOND;
    let leader = cluster.status(others[0]).leader.expect("they serve").index();
    let followers = others.iter().copied().filter(|id| *id != leader);
    cluster.run_with(ALL, 5 * SECOND, reaching(followers.take(2).chain([leader]).collect()));
    assert!(cluster.serve(&others) && cluster.evidence(gateway).is_none());
    assert!(cluster.status(gateway).is_in_doubt && !cluster.serve(&[gateway]));
}

#[test]
fn a_replica_whose_six_peers_lose_their_readings_needs_no_vouch_and_restarts_only_if_their_clocks_are_wrong()
 {
    for (wall_lead, evidence) in [(Duration::ZERO, None), (60 * SECOND, Some(Restored::NoWitness))]
    {
        let mut cluster = Cluster::serving();
        for id in 1..7 {
            cluster.wall_leads[id] = wall_lead;
            let clock = cluster.clock(id);
            cluster.machines[id].restart_as_one_of(7, clock);
        }
        cluster.run(ALL, 5 * SECOND);
        assert_eq!(cluster.evidence(0), evidence);
        assert!(evidence.is_some() || cluster.serve(ALL));
    }
}

/// The restored machine hears nothing until its new heartbeats are later than those that it has forgotten.
#[test]
fn later_heartbeats_do_not_replace_a_forgotten_one() {
    let mut cluster = Cluster::serving();
    cluster.run(ALL, SECOND / 10);
    cluster.restore(6);
    // Real heartbeats are timed in nanoseconds, and two runs share none.
    cluster.pass(&[6], Duration::from_nanos(1));
    cluster.run_with(ALL, SECOND / 4, |it| it.route.to.replica.index() != 6);
    cluster.run(ALL, SECOND / 10);
    assert!(matches!(cluster.evidence(6), Some(Restored::Heartbeat(_))));
}

#[test]
fn a_later_process_does_not_replace_a_forgotten_heartbeat() {
    let mut cluster = Cluster::serving();
    cluster.run(ALL, SECOND / 10);
    let clock = cluster.clock(6);
    cluster.machines[6].restart_as_one_of(7, clock);
    cluster.run(ALL, SECOND / 20);
    cluster.restore(6);
    cluster.pass(&[6], Duration::from_nanos(1));
    cluster.run(ALL, SECOND / 2);
    assert!(matches!(cluster.evidence(6), Some(Restored::Heartbeat(_))));
}

#[test]
fn lost_heartbeats_and_links_of_wire_version_5_restart_nobody() {
    let (mut cluster, count) = (Cluster::serving(), std::cell::Cell::new(0));
    cluster.of_wire_5.extend([0, 1, 2]);
    cluster.run_with(ALL, 3 * SECOND, |_| count.replace(count.get() + 1) % 5 != 0);
    cluster.run(&ALL[1..5], 3 * SECOND);
    assert!(cluster.serve(&ALL[1..5]));
    cluster.pass(&ALL[1..], SECOND);
    cluster.run(ALL, 3 * SECOND);
    assert!(matches!(cluster.evidence(0), Some(Restored::LostTime(_))) && cluster.serve(&ALL[1..]));
}

/// The fourth replica loses three seconds, and a final block.
fn restored_to_after_the_reboots() -> (Cluster, Vec<usize>) {
    let (mut cluster, ids) = with_rebooted_peers(Some(Duration::ZERO));
    finalize_without_the_last_three(&mut cluster, &ids);
    cluster.restore_from(with_rebooted_peers(Some(Duration::ZERO)).0, ids[3]);
    (cluster, ids)
}

#[test]
fn a_heartbeat_that_waited_out_its_senders_reboot_accuses_nobody() {
    let (mut cluster, waiting) = (Cluster::serving(), RefCell::new(Vec::new()));
    let ids = cluster.by_role();
    cluster.run_with(ALL, SECOND / 10, |it| {
        let waits = it.route.to.replica.index() == ids[3];
        waiting.borrow_mut().extend(waits.then(|| it.clone()));
        !waits
    });
    for id in &ids[4..] {
        cluster.reboot(*id);
        cluster.run(&[&ids[..3], &ids[4..]].concat(), 3 * SECOND);
    }
    waiting.take().into_iter().for_each(|it| cluster.tell(ids[3], Event::Message(it)));
    cluster.run(&ids[3..], 10 * SECOND);
    assert!(cluster.serve(&ids[3..]));
}

#[test]
fn peers_that_move_to_hosts_with_long_uptimes_restart_nobody() {
    for moved in 1..=3 {
        let mut cluster = Cluster::serving();
        (0..moved).for_each(|id| cluster.reboot(id));
        cluster.pass(&ALL[..moved], 3600 * SECOND);
        cluster.run(&[0, 6], 10 * SECOND);
        cluster.run(ALL, 10 * SECOND);
        assert!(cluster.serve(ALL), "{moved} have moved");
        assert!((0..7).all(|id| cluster.evidence(id).is_none()));
    }
}

#[test]
#[should_panic(expected = "two blocks are final")]
fn a_leader_that_loses_a_moment_makes_no_second_block_final() {
    let mut cluster = Cluster::serving();
    let ids = cluster.by_role();
    let height = cluster.machines[ids[0]].history.len();
    let [first, second] = [&ids[1..4], &ids[4..]].map(|followers| {
        cluster.restore(ids[0]);
        cluster.read(followers[0]);
        cluster.run(&[&ids[..1], followers].concat(), 2 * SECOND / 5);
        cluster.machines[followers[0]].history.get(height).map(|it| it.executed.block.clone())
    });
    assert!(
        first.zip(second).is_none_or(|(first, second)| first == second),
        "two blocks are final"
    );
}

/// No heartbeat leaves the leader between the snapshot and the restore, and the peers' votes come before their
/// heartbeats can show what it has forgotten.
#[test]
fn a_leader_that_cuts_rivals_after_losing_a_moment_restarts_and_one_that_miscomputes_stays_down() {
    for is_restored in [true, false] {
        let mut cluster = Cluster::serving();
        let ids = cluster.by_role();
        let (leader, height) = (ids[0], cluster.status(ids[0]).ordered.next());
        let votes = RefCell::new(Vec::new());
        if !is_restored {
            let wrong = |it: &mut Block| it.bytes = Block::pack(Timestamp(1 << 60), &[0; 32], &[]);
            cluster.machines[leader].alter = Some(Box::new(wrong));
        }
        cluster.read(leader);
        cluster.run_with(ALL, 6 * STEP, |it| {
            let is_for_leader = it.route.to.replica.index() == leader;
            if is_for_leader && matches!(it.message, Message::Vote(_)) {
                votes.borrow_mut().push(it.clone());
            }
            !is_for_leader && !is_heartbeat(it)
        });
        assert_eq!(cluster.status(ids[1]).final_header.height, height);
        if is_restored {
            cluster.restore(leader);
            cluster.pass(&ids[..1], STEP / 5);
            cluster.read(leader);
            cluster.run(&ids[..1], 3 * STEP);
        }
        votes.take().iter().for_each(|vote| cluster.deliver(vote));
        cluster.run(ALL, SECOND / 10);
        match &cluster.machines[leader].halt {
            Some(Halt::Restored(Restored::Block(at))) => assert!(is_restored && *at == height),
            Some(Halt::Diverged(_)) => assert!(!is_restored),
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn stopped_processes_and_drifting_clocks_restart_nobody_in_a_bare_majority() {
    let (mut cluster, day) = (Cluster::serving(), Duration::from_hours(24));
    let majority = &ALL[..4];
    for stopped in 0..4 {
        cluster.run(&majority[..stopped], 2 * SECOND);
        cluster.pass(ALL, day);
        cluster.pass(&[stopped], day * 400 / 1_000_000);
        cluster.run(majority, 3 * SECOND);
        assert!(cluster.serve(majority));
    }
}

#[test]
fn short_pauses_of_a_machine_do_not_add_up() {
    let mut cluster = Cluster::serving();
    for _ in 0..10 {
        cluster.pass(&ALL[1..], 2 * SECOND / 5);
        cluster.run(&ALL[..4], 2 * SECOND);
    }
    assert!(cluster.serve(&ALL[..4]));
    // Those that were away see the whole loss at once, and are outvoted.
    cluster.run(ALL, 3 * SECOND);
    assert!(cluster.serve(ALL));
}

#[test]
fn a_long_pause_restarts_that_machine_alone_and_proves_nothing_of_its_disk() {
    let mut cluster = Cluster::serving();
    cluster.pass(&ALL[1..], SECOND);
    cluster.run(ALL, 3 * SECOND);
    assert!(cluster.evidence(0).is_some_and(|evidence| !evidence.is_certain()));
    assert!(cluster.serve(&ALL[1..]));
}

/// The leader of a bare majority takes a batch just as its machine wakes. Returns whether it orders the batch.
/// Each message takes `delay`. A busy gateway has a block in flight when the pause begins.
fn orders_a_batch_after(pause: Duration, delay: Duration, is_busy: bool) -> bool {
    let mut cluster = Cluster::serving();
    let up = &cluster.by_role()[..4];
    cluster.delay = delay;
    cluster.run(up, 5 * SECOND);
    let log_end = |cluster: &Cluster| cluster.machines[up[0]].replica.log_end();
    for _ in 0..if is_busy { 30 } else { 0 } {
        cluster.tell(up[0], empty_batch());
        cluster.run(up, SECOND / 25);
    }
    if is_busy {
        cluster.tell(up[0], empty_batch());
        cluster.run_with(up, SECOND / 20, is_heartbeat);
        assert!(log_end(&cluster).height.0 > cluster.machines[up[0]].history.len() as u64);
    }
    cluster.pass(&up[1..], pause);
    let end = log_end(&cluster);
    cluster.tell(up[0], empty_batch());
    cluster.run(&up[..1], SECOND / 20);
    cluster.run(up, SECOND / 20 + 10 * delay);
    log_end(&cluster) != end
}

/// The delay of a message between distant sites.
const FAR: Duration = Duration::from_millis(10);

#[test]
fn a_leader_that_was_paused_dates_no_batch_of_its_own_gateway() {
    for (delay, is_busy) in [(Duration::ZERO, false), (Duration::ZERO, true), (FAR, false)] {
        assert!(orders_a_batch_after(Duration::ZERO, delay, is_busy), "{delay:?}, {is_busy}");
        assert!(!orders_a_batch_after(20 * SECOND, delay, is_busy), "{delay:?}, {is_busy}");
    }
}

#[test]
fn a_paused_leader_of_distant_sites_dates_no_batch_of_its_busy_gateway() {
    assert!(orders_a_batch_after(Duration::ZERO, FAR, true));
    assert!(!orders_a_batch_after(20 * SECOND, FAR, true), "K29: the batch is backdated");
}

#[test]
fn a_leader_that_was_paused_together_with_a_peer_dates_no_batch_of_its_idle_gateway() {
    for delay in [Duration::ZERO, FAR] {
        let mut cluster = Cluster::serving();
        let up = &cluster.by_role()[..4];
        cluster.delay = delay;
        cluster.run(up, 5 * SECOND);
        cluster.pass(&up[2..], 20 * SECOND);
        let end = cluster.status(up[0]).ordered;
        cluster.tell(up[0], empty_batch());
        cluster.run(&up[..2], SECOND / 10);
        assert_eq!(cluster.status(up[0]).ordered, end, "{delay:?}: the batch is backdated");
    }
}

/// A peer of an older release is sent no question.
#[test]
fn heartbeats_release_a_batch_if_no_peer_tells_the_date() {
    let mut cluster = Cluster::serving();
    let up = &cluster.by_role()[..4];
    cluster.run(up, 5 * SECOND);
    let end = cluster.status(up[0]).ordered;
    cluster.tell(up[0], empty_batch());
    cluster.run_with(up, SECOND / 5, is_heartbeat);
    assert!(cluster.status(up[0]).ordered > end);
}

#[test]
#[should_panic(expected = "the batch is backdated")]
fn a_leader_whose_spare_voters_fail_during_its_pause_dates_no_batch() {
    let mut cluster = Cluster::serving();
    let ids = cluster.by_role();
    cluster.pass(&ids[1..], 20 * SECOND);
    let end = cluster.status(ids[0]).ordered;
    cluster.tell(ids[0], empty_batch());
    cluster.run(&ids[..1], SECOND / 20);
    assert_eq!(cluster.status(ids[0]).ordered, end, "the batch is backdated");
}

#[test]
fn a_minority_of_clocks_that_jump_ahead_restarts_nobody() {
    for jumping in 1..=3 {
        let mut cluster = Cluster::serving();
        cluster.pass(&ALL[..jumping], 3600 * SECOND);
        cluster.run(ALL, 3 * SECOND);
        assert!(cluster.serve(ALL), "{jumping} have jumped");
    }
}

/// The blocks of the first term, in one run of its leader.
fn cut_by(leader: u8, run: u8, through: u64) -> Vec<Block> {
    let salt = authorship::tagged([run; 32], ReplicaId(leader));
    let bytes = |height| match height {
        1 => Default::default(),
        _ => Block::pack(BlockTime::default(), &salt, &[]),
    };
    (1..=through)
        .map(|height| Block { id: super::block(1, height), bytes: bytes(height) })
        .collect()
}

fn rebooted(id: u8, life: u64, blocks: Vec<Block>) -> Machine {
    let hard_state = HardState { term: Term(1), voted_for: None };
    let disk = Recovered { hard_state, blocks, ..disk(DiskState::Unknown) };
    Machine::one_of(7, id, Incarnation(10 * life + u64::from(id)), disk)
}

/// All have rebooted. Replica 3 holds two blocks of the leader's first run, and the leader those of `own`.
fn blackout(leader: u8, own: &[Block]) -> Cluster {
    let log =
        |id| if id == leader { own.to_vec() } else { cut_by(leader, 0, 1 + u64::from(id == 3)) };
    let machines = (0..7).map(|id| rebooted(id, 1, log(id))).collect();
    Cluster::of(machines)
}

fn assert_final(cluster: &Cluster, group: &[usize], blocks: &[Block]) {
    assert!(cluster.serve(group));
    for id in group {
        let history = cluster.machines[*id].history.iter().map(|it| it.executed.block.clone());
        assert_eq!(Vec::from_iter(history.take(blocks.len())), blocks);
    }
}

#[test]
fn a_recovery_round_prefers_no_rival_that_a_rebooted_leader_has_kept() {
    for leader in [0, 6] {
        let mut cluster = blackout(leader, &cut_by(leader, 1, 3));
        cluster.run(ALL, 5 * SECOND);
        assert_eq!(cluster.evidence(leader.into()), Some(Restored::Block(Height(2))));
        cluster.machines[usize::from(leader)] = rebooted(leader, 2, cut_by(leader, 1, 1));
        cluster.run(ALL, 10 * SECOND);
        assert_final(&cluster, ALL, &cut_by(leader, 0, 2));
    }
}

#[test]
fn a_recovery_round_keeps_the_blocks_that_only_their_leader_holds() {
    for leader in [0, 6] {
        let mut cluster = blackout(leader, &cut_by(leader, 0, 3));
        cluster.machines[usize::from(leader)].sync_time = SECOND / 2;
        cluster.run(ALL, 10 * SECOND);
        assert_final(&cluster, ALL, &cut_by(leader, 0, 3));
    }
}

#[test]
fn a_leader_with_a_broken_link_holds_up_no_round_for_blocks_that_a_peer_has() {
    let mut cluster = blackout(0, &cut_by(0, 0, 2));
    cluster.run_with(ALL, 10 * SECOND, |it| it.route.from.replica.0 + it.route.to.replica.0 != 1);
    assert_final(&cluster, &ALL[2..], &cut_by(0, 0, 2));
}

#[test]
fn a_leader_that_cannot_reach_the_only_holder_of_its_block_learns_of_it_through_another_peer() {
    for has_rival in [false, true] {
        let mut cluster = blackout(0, &cut_by(0, has_rival.into(), 2));
        cluster.run_with(ALL, 15 * SECOND, |it| {
            !matches!((it.route.from.replica.0, it.route.to.replica.0), (0, 3) | (3, 0))
        });
        assert_eq!(cluster.evidence(0), has_rival.then_some(Restored::Block(Height(2))));
        if !has_rival {
            assert_final(&cluster, &[1, 2, 4, 5, 6], &cut_by(0, 0, 2));
        }
    }
}

#[test]
fn a_leader_that_starts_with_rivals_of_final_blocks_does_not_diverge() {
    let mut cluster = blackout(0, &cut_by(0, 0, 2));
    cluster.run(ALL, 5 * SECOND);
    cluster.machines[0] = rebooted(0, 2, cut_by(0, 1, 3));
    cluster.run(ALL, 3 * SECOND);
    assert_eq!(cluster.evidence(0), Some(Restored::Block(Height(2))));
}

/// The second block has closed the epoch, and all start with its handover.
#[test]
fn a_leader_that_starts_with_a_rival_of_a_closing_block_finds_that_out() {
    let mut past = blackout(0, &cut_by(0, 0, 2));
    past.run(ALL, 5 * SECOND);
    let header = past.machines[3].history[1].executed.header;
    let signature = |id| (ReplicaId(id), Signature::from_bytes(&[0; 64]));
    let certificate =
        Certificate { claim: Claim::of(&header), signatures: (0..4).map(signature).collect() };
    let key = SigningKey::from_bytes(&[0; 32]).verifying_key();
    let roster = Roster { epoch: Epoch(1), ..Roster::founding([key; 7]) };
    let (balances, remainder) = Default::default();
    let handover = Handover { header, certificate, roster, balances, remainder };

    for has_rival in [false, true] {
        let start = |id: u8| {
            let mut disk = disk(DiskState::Unknown);
            disk.hard_state.term = Term(1);
            disk.blocks = cut_by(0, u8::from(has_rival && id == 0), 2);
            disk.epochs.transitions.push(handover.clone().into());
            let mut machine = Machine::one_of(7, id, Incarnation(u64::from(id) + 1), disk);
            // The headers of these machines do not cover the bytes of a block.
            let time = BlockTime { time: Timestamp(1), ..BlockTime::default() };
            let alter = move |it: &mut Block| it.bytes = Block::pack(time, &[0; 32], &[]);
            machine.alter = (has_rival && id == 0).then(|| Box::new(alter) as _);
            machine
        };
        let machines = (0..7).map(start).collect();
        let mut cluster = Cluster::of(machines);
        cluster.run(ALL, 5 * SECOND);
        assert_eq!(cluster.evidence(0), has_rival.then_some(Restored::Block(Height(2))));
        assert_eq!(cluster.serve(ALL), !has_rival, "a recovery round needs them all");
    }
}

#[test]
fn within_a_bare_majority_those_that_one_clock_accuses_wait_for_a_fifth_replica() {
    for has_jumped in [true, false] {
        let mut cluster = Cluster::serving();
        cluster.run(&ALL[..4], 3 * SECOND);
        cluster.pass(if has_jumped { &ALL[3..4] } else { &ALL[3..] }, 3 * SECOND);
        cluster.run(&ALL[..4], 10 * SECOND);
        assert!((0..4).all(|id| cluster.evidence(id).is_none()));
        cluster.machines[6] = Machine::one_of(7, 6, Incarnation(99), disk(DiskState::Unknown));
        cluster.wall_leads[6] = 60 * SECOND;
        cluster.run(&[0, 1, 2, 3, 6], 3 * SECOND);
        assert!(!cluster.serve(&[0]), "a machine that has rebooted with a wrong clock cannot tell");
        cluster.run(&ALL[..5], 5 * SECOND);
        assert_eq!(cluster.serve(&ALL[..5]), has_jumped);
        assert!((0..3).all(|id| cluster.status(id).is_in_doubt != has_jumped));
        cluster.wall_leads[6] = Duration::ZERO;
        cluster.run(ALL, 10 * SECOND);
        assert!((0..3).all(|id| cluster.evidence(id).is_none() == has_jumped));
    }
}

#[test]
fn within_a_bare_majority_a_generation_counter_ends_the_doubt_that_one_clock_has_raised() {
    for counted in [3, 2] {
        let mut cluster = Cluster::serving();
        (0..counted).for_each(|id| cluster.machines[id].replica.rely_on_generation_counter());
        cluster.run(&ALL[..4], 3 * SECOND);
        cluster.pass(&ALL[3..4], 3 * SECOND);
        cluster.run(&ALL[..4], 2 * SECOND);
        for id in 0..counted {
            assert_eq!(cluster.evidence(id), Some(Restored::SameGeneration));
            let clock = cluster.clock(id);
            cluster.machines[id].halt = None;
            cluster.machines[id].restart_with_its_clocks(7, clock);
        }
        cluster.run(&ALL[..4], 5 * SECOND);
        assert_eq!(cluster.serve(&ALL[..1]), counted == 3);
        assert_eq!(cluster.status(2).is_in_doubt, counted == 2, "another's counter does not help");
    }
}

#[test]
fn machines_that_were_paused_do_not_take_that_for_a_step_of_the_clocks() {
    for is_pause in [true, false] {
        let mut cluster = Cluster::serving();
        if is_pause {
            cluster.pass(&ALL[1..], 7200 * SECOND);
            cluster.wall_leads[0] = 7200 * SECOND;
        } else {
            cluster.wall_leads = [7200 * SECOND; 7];
        }
        // In a bare majority it stays accused, and does not restart before it would save anything.
        cluster.run(&ALL[..4], 3 * SECOND);
        assert_eq!(cluster.status(0).is_in_doubt, is_pause);
        assert!(cluster.machines[..4].iter().all(|it| it.saved_gain.is_none() == is_pause));
    }
}

/// Its peers have gone on to the next epoch, and answer its heartbeats with the handover alone.
#[test]
fn an_accused_voter_takes_a_handover_once_its_doubt_has_lasted_and_stays_accused() {
    let mut cluster = Cluster::serving();
    let key = SigningKey::from_bytes(&[0; 32]).verifying_key();
    let roster = Roster { epoch: Epoch(1), ..Roster::founding([key; 7]) };
    let (balances, remainder) = Default::default();
    let id = RosterId { epoch: roster.epoch, hash: roster.hash() };
    let last = cluster.status(0).final_header;
    let state = state_digest(balances, id.bind(remainder));
    let header = Header { height: last.height.next(), state, ..last };
    let signature = |id| (ReplicaId(id), Signature::from_bytes(&[0; 64]));
    let certificate =
        Certificate { claim: Claim::of(&header), signatures: (0..4).map(signature).collect() };
    let handover = Handover { header, certificate, roster, balances, remainder };
    for id in 0..6 {
        cluster.tell(id, Event::Handovers(vec![handover.clone()]));
    }
    cluster.pass(&ALL[..6], 7 * SECOND);

    cluster.run(ALL, SECOND / 2);
    assert_eq!(cluster.status(0).newest_epoch, Epoch(1));
    assert_eq!(cluster.status(6).newest_epoch, Epoch::FIRST);
    cluster.run(ALL, SECOND);
    let status = cluster.status(6);
    assert_eq!(status.newest_epoch, Epoch(1));
    assert!(status.is_in_doubt && !status.serving);
}

/// The others have rebooted, and one of them holds the second block or a rival of it. Nobody else has the third.
#[test]
fn a_recovery_round_takes_back_withdrawn_blocks_unless_one_has_a_rival() {
    let block = |height, bytes| Block { id: super::block(1, height), bytes };
    let cut = |height, salt| block(height, Block::pack(BlockTime::default(), &[salt; 32], &[]));
    let hard_state = HardState { term: Term(1), voted_for: None };
    for (leader, has_rival) in [(0, false), (6, false), (0, true), (6, true)] {
        let (withdrawn, second) = (vec![cut(2, 0), cut(3, 0)], cut(2, u8::from(has_rival)));
        let start = |id: u8| {
            let blocks = vec![block(1, Default::default())];
            let mut disk = Recovered { hard_state, blocks, ..disk(DiskState::Unknown) };
            if id == leader {
                (disk.disk_state, disk.withdrawn) = (DiskState::Stale, withdrawn.clone());
            }
            disk.blocks.extend((id == 3).then(|| second.clone()));
            let mut machine = Machine::one_of(7, id, Incarnation(u64::from(id) + 1), disk);
            // The others must not go on without a leader that is slow.
            machine.sync_time = SECOND / 2 * u32::from(id == leader);
            machine
        };
        let mut cluster = Cluster::of((0..7).map(start).collect());
        cluster.run(ALL, 10 * SECOND);
        assert!(cluster.serve(ALL));
        for Machine { history, .. } in &cluster.machines {
            assert_eq!(history[1].executed.block, second);
            assert_eq!(history[2].executed.block == withdrawn[1], !has_rival);
        }
    }
}

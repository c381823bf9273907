//! The route against scripted replicas, a millisecond at a time.

use rand::{SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::*;

const ROUND_TRIPS_MS: [u64; 4] = [60, 2, 40, 120];
const NEAREST: ReplicaId = ReplicaId(1);
const SPARE: ReplicaId = ReplicaId(2);
/// What a replica asks for in a cluster with 10,000 members.
const CROWD_SPREAD_MS: u32 = 4_000;

#[derive(Clone, Copy, PartialEq)]
enum Health {
    Well,
    /// It says that it is slow, and takes 90 ms more over a ping.
    Starved,
    Paused,
    Dead,
    CutOff,
}

struct World {
    route: Route,
    now: Instant,
    health: [Health; 4],
    /// When each open link's ping will be answered.
    links: [Option<Option<Instant>>; 4],
    /// Whether replicas answer their batches, or only send keep-alives.
    answering: bool,
    owed: [usize; 4],
    elapsed_ms: u64,
    wake_at: Option<Instant>,
    pings: usize,
    reconnect_spread_ms: u32,
    keep_alive_ms: u32,
    /// Whether pongs tell the round trips between the replicas, which stand in a line with the client.
    tells_round_trips: bool,
    dials: usize,
}

impl World {
    fn new() -> Self {
        let now = Instant::now();
        Self {
            route: Route::new(now, [true; 4].into_iter(), 0.5),
            now,
            health: [Health::Well; 4],
            links: [None; 4],
            answering: true,
            owed: [0; 4],
            elapsed_ms: 0,
            wake_at: Some(now),
            pings: 0,
            reconnect_spread_ms: 0,
            keep_alive_ms: 0,
            tells_round_trips: false,
            dials: 0,
        }
    }

    fn settled() -> Self {
        let mut world = Self::new();
        world.run(3_000);
        world
    }

    fn send(&mut self) {
        let id = self.route.current().unwrap();
        self.route.replica(id).sent(self.now);
        self.owed[id.index()] += 1;
        self.wake_at = Some(self.now);
    }

    fn response(&self) -> pb::SubmitResponse {
        pb::SubmitResponse {
            reconnect_spread_ms: self.reconnect_spread_ms,
            keep_alive_ms: self.keep_alive_ms,
            ..Default::default()
        }
    }

    fn note_crowd(&mut self) {
        self.reconnect_spread_ms = CROWD_SPREAD_MS;
        self.route.heard(self.now, NEAREST, &self.response());
    }

    /// The spare gives the latency through each replica that serves.
    fn report(&mut self, latencies_ms: [Option<u32>; 4]) {
        let gateway = |(replica, ms): (u32, Option<u32>)| {
            Some(pb::Gateway { replica, latency_us: ms? * 1000, round_trip_us: None })
        };
        let gateways = (0..).zip(latencies_ms).filter_map(gateway).collect();
        self.route.heard(self.now, SPARE, &pb::SubmitResponse { gateways, ..self.response() });
        self.wake_at = Some(self.now);
    }

    fn connected(&self) -> Vec<usize> {
        (0..4).filter(|&index| self.links[index].is_some()).collect()
    }

    /// Polls the route only when something was heard or it asked to be, as the driver does.
    fn run(&mut self, ms: u64) {
        for _ in 0..ms {
            self.elapsed_ms += 1;
            self.now += Duration::from_millis(1);
            let heard = (0..4).filter(|&index| self.speak(ReplicaId(index))).count();
            if heard > 0 || self.wake_at.is_some_and(|at| at <= self.now) {
                let mut actions = Vec::new();
                self.wake_at = self.route.poll(self.now, &mut actions);
                actions.into_iter().for_each(|(id, action)| self.act(id, action));
            }
        }
    }

    fn speak(&mut self, id: ReplicaId) -> bool {
        let (now, health) = (self.now, self.health[id.index()]);
        let Some(pong_at) = &mut self.links[id.index()] else { return false };
        if health == Health::Dead {
            (self.links[id.index()], self.owed[id.index()]) = (None, 0);
            self.route.replica(id).fail(now, Trouble::Unreachable("reset".into()));
            return true;
        }
        let pong = health != Health::Paused && pong_at.take_if(|at| *at <= now).is_some();
        let tick = self.owed[id.index()] > 0 && self.elapsed_ms.is_multiple_of(50);
        if health == Health::Paused || !(pong || tick) {
            return false;
        }
        let pong = pong.then_some(0);
        let gateway = |(replica, ms): (u32, u64)| {
            let round_trip_us = Some(1000 * ms.abs_diff(ROUND_TRIPS_MS[id.index()]) as u32);
            pb::Gateway { replica, latency_us: 0, round_trip_us }
        };
        let is_told = |(replica, _): &(u32, u64)| {
            self.tells_round_trips && self.health[*replica as usize] != Health::Dead
        };
        let gateways = (0..).zip(ROUND_TRIPS_MS).filter(is_told).map(gateway);
        let response = pb::SubmitResponse {
            not_serving: health == Health::CutOff,
            is_slow: health == Health::Starved,
            gateways: gateways.collect(),
            pong,
            ..self.response()
        };
        self.route.heard(now, id, &response);
        if self.answering && health == Health::Well {
            (0..std::mem::take(&mut self.owed[id.index()]))
                .for_each(|_| self.route.replica(id).answered());
        }
        true
    }

    fn act(&mut self, id: ReplicaId, action: Action) {
        let late_ms = if self.health[id.index()] == Health::Starved { 90 } else { 0 };
        let pong_at = self.now + Duration::from_millis(ROUND_TRIPS_MS[id.index()] + late_ms);
        self.dials += usize::from(action == Action::Dial);
        self.links[id.index()] = (action != Action::HangUp).then_some(Some(pong_at));
        match action {
            Action::Dial => self.route.replica(id).opened(self.now),
            Action::Ping => self.pings += 1,
            Action::Reopen | Action::HangUp => self.owed[id.index()] = 0,
        }
    }
}

#[test]
fn it_keeps_the_nearest_and_a_spare_and_is_quiet_when_idle() {
    let mut world = World::settled();
    assert!(world.route.is_settled());
    assert_eq!((world.route.usable(), world.connected()), (vec![NEAREST, SPARE], vec![1, 2]));
    world.pings = 0;
    world.run(60_000);
    assert_eq!(world.pings, 6);
}

#[test]
fn it_dials_only_the_replicas_that_could_be_among_its_best_unless_it_has_work_at_once() {
    // A round trip leaves open on which side of that replica the client is, which can cost a dial.
    for (spread, has_work, dials) in
        [(0.1, false, 4), (0.3, false, 2), (0.6, false, 3), (0.9, false, 3), (0.9, true, 4)]
    {
        let mut world = World { tells_round_trips: true, ..World::new() };
        (world.route.spread, world.reconnect_spread_ms) = (spread, CROWD_SPREAD_MS);
        if has_work {
            world.route.hurry();
        }
        world.run(2_500);
        assert!(world.route.is_settled());
        assert_eq!((world.route.current(), world.connected()), (Some(NEAREST), vec![1, 2]));
        assert_eq!(world.dials, dials, "{spread}");
    }
}

#[test]
fn a_first_replica_that_does_not_serve_delays_the_others_only_while_it_is_silent() {
    for (health, within_ms) in [(Health::Dead, 10), (Health::CutOff, 50), (Health::Paused, 1_510)] {
        let mut world = World::new();
        world.health[SPARE.index()] = health;
        world.run(within_ms);
        assert_eq!(world.route.current(), Some(NEAREST));
    }
}

#[test]
fn it_fails_over_to_replicas_that_it_has_never_measured() {
    let mut world = World { tells_round_trips: true, ..World::new() };
    world.run(3_000);
    world.health[..3].fill(Health::Dead);
    world.run(130);
    assert_eq!(world.route.current(), Some(ReplicaId(3)));
}

#[test]
fn the_death_of_a_far_replica_that_it_has_never_measured_causes_no_dial() {
    let mut world = World { tells_round_trips: true, ..World::new() };
    world.route.spread = 0.9;
    world.run(3_000);
    (world.health[0], world.dials) = (Health::Dead, 0);
    world.run(45_000);
    assert_eq!((world.dials, world.connected()), (0, vec![1, 2]));
}

#[test]
fn it_keeps_its_spare_until_a_better_one_is_ready_and_dials_none_that_is_reported_down() {
    let mut world = World::settled();
    world.dials = 0;
    world.report([None, None, Some(0), None]);
    world.run(100);
    assert_eq!(world.dials, 0);
    world.report([Some(100), Some(100), Some(100), Some(0)]);
    world.run(100);
    assert_eq!(world.route.usable(), [NEAREST, SPARE]);
    world.run(100);
    assert_eq!(world.connected(), [1, 3]);
}

#[test]
fn one_of_a_crowd_gives_its_spare_time_to_take_the_crowd_in() {
    let mut world = World::settled();
    world.keep_alive_ms = 150;
    world.note_crowd();
    (world.health[NEAREST.index()], world.health[SPARE.index()]) = (Health::Dead, Health::Paused);
    world.run(1);
    world.send();
    world.run(450);
    assert_eq!((world.route.current(), world.connected()), (Some(SPARE), vec![2]));
    world.run(100 + ROUND_TRIPS_MS[0]);
    assert_eq!(world.route.current(), Some(ReplicaId(0)));
}

#[test]
fn a_gateway_that_two_others_beat_only_slightly_keeps_one_spare() {
    let mut world = World::settled();
    // With a 32nd of each round trip, these cost 119.9, 120.1, 119.3 and 123.8 ms.
    world.report([Some(58), Some(118), Some(78), Some(0)]);
    world.run(3_000);
    assert_eq!((world.route.current(), world.connected()), (Some(NEAREST), vec![1, 2]));
}

#[test]
fn it_leaves_a_starved_gateway_with_its_batches_until_that_says_that_it_is_well() {
    let mut world = World::settled();
    world.health[NEAREST.index()] = Health::Starved;
    world.send();
    world.run(50);
    assert_eq!((world.route.current(), world.owed[NEAREST.index()]), (Some(SPARE), 0));
    world.run(30_000);
    assert_eq!((world.route.current(), world.connected()), (Some(SPARE), vec![0, 1, 2]));
    world.health[NEAREST.index()] = Health::Well;
    world.run(2_200);
    assert_eq!((world.route.current(), world.connected()), (Some(NEAREST), vec![1, 2]));
}

#[test]
fn a_starved_gateway_keeps_its_batches_if_there_is_no_other() {
    let mut world = World::settled();
    world.health = [Health::Dead, Health::Starved, Health::Dead, Health::Dead];
    world.send();
    world.run(3_000);
    assert_eq!((world.route.current(), world.owed[NEAREST.index()]), (Some(NEAREST), 1));
}

#[test]
fn it_leaves_a_paused_replica_within_200_ms_and_warms_another_spare() {
    let mut world = World::settled();
    world.health[1] = Health::Paused;
    world.send();
    world.run(170);
    assert_eq!(world.route.current(), Some(NEAREST));
    world.run(30);
    assert_eq!(world.route.current(), Some(SPARE));
    assert_eq!(world.owed[NEAREST.index()], 0, "its batch is abandoned");
    world.run(20);
    assert_eq!(world.connected(), [0, 1, 2]);
    world.run(80);
    assert_eq!(world.route.troubles(), [(NEAREST, Trouble::Silent)]);
    assert_eq!(world.route.usable(), [SPARE, ReplicaId(0)]);
}

#[test]
fn a_second_failure_before_the_spare_is_replaced_costs_only_a_connection_more() {
    for (failure, noticed_ms) in [(Health::Dead, 1), (Health::Paused, 200 + ROUND_TRIPS_MS[2])] {
        let mut world = World::settled();
        world.note_crowd();
        world.health[NEAREST.index()] = Health::Paused;
        world.send();
        world.run(200);
        world.send();
        world.run(100);
        assert_eq!(world.route.usable(), [SPARE]);
        world.health[SPARE.index()] = failure;
        world.send();
        world.run(noticed_ms + ROUND_TRIPS_MS[0] + 1);
        assert_eq!(world.route.current(), Some(ReplicaId(0)));
    }
}

#[test]
fn the_clients_of_a_dead_replica_do_not_all_shake_hands_at_once() {
    for dead in [NEAREST, SPARE] {
        let dialled_ms = |tenths: u32| {
            let mut world = World::settled();
            world.route.spread = f64::from(tenths) / 10.0;
            world.note_crowd();
            world.health[dead.index()] = Health::Dead;
            world.run(1);
            world.send();
            world.run(100);
            // The one that is left has been heard since, and is now late with a keep-alive.
            let left = world.route.current().unwrap().index();
            world.health[left] = Health::Paused;
            world.send();
            world.run(120);
            world.health[left] = Health::Well;
            (221..5_000).find(|_| {
                world.run(1);
                assert!(world.links[3].is_none());
                world.links[0].is_some()
            })
        };
        let times = Vec::from_iter((1..10).map(|tenths| dialled_ms(tenths).unwrap()));
        assert!(times.windows(2).all(|pair| pair[1] >= pair[0] + 300), "{times:?}");
    }
}

#[test]
fn one_of_a_crowd_seldom_dials_a_dead_replica_until_that_is_reported_to_serve() {
    let mut world = World { keep_alive_ms: 150, ..World::new() };
    world.run(3_000);
    world.health[NEAREST.index()] = Health::Dead;
    world.report([Some(0), None, Some(0), Some(0)]);
    world.run(2_000);
    world.dials = 0;
    world.run(10_000);
    world.health[NEAREST.index()] = Health::Well;
    world.report([Some(0); 4]);
    world.run(1_000);
    assert_eq!(world.dials, 0);
    world.run(2_000);
    assert_eq!(world.route.current(), Some(NEAREST));
}

#[test]
fn it_leaves_a_failed_replica_and_returns_only_after_its_probation() {
    for failure in [Health::Dead, Health::CutOff, Health::Paused] {
        let mut world = World::settled();
        world.health[1] = failure;
        world.send();
        world.run(10_000);
        assert_eq!(world.route.current(), Some(SPARE));
        world.health[1] = Health::Well;
        world.run(900);
        assert_eq!(world.route.current(), Some(SPARE));
        world.run(2_500);
        assert_eq!((world.route.current(), world.connected()), (Some(NEAREST), vec![1, 2]));
    }
}

#[test]
fn it_gets_past_three_paused_replicas_within_half_a_second() {
    let mut world = World::settled();
    world.health[..3].fill(Health::Paused);
    for _ in 0..2 {
        world.send();
        world.run(240);
    }
    assert_eq!(world.route.current(), Some(ReplicaId(3)));
}

#[test]
fn it_waits_for_its_turn_at_a_replica_that_serves() {
    let mut world = World::settled();
    world.answering = false;
    world.send();
    for _ in 0..20 {
        world.run(1_000);
        assert_eq!(world.route.current(), Some(NEAREST));
    }
    world.health[NEAREST.index()] = Health::CutOff;
    world.run(50);
    assert_eq!(world.route.current(), Some(SPARE));
    assert_eq!(world.owed[NEAREST.index()], 0, "its batch is abandoned");
}

/// Pauses the current replica for `pause_ms`, and says whether the client stays with it.
fn stays_through(world: &mut World, pause_ms: u64) -> bool {
    let current = world.route.current().unwrap();
    world.health[current.index()] = Health::Paused;
    world.send();
    world.run(pause_ms);
    let stays = world.route.replica(current).is_usable();
    world.health[current.index()] = Health::Well;
    world.run(100);
    stays
}

#[test]
fn each_false_alarm_makes_it_slower_to_leave_any_replica_but_only_for_a_while() {
    for (alarms_ms, calm_ms, pause_ms, stays) in
        [(&[300][..], 0, 450, true), (&[300, 800], 0, 1200, true), (&[300], 4_000, 450, false)]
    {
        let mut world = World::settled();
        assert!(alarms_ms.iter().all(|alarm_ms| !stays_through(&mut world, *alarm_ms)));
        world.run(calm_ms);
        assert_eq!(stays_through(&mut world, pause_ms), stays, "{alarms_ms:?}");
    }
}

#[test]
fn however_patient_it_has_grown_it_leaves_a_silent_replica_that_the_spare_reports_down() {
    let mut world = World::settled();
    stays_through(&mut world, 1500);
    world.run(1500);
    assert_eq!(world.route.current(), Some(NEAREST));
    world.send();
    world.report([Some(0), None, Some(0), Some(0)]);
    world.run(200);
    assert_eq!(world.route.current(), Some(NEAREST), "it still speaks");

    world.health[NEAREST.index()] = Health::Paused;
    world.send();
    world.run(100);
    world.report([Some(0), None, Some(0), Some(0)]);
    world.run(1);
    assert_eq!(world.route.current(), Some(SPARE));
}

#[test]
fn it_outwaits_a_lost_packet_at_a_crowded_gateway_unless_the_spare_reports_that_down() {
    for (is_reported, stays_ms, left_ms) in [(false, 450, 500), (true, 160, 180)] {
        let mut world = World { keep_alive_ms: 150, ..World::new() };
        world.run(3_000);
        world.health[NEAREST.index()] = Health::Paused;
        world.send();
        world.report([Some(0), (!is_reported).then_some(0), Some(0), Some(0)]);
        world.run(stays_ms);
        assert_eq!(world.route.current(), Some(NEAREST));
        world.run(left_ms - stays_ms);
        assert_eq!(world.route.current(), Some(SPARE));
    }
}

#[test]
fn after_a_blackout_one_of_a_crowd_finds_a_far_replica_too() {
    for (back, within_ms) in [(NEAREST, 2_100), (ReplicaId(3), 6_200)] {
        let mut world = World { keep_alive_ms: 150, ..World::new() };
        world.run(3_000);
        world.health = [Health::Dead; 4];
        world.run(30_000);
        world.health[back.index()] = Health::Well;
        world.run(within_ms);
        assert_eq!(world.route.current(), Some(back));
    }
}

#[test]
fn one_of_a_crowd_that_has_done_without_its_nearest_two_is_soon_back_after_its_own_outage() {
    let mut world = World { keep_alive_ms: 150, ..World::new() };
    world.run(3_000);
    let far_only = [Health::Well, Health::Dead, Health::Dead, Health::Well];
    for (health, ms) in [(far_only, 10_000), ([Health::Dead; 4], 100), (far_only, 300)] {
        world.health = health;
        world.run(ms);
    }
    assert_eq!(world.route.usable().len(), KEPT);
}

#[test]
fn in_a_long_outage_one_of_a_crowd_dials_the_far_replicas_in_turn() {
    for outage_ms in (10_000..16_000).step_by(500) {
        let mut world = World { keep_alive_ms: 150, ..World::new() };
        world.run(3_000);
        world.health = [Health::Dead; 4];
        world.run(outage_ms);
        world.health = [Health::Well, Health::Dead, Health::Dead, Health::Well];
        world.run(2_400);
        assert!(world.route.current().is_some(), "after {outage_ms} ms");
    }
}

#[test]
fn after_a_short_blackout_one_of_a_crowd_shakes_hands_only_with_the_two_that_it_keeps() {
    let mut world = World { keep_alive_ms: 150, ..World::new() };
    world.run(3_000);
    world.health = [Health::Dead; 4];
    world.run(1_500);
    (world.health, world.keep_alive_ms) = ([Health::Well; 4], 0);
    for _ in 0..10_000 {
        world.run(1);
        assert!(world.links[0].is_none() && world.links[3].is_none());
    }
    assert_eq!(world.route.usable(), [NEAREST, SPARE]);
    assert!(stays_through(&mut world, 450), "the rest of the crowd may still be connecting");
}

#[test]
fn it_moves_to_the_replica_through_which_a_transfer_takes_least_time() {
    let mut world = World::settled();
    world.report([Some(100), Some(200), Some(150), Some(10)]);
    world.run(500);
    assert_eq!((world.route.current(), world.connected()), (Some(ReplicaId(3)), vec![0, 3]));
}

#[test]
fn a_spares_outdated_latencies_last_only_until_the_current_replica_speaks_again() {
    let mut world = World::settled();
    let gateway = |(replica, ms): (u32, u32)| pb::Gateway {
        replica,
        latency_us: ms * 1000,
        round_trip_us: None,
    };
    let gateways = (0..).zip([200, 200, 200, 10]).map(gateway).collect();
    world.route.heard(world.now, NEAREST, &pb::SubmitResponse { gateways, ..world.response() });
    world.report([Some(100), Some(100), Some(100), Some(200)]);
    world.run(500);
    assert_eq!(world.route.current(), Some(NEAREST));
    world.send();
    world.run(500);
    assert_eq!(world.route.current(), Some(ReplicaId(3)));
}

#[test]
fn it_does_not_blame_the_replica_when_its_own_process_stalls() {
    let mut world = World::settled();
    world.send();
    world.now += Duration::from_millis(700);
    world.route.poll(world.now, &mut Vec::new());
    assert_eq!(world.route.current(), Some(NEAREST));
}

#[test]
fn it_grows_patient_with_a_replica_that_is_heard_unevenly() {
    let mut world = World::settled();
    for gap_ms in [149, 249, 449] {
        world.send();
        world.health[1] = Health::Paused;
        world.run(gap_ms);
        world.health[1] = Health::Well;
        world.run(50);
        assert_eq!(world.route.current(), Some(NEAREST), "{gap_ms}");
    }
}

#[test]
fn it_connects_in_the_end_however_slow_a_crowd_makes_the_handshake() {
    const HANDSHAKE: Duration = Duration::from_secs(12);
    let mut now = Instant::now();
    let (mut route, mut dialled_at) = (Route::new(now, [true].into_iter(), 0.5), None);
    for _ in 0..600 {
        now += Duration::from_millis(100);
        let mut actions = Vec::new();
        route.poll(now, &mut actions);
        for (_, action) in actions {
            dialled_at = (action == Action::Dial).then_some(now);
        }
        if dialled_at.is_some_and(|at| now >= at + HANDSHAKE) {
            return;
        }
    }
    panic!("every handshake was given up before it could end");
}

/// E6: the replica wakes from a long pause, says that it serves, and loses power before its first pong.
#[test]
fn a_replica_that_has_spoken_is_dialled_again_after_the_shortest_silence() {
    let mut now = Instant::now();
    let (mut replica, mut detector) = (Replica::new(now), Detector::new(now));
    for _ in 0..90 {
        now += Duration::from_secs(1);
        _ = replica.tend(now, Need::Urgent, 0.5);
    }
    replica.opened(now);
    replica.heard(now, true, &mut detector);
    let hangs_up_after = (1..=30).find(|_| {
        now += Duration::from_secs(1);
        replica.observe(now, &mut detector);
        replica.tend(now, Need::Urgent, 0.5) == Ok(Action::HangUp)
    });
    assert_eq!(hangs_up_after, Some(5));
}

#[test]
fn it_keeps_more_replicas_only_while_reads_need_them_and_sends_as_before() {
    let mut world = World::settled();
    for (needed, connected) in [(3, &[0, 1, 2][..]), (4, &[0, 1, 2, 3]), (9, &[0, 1, 2, 3])] {
        world.route.keep(world.now, needed);
        world.wake_at = Some(world.now);
        world.run(9_000);
        assert_eq!((&world.connected()[..], world.route.current()), (connected, Some(NEAREST)));
    }
    world.run(1_010);
    assert_eq!(world.connected(), [1, 2]);
}

#[test]
fn it_abandons_batches_only_at_an_unusable_replica_and_only_once_they_can_go_elsewhere() {
    let mut world = World::settled();
    world.answering = false;
    world.send();
    world.route.pass_over(world.now, NEAREST);
    world.run(500);
    assert_eq!((world.route.current(), world.owed[NEAREST.index()]), (Some(SPARE), 1));

    world.health = [Health::Dead, Health::CutOff, Health::Dead, Health::Dead];
    world.run(3_000);
    assert_eq!((world.route.current(), world.owed[NEAREST.index()]), (None, 1));
    world.health[SPARE.index()] = Health::Well;
    world.run(2_100);
    assert_eq!((world.route.current(), world.owed[NEAREST.index()]), (Some(SPARE), 0));
}

#[test]
fn it_settles_once_one_replica_serves_whatever_went_wrong_before() {
    const HEALTHS: [Health; 4] = [Health::Well, Health::Paused, Health::Dead, Health::CutOff];
    for seed in 0..200 {
        let (mut world, rng) = (World::new(), &mut StdRng::seed_from_u64(seed));
        world.reconnect_spread_ms = CROWD_SPREAD_MS;
        for _ in 0..6 {
            world.health = world.health.map(|_| *HEALTHS.choose(rng).unwrap());
            world.run(*[5, 50, 200, 700, 6_000].choose(rng).unwrap());
            // The client's own process may stall too.
            world.now += Duration::from_millis(*[0, 0, 300, 8_000].choose(rng).unwrap());
        }
        world.health[seed as usize % 4] = Health::Well;
        // A stall can pass for a long round trip, and that replica may then be silent for as long.
        let settles = (0..60_000).any(|_| {
            world.run(1);
            world.route.is_settled()
        });
        assert!(settles, "seed {seed}: {:?}", world.route.troubles());
    }
}

#[test]
fn it_leaves_a_gateway_that_still_speaks_once_that_is_unlisted_and_a_batch_is_late() {
    for (listing, age_ms, stays) in [(Some(0), 5_000, true), (None, 90, true), (None, 110, false)] {
        let mut world = World::settled();
        (world.answering, world.route.oldest_sent_at) = (false, Some(world.now));
        world.send();
        world.report([Some(0), listing, Some(0), Some(0)]);
        world.run(age_ms);
        assert_eq!(world.route.current() == Some(NEAREST), stays, "{listing:?}, {age_ms} ms");
        assert_eq!(world.owed[NEAREST.index()], usize::from(stays));
    }
}

#[test]
fn an_idle_client_leaves_a_silent_gateway_on_its_spares_word_and_returns_only_on_that() {
    let mut world = World::settled();
    world.health[NEAREST.index()] = Health::Paused;
    world.report([Some(0), None, Some(0), Some(0)]);
    world.run(80);
    assert_eq!(world.route.current(), Some(SPARE));
    world.health[NEAREST.index()] = Health::Well;
    world.run(5_000);
    assert_eq!(world.route.current(), Some(SPARE));
    world.report([Some(0); 4]);
    world.run(1);
    assert_eq!(world.route.current(), Some(NEAREST));
}

#[test]
fn it_does_not_return_to_a_gateway_that_has_come_to_be_slow_during_its_probation() {
    let mut world = World::settled();
    assert!(!stays_through(&mut world, 300));
    world.health[NEAREST.index()] = Health::Starved;
    for _ in 0..3_000 {
        world.run(1);
        assert_eq!(world.route.current(), Some(SPARE));
    }
}

#[test]
fn a_slow_gateway_is_left_to_answer_a_queue() {
    let mut world = World::settled();
    (world.answering, world.route.oldest_sent_at) = (false, Some(world.now));
    world.send();
    world.run(2_000);
    world.health[NEAREST.index()] = Health::Starved;
    world.run(1_000);
    assert_eq!((world.route.current(), world.owed[NEAREST.index()]), (Some(SPARE), 1));
    world.health[NEAREST.index()] = Health::CutOff;
    world.run(100);
    assert_eq!(world.owed[NEAREST.index()], 0);
}

#[test]
fn it_stays_away_longer_from_a_gateway_that_keeps_falling_silent() {
    let mut world = World::settled();
    for (well_ms, away_s) in [(0, 1), (5_000, 7), (5_000, 59), (5_000, 59), (15_000, 1)] {
        world.run(well_ms);
        assert!(!stays_through(&mut world, 300));
        let is_back = |_: &u32| {
            world.run(1_000);
            world.route.current() == Some(NEAREST)
        };
        assert_eq!((1..100).find(is_back), Some(away_s + u32::from(away_s > 1)));
    }
}

#[test]
fn it_probes_once_for_a_missed_keep_alive_unless_the_gateway_is_crowded() {
    for (keep_alive_ms, probes) in [(0, 1), (150, 0)] {
        let mut world = World { keep_alive_ms, ..World::new() };
        world.run(3_000);
        let (round_trip, pings) = (world.route.replica(NEAREST).round_trip(), world.pings);
        (0..5).for_each(|_| assert!(stays_through(&mut world, 180)));
        assert_eq!(world.pings - pings, 5 * probes);
        assert_eq!(world.route.replica(NEAREST).round_trip(), round_trip);
    }
}

#[test]
fn the_clients_of_a_crowd_keep_one_gateway_and_scatter_over_the_spares_that_are_nearly_as_good() {
    for (reconnect_spread_ms, shares) in [
        (1_500, [0..=0, 0..=0, 100..=100, 0..=0]),
        (CROWD_SPREAD_MS, [35..=65, 0..=0, 35..=65, 0..=0]),
    ] {
        let mut heirs = [0; 4];
        for nth in 0..100 {
            let mut world = World { reconnect_spread_ms, tells_round_trips: true, ..World::new() };
            world.route.spread = f64::from(nth) / 100.0;
            world.run(3_000);
            assert_eq!((world.route.current(), world.connected().len()), (Some(NEAREST), KEPT));
            world.health[NEAREST.index()] = Health::Dead;
            world.run(1);
            let heir = world.route.current().unwrap();
            world.run(6_000);
            assert_eq!(world.route.current(), Some(heir));
            heirs[heir.index()] += 1;
        }
        assert!(shares.iter().zip(&heirs).all(|(share, it)| share.contains(it)), "{heirs:?}");
    }
}

#[test]
fn a_reopened_stream_has_none_of_the_old_ones_credit() {
    let now = Instant::now();
    let mut replica = Replica::new(now);
    (replica.credit, replica.is_slow) = (1000, true);
    replica.sent(now);
    assert!(replica.abandon_if_unfit(now, true));
    assert_eq!(replica.credit, 1);
}

//! Runs whose faults wait for a condition, so that they meet their cases whatever course a seed takes.

use kestrel_types::ReplicaId;

use crate::{
    Mark, event_queue::NEVER, machine::Death, nemesis::Fault, process::WorkerThread, rng::ms,
    scenario::Scenario, trace::Trace, world::World,
};

/// The first few seeds whose scenarios fit, once they serve. They have no faults of their own.
fn calm_worlds(fits: fn(&Scenario) -> bool) -> impl Iterator<Item = World> {
    let worlds = (0..).map(|seed| World::new(seed, Trace::new(false)));
    let fitting = worlds.filter(move |it| {
        fits(&it.scenario) && !it.scenario.is_swamped() && !it.upgrade.is_planned()
    });
    fitting.take(4).map(|mut world| {
        (world.scenario.storm, world.scenario.ambush) = (NEVER, 0.0);
        world.nemesis.retire();
        world.set_up();
        world.wait_for(|it| it.answers.acknowledged > 0 && it.replicas().all(|id| it.is_whole(id)));
        world
    })
}

impl World {
    fn wait_for(&mut self, condition: impl Fn(&Self) -> bool) {
        assert_eq!(self.run_until(condition), Ok(()), "seed {}", self.seed);
    }

    fn finish(&mut self) {
        self.scenario.storm = self.now();
        self.wait_for(|_| false);
    }
}

#[test]
fn four_machines_that_pause_beside_three_lost_disks_forget_nothing() {
    for mut world in calm_worlds(|it| it.replicas == 7) {
        let leader = world.replicas().find_map(|id| world.status(id)?.leader).expect("it serves");
        let ids = Vec::from_iter((0..7).map(|nth| ReplicaId((leader.0 + nth) % 7)));
        // The leader's is the last copy of what becomes final now.
        world.partition(&ids[4..], world.now() + ms(3000));
        let before = world.status(leader).expect("it is running").ordered;
        world.wait_for(|it| it.chain.height() > before);
        let until = world.now() + ms(8000);
        for (nth, id) in (0..).zip([leader, ids[4], ids[5], ids[6]]) {
            world.pause_machine(id, until - nth * ms(2000));
        }
        ids[1..4].iter().for_each(|id| world.strike(*id, Fault::Wipe));
        world.wait_for(|it| it.machine(leader).lives > 0);
        world.finish();
        assert!(world.marks.counts().any(|it| it == (Mark::BackFromEmptyDisk, 3)));
    }
}

#[test]
fn a_machine_that_is_started_during_its_pause_loses_no_more_time() {
    for mut world in calm_worlds(|it| it.replicas == 3) {
        let victim = ReplicaId(0);
        world.pause_machine(victim, world.now() + ms(60_000));
        world.kill(victim, Death::Machine);
        world.wait_for(|it| it.machine(victim).process.is_some());
        let lost = world.machine(victim).raw.lost(world.now());
        world.finish();
        assert_eq!(world.machine(victim).raw.lost(world.now()), lost);
    }
}

/// The clients' timeouts have grown to 30 s in the pause, and their new connections get no response.
#[test]
fn clients_return_to_a_replica_that_loses_power_as_it_accepts_them_after_a_long_pause() {
    for mut world in calm_worlds(|it| it.replicas == 1) {
        let (only, until) = (ReplicaId(0), world.now() + ms(40_000));
        WorkerThread::ALL.into_iter().for_each(|it| world.process(only).stall(it, until));
        world.long_pause = Some(world.now()..until);
        while world.now() < until || !world.port(only).has_unanswered_stream() {
            let steps = world.steps;
            world.wait_for(|it| it.steps > steps);
        }
        world.kill(only, Death::Machine);
        world.finish();
    }
}

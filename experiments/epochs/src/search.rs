//! Exhaustive search over 64-bit fingerprints of states, and random walks for larger clusters.

use std::{
    collections::{HashSet, VecDeque},
    hash::{BuildHasher, BuildHasherDefault, Hasher},
};

use crate::{
    log::TERMS,
    properties::Violation,
    protocol::{Model, Step},
    state::State,
};

#[derive(Default)]
pub(crate) struct Outcome {
    pub(crate) states: u64,
    /// Those in which every fault has struck and the last epoch has certified a block.
    pub(crate) at_end: u64,
    pub(crate) is_cut_short: bool,
    pub(crate) found: Option<(Violation, Vec<Step>)>,
}

impl Outcome {
    fn visit<const N: usize>(
        &mut self,
        model: &Model,
        state: &State<N>,
        wanted: &[Violation],
    ) -> Option<Violation> {
        let epoch = usize::from(state.settled.end().0 / TERMS);
        self.states += 1;
        self.at_end += u64::from(state.faults_left == 0 && epoch + 1 == model.rosters.len());
        wanted.iter().copied().find(|it| it.is_in(model, state))
    }
}

/// With `traces` it goes breadth first and gives a shortest trace. Depth first needs far less memory.
pub(crate) fn exhaust<const N: usize>(
    model: &Model,
    wanted: &[Violation],
    traces: bool,
    states_max: u64,
) -> Outcome {
    let (mut outcome, mut steps) = (Outcome::default(), Vec::new());
    let mut seen = HashSet::<u64, BuildHasherDefault<Mixer>>::default();
    let mut trail = Vec::<(Option<u32>, Step)>::new();
    let mut open = VecDeque::from_iter(model.starts::<N>().into_iter().map(|it| (it, None)));
    while let Some((state, at)) = if traces { open.pop_front() } else { open.pop_back() } {
        if let Some(violation) = outcome.visit(model, &state, wanted) {
            let path = std::iter::successors(at, |it: &u32| trail[*it as usize].0);
            let mut trace = Vec::from_iter(path.map(|it| trail[it as usize].1));
            trace.reverse();
            outcome.found = Some((violation, trace));
            break;
        }
        if outcome.states >= states_max {
            outcome.is_cut_short = true;
            break;
        }
        // After that a term and a height name no single block, and a fork would be an artefact.
        if state.led_twice {
            continue;
        }
        model.steps(&state, &mut steps);
        for &step in &steps {
            let mut next = state;
            model.take(&mut next, step);
            if next != state && seen.insert(seen.hasher().hash_one(next)) {
                open.push_back((next, traces.then_some(trail.len() as u32)));
                trail.extend(traces.then_some((at, step)));
            }
        }
    }
    outcome
}

/// Each walk draws its own weights for the kinds of step, and lets a changing set of machines sleep.
pub(crate) fn walk<const N: usize>(model: &Model, wanted: &[Violation], walks: u64) -> Outcome {
    let (mut outcome, mut steps, starts) = (Outcome::default(), Vec::new(), model.starts::<N>());
    let mut counter = 0u64;
    let mut draw = |below: u64| {
        counter += 1;
        BuildHasherDefault::<Mixer>::default().hash_one(counter) % below
    };
    for _ in 0..walks {
        let (mut state, mut trace) = (starts[draw(starts.len() as u64) as usize], Vec::new());
        let (ballots, faults, entries) = (1 << draw(4), 1 << draw(5), 4 << draw(7));
        let mut asleep = 0;
        for _ in 0..400 {
            if draw(25) == 0 {
                asleep = draw(1 << N) & draw(1 << N);
            }
            model.steps(&state, &mut steps);
            let weight = |step: &Step| {
                let (id, weight) = match *step {
                    Step::Ballot { voter, candidate, term } => {
                        let it = state.at[candidate].ballots;
                        let backers = if it.term == term { it.voters.count_ones() } else { 0 };
                        (voter, ballots + 300 * u64::from(backers))
                    }
                    Step::Elect { candidate, .. } => (candidate, 1),
                    Step::Strike(id, _) | Step::CopyDisk(id) => (id, faults),
                    Step::Enter { id, .. } => (id, entries),
                    Step::Append { follower: id, .. } | Step::Pull { id, .. } => (id, 60),
                    _ => return 120,
                };
                weight * (!asleep >> id & 1)
            };
            let mut point = draw(steps.iter().map(weight).sum::<u64>().max(1)) as i64;
            let Some(&step) = steps.iter().find(|it| {
                point -= weight(it) as i64;
                point < 0
            }) else {
                continue;
            };
            let before = state;
            model.take(&mut state, step);
            if state == before {
                continue;
            }
            trace.push(step);
            if let Some(violation) = outcome.visit(model, &state, wanted) {
                outcome.found = Some((violation, trace));
                return outcome;
            }
            if state.led_twice {
                break;
            }
        }
    }
    outcome
}

#[derive(Default)]
struct Mixer(u64);

impl Hasher for Mixer {
    fn write_u64(&mut self, word: u64) {
        let product = u128::from(self.0 ^ word ^ 0x243f_6a88_85a3_08d3) * 0x9e37_79b9_7f4a_7c15;
        self.0 = product as u64 ^ (product >> 64) as u64;
    }

    #[inline(always)]
    fn write(&mut self, bytes: &[u8]) {
        for chunk in bytes.chunks(8) {
            let mut word = [0; 8];
            word[..chunk.len()].copy_from_slice(chunk);
            self.write_u64(u64::from_le_bytes(word));
        }
    }

    fn finish(&self) -> u64 {
        let mut last = Self(self.0);
        last.write_u64(1);
        last.0
    }
}

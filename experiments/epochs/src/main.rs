//! A model of the handover between membership epochs. `README.md` says what it covers.

mod growth;
mod log;
mod properties;
mod protocol;
mod recovery;
mod search;
mod state;

use std::{fmt::Debug, process::ExitCode, time::Instant};

use crate::{
    properties::Violation::{self, *},
    protocol::{Error, Error::*, Fault, Fault::*, Model},
};

const FAULTS: [Fault; 8] = [Restart, Reboot, Wipe, Restore, Revert, Move, RestartAll, Blackout];
const VIOLATIONS: [Violation; 5] = [Fork, TwoLeaders, IncompleteLeader, StaleRead, Stuck];
const ERRORS: [Error; 22] = [
    EnterOnSpeculation,
    CloseAcrossTerms,
    CertifyAboveClosing,
    NewVotersClose,
    EnterWithoutBlocks,
    EnterTwice,
    TrustEveryEntrant,
    CarryTrust,
    CarryMarker,
    KeepSurvey,
    NoLaterClosingVote,
    ReleaseAtOnce,
    VoidEveryMarker,
    NewcomerStaysLost,
    SkipHandovers,
    GrowUnannounced,
    MajorityOfWitnesses,
    UnsyncedWitness,
    OnlySuspectsAsk,
    OneCandidateSuffices,
    EarlierAnswerCounts,
    EarlierWitnessCounts,
];

fn named<T: Copy + Debug>(all: &[T], name: &str) -> T {
    let found = all.iter().find(|it| format!("{it:?}") == name);
    *found.unwrap_or_else(|| panic!("{name} is none of {all:?}"))
}

fn main() -> ExitCode {
    let options = Vec::from_iter(std::env::args().skip(1)).join(" ");
    if run(&options) { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

/// Returns whether the design holds or, if an error is planted, whether that is found.
fn run(options: &str) -> bool {
    let mut model = Model { announcements: 1, ..Model::default() };
    let mut wanted = Violation::SAFETY.to_vec();
    let (mut walks, mut traces, mut states_max) = (0, false, 400_000_000);
    for argument in options.split_whitespace() {
        let (key, value) = argument.split_once('=').unwrap_or((argument, ""));
        let list = value.split(',');
        let roster = |it: &str| it.bytes().fold(0, |set, letter| set | 1 << (letter - b'A'));
        match key {
            "rosters" => {
                model.rosters = list.map(|it| it.split('/').map(roster).collect()).collect()
            }
            "terms" => model.terms = list.map(|it| it.parse().unwrap()).collect(),
            "blocks" => model.blocks = list.map(|it| it.parse().unwrap()).collect(),
            "ballots" => model.ballots = list.map(|it| it.parse().unwrap()).collect(),
            "announcements" => model.announcements = value.parse().unwrap(),
            "faults" => model.faults_max = value.parse().unwrap(),
            "of" => model.faults = list.map(|it| named(&FAULTS, it)).collect(),
            "late" => model.late = true,
            "without" => model.without = true,
            "progress" => wanted.push(Stuck),
            "only" => wanted = vec![named(&VIOLATIONS, value)],
            "error" => model.error = Some(named(&ERRORS, value)),
            "trace" => traces = true,
            "walks" => walks = value.parse().unwrap(),
            "states" => states_max = value.parse().unwrap(),
            _ => panic!("{key} is no option"),
        }
    }
    let began = Instant::now();
    macro_rules! run {
        ($machines:literal) => {
            match walks {
                0 => search::exhaust::<$machines>(&model, &wanted, traces, states_max),
                _ => search::walk::<$machines>(&model, &wanted, walks),
            }
        };
    }
    let outcome = match model.needed_from(0).ilog2() + 1 {
        ..=3 => run!(3),
        4 => run!(4),
        5 => run!(5),
        6 => run!(6),
        7 => run!(7),
        _ => run!(13),
    };
    let verdict = match &outcome.found {
        Some((violation, trace)) if trace.is_empty() => format!("{violation:?}"),
        Some((violation, trace)) => format!("{violation:?} in {} steps", trace.len()),
        None if outcome.is_cut_short => "unfinished".into(),
        None if walks > 0 => "none found".into(),
        None => "holds".into(),
    };
    let seconds = began.elapsed().as_secs();
    println!("| `{options}` | {verdict} | {} | {} | {seconds} |", outcome.states, outcome.at_end);
    for step in outcome.found.iter().flat_map(|it| &it.1).filter(|_| traces) {
        println!("    {step:?}");
    }
    !outcome.is_cut_short && outcome.found.is_some() == model.error.is_some()
}

#[cfg(test)]
mod tests {
    use super::*;

    const GROWTH: &str = include_str!("../growth.txt");

    fn failed(runs: &str) -> Vec<&str> {
        runs.lines().filter(|options| !run(options)).collect()
    }

    #[test]
    fn every_planted_error_is_found() {
        let runs = include_str!("../planted.txt").replace('\n', " trace\n");
        let all = [&runs, GROWTH, include_str!("../long-checks.txt")].concat();
        assert!(ERRORS.iter().all(|error| all.contains(&format!("error={error:?} "))));
        assert_eq!(failed(&runs), [""; 0]);
    }

    /// These errors lie too deep for a shortest trace.
    #[test]
    fn an_announced_growth_holds_and_each_error_in_it_is_found() {
        assert_eq!(failed(GROWTH), [""; 0]);
    }

    #[test]
    fn the_design_holds_within_the_bounds_in_which_each_error_is_found() {
        assert_eq!(failed(include_str!("../checks.txt")), [""; 0]);
    }
}

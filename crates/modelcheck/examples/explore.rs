//! Checks the model within any bounds: `cargo run --release --example explore -- --help`.

use std::{process::ExitCode, time::Instant};

use clap::Parser;
use kestrel_modelcheck::{Bounds, Bug, Fault, PROPERTIES, Protocol};

const FAULTS: [Fault; 5] =
    [Fault::Restart, Fault::Reboot, Fault::Wipe, Fault::Restore, Fault::Move];
const BUGS: [Bug; 6] = [
    Bug::SignOlderTerm,
    Bug::VoteForAnyLaterLog,
    Bug::VoteWithoutPreVotes,
    Bug::CopyWithoutVotes,
    Bug::CopyAnyLog,
    Bug::WinBeforeCopying,
];

/// Visits every state of the protocol within these bounds. A hundred million take about 5 GB.
#[derive(Parser)]
struct Args {
    /// Three or five.
    #[arg(long, default_value_t = 3)]
    replicas: u8,
    /// The highest term.
    #[arg(long, default_value_t = 3)]
    terms: u8,
    /// The longest log.
    #[arg(long, default_value_t = 2)]
    blocks: u8,
    /// The kinds of fault [default: all].
    #[arg(long, value_delimiter = ',', value_parser = |name: &str| by_name(name, &FAULTS))]
    faults: Vec<Fault>,
    /// How many faults in all.
    #[arg(long, default_value_t = 2)]
    faults_max: u8,
    /// How many replicas may ever lose a disk [default: a minority].
    #[arg(long)]
    victims: Option<u8>,
    /// How many may do so before the cluster is healthy again [default: a minority].
    #[arg(long)]
    lost_max: Option<u8>,
    /// Let an honest operator vouch.
    #[arg(long)]
    vouching: bool,
    /// Let replicas vote for a candidate that has not stood yet.
    #[arg(long)]
    early_votes: bool,
    /// Let a replica stand for a better log than its own, and copy it.
    #[arg(long)]
    copying: bool,
    /// A bug to put back.
    #[arg(long, value_parser = |name: &str| by_name(name, &BUGS))]
    bug: Option<Bug>,
    #[arg(long, default_value_t = 8)]
    threads: usize,
}

fn by_name<T: Copy + std::fmt::Debug>(name: &str, all: &[T]) -> Result<T, String> {
    let found = all.iter().find(|it| format!("{it:?}").eq_ignore_ascii_case(name));
    found.copied().ok_or_else(|| format!("give one of {all:?}"))
}

fn main() -> ExitCode {
    let Args {
        replicas,
        terms,
        blocks,
        faults,
        faults_max,
        victims,
        lost_max,
        vouching,
        early_votes,
        copying,
        bug,
        threads,
    } = Args::parse();
    let faults = if faults.is_empty() { FAULTS.into() } else { faults };
    let [victims, lost_max] = [victims, lost_max].map(|it| it.unwrap_or(replicas / 2));
    let bounds = Bounds {
        replicas,
        terms,
        blocks,
        faults,
        faults_max,
        victims,
        lost_max,
        vouching,
        early_votes,
        copying,
    };
    let start = Instant::now();
    let verdict = Protocol { bounds, bug }.check(&PROPERTIES, threads);
    println!("{} states in {:.1?}", verdict.states, start.elapsed());
    let Some((property, steps)) = verdict.violation else { return ExitCode::SUCCESS };
    println!("It is not true that {property}:\n  {}", steps.join("\n  "));
    ExitCode::FAILURE
}

//! `kestrel-lab`: measures Kestrel, and tries to break it.

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use kestrel_lab::{Report, bench, chaos};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Measures Kestrel, and tries to break it. Exits non-zero if any answer was wrong or missing.
#[derive(Parser)]
#[command(version, args_override_self = true)]
struct Cli {
    /// Print one JSON object instead of the readable report
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// One attacker of `bench --attack`, which starts it
    #[command(hide = true)]
    Attacker,
    /// Measure how long members wait, on real processes, and check every answer
    Bench(Box<bench::Args>),
    /// Strike random faults under load, then hold all that clients saw against the promises
    Chaos(chaos::Args),
    /// Measure how a replica that is far behind catches up under load
    Catchup(Box<bench::catchup::Args>),
    /// Time the executors side by side on the same blocks
    Exec(kestrel_lab::exec::Args),
    /// Print the shortest waits that a network allows
    Floor(kestrel_lab::floor::Args),
    /// Measure what one replica's history costs to write, and how fast it answers
    History(kestrel_lab::history::Args),
    /// Measure what offers and acceptances cost one replica, stage by stage
    Offers(kestrel_lab::history::offers::Args),
    /// Measure how fast a replica with an empty disk copies the history, under load
    Rebuild(Box<bench::rebuild::Args>),
    /// Run whole clusters under a seeded network, disk and clock, and check every promise
    Sim(kestrel_lab::sim::Args),
    /// One voter of `bench --one-site`, which starts it
    #[command(hide = true)]
    Start(bench::StartArgs),
}

fn main() -> anyhow::Result<ExitCode> {
    let Cli { json, command } = Cli::parse();
    match command {
        Command::Attacker => kestrel_lab::attack::run().map(|()| ExitCode::SUCCESS),
        Command::Bench(args) => {
            bench::run(&args)?.map_or(Ok(ExitCode::SUCCESS), |report| print(&report, json))
        }
        Command::Chaos(args) => print(&chaos::run(&args)?, json),
        Command::Catchup(args) => print(&bench::catchup::run(&args)?, json),
        Command::Exec(args) => print(&kestrel_lab::exec::run(&args)?, json),
        Command::Floor(args) => print(&kestrel_lab::floor::run(&args)?, json),
        Command::History(args) => print(&kestrel_lab::history::run(&args)?, json),
        Command::Offers(args) => print(&kestrel_lab::history::offers::run(&args)?, json),
        Command::Rebuild(args) => print(&bench::rebuild::run(&args)?, json),
        Command::Sim(args) => print(&kestrel_lab::sim::run(&args)?, json),
        Command::Start(args) => bench::start_replica(&args).map(|()| ExitCode::SUCCESS),
    }
}

fn print(report: &impl Report, json: bool) -> anyhow::Result<ExitCode> {
    if json {
        println!("{}", serde_json::to_string(report)?);
    } else {
        print!("{report}");
    }
    Ok(if report.passed() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

//! `kestrel-lab`: measures Kestrel, and tries to break it.

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use kestrel_lab::Report;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Measures Kestrel, and tries to break it. Exits non-zero if any answer was wrong or missing.
#[derive(Parser)]
#[command(version)]
struct Cli {
    /// Print one JSON object instead of the readable report
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Print the shortest waits that a network allows
    Floor(kestrel_lab::floor::Args),
}

fn main() -> anyhow::Result<ExitCode> {
    let Cli { json, command } = Cli::parse();
    match command {
        Command::Floor(args) => print(&kestrel_lab::floor::run(&args)?, json),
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

//! `kestrel`: creates a cluster, runs its replicas, and speaks to it for members and the operator.

mod admin;
mod archive;
mod backup;
mod bootstrap;
mod certificate;
mod connect;
mod dev;
mod dropped;
mod export;
mod first_keys;
mod init;
mod key;
mod layout;
mod limits;
mod logging;
mod member;
mod migrate;
mod old_files;
mod output;
mod recover;
mod revocations;
mod salvage;
mod start;
mod status;
mod stragglers;
mod token_key;
mod totals;
mod vouch;
mod warrant;

use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};

/// Most of what a replica allocates is freed by another thread, which the system's allocator is
/// slow at.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A replicated payments ledger.
#[derive(Parser)]
#[command(name = "kestrel", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// Write JSON instead of text.
    #[arg(long, global = true)]
    json: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Run a whole cluster on this machine, with demo members and funded accounts.
    Dev(dev::Args),
    #[command(flatten)]
    Member(member::Command),
    /// Run a bank's connector, through which its programs send and receive payments over local HTTP.
    Connect(connect::Args),
    /// Found a cluster: its genesis, keys, certificates and one directory for each replica.
    Init(init::Args),
    /// Make a signing key on this machine, or show a key's public half.
    #[command(subcommand)]
    Key(key::Command),
    /// Run one replica.
    Start(start::Args),
    /// Let a new cluster begin to serve. Run it once, after its replicas have first started.
    Bootstrap(bootstrap::Args),
    /// Say whether the cluster is well and, if not, why and what to do.
    Status(status::Args),
    /// Tell a suspect replica on this machine that its disk never went back in time.
    Vouch(vouch::Args),
    /// Make a snapshot out of a stopped replica's history, when its log cannot reach that
    Salvage(salvage::Args),
    /// Go on from the best disk that is left, when a majority of the disks are lost.
    Recover(recover::Args),
    /// Let the members into a cluster that was restored or recovered.
    Open(recover::OpenArgs),
    /// Issue TLS certificates to replicas and members, or replace the authority that signs them.
    Certificate(certificate::Args),
    /// Copy a certified snapshot and the history out of a live cluster, as the operator.
    Backup(backup::take::Args),
    /// Keep a verified copy of the whole history, so that the replicas can delete their oldest blocks.
    Archive(archive::Args),
    /// Write every payment as a row of JSON or CSV, for a warehouse, as the operator.
    Export(export::Args),
    /// Replay a backup or an archive offline, and check every digest and certificate in it.
    Audit(backup::audit::Args),
    /// Verify a backup or an archive and found a new cluster on it, which the old replicas cannot join.
    Restore(backup::restore::Args),
    /// Convert a stopped cluster of release 0.1.0 to the current format.
    Migrate(migrate::Args),
}

fn main() -> ExitCode {
    let Cli { command, json } = Cli::parse();
    let ended = match command {
        Command::Dev(args) => block_on(dev::run(args, json)),
        Command::Member(command) => block_on(member::run(command, json)),
        Command::Connect(args) => block_on(connect::run(args, json)),
        Command::Init(args) => init::run(&args, json),
        Command::Key(command) => key::run(&command, json),
        Command::Start(args) => start::run(&args, json),
        Command::Bootstrap(args) => block_on(bootstrap::run(args, json)),
        Command::Status(args) => status::run(&args, json),
        Command::Salvage(args) => salvage::run(&args, json),
        Command::Vouch(args) => vouch::run(&args, json),
        Command::Recover(args) => block_on(recover::run(args, json)),
        Command::Open(args) => block_on(recover::open(args, json)),
        Command::Certificate(args) => certificate::run(&args, json),
        Command::Backup(args) => block_on(backup::take::run(args, json)),
        Command::Archive(args) => archive::run(args, json),
        Command::Export(args) => Ok(export::run(args)),
        Command::Audit(args) => backup::audit::run(&args, json),
        Command::Restore(args) => backup::restore::run(&args, json),
        Command::Migrate(args) => migrate::run(&args, json),
    };
    kestrel_pkcs11::exit(ended.unwrap_or_else(|error| {
        output::show_error(json, &error);
        ExitCode::FAILURE
    }))
}

fn block_on<T>(command: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}

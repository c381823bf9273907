//! `kestrel start`: one replica, in the foreground.

use std::{ffi::c_long, io, path::PathBuf, process::ExitCode, thread};

use anyhow::Result;
use kestrel_archive::Indexer;
use kestrel_server::{Config, ConfigError, Failure, LogFormat, Override};
use kestrel_store::history::Salt;
use kestrel_types::ClusterKeys;
use rustix::process::{Signal, getpid, kill_process};

use crate::old_files::refuse_old_files;

/// Names one replica's settings.
#[derive(clap::Args)]
pub(crate) struct Settings {
    /// The replica's TOML file.
    #[arg(long, env = "KESTREL_CONFIG", value_name = "FILE")]
    config: PathBuf,
    /// Override a key of the file, as in `--set execution.threads=4`.
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<Override>,
}

impl Settings {
    pub(crate) fn load(&self) -> Result<Config, ConfigError> {
        Config::load(&self.config, &self.set)
    }
}

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    settings: Settings,
    /// Stop when standard input closes, and so never outlive the process that holds its other end.
    #[arg(long)]
    until_stdin_closes: bool,
}

pub(crate) fn run(args: &Args, json: bool) -> Result<ExitCode> {
    keep_freed_memory();
    let config = args.settings.load();
    crate::logging::start(
        json || config.as_ref().is_ok_and(|config| config.log.format == LogFormat::Json),
    );
    if args.until_stdin_closes {
        thread::spawn(|| {
            _ = io::copy(&mut io::stdin(), &mut io::sink());
            kill_process(getpid(), Signal::TERM)
        });
    }
    let run = |config| {
        refuse_old_files(&config)?;
        kestrel_server::run_beside(
            &config,
            || mimalloc::collect(true),
            |gateway| {
                let Some((locations, period, dir)) = config.archive() else { return };
                let live = gateway.history().clone();
                let keys = Box::new(move || {
                    let timeline = gateway.current_status().timeline.clone();
                    ClusterKeys::clone(&gateway.keys()).in_timeline(Some(timeline))
                });
                Indexer { locations, keys, dir, period, live, salt: Salt(rand::random()) }.start();
            },
        )
    };
    match config.map_err(Failure::from).and_then(run) {
        Ok(()) => {
            crate::logging::flush();
            Ok(ExitCode::SUCCESS)
        }
        Err(failure) => failure.exit(),
    }
}

/// Memory that is given back to the system must be faulted in again for the next snapshot, and in a
/// virtual machine one huge page can take 20 ms. So the allocator gives back every ten minutes, four
/// times this delay, and not every four seconds. What is larger than 32 MiB still goes at once.
pub(crate) fn keep_freed_memory() {
    const PURGE_DELAY_MS: c_long = 150_000;
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
    // Parsing the arguments has already scheduled a purge in four seconds. This does it now instead.
    mimalloc::collect(true);
}

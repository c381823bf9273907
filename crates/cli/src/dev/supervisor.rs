//! Keeps the demo's replicas running, and never lets one outlive `kestrel dev`.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::Stdio,
    time::Duration,
};

use anyhow::{Result, bail};
use kestrel_types::ReplicaId;
use tokio::{
    process::{Child, Command},
    time::{Instant, sleep, timeout},
};

use crate::layout::Layout;

/// Long enough to see the cluster do without it.
const RESTART_DELAY: Duration = Duration::from_secs(8);
const STOP_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Supervisor {
    replicas: Vec<Replica>,
}

struct Replica {
    id: ReplicaId,
    command: Command,
    log: PathBuf,
    process: Child,
    restart_at: Option<Instant>,
}

impl Supervisor {
    pub(super) fn start(&mut self, layout: &Layout, id: ReplicaId, peers: &[String]) -> Result<()> {
        let log = layout.replica(id).join("replica.log");
        let mut command = Command::new(std::env::current_exe()?);
        command
            .args(["start", "--until-stdin-closes", "--set", &format!("peers={peers:?}")])
            .arg("--config")
            .arg(layout.config(id))
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(File::options().create(true).append(true).open(&log)?)
            // Out of reach of the terminal's Ctrl-C, which would look like a crash from here.
            .process_group(0);
        let process = spawn(&mut command, &log)?;
        self.replicas.push(Replica { id, command, log, process, restart_at: None });
        Ok(())
    }

    pub(super) fn pids(&self) -> Vec<u32> {
        self.replicas.iter().filter_map(|replica| replica.process.id()).collect()
    }

    /// Restarts replicas that were killed or told to stop. Ends only if one fails by itself.
    pub(super) async fn watch(&mut self) -> Result<()> {
        loop {
            sleep(Duration::from_millis(100)).await;
            self.replicas.iter_mut().try_for_each(Replica::check)?;
        }
    }

    pub(super) async fn stop(mut self) {
        self.replicas.iter_mut().for_each(|replica| drop(replica.process.stdin.take()));
        for Replica { process, .. } in &mut self.replicas {
            if timeout(STOP_TIMEOUT, process.wait()).await.is_err() {
                _ = process.kill().await;
            }
        }
    }
}

/// Leaves the process id in `replica.pid` beside the log, for scripts that kill a replica.
fn spawn(command: &mut Command, log: &Path) -> Result<Child> {
    let process = command.spawn()?;
    if let Some(pid) = process.id() {
        fs::write(log.with_extension("pid"), format!("{pid}\n"))?;
    }
    Ok(process)
}

impl Replica {
    fn check(&mut self) -> Result<()> {
        let id = self.id;
        let Some(exit) = self.process.try_wait()? else { return Ok(()) };
        if exit.code().is_some_and(|code| code != 0) {
            let log = fs::read_to_string(&self.log)?;
            let last_words = log.rsplit_once("the replica stops: ").map_or("", |(_, why)| why);
            let why = last_words.split_once(" exit_code=").map_or(last_words, |(why, _)| why);
            bail!("replica {id} failed: {}\n(see {})", why.trim(), self.log.display());
        }
        match self.restart_at {
            None => {
                eprintln!("Replica {id} is down ({exit}). It will be back in {RESTART_DELAY:?}.");
                self.restart_at = Some(Instant::now() + RESTART_DELAY);
            }
            Some(due) if due <= Instant::now() => {
                (self.process, self.restart_at) = (spawn(&mut self.command, &self.log)?, None);
                eprintln!("Replica {id} is back, as process {}.", self.process.id().unwrap_or(0));
            }
            Some(_) => {}
        }
        Ok(())
    }
}

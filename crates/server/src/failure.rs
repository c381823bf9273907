//! How a replica's process ends when it cannot go on.

use std::{
    backtrace::Backtrace,
    env, io,
    os::unix::process::CommandExt,
    panic, process,
    sync::atomic::{AtomicBool, AtomicU64, Ordering},
    thread,
};

use kestrel_net::{ConfigError, containment};
use kestrel_node::Fatal;

/// Set once the operator has asked the process to stop, which a restart must not undo.
pub(crate) static IS_STOPPING: AtomicBool = AtomicBool::new(false);

/// Why a replica did not start, or stopped by itself.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// Its settings are wrong.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// Its disk failed or is not its own, or it diverged.
    #[error(transparent)]
    Fatal(#[from] Fatal),
    /// Another process holds its directory or one of its ports.
    #[error("{0}")]
    Occupied(String),
    /// Its certificate is not valid by its clock, and the clock may yet be set.
    #[error("{0}")]
    Untimely(String),
    /// One of its invariants broke.
    #[error("this is a bug in Kestrel; nothing that was acknowledged is lost. {0}")]
    Bug(String),
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::Fatal(error.into())
    }
}

impl Failure {
    /// From `sysexits.h`. After 65 and 78 there is no use in starting it again as it is.
    pub fn exit_code(&self) -> u8 {
        match self {
            Self::Fatal(Fatal::Diverged(_)) => 65,
            Self::Bug(_) => 70,
            Self::Fatal(Fatal::Disk(_)) => 74,
            Self::Occupied(_)
            | Self::Untimely(_)
            | Self::Fatal(Fatal::Restored(_) | Fatal::Replay) => 75,
            Self::Config(_)
            | Self::Fatal(Fatal::Unusable(_) | Fatal::Upgrade(_) | Fatal::Replaced) => 78,
        }
    }

    /// Ends the whole process now. Stopping at any moment is safe, and going on is not.
    pub fn exit(self) -> ! {
        if matches!(self, Self::Fatal(Fatal::Restored(_) | Fatal::Replay))
            && !IS_STOPPING.load(Ordering::SeqCst)
        {
            tracing::error!("the replica restarts: {self}");
            restart();
        }
        tracing::error!(exit_code = self.exit_code(), "the replica stops: {self}");
        process::exit(self.exit_code().into())
    }
}

/// Runs the same command in place of this process, under its process id, so that no supervisor is needed
/// and none is disturbed. Returns only if that fails.
fn restart() {
    let arguments = Vec::from_iter(env::args_os());
    let Some((name, arguments)) = arguments.split_first() else { return };
    // The link still leads to this build if an upgrade has replaced its file.
    for program in env::current_exe().into_iter().chain(["/proc/self/exe".into()]) {
        let error = process::Command::new(&program).arg0(name).args(arguments).exec();
        tracing::warn!(%error, program = %program.display(), "cannot run the program again");
    }
}

/// A replica that had lost one thread would still send heartbeats, and so look well to its peers. Only a
/// panic that is [contained](containment) leaves it running.
pub(crate) fn exit_on_panic() {
    static CONTAINED: AtomicU64 = AtomicU64::new(0);
    panic::set_hook(Box::new(|panic| {
        if containment::is_contained() {
            // A caller may be able to repeat it at will, so it is logged ever more seldom.
            let count = CONTAINED.fetch_add(1, Ordering::Relaxed) + 1;
            if count.is_power_of_two() {
                tracing::error!(
                    count,
                    "a bug in Kestrel has ended a call or its connection: {panic}"
                );
            }
            return;
        }
        let (thread, backtrace) = (thread::current(), Backtrace::force_capture());
        let name = thread.name().unwrap_or("?");
        Failure::Bug(format!("Thread `{name}` {panic}\n{backtrace}")).exit()
    }));
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A hook is the whole process's, so the test runs itself in another.
    #[test]
    fn only_a_contained_panic_leaves_the_process_running() {
        const CHILD: &str = "KESTREL_TEST_PANICS";
        if env::var_os(CHILD).is_some() {
            exit_on_panic();
            assert!(containment::contain(|| panic!("one connection's")).is_none());
            println!("it has survived");
            panic!("the ledger's");
        }
        let mut child = process::Command::new(env::current_exe().unwrap());
        child.args(["only_a_contained_panic", "--nocapture"]).env(CHILD, "1");
        let output = child.output().unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains("it has survived"));
        assert_eq!(output.status.code(), Some(70));
    }
}

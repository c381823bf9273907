//! One life of one replica.

use std::{
    path::PathBuf,
    process::{Child, Command, ExitStatus},
};

use anyhow::{Context, Result};
use rustix::process::{
    Pid, Resource, Rlimit, Signal, WaitId, WaitIdOptions, getrlimit, kill_process, setrlimit,
    waitid,
};

/// The `kestrel` beside the running executable, or one directory up from a test's.
pub fn kestrel_binary() -> Result<PathBuf> {
    let own = std::env::current_exe()?;
    let mut candidates = own.ancestors().skip(1).take(2).map(|dir| dir.join("kestrel"));
    candidates.find(|path| path.is_file()).with_context(|| {
        format!("no `kestrel` beside {}: run `cargo build --release` first", own.display())
    })
}

/// Thousands of clients, each seen twice by the proxy, are far past the usual soft limit.
/// Returns the limit that now holds.
pub fn raise_open_files_limit() -> u64 {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum.or(Some(10_240)), maximum });
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Killed when dropped.
pub(super) struct Process {
    child: Child,
    paused: bool,
    terminating: bool,
}

impl Process {
    pub(super) fn spawn(
        command: &mut Command,
        confine: impl FnOnce() -> Result<()> + Send,
    ) -> Result<Self> {
        // A child inherits the cores of the thread that spawns it.
        let child = std::thread::scope(|scope| {
            let spawner = scope.spawn(|| {
                confine()?;
                command.spawn().context("starting kestrel")
            });
            spawner.join().expect("spawning does not panic")
        })?;
        Ok(Self { child, paused: false, terminating: false })
    }

    pub(super) fn id(&self) -> u32 {
        self.child.id()
    }

    pub(super) fn exit_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().expect("the process is our child")
    }

    pub(super) fn is_paused(&self) -> bool {
        self.paused
    }

    pub(super) fn is_terminating(&self) -> bool {
        self.terminating
    }

    /// The signal stops one thread, which stops the others once it gets a core. On a busy machine
    /// they can settle a whole transfer meanwhile, so this waits until all have stopped.
    pub(super) fn pause(&mut self) {
        self.paused = true;
        self.signal(Signal::STOP);
        if self.exit_status().is_none() {
            let until = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            let stopped = || waitid(WaitId::Pid(Pid::from_child(&self.child)), until);
            rustix::io::retry_on_intr(stopped).expect("the process is our child");
        }
    }

    pub(super) fn resume(&mut self) {
        self.paused = false;
        self.signal(Signal::CONT);
    }

    pub(super) fn terminate(&mut self) {
        self.terminating = true;
        self.signal(Signal::TERM);
        self.resume();
    }

    fn signal(&mut self, signal: Signal) {
        // Until we have seen it end, its id cannot be another's.
        if self.exit_status().is_none() {
            kill_process(Pid::from_child(&self.child), signal).expect("the process is our child");
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

/// Whether this thread may run on a core.
#[cfg(target_os = "linux")]
pub(crate) fn is_allowed(core: usize) -> bool {
    rustix::thread::sched_getaffinity(None).is_ok_and(|allowed| allowed.is_set(core))
}

/// Moves this thread to the first `count` of the cores that are wanted.
#[cfg(target_os = "linux")]
pub(crate) fn confine_this_thread(is_wanted: impl Fn(usize) -> bool, count: usize) -> Result<()> {
    use rustix::thread::{CpuSet, sched_setaffinity};

    let mut chosen = CpuSet::new();
    let wanted = (0..CpuSet::MAX_CPU).filter(|&core| is_wanted(core));
    wanted.take(count).for_each(|core| chosen.set(core));
    Ok(sched_setaffinity(None, &chosen)?)
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn is_allowed(_: usize) -> bool {
    true
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn confine_this_thread(_: impl Fn(usize) -> bool, _: usize) -> Result<()> {
    anyhow::bail!("only Linux can confine a process to some cores")
}

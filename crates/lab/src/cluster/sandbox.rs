//! Directories and a process group that do not outlive this program, even if it is killed.
//!
//! No destructor runs after SIGKILL, so the cleaning is left to another process. It waits for the
//! end of a pipe that only we hold open, which comes however we end.

use std::{
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
};

use anyhow::{Context, Result};

const JANITOR: &str = r#"read _; kill -9 "-$0"; rm -rf "$@" || { sleep 2; rm -rf "$@"; }"#;

pub(super) struct Sandbox {
    dir: PathBuf,
    volatile_dir: PathBuf,
    /// Leads the group, so that its id cannot pass to a stranger before the janitor has used it.
    anchor: Child,
    janitor: Child,
}

impl Sandbox {
    pub(super) fn new(parent: &Path) -> Result<Self> {
        let make =
            |parent: &Path| tempfile::Builder::new().prefix("kestrel-lab-").tempdir_in(parent);
        let dir =
            make(parent).with_context(|| format!("making a directory in {}", parent.display()))?;
        let volatile_dir = make(Path::new("/dev/shm")).or_else(|_| make(dir.path()))?;

        // Each is in a group of its own, out of reach of the terminal's Ctrl-C.
        let spawn = |command: &mut Command| {
            command.process_group(0).stdout(Stdio::null()).stderr(Stdio::null()).spawn()
        };
        let anchor = spawn(Command::new("sleep").arg("100000000").stdin(Stdio::null()))?;
        let janitor = spawn(
            Command::new("sh")
                .args(["-c", JANITOR, &anchor.id().to_string()])
                .args([dir.path(), volatile_dir.path()])
                .stdin(Stdio::piped()),
        )?;
        Ok(Self { dir: dir.keep(), volatile_dir: volatile_dir.keep(), anchor, janitor })
    }

    pub(super) fn dir(&self) -> &Path {
        &self.dir
    }

    /// In memory where the system offers that, as a boot marker is in production.
    pub(super) fn volatile_dir(&self) -> &Path {
        &self.volatile_dir
    }

    /// Makes the command's process end with the sandbox.
    pub(super) fn adopt(&self, command: &mut Command) {
        command.process_group(self.anchor.id().cast_signed()).stdin(Stdio::null());
    }
}

impl Drop for Sandbox {
    fn drop(&mut self) {
        // Waiting closes the pipe. If the janitor is gone, its work falls to us.
        if !self.janitor.wait().is_ok_and(|status| status.success()) {
            let _ = [&self.volatile_dir, &self.dir].map(std::fs::remove_dir_all);
        }
        let _ = self.anchor.kill().and_then(|()| self.anchor.wait());
    }
}

//! The user's PIN, which must not be tried again once the token has refused it.
//!
//! A token need not show that only one try is left, and processes that start together all see the same count. So those
//! that share a PIN's file log in one at a time, and the first that is refused leaves a note for the others.

use std::{
    env,
    error::Error,
    fs::{self, File, TryLockError},
    io::{self, Write},
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use secrecy::{ExposeSecret, SecretString};

use crate::{Result, lasting, passing};

/// How long another process's login is waited for at a time.
const TURN_WAIT_MAX: Duration = Duration::from_secs(10);
const TURN_POLL: Duration = Duration::from_millis(5);

/// Where the user's PIN comes from.
pub enum Pin {
    /// A file that other users cannot read. It is read at each login, so the PIN can be changed meanwhile.
    File(PathBuf),
    /// The user has typed it.
    Given(SecretString),
    /// The token needs none, or has a keypad.
    None,
}

/// A PIN's file, which is locked until this is dropped.
pub(crate) struct PinFile {
    pub(crate) pin: SecretString,
    /// Names the token and this version of the file. It says nothing of the PIN.
    line: String,
    /// The note is beside the file, or else in the user's home if that directory cannot be written.
    notes: Vec<PathBuf>,
    _lock: File,
}

impl PinFile {
    /// Waits for its turn, and fails if `token` has refused what the file holds.
    pub(crate) fn open(path: &Path, token: &str) -> Result<Self> {
        let unusable = |why: Box<dyn Error>| lasting(format_args!("{}: {why}", path.display()));
        let (file, begun) = (File::open(path).map_err(|it| unusable(it.into()))?, Instant::now());
        // A file system without locks leaves only the note.
        while matches!(file.try_lock(), Err(TryLockError::WouldBlock)) {
            if begun.elapsed() > TURN_WAIT_MAX {
                return Err(passing("another process is still logging in with the PIN's file"));
            }
            thread::sleep(TURN_POLL);
        }
        let opened = Self::read(file, path, token).map_err(unusable)?;
        let has_line = |note: &&PathBuf| {
            fs::read_to_string(note).is_ok_and(|it| it.lines().any(|line| line == opened.line))
        };
        match opened.notes.iter().find(has_line) {
            Some(note) => Err(lasting(format_args!(
                "the token has refused the PIN in {}: correct it, or delete {} to try it again",
                path.display(),
                note.display()
            ))),
            None => Ok(opened),
        }
    }

    fn read(file: File, path: &Path, token: &str) -> std::result::Result<Self, Box<dyn Error>> {
        let about = file.metadata()?;
        if about.permissions().mode() & 0o007 != 0 {
            return Err(
                "every user of this machine can read the PIN: run `chmod o=` on its file".into()
            );
        }
        let text = SecretString::from(io::read_to_string(&file)?);
        let pin =
            text.expose_secret().trim_start_matches('\u{feff}').trim_end_matches(['\r', '\n']);
        if pin.is_empty() {
            return Err("it holds no PIN".into());
        }
        let (inode, seconds, nanoseconds) = (about.ino(), about.mtime(), about.mtime_nsec());
        let line =
            format!("token {token:?} refused file {inode}, as saved at {seconds}.{nanoseconds:09}");
        let in_home = env::home_dir().map(|it| it.join(".kestrel-pin.refused"));
        let notes = [path.with_added_extension("refused")].into_iter().chain(in_home).collect();
        Ok(Self { pin: pin.into(), line, notes, _lock: file })
    }

    /// Where no note can be written, only this process remembers the refusal.
    pub(crate) fn note_refusal(&self) {
        let append = |note: &PathBuf| {
            let mut file = File::options().append(true).create(true).open(note)?;
            file.write_all(format!("{}\n", self.line).as_bytes())
        };
        _ = self.notes.iter().any(|it| append(it).is_ok());
    }
}

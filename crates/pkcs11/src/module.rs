//! A vendor's library, of which a process has one instance however many keys use it.
//!
//! `C_Finalize` ends every session of the process, and is undefined while another thread is in a call (PKCS#11 2.40,
//! section 5.4). So calls share a lock that a restart takes alone, and each session names the start that it belongs to.

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
    process::ExitCode,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    time::{Duration, Instant},
};

use cryptoki::{
    context::{CInitializeArgs, CInitializeFlags, Pkcs11},
    error::{Error, RvError},
};
use parking_lot::{Mutex, RwLock, RwLockReadGuard};

use crate::{Result, lasting, passing};

/// A restart makes the other keys log in again, so it happens at most this often while any has a session.
const RESTART_INTERVAL: Duration = Duration::from_secs(5);
/// It waits so long for their calls to end.
const RESTART_WAIT_MAX: Duration = Duration::from_millis(100);

/// The process waits so long for a login before it exits.
const LOGIN_WAIT_MAX: Duration = Duration::from_secs(10);

/// Each login shares this until it has noted any refusal.
pub(crate) static LOGINS: RwLock<()> = RwLock::new(());
/// They are never unloaded.
static MODULES: Mutex<Vec<&'static Module>> = Mutex::new(Vec::new());
/// Whether a library was found initialized, by the program itself or under another name. None is restarted then.
static HAS_OTHER_USER: AtomicBool = AtomicBool::new(false);

pub(crate) struct Module {
    path: PathBuf,
    pub(crate) calls: Pkcs11,
    /// When the library was initialized, unless it is not.
    started: RwLock<Option<Instant>>,
    /// How many keys have a session.
    pub(crate) sessions: AtomicUsize,
}

/// The permission to call the library, and the time of its present start.
pub(crate) type Entered = RwLockReadGuard<'static, Option<Instant>>;

impl Module {
    pub(crate) fn load(path: &Path) -> Result<&'static Self> {
        // A bare name is the loader's to find.
        let real = Some(path).filter(|it| it.parent() != Some(Path::new("")));
        let real = real.and_then(|it| fs::canonicalize(it).ok()).unwrap_or_else(|| path.into());
        let mut all = MODULES.lock();
        if let Some(known) = all.iter().find(|it| it.path == real) {
            return Ok(known);
        }
        let unusable = |why| lasting(format_args!("cannot load {}: {why}", path.display()));
        let (calls, (started, sessions)) =
            (Pkcs11::new(path).map_err(unusable)?, Default::default());
        let module = Box::leak(Box::new(Self { path: real, calls, started, sessions }));
        all.push(module);
        Ok(module)
    }

    /// Initializes the library if need be. It is not restarted until the result is dropped.
    pub(crate) fn enter(&'static self) -> Result<Entered> {
        loop {
            let started = self.started.read();
            if started.is_some() {
                return Ok(started);
            }
            drop(started);
            self.start(&mut self.started.write())?;
        }
    }

    /// Initializes the library anew if that is harmless now, since some look for their tokens only then.
    pub(crate) fn restart(&self) {
        let is_due = |started: Instant| {
            let is_idle = self.sessions.load(Relaxed) == 0;
            !HAS_OTHER_USER.load(Relaxed) && (is_idle || started.elapsed() > RESTART_INTERVAL)
        };
        if !self.started.read().is_some_and(is_due) {
            return;
        }
        let Some(mut started) = self.started.try_write_for(RESTART_WAIT_MAX) else { return };
        if started.take_if(|it| is_due(*it)).is_some() {
            _ = self.calls.clone().finalize();
            // The next call reports a failure, and tries again.
            _ = self.start(&mut started);
        }
    }

    fn start(&self, started: &mut Option<Instant>) -> Result<()> {
        if started.is_none() {
            match self.calls.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK)) {
                Ok(()) => {}
                Err(Error::Pkcs11(RvError::CryptokiAlreadyInitialized, _)) => {
                    HAS_OTHER_USER.store(true, Relaxed);
                }
                Err(error) => return Err(passing(error)),
            }
            *started = Some(Instant::now());
        }
        Ok(())
    }
}

/// Ends the process with this code, and runs no exit handler. Return its result from `main`, once all output is written.
///
/// The handlers of a token's library free what a client's signing thread may still be using, so the program could crash
/// after it has paid. If no key was ever made with a token, this only returns `code`.
pub fn exit(code: ExitCode) -> ExitCode {
    if !HAS_KEYS.load(Relaxed) {
        return code;
    }
    _ = io::stdout().flush();
    // A login that is cut short could use a try, and leave no note of that.
    let _no_login = LOGINS.try_write_for(LOGIN_WAIT_MAX);
    let number = (0..=u8::MAX).find(|it| ExitCode::from(*it) == code).unwrap_or(1);
    #[expect(unsafe_code, reason = "std cannot exit without the handlers")]
    // SAFETY: `_exit` has no precondition.
    unsafe {
        libc::_exit(number.into())
    }
}

/// It is set before any thread can begin to load a library.
pub(crate) static HAS_KEYS: AtomicBool = AtomicBool::new(false);

//! What a replica takes from its machine: directories, ports, file descriptors.

use std::{
    fs::{self, File, TryLockError},
    io::{self, Write},
    net::{SocketAddr, TcpListener},
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::Path,
    time::SystemTime,
};

use kestrel_store::RealDisk;
use rustix::process::{Resource, Rlimit, geteuid, getrlimit, setrlimit};

use crate::{Config, ConfigError, Failure, setup::vmclock::VmClock};

/// Keeps every other replica out of a directory until it is dropped or its process dies.
pub struct DirectoryLock {
    _directory: File,
}

impl DirectoryLock {
    /// Locks the directory itself, so that no file is left behind for anyone to delete or copy.
    pub fn take(path: &Path) -> Result<Self, Failure> {
        let directory = File::open(path)?;
        match directory.try_lock() {
            Ok(()) => Ok(Self { _directory: directory }),
            Err(TryLockError::Error(error)) => Err(error.into()),
            Err(TryLockError::WouldBlock) => Err(Failure::Occupied(format!(
                "a running replica is using {}: stop it first",
                path.display()
            ))),
        }
    }
}

/// Durably writes a file that only its owner can read, in place of any that is there.
pub fn write_secret(path: &Path, secret: &str) -> io::Result<()> {
    let draft = path.with_extension("new");
    _ = fs::remove_file(&draft);
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
    file.write_all(secret.as_bytes())?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    sync_parent(path)
}

/// Makes a file's entry in its directory durable.
pub fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(std::path::absolute(path)?.parent().unwrap_or(path))?.sync_all()
}

/// The default place is in a directory that anyone can write to, where another user might have
/// made it first in order to forge a boot marker.
pub(crate) fn open_boot_marker_dir(path: &Path) -> Result<RealDisk, Failure> {
    let unusable = |problem: String| {
        let remedy = format!("remove {}, or name another directory", path.display());
        ConfigError::new("witness_dir", problem, remedy)
    };
    let disk = RealDisk::new(path).map_err(|error| unusable(error.to_string()))?;
    let directory = fs::symlink_metadata(path)?;
    if directory.uid() != geteuid().as_raw() || directory.mode() & 0o022 != 0 {
        return Err(unusable("it is a link, or other users can write to it".into()).into());
    }
    Ok(disk)
}

/// Names this boot of the machine, for the boot marker. Where a marker could come back from the past
/// together with the disk, no two starts share a name, and so each counts as a reboot.
pub(crate) fn boot_id(config: &Config) -> String {
    present_boot(config).filter(|_| keeps_boot_marker(config)).unwrap_or_else(|| {
        tracing::warn!("this replica {NO_BOOT_MARKER}");
        hex::encode(fresh_random::<16>())
    })
}

/// The kernel's boot id survives two ways of bringing back an old marker. A snapshot of the machine changes
/// the hypervisor's generation counter, and a copy of the marker's directory has another inode.
fn present_boot(config: &Config) -> Option<String> {
    let boot = kernel_boot_id()?;
    let generation = VmClock::find(config.vmclock.as_deref()).ok()?.map(|it| it.generation);
    let inode = fs::metadata(config.witness_dir()).ok()?.ino();
    Some(format!("{boot} {generation:?} {inode}"))
}

pub(super) fn kernel_boot_id() -> Option<String> {
    Some(fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?.trim().into())
}

/// Random bytes that differ between two runs from one snapshot of the machine. The kernel's generator is
/// restored with the memory, so the nanosecond of this call is mixed in.
pub(crate) fn fresh_random<const BYTES: usize>() -> [u8; BYTES] {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let (mut hasher, mut bytes) = (blake3::Hasher::new_keyed(&rand::random()), [0; BYTES]);
    hasher.update(&now.as_nanos().to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

/// The release, and a hash of the program's file, since two builds can claim the same release.
pub(crate) fn build() -> String {
    let mut hasher = blake3::Hasher::new();
    let program = std::env::current_exe().and_then(File::open);
    match program.and_then(|file| hasher.update_reader(file).map(|it| it.finalize())) {
        Ok(hash) => format!("{}+{:.12}", env!("CARGO_PKG_VERSION"), hash.to_hex().as_str()),
        Err(_) => env!("CARGO_PKG_VERSION").into(),
    }
}

/// Follows the name of a replica for which [`keeps_boot_marker`] is false.
pub(crate) const NO_BOOT_MARKER: &str = "keeps no boot marker, because its `witness_dir` is not on \
    a tmpfs apart from its data. That is safe, but each of its restarts counts as a reboot. Name a \
    directory under /run or /dev/shm.";

/// Whether the boot marker is in memory and off the data's file system, where no snapshot of a
/// volume holds it.
pub(crate) fn keeps_boot_marker(config: &Config) -> bool {
    const TMPFS_MAGIC: i128 = 0x0102_1994;
    let (marker, device) =
        (config.witness_dir(), |path| fs::metadata(path).ok().map(|it| it.dev()));
    rustix::fs::statfs(&marker).is_ok_and(|it| i128::from(it.f_type) == TMPFS_MAGIC)
        && device(&marker) != device(&config.data_dir)
}

pub(crate) fn listen(key: &str, address: SocketAddr) -> Result<TcpListener, Failure> {
    let listener = TcpListener::bind(address).map_err(|error| match error.kind() {
        io::ErrorKind::AddrInUse => Failure::Occupied(format!(
            "`{key}`: another process listens on {address}: stop it, or choose another port"
        )),
        _ => {
            let problem = format!("cannot listen on {address}: {error}");
            ConfigError::new(key, problem, "give an address of this machine").into()
        }
    })?;
    rustix::net::listen(&listener, kestrel_net::backlog::LENGTH as i32).map_err(io::Error::from)?;
    Ok(listener)
}

/// Raises the limit on open files as far as it may go, and returns it.
pub(crate) fn raise_file_limit() -> usize {
    const WANTED: u64 = 1 << 17;
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    // macOS reports no maximum, but refuses more than 10,240.
    let raised = [maximum.unwrap_or(WANTED).min(WANTED), 10_240].into_iter().find(|&limit| {
        setrlimit(Resource::Nofile, Rlimit { current: Some(limit), maximum }).is_ok()
    });
    raised.or(current).unwrap_or(WANTED) as usize
}

/// Has the kernel make room for this many open files now. Once a process has threads, Linux stops
/// whoever opens a file for tens of milliseconds each time that it doubles the table, and a stranger
/// could bring that about at peak load.
pub(crate) fn reserve_files(count: usize) {
    _ = rustix::io::fcntl_dupfd_cloexec(io::stderr(), count as i32 - 1);
}

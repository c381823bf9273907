//! Client numbers that short-lived processes hand on to one another, so that they need few.
//!
//! Two processes that went on from copies of one lease would give one number to two payments. So a
//! holder that leaves its numbers also makes an empty file, the *seal*, and writes down what no copy
//! of that file keeps: its inode, the time of that inode's last change, and the machine's boot.
//! A clone of a running machine keeps even those, so [`Client::leased_sender`] also makes a claim in the
//! ledger. The seal is for when a recovery has forgotten that claim.

use std::{
    fs,
    io::{self, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use kestrel_types::Seq;

use crate::{Client, locked::LockedFile};

/// The most processes that can share one directory at once.
const LEASES_MAX: usize = 256;

/// A locked file in which a [`Sender`](crate::Sender) leaves its client number to a later one.
///
/// The file is empty while the lease is held, so a process that dies takes its number with it.
pub struct Lease {
    file: LockedFile,
    seal: PathBuf,
    /// A client number, and the lowest of its sequence numbers that was never given out.
    pub(crate) numbers: Option<(u64, Seq)>,
}

impl Lease {
    /// Takes a file that no running process has, among those that `directory` keeps for this
    /// client's cluster and member. A copy of the directory hands nothing on.
    pub fn take(client: &Client, directory: impl AsRef<Path>) -> io::Result<Self> {
        let (cluster, member) = (client.cluster().0, client.identity().member);
        let directory = directory.as_ref().join(format!("cluster-{cluster:.16}/member-{member}"));
        fs::create_dir_all(&directory)?;
        for slot in 0..LEASES_MAX {
            let path = directory.join(format!("client-number-{slot}"));
            let Some((file, bytes)) = LockedFile::open(&path)? else { continue };
            file.0.set_len(0)?;
            file.0.sync_all()?;
            let seal = path.with_extension("seal");
            let numbers = fingerprint(&seal).ok().and_then(|found| parse(&bytes, &found));
            // Otherwise an old copy of the lease alone could be put back while this one is held.
            if numbers.is_some() {
                fs::remove_file(&seal)?;
            }
            return Ok(Self { file, seal, numbers });
        }
        Err(io::Error::other(format!("{LEASES_MAX} processes are already sending")))
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        if let Some((number, next)) = self.numbers {
            // Failing costs only a client number.
            let sealed = fs::write(&self.seal, "").and_then(|()| fingerprint(&self.seal));
            _ = sealed.and_then(|seal| {
                self.file.0.write_all(format!("{number} {next} {seal}\n").as_bytes())
            });
        }
    }
}

fn fingerprint(seal: &Path) -> io::Result<String> {
    // A clone of the whole disk keeps all the rest. Only Linux has this file.
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    let it = fs::metadata(seal)?;
    Ok(format!("{}:{}:{}.{}:{}", it.dev(), it.ino(), it.ctime(), it.ctime_nsec(), boot.trim()))
}

/// `None` if the file is empty or torn, or was written with another seal.
fn parse(bytes: &[u8], seal: &str) -> Option<(u64, Seq)> {
    let numbers = str::from_utf8(bytes).ok()?.strip_suffix(&format!(" {seal}\n"))?;
    let (number, next) = numbers.split_once(' ')?;
    number.parse().ok().zip(next.parse().ok())
}

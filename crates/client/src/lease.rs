//! Client numbers that short-lived processes hand on to one another, so that they need few.

use std::{
    fs,
    io::{self, Write},
    path::Path,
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
    /// A client number, and the lowest of its sequence numbers that was never given out.
    pub(crate) numbers: Option<(u64, Seq)>,
}

impl Lease {
    /// Takes a file that no running process has, among those that `directory` keeps for this
    /// client's cluster and member. Do not copy the directory to a machine that sends too.
    pub fn take(client: &Client, directory: impl AsRef<Path>) -> io::Result<Self> {
        let (cluster, member) = (client.cluster().0, client.identity().member);
        let directory = directory.as_ref().join(format!("cluster-{cluster:.16}/member-{member}"));
        fs::create_dir_all(&directory)?;
        for slot in 0..LEASES_MAX {
            let path = directory.join(format!("client-number-{slot}"));
            let Some((file, bytes)) = LockedFile::open(&path)? else { continue };
            file.0.set_len(0)?;
            file.0.sync_all()?;
            return Ok(Self { file, numbers: parse(&bytes) });
        }
        Err(io::Error::other(format!("{LEASES_MAX} processes are already sending")))
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        if let Some((number, next)) = self.numbers {
            // Failing costs only a client number.
            let _ = self.file.0.write_all(format!("{number} {next}\n").as_bytes());
        }
    }
}

/// `None` if the file is empty or torn.
fn parse(bytes: &[u8]) -> Option<(u64, Seq)> {
    let (number, next) = str::from_utf8(bytes).ok()?.strip_suffix('\n')?.split_once(' ')?;
    number.parse().ok().zip(next.parse().ok())
}

//! Client numbers that short-lived processes hand on to one another, so that they need few.
//!
//! Two processes that went on from copies of one lease would give one number to two payments. So a
//! holder that leaves its numbers also makes an empty file, the *seal*, and writes down what no copy
//! of that file keeps: its inode, the time of that inode's last change, and the machine's boot.
//! A clone of a running machine keeps even those, so [`Client::leased_sender`] also makes a claim in the
//! ledger. A recovery may forget that claim, so a lease is good only in the timeline that it names.
//!
//! The file is one line: the client number, the next sequence number, the timeline and the seal.

use std::{
    fs,
    io::{self, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use kestrel_types::{Seq, TimelineId};

use crate::{Client, locked::LockedFile};

/// The most processes that can share one directory at once.
const LEASES_MAX: usize = 256;

/// A locked file in which a [`Sender`](crate::Sender) leaves its client number to a later one.
///
/// The file is empty while the lease is held, so a process that dies takes its number with it.
pub struct Lease {
    file: LockedFile,
    seal: PathBuf,
    pub(crate) numbers: Option<Numbers>,
}

/// Where a sender stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Numbers {
    pub(crate) client: u64,
    /// The lowest sequence number that was never given out.
    pub(crate) next: Seq,
    /// The timeline in which the client number was taken.
    pub(crate) timeline: TimelineId,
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
        if let Some(Numbers { client, next, timeline }) = self.numbers {
            // Failing costs only a client number.
            let sealed = fs::write(&self.seal, "").and_then(|()| fingerprint(&self.seal));
            _ = sealed.and_then(|seal| {
                self.file.0.write_all(format!("{client} {next} {timeline} {seal}\n").as_bytes())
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
fn parse(bytes: &[u8], seal: &str) -> Option<Numbers> {
    let numbers = str::from_utf8(bytes).ok()?.strip_suffix(&format!(" {seal}\n"))?;
    let mut words = numbers.split(' ');
    let (client, next) = (words.next()?.parse().ok()?, words.next()?.parse().ok()?);
    // Release 0.1.0 wrote no timeline. Its leases are sound as long as there has been no recovery.
    let timeline = words.next().map_or(Ok(TimelineId::FIRST), str::parse).ok()?;
    Some(Numbers { client, next, timeline })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lease_that_names_no_timeline_is_of_the_first() {
        let numbers = |id| Some(Numbers { client: 7, next: Seq(3), timeline: TimelineId(id) });
        assert_eq!(parse(b"7 3 1:2:3.4:boot\n", "1:2:3.4:boot"), numbers(0));
        assert_eq!(parse(b"7 3 99 1:2:3.4:boot\n", "1:2:3.4:boot"), numbers(99));
        assert_eq!(parse(b"7 3 99 1:2:3.4:boot", "1:2:3.4:boot"), None);
    }
}

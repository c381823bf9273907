//! Sequence numbers that survive a crash.
//!
//! The application names each payment, as by its invoice number. The logbook writes the name down
//! before anything is sent, and gives the same name the same number ever after. So an application
//! that does not know how far it got simply starts again: the ledger answers what it has already
//! applied with the first outcome, and applies the rest.
//!
//! ```text
//! kestrel logbook v1 member 1 client 7 first 41     the first line
//! invoice-17                                        has number 41
//! invoice-18                                        has number 42
//! invoi                                             torn, so never sent: dropped on opening
//! ```
//!
//! The file and the memory grow by a name for each payment. Start a new file when no old name can
//! come up again, as after the close of a business day.

use std::{
    collections::HashMap,
    fs::{File, TryLockError},
    io::{self, Read, Write},
    path::Path,
};

use kestrel_types::{Operation, Seq};

use crate::{Client, Error, Numbered};

const NAME_BYTES_MAX: usize = 256;

/// A file that maps the application's names for its payments to one client's sequence numbers.
pub struct Logbook {
    client: Client,
    number: u64,
    names: Names,
}

/// Why a logbook cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum LogbookError {
    /// The file cannot be read or written. Open it again before going on.
    #[error("the logbook's file: {0}")]
    Io(#[from] io::Error),
    /// The ledger could not be asked how far the client has got.
    #[error(transparent)]
    Ledger(#[from] Error),
    /// Another process has it open.
    #[error("another process is using this logbook")]
    Locked,
    /// It is of another member, client number or version.
    #[error("this is not a logbook of this member and client number")]
    Foreign,
    /// The ledger has seen numbers that the file has not, so names may be missing from it.
    #[error("the logbook is behind the ledger: it is an old copy, or its client number is shared")]
    Behind,
    /// See [`Logbook::number`].
    #[error("a payment's name is one line of 1 to {NAME_BYTES_MAX} bytes")]
    InvalidName,
}

impl Logbook {
    /// Opens or creates the logbook of the member's client `number`, which nothing else may use.
    pub async fn open(
        client: &Client,
        number: u64,
        path: impl AsRef<Path>,
    ) -> Result<Self, LogbookError> {
        let owner = format!("member {} client {number}", client.identity().member);
        let names = Names::open(path.as_ref(), &owner, client.next_seq(number).await?)?;
        Ok(Self { client: client.clone(), number, names })
    }

    /// Binds `operation` to the number of `name`: one line of up to 256 bytes. A new name is first
    /// synced to the file, which blocks the thread. A known name with a different operation ends
    /// in [`Error::Conflict`] if the first was applied.
    pub fn number(&mut self, name: &str, operation: Operation) -> Result<Numbered, LogbookError> {
        let seq = self.names.seq(name)?;
        Ok(Numbered { client: self.client.clone(), number: self.number, seq, operation })
    }
}

struct Names {
    /// `None` after a failed write, which may have left part of a line.
    file: Option<File>,
    seqs: HashMap<Box<str>, Seq>,
    next: Seq,
}

impl Names {
    /// `unused` is one above the highest number that the ledger has seen.
    fn open(path: &Path, owner: &str, unused: Seq) -> Result<Self, LogbookError> {
        let mut file = File::options().read(true).append(true).create(true).open(path)?;
        file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => LogbookError::Locked,
            TryLockError::Error(error) => error.into(),
        })?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let prefix = format!("kestrel logbook v1 {owner} first ");
        if !bytes.starts_with(prefix.as_bytes()) && !prefix.as_bytes().starts_with(&bytes) {
            return Err(LogbookError::Foreign);
        }
        bytes.truncate(bytes.iter().rposition(|&byte| byte == b'\n').map_or(0, |end| end + 1));
        file.set_len(bytes.len() as u64)?;
        if bytes.is_empty() {
            bytes = format!("{prefix}{unused}\n").into_bytes();
            file.write_all(&bytes)?;
        }
        // The last process may have died between a write and its sync.
        file.sync_all()?;
        File::open(std::path::absolute(path)?.parent().unwrap_or(path))?.sync_all()?;

        let text = str::from_utf8(&bytes[prefix.len()..]).map_err(|_| LogbookError::Foreign)?;
        let mut lines = text.split_terminator('\n');
        let first = lines.next().and_then(|first| first.parse().ok());
        let (mut next, mut seqs) = (Seq(first.ok_or(LogbookError::Foreign)?), HashMap::new());
        for name in lines {
            seqs.insert(name.into(), next);
            next = Seq(next.0.checked_add(1).ok_or(LogbookError::Foreign)?);
        }
        if next < unused {
            return Err(LogbookError::Behind);
        }
        Ok(Self { file: Some(file), seqs, next })
    }

    fn seq(&mut self, name: &str) -> Result<Seq, LogbookError> {
        if let Some(&seq) = self.seqs.get(name) {
            return Ok(seq);
        }
        if !(1..=NAME_BYTES_MAX).contains(&name.len()) || name.contains('\n') {
            return Err(LogbookError::InvalidName);
        }
        let mut file = self.file.take().ok_or_else(|| io::Error::other("a write has failed"))?;
        file.write_all(format!("{name}\n").as_bytes())?;
        file.sync_data()?;
        let seq = self.next;
        (self.file, self.next) = (Some(file), Seq(seq.0 + 1));
        self.seqs.insert(name.into(), seq);
        Ok(seq)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    const OWNER: &str = "member 1 client 7";

    #[test]
    fn a_name_keeps_its_number_through_a_crash_at_any_byte() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("logbook");
        let mut names = Names::open(&path, OWNER, Seq(41)).unwrap();
        assert_eq!(["a", "bb", "a"].map(|name| names.seq(name).unwrap().0), [41, 42, 41]);
        drop(names);
        let whole = fs::read(&path).unwrap();
        assert_eq!(whole, b"kestrel logbook v1 member 1 client 7 first 41\na\nbb\n");

        for length in 0..=whole.len() {
            fs::write(&path, &whole[..length]).unwrap();
            let mut names = Names::open(&path, OWNER, Seq(41)).unwrap();
            assert_eq!(["a", "bb"].map(|name| names.seq(name).unwrap().0), [41, 42]);
            assert_eq!(fs::read(&path).unwrap(), whole);
        }
    }

    #[test]
    fn a_logbook_that_could_pay_twice_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("logbook");
        let mut names = Names::open(&path, OWNER, Seq(1)).unwrap();
        names.seq("a").unwrap();
        assert!(matches!(names.seq("b\nc"), Err(LogbookError::InvalidName)));
        assert!(matches!(Names::open(&path, OWNER, Seq(2)), Err(LogbookError::Locked)));
        drop(names);
        assert!(matches!(Names::open(&path, OWNER, Seq(3)), Err(LogbookError::Behind)));
        let other = Names::open(&path, "member 1 client 70", Seq(1));
        assert!(matches!(other, Err(LogbookError::Foreign)));
        assert!(Names::open(&path, OWNER, Seq(2)).is_ok());
        fs::write(&path, format!("kestrel logbook v1 {OWNER} first {}\na\n", u64::MAX)).unwrap();
        assert!(matches!(Names::open(&path, OWNER, Seq(2)), Err(LogbookError::Foreign)));
    }
}

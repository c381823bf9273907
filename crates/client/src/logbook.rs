//! Sequence numbers that survive a crash.
//!
//! The application names each payment, as by its invoice number. The logbook writes the name down
//! before anything is sent, and gives the same name the same number ever after. So an application
//! that does not know how far it got simply starts again: the ledger answers what it has already
//! applied with the first outcome, and applies the rest.
//!
//! ```text
//! kestrel logbook v4 member 1 client 7 id 5f0c…     the heading: 32 random hex digits, and the stamp
//! 3fa81c02 + invoice-17                             has number 1, and begins a group
//! 91b7d4e0*= invoice-18                             has number 2, and ends a group that is bound
//! 5be0a1f3 ! 2 90 0 insufficient_funds              number 2 was refused, at place 90:0
//! 07c55a9d + invoi                                  torn, so never sent: dropped
//! ```
//!
//! A line starts with 8 hex digits of its *link*: the BLAKE3 hash of the link before it, in hex, and
//! the line from its `+` or `=` on. The link before the first line is the file's id.
//!
//! A refusal is synced before it is reported, and its number is never sent again. A recovery may lose
//! the refusal, and the name would then be paid beside its replacement. Such a line is outside the
//! chain: the link before it is the file's id, and no line follows from it.
//!
//! A client number belongs to one file for ever. Before the file gives out any number, it *claims*
//! the client number: it sends its id under sequence number 0, as the reference of a transfer of
//! nothing, which the ledger refuses and records. A file that was emptied or deleted gets a new id,
//! so its claim is a conflict, even while all the old file's payments are still in flight.
//!
//! A copy of the file makes the same claim. So before a payment is sent, its name is *bound* to its
//! number in the ledger, together with all that were written meanwhile: see [`binder`].
//!
//! The file and the memory grow by a name for each payment. When no old name can come up again, as
//! after the close of a business day, start a new file with a new client number.

mod binder;

use std::{
    collections::HashMap,
    fs::File,
    io::{self, Write},
    path::Path,
    sync::Arc,
};

use kestrel_types::{Operation, Outcome, Place, Refusal, Seq};
use parking_lot::Mutex;

use self::binder::{Binder, Groups, Line, STAR, Stamp};
use crate::{Client, Decision, Error, locked::LockedFile};

const NAME_BYTES_MAX: usize = 256;
const CHECK_DIGITS: usize = 8;
const NEW_GROUP: &str = "+ ";
const SAME_GROUP: &str = "= ";
const REFUSAL: &str = "! ";

/// A file that maps the application's names for its payments to one client's sequence numbers.
pub struct Logbook {
    names: Arc<Mutex<Names>>,
    binder: Binder,
    is_retired: bool,
}

/// Why a logbook cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum LogbookError {
    /// The file cannot be read or written. Open it again before going on.
    #[error("the logbook's file: {0}")]
    Io(#[from] io::Error),
    /// The ledger could not be asked about the client number.
    #[error(transparent)]
    Ledger(#[from] Error),
    /// Another process has it open.
    #[error("another process is using this logbook")]
    Locked,
    /// It is of another member, client number or version.
    #[error("this is not a version 4 logbook of this member and client number")]
    Foreign,
    /// A line does not match its checksum, so some payment's name may have changed.
    #[error(
        "line {0} of the logbook is damaged. Its payments may have been made: find them in the \
         feed before you pay any again"
    )]
    Damaged(usize),
    /// The client number has been used in ways that the file does not record, so names may be
    /// missing from it.
    #[error(
        "the logbook is behind the ledger: it was emptied, it is an old copy, or something else \
         has used its client number. Its payments may have been made: find them in the feed \
         before you pay any again. Go on with the copy that was last in use, or with a new file \
         and a new client number"
    )]
    Behind,
    /// The operator has retired the client number, and the file lacks this name, or all names. The
    /// ledger then no longer knows how far the numbers went, so nothing shows that the file is
    /// current. Unlike [`Error::Retired`], this is no licence to pay under another number.
    #[error(
        "the operator has retired the logbook's client number, so it takes no new name. If this \
         file is an old copy or was emptied, the payment may have been made: look for it in the \
         feed before you pay it under another number"
    )]
    UnknownName,
    /// See [`Logbook::number`].
    #[error("a payment's name is one line of 1 to {NAME_BYTES_MAX} bytes")]
    InvalidName,
}

impl From<LogbookError> for Error {
    fn from(error: LogbookError) -> Self {
        match error {
            LogbookError::Ledger(error) => error,
            error => Self::Logbook(error.to_string().into()),
        }
    }
}

impl Logbook {
    /// Opens the logbook of the member's client `number`, or creates it if nothing has ever used
    /// that client number. If the operator has retired it, the ledger still says what became of the
    /// names in the file, and any other is an [`UnknownName`](LogbookError::UnknownName).
    pub async fn open(
        client: &Client,
        number: u64,
        path: impl AsRef<Path>,
    ) -> Result<Self, LogbookError> {
        let owner = format!("member {} client {number}", client.identity().member);
        let names = Arc::new(Mutex::new(Names::open(path.as_ref(), &owner)?));
        let (binder, is_retired) = Binder::start(client, number, &names).await?;
        Ok(Self { names, binder, is_retired })
    }

    /// Binds `operation` to the number of `name`: one line of up to 256 bytes. A new name is first
    /// synced to the file, which blocks the thread. A known name with a different operation ends
    /// in [`Error::Conflict`] if the first was applied.
    ///
    /// [`Named::send`] first binds the name in the ledger. That ends in
    /// [`Error::Logbook`] if a copy of this file has bound other names. The copy may then have
    /// made this payment, and this file is of no more use.
    pub fn number(&mut self, name: &str, operation: Operation) -> Result<Named, LogbookError> {
        let mut names = self.names.lock();
        if self.is_retired && !names.seqs.contains_key(name) {
            return Err(LogbookError::UnknownName);
        }
        let seq = names.seq(name)?;
        Ok(Named { seq, operation, binder: self.binder.clone() })
    }
}

/// An operation that has a name in a logbook. However often it is sent, it is applied at most once.
///
/// It does not show its number. Sent in any other way, it could outlive its binding in a recovery,
/// and a copy of the logbook would then pay it too.
///
/// ```compile_fail,E0599
/// # use kestrel_client::{Logbook, types::Operation};
/// # fn example(mut logbook: Logbook, operation: Operation) {
/// let seq = logbook.number("invoice", operation).unwrap().seq();
/// # }
/// ```
#[derive(Clone)]
#[must_use = "a number that is never sent leaves a gap"]
pub struct Named {
    seq: Seq,
    operation: Operation,
    binder: Binder,
}

impl Named {
    /// Sends it, as [`Client::submit`] does. After [`Error::Unknown`], call this again.
    pub fn send(&self) -> impl Future<Output = Result<Decision, Error>> + Send + use<> {
        self.binder.submit(self.seq, self.operation.clone())
    }
}

/// The file, all of which is durable.
struct Names {
    /// `None` after a failed write, which may have left part of a line.
    file: Option<LockedFile>,
    id: String,
    /// The numbers from 1 up, with no gap.
    seqs: HashMap<Box<str>, Seq>,
    refusals: HashMap<Seq, Decision>,
    groups: Arc<Mutex<Groups>>,
    /// Where the next line goes. Whatever follows is torn, and is cut off only then.
    length: u64,
    is_torn: bool,
}

impl Drop for Names {
    /// The binder may outlive the lock on the file.
    fn drop(&mut self) {
        self.groups.lock().file = None;
    }
}

impl Names {
    fn open(path: &Path, owner: &str) -> Result<Self, LogbookError> {
        let (mut file, mut bytes) = LockedFile::open(path)?.ok_or(LogbookError::Locked)?;
        let prefix = format!("kestrel logbook v4 {owner} id ");
        if !bytes.starts_with(prefix.as_bytes()) && !prefix.as_bytes().starts_with(&bytes) {
            return Err(LogbookError::Foreign);
        }
        let is_new = !bytes.contains(&b'\n');
        if is_new {
            file.0.set_len(0)?;
            let id = format!("{:032x}", rand::random::<u128>());
            bytes = format!("{prefix}{id}{}\n", Stamp::text(&id, 0, [0, 0])).into_bytes();
            file.0.write_all(&bytes)?;
        }
        // This also syncs what the last process wrote just before it died.
        append(&mut file, "")?;
        File::open(std::path::absolute(path)?.parent().unwrap_or(path))?.sync_all()?;

        let lines = bytes[prefix.len()..].split_inclusive(|&byte| byte == b'\n');
        let mut lines = lines.filter_map(|line| line.strip_suffix(b"\n")).peekable();
        let first = lines.next().unwrap_or_default();
        let mut stamp = Stamp::read(first, prefix.len()).ok_or(LogbookError::Damaged(1))?;
        stamp.home.take_if(|_| is_new);
        let mut names = Self {
            file: Some(file),
            id: stamp.id.clone(),
            seqs: HashMap::new(),
            refusals: HashMap::new(),
            groups: Arc::default(),
            length: (prefix.len() + first.len() + 1) as u64,
            is_torn: false,
        };
        while let Some(line) = lines.next() {
            // A power cut may spoil the last. If that one was bound, the ledger refuses the file.
            let is_sound = names.read_refusal(line).or_else(|| names.read(line)).is_some();
            if !is_sound && lines.peek().is_some() {
                return Err(LogbookError::Damaged(names.seqs.len() + names.refusals.len() + 2));
            }
        }
        names.is_torn = names.length < bytes.len() as u64;
        let mut groups = names.groups.lock();
        groups.file = Some(File::options().write(true).open(path)?);
        groups.stamp = stamp;
        // The last process may have sent its binding.
        groups.close();
        drop(groups);
        Ok(names)
    }

    /// Takes in the next line, if it is sound.
    fn read(&mut self, line: &[u8]) -> Option<()> {
        let (check, line) = str::from_utf8(line).ok()?.split_at_checked(CHECK_DIGITS)?;
        let rest = line.strip_prefix([STAR, ' '])?;
        let (mark, name) = rest.split_at_checked(NEW_GROUP.len())?;
        let mut groups = self.groups.lock();
        let link = link(groups.last_link().unwrap_or(&self.id), rest);
        if !link.starts_with(check) || self.seqs.contains_key(name) {
            return None;
        }
        let (seq, star_offset) = (self.next(), self.length + CHECK_DIGITS as u64);
        let has_star = line.starts_with(STAR);
        groups.add(Line { seq, link, star_offset, has_star }, mark == NEW_GROUP);
        self.seqs.insert(name.into(), seq);
        self.length = star_offset + line.len() as u64 + 1;
        Some(())
    }

    /// Takes in the next line, if it is a sound refusal.
    fn read_refusal(&mut self, line: &[u8]) -> Option<()> {
        let (check, rest) = str::from_utf8(line).ok()?.split_once(' ')?;
        let words = Vec::from_iter(rest.strip_prefix(REFUSAL)?.split(' '));
        let [seq, height, index, code] = words[..] else { return None };
        if link(&self.id, rest)[..CHECK_DIGITS] != *check {
            return None;
        }
        let place = Place { height: height.parse().ok()?, index: index.parse().ok()? };
        let outcome = Outcome::Refused(*Refusal::ALL.iter().find(|it| it.code() == code)?);
        self.refusals.insert(seq.parse().ok()?, Decision { outcome, place });
        self.length += line.len() as u64 + 1;
        Some(())
    }

    /// Makes a decision durable, if it is a refusal.
    fn record_refusal(&mut self, seq: Seq, decision: Decision) -> io::Result<()> {
        if let Decision { outcome: Outcome::Refused(refusal), place } = decision
            && !self.refusals.contains_key(&seq)
        {
            let rest =
                format!("{REFUSAL}{seq} {} {} {}", place.height, place.index, refusal.code());
            let line = format!("{} {rest}\n", &link(&self.id, &rest)[..CHECK_DIGITS]);
            self.groups.lock().require_sound()?;
            self.write(&line)?;
            self.refusals.insert(seq, decision);
        }
        Ok(())
    }

    /// Puts `line` in place of all that follows the last sound one.
    fn write(&mut self, line: &str) -> io::Result<()> {
        let mut file = self.file.take().ok_or_else(|| io::Error::other("a write has failed"))?;
        if std::mem::take(&mut self.is_torn) {
            file.0.set_len(self.length)?;
        }
        // A group may yet be bound without this line, and the file would then differ from that.
        append(&mut file, line).inspect_err(|_| _ = file.0.set_len(self.length))?;
        self.file = Some(file);
        self.length += line.len() as u64;
        Ok(())
    }

    fn next(&self) -> Seq {
        Seq(self.seqs.len() as u64 + 1)
    }

    fn seq(&mut self, name: &str) -> Result<Seq, LogbookError> {
        if let Some(&seq) = self.seqs.get(name) {
            return Ok(seq);
        }
        if !(1..=NAME_BYTES_MAX).contains(&name.len()) || name.contains('\n') {
            return Err(LogbookError::InvalidName);
        }
        self.groups.lock().require_sound()?;
        let (groups, star_offset) = (self.groups.clone(), self.length + CHECK_DIGITS as u64);
        // The lock keeps the group from being closed between the choice of the mark and its entry.
        let (seq, mut groups) = (self.next(), groups.lock());
        let is_new_group = !groups.is_open();
        let rest = [if is_new_group { NEW_GROUP } else { SAME_GROUP }, name].concat();
        let link = link(groups.last_link().unwrap_or(&self.id), &rest);
        self.write(&format!("{} {rest}\n", &link[..CHECK_DIGITS]))?;
        groups.add(Line { seq, link, star_offset, has_star: false }, is_new_group);
        self.seqs.insert(name.into(), seq);
        Ok(seq)
    }
}

fn link(before: &str, rest_of_line: &str) -> String {
    blake3::hash([before, rest_of_line].concat().as_bytes()).to_string()
}

/// A name that a power cut took back would get a second number, and be paid twice.
fn append(LockedFile(file): &mut LockedFile, text: &str) -> io::Result<()> {
    file.write_all(text.as_bytes())?;
    file.sync_data()
}

#[cfg(test)]
mod tests {
    use std::{fs, os::fd::OwnedFd};

    use super::*;

    const OWNER: &str = "member 1 client 7";

    #[test]
    fn a_name_keeps_its_number_through_a_crash_at_any_byte() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("logbook");
        let mut names = Names::open(&path, OWNER).unwrap();
        assert_eq!(["a", "bb", "a"].map(|name| names.seq(name).unwrap().0), [1, 2, 1]);
        let stamp = Stamp::text(&names.id, 0, [0, 0]);
        let heading = format!("kestrel logbook v4 member 1 client 7 id {}{stamp}\n", names.id);
        let first = link(&names.id, "+ a");
        let second = link(&first, "= bb");
        drop(names);
        let whole = fs::read_to_string(&path).unwrap();
        assert_eq!(whole, format!("{heading}{first:.8} + a\n{second:.8} = bb\n"));

        for length in 0..=whole.len() {
            fs::write(&path, &whole[..length]).unwrap();
            let mut names = Names::open(&path, OWNER).unwrap();
            assert_eq!(["a", "bb"].map(|name| names.seq(name).unwrap().0), [1, 2]);
            let (text, kept_its_id) = (fs::read_to_string(&path).unwrap(), length >= heading.len());
            let written = Vec::from_iter(text.lines().skip(1).map(|line| &line[11..]));
            assert_eq!((written, text.starts_with(&heading)), (vec!["a", "bb"], kept_its_id));
            drop(names);
            assert_eq!(Names::open(&path, OWNER).unwrap().next(), Seq(3));
        }
    }

    #[test]
    fn a_refusal_is_read_back_and_leaves_the_chain_of_names_alone() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("logbook");
        let mut names = Names::open(&path, OWNER).unwrap();
        let place = Place { height: kestrel_types::Height(90), index: 3 };
        let refused = Decision { outcome: Outcome::Refused(Refusal::InsufficientFunds), place };
        for (name, outcome) in [("a", refused.outcome), ("b", Outcome::Settled)] {
            let seq = names.seq(name).unwrap();
            names.record_refusal(seq, Decision { outcome, place }).unwrap();
        }
        let last = link(&link(&names.id, "+ a"), "= b");
        drop(names);
        let names = Names::open(&path, OWNER).unwrap();
        assert_eq!(names.refusals, HashMap::from([(Seq(1), refused)]));
        assert_eq!(names.groups.lock().last_link(), Some(&last[..]));
        drop(names);
        let text = fs::read_to_string(&path).unwrap();
        fs::write(
            &path,
            text.replace(" ! 1 90 3 insufficient_funds\n", " ! 2 90 3 insufficient_funds\n"),
        )
        .unwrap();
        assert!(matches!(Names::open(&path, OWNER), Err(LogbookError::Damaged(3))));
    }

    /// A power cut kept only the second of a line's two sectors.
    #[test]
    fn a_bad_last_line_stays_until_a_new_name_takes_its_place() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("logbook");
        Names::open(&path, OWNER).unwrap().seq("a").unwrap();
        let spoiled = fs::read_to_string(&path).unwrap() + "\0\0\0voice-18\n";
        fs::write(&path, &spoiled).unwrap();
        let mut names = Names::open(&path, OWNER).unwrap();
        assert_eq!(fs::read_to_string(&path).unwrap(), spoiled);
        assert_eq!(names.seq("b").unwrap(), Seq(2));
        drop(names);
        assert_eq!(Names::open(&path, OWNER).unwrap().next(), Seq(3));
    }

    /// A pipe takes a write, and fails a sync.
    #[test]
    fn a_name_gets_no_number_until_it_is_written_and_then_synced() {
        let (reader, writer) = io::pipe().unwrap();
        let file = Some(LockedFile(OwnedFd::from(writer).into()));
        let mut names = Names {
            file,
            id: String::new(),
            seqs: HashMap::new(),
            refusals: HashMap::new(),
            groups: Arc::default(),
            length: 0,
            is_torn: false,
        };
        for name in ["a", "a", "b"] {
            assert!(matches!(names.seq(name), Err(LogbookError::Io(_))));
        }
        drop(names);
        assert_eq!(io::read_to_string(reader).unwrap(), format!("{:.8} + a\n", link("", "+ a")));
    }

    #[test]
    fn a_logbook_that_could_pay_twice_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("logbook");
        let mut names = Names::open(&path, OWNER).unwrap();
        names.seq("a").unwrap();
        assert!(matches!(names.seq("b\nc"), Err(LogbookError::InvalidName)));
        assert!(matches!(Names::open(&path, OWNER), Err(LogbookError::Locked)));
        drop(names);
        assert!(matches!(Names::open(&path, "member 1 client 70"), Err(LogbookError::Foreign)));
        let last = Names::open(&path, OWNER).unwrap().groups.lock().last_link().unwrap().to_owned();
        let whole = fs::read_to_string(&path).unwrap();
        let repeated = format!("{whole}{:.8} = a\n", link(&last, "= a"));
        for (text, line) in [(repeated, 3), (whole.replace("+ a", "+ `"), 2)] {
            fs::write(&path, text + "a later line\n").unwrap();
            assert!(
                matches!(Names::open(&path, OWNER), Err(LogbookError::Damaged(at)) if at == line)
            );
        }
        let older = whole.replace("v4", "v3") + "torn";
        fs::write(&path, &older).unwrap();
        assert!(matches!(Names::open(&path, OWNER), Err(LogbookError::Foreign)));
        assert_eq!(fs::read_to_string(&path).unwrap(), older);
    }
}

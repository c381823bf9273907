//! A logbook's file.
//!
//! ```text
//! kestrel logbook v5 member 1 client 7
//! 3fa81c02 > invoice-17                    has number 1, and is sent with a payment id
//! 91b7d4e0 - freeze-205                    has number 2, and is sent with no id
//! 5be0a1f3 ! 1 90 0 insufficient_funds     number 1 was refused, at place 90:0
//! 6d02b9e7 @ 805306368                     the names that follow are first sent in this timeline
//! c41e77a0 @ 805306368 2                   number 2 was reported as recovered, and may be sent in this one
//! 07c55a9d > invoi                         torn, so never sent: dropped
//! ```
//!
//! A name's line starts with 8 hex digits of its *link*: the BLAKE3 hash of the last name's link, in hex,
//! and the line from its kind on. Other lines are hashed likewise with the first link, which is empty.
//!
//! A file of [version 4](super::version4) has more in its heading, and names of other kinds.

use std::{
    collections::{BTreeMap, HashMap},
    fs::File,
    io::{self, Write},
    path::Path,
};

use kestrel_api::pb::SeqRange;
use kestrel_types::{MemberId, Outcome, PaymentId, Place, Refusal, Seq, TimelineId};

use super::{
    LogbookError,
    version4::{Group, MARKS, Version4},
};
use crate::{Decision, locked::LockedFile};

const CHECK_DIGITS: usize = 8;
const SECTOR_BYTES: usize = 512;
const WITH_ID: &str = "> ";
const WITHOUT_ID: &str = "- ";
const REFUSAL: &str = "! ";
const CONVERSION: &str = "^ ";
const TIMELINE: &str = "@ ";
const OLD_NEW_GROUP: &str = "+ ";
const OLD_SAME_GROUP: &str = "= ";

/// The file, and what it holds. Nothing may rely on a new line before [`Self::sync`].
#[derive(Default)]
pub(super) struct LogbookFile {
    /// `None` once it is closed, or after a failure. A later sync might succeed without the lost bytes.
    file: Option<LockedFile>,
    number: u64,
    /// The numbers from 1 up, with no gap.
    pub(super) seqs: HashMap<Box<str>, Seq>,
    /// For each of them, its payment id and the checksum of all ids up to there.
    ids: Vec<(Option<PaymentId>, u64)>,
    pub(super) refusals: HashMap<Seq, Decision>,
    pub(super) old: Option<Version4>,
    pub(super) needs_conversion: bool,
    /// How many names it held when the ledger last showed it to be current.
    pub(super) names_checked: u64,
    /// The last timeline in which the payments of release 0.1.0 were found to be this file's.
    pub(super) judged_timeline: u64,
    /// Whether the last check failed to show that it may take new names.
    pub(super) is_in_doubt: bool,
    /// Whether the last check found rules under which a command that can recur takes an id.
    pub(super) commands_have_ids: bool,
    /// How many names it held at the opening. Only the file says what became of those before then.
    names_at_opening: u64,
    /// The timeline in which the names from each of these numbers on were first sent.
    first_timelines: BTreeMap<Seq, TimelineId>,
    /// The timeline in which each of these was last reported as recovered.
    reported_in: HashMap<Seq, TimelineId>,
    /// The lines of the last names, which are only in memory and so have never been sent.
    unwritten: Vec<String>,
    first_link: String,
    last_link: String,
    /// Where the sound lines ended at the opening. Whatever follows is torn, and the first write cuts it off.
    length: u64,
    is_torn: bool,
    is_unsynced: bool,
}

impl LogbookFile {
    pub(super) fn open(path: &Path, member: MemberId, number: u64) -> Result<Self, LogbookError> {
        let (mut file, mut bytes) = LockedFile::open(path)?.ok_or(LogbookError::Locked)?;
        let heading = format!("kestrel logbook v5 member {member} client {number}\n");
        let old_prefix = format!("kestrel logbook v4 member {member} client {number} id ");
        if [&heading, &old_prefix].iter().all(|it| it.bytes().zip(&bytes).any(|(a, b)| a != *b)) {
            return Err(LogbookError::Foreign);
        }
        if !bytes.contains(&b'\n') {
            file.0.set_len(0)?;
            bytes = heading.into_bytes();
            file.0.write_all(&bytes)?;
        }
        // This also syncs what the last process wrote just before it died.
        file.0.sync_data()?;
        File::open(std::path::absolute(path)?.parent().unwrap_or(path))?.sync_all()?;

        let lines = bytes.split_inclusive(|&byte| byte == b'\n');
        let mut lines = lines.filter_map(|line| line.strip_suffix(b"\n")).zip(1..).peekable();
        let (first, _) = lines.next().expect("it has a heading");
        let mut own =
            Self { file: Some(file), number, length: first.len() as u64 + 1, ..Self::default() };
        if let Some(rest) = first.strip_prefix(old_prefix.as_bytes()) {
            let old = Version4::read(rest).ok_or(LogbookError::Damaged(1))?;
            (own.first_link, own.last_link) = (old.id.clone(), old.id.clone());
            (own.old, own.needs_conversion) = (Some(old), true);
        }
        while let Some((line, nth)) = lines.next() {
            if own.read(line).is_some() {
                own.length += line.len() as u64 + 1;
                continue;
            }
            // A power cut may spoil the last line, or leave zeros in any that was not synced.
            if lines.peek().is_some() && !line.contains(&0) {
                return Err(LogbookError::Damaged(nth));
            }
            break;
        }
        let (sound, rest) = bytes.split_at(own.length as usize);
        if own.hides_a_refusal(rest) {
            return Err(LogbookError::Damaged(sound.split(|&byte| byte == b'\n').count()));
        }
        (own.is_torn, own.names_at_opening) = (!rest.is_empty(), own.written());
        Ok(own)
    }

    /// Whether the `rest` after the last sound line holds a refusal that may have been reported. The ledger's
    /// checksums guard a lost name, but nothing guards a lost refusal.
    fn hides_a_refusal(&self, rest: &[u8]) -> bool {
        // A power cut leaves zeros from the start of a line or a sector to the end of a sector or of the file.
        let start = rest.iter().position(|byte| b"\0\n".contains(byte)).unwrap_or(rest.len());
        let end = start + rest[start..].iter().take_while(|&&byte| byte == 0).count();
        let is_edge = |at: usize| {
            at == 0 || at == rest.len() || (self.length as usize + at).is_multiple_of(SECTOR_BYTES)
        };
        if start < end && is_edge(start) && is_edge(end) {
            return false;
        }
        let rest = String::from_utf8_lossy(rest);
        let (lines, unended) = rest.rsplit_once('\n').unwrap_or(("", &rest));
        let is_refusal = |line: &str| {
            let numbers = line.rsplit(' ').skip(1).take_while(|it| it.parse::<u64>().is_ok());
            line.contains(" !") || numbers.count() >= 3
        };
        let has_lost_its_newline = unended.split_once(" ! ").is_some_and(|(check, text)| {
            let text = text.strip_suffix(|_| true).unwrap_or_default();
            self.link(REFUSAL, text)[..CHECK_DIGITS] == *check
        });
        has_lost_its_newline || lines.split('\n').any(is_refusal)
    }

    fn link(&self, kind: &str, text: &str) -> String {
        let before = if [REFUSAL, CONVERSION, TIMELINE].contains(&kind) {
            &self.first_link
        } else {
            &self.last_link
        };
        blake3::hash([before, kind, text].concat().as_bytes()).to_string()
    }

    /// Takes in the next line, if it is sound.
    fn read(&mut self, line: &[u8]) -> Option<()> {
        let (check, rest) = str::from_utf8(line).ok()?.split_at_checked(CHECK_DIGITS)?;
        let (kind, text) = rest.strip_prefix(['*', ' '])?.split_at_checked(WITH_ID.len())?;
        let link = Some(self.link(kind, text)).filter(|link| link.starts_with(check))?;
        match kind {
            REFUSAL => self.read_refusal(text)?,
            CONVERSION => self.read_conversion(text)?,
            TIMELINE => self.read_timeline(text)?,
            _ if self.seqs.contains_key(text) => return None,
            _ => {
                let id = PaymentId::from_name(&format!("logbook {} {text}", self.number));
                let seq = self.push_id((kind != WITHOUT_ID).then_some(id));
                self.seqs.insert(text.into(), seq);
                if let (Some(old), OLD_NEW_GROUP | OLD_SAME_GROUP) = (&mut self.old, kind) {
                    old.groups.pop_if(|_| kind == OLD_SAME_GROUP);
                    old.groups.push(Group {
                        seq,
                        link: link.clone(),
                        has_star: rest.starts_with('*'),
                    });
                }
                self.last_link = link;
            }
        }
        Some(())
    }

    fn read_refusal(&mut self, text: &str) -> Option<()> {
        let [seq, height, index, code] = Vec::from_iter(text.split(' '))[..] else { return None };
        let place = Place { height: height.parse().ok()?, index: index.parse().ok()? };
        let outcome = Outcome::Refused(*Refusal::ALL.iter().find(|it| it.code() == code)?);
        self.refusals.insert(seq.parse().ok()?, Decision { outcome, place });
        Some(())
    }

    fn read_timeline(&mut self, text: &str) -> Option<()> {
        match text.split_once(' ') {
            Some((timeline, seq)) => {
                self.reported_in.insert(seq.parse().ok()?, timeline.parse().ok()?)
            }
            None => self.first_timelines.insert(Seq(self.written() + 1), text.parse().ok()?),
        };
        Some(())
    }

    /// Each pair of numbers is a range that was used with no ids.
    fn read_conversion(&mut self, text: &str) -> Option<()> {
        let bounds: Vec<usize> =
            text.split_whitespace().map(|it| it.parse().ok()).collect::<Option<_>>()?;
        for &[first, last] in bounds.as_chunks().0 {
            self.ids.get_mut(first.checked_sub(1)?..last)?.fill((None, 0));
        }
        std::mem::take(&mut self.ids).into_iter().for_each(|(id, _)| _ = self.push_id(id));
        self.needs_conversion = false;
        Some(())
    }

    fn push_id(&mut self, id: Option<PaymentId>) -> Seq {
        let (seq, before) =
            (Seq(self.ids.len() as u64 + 1), self.ids.last().map_or(0, |(_, sum)| *sum));
        self.ids.push((id, before.wrapping_add(id.map_or(0, |id| id.checksum(seq)))));
        seq
    }

    pub(super) fn payment_id(&self, seq: Seq) -> Option<PaymentId> {
        self.ids[seq.0 as usize - 1].0
    }

    /// Whether each used number has the id of this file's name for it.
    pub(super) fn agrees_with(&self, used: &[SeqRange]) -> bool {
        let names = self.old.as_ref().map_or_else(|| used.to_vec(), |old| old.names_in(used));
        let sum_through = |seq: u64| self.ids[..seq as usize].last().map_or(0, |(_, sum)| *sum);
        names.iter().all(|range| {
            (1..=range.last).contains(&range.first)
                && range.last <= self.ids.len() as u64
                && !(range.first.max(self.written() + 1)..=range.last)
                    .any(|seq| self.is_unsent_command(Seq(seq)))
                && sum_through(range.last).wrapping_sub(sum_through(range.first - 1))
                    == range.id_sum()
        })
    }

    /// The used numbers of names that release 0.1.0 wrote, and that were unused at the conversion.
    pub(super) fn old_names_with_ids(&self, used: &[SeqRange]) -> Vec<Seq> {
        self.old_names_in(used).filter(|seq| self.payment_id(*seq).is_some()).collect()
    }

    /// What no checksum shows to be this file's: the last such name, marks and bindings.
    pub(super) fn used_without_ids(&self, used: &[SeqRange]) -> Vec<SeqRange> {
        let last = self.old_names_in(used).filter(|seq| self.payment_id(*seq).is_none()).max();
        let last = last.map(|Seq(seq)| SeqRange { first: seq, last: seq, id_sum: None });
        last.into_iter().chain(used.iter().copied().filter(|it| it.first >= MARKS)).collect()
    }

    fn old_names_in(&self, used: &[SeqRange]) -> impl Iterator<Item = Seq> {
        let last_old = self.old.as_ref().and_then(|old| old.groups.last()).map_or(0, |it| it.seq.0);
        used.iter().flat_map(move |it| it.first.max(1)..=it.last.min(last_old)).map(Seq)
    }

    fn written(&self) -> u64 {
        (self.ids.len() - self.unwritten.len()) as u64
    }

    /// If such a number is used, a copy has used it, and no id shows for which name.
    pub(super) fn is_unsent_command(&self, seq: Seq) -> bool {
        seq.0 > self.written() && self.payment_id(seq).is_none()
    }

    /// Those up to the number `last`.
    pub(super) fn unsent_commands(&self, last: u64) -> Vec<Seq> {
        (self.written() + 1..=last).map(Seq).filter(|seq| self.is_unsent_command(*seq)).collect()
    }

    fn timeline_of(&self, seq: Seq) -> TimelineId {
        let first = || self.first_timelines.range(..=seq).next_back().map(|(_, it)| it);
        self.reported_in.get(&seq).or_else(first).copied().unwrap_or(TimelineId::FIRST)
    }

    /// Whether an earlier run may have sent this name in another timeline, and no refusal is known. A file that
    /// has lost its last line may have had one.
    pub(super) fn is_from_before(&self, timeline: TimelineId, seq: Seq) -> bool {
        seq.0 <= self.names_at_opening
            && !self.refusals.contains_key(&seq)
            && self.timeline_of(seq) != timeline
    }

    /// Records that these names are reported as recovered, and may from now on be sent in `timeline`.
    pub(super) fn record_reports(
        &mut self,
        timeline: TimelineId,
        seqs: impl Iterator<Item = Seq>,
    ) -> io::Result<()> {
        for seq in seqs {
            self.append(TIMELINE, &format!("{timeline} {seq}"))?;
        }
        self.sync()
    }

    /// As [`Self::write_names`], for names that are about to be sent in `timeline`.
    pub(super) fn write_names_in(
        &mut self,
        timeline: TimelineId,
        last: u64,
    ) -> io::Result<Vec<String>> {
        if last > self.written() && self.timeline_of(Seq(last)) != timeline {
            self.append(TIMELINE, &timeline.to_string())?;
        }
        self.write_names(last)
    }

    /// Removes the last `lines` that were written, whose names have never been sent.
    pub(super) fn take_back(&mut self, lines: Vec<String>) -> io::Result<()> {
        let bytes: usize = lines.iter().map(String::len).sum();
        self.change(|file| file.set_len(file.metadata()?.len() - bytes as u64))?;
        self.unwritten.splice(..0, lines);
        self.is_unsynced = true;
        self.sync()
    }

    /// Gives it the next number, in memory.
    pub(super) fn add_name(&mut self, name: &str, has_id: bool) -> io::Result<Seq> {
        self.file.as_ref().ok_or_else(closed)?;
        let line = self.take_in(if has_id { WITH_ID } else { WITHOUT_ID }, name);
        self.unwritten.push(line);
        Ok(self.seqs[name])
    }

    /// Makes the names up to the number `last` durable, and gives the lines that it has written.
    pub(super) fn write_names(&mut self, last: u64) -> io::Result<Vec<String>> {
        let count = last.saturating_sub(self.written()) as usize;
        if count > 0 {
            self.write(&self.unwritten[..count].concat())?;
        }
        let lines = self.unwritten.drain(..count).collect();
        self.sync().map(|()| lines)
    }

    /// Makes a decision durable, if it is a refusal.
    pub(super) fn record_refusal(&mut self, seq: Seq, decision: Decision) -> io::Result<()> {
        let Decision { outcome: Outcome::Refused(refusal), place } = decision else {
            return Ok(());
        };
        if !self.refusals.contains_key(&seq) {
            self.write_names(seq.0)?;
            self.append(
                REFUSAL,
                &format!("{seq} {} {} {}", place.height, place.index, refusal.code()),
            )?;
        }
        self.sync()
    }

    /// Records that the names of these numbers have been sent with no ids.
    pub(super) fn convert(&mut self, used: &[SeqRange]) -> io::Result<()> {
        let bounds =
            Vec::from_iter(used.iter().map(|range| format!("{} {}", range.first, range.last)));
        self.append(CONVERSION, &bounds.join(" "))?;
        self.sync()
    }

    fn append(&mut self, kind: &str, text: &str) -> io::Result<()> {
        let line = self.line(kind, text);
        self.write(&line)?;
        self.take_in(kind, text);
        Ok(())
    }

    fn line(&self, kind: &str, text: &str) -> String {
        format!("{} {kind}{text}\n", &self.link(kind, text)[..CHECK_DIGITS])
    }

    /// Adds a new line to the memory, and gives it.
    fn take_in(&mut self, kind: &str, text: &str) -> String {
        let line = self.line(kind, text);
        self.read(&line.as_bytes()[..line.len() - 1]).expect("a new line is sound");
        line
    }

    fn write(&mut self, lines: &str) -> io::Result<()> {
        let (length, is_torn) = (self.length, std::mem::take(&mut self.is_torn));
        self.change(|file| {
            if is_torn {
                file.set_len(length)?;
            }
            file.write_all(lines.as_bytes())
        })?;
        self.is_unsynced = true;
        Ok(())
    }

    /// A name that a power cut took back would lose its number.
    pub(super) fn sync(&mut self) -> io::Result<()> {
        if self.is_unsynced {
            self.change(|file| file.sync_data())?;
        }
        self.is_unsynced = false;
        Ok(())
    }

    fn change(&mut self, change: impl FnOnce(&mut File) -> io::Result<()>) -> io::Result<()> {
        let mut file = self.file.take().ok_or_else(closed)?;
        change(&mut file.0)?;
        self.file = Some(file);
        Ok(())
    }

    /// Lets another process open it. Names that await their check may still be sent, and so are written.
    /// If its last names cannot be synced, nothing more is sent.
    pub(super) fn close(&mut self) {
        _ = self.write_names(if self.is_in_doubt { 0 } else { self.ids.len() as u64 });
        self.file = None;
    }
}

fn closed() -> io::Error {
    io::Error::other("it is closed, or a write has failed")
}

#[cfg(test)]
mod tests {
    use std::{fs, os::fd::OwnedFd, path::PathBuf};

    use kestrel_types::Height;

    use super::*;

    const HEADING: &str = "kestrel logbook v5 member 1 client 7\n";

    fn open(path: &Path) -> Result<LogbookFile, LogbookError> {
        LogbookFile::open(path, MemberId(1), 7)
    }

    fn seq(file: &mut LogbookFile, name: &str) -> u64 {
        let seq =
            file.seqs.get(name).copied().unwrap_or_else(|| file.add_name(name, true).unwrap());
        file.write_names(seq.0).unwrap();
        seq.0
    }

    /// A file with these names, and its text.
    fn written(names: &[&str]) -> (tempfile::TempDir, PathBuf, String) {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("logbook");
        let mut file = open(&path).unwrap();
        names.iter().for_each(|name| _ = seq(&mut file, name));
        let text = fs::read_to_string(&path).unwrap();
        (directory, path, text)
    }

    /// `test_logbook.py` has the same values, since either client may open the other's file.
    #[test]
    fn lines_ids_and_checksums_are_those_of_the_python_client() {
        let (_directory, path, text) = written(&["a", "bb"]);
        assert_eq!(text, format!("{HEADING}943183a5 > a\n828836a5 > bb\n"));
        let file = open(&path).unwrap();
        assert_eq!(file.payment_id(Seq(1)), "7fefc4ed-51e7-8340-80fd-a35e4b258095".parse().ok());
        assert!(file.agrees_with(&[SeqRange {
            first: 1,
            last: 2,
            id_sum: Some(0xd6bb6d9c37c126b7)
        }]));
    }

    #[test]
    fn a_name_is_of_the_timeline_in_which_it_was_written_or_reported() {
        let (_directory, path, _) = written(&["a", "b"]);
        let (mut file, present) = (open(&path).unwrap(), TimelineId(5));
        file.add_name("c", true).unwrap();
        file.write_names_in(present, 3).unwrap();
        file.record_reports(present, [Seq(2)].into_iter()).unwrap();
        drop(file);
        let file = open(&path).unwrap();
        assert_eq!([1, 2, 3].map(|it| file.is_from_before(present, Seq(it))), [true, false, false]);
        assert!([1, 2, 3].iter().all(|it| file.is_from_before(TimelineId(9), Seq(*it))));
    }

    #[test]
    fn a_command_that_is_taken_back_leaves_the_file_as_it_was() {
        let (_directory, path, before) = written(&["a"]);
        let mut file = open(&path).unwrap();
        file.add_name("freeze", false).unwrap();
        let lines = file.write_names(2).unwrap();
        assert_eq!(file.unsent_commands(2), []);
        file.take_back(lines).unwrap();
        assert_eq!(
            (file.unsent_commands(2), fs::read_to_string(&path).unwrap()),
            (vec![Seq(2)], before)
        );
    }

    #[test]
    fn a_name_keeps_its_number_through_a_crash_at_any_byte() {
        let (_directory, path, whole) = written(&["a", "bb", "a"]);
        for length in 0..=whole.len() {
            fs::write(&path, &whole[..length]).unwrap();
            let mut file = open(&path).unwrap();
            assert_eq!(["a", "bb"].map(|name| seq(&mut file, name)), [1, 2]);
            assert_eq!(fs::read_to_string(&path).unwrap(), whole);
        }
    }

    #[test]
    fn a_refusal_is_read_back_and_leaves_the_chain_of_names_alone() {
        let (_directory, path, _) = written(&[]);
        let (mut file, place) = (open(&path).unwrap(), Place { height: Height(90), index: 3 });
        let refused = Decision { outcome: Outcome::Refused(Refusal::InsufficientFunds), place };
        for (name, outcome) in [("a", refused.outcome), ("b", Outcome::Settled)] {
            let seq = Seq(seq(&mut file, name));
            file.record_refusal(seq, Decision { outcome, place }).unwrap();
        }
        drop(file);
        assert_eq!(open(&path).unwrap().refusals, HashMap::from([(Seq(1), refused)]));
        let text = fs::read_to_string(&path).unwrap();
        assert_eq!(text.lines().last(), written(&["a", "b"]).2.lines().last());
        fs::write(
            &path,
            text.replace(" ! 1 90 3 insufficient_funds", " ! 2 90 3 insufficient_funds"),
        )
        .unwrap();
        assert!(matches!(open(&path), Err(LogbookError::Damaged(3))));
    }

    #[test]
    fn a_refusal_is_dropped_only_if_a_crash_has_torn_it() {
        let (_directory, path, names) = written(&["a"]);
        let (outcome, place) = (Outcome::Refused(Refusal::InsufficientFunds), Place::default());
        open(&path).unwrap().record_refusal(Seq(1), Decision { outcome, place }).unwrap();
        let whole = fs::read(&path).unwrap();
        for at in names.len()..whole.len() {
            for byte in [0, whole[at] ^ 1, whole[at] ^ 0x80] {
                fs::write(&path, [&whole[..at], &[byte], &whole[at + 1..]].concat()).unwrap();
                assert!(matches!(open(&path), Err(LogbookError::Damaged(3))), "{byte} at {at}");
            }
            fs::write(&path, &whole[..at]).unwrap();
            assert!(open(&path).unwrap().refusals.is_empty());
        }
        let zeros = vec![0; SECTOR_BYTES - names.len()];
        fs::write(&path, [names.as_bytes(), &zeros, &whole[names.len()..]].concat()).unwrap();
        assert!(open(&path).unwrap().refusals.is_empty());
    }

    /// A power cut kept only the second of two sectors.
    #[test]
    fn a_spoiled_end_stays_until_a_new_name_takes_its_place() {
        let (_directory, path, whole) = written(&["a"]);
        let spoiled = whole + "\0\0\0voice-18\n12345678 > invoice-19\n";
        fs::write(&path, &spoiled).unwrap();
        let mut file = open(&path).unwrap();
        assert_eq!(fs::read_to_string(&path).unwrap(), spoiled);
        assert_eq!(seq(&mut file, "b"), 2);
        assert_eq!(fs::read_to_string(&path).unwrap(), written(&["a", "b"]).2);
    }

    /// A pipe takes a write, and fails a sync.
    #[test]
    fn a_name_is_not_durable_until_it_is_synced_and_a_failed_sync_stops_the_file() {
        let (_reader, writer) = io::pipe().unwrap();
        let mut file = LogbookFile {
            file: Some(LockedFile(OwnedFd::from(writer).into())),
            ..LogbookFile::default()
        };
        file.add_name("a", true).unwrap();
        assert!(file.write_names(1).is_err() && file.write_names(1).is_err());
        assert!(file.sync().is_err() && file.add_name("b", true).is_err());
    }

    #[test]
    fn a_logbook_that_could_pay_twice_is_refused() {
        let (_directory, path, whole) = written(&["a"]);
        let file = open(&path).unwrap();
        assert!(matches!(open(&path), Err(LogbookError::Locked)));
        let repeated = format!("{whole}{:.8} > a\n", file.link(WITH_ID, "a"));
        drop(file);
        assert!(matches!(LogbookFile::open(&path, MemberId(1), 70), Err(LogbookError::Foreign)));
        for (text, line) in [(repeated, 3), (whole.replace("> a", "> `"), 2)] {
            fs::write(&path, text + "a later line\n").unwrap();
            assert!(matches!(open(&path), Err(LogbookError::Damaged(at)) if at == line));
        }
        let older = whole.replace("v5", "v3") + "torn";
        fs::write(&path, &older).unwrap();
        assert!(matches!(open(&path), Err(LogbookError::Foreign)));
        assert_eq!(fs::read_to_string(&path).unwrap(), older);
    }
}

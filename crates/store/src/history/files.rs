//! How the history writes its files a little at a time, and how it reports damage in them.
//!
//! An index is a file of checksummed *pages*. It is written under a draft's name, with its head
//! last, and gets its own name only once it is synced. So it is either whole or absent.
//!
//! ```text
//! ┌───────────────────────────┬─────────────────┐
//! │ frame Head, in HEAD_BYTES │ frame page, ... │
//! └───────────────────────────┴─────────────────┘
//! ```

use std::{collections::BTreeSet, io};

use kestrel_types::codec;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Disk, File, Volume, frame, version::unreadable};

/// How much is left unwritten in the operating system's cache. A sync of the log may have to wait
/// for this much.
const WRITE_BEHIND_BYTES: u64 = 256 << 10;
pub(super) const HEAD_BYTES: u64 = 256;
/// No page is near this large, so a damaged length cannot take much memory.
const PAGE_BYTES_MAX: u32 = 1 << 16;

/// The error for bytes that are not what was written.
pub(super) fn damaged() -> io::Error {
    io::ErrorKind::InvalidData.into()
}

/// Whether the error tells of a file's contents, rather than of the machine's state.
pub(super) fn is_damage(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    matches!(error.kind(), InvalidData | NotFound | UnexpectedEof)
}

/// Names a file, or the two files of a segment. A segment that loses blocks takes a new serial, so
/// no reader is left with the old summary and the new index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Serial(pub(super) u64);

impl Serial {
    /// Those that have a file on this disk.
    pub(super) fn all(disk: &impl Disk) -> io::Result<BTreeSet<Self>> {
        Ok(Self::among(&disk.list()?))
    }

    /// Those that have one of these files.
    pub(super) fn among(names: &[String]) -> BTreeSet<Self> {
        names.iter().filter_map(|name| Self::of_file(name)).collect()
    }

    pub(super) fn volume(self) -> Option<Volume> {
        Volume::of_number(self.0)
    }

    /// The serial in a file's name.
    fn of_file(name: &str) -> Option<Self> {
        name.strip_prefix("history-")?.split_once('.')?.0.parse().ok().map(Self)
    }

    pub(super) fn blocks_file(self) -> String {
        format!("history-{:010}.blocks", self.0)
    }

    pub(super) fn index_file(self) -> String {
        format!("history-{:010}.index", self.0)
    }

    pub(super) fn draft_file(self) -> String {
        format!("history-{:010}.draft", self.0)
    }

    /// The salt of the frame that this offset names in the index.
    pub(super) fn salt(self, offset: u64) -> u64 {
        self.0.rotate_left(40) ^ offset
    }
}

/// A file that is only added to, and that trickles out to the disk without being waited for.
pub(super) struct Appender<F> {
    file: F,
    size: u64,
    /// The operating system has been told to write this much.
    handed_over: u64,
    synced: bool,
}

impl<F: File> Appender<F> {
    /// Goes on from the end of a synced or empty file.
    pub(super) fn new(file: F, size: u64) -> Self {
        Self { file, size, handed_over: size, synced: true }
    }

    pub(super) fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_at(self.size, bytes)?;
        self.size += bytes.len() as u64;
        self.synced = false;
        let ripe = self.size - self.size % WRITE_BEHIND_BYTES;
        if ripe > self.handed_over {
            self.file.start_sync(self.handed_over..ripe);
            self.handed_over = ripe;
        }
        Ok(())
    }

    pub(super) fn sync(&mut self) -> io::Result<()> {
        if !self.synced {
            self.file.sync()?;
            self.synced = true;
        }
        Ok(())
    }
}

/// Where a page's frame lies in its file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Page {
    pub(super) offset: u64,
    pub(super) length: u32,
}

/// An index file that is being written.
pub(super) struct Draft<F> {
    serial: Serial,
    file: Appender<F>,
    /// What follows the end of the file.
    buffer: Vec<u8>,
}

impl<F: File> Draft<F> {
    pub(super) fn create(disk: &impl Disk<File = F>, serial: Serial) -> io::Result<Self> {
        let file = Appender::new(disk.create(&serial.draft_file())?, 0);
        Ok(Self { serial, file, buffer: vec![0; HEAD_BYTES as usize] })
    }

    pub(super) fn written_bytes(&self) -> u64 {
        self.file.size
    }

    /// Adds bytes that are no page.
    pub(super) fn add_bytes(&mut self, bytes: &[u8]) {
        self.buffer.extend_from_slice(bytes);
    }

    /// Adds a page of whatever `write` appends.
    pub(super) fn add_page(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> Page {
        let start = self.buffer.len();
        let offset = self.file.size + start as u64;
        frame::append_with(&mut self.buffer, self.serial.salt(offset), write);
        let length = (self.buffer.len() - start) as u32;
        assert!(length <= PAGE_BYTES_MAX);
        Page { offset, length }
    }

    pub(super) fn flush(&mut self) -> io::Result<()> {
        self.file.append(&self.buffer)?;
        self.buffer.clear();
        Ok(())
    }

    /// Writes the head, syncs the file and names it. Returns its size.
    pub(super) fn publish(mut self, disk: &impl Disk, head: &impl Serialize) -> io::Result<u64> {
        self.flush()?;
        frame::append(&mut self.buffer, self.serial.salt(0), head);
        assert!(self.buffer.len() as u64 <= HEAD_BYTES);
        self.file.file.write_at(0, &self.buffer)?;
        self.file.sync()?;
        disk.rename(&self.serial.draft_file(), &self.serial.index_file())?;
        Ok(self.file.size)
    }
}

/// An index file that is whole. What is unsound in it is reported as [`damaged`].
pub(super) struct IndexFile<F> {
    pub(super) serial: Serial,
    pub(super) file: F,
}

impl<F: File> IndexFile<F> {
    pub(super) fn open(disk: &impl Disk<File = F>, serial: Serial) -> io::Result<Self> {
        Ok(Self { serial, file: disk.open(&serial.index_file())? })
    }

    pub(super) fn head<T: DeserializeOwned>(&self) -> io::Result<T> {
        let bytes = self.file.read_vec(0, HEAD_BYTES as usize)?;
        let (head, _) = frame::split(&bytes, self.serial.salt(0)).ok_or_else(damaged)?;
        codec::decode(head).map_err(|_| unreadable(&self.serial.index_file()))
    }

    /// A page's payload.
    pub(super) fn page(&self, Page { offset, length }: Page) -> io::Result<Vec<u8>> {
        if offset > i64::MAX as u64 / 2 {
            return Err(damaged());
        }
        let bytes = self.file.read_vec(offset, length.min(PAGE_BYTES_MAX) as usize)?;
        Ok(frame::split(&bytes, self.serial.salt(offset)).ok_or_else(damaged)?.0.to_vec())
    }
}

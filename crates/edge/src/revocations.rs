//! A list of revoked keys that is kept outside the ledger, since a recovery or a restore may lose its last blocks.
//!
//! The command line keeps one beside the profile, and each replica one beside its settings. A ledger that has lost a
//! key gives its id to another. So an entry has the key's fingerprint too, and stays true for ever. Nothing is ever
//! removed.

use std::{
    fs::File,
    io::{self, Read, Seek, SeekFrom},
    path::PathBuf,
};

use kestrel_types::{BlockId, ClusterId, Digest, Identity, MemberKey, Role, Term};

use crate::lists;

/// The name of such a list.
pub const REVOCATIONS_FILE: &str = "revocations";
/// How many terms' last blocks are listed with a revocation.
pub const TERMS_LISTED: usize = 3;

/// One key, in any timeline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ExactKey {
    /// What the ledger calls it.
    pub id: Identity,
    /// What tells it from another with that id.
    pub fingerprint: Digest,
}

impl From<&MemberKey> for ExactKey {
    fn from(key: &MemberKey) -> Self {
        Self { id: key.identity, fingerprint: key.credential(Role::Full).fingerprint() }
    }
}

/// What one or more lists say of a cluster.
#[derive(Clone, Default)]
pub struct Listed {
    /// The revoked keys.
    pub keys: Vec<ExactKey>,
    /// Blocks that were final when a key was revoked. They show which of its requests came before that.
    pub final_blocks: Vec<BlockId>,
}

impl Listed {
    /// Reads a replica's list. Only a write that was cut short leaves a line that is not whole, and the replica
    /// has then listed that key again.
    pub fn of_replica(bytes: &[u8], cluster: ClusterId) -> Self {
        let text = String::from_utf8_lossy(bytes);
        Self::parse(text.split_inclusive('\n').filter_map(|it| it.strip_suffix('\n')), cluster).0
    }

    /// Also returns the first of the cluster's lines that names no key.
    fn parse<'a>(
        lines: impl Iterator<Item = &'a str>,
        cluster: ClusterId,
    ) -> (Self, Option<&'a str>) {
        let (of_key, of_block) = (format!("{} ", cluster.0), format!("final {} ", cluster.0));
        let (mut listed, mut malformed) = (Self::default(), None);
        for line in lines {
            match line.strip_prefix(&of_key).map(parse_entry) {
                Some(Some(key)) => listed.keys.push(key),
                Some(None) => malformed = malformed.or(Some(line)),
                None => {
                    listed.final_blocks.extend(line.strip_prefix(&of_block).and_then(parse_block))
                }
            }
        }
        (listed, malformed)
    }

    /// Adds what is new in another list.
    pub fn merge(&mut self, other: Self) {
        let mut known = std::collections::HashSet::<_>::from_iter(self.keys.iter().copied());
        self.keys.extend(other.keys.into_iter().filter(|key| known.insert(*key)));
        self.final_blocks.extend(other.final_blocks);
        self.final_blocks.sort();
        self.final_blocks.dedup();
    }
}

/// One cluster's entries in a file whose lines are `CLUSTER FINGERPRINT MEMBER:KEY` or `final CLUSTER TERM:HEIGHT`.
/// Other lines are ignored.
pub struct Revocations(pub PathBuf, pub ClusterId);

impl Revocations {
    /// Fails on a line of the cluster's that names no key.
    pub fn read(&self) -> io::Result<Listed> {
        let lines = lists::read(&self.0)?;
        match Listed::parse(lines.iter().map(String::as_str), self.1) {
            (listed, None) => Ok(listed),
            (_, Some(line)) => Err(io::Error::other(format!(
                "the line `{line}` in {} is not CLUSTER FINGERPRINT MEMBER:KEY. Correct it or delete it. \
                 If you delete it, name its key to `kestrel recover` with --revoked, and see that the key is \
                 revoked before `kestrel open`",
                self.0.display()
            ))),
        }
    }

    /// At most `count` bytes of the file, from this one on.
    pub fn bytes(&self, from: u64, count: u64) -> io::Result<Vec<u8>> {
        let (mut bytes, mut file) = match File::open(&self.0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            file => (Vec::new(), file?),
        };
        file.seek(SeekFrom::Start(from))?;
        file.take(count).read_to_end(&mut bytes).map(|_| bytes)
    }

    /// Durably adds these keys. Returns whether any was new.
    pub fn add(&self, keys: &[ExactKey]) -> io::Result<bool> {
        let line = |ExactKey { id, fingerprint }: &ExactKey| {
            format!("{} {fingerprint} {}:{}", self.1.0, id.member, id.key)
        };
        lists::add(&self.0, keys.iter().map(line))
    }

    /// Durably adds these final blocks.
    pub fn add_final_blocks(&self, blocks: &[BlockId]) -> io::Result<()> {
        let line = |it: &BlockId| format!("final {} {}:{}", self.1.0, it.term.0, it.height);
        lists::add(&self.0, blocks.iter().map(line)).map(drop)
    }
}

fn parse_block(text: &str) -> Option<BlockId> {
    let (term, height) = text.split_once(':')?;
    Some(BlockId { term: Term(term.parse().ok()?), height: height.parse().ok()? })
}

fn parse_entry(text: &str) -> Option<ExactKey> {
    let (fingerprint, ids) = text.split_once(' ')?;
    Some(ExactKey { id: parse_ids(ids)?, fingerprint: fingerprint.parse().ok()? })
}

/// Reads `MEMBER:KEY`.
pub fn parse_ids(text: &str) -> Option<Identity> {
    let (member, key) = text.split_once(':')?;
    Some(Identity { member: member.parse().ok()?, key: key.parse().ok()? })
}

//! The blocks after a cursor, from the replicas or, below the floor, from the archive.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use kestrel_archive::{Reader, Unusable};
use kestrel_client::{Client, Error, Profile};
use kestrel_store::history::StoredBlock;
use kestrel_types::{Header, Height, RulesSet, codec};
use tokio::{runtime::Handle, time::sleep};

use super::cursor::Cursor;
use crate::output::note;

/// How long to wait after a replica had nothing new, or none answered.
const PAUSE: Duration = Duration::from_millis(100);
/// How long to wait after a call to the archive has failed.
const ARCHIVE_PAUSE: Duration = Duration::from_secs(1);

/// The rows before the cursor are no longer all the ledger's.
#[derive(Debug, thiserror::Error)]
#[error(
    "the ledger no longer has block {height} as it was exported: a recovery or a restore has given it up. Delete \
     the rows above {}, and go on from the cursor of the last that is left",
    kept.map_or("the height that the operator has announced".into(), |it| format!("height {it}"))
)]
pub(super) struct GivenUp {
    pub(super) height: Height,
    /// The last height that the recovery kept, if the profile shows it.
    pub(super) kept: Option<Height>,
}

/// Where an export begins.
#[derive(Clone, Copy)]
pub(super) enum Start {
    /// At the first block that can be had.
    Earliest,
    At(Height),
    After(Cursor),
}

pub(super) struct Source {
    pub(super) runtime: Handle,
    pub(super) client: Client,
    pub(super) profile: Profile,
    /// The copies of the archive, if any.
    pub(super) archive: Vec<String>,
    pub(super) reader: Option<Reader>,
    pub(super) next: Start,
    /// Whether it waits for a cluster or an archive that does not answer.
    pub(super) is_patient: bool,
}

impl Source {
    /// The newest final header. Fails if the ledger has not come as far as the cursor.
    pub(super) fn head(&self) -> Result<Header> {
        let (head, _) = self.ask(async || self.client.header(None).await)?;
        if let Start::After(cursor) = self.next
            && (head.height < cursor.height
                || head.height == cursor.height && !cursor.is_in(head.hash()))
        {
            return Err(self.given_up(cursor).into());
        }
        Ok(head)
    }

    pub(super) fn next_height(&self) -> Height {
        match self.next {
            Start::Earliest => Height(1),
            Start::At(height) => height,
            Start::After(cursor) => cursor.next_height(),
        }
    }

    /// The next blocks, each the child of the one before. After a pause there are none if the ledger is idle.
    pub(super) fn page(&mut self) -> Result<Vec<StoredBlock>> {
        let wanted = self.next_height();
        let mut blocks = self.of_replicas(wanted)?;
        if let Some(first) = blocks.first().map(|it| it.header.height).filter(|it| *it > wanted) {
            blocks = match self.below_floor(wanted, first) {
                Err(error) if self.is_patient && error.is::<Unusable>() => {
                    note(format_args!("still trying: {error:#}"));
                    self.runtime.block_on(async { sleep(ARCHIVE_PAUSE).await });
                    Vec::new()
                }
                archived => archived?.unwrap_or(blocks),
            };
        }
        for StoredBlock { header, .. } in &blocks {
            header.require_rules(RulesSet::KNOWN)?;
            let hash = header.hash();
            if let Start::After(cursor) = self.next {
                ensure!(header.height == cursor.next_height(), "a replica has skipped a block");
                if !cursor.is_in(if cursor.rows.is_some() { hash } else { header.parent }) {
                    return Err(self.given_up(cursor).into());
                }
            }
            self.next = Start::After(Cursor::after(header.height, hash));
        }
        if blocks.is_empty() {
            self.runtime.block_on(async { sleep(PAUSE).await });
        }
        Ok(blocks)
    }

    /// They begin later if `first` is below the floor.
    fn of_replicas(&self, first: Height) -> Result<Vec<StoredBlock>> {
        let page = self.ask(async || self.client.export_history_after(first.previous()).await);
        // That is how a replica refuses a height that its ledger has not reached.
        if let Err(Error::Invalid(_)) = page {
            self.head()?;
        }
        let decode =
            |bytes: Vec<u8>| codec::decode(&bytes).context("a replica sent a malformed block");
        page?.into_iter().map(decode).collect()
    }

    /// What stands in for the blocks from `wanted` on, when the replicas begin at `first`. `None` skips them.
    fn below_floor(&mut self, wanted: Height, first: Height) -> Result<Option<Vec<StoredBlock>>> {
        let is_earliest = matches!(self.next, Start::Earliest);
        if self.archive.is_empty() && is_earliest {
            note(format_args!(
                "the blocks below height {first} are past retention, and are left out"
            ));
            return Ok(None);
        } else if self.archive.is_empty() {
            bail!(
                "blocks {wanted} to {} are past retention. Name the archive with --archive, or leave their \
                 rows out with --from-height {first}",
                first.previous()
            );
        }
        // The archive has grown since it was opened, if the floor has passed what was then its end.
        self.reader.take_if(|it| it.end.header.height < wanted);
        let reader = match &mut self.reader {
            Some(reader) => reader,
            none => {
                let keys = self.profile.keys();
                none.insert(Reader::open(crate::archive::open(&self.archive, keys.cluster)?, keys)?)
            }
        };
        if is_earliest && reader.first > wanted {
            note(format_args!(
                "the archive begins at height {}, and so does the export",
                reader.first
            ));
        }
        reader.blocks_from(if is_earliest { reader.first } else { wanted }).map(Some)
    }

    fn ask<T>(&self, call: impl AsyncFn() -> Result<T, Error>) -> Result<T, Error> {
        self.runtime.block_on(async {
            loop {
                match call().await {
                    Err(error @ Error::Unknown(_)) if self.is_patient => {
                        note(format_args!("still trying: {error}"));
                        sleep(PAUSE).await;
                    }
                    ended => return ended,
                }
            }
        })
    }

    /// A kept height that is too high does no harm, since the next cursor is checked too. One that is too low would
    /// have sound rows deleted, and a profile from before the last recovery has only such heights.
    fn given_up(&self, Cursor { height, .. }: Cursor) -> GivenUp {
        let head = self.runtime.block_on(self.client.header(None));
        let present = head.ok().map(|(header, _)| header.term.timeline());
        let timeline = self.profile.timeline.iter().filter(|it| Some(it.first_term) == present);
        let points = timeline.flat_map(|it| &it.branch_points);
        GivenUp { height, kept: points.map(|it| it.height).filter(|it| *it < height).max() }
    }
}

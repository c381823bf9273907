//! One call's reading of the history's files.

use std::{collections::BTreeMap, io, ops::RangeInclusive, sync::Arc};

use hashbrown::HashSet;
use kestrel_types::{ClientId, Height, Seq};

use super::{
    by_member::{FeedBlock, Members, Scope},
    cache::{Decoded, SKIMS_PER_DECODE},
    page::FeedQuery,
};
use crate::{
    Disk, File,
    history::{
        StoredBlock, Unavailable,
        catalog::Stage,
        files::{IndexFile, Page, Serial, is_damage},
        index,
        index::{
            mentions::{Key, Posting},
            runs::Run,
            skip::SkipIndex,
            table::{Cursor, Root},
        },
        segment,
        segment::{
            Salt, Summary,
            directory::{self, Directory},
            excerpt::Interest,
            piece::Attempts,
        },
        shared::Shared,
    },
};

/// What one read counts for besides its bytes, since the disk fetches at least this much.
const READ_BYTES: usize = 4096;
/// What fetching a block from the archive counts for besides its bytes. A bucket takes tens of milliseconds.
const FETCH_BYTES: usize = 256 << 10;
/// A page ends with the block that brings it to this [cost](Visit::page_cost), which takes some milliseconds.
pub(super) const PAGE_COST_MAX: usize = 4 << 20;
/// Large blocks gain little from being fetched early, and a page may end before it needs them.
const PREFETCH_BYTES_MAX: u64 = 512 << 10;
/// For so many blocks it is remembered how often they were skimmed.
const SKIMMED_BLOCKS_MAX: usize = 1024;

/// It keeps the files that it last read open, and no lock while it reads them.
pub(in crate::history) struct Visit<'a, D: Disk> {
    pub(in crate::history) shared: &'a Shared<D>,
    files: Files<'a, D>,
    /// The pages that it last read in each table of runs.
    runs: BTreeMap<Serial, Cursor<Run>>,
    /// Likewise in the postings of each skip index.
    postings: BTreeMap<Serial, Cursor<Posting>>,
    /// Likewise in each table of payment ids.
    ids: BTreeMap<Serial, Cursor<Posting>>,
    /// What it last found in one, so that a walk through a segment reads the postings once.
    id_blocks: Option<IdBlocks>,
    /// What its blocks have cost, in bytes read.
    blocks_cost: usize,
}

/// The blocks of one segment, from a height on, that have one of these postings.
struct IdBlocks {
    postings: RangeInclusive<Posting>,
    from: Height,
    /// Rising.
    heights: Vec<Height>,
}

impl IdBlocks {
    fn first_between(&self, from: Height, through: Height) -> Option<Height> {
        let first = self.heights.get(self.heights.partition_point(|it| *it < from));
        first.copied().filter(|it| self.from <= from && *it <= through)
    }
}

struct Files<'a, D: Disk> {
    shared: &'a Shared<D>,
    blocks: Option<(Serial, D::File)>,
    index: Option<IndexFile<D::File>>,
    cost: usize,
}

impl<D: Disk> Files<'_, D> {
    /// A file of blocks, for one read.
    fn blocks(&mut self, serial: Serial) -> io::Result<&D::File> {
        self.cost += READ_BYTES;
        let kept = self.blocks.take().filter(|kept| kept.0 == serial).map(|kept| Ok(kept.1));
        let file = kept.unwrap_or_else(|| self.shared.open_blocks(serial))?;
        Ok(&self.blocks.insert((serial, file)).1)
    }

    /// An index file, for one read.
    fn index(&mut self, serial: Serial) -> io::Result<&IndexFile<D::File>> {
        self.cost += READ_BYTES;
        let kept = self.index.take().filter(|kept| kept.serial == serial);
        Ok(self.index.insert(kept.map_or_else(|| self.shared.open_index(serial), Ok)?))
    }

    fn pages(&mut self, serial: Serial) -> impl FnMut(Page) -> io::Result<Vec<u8>> {
        move |page| self.index(serial)?.page(page)
    }
}

impl<'a, D: Disk> Visit<'a, D> {
    pub(in crate::history) fn new(shared: &'a Shared<D>) -> Self {
        let files = Files { shared, blocks: None, index: None, cost: 0 };
        Self {
            shared,
            files,
            runs: BTreeMap::new(),
            postings: BTreeMap::new(),
            ids: BTreeMap::new(),
            id_blocks: None,
            blocks_cost: 0,
        }
    }

    /// The work that it has done, in bytes read.
    pub(in crate::history) fn cost(&self) -> usize {
        self.files.cost
    }

    /// Likewise, with the blocks themselves.
    pub(in crate::history) fn page_cost(&self) -> usize {
        self.files.cost + self.blocks_cost
    }

    /// The first height from `from` on at which no skip index rules out a mention of `key`, or
    /// some height above `through`.
    pub(in crate::history) fn skip_up(
        &mut self,
        key: Key,
        mut from: Height,
        through: Height,
    ) -> Height {
        while from <= through {
            let Some(further) = self.spanning(from).iter().find_map(|skip| {
                let new = || Cursor::new(skip.tables.postings);
                let cursor = self.postings.entry(skip.serial).or_insert_with(new);
                let found = cursor.range(key.postings_from(0), &mut self.files.pages(skip.serial));
                let found = found.map_err(|error| self.report(skip.serial, from, &error)).ok()?;
                let mut children = found.iter().filter_map(|one| skip.child(one.position()));
                let next = children.find(|child| *child.end() >= from);
                Some(next.map_or(skip.last().next(), |it| *it.start())).filter(|it| *it > from)
            }) else {
                break;
            };
            from = further;
        }
        from
    }

    /// The last height up to `through` at which no skip index rules out the use of this number.
    pub(in crate::history) fn skip_down(
        &mut self,
        client: ClientId,
        seq: Seq,
        mut through: Height,
    ) -> Height {
        while let Some(further) = self.spanning(through).iter().find_map(|skip| {
            let child = self.place_of(skip.serial, skip.tables.runs, client, seq);
            let child = child.map_err(|error| self.report(skip.serial, through, &error)).ok()?;
            let next = child.and_then(|nth| skip.child(nth)).filter(|it| *it.start() <= through);
            Some(next.map_or(skip.first().previous(), |it| *it.end())).filter(|it| *it < through)
        }) {
            through = further;
        }
        through
    }

    /// The skip indexes over a height. Past retention there are none, so that the answer is that
    /// the height has expired, however long one of them outlives it.
    fn spanning(&self, height: Height) -> Vec<Arc<SkipIndex>> {
        let catalog = self.shared.catalog.read();
        if height >= catalog.oldest() { catalog.skips.spanning(height) } else { Vec::new() }
    }

    fn place_of(
        &mut self,
        serial: Serial,
        runs: Root,
        client: ClientId,
        seq: Seq,
    ) -> io::Result<Option<u32>> {
        let cursor = self.runs.entry(serial).or_insert_with(|| Cursor::new(runs));
        let run = cursor.floor(Run::ceiling(client, seq), &mut self.files.pages(serial))?;
        Ok(run.and_then(|run| run.place_of(client, seq)))
    }

    /// The segment that holds `from`, and its blocks from there on that may mention `key`.
    pub(in crate::history) fn mentions(
        &mut self,
        key: Key,
        from: Height,
    ) -> Result<(Summary, Vec<Height>), Unavailable> {
        let catalog = self.shared.catalog.read();
        catalog.require_retained(from)?;
        let segment = catalog.segment(from)?;
        let summary @ Summary { serial, first, .. } = segment.summary;
        let range = key.postings_from(from.above(first) as u32);
        let postings = match &segment.stage {
            Stage::Unsealed(index) => index.postings.range(first, range),
            &Stage::Sealed { tables, .. } => {
                drop(catalog);
                let found =
                    Cursor::new(tables.postings).range(range, &mut self.files.pages(serial));
                found.map_err(|error| self.report(serial, from, &error))?
            }
        };
        let heights = postings.iter().map(|one| Height(first.0 + u64::from(one.position())));
        Ok((summary, heights.collect()))
    }

    /// The first block between two heights that has one of these postings in the index of payment ids.
    pub(in crate::history) fn next_block_with(
        &mut self,
        postings: &RangeInclusive<Posting>,
        mut from: Height,
        through: Height,
    ) -> Result<Option<Height>, Unavailable> {
        let kept = self.id_blocks.as_ref().filter(|it| it.postings == *postings);
        if let Some(height) = kept.and_then(|it| it.first_between(from, through)) {
            return Ok(Some(height));
        }
        while from <= through {
            if let Some(further) = self.spanning(from).iter().find_map(|skip| {
                let found = self.id_postings(skip.serial, skip.tables.ids, postings, from).ok()?;
                let children = found.iter().filter_map(|one| skip.child(one.position()));
                let next =
                    children.filter(|child| *child.end() >= from).map(|it| *it.start()).min();
                Some(next.unwrap_or(skip.last().next())).filter(|it| *it > from)
            }) {
                from = further;
                continue;
            }
            let catalog = self.shared.catalog.read();
            catalog.require_retained(from)?;
            let segment = catalog.segment(from)?;
            let Summary { serial, first, last, .. } = segment.summary;
            let found = match &segment.stage {
                Stage::Unsealed(index) => {
                    let found = index.ids.range(first, postings.clone());
                    drop(catalog);
                    found
                }
                &Stage::Sealed { tables, .. } => {
                    drop(catalog);
                    self.id_postings(serial, tables.ids, postings, from)?
                }
            };
            let heights = found.iter().map(|one| Height(first.0 + u64::from(one.position())));
            let mut heights = Vec::from_iter(heights.filter(|it| *it >= from));
            heights.sort_unstable();
            self.files.cost += size_of_val(&found[..]);
            let blocks = IdBlocks { postings: postings.clone(), from, heights };
            if let Some(height) = self.id_blocks.insert(blocks).first_between(from, through) {
                return Ok(Some(height));
            }
            from = last.next();
        }
        Ok(None)
    }

    /// The rows in a range of a table of ids, whose segment or skip index has this height.
    pub(super) fn id_postings(
        &mut self,
        serial: Serial,
        table: Option<Root>,
        range: &RangeInclusive<Posting>,
        height: Height,
    ) -> Result<Vec<Posting>, Unavailable> {
        let Some(root) = table else { return Ok(Vec::new()) };
        let cursor = self.ids.entry(serial).or_insert_with(|| Cursor::new(root));
        let found = cursor.range(range.clone(), &mut self.files.pages(serial));
        found.map_err(|error| self.report(serial, height, &error))
    }

    /// Reads the page of such a table in which this key belongs, and says which keys do.
    pub(super) fn keys_beside(
        &mut self,
        serial: Serial,
        table: Option<Root>,
        key: Posting,
        height: Height,
    ) -> Result<RangeInclusive<Posting>, Unavailable> {
        let Some(root) = table else { return Ok(Posting::ALL) };
        let cursor = self.ids.entry(serial).or_insert_with(|| Cursor::new(root));
        let keys = cursor.leaf(key, &mut self.files.pages(serial)).map(|(rows, next)| {
            let first = rows.first().map_or(key, |first| key.min(*first));
            first..=next.unwrap_or(Posting::MAX)
        });
        keys.map_err(|error| self.report(serial, height, &error))
    }

    /// The segment that holds this height, and its piece in which the number was used, if any.
    pub(in crate::history) fn piece_of(
        &mut self,
        client: ClientId,
        seq: Seq,
        height: Height,
    ) -> Result<(Summary, Option<u32>), Unavailable> {
        let catalog = self.shared.catalog.read();
        catalog.require_retained(height)?;
        let segment = catalog.segment(height)?;
        let summary @ Summary { serial, .. } = segment.summary;
        let root = match &segment.stage {
            Stage::Unsealed(index) => return Ok((summary, index.runs.place_of(client, seq))),
            Stage::Sealed { tables, .. } => tables.runs,
        };
        drop(catalog);
        let place = self.place_of(serial, root, client, seq);
        Ok((summary, place.map_err(|error| self.report(serial, height, &error))?))
    }

    /// The attempts with these numbers, in a piece that [`Visit::piece_of`] named in the segment of this height.
    pub(in crate::history) fn attempts(
        &mut self,
        (serial, height): (Serial, Height),
        place: u32,
        numbers: &HashSet<(ClientId, Seq)>,
    ) -> Result<Attempts, Unavailable> {
        let catalog = self.shared.catalog.read();
        let segment = catalog.segment(height)?;
        let summary = segment.summary;
        if summary.serial != serial {
            return Err(Unavailable::Missing(height));
        }
        let kept = segment.index().map(|index| index.piece(&summary, place));
        drop(catalog);
        let read = || {
            let from_file = || index::read_piece(self.files.index(serial)?, &summary, place);
            let piece = kept.unwrap_or_else(from_file)?;
            if let Some((height, batch)) = piece.large_batch()
                && let Some(attempts) = self.through_directory(height, |directory, source| {
                    directory.attempts(source, batch, numbers)
                })
            {
                return Ok(attempts);
            }
            self.files.cost += piece.bytes();
            piece.read(self.files.blocks(serial)?, &summary, numbers)
        };
        read().map_err(|error| self.report(serial, summary.last, &error))
    }

    /// Has `read` take a part of a heavy block, and say how many bytes that took. Errors are left for a whole read.
    pub(super) fn through_directory<T>(
        &mut self,
        height: Height,
        read: impl FnOnce(&Directory, (&D::File, Salt)) -> Option<(T, usize)>,
    ) -> Option<T> {
        let catalog = self.shared.catalog.read();
        let segment = catalog.segment(height).ok().filter(|_| height >= catalog.oldest())?;
        let summary @ Summary { serial, salt, bytes, .. } = segment.summary;
        let directory = match segment.stage {
            Stage::Unsealed(ref index) => {
                let directory = index.directory(&summary, height);
                drop(catalog);
                directory?
            }
            Stage::Sealed { .. } if (bytes as usize) < directory::BLOCK_BYTES_MIN => return None,
            Stage::Sealed { index_bytes, .. } => {
                drop(catalog);
                let index = self.files.index(serial).ok()?;
                index::read_directory((index, index_bytes), &summary, height)?
            }
        };
        self.files.cost += directory.bytes();
        let (part, bytes) = read(&directory, (self.files.blocks(serial).ok()?, salt))?;
        self.files.cost += bytes;
        Some(part)
    }

    /// Asks the disk for these blocks of one segment all at once, the last first. Errors are left for the reads.
    pub(in crate::history) fn prefetch(&mut self, heights: &[Height]) -> Option<()> {
        let catalog = self.shared.catalog.read();
        let sealed = catalog.segment(*heights.first()?).ok().filter(|it| it.index().is_none());
        let summary @ Summary { serial, first, last, .. } = sealed?.summary;
        drop(catalog);
        let usual_bytes = u64::from(summary.bytes) / summary.blocks();
        let few = (PREFETCH_BYTES_MAX / usual_bytes.max(1)) as usize;
        for &height in heights.iter().rev().take(few).filter(|it| (first..=last).contains(it)) {
            let offset = index::read_offset(self.files.index(serial).ok()?, &summary, height);
            let offset = u64::from(offset.ok()?);
            self.files
                .blocks(serial)
                .ok()?
                .prefetch(offset..offset + usual_bytes + usual_bytes / 4);
        }
        Some(())
    }

    pub(in crate::history) fn decoded(
        &mut self,
        height: Height,
    ) -> Result<Arc<Decoded>, Unavailable> {
        self.decoded_for(height, None)
    }

    /// A block, or with an interest perhaps only an excerpt.
    pub(super) fn decoded_for(
        &mut self,
        height: Height,
        interest: Option<&Interest<'_>>,
    ) -> Result<Arc<Decoded>, Unavailable> {
        self.shared.catalog.read().require_retained(height)?;
        if let Some(decoded) = self.shared.cache.read().get(height) {
            return Ok(decoded);
        }
        let stored = self.stored(height)?;
        if let Some(excerpt) = interest.and_then(|it| self.excerpt(&stored, it)) {
            return Ok(Arc::new(excerpt));
        }
        let decoded = Arc::new(Decoded::new(stored.decode().ok_or(Unavailable::Missing(height))?));
        let (sized, bytes_max) = ((&decoded, decoded.bytes()), self.shared.options.cache_bytes_max);
        let _evicted = self.shared.cache.write().insert(height, sized, bytes_max);
        Ok(decoded)
    }

    /// `None` once skimming this block has cost as much as decoding it would. It is then worth a place in a cache.
    fn excerpt(&self, stored: &StoredBlock, interest: &Interest<'_>) -> Option<Decoded> {
        let (height, mut skims) = (stored.header.height, self.shared.skims.lock());
        let count = (skims.get(height).map_or(0, |count| *count) + 1) % (SKIMS_PER_DECODE + 1);
        skims.insert(height, (&Arc::new(count), 1), SKIMMED_BLOCKS_MAX);
        drop(skims);
        (count > 0).then(|| stored.excerpt(interest))?.map(Decoded::of_excerpt)
    }

    /// A block in the form that serves this query, and the [cost](Decoded::cost) of making that.
    ///
    /// A feed keeps only its own part. But feeds fall behind together, so a block that many need is kept for all.
    pub(super) fn feed_block(
        &mut self,
        height: Height,
        query: &FeedQuery,
    ) -> Result<(Arc<FeedBlock>, usize), Unavailable> {
        self.shared.catalog.read().require_retained(height)?;
        let cached = self.shared.feed_cache.read().get(height);
        if let Some(cached) = cached.filter(|it| it.serves(query)) {
            return Ok((cached, 0));
        }
        let stored = self.stored(height)?;
        let interest = if query.only_events { Interest::Events } else { Interest::Feed };
        let (decoded, events) = match self.excerpt(&stored, &interest(query.member)) {
            Some(excerpt) => (excerpt, Members::only([query.member])),
            None => {
                (Decoded::new(stored.decode().ok_or(Unavailable::Missing(height))?), Members::All)
            }
        };
        let entries = if query.only_events { Members::only([]) } else { events.clone() };
        let block = Arc::new(FeedBlock::new(&decoded, Scope { entries, events }));
        let (sized, bytes_max) = ((&block, block.bytes()), self.shared.options.cache_bytes_max);
        let _evicted = self.shared.feed_cache.write().insert(height, sized, bytes_max);
        Ok((block, decoded.cost()))
    }

    pub(in crate::history) fn stored(
        &mut self,
        height: Height,
    ) -> Result<StoredBlock, Unavailable> {
        let block = self.shared.whole(self.on_disk(height)?)?;
        self.blocks_cost += block.size() + self.shared.source.as_ref().map_or(0, |_| FETCH_BYTES);
        Ok(block)
    }

    /// Of an outline's block this is little more than the header.
    pub(super) fn on_disk(&mut self, height: Height) -> Result<StoredBlock, Unavailable> {
        let catalog = self.shared.catalog.read();
        let segment = catalog.segment(height)?;
        let summary @ Summary { serial, .. } = segment.summary;
        let kept = segment.index().map(|index| Ok(index.offset(&summary, height)));
        drop(catalog);
        let read = || {
            let from_file = || index::read_offset(self.files.index(serial)?, &summary, height);
            let offset = kept.unwrap_or_else(from_file)?;
            segment::read_block(self.files.blocks(serial)?, summary.salt, offset, height)
        };
        read().map_err(|error| self.report(serial, height, &error))
    }

    /// Has the writer drop a block that passes its checksum, and is false all the same.
    pub(in crate::history) fn refute(&self, height: Height) -> Unavailable {
        tracing::error!(%height, "a block of the history is not the one that was certified");
        self.shared.discard(height);
        Unavailable::Missing(height)
    }

    fn report(&self, serial: Serial, height: Height, error: &io::Error) -> Unavailable {
        self.shared.report(serial, error);
        if !is_damage(error) {
            return Unavailable::Unreadable(error.to_string());
        }
        Unavailable::Missing(height)
    }
}

//! The archive's blocks. They lie in directories by height, so no reader has to list them all.

use std::{collections::BTreeMap, iter, ops::RangeInclusive};

use anyhow::{Context, Result, ensure};
use kestrel_store::history::StoredBlock;
use kestrel_types::{BlockId, Finality, Height, Term, Timeline, Timestamp};

use super::{Archive, END, copies::numbers};

/// A directory holds the packs that begin within so many heights. No pack is longer, so a block is in
/// the directory of its own height or in the one before.
pub(super) const DIRECTORY_BLOCKS: u64 = 10_000;
/// A pack ends at the first opportunity once it has this many blocks.
pub(crate) const PACK_BLOCKS: usize = 4000;
const BLOCKS: &str = "blocks";

/// What a pack's name says.
#[derive(Clone, Debug)]
pub(crate) struct Pack {
    pub(crate) name: String,
    /// Its size in each location that holds it.
    pub(crate) sizes: Vec<u64>,
    pub(crate) first: Height,
    pub(crate) last: BlockId,
    /// That of its last block.
    pub(crate) time: Timestamp,
    /// The archive was whole up to here when the pack was written. Packs are written several at a time,
    /// so a gap above this height may be a write that was cut short. One at or below it is a loss.
    pub(crate) after: Height,
}

impl Pack {
    fn parse((name, sizes): (String, Vec<u64>)) -> Option<Self> {
        let [first, last, term, time, after] = numbers(&name)?;
        let last = BlockId { term: Term(term), height: Height(last) };
        Some(Self {
            name,
            sizes,
            first: Height(first),
            last,
            time: Timestamp(time),
            after: Height(after),
        })
    }

    pub(crate) fn heights(&self) -> RangeInclusive<Height> {
        self.first..=self.last.height
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.sizes.iter().copied().max().unwrap_or_default()
    }
}

/// The proof of the first of these consecutive blocks, by the first certificate among them.
pub(crate) fn finality_of(blocks: &[StoredBlock]) -> Result<Finality> {
    let mut certified =
        (0..).zip(blocks).filter_map(|(at, it)| Some((at, it.certificate.clone()?)));
    let (at, certificate) = certified.next().context("a pack does not end at a certificate")?;
    let descendants = blocks[1..=at].iter().map(|it| it.header).collect();
    Ok(Finality { header: blocks[0].header, descendants, certificate })
}

/// A parent holds so many directories.
const PARENT_DIRECTORIES: u64 = 1000;

fn parent(number: u64) -> String {
    format!("{BLOCKS}/{number:06}")
}

pub(super) fn directory(number: u64) -> String {
    format!("{}/{number:09}", parent(number / PARENT_DIRECTORIES))
}

/// Finds packs by height. It remembers the last two directories, so it does not see newer packs in those.
pub(crate) struct Finder<'a> {
    archive: &'a Archive,
    listed: BTreeMap<u64, Vec<Pack>>,
}

impl Finder<'_> {
    /// Of the packs that hold this block, the one that reaches furthest.
    pub(crate) fn holding(&mut self, height: Height) -> Result<Option<Pack>> {
        let own = height.0 / DIRECTORY_BLOCKS;
        let numbers = own.saturating_sub(1)..=own;
        self.listed.retain(|number, _| numbers.contains(number));
        for number in numbers {
            if !self.listed.contains_key(&number) {
                let packs = self.archive.packs_in(number)?;
                self.listed.extend([(number, packs)]);
            }
        }
        let holds = |it: &&Pack| it.heights().contains(&height);
        Ok(self.listed.values().flatten().filter(holds).max_by_key(|it| it.last.height).cloned())
    }
}

impl Archive {
    /// Stores consecutive blocks, of which the last has a certificate. See [`Pack::after`].
    pub(crate) fn write_pack(&self, blocks: &[StoredBlock], after: Height) -> Result<()> {
        let (first, last) = (blocks[0].header.height.0, blocks[blocks.len() - 1].header);
        ensure!(
            blocks.len() as u64 <= DIRECTORY_BLOCKS,
            "the certificates of blocks {first} to {} are too far apart",
            last.height
        );
        // The terms of blocks from before a restore mean nothing to this cluster's timelines.
        let term = if last.cluster == self.cluster { last.term } else { Term(0) };
        let (directory, height, time) =
            (directory(first / DIRECTORY_BLOCKS), last.height, last.time);
        let stem = format!("{directory}/{first:013}-{height:013}-{term}-{time}-{after}");
        self.copies.put(&stem, &blocks).map(drop)
    }

    /// Gives a pack of their own to the blocks that the `next` timeline keeps of a pack that it cuts, and so does not
    /// count. If that cannot be read, they are left to be fetched from the cluster.
    pub(super) fn copy_kept_blocks(&self, next: &Timeline) -> Result<()> {
        for point in &next.branch_points {
            if let Some(pack) = self.finder().holding(point.height)?
                && !next.admits(pack.last)
                && let Ok(blocks) = self.read_pack(&pack)
                && let Some(last) = blocks.iter().rposition(|it| {
                    let certified = it.certificate.as_ref().map(|it| it.claim.block);
                    it.header.height <= point.height && certified.is_some_and(|id| next.admits(id))
                })
            {
                self.write_pack(&blocks[..=last], pack.after)?;
            }
        }
        Ok(())
    }

    /// The blocks of a pack. They have the heights that its name gives, and are not yet proven.
    pub(crate) fn read_pack(&self, pack: &Pack) -> Result<Vec<StoredBlock>> {
        let blocks: Vec<StoredBlock> = self.copies.get(&pack.name)?;
        let heights = blocks.iter().map(|it| it.header.height.0);
        ensure!(heights.eq(pack.first.0..=pack.last.height.0), "{} holds other blocks", pack.name);
        Ok(blocks)
    }

    /// The block at this height, and those that follow it in its pack.
    pub(crate) fn blocks_at(&self, height: Height) -> Result<Vec<StoredBlock>> {
        let pack = self.finder().holding(height)?;
        let pack = pack.with_context(|| format!("the archive does not hold block {height}"))?;
        Ok(self.read_pack(&pack)?.split_off(height.above(pack.first) as usize))
    }

    pub(crate) fn finder(&self) -> Finder<'_> {
        Finder { archive: self, listed: BTreeMap::new() }
    }

    /// Packs that hold every block from `next` up to the first that is missing. They may overlap.
    pub(crate) fn packs_from(&self, mut next: Height) -> impl Iterator<Item = Result<Pack>> {
        let mut finder = self.finder();
        iter::from_fn(move || {
            Some(finder.holding(next).transpose()?.inspect(|it| next = it.last.height.next()))
        })
    }

    /// The last height of the unbroken run of blocks that follows `height`.
    pub(crate) fn reach(&self, height: Height) -> Result<Height> {
        self.reach_toward(height, END)
    }

    /// Whether the unbroken run of blocks that follows `height` goes on through `last`. It looks no further.
    pub(crate) fn reaches(&self, height: Height, last: Height) -> Result<bool> {
        Ok(self.reach_toward(height, last.next())? >= last)
    }

    fn reach_toward(&self, mut height: Height, until: Height) -> Result<Height> {
        let mut packs = self.packs_from(height.next());
        while height.next() < until
            && let Some(pack) = packs.next()
        {
            height = pack?.last.height;
        }
        Ok(height)
    }

    /// The runs of blocks above `height` that the archive once held and now lacks, and its last height. It is
    /// known to have been whole through `held`.
    pub(crate) fn holes_above(
        &self,
        height: Height,
        held: Height,
    ) -> Result<(Vec<RangeInclusive<Height>>, Height)> {
        self.holes_between(height, END, held)
    }

    /// The same, but it looks for no run that begins at `until` or above.
    pub(crate) fn holes_between(
        &self,
        mut height: Height,
        until: Height,
        held: Height,
    ) -> Result<(Vec<RangeInclusive<Height>>, Height)> {
        let mut holes = Vec::new();
        loop {
            height = self.reach_toward(height, until)?;
            if height.next() >= until {
                return Ok((holes, height));
            }
            let end = self.end_of_loss(height.next())?.map(Height::previous);
            let Some(end) = end.or((height < held).then_some(held)) else {
                return Ok((holes, height));
            };
            // The pack may have been written since its directory was listed.
            if self.finder().holding(height.next())?.is_none() {
                holes.push(height.next()..=end);
                height = end;
            }
        }
    }

    /// The runs of these heights that no pack holds, apart from the `lost` one.
    pub(crate) fn held_by_no_other(
        &self,
        heights: &RangeInclusive<Height>,
        lost: Option<&str>,
    ) -> Result<Vec<RangeInclusive<Height>>> {
        let (mut next, last, mut runs) = (*heights.start(), *heights.end(), Vec::new());
        for number in (next.0 / DIRECTORY_BLOCKS).saturating_sub(1)..=last.0 / DIRECTORY_BLOCKS {
            let packs = self.packs_in(number)?;
            for pack in packs.iter().filter(|it| it.first <= last && Some(&*it.name) != lost) {
                runs.extend((pack.first > next).then(|| next..=pack.first.previous()));
                next = next.max(pack.last.height.next());
            }
        }
        runs.extend((next <= last).then_some(next..=last));
        Ok(runs)
    }

    /// The numbers of the directories in this one, in order.
    fn numbered(&self, directory: &str) -> Result<Vec<u64>> {
        let names = self.list(directory)?.directories;
        Ok(names.iter().filter_map(|it| it.rsplit('/').next()?.parse().ok()).collect())
    }

    /// The directories of packs from that of this height on, in order. It lists only as far as it is read.
    pub(super) fn directories_from(
        &self,
        height: Height,
    ) -> Result<impl Iterator<Item = Result<u64>>> {
        let own = height.0 / DIRECTORY_BLOCKS;
        let parents = self.numbered(BLOCKS)?.into_iter();
        Ok(parents.filter(move |it| *it >= own / PARENT_DIRECTORIES).flat_map(move |it| match self
            .numbered(&parent(it))
        {
            Ok(numbers) => numbers.into_iter().filter(|it| *it >= own).map(Ok).collect(),
            Err(error) => vec![Err(error)],
        }))
    }

    /// The height at which the last directory of packs begins.
    pub(super) fn last_directory(&self) -> Result<Height> {
        for it in self.numbered(BLOCKS)?.into_iter().rev() {
            if let Some(last) = self.numbered(&parent(it))?.pop() {
                return Ok(Height(last.saturating_mul(DIRECTORY_BLOCKS)));
            }
        }
        Ok(Height(0))
    }

    /// The highest block below `height` that a pack holds, or else the one below `first`.
    pub(super) fn held_below(&self, height: Height, first: Height) -> Result<Height> {
        let below = height.previous();
        for number in (first.0 / DIRECTORY_BLOCKS..=below.0 / DIRECTORY_BLOCKS).rev() {
            let packs = [self.packs_in(number.saturating_sub(1))?, self.packs_in(number)?].concat();
            if let Some(last) =
                packs.iter().filter(|it| it.first <= below).map(|it| it.last.height).max()
            {
                return Ok(last.min(below).max(first.previous()));
            }
        }
        Ok(first.previous())
    }

    /// How far the archive has been whole, by the packs from this height on.
    pub(crate) fn once_whole_through(&self, mut height: Height) -> Result<Height> {
        for directory in self.directories_from(height)? {
            height = self.packs_in(directory?)?.iter().map(|it| it.after).fold(height, Ord::max);
        }
        Ok(height)
    }

    /// If the archive once held the block at `missing`, the next height that it still holds.
    pub(crate) fn end_of_loss(&self, missing: Height) -> Result<Option<Height>> {
        let mut next = None;
        for directory in self.directories_from(missing)? {
            for pack in self.packs_in(directory?)?.into_iter().filter(|it| it.first > missing) {
                next = next.or(Some(pack.first));
                if pack.after >= missing {
                    return Ok(next);
                }
            }
        }
        Ok(None)
    }

    /// The packs of a directory that this timeline has kept, by their first heights.
    pub(super) fn packs_in(&self, number: u64) -> Result<Vec<Pack>> {
        let mut packs = self.all_packs_in(number)?;
        packs.retain(|pack| self.timeline.admits(pack.last));
        Ok(packs)
    }

    /// The packs of a directory, whatever their timelines.
    pub(super) fn all_packs_in(&self, number: u64) -> Result<Vec<Pack>> {
        Ok(self.list(&directory(number))?.objects.into_iter().filter_map(Pack::parse).collect())
    }
}

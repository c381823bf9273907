//! Sorted rows in an index file, as a static B+ tree that is written from left to right.
//!
//! A page holds up to [`PAGE_ROWS`] rows, each encoded as its difference from the one before. The
//! rows of a branch are [`Link`]s to the pages below it.

use std::{io, ops::RangeInclusive};

use serde::{Deserialize, Serialize};

use crate::{
    File,
    history::{
        files::{Draft, Page, damaged},
        varint,
    },
};

/// Few enough to decode in a microsecond or two, and enough that three levels hold a segment.
const PAGE_ROWS: usize = 512;

/// What a table holds.
pub(in crate::history) trait Row: Copy + Default + Ord {
    /// Appends the row, which is not less than `previous`.
    fn put(self, previous: Self, bytes: &mut Vec<u8>);

    /// Takes what [`Row::put`] appended from the front of `bytes`. No bytes may make it panic.
    fn take(previous: Self, bytes: &mut &[u8]) -> Option<Self>;
}

/// A row that a [skip index](super::skip) repeats with less detail.
pub(in crate::history) trait Coarsen: Row {
    /// The row that says only which child has this one. It keeps the order of a table's rows.
    fn coarsen(self, child: u32) -> Self;

    /// Takes in the next row if one row can say what both do, and says whether it did.
    fn absorb(&mut self, next: Self) -> bool;
}

/// The tables of an index file.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(in crate::history) struct Tables {
    pub(in crate::history) runs: Root,
    pub(in crate::history) postings: Root,
    /// That of [payment ids](super::ids), unless there are none. The file's head holds it apart.
    #[serde(skip)]
    pub(in crate::history) ids: Option<Root>,
}

/// Where a table starts.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(in crate::history) struct Root {
    page: Page,
    /// How many levels of branches lie above the leaves.
    depth: u8,
}

/// A page, and the first row at or below it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Link<R> {
    first: R,
    page: Page,
}

impl<R: Row> Row for Link<R> {
    fn put(self, previous: Self, bytes: &mut Vec<u8>) {
        self.first.put(previous.first, bytes);
        varint::put(self.page.offset - previous.page.offset, bytes);
        varint::put(self.page.length.into(), bytes);
    }

    fn take(previous: Self, bytes: &mut &[u8]) -> Option<Self> {
        let first = R::take(previous.first, bytes)?;
        let offset = previous.page.offset.checked_add(varint::take(bytes)?)?;
        Some(Self { first, page: Page { offset, length: varint::take(bytes)?.try_into().ok()? } })
    }
}

/// Writes a table, holding one page of each level.
#[derive(Default)]
pub(in crate::history) struct TableWriter<R> {
    leaf: Vec<R>,
    /// The lowest first.
    branches: Vec<Vec<Link<R>>>,
}

impl<R: Row> TableWriter<R> {
    /// Adds a row that is greater than all so far.
    #[inline]
    pub(in crate::history) fn push(&mut self, row: R, draft: &mut Draft<impl File>) {
        if self.leaf.len() == PAGE_ROWS {
            self.finish_leaf(draft);
        }
        self.leaf.push(row);
    }

    fn finish_leaf(&mut self, draft: &mut Draft<impl File>) {
        let mut link = Link { first: self.leaf[0], page: write_page(&mut self.leaf, draft) };
        for branch in &mut self.branches {
            if branch.len() < PAGE_ROWS {
                return branch.push(link);
            }
            let full = Link { first: branch[0].first, page: write_page(branch, draft) };
            branch.push(std::mem::replace(&mut link, full));
        }
        self.branches.push(vec![link]);
    }

    pub(in crate::history) fn finish(mut self, draft: &mut Draft<impl File>) -> Root {
        let first = self.leaf.first().copied().unwrap_or_default();
        let mut link = Link { first, page: write_page(&mut self.leaf, draft) };
        for branch in &mut self.branches {
            branch.push(link);
            link = Link { first: branch[0].first, page: write_page(branch, draft) };
        }
        Root { page: link.page, depth: self.branches.len() as u8 }
    }
}

fn write_page<R: Row>(rows: &mut Vec<R>, draft: &mut Draft<impl File>) -> Page {
    draft.add_page(|bytes| {
        let mut previous = R::default();
        rows.drain(..).for_each(|row| row.put(std::mem::replace(&mut previous, row), bytes));
    })
}

/// Reads the payload of a page.
pub(in crate::history) type ReadPage<'a> = &'a mut dyn FnMut(Page) -> io::Result<Vec<u8>>;

/// Reads a table. It keeps the last page of each level, so rows that are close cost no more reads.
pub(in crate::history) struct Cursor<R> {
    root: Page,
    /// The highest first.
    branches: Vec<Kept<Link<R>>>,
    leaf: Kept<R>,
}

#[derive(Clone, Default)]
struct Kept<R> {
    page: Option<Page>,
    rows: Vec<R>,
}

impl<R: Row> Cursor<R> {
    pub(in crate::history) fn new(Root { page, depth }: Root) -> Self {
        Self { root: page, branches: vec![Kept::default(); depth.into()], leaf: Kept::default() }
    }

    /// The leaf in which `target` belongs, and the first row of the next leaf.
    pub(in crate::history) fn leaf(
        &mut self,
        target: R,
        read: ReadPage<'_>,
    ) -> io::Result<(&[R], Option<R>)> {
        let (mut page, mut next) = (self.root, None);
        for branch in &mut self.branches {
            let links = branch.load(page, read)?;
            let position = links.partition_point(|link| link.first <= target).saturating_sub(1);
            page = links.get(position).ok_or_else(damaged)?.page;
            next = links.get(position + 1).map(|link| link.first).or(next);
        }
        // Otherwise a walk from leaf to leaf might never end.
        if next.is_some_and(|next| next <= target) {
            return Err(damaged());
        }
        Ok((self.leaf.load(page, read)?, next))
    }

    /// The greatest row that is not above `target`.
    pub(in crate::history) fn floor(
        &mut self,
        target: R,
        read: ReadPage<'_>,
    ) -> io::Result<Option<R>> {
        let (rows, _) = self.leaf(target, read)?;
        Ok(rows[..rows.partition_point(|row| *row <= target)].last().copied())
    }

    pub(in crate::history) fn range(
        &mut self,
        range: RangeInclusive<R>,
        read: ReadPage<'_>,
    ) -> io::Result<Vec<R>> {
        let (mut found, mut next) = (Vec::new(), Some(*range.start()));
        while let Some(target) = next.filter(|next| next <= range.end()) {
            let rows;
            (rows, next) = self.leaf(target, read)?;
            let rows = &rows[rows.partition_point(|row| row < range.start())..];
            found.extend(rows.iter().take_while(|row| *row <= range.end()));
        }
        Ok(found)
    }
}

impl<R: Row> Kept<R> {
    fn load(&mut self, page: Page, read: ReadPage<'_>) -> io::Result<&[R]> {
        if self.page != Some(page) {
            self.page = None;
            self.rows.clear();
            self.rows.reserve(PAGE_ROWS);
            let (payload, mut row) = (read(page)?, R::default());
            let mut bytes = &payload[..];
            while !bytes.is_empty() {
                row = R::take(row, &mut bytes).ok_or_else(damaged)?;
                self.rows.push(row);
            }
            self.page = Some(page);
        }
        Ok(&self.rows)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        SimDisk,
        history::files::{IndexFile, Serial},
    };

    impl Row for u64 {
        fn put(self, previous: Self, bytes: &mut Vec<u8>) {
            varint::put(self - previous, bytes);
        }

        fn take(previous: Self, bytes: &mut &[u8]) -> Option<Self> {
            previous.checked_add(varint::take(bytes)?)
        }
    }

    #[test]
    fn tables_of_every_depth_find_their_rows() {
        let page = PAGE_ROWS as u64;
        for (rows, depth) in [(0, 0), (page, 0), (page + 1, 1), (page * (page + 1) + 1, 2)] {
            let disk = SimDisk::new();
            let mut draft = Draft::create(&disk, Serial(1)).unwrap();
            let mut writer = TableWriter::default();
            (1..=rows).for_each(|row| writer.push(3 * row, &mut draft));
            let root = writer.finish(&mut draft);
            draft.publish(&disk, &()).unwrap();
            assert_eq!(root.depth, depth);

            let file = IndexFile::open(&disk, Serial(1)).unwrap();
            let (mut cursor, read) = (Cursor::new(root), &mut |page| file.page(page));
            for target in 0..3 * rows + 9 {
                let floor = Some((target / 3).min(rows) * 3).filter(|row| *row > 0);
                assert_eq!(cursor.floor(target, read).unwrap(), floor);
            }
            let all_but_one = Vec::from_iter((2..=rows).map(|row| 3 * row));
            assert_eq!(cursor.range(4..=u64::MAX, read).unwrap(), all_but_one);
        }
    }
}

//! Making [skip indexes](super::skip): choosing the children, and merging their tables.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, binary_heap::PeekMut},
    io,
};

use kestrel_types::Height;

use super::{
    Head, Indexed,
    mentions::Posting,
    runs::Run,
    skip::SkipIndex,
    table::{Coarsen, Cursor, Root, TableWriter, Tables},
};
use crate::{
    Disk, File,
    history::{
        catalog::{Catalog, Stage},
        files::{Draft, IndexFile, Serial, damaged},
        segment::{Origin, Salt},
        shared::Shared,
    },
};

/// How many rows are read between two looks at the writer's queue: under a millisecond's work.
const SLICE_ROWS: usize = 32 << 10;

/// A sealed segment or a skip index.
pub(in crate::history) struct Child {
    serial: Serial,
    first: Height,
    last: Height,
    last_origin: Origin,
    tables: Tables,
    /// The size of its index.
    bytes: u64,
}

/// No skip index is larger than its children's indexes together, since it has at most their rows.
pub(in crate::history) fn bytes_max(children: &[Child]) -> u64 {
    children.iter().map(|child| child.bytes).sum()
}

/// What could be children of a skip index of this level, from a height on.
fn candidates(catalog: &Catalog, level: u8, from: Height) -> Box<dyn Iterator<Item = Child> + '_> {
    if level > 1 {
        return Box::new(catalog.skips.from(level - 1, from).map(|(skip, bytes)| Child {
            serial: skip.serial,
            first: skip.first(),
            last: skip.last(),
            last_origin: skip.last_origin,
            tables: skip.tables,
            bytes: *bytes,
        }));
    }
    Box::new(catalog.segments_from(from).filter_map(|segment| {
        let (Stage::Sealed { tables, index_bytes }, summary) = (&segment.stage, &segment.summary)
        else {
            return None;
        };
        Some(Child {
            serial: summary.serial,
            first: summary.first,
            last: summary.last,
            last_origin: summary.last_origin,
            tables: *tables,
            bytes: *index_bytes,
        })
    }))
}

/// The children of a skip index that this level lacks: `fanout` adjacent ones that have no parent,
/// or fewer if they fill all the room between two parents, as they may once a gap is filled.
///
/// One that lies partly under a parent is never chosen, or two tables could list the same run.
pub(in crate::history) fn plan(catalog: &Catalog, level: u8, fanout: usize) -> Option<Vec<Child>> {
    let (mut parents, mut covered) = (catalog.skips.runs(level), Height(0));
    loop {
        let (next, start) = (parents.next(), covered.max(catalog.deleted_through).next());
        let end = next.map_or(Height(u64::MAX), |run| Height(*run.start()).previous());
        let mut run = Vec::<Child>::new();
        for child in candidates(catalog, level, start).take_while(|child| child.last <= end) {
            if run.last().is_some_and(|last| last.last.next() != child.first) {
                run.clear();
            }
            run.extend(Some(child).filter(|child| child.first > covered));
            let is_enclosed = |last: &Child| last.last == end && run[0].first <= start;
            if run.len() == fanout || run.last().is_some_and(is_enclosed) {
                return Some(run);
            }
        }
        covered = Height(*next?.end());
    }
}

/// The sealed segment that begins at this height as an only child, unless it has a parent.
pub(in crate::history) fn orphan(catalog: &Catalog, first: Height) -> Option<Child> {
    let child = candidates(catalog, 1, first).next().filter(|it| it.first == first)?;
    catalog
        .skips
        .runs(1)
        .all(|run| *run.end() < first.0 || *run.start() > child.last.0)
        .then_some(child)
}

/// An error, and the file that it is about.
pub(in crate::history) type Failure = (Serial, io::Error);

/// A skip index that is being written.
pub(in crate::history) struct Merge<F> {
    pub(in crate::history) serial: Serial,
    level: u8,
    bounds: Vec<Height>,
    last_origin: Origin,
    /// They stay open, and so can be read to the end even if the history drops them.
    children: Vec<IndexFile<F>>,
    draft: Draft<F>,
    bytes_max: u64,
    runs: TableMerge<Run>,
    postings: TableMerge<Posting>,
    ids: TableMerge<Posting>,
}

impl<F: File> Merge<F> {
    pub(in crate::history) fn new(
        shared: &Shared<impl Disk<File = F>>,
        serial: Serial,
        level: u8,
        children: &[Child],
    ) -> Result<Self, Failure> {
        let open = |it: &Child| shared.open_index(it.serial).map_err(|error| (it.serial, error));
        let last = children.last().expect("a skip index has children");
        Ok(Self {
            serial,
            level,
            bounds: children.iter().map(|child| child.first).chain([last.last.next()]).collect(),
            last_origin: last.last_origin,
            runs: TableMerge::new(children.iter().map(|child| Some(child.tables.runs))),
            postings: TableMerge::new(children.iter().map(|child| Some(child.tables.postings))),
            ids: TableMerge::new(children.iter().map(|child| child.tables.ids)),
            children: children.iter().map(open).collect::<Result<_, _>>()?,
            draft: Draft::create(&shared.disk, serial).map_err(|error| (serial, error))?,
            bytes_max: bytes_max(children),
        })
    }

    pub(in crate::history) fn written_bytes(&self) -> u64 {
        self.draft.written_bytes()
    }

    /// The most that it has yet to write.
    pub(in crate::history) fn bytes_left_max(&self) -> u64 {
        self.bytes_max.saturating_sub(self.draft.written_bytes()).max(1)
    }

    /// Writes another slice, and says whether that was the last.
    pub(in crate::history) fn write_slice(&mut self) -> Result<bool, Failure> {
        let is_done = self.runs.advance(&self.children, &mut self.draft)?
            && self.postings.advance(&self.children, &mut self.draft)?
            && self.ids.advance(&self.children, &mut self.draft)?;
        self.draft.flush().map_err(|error| (self.serial, error))?;
        Ok(is_done)
    }

    /// Makes the file durable under its own name, after the last slice. Returns its size too.
    pub(in crate::history) fn publish(
        self,
        disk: &impl Disk,
        salt: Salt,
    ) -> io::Result<(SkipIndex, u64)> {
        let Self { serial, level, bounds, last_origin, mut draft, runs, postings, ids, .. } = self;
        let tables = Tables {
            runs: runs.finish(&mut draft),
            postings: postings.finish(&mut draft),
            ids: ids.sources.iter().any(|it| it.cursor.is_some()).then(|| ids.finish(&mut draft)),
        };
        let skip = SkipIndex { serial, level, bounds, last_origin, tables, salt };
        let bytes = draft.publish(disk, &Head::from(Indexed::Skip(skip.clone())))?;
        Ok((skip, bytes))
    }
}

/// A k-way merge of one table of each child.
struct TableMerge<R> {
    sources: Vec<Source<R>>,
    /// The next row of each source that has one, with that source's number.
    heads: BinaryHeap<Reverse<(R, u8)>>,
    /// How many sources have been read from.
    started: usize,
    /// The last row, which the next may still be absorbed into.
    pending: Option<R>,
    writer: TableWriter<R>,
}

/// One child's table, read a leaf at a time.
struct Source<R> {
    /// `None` if the child has no such table.
    cursor: Option<Cursor<R>>,
    /// The first row of the next leaf.
    next_leaf: Option<R>,
    /// What is left of the last leaf, coarsened, in reverse.
    rows: Vec<R>,
}

impl<R: Coarsen> Source<R> {
    /// Adds the rows that it reads to `read`.
    fn pop(
        &mut self,
        child: u8,
        file: &IndexFile<impl File>,
        read: &mut usize,
    ) -> io::Result<Option<R>> {
        while self.rows.is_empty()
            && let Some(target) = self.next_leaf
            && let Some(cursor) = &mut self.cursor
        {
            let leaf;
            (leaf, self.next_leaf) = cursor.leaf(target, &mut |page| file.page(page))?;
            *read += leaf.len() + 1;
            self.rows.extend(leaf.iter().map(|row| row.coarsen(child.into())));
            self.rows.dedup_by(|next, row| row.absorb(*next));
            self.rows.reverse();
        }
        Ok(self.rows.pop())
    }
}

impl<R: Coarsen> TableMerge<R> {
    fn new(roots: impl Iterator<Item = Option<Root>>) -> Self {
        let source = |root: Option<Root>| Source {
            cursor: root.map(Cursor::new),
            next_leaf: Some(R::default()),
            rows: Vec::new(),
        };
        let (heads, started, pending, writer) = Default::default();
        Self { sources: roots.map(source).collect(), heads, started, pending, writer }
    }

    /// Merges a slice, and says whether all is merged.
    fn advance<F: File>(
        &mut self,
        files: &[IndexFile<F>],
        draft: &mut Draft<F>,
    ) -> Result<bool, Failure> {
        let mut read = 0;
        let mut pop = |child: u8, after: R, read: &mut usize| {
            let (source, file) =
                (&mut self.sources[usize::from(child)], &files[usize::from(child)]);
            match source.pop(child, file, read) {
                Ok(Some(row)) if row < after => Err((file.serial, damaged())),
                row => row.map_err(|error| (file.serial, error)),
            }
        };
        for child in std::mem::replace(&mut self.started, files.len()) as u8..files.len() as u8 {
            self.heads
                .extend(pop(child, R::default(), &mut read)?.map(|row| Reverse((row, child))));
        }
        while read < SLICE_ROWS {
            let Some(mut head) = self.heads.peek_mut() else { return Ok(true) };
            let Reverse((row, child)) = *head;
            match pop(child, row, &mut read)? {
                Some(next) => *head = Reverse((next, child)),
                None => _ = PeekMut::pop(head),
            }
            if !self.pending.as_mut().is_some_and(|pending| pending.absorb(row))
                && let Some(finished) = self.pending.replace(row)
            {
                self.writer.push(finished, draft);
            }
        }
        Ok(false)
    }

    fn finish(mut self, draft: &mut Draft<impl File>) -> Root {
        self.pending.into_iter().for_each(|last| self.writer.push(last, draft));
        self.writer.finish(draft)
    }
}

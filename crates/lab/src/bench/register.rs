//! What each row should have been told, beside what it was told. Rows are kept in pages, each only from the first
//! word on one of its rows until all of them have been judged. So a run of any length needs few at a time.

use std::ops::Range;

use kestrel_types::MemberId;

use super::{
    told::{Packed, Step, Told, Verdict},
    traffic::RowId,
};

const PAGE_ROWS: RowId = 1 << 12;

/// One step of one row.
#[derive(Clone, Copy)]
pub(super) struct Cell {
    /// What the log says.
    truth: Packed,
    told: Packed,
    at_us: u64,
    /// Who should be told. It holds only with a truth.
    member: MemberId,
}

impl Cell {
    const BLANK: Self =
        Self { truth: Packed::NONE, told: Packed::NONE, at_us: 0, member: MemberId(0) };

    pub(super) fn truth(&self) -> Option<(MemberId, Verdict)> {
        Some((self.member, self.truth.unpack()?))
    }

    pub(super) fn told(&self) -> Option<(Verdict, u64)> {
        Some((self.told.unpack()?, self.at_us))
    }

    pub(super) fn is_wrong(&self) -> bool {
        self.told != Packed::NONE && self.told != self.truth
    }
}

enum Page {
    Blank,
    /// With its first row that may be unfinished.
    Open(Box<[Cell]>, RowId),
    Judged,
}

pub(super) struct Register {
    rows: RowId,
    /// How many cells a row has.
    steps: usize,
    pages: Vec<Page>,
}

impl Register {
    pub(super) fn new(rows: RowId, has_offers: bool) -> Self {
        let pages = (0..rows.div_ceil(PAGE_ROWS)).map(|_| Page::Blank).collect();
        Self { rows, steps: if has_offers { Step::ALL.len() } else { 1 }, pages }
    }

    fn page_rows(&self, page: usize) -> Range<RowId> {
        let first = page as RowId * PAGE_ROWS;
        first..first.saturating_add(PAGE_ROWS).min(self.rows)
    }

    /// `None` once the row has been judged.
    fn cell(&mut self, row: RowId, step: Step) -> Option<&mut Cell> {
        let page = &mut self.pages[(row / PAGE_ROWS) as usize];
        if let Page::Blank = page {
            let cells = vec![Cell::BLANK; PAGE_ROWS as usize * self.steps];
            *page = Page::Open(cells.into(), row - row % PAGE_ROWS);
        }
        let Page::Open(cells, _) = page else { return None };
        Some(&mut cells[(row % PAGE_ROWS) as usize * self.steps + step as usize])
    }

    pub(super) fn is_judged(&self, row: RowId) -> bool {
        matches!(self.pages[(row / PAGE_ROWS) as usize], Page::Judged)
    }

    /// Whether the log has recorded the row's number or id.
    pub(super) fn is_decided(&mut self, row: RowId) -> bool {
        self.cell(row, Step::Answer).is_none_or(|cell| cell.truth().is_some())
    }

    /// Whether the log has made an offer as this row has it.
    pub(super) fn is_made(&mut self, row: RowId) -> bool {
        self.cell(row, Step::Notice).is_some_and(|cell| cell.truth().is_some())
    }

    pub(super) fn decide(&mut self, row: RowId, step: Step, member: MemberId, truth: Verdict) {
        let cell = self.cell(row, step).expect("a row is judged only once the log is done with it");
        (cell.member, cell.truth) = (member, truth.into());
    }

    /// The log must have been replayed through the place that is told.
    pub(super) fn tell(&mut self, told: &Told) -> Result<(), &'static str> {
        let cell = self.cell(told.row, told.step).filter(|cell| cell.told().is_none());
        let cell = cell.ok_or("was told twice, or of what never happened")?;
        if cell.truth().is_some_and(|(member, _)| member != told.member) {
            return Err("was told to the wrong member");
        }
        (cell.told, cell.at_us) = (told.verdict, told.at_us);
        Ok(())
    }

    /// Gives `judge` the rows of each page in which all are finished, and forgets them. Returns the first unfinished
    /// row of each other page. If it `keeps_order`, it stops at the first such page.
    pub(super) fn judge_finished<E>(
        &mut self,
        keeps_order: bool,
        is_finished: impl Fn(&[Cell]) -> bool,
        mut judge: impl FnMut(RowId, &[Cell]) -> Result<(), E>,
    ) -> Result<Vec<RowId>, E> {
        let (steps, blank) = (self.steps, &[Cell::BLANK; Step::ALL.len()][..self.steps]);
        let mut unfinished = Vec::new();
        for page in 0..self.pages.len() {
            let mut rows = self.page_rows(page);
            let (cells, from) = match &mut self.pages[page] {
                Page::Judged => continue,
                Page::Blank => (None, &mut rows.start.clone()),
                Page::Open(cells, from) => (Some(&**cells), from),
            };
            let cells_of =
                |row| cells.map_or(blank, |it| &it[(row % PAGE_ROWS) as usize * steps..][..steps]);
            if let Some(row) = (*from..rows.end).find(|row| !is_finished(cells_of(*row))) {
                *from = row;
                unfinished.push(row);
                if keeps_order {
                    break;
                }
            } else {
                rows.try_for_each(|row| judge(row, cells_of(row)))?;
                self.pages[page] = Page::Judged;
            }
        }
        Ok(unfinished)
    }
}

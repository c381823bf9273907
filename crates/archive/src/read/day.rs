//! A closed business day from the archive. Each snapshot names the last close, and each close the one before.

use anyhow::{Context, Result, ensure};
use kestrel_ledger::Manifest;
use kestrel_types::{BusinessDate, ClosedDay, Height, LastClose, codec};

use super::Reader;
use crate::{
    progress,
    storage::{Snapshot, finality_of},
    verify::check,
};

impl Reader {
    /// The day that was closed under this date, proven by the certificate of its last block.
    pub fn closed_day(&self, date: BusinessDate) -> Result<ClosedDay> {
        let none = || {
            format!(
                "no business day was closed as {date} in blocks {} to {}",
                self.first, self.end.header.height
            )
        };
        let mut height = self.close_not_before(date)?.with_context(none)?;
        loop {
            ensure!(height >= self.first, none());
            let closed = self.close_at(height)?;
            if closed.day.date == Some(date) {
                return Ok(closed);
            }
            ensure!(closed.day.previous_date >= Some(date), none());
            height = closed.day.from_height.previous();
        }
    }

    /// The height of some close of this date or a later one.
    fn close_not_before(&self, date: BusinessDate) -> Result<Option<Height>> {
        let is_later =
            |it: &Result<Snapshot>| it.as_ref().map_or(true, |it| date.has_begun(it.time));
        let later = self.snapshots_down_from(self.newest.height).take_while(is_later);
        for snapshot in later.collect::<Result<Vec<_>>>()?.iter().rev() {
            let last = self.last_close(snapshot)?;
            if last.date >= Some(date) {
                return Ok(Some(last.height));
            }
        }
        let (from, end) = (self.newest_snapshot(), self.end.header.height);
        let bar = progress("searching", end.above(from));
        for pack in self.archive.packs_from(from.next()) {
            for stored in self.archive.read_pack(&pack?)? {
                let height = stored.header.height;
                let block =
                    stored.decode().with_context(|| format!("block {height} is malformed"))?;
                if block.executed.close.as_ref().is_some_and(|it| it.day.date >= Some(date)) {
                    return Ok(Some(height));
                }
                bar.inc(1);
            }
        }
        Ok(None)
    }

    fn last_close(&self, snapshot: &Snapshot) -> Result<LastClose> {
        let manifest: Manifest = codec::decode(&self.archive.head(snapshot)?.summary.manifest)?;
        Ok(manifest.globals().last_close)
    }

    fn close_at(&self, height: Height) -> Result<ClosedDay> {
        let blocks = self.archive.blocks_at(height)?;
        let finality = finality_of(&blocks)?;
        finality.verify(&self.keys).with_context(|| format!("block {height}"))?;
        ensure!(
            !self.is_given_up() || finality.verify_kept(&self.keys).is_ok(),
            "a recovery has given up the close at height {height}. To read it all the same, use the \
             profile from before the recovery"
        );
        let closed = check(&blocks[0], &self.keys)?.executed.close.clone();
        Ok(*closed.with_context(|| format!("block {height} should close a day, and does not"))?)
    }
}

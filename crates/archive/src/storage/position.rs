//! How far the scrub has come, so that neither a pass nor a restart goes back to the archive's first block.
//!
//! Each location keeps its own position, which is never copied. So one that is new has none, and one that was away has
//! an old one. A position is only a hint: without it the scrub begins at the bottom.

use std::ops::Range;

use anyhow::Result;
use futures_util::future::join_all;
use kestrel_types::Height;

use super::{
    Archive, Depth, END, Location,
    calls::Part,
    copies::{hash, numbers, object},
    packs::DIRECTORY_BLOCKS,
    scrub::OnDamage,
};
use crate::RUNTIME;

/// Positions are numbered down from this, so that the newest is listed first.
const SERIAL_MAX: u64 = 9_999_999_999_999;
/// So many directories below the archive's end still count as new.
const NEW_DIRECTORIES: u64 = 2;
/// Each comparison takes in so many old directories too. A ledger at its peak fills half as many meanwhile.
const OLD_DIRECTORIES: usize = 32;

/// Each height is the first of a directory of packs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Position {
    /// Every location was given every object below this.
    new_from: Height,
    /// Where the comparison of the older objects' names goes on.
    old_from: Height,
    /// Where the rereading goes on.
    pub(crate) reread_from: Height,
}

/// The objects that were copied from elsewhere may be only some, so a position counts only under its location's name.
fn directory(location: &Location) -> String {
    format!("scrub/{}", hash(location.name.as_bytes()))
}

/// The name of a location's newest position, and the numbers in that.
async fn newest(location: &Location) -> Result<Option<(String, [u64; 5])>> {
    let first = Part { after: "", is_last: &|name| numbers::<5>(name).is_some() };
    let names = location.list(&directory(location), first).await?.objects.into_iter();
    Ok(names.filter_map(|(name, _)| numbers(&name).map(|it| (name, it))).min())
}

impl Archive {
    /// The position that holds for all locations together.
    pub(crate) fn position(&self) -> Result<Position> {
        let mut all = Vec::new();
        for found in RUNTIME.block_on(join_all(self.copies.locations.iter().map(newest))) {
            let [_, term, new, old, reread] = found?.map(|it| it.1).unwrap_or_default();
            // A recovery writes blocks at heights that were compared before.
            all.push([if term == self.timeline.first_term.0 { new } else { 0 }, old, reread]);
        }
        let of = |nth: usize| all.iter().map(move |it| Height(it[nth]));
        let [old_from, reread_from] = [1, 2].map(|nth| of(nth).max().unwrap_or_default());
        Ok(Position { new_from: of(0).min().unwrap_or_default(), old_from, reread_from })
    }

    fn save_position(&self, position: Position) {
        let Position { new_from, old_from, reread_from } = position;
        let now = [self.timeline.first_term.0, new_from.0, old_from.0, reread_from.0];
        let save = async |location: &Location| {
            let last = newest(location).await?;
            if last.as_ref().map_or(position == Position::default(), |it| it.1[1..] == now) {
                return Ok(());
            }
            let serial = last.as_ref().map_or(SERIAL_MAX, |it| it.1[0].saturating_sub(1));
            let fields = now.map(|it| it.to_string()).join("-");
            let (name, bytes) =
                object(&format!("{}/{serial:013}-{fields}", directory(location)), &());
            location.put(&name, &bytes).await?;
            if let Some((last, _)) = last {
                location.tidy(&last).await;
            }
            anyhow::Ok(())
        };
        let saved = RUNTIME.block_on(join_all(self.copies.locations.iter().map(save)));
        for error in saved.into_iter().filter_map(Result::err) {
            tracing::warn!("cannot record how far the scrub has come: {error:#}");
        }
    }

    /// Compares the names of what is new, and of the next part of the rest, and gives each location what it lacks. One
    /// flaw among the old objects has them all compared. It also records `reread_from`, if that is given.
    pub(crate) fn compare(
        &self,
        archived: Height,
        reread_from: Option<Height>,
        pace: &(dyn Fn(u64) -> Result<()> + Sync),
        on_damage: OnDamage<'_>,
    ) -> Result<()> {
        let (flaws, mut position) = (self.copies.flaws(), self.position()?);
        position.reread_from = reread_from.unwrap_or(position.reread_from);
        let mut compare =
            |heights| self.scrub_part(heights, Some(archived), Depth::Names, pace, on_damage);
        let is_flawed = |below| self.copies.lowest_flaw().is_some_and(|it| it < below);
        if position.new_from > Height(0) && !is_flawed(position.new_from) {
            let part = self.part_from(position.old_from, OLD_DIRECTORIES)?;
            position.old_from = if part.end < position.new_from { part.end } else { Height(0) };
            compare(part.start..part.end.min(position.new_from))?;
        }
        if is_flawed(position.new_from) {
            position.new_from = Height(0);
            self.save_position(position);
        }
        compare(position.new_from..END)?;
        if !self.copies.forget_flaws(flaws) {
            // Only a pass that finds nothing to do shows that nothing is left.
            return Ok(());
        }
        if self.copies.unrepaired().is_empty() {
            let directory = (archived.0 / DIRECTORY_BLOCKS).saturating_sub(NEW_DIRECTORIES);
            position.new_from = Height(directory * DIRECTORY_BLOCKS);
        }
        self.save_position(position);
        if position.new_from > Height(0) {
            // A device that took another's place just now has been given a position that is not its own.
            let checked = self.repair_records();
            if checked.is_err() || self.copies.flaws() != flaws {
                self.save_position(Position { new_from: Height(0), ..position });
            }
            checked?;
        }
        Ok(())
    }

    /// The heights of the next so many directories of packs. The last part has no end.
    pub(crate) fn part_from(&self, from: Height, directories: usize) -> Result<Range<Height>> {
        let found =
            self.directories_from(from)?.take(directories + 1).collect::<Result<Vec<_>>>()?;
        Ok(from..found.get(directories).map_or(END, |it| Height(it * DIRECTORY_BLOCKS)))
    }
}

//! Copies of earlier snapshots, from which [another build](crate::builds) can execute the history again.
//!
//! A state is of use only while every block above it is kept. So a few are spread over the heights that are
//! kept, and a gap takes no more from the check than the blocks up to the next of them. Retention takes nothing
//! while the disk has room: the last state that it has passed stays, and the blocks since then are [`Spared`].

use std::{io, sync::Arc};

use kestrel_store::{
    Disk, HistoryReader,
    history::Spared,
    snapshot::{Draft, SnapshotFile},
};
use kestrel_types::Height;

use crate::builds;

const PREFIX: &str = "builds-snapshot-";
pub(super) const COPYING: &str = "builds-snapshot-copying.draft";
/// How many are kept. The next is due once this share of the history lies above the last.
const KEPT: usize = 4;
/// A copy begins only if there is room for it and for two snapshots more.
const ROOM_IN_SNAPSHOTS: u64 = 3;

pub(crate) fn name(height: Height) -> String {
    format!("{PREFIX}{height}")
}

/// Those on the disk, lowest first.
pub(crate) fn heights(disk: &impl Disk) -> io::Result<Vec<Height>> {
    let height = |name: &String| name.strip_prefix(PREFIX)?.parse().ok();
    let mut heights = Vec::from_iter(disk.list()?.iter().filter_map(height));
    heights.sort_unstable();
    Ok(heights)
}

/// The height from which the blocks above `floor` can be reached: that of the last state at or below it, or
/// `floor` itself if there is no room for such a state.
pub(super) fn base<D: Disk>(
    disk: &D,
    history: &HistoryReader<D>,
    floor: Height,
) -> io::Result<Height> {
    if !history.may_spare() {
        return Ok(floor);
    }
    let states = heights(disk)?.into_iter().chain([builds::last_began(disk)]);
    Ok(states.filter(|it| *it <= floor).max().unwrap_or(floor))
}

/// The spared files that do not lead on from `base`, and the height that the others reach.
pub(super) fn unneeded(disk: &impl Disk, base: Height) -> io::Result<(Vec<Spared>, Height)> {
    let (mut files, mut reached) = (Spared::all(disk)?, base);
    files.retain(|it| {
        let leads_on = it.first.previous() <= reached && reached < it.last;
        reached = if leads_on { it.last } else { reached };
        !leads_on
    });
    Ok((files, reached))
}

/// Frees at once all that retention has passed and no check can use, which works on a full disk.
pub(crate) fn remove_passed<D: Disk>(disk: &D, history: &HistoryReader<D>) -> io::Result<()> {
    let floor = history.extent().oldest.previous();
    let base = base(disk, history, floor)?;
    let base = if unneeded(disk, base)?.1 < floor { floor } else { base };
    let states = heights(disk)?.into_iter().filter(|it| *it < base).map(name);
    let blocks = unneeded(disk, base)?.0.into_iter().map(Spared::name);
    states.chain(blocks).try_for_each(|it| disk.remove(&it))
}

/// Whether the snapshot at `newest` is to be copied. The history is kept above `floor`.
pub(super) fn is_due(kept: &[Height], floor: Height, newest: Height) -> bool {
    let last = kept.last().map_or(floor, |last| floor.max(*last));
    newest > last && newest.above(last) >= newest.above(floor).div_ceil(KEPT as u64)
}

/// Those that retention has passed, and then those without which the others are spread most evenly.
pub(super) fn surplus(kept: &[Height], floor: Height) -> Vec<Height> {
    let (passed, useful) = kept.split_at(kept.partition_point(|it| *it < floor));
    let (mut surplus, mut marks) = (passed.to_vec(), [&[floor], useful].concat());
    while marks.len() > KEPT + 1 {
        let crowded = (1..marks.len() - 1).min_by_key(|nth| marks[nth + 1].above(marks[nth - 1]));
        surplus.extend(crowded.map(|nth| marks.remove(nth)));
    }
    surplus
}

/// A snapshot on its way into one file of its own.
pub(super) struct Copying<D: Disk> {
    pub(super) source: Arc<SnapshotFile<D>>,
    /// Once it is begun, with the next chunk.
    draft: Option<(Draft<D>, u32)>,
}

impl<D: Disk> Copying<D> {
    pub(super) fn new(source: Arc<SnapshotFile<D>>) -> Self {
        Self { source, draft: None }
    }

    /// Copies one chunk and returns its size, or `None` if the copy is over. A full disk or a bad source ends
    /// it, and leaves the task to the next snapshot.
    pub(super) fn step(&mut self, disk: &D, sync_bytes: usize) -> io::Result<Option<usize>> {
        match self.try_step(disk, sync_bytes) {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => give_up(disk, &error),
            result => result,
        }
    }

    /// The log and the next snapshots need the space more. A disk that cannot say is taken to have it.
    fn has_room(&self, disk: &D) -> bool {
        let sizes = disk.free_bytes().ok().zip(self.source.file_bytes().ok());
        sizes.is_none_or(|(free, bytes)| free >= ROOM_IN_SNAPSHOTS * bytes)
    }

    fn try_step(&mut self, disk: &D, sync_bytes: usize) -> io::Result<Option<usize>> {
        let summary = self.source.summary();
        let (mut draft, index) = match self.draft.take() {
            Some(begun) => begun,
            None if !self.has_room(disk) => {
                return give_up(disk, &io::ErrorKind::StorageFull.into());
            }
            None => (Draft::create(disk, COPYING, summary)?, 0),
        };
        if index == summary.chunks {
            return draft.publish(&name(self.source.height())).map(|()| None);
        }
        let chunk = match self.source.chunk(index) {
            Ok(Some(chunk)) => chunk,
            Ok(None) => return give_up(disk, &io::ErrorKind::InvalidData.into()),
            Err(error) => return give_up(disk, &error),
        };
        draft.add(index, &chunk, sync_bytes)?;
        self.draft = Some((draft, index + 1));
        Ok(Some(chunk.len()))
    }
}

fn give_up(disk: &impl Disk, error: &io::Error) -> io::Result<Option<usize>> {
    tracing::warn!(%error, "could not copy a snapshot, so another build may check less");
    disk.remove(COPYING).map(|()| None)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The largest share of the history, in percent, that lies below all of them once `expired` blocks are gone.
    fn most_unchecked(retained: u64, expired: u64) -> u64 {
        let (mut kept, mut most) = (Vec::new(), 0);
        for newest in (1..20_000).map(|nth| Height(10 * nth)) {
            let floor = Height(newest.0.saturating_sub(retained));
            kept.extend(is_due(&kept, floor, newest).then_some(newest));
            let surplus = surplus(&kept, floor);
            kept.retain(|it| !surplus.contains(it));
            assert!(kept.len() <= KEPT);
            if floor > Height(expired) {
                most = most.max(100 * kept[0].above(floor) / retained);
            }
        }
        most
    }

    #[test]
    fn few_are_kept_and_most_of_the_history_lies_above_the_first() {
        for retained in (1000..40_000).step_by(397) {
            assert!(most_unchecked(retained, 0) <= 40, "{retained}");
            assert!(most_unchecked(retained, 2 * retained) <= 26, "{retained}");
        }
    }
}

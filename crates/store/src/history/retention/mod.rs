//! Giving up the oldest history.
//!
//! A block's time may be far too early, if the replicas could not tell whose clock was right. Its `holds_from`
//! cannot. So a block is past retention by age only once that time is too, in it or in any later block.

pub(super) mod clock;
pub(super) mod spared;

use std::{collections::BTreeSet, io};

use kestrel_types::{Header, Height, Timestamp};

use super::{
    History, HistoryOptions, Retention, StoredBlock,
    catalog::{Catalog, Segment},
    files::Serial,
    segment::Summary,
};
use crate::Disk;

/// One step of retention reads no more blocks than this to delete by, and as many to offer by. Appending waits for it.
const READS_MAX: usize = 8;
/// Stands for the time of a block that does not show when it was made.
const UNDATED: Timestamp = Timestamp(u64::MAX);

/// The latest time at which a block can have been made. A new leader's first block is empty, and only repeats
/// the time of the one before.
fn made_by(stored: &StoredBlock) -> Timestamp {
    let (block, header) = (stored.block(), &stored.header);
    if block.bytes.is_empty() {
        UNDATED
    } else {
        block.open(header.rules).holds_from.max(header.time)
    }
}

/// Blocks before this time are too old to keep.
fn cutoff(catalog: &Catalog, retention: Retention, tip: &Header) -> Timestamp {
    let now = catalog.age_until.map_or(tip.time, |limit| limit.min(tip.time));
    let age_max_us = retention.age_max.and_then(|age| u64::try_from(age.as_micros()).ok());
    Timestamp(age_max_us.map_or(0, |age| now.0.saturating_sub(age)))
}

/// The highest block that is known to have been made before `cutoff`. All below it were made earlier still.
fn old_through(catalog: &Catalog, cutoff: Timestamp) -> Height {
    catalog.made_by.iter().rfind(|it| *it.1 < cutoff).map_or(Height(0), |it| *it.0)
}

/// The next end of a segment, above this height, that is stamped before `cutoff` and has not been read.
fn next_to_date(catalog: &Catalog, above: Height, cutoff: Timestamp) -> Option<Height> {
    let summaries = catalog.segments_from(above).map(|it| it.summary);
    let ends = summaries.flat_map(|it| [(it.first, it.first_time), (it.last, it.last_time)]);
    let mut heights = ends.take_while(|it| it.1 < cutoff).map(|it| it.0);
    heights.find(|it| *it > above && !catalog.made_by.contains_key(it))
}

/// As `old_through`, with the blocks that were read only to decide what peers are offered.
fn shown_old_through(catalog: &Catalog, cutoff: Timestamp) -> Height {
    let opening = catalog.openings.iter().rfind(|it| *it.1 < cutoff);
    opening.map_or(Height(0), |it| *it.0).max(old_through(catalog, cutoff))
}

/// The next block that may show a segment to begin before `cutoff`. That is its first one that is not empty.
fn next_opening(
    catalog: &Catalog,
    cutoff: Timestamp,
    unreadable: &BTreeSet<Serial>,
) -> Option<Height> {
    let old = shown_old_through(catalog, cutoff);
    let summaries = catalog.segments_from(old).map(|it| it.summary).filter(|it| it.first > old);
    let summaries = summaries.take_while(|it| it.first_time < cutoff);
    summaries.filter(|it| !unreadable.contains(&it.serial)).find_map(|it| {
        let mut heights = (it.first.0..=it.last.0).map(Height);
        let opening = heights.find(|it| catalog.openings.get(it) != Some(&UNDATED));
        opening.filter(|it| !catalog.openings.contains_key(it))
    })
}

/// The end of the oldest segment, or of the gap before it, if that is past retention as of `tip`.
/// Blocks above `snapshot` stay regardless: a replica that starts from that has no other way on.
fn expired(
    catalog: &Catalog,
    options: &HistoryOptions,
    tip: &Header,
    snapshot: Height,
) -> Option<Height> {
    let oldest = catalog.segments_from(Height(0)).next()?;
    let Summary { first, last, .. } = oldest.summary;
    let (cutoff, bytes) = (cutoff(catalog, options.retention, tip), catalog.extent().bytes);
    let old = old_through(catalog, cutoff);
    // A segment may be far larger than the setting makes them: one from before it, or one of a large block.
    let too_large = options.retention.bytes_max.is_some_and(|max| bytes > max)
        && bytes - oldest.bytes() - catalog.skips.bytes_through(last) >= options.kept_bytes_min;
    if (too_large || last <= old) && last < tip.height && last <= snapshot {
        Some(last)
    } else {
        let gap = Some(first.previous()).filter(|end| *end > catalog.floor && *end <= snapshot);
        gap.filter(|_| too_large || first <= old)
    }
}

fn segments_through(catalog: &Catalog, height: Height) -> impl Iterator<Item = Summary> {
    catalog.segments_from(Height(0)).map(|it| it.summary).take_while(move |it| it.last <= height)
}

impl<D: Disk> History<D> {
    /// Gives up the oldest segment, or the gap before it, if that is past retention and not above
    /// `snapshot`.
    pub fn expire(&mut self, snapshot: Height) -> io::Result<()> {
        self.end_wait(snapshot)?;
        let tip = self.shared.catalog.read().tip;
        tip.iter().for_each(|tip| self.date_blocks(tip, READS_MAX));
        let (options, catalog) = (&self.shared.options, self.shared.catalog.read());
        let height = catalog.tip.and_then(|tip| expired(&catalog, options, &tip, snapshot));
        drop(catalog);
        tip.iter().for_each(|tip| self.date_openings(tip));
        height.map_or(Ok(()), |height| self.give_up_through(height))
    }

    /// Reads when the next segments began, for `keeps_from`. A read can take seconds to fail, so it is made again only
    /// once the scrub has read or replaced that file.
    fn date_openings(&self, tip: &Header) {
        let cutoff = cutoff(&self.shared.catalog.read(), self.shared.options.retention, tip);
        let unreadable = self.shared.unreadable.lock().clone();
        for _ in 0..READS_MAX {
            let next = next_opening(&self.shared.catalog.read(), cutoff, &unreadable);
            let Some(height) = next else { return };
            let Ok(stored) = self.reader().visit().stored(height) else { return };
            self.shared.catalog.write().openings.insert(height, made_by(&stored));
        }
    }

    /// Reads when the blocks at the ends of segments were made, until one shows that the oldest segment is past
    /// retention as of `tip`. A block that cannot be read shows nothing, and a later one stands in for it.
    fn date_blocks(&self, tip: &Header, reads_max: usize) {
        let (reader, catalog) = (self.reader(), self.shared.catalog.read());
        let Some(end) = catalog.segments_from(Height(0)).next().map(|it| it.summary.last) else {
            return;
        };
        let (cutoff, mut above) = (cutoff(&catalog, self.shared.options.retention, tip), Height(0));
        if end <= old_through(&catalog, cutoff) {
            return;
        }
        drop(catalog);
        for _ in 0..reads_max {
            let next = next_to_date(&self.shared.catalog.read(), above, cutoff);
            let Some(height) = next else { return };
            above = height;
            // A failure is noted too, or it would use up a read in every step.
            let made_by = reader.visit().stored(height).map_or(UNDATED, |it| made_by(&it));
            self.shared.catalog.write().made_by.insert(height, made_by);
            if height >= end && made_by < cutoff {
                return;
            }
        }
    }

    /// Gives up at once all that was past retention when this snapshot was taken. That is the way out of a
    /// full disk, so nothing is spared until the disk has room, and nothing at all without `spares`.
    pub(super) fn expire_all(&mut self, snapshot: &Header, spares: bool) -> io::Result<()> {
        let (mut serials, mut spared, mut is_raised) = (Vec::new(), Vec::new(), false);
        loop {
            self.date_blocks(snapshot, usize::MAX);
            let (options, mut catalog) = (&self.shared.options, self.shared.catalog.write());
            let Some(height) = expired(&catalog, options, snapshot, snapshot.height) else { break };
            spared.extend(segments_through(&catalog, height).filter(|_| spares));
            serials.extend(catalog.give_up_through(height));
            is_raised = true;
        }
        if is_raised { self.delete_below_floor(serials, &spared) } else { Ok(()) }
    }

    /// Puts this height and all below it past retention, for good. It must end a segment or lie in
    /// a gap.
    pub fn give_up_through(&mut self, height: Height) -> io::Result<()> {
        if height <= self.shared.catalog.read().floor {
            return Ok(());
        }
        let mut catalog = self.shared.catalog.write();
        let spared = Vec::from_iter(segments_through(&catalog, height));
        let serials = catalog.give_up_through(height);
        drop(catalog);
        self.delete_below_floor(serials, &spared)
    }

    fn delete_below_floor(&mut self, serials: Vec<Serial>, spared: &[Summary]) -> io::Result<()> {
        let (disk, floor) = (self.shared.disk.clone(), self.shared.catalog.read().floor);
        self.manifest.rename_floor(&disk, floor)?;
        let mut spared = spared.iter().peekable();
        for serial in serials {
            spared.next_if(|it| it.serial == serial).map_or(Ok(()), |it| self.spare(it))?;
            self.forget_unsealed(serial);
            self.remove_files(serial)?;
            self.shared.unreadable.lock().remove(&serial);
        }
        self.manifest.write(&disk, floor)
    }

    /// Where the history begins that peers may refer their clients to. It may have gaps. It leaves out
    /// the segment that retention takes next. Each replica cuts its own segments, so floors differ by
    /// that much under the same setting, and clients would otherwise have to search for the lowest.
    ///
    /// Only a block that was read shows a segment to be old, since stamps can be early. If too much is offered,
    /// a client asks one more replica. If too little is, it is wrongly told `too old`, which is final.
    pub fn keeps_from(&self) -> Height {
        let (options, catalog) = (&self.shared.options, self.shared.catalog.read());
        let cutoff =
            catalog.tip.map_or(Timestamp(0), |tip| cutoff(&catalog, options.retention, &tip));
        let oldest = catalog.segments_from(Height(0)).next().map_or(0, Segment::bytes);
        let (mut bytes, margin) =
            (catalog.extent().bytes, oldest.max(options.segment_bytes_max.into()));
        let lowest_gap = catalog.gaps().next().filter(|gap| *gap.start() == catalog.floor.next());
        let mut left_out = lowest_gap.map_or(catalog.floor, |gap| *gap.end());
        let old = shown_old_through(&catalog, cutoff);
        for segment in catalog.segments_from(Height(0)) {
            let too_large = options.retention.bytes_max.is_some_and(|max| bytes + margin > max)
                && bytes - segment.bytes() >= options.kept_bytes_min;
            if !too_large && segment.summary.first > old {
                break;
            }
            bytes -= segment.bytes();
            left_out = left_out.max(segment.summary.last);
        }
        // A gap just above those is left out too, as it will be once they are gone.
        let from = left_out.next();
        let held = catalog.segments_from(from).next().map_or(from, |it| it.summary.first);
        drop(catalog);
        if held > from && !self.may_regain_through(held.previous()) { held } else { from }
    }

    /// Takes note of the first height that some peer may keep. Readers call nothing from there on
    /// expired. `None` says that there is no peer.
    pub fn set_kept_elsewhere(&self, from: Option<Height>) {
        self.shared.catalog.write().kept_elsewhere = from;
    }

    /// Takes note that every peer has given up all below this height, so that no gap there will be filled.
    ///
    /// Only the search for a number calls such a gap expired. A read of a period would tell its reader to
    /// skip the blocks below the gap too, and those are kept.
    pub fn set_given_up_by_peers(&self, below: Height) {
        let mut gaps = if below > Height(1) { self.reader().gaps() } else { Vec::new() };
        gaps.retain(|gap| *gap.end() < below && !self.may_regain_through(*gap.end()));
        self.shared.catalog.write().expired_gaps = gaps;
    }

    /// Takes note of the first height that some peer which is in touch keeps.
    pub fn set_kept_in_reach(&self, from: Height) {
        self.shared.catalog.write().kept_in_reach = from;
    }

    /// An estimate of the lowest height that retention will keep, once every gap is filled. It takes
    /// the missing blocks to be like those that are held.
    pub fn horizon(&self) -> Height {
        let (retention, catalog) = (self.shared.options.retention, self.shared.catalog.read());
        let (Some(oldest), Some(tip)) = (catalog.segments_from(Height(0)).next(), catalog.tip)
        else {
            return Height(0);
        };
        let Summary { first, first_time, .. } = oldest.summary;
        let scale = |blocks: u64, limit: u128, used: u64| {
            let kept = limit.saturating_mul(blocks.into()).checked_div(used.into())?;
            u64::try_from(kept).ok()
        };
        let now = catalog.age_until.map_or(tip.time, |limit| limit.min(tip.time));
        let (blocks, span_us) = (tip.height.above(first), now.0.saturating_sub(first_time.0));
        let by_age = retention.age_max.and_then(|age| scale(blocks, age.as_micros(), span_us));
        let (blocks, bytes) = (catalog.held_blocks(), catalog.extent().bytes);
        let by_size = retention.bytes_max.and_then(|max| scale(blocks, max.into(), bytes));
        let kept = by_age.into_iter().chain(by_size).min();
        Height(kept.map_or(0, |kept| tip.height.0.saturating_sub(kept)))
    }
}

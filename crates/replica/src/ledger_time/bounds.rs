//! Holds the times in the log to the clocks on which a majority agrees, since a stolen leader may lie.
//!
//! A tolerance for each block would add up, because a leader can cut thousands in a second. So each time has
//! a *lead*: how far it has run ahead of the time that has passed, over any run of blocks that ends here
//! (a leaky bucket). The time that has passed between two blocks is read from their dates, as far as the
//! clocks have reached those. So it does not matter when a block arrives, or whether this replica ran meanwhile.
//!
//! Without agreement nothing is judged. A minority of wrong clocks therefore cannot stall the ledger.

use std::{collections::VecDeque, time::Duration};

use kestrel_types::{Block, BlockId, BlockTime, Header};

use super::since_epoch;

/// The greatest lead that a voter accepts. While the date is ahead of the clocks, a voter that has just
/// started cannot account for the minute between two blocks of an idle ledger, so it must be more than that.
pub(super) const TOLERANCE: Duration = Duration::from_secs(90);
/// The greatest lead that an honest leader causes, whatever its peers say. Two leaders' dates differ by less.
pub(super) const HONEST_LEAD_MAX: Duration = Duration::from_secs(10);
/// A lead shrinks by one part in this many of the time that passes, so none stays at the tolerance for good.
const LEAK_DIVISOR: u32 = 100;
/// A block is prompt if its date is this near to the clocks when it arrives.
const PROMPT_WITHIN: Duration = Duration::from_secs(2);
/// Dates are cut to whole microseconds.
const DATE_ROUNDING: Duration = Duration::from_micros(1);

/// What the clocks say at one moment.
#[derive(Clone, Copy)]
pub(super) struct Now {
    pub(super) raw: Duration,
    /// The latest that the true date can be, if a majority agrees.
    pub(super) date_max: Option<Duration>,
    /// The latest date that [clocks which have been set back](super::peak) can explain.
    pub(super) peak: Duration,
    /// The latest first date that a new ledger may get whatever the clocks say, or else zero.
    pub(super) first_date_max: Duration,
}

/// The most elapsed time that an honest leader gives a block.
pub(super) struct ElapsedMax {
    /// On a peer's word.
    pub(super) heard: Duration,
    /// By its own count.
    pub(super) own: Duration,
}

/// The times as of one block.
#[derive(Clone, Copy, Default)]
struct Entry {
    block: BlockId,
    date: Duration,
    /// When this replica learnt of the last block that carries times, by its raw clock.
    seen_at: Duration,
    date_lead: Duration,
    elapsed_lead: Duration,
    /// The part of that which no honest leader can have caused. While the date is ahead of the clocks, the
    /// blocks of an honest one seem to lead too if they arrive together, as those of a catch-up do.
    proven_lead: Duration,
    is_prompt: bool,
}

impl Entry {
    /// The most time that can have passed between this block and one of this `date`.
    fn passed(&self, date: Duration, raw: Duration, date_max: Duration) -> Duration {
        let age = raw.saturating_sub(self.seen_at).max(date_max.saturating_sub(self.date));
        age.saturating_sub(date_max.saturating_sub(date))
    }

    fn then(self, block: &Block, now: Now) -> Self {
        let Some(BlockTime { time, elapsed_us }) = block.times() else {
            return Self { block: block.id, ..self };
        };
        let date = self.date.max(since_epoch(time));
        let next = Self { block: block.id, date, seen_at: now.raw, is_prompt: false, ..self };
        let Some(date_max) = now.date_max else { return next };
        let (step, elapsed) = (date - self.date, Duration::from_micros(elapsed_us));
        // An honest leader's date runs at half speed or faster.
        let plausible = elapsed.min(2 * (step + DATE_ROUNDING));
        let mut passed = self.passed(date, now.raw, date_max);
        // Only a majority of wrong clocks can take the date this far.
        let is_far_ahead = date > date_max + TOLERANCE;
        if is_far_ahead && date <= now.peak {
            passed = passed.max(step).max(plausible);
        }
        let is_prompt = date.abs_diff(date_max) <= PROMPT_WITHIN;
        let excused = match is_prompt && self.is_prompt {
            true => passed,
            false => passed.max(if is_far_ahead { elapsed } else { plausible }),
        };
        let lead = |claimed: Duration, passed: Duration| {
            claimed.saturating_sub(passed + passed / LEAK_DIVISOR)
        };
        let date_lead = match self.date.is_zero() && date <= now.first_date_max {
            true => Duration::ZERO,
            false => self.date_lead.saturating_add(step).saturating_sub(passed),
        };
        Self {
            date_lead: date_lead.min(date.saturating_sub(date_max)),
            elapsed_lead: lead(self.elapsed_lead.saturating_add(elapsed), passed),
            proven_lead: lead(self.proven_lead.saturating_add(elapsed), excused),
            is_prompt,
            ..next
        }
    }

    fn lead(&self) -> Duration {
        self.date_lead.max(self.elapsed_lead)
    }

    /// When the time that it claims beyond the tolerance will have passed. The clocks move a little between
    /// a block's admission and its entry, hence the margin.
    fn due_at(&self) -> Option<Duration> {
        Some(self.seen_at.saturating_add(self.lead().checked_sub(TOLERANCE + HONEST_LEAD_MAX)?))
    }
}

/// An entry for the final block, and one for each block above it.
#[derive(Default)]
pub(super) struct Bounds {
    entries: VecDeque<Entry>,
    /// The latest [`Entry::due_at`] above the final block.
    due_at: Option<Duration>,
}

impl Bounds {
    /// Whether it knows of the log that has this final header and this end.
    pub(super) fn has_followed(&self, (header, end): (&Header, BlockId)) -> bool {
        let ends = [self.entries.front(), self.entries.back()].map(|it| Some(it?.block));
        ends == [Some(header.id()), Some(end)]
    }

    pub(super) fn final_block(&self) -> Option<BlockId> {
        self.entries.front().map(|it| it.block)
    }

    /// Takes note of a log that has these `blocks` above its final header, however they got there.
    pub(super) fn follow<'a>(
        &mut self,
        header: &Header,
        blocks: impl Iterator<Item = &'a Block>,
        now: Now,
    ) {
        self.finalize(header, now.raw);
        let mut length = 1;
        for block in blocks {
            if self.entries.get(length).is_none_or(|it| it.block != block.id) {
                self.entries.truncate(length);
                self.entries.push_back(self.entries[length - 1].then(block, now));
            }
            length += 1;
        }
        self.entries.truncate(length);
        self.due_at = self.entries.iter().skip(1).filter_map(Entry::due_at).max();
    }

    /// Judges the `blocks` that it has followed again, as if they arrived now, and withdraws its objection if
    /// they pass. The clocks that made them seem ahead may have been set back, and corrected since.
    pub(super) fn reconsider<'a>(&mut self, blocks: impl Iterator<Item = &'a Block>, now: Now) {
        let (Some(&first), Some(_)) = (self.entries.front(), now.date_max) else { return };
        let mut entries = VecDeque::from([first]);
        for (nth, block) in blocks.enumerate() {
            entries.push_back(entries[nth].then(block, now));
        }
        if entries.iter().skip(1).all(|it| it.due_at().is_none()) {
            *self = Self { entries, due_at: None };
        }
    }

    fn finalize(&mut self, header: &Header, raw: Duration) {
        let before = self.entries.front().copied().unwrap_or_default();
        let position = self.entries.iter().position(|it| it.block == header.id());
        // Where a majority has certified what this replica doubts, it starts afresh from their word.
        let kept = position.filter(|it| self.entries[*it].due_at() <= Some(raw));
        if let Some(position) = kept {
            self.entries.drain(..position);
        } else {
            let known = position.map_or(before, |it| self.entries[it]);
            self.entries = VecDeque::from([Entry {
                block: header.id(),
                date: since_epoch(header.time),
                seen_at: raw,
                date_lead: known.date_lead.min(TOLERANCE),
                elapsed_lead: known.elapsed_lead.min(TOLERANCE),
                proven_lead: known.proven_lead.min(TOLERANCE),
                is_prompt: false,
            }]);
        }
    }

    /// Whether these blocks may follow `parent`. Blocks that leave a gap are judged as if they left none.
    pub(super) fn admits(&self, parent: BlockId, blocks: &[Block], now: Now) -> bool {
        let (Some(first), Some(_)) = (self.entries.front(), now.date_max) else { return true };
        let at = |id: BlockId| self.entries.get(id.height.above(first.block.height) as usize);
        let Some(base) = at(parent).or(self.entries.back()) else { return true };
        let may_follow = |mut entry: Entry| {
            blocks.iter().filter(|it| it.id.height > first.block.height).all(|block| {
                let known = at(block.id).filter(|it| it.block == block.id);
                entry = known.copied().unwrap_or_else(|| entry.then(block, now));
                known.is_some() || block.times().is_none() || entry.lead() <= TOLERANCE
            })
        };
        // A deposed leader's block in the parent's place, or below it, may have counted the same time. Raft rejects
        // this append, and the blocks are judged again once they follow their parent.
        let is_replaced = base.block.height == parent.height && base.block != parent
            || base.block.term < parent.term;
        may_follow(*base) || is_replaced && may_follow(*first)
    }

    /// Whether no block above the final one claims too much time.
    pub(super) fn may_vote(&self, raw: Duration) -> bool {
        self.due_at <= Some(raw)
    }

    /// The latest date that an honest leader gives a block while the ledger is far ahead of the clocks.
    pub(super) fn date_max(&self, now: Now) -> Option<Duration> {
        let last = self.entries.back()?;
        let spare = (TOLERANCE - HONEST_LEAD_MAX).saturating_sub(last.date_lead);
        Some(now.peak.max(last.date + now.raw.saturating_sub(last.seen_at) + spare))
    }

    /// The most elapsed time that an honest leader gives a block of this `date`. Its voters can account only
    /// for the time `since` it has been in touch with them, and for what the dates show.
    pub(super) fn elapsed_max(&self, date: Duration, since: Duration, now: Now) -> ElapsedMax {
        let (Some(last), Some(date_max)) = (self.entries.back(), now.date_max) else {
            return ElapsedMax { heard: Duration::MAX, own: Duration::MAX };
        };
        let last = Entry { seen_at: last.seen_at.max(since), ..*last };
        let most = last.passed(date, now.raw, date_max) + HONEST_LEAD_MAX;
        ElapsedMax {
            heard: most.saturating_sub(last.elapsed_lead),
            own: most.saturating_sub(last.proven_lead),
        }
    }
}

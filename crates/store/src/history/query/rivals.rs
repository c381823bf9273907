//! Finds the *rival* of an [unclaimed](Unclaimed) instruction: the same instruction, recorded under another id.
//!
//! An alias that can be derived is looked up. But a bare hash gives no text to derive one from, and neither does a
//! message without details. For those a *reading* of the member's history keeps a mark for each payment that could be
//! the rival. Where neither side shows its text, equal accounts and amounts count as one instruction, unless the
//! references differ. See `journal/decisions/aliases.md`.

use std::{
    cell::Cell,
    collections::BTreeMap,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    ops::{Range, RangeInclusive},
};

use hashbrown::{HashMap, HashSet};
use kestrel_types::{
    AccountId, Amount, Executed, Height, MemberId, Outcome, PaymentId, Place, RulesVersion,
    Subject, TimelineId, Timestamp, Transfer, Unclaimed, Way,
};
use rangemap::RangeInclusiveSet;

use super::{
    cache::{Decoded, Recorded},
    find::Finder,
    payments::PaymentQuery,
    question::{About, Found, Question},
};
use crate::{
    Disk,
    history::{
        HistoryReader, PaymentName, Unavailable, index::mentions::Key, segment::excerpt::Interest,
    },
};

/// All members' marks together, which then take up to 70 MB.
const MARKS_MAX: usize = 1 << 21;
/// A history of up to this size is read from its floor, so that a `since` which is too late does no harm.
const WHOLE_BYTES_MAX: u64 = 256 << 20;
/// A reading skips to a request's `since` once it is so many blocks behind that, and begins again so far below one.
const SLACK_BLOCKS: u64 = 1024;
/// What the search for a claim or a header counts for, in steps of a lookup.
const SEARCH_STEPS: usize = 256;

/// What the history shows of an instruction's rival.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rival {
    /// It has none.
    None,
    /// It has one, or a payment that cannot be told from one.
    Found,
    /// The member has had too many such payments since the instruction's `since` to compare it with all.
    TooMany,
    /// The search has done as much work as it may, and must be continued.
    Pending,
}

/// What is known of when an instruction was first sent.
#[derive(Clone, Copy, Debug)]
pub struct NotBefore {
    /// The height that its sender has named, or zero.
    pub since: Height,
    /// The time that its sender has named, or zero.
    pub time: Timestamp,
    /// The date of the payment that it returns or recalls, or zero.
    pub original: Timestamp,
}

/// What the history's writer and its readings share, so that most hashes need no search.
#[derive(Default)]
pub(in crate::history) struct OldFiles {
    /// The heights that have been indexed since the history was opened.
    seen: RangeInclusiveSet<u64>,
    /// The highest of those with such a request, for each member.
    last: HashMap<MemberId, Height>,
    /// For some members, heights at which a reading has found nothing to mark.
    quiet: HashMap<MemberId, Range<Height>>,
    /// The members that have given this gateway such a request, which may not be in the history yet.
    expected: HashSet<MemberId>,
}

impl OldFiles {
    /// Takes note of a block before readers can see it.
    pub(in crate::history) fn note(&mut self, block: &Executed) {
        let height = block.header.height;
        self.seen.insert(height.0..=height.0);
        for member in senders_of_old_files(block) {
            let last = self.last.entry(member).or_default();
            *last = height.max(*last);
            self.quiet.remove(&member);
        }
    }

    /// A height from which on the member has no such request, up to the `newest` block. No gap lies above it.
    fn none_from(&self, member: MemberId, newest: Height) -> Height {
        let seen_from = self.seen.get(&newest.0).map_or(newest.next(), |it| Height(*it.start()));
        self.last.get(&member).map_or(seen_from, |last| seen_from.max(last.next()))
    }

    /// Likewise, from which on no block would leave a mark.
    fn quiet_from(&self, member: MemberId, newest: Height) -> Option<Height> {
        let none_from = self.none_from(member, newest);
        let read = self.quiet.get(&member).filter(|it| it.end >= none_from);
        let from = read.map_or(none_from, |it| it.start.min(none_from));
        (!self.expected.contains(&member)).then_some(from)
    }
}

/// The members for which a block holds what an earlier release's connector or `file send` may have sent.
pub(in crate::history) fn senders_of_old_files(block: &Executed) -> impl Iterator<Item = MemberId> {
    block.body.batches.iter().filter(|it| it.may_be_of_old_files()).map(|it| it.client.member)
}

/// Which payments a reading marks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Side {
    /// Those that earlier releases have sent under a text.
    Messages,
    /// Those under bare hashes, and returns with no claims.
    Bare,
}

#[derive(Hash)]
enum Mark<'a> {
    /// Another way would send the instruction under this id.
    Alias(Subject, PaymentId),
    /// A payment whose text is not known.
    Like(Way, Subject, [AccountId; 2], Amount, Reference<'a>),
    /// A claim of this id, or for it, which the payment that follows takes away.
    Claim(PaymentId),
}

#[derive(Clone, Copy, Hash)]
enum Reference<'a> {
    Absent,
    Present,
    Text(&'a str),
}

impl Mark<'_> {
    fn key(&self) -> u64 {
        BuildHasherDefault::<DefaultHasher>::default().hash_one(self)
    }
}

/// The marks that a payment of this `way` leaves, and those that make it like one that another has left.
fn likenesses<'a>(it: &Unclaimed<'a>, way: Way, is_sought: bool) -> Vec<Mark<'a>> {
    let [Transfer { from, to, amount, reference }] = it.operation.transfers() else {
        return Vec::new();
    };
    let references = match (reference.as_deref(), is_sought) {
        (None, false) => &[Reference::Absent][..],
        (None, true) => &[Reference::Absent, Reference::Present],
        (Some(text), false) => &[Reference::Text(text), Reference::Present],
        (Some(text), true) => &[Reference::Text(text), Reference::Absent],
    };
    references
        .iter()
        .map(|with| Mark::Like(way, it.subject, [*from, *to], *amount, *with))
        .collect()
}

/// The marks of one member's blocks from `from` up to `next`, each with its last height.
struct Reading {
    from: Height,
    next: Height,
    marks: HashMap<u64, Height>,
    /// The marks below this height were too many to keep.
    dropped_below: Height,
    /// Whether it reached the newest block when it was last needed.
    was_current: bool,
}

impl Reading {
    fn starting_at(from: Height, dropped_below: Height) -> Self {
        Self { from, next: from, marks: HashMap::new(), dropped_below, was_current: false }
    }

    /// Begins again if it cannot cover the blocks from `first` on, or has many before them to read.
    fn aim_at(&mut self, first: Height, gaps: &[RangeInclusive<Height>]) {
        let first = first.max(self.dropped_below);
        let is_stuck = gaps.iter().any(|gap| *gap.end() >= self.next && *gap.start() < first);
        let is_stale = self.was_current && first.above(self.next) > SLACK_BLOCKS;
        if first < self.from && gaps.is_empty() {
            let from = Height(first.0.saturating_sub(SLACK_BLOCKS)).max(self.dropped_below);
            *self = Self::starting_at(from, self.dropped_below);
        } else if first < self.from || first > self.next && (is_stuck || is_stale) {
            *self = Self::starting_at(first, self.dropped_below);
        }
    }

    fn note(&mut self, side: Side, block: &Decoded, member: MemberId) {
        let header = &block.block.executed.header;
        for sent in block.recorded().filter(|it| it.client.member == member) {
            let marks = self.marks_of(side, &sent, header.rules);
            self.marks.extend(marks.iter().map(|it| (it.key(), header.height)));
        }
    }

    fn marks_of<'a>(
        &mut self,
        side: Side,
        sent: &Recorded<'a>,
        rules: RulesVersion,
    ) -> Vec<Mark<'a>> {
        let Some(it) = Unclaimed::of(sent.client, sent.request).filter(|it| !it.is_numbered) else {
            return Vec::new();
        };
        if it.is_claim() {
            let claimed = match side {
                Side::Messages => it.claim_of_text(),
                Side::Bare => Subject::claimed_for(it.operation),
            };
            return Vec::from_iter(claimed.map(Mark::Claim));
        }
        let mut take_claim = |id| self.marks.remove(&Mark::Claim(id).key()).is_some();
        let (mut marks, is_unnamed);
        if side == Side::Bare {
            let (has_claims, is_plain) = (take_claim(it.id), it.way == Way::Plain);
            let aliases = if is_plain && !has_claims { it.aliases() } else { Vec::new() };
            marks = Vec::from_iter(aliases.into_iter().map(|id| Mark::Alias(it.subject, id)));
            // The claims of a return may be those of its hash alone.
            let has_claimed_text = has_claims && it.subject == Subject::Payment;
            is_unnamed = is_plain && it.id.is_from_name() && !has_claimed_text;
        } else if it.way == Way::Plain {
            return Vec::new();
        } else {
            let has_claim = take_claim(it.id) | it.transaction_claim().is_some_and(take_claim);
            let hash = it.name().map(|name| Subject::bare_id(&name)).filter(|id| id.is_from_name());
            marks = Vec::from_iter(hash.map(|id| Mark::Alias(it.subject, id)));
            is_unnamed =
                it.operation.details().is_none() && (has_claim || it.needs_no_claim(rules));
        }
        if is_unnamed && !matches!(sent.outcome, Outcome::Refused(_)) {
            marks.extend(likenesses(&it, it.way, false));
        }
        marks
    }

    /// Drops the marks of its older blocks, until at most half are left.
    fn halve(&mut self) {
        let mut heights = Vec::from_iter(self.marks.values().copied());
        let middle = heights.len() / 2;
        self.dropped_below = heights.select_nth_unstable(middle).1.next();
        self.from = self.from.max(self.dropped_below);
        self.marks.retain(|_, height| *height >= self.dropped_below);
        self.marks.shrink_to_fit();
    }
}

/// The readings of one gateway. They are kept only in memory, and made when a request first needs them.
pub struct Readings {
    /// A recovery gives heights to other blocks.
    timeline: Option<TimelineId>,
    /// One that begins at the floor is kept apart, so that no request with a recent `since` waits for it.
    all: BTreeMap<(MemberId, Side, bool), Reading>,
    marks: usize,
    marks_max: usize,
    /// A block of rules 5, from which on the index has [`Key::OldFiles`].
    rules_5_at: Option<Height>,
}

impl Default for Readings {
    fn default() -> Self {
        Self::with_room_for(MARKS_MAX)
    }
}

impl Readings {
    /// With room for so many marks.
    pub fn with_room_for(marks_max: usize) -> Self {
        Self { timeline: None, all: BTreeMap::new(), marks: 0, marks_max, rules_5_at: None }
    }

    fn trim(&mut self) {
        while self.marks > self.marks_max
            && let Some(largest) = self.all.values_mut().max_by_key(|it| it.marks.len())
        {
            self.marks -= largest.marks.len();
            largest.halve();
            self.marks += largest.marks.len();
        }
    }
}

impl<D: Disk> HistoryReader<D> {
    /// Whether memory shows that no bare hash of this member's has a rival. It never waits for the disk.
    pub fn has_no_old_files(&self, member: MemberId, not_before: NotBefore) -> bool {
        let newest = self.newest();
        let quiet_from = self.shared.old_files.read().quiet_from(member, newest);
        quiet_from.is_some_and(|from| from <= self.first_to_read(self.height_before(not_before)))
    }

    /// Takes note that an earlier release's connector or `file send` is using this gateway.
    pub fn expect_old_files(&self, member: MemberId) {
        if !self.shared.old_files.read().expected.contains(&member) {
            self.shared.old_files.write().expected.insert(member);
        }
    }

    /// A height from `from` on, below which the member has no request of release 0.4.0's connector or `file send`.
    pub fn skip_to_old_files(&self, member: MemberId, from: Height, last: Height) -> Height {
        if from > last {
            return from;
        } else if self.shared.old_files.read().none_from(member, last) <= from {
            return last.next();
        } else if !self.header(from).is_ok_and(|it| it.rules >= RulesVersion::V5) {
            return from;
        }
        let (mut visit, key) = (self.visit(), Key::OldFiles(member));
        let from = visit.skip_up(key, from, last).min(last.next());
        // A page meets any error again.
        let found = visit.mentions(key, from);
        found.map_or(from, |(segment, heights)| {
            heights.first().copied().unwrap_or(segment.last.next()).min(last.next())
        })
    }

    /// A height up to which the instruction cannot lie, as far as memory shows.
    fn height_before(&self, NotBefore { since, time, .. }: NotBefore) -> Height {
        let catalog = self.shared.catalog.read();
        let by_time = match catalog.segment_at(time).map(|it| it.summary) {
            Some(segment) => catalog.held_below(segment.first),
            None => catalog.held_below(catalog.newest().next()),
        };
        since.max(by_time)
    }

    fn first_to_read(&self, since: Height) -> Height {
        let catalog = self.shared.catalog.read();
        let (first, extent) = (Height(*catalog.retained_with_ids().start()), catalog.extent());
        let is_small = extent.bytes <= WHOLE_BYTES_MAX && extent.missing_blocks == 0;
        if is_small { first } else { first.max(since.min(extent.newest).next()) }
    }

    /// Whether its sender has the text, and has claimed the id that a message would have.
    fn has_claimed_text(&self, it: &Unclaimed<'_>, since: Height) -> Result<bool, Unavailable> {
        // The claim is nearly always recent, so a gap must not hide it.
        let above_gaps = self.gaps().last().map_or(Height(0), |gap| gap.end().next());
        let claim = it.subject.claim(it.id);
        let page = self.find_payments(PaymentQuery {
            reader: it.member,
            name: PaymentName::Reference(claim.transfers()[0].reference.as_deref().unwrap_or("")),
            payer: Some(it.member),
            from: Place { height: self.first_to_read(since).max(above_gaps), index: 0 },
            with_notices: false,
        })?;
        let (of_hash, sent) = (it.aliases(), page.entries.iter().filter_map(|it| it.sent.as_ref()));
        Ok(sent.filter_map(|it| it.request.operation.payment_id()).any(|id| !of_hash.contains(&id)))
    }
}

impl<D: Disk> Finder<'_, D> {
    /// Searches for an instruction's rival, until its [cost](Self::cost) has reached `cost_max`.
    pub fn find_rival(
        &mut self,
        (history, readings): (&HistoryReader<D>, &mut Readings),
        it: &Unclaimed<'_>,
        not_before: NotBefore,
        cost_max: usize,
    ) -> Result<Rival, Unavailable> {
        self.count_steps(1);
        let is_rival = |found: Found<'_>| {
            let Found::Attempt(first) = found else { return None };
            let is_own_claim = Subject::claimed_for(first.operation) == Some(it.id);
            (it.subject.is_rival(first.operation) && !is_own_claim).then_some(())
        };
        for alias in it.aliases() {
            if self.find_use(history, (it.member, alias), not_before, is_rival)? {
                return Ok(Rival::Found);
            }
        }
        if it.is_numbered || !it.id.is_from_name() || it.name().is_some() {
            return Ok(Rival::None);
        }
        let like = |ways: &[Way]| {
            Vec::from_iter(
                ways.iter().flat_map(|way| likenesses(it, *way, true)).map(|it| it.key()),
            )
        };
        // An earlier release's rows under different ids are different payments.
        let (side, like) = match it.way {
            _ if self.is_bare_message(history, it, not_before)? => {
                (Side::Bare, like(&[Way::Plain]))
            }
            Way::Plain => (Side::Messages, like(&[Way::Stated, Way::Release04])),
            Way::Stated => (Side::Messages, like(&[Way::Release04])),
            Way::Release04 => (Side::Messages, Vec::new()),
        };
        let since = history.height_before(not_before);
        let has_read_header = Cell::new(false);
        let is_later = |height: &Height| {
            has_read_header.set(true);
            *height > since && !history.header(*height).is_ok_and(|it| it.time < not_before.time)
        };
        let judge = |reading: Option<&Reading>| {
            let Some(Reading { marks, dropped_below, .. }) = reading else { return Rival::Pending };
            if marks.contains_key(&Mark::Alias(it.subject, it.id).key())
                || like.iter().any(|key| marks.get(key).is_some_and(is_later))
            {
                Rival::Found
            } else if it.way == Way::Plain
                && dropped_below.previous() > since
                && *dropped_below > history.oldest()
            {
                // An earlier release's files name no later `since`, so this would stop all of them.
                Rival::TooMany
            } else {
                Rival::None
            }
        };
        let verdict = match self.read((history, readings), (it.member, side), since, cost_max) {
            // The floor has risen meanwhile.
            Err(Unavailable::Expired { .. }) => Ok(Rival::Pending),
            reading => reading.map(judge),
        };
        self.count_steps(SEARCH_STEPS * usize::from(has_read_header.get()));
        if verdict == Ok(Rival::None) || side == Side::Bare {
            return verdict;
        }
        self.count_steps(SEARCH_STEPS);
        if history.has_claimed_text(it, since)? { Ok(Rival::None) } else { verdict }
    }

    /// Whether an earlier release sends it under a text, and without details.
    fn is_bare_message(
        &mut self,
        history: &HistoryReader<D>,
        it: &Unclaimed<'_>,
        not_before: NotBefore,
    ) -> Result<bool, Unavailable> {
        if it.way == Way::Plain || it.operation.details().is_some() {
            return Ok(false);
        }
        let tip = history.shared.catalog.read().tip;
        if it.way == Way::Release04
            && it.needs_no_claim(tip.map_or(RulesVersion::V4, |it| it.next_rules))
        {
            return Ok(true);
        }
        let Some(claim) = it.transaction_claim() else { return Ok(false) };
        self.find_use(history, (it.member, claim), not_before, |_| Some(()))
    }

    /// Whether a request that `is_sought` has used this id. It passes over the blocks that no replica has, and the
    /// missing ones that are too old to matter.
    fn find_use(
        &mut self,
        history: &HistoryReader<D>,
        (payer, id): (MemberId, PaymentId),
        NotBefore { since, time, original }: NotBefore,
        is_sought: impl Fn(Found<'_>) -> Option<()>,
    ) -> Result<bool, Unavailable> {
        self.count_steps(1);
        let question =
            Question::Payment { payer, id, about: About::FirstUse, since: Height(u64::MAX) };
        let is_older = |height: Height| {
            height <= since
                || history.header(height.next()).is_ok_and(|it| it.time < time.max(original))
        };
        match self.look_up(question, is_sought) {
            Err(Unavailable::Missing(highest)) if is_older(highest) => Ok(false),
            found => found.map(|it| it.is_some()),
        }
    }

    /// Brings a reading up to date. `None` means that it has reached `cost_max` first.
    fn read<'r>(
        &mut self,
        (history, readings): (&HistoryReader<D>, &'r mut Readings),
        (member, side): (MemberId, Side),
        since: Height,
        cost_max: usize,
    ) -> Result<Option<&'r Reading>, Unavailable> {
        let tip = history.shared.catalog.read().tip;
        let timeline = tip.map(|it| TimelineId::of(it.cluster, it.term));
        if readings.timeline != timeline {
            *readings = Readings { timeline, ..Readings::with_room_for(readings.marks_max) };
        }
        let (first, newest) = (history.first_to_read(since), history.newest());
        let key = (member, side, first <= history.first_to_read(Height(0)));
        let reading = readings.all.entry(key).or_insert(Reading::starting_at(first, Height(0)));
        readings.marks -= reading.marks.len();
        reading.aim_at(first, &history.gaps());
        let rules_5_at = &mut readings.rules_5_at;
        let read = self.read_on(history, (reading, member, side), rules_5_at, newest, cost_max);
        reading.was_current = reading.next > newest;
        readings.marks += reading.marks.len();
        if side == Side::Messages && reading.was_current && reading.marks.is_empty() {
            let mut shared = history.shared.old_files.write();
            let known = shared.quiet.get(&member).filter(|it| it.end >= reading.from);
            let start = known.map_or(reading.from, |it| it.start.min(reading.from));
            shared.quiet.insert(member, start..reading.next);
        }
        readings.trim();
        read.map(|()| Some(&readings.all[&key]).filter(|it| it.was_current))
    }

    /// It reads at least one block, so that every turn makes progress.
    fn read_on(
        &mut self,
        history: &HistoryReader<D>,
        (reading, member, side): (&mut Reading, MemberId, Side),
        rules_5_at: &mut Option<Height>,
        newest: Height,
        cost_max: usize,
    ) -> Result<(), Unavailable> {
        let none_from = history.shared.old_files.read().none_from(member, newest);
        let none_from = Some(none_from).filter(|_| side == Side::Messages);
        loop {
            let from = reading.next.max(history.first_to_read(Height(0)));
            if none_from.is_some_and(|it| it <= from) {
                reading.next = from.max(newest.next());
                return Ok(());
            }
            let is_keyed = side == Side::Messages && rules_5_at.is_some_and(|it| it <= from);
            let key = if is_keyed { Key::OldFiles(member) } else { Key::Member(member) };
            reading.next = self.visit.skip_up(key, from, newest).min(newest.next()).max(from);
            if reading.next > newest {
                return Ok(());
            }
            // The ledger's table stands in for a lost block of rules 5, as it does for a request's own id.
            let lost = history.shared.catalog.read().lost.get(&reading.next.0).cloned();
            if let Some(lost) = lost.filter(|_| rules_5_at.is_some_and(|it| it < reading.next)) {
                reading.next = Height(*lost.end()).next();
                continue;
            }
            let (segment, heights) = self.visit.mentions(key, reading.next)?;
            let mut end = segment.last.min(newest).next();
            for height in heights.into_iter().take_while(|it| *it <= newest) {
                let block = self.visit.decoded_for(height, Some(&Interest::Feed(member)))?;
                self.count_steps(block.cost() + block.stored_bytes() / 128);
                reading.note(side, &block, member);
                let is_first_of_rules_5 = block.block.executed.header.rules >= RulesVersion::V5
                    && rules_5_at.is_none_or(|it| height < it);
                if is_first_of_rules_5 {
                    *rules_5_at = Some(height);
                }
                reading.next = height.next();
                if is_first_of_rules_5 || self.cost() >= cost_max {
                    end = reading.next;
                    break;
                }
            }
            reading.next = end;
            if self.cost() >= cost_max {
                return Ok(());
            }
        }
    }
}

//! When a [session](crate::Freshness::Session) read may be answered by one replica alone.
//!
//! The token is the highest height that the application has been told of, but it is told of some
//! things with no height: what its earlier runs were told, and every error, such as a conflict. Only a
//! linearizable read that began afterwards raises the token above those.
//!
//! Replicas also give checked tokens, which name a header. A session read presents the newest, so it fails
//! on a ledger that has lost that header. A recovery is announced by a new timeline, and voids the token.
//!
//! A replica's tokens are of one ledger for as long as it serves on one stream. When that ends, a higher token
//! may be of a fork. So the token of that moment is set aside, and the next session read presents it too.

use std::{
    collections::HashSet,
    sync::atomic::{AtomicU64, Ordering},
};

use kestrel_types::{Height, ReadToken, ReplicaId, TimelineId};
use parking_lot::Mutex;

/// Each costs the next session read a round trip. Beyond this, a new one takes the place of the last.
const SET_ASIDE_MAX: usize = 64;

/// The highest block that the application has been told of, and that no recovery is known to have lost.
#[derive(Default)]
pub struct Token(Mutex<Heights>);

#[derive(Default)]
struct Heights {
    highest: u64,
    /// The highest since the token was first doubted. A void token would hide it.
    since_doubt: Option<u64>,
    /// How many doubts have been settled.
    settled: u64,
    /// The latest timeline that the profile or a serving replica has named.
    timeline: TimelineId,
    /// Those that it knows to have ended. Their names do not say which is the later.
    ended: Vec<TimelineId>,
    /// The highest checked token of that timeline.
    checked: ReadToken,
    /// Whether a replica has refused `checked`. It is then kept, so that the fork stays visible.
    is_forked: bool,
    /// The replicas that serve on an open stream.
    serving: HashSet<ReplicaId>,
    /// Checked tokens that a higher one may not include.
    set_aside: Vec<ReadToken>,
    /// The last one that was past retention when it was presented, until the application has been told.
    unchecked: Option<ReadToken>,
}

/// Shows that a read began while the token was in doubt.
#[derive(Clone, Copy)]
pub(crate) struct Doubt(u64);

impl Token {
    pub(crate) fn get(&self) -> u64 {
        self.0.lock().highest
    }

    pub(crate) fn raise(&self, height: u64) {
        let heights = &mut *self.0.lock();
        heights.highest = heights.highest.max(height);
        heights.since_doubt = heights.since_doubt.map(|it| it.max(height));
    }

    /// What a session read presents.
    pub(crate) fn checked(&self) -> ReadToken {
        let Heights { highest, checked, is_forked, .. } = *self.0.lock();
        if is_forked || checked.height().0 >= highest { checked } else { ReadToken(highest) }
    }

    /// Takes a checked token that was given in `timeline`.
    pub(crate) fn raise_checked(&self, timeline: TimelineId, token: ReadToken) {
        let heights = &mut *self.0.lock();
        let is_higher = token.height() > heights.checked.height();
        if is_higher && timeline == heights.timeline && !heights.is_forked {
            heights.checked = token;
        }
    }

    /// Notes whether `replica` serves on an open stream.
    pub(crate) fn note_serving(&self, replica: ReplicaId, is_serving: bool) {
        let Heights { serving, set_aside, checked, .. } = &mut *self.0.lock();
        if is_serving {
            serving.insert(replica);
        } else if serving.remove(&replica) && checked.is_checked() && !set_aside.contains(checked) {
            set_aside.truncate(SET_ASIDE_MAX - 1);
            set_aside.push(*checked);
        }
    }

    /// Those that a higher token has replaced. The present one stays aside until that happens.
    pub(crate) fn replaced(&self) -> Vec<ReadToken> {
        let present = self.checked();
        self.0.lock().set_aside.iter().copied().filter(|it| *it != present).collect()
    }

    /// A replica has accepted these, which were [replaced](Self::replaced).
    pub(crate) fn confirm(&self, tokens: &[ReadToken]) {
        self.0.lock().set_aside.retain(|it| !tokens.contains(it));
    }

    /// No replica can check `token` any more, so the session goes on without it.
    pub(crate) fn note_unchecked(&self, token: ReadToken) {
        let heights = &mut *self.0.lock();
        heights.set_aside.retain(|it| *it != token);
        heights.unchecked = Some(token);
    }

    pub(crate) fn take_unchecked(&self) -> Option<ReadToken> {
        self.0.lock().unchecked.take()
    }

    pub(crate) fn timeline(&self) -> TimelineId {
        self.0.lock().timeline
    }

    pub(crate) fn has_ended(&self, timeline: TimelineId) -> bool {
        self.0.lock().ended.contains(&timeline)
    }

    /// Moves on to a new timeline, which has reached `height`. One that has ended and still serves is another
    /// ledger. The old token may be of lost blocks, so it is dropped, and `coverage` is told of that first.
    pub(crate) fn enter(&self, timeline: TimelineId, height: Height, coverage: &Coverage) {
        let heights = &mut *self.0.lock();
        if timeline != heights.timeline && !heights.ended.contains(&timeline) {
            coverage.miss();
            heights.ended.push(std::mem::replace(&mut heights.timeline, timeline));
            (heights.checked, heights.is_forked) = (ReadToken(0), false);
            heights.set_aside.clear();
            heights.highest = height.0;
            heights.since_doubt = heights.since_doubt.map(|_| height.0);
        }
    }

    /// A replica lacks the block of `token`, which is of `timeline`. False if a recovery explains that.
    pub(crate) fn note_fork(&self, timeline: TimelineId, token: ReadToken) -> bool {
        let heights = &mut *self.0.lock();
        if timeline == heights.timeline {
            (heights.checked, heights.is_forked) = (token, true);
        }
        timeline == heights.timeline
    }

    /// The cluster has refused the token, and a linearizable read is about to begin.
    pub(crate) fn doubt(&self) -> Doubt {
        let heights = &mut *self.0.lock();
        heights.since_doubt.get_or_insert(0);
        Doubt(heights.settled)
    }

    /// That read has found `height`, which covers all that was told before it and was kept.
    pub(crate) fn settle(&self, doubt: Doubt, height: u64) {
        let heights = &mut *self.0.lock();
        if let Some(since) = heights.since_doubt.take_if(|_| doubt.0 == heights.settled) {
            heights.highest = height.max(since);
            heights.settled += 1;
        }
    }
}

/// Counts what the application was told with no height, and how much of that the token covers.
pub(crate) struct Coverage {
    told: AtomicU64,
    covered: AtomicU64,
}

/// A read that has begun.
#[derive(Clone, Copy)]
pub(crate) struct ReadStart {
    /// What its request carries. Without one it is linearizable.
    pub(crate) token: Option<u64>,
    /// What its height will cover.
    covers: u64,
    /// Set if the cluster has just refused the session's token.
    pub(crate) doubt: Option<Doubt>,
}

impl Coverage {
    /// What earlier runs were told counts as one.
    pub(crate) fn new() -> Self {
        Self { told: AtomicU64::new(1), covered: AtomicU64::new(0) }
    }

    /// Notes that the application is about to be told something that has no height.
    pub(crate) fn miss(&self) {
        self.told.fetch_add(1, Ordering::SeqCst);
    }

    /// Whether a token that is read after this call covers all that the application was told.
    pub(crate) fn is_complete(&self) -> bool {
        self.told.load(Ordering::SeqCst) <= self.covered.load(Ordering::SeqCst)
    }

    pub(crate) fn begin(&self, token: Option<u64>) -> ReadStart {
        let covers = if token.is_none() { self.told.load(Ordering::SeqCst) } else { 0 };
        ReadStart { token, covers, doubt: None }
    }

    /// The token must already have been raised to the read's height.
    pub(crate) fn finish(&self, read: ReadStart) {
        self.covered.fetch_max(read.covers, Ordering::SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_that_is_lowered_covers_what_was_told_during_the_read() {
        let token = Token::default();
        token.raise(200);
        let first = token.doubt();
        token.raise(12);
        let second = token.doubt();
        token.settle(first, 10);
        assert_eq!(token.get(), 12);

        // A slow read knows nothing of what was told between one doubt and the next.
        token.raise(15);
        let third = token.doubt();
        token.settle(second, 12);
        assert_eq!(token.get(), 15);
        token.settle(third, 3);
        assert_eq!(token.get(), 3, "a second recovery");
    }

    #[test]
    fn a_fork_stays_visible_until_a_recovery_explains_it() {
        use kestrel_types::Header;
        let at = |height| ReadToken::of(&Header { height: Height(height), ..Header::default() });
        let (token, first, second) = (Token::default(), TimelineId::FIRST, TimelineId(5));
        token.raise_checked(first, at(10));
        assert!(token.note_fork(first, at(10)));
        token.raise(20);
        token.raise_checked(first, at(20));
        assert_eq!(token.checked(), at(10));

        let coverage = Coverage::new();
        coverage.finish(coverage.begin(None));
        token.enter(second, Height(7), &coverage);
        token.enter(first, Height(40), &coverage);
        assert!(!coverage.is_complete(), "the next read must find what the recovery kept");
        token.raise_checked(first, at(40));
        assert!(!token.note_fork(first, at(10)));
        assert_eq!((token.timeline(), token.checked()), (second, ReadToken(7)));
        token.raise_checked(second, at(30));
        assert_eq!(token.checked(), at(30));
    }

    #[test]
    fn a_token_that_is_replaced_across_streams_is_presented_until_it_is_accepted() {
        use kestrel_types::Header;
        let at = |height| ReadToken::of(&Header { height: Height(height), ..Header::default() });
        let token = Token::default();
        for (height, is_serving) in [(5, true), (10, true), (20, false), (30, false), (40, true)] {
            token.note_serving(ReplicaId(0), is_serving);
            token.raise_checked(TimelineId::FIRST, at(height));
        }
        assert_eq!(token.replaced(), [at(10)]);
        token.note_serving(ReplicaId(0), false);
        token.confirm(&token.replaced());
        token.raise_checked(TimelineId::FIRST, at(50));
        assert_eq!(token.replaced(), [at(40)]);
        token.enter(TimelineId(5), Height(7), &Coverage::new());
        assert_eq!(token.replaced(), []);
    }

    #[test]
    fn only_a_linearizable_read_that_began_later_covers_an_answer_without_a_height() {
        let coverage = Coverage::new();
        coverage.finish(coverage.begin(Some(5)));
        assert!(!coverage.is_complete());
        let early = coverage.begin(None);
        coverage.miss();
        coverage.finish(early);
        assert!(!coverage.is_complete());
        coverage.finish(coverage.begin(None));
        assert!(coverage.is_complete());
    }
}

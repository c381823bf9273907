//! A gateway's search of its history for the payment ids of a batch, before the batch is ordered.
//!
//! The memory of the index rules out most new ids at once, on the caller's thread. A batch with any
//! other id goes to the [`Prober`](super::Prober), which rules out nearly all the rest with one read each. What is
//! left goes to the [`Resolver`](super::Resolver), as does a batch with a return, whose payment must be read.
//!
//! An id is new only if this search and the ledger's table together cover every height. Its sender's `since` stands in
//! only for blocks that nobody can search: those past retention, and those that every replica has lost. Any other id is
//! marked as a repeat, so it gets its first outcome or is too old. So is an [unclaimed](Unclaimed) instruction that has a
//! [rival](Rival), which is a conflict.

use std::mem;

use kestrel_replica::{Event, NamedSince, Reply, Retry, Submission};
use kestrel_store::{
    Disk, HistoryReader,
    history::{About, Finder, Found, NotBefore, Question, Readings, Rival, Unavailable},
};
use kestrel_types::{
    Batch, Evidence, Height, MemberId, PaymentId, Subject, Suspicion, TimelineId, Timestamp,
    Unclaimed, codec,
};

use super::{
    ResolveWork,
    repeats::{compare, is_issue},
};
use crate::{ArchiveWork, Work};

/// A batch whose ids are being searched for.
pub struct IdSearch {
    submission: Submission,
    /// Its annex has the height through which the search will hold.
    pub(super) batch: Batch,
    /// The ids that must be searched for, each with its request's position. They rise unless they are being probed.
    doubtful: Vec<(u16, PaymentId)>,
    /// How many of those have been.
    searched: usize,
    /// The positions of the requests whose ids were found.
    found: Vec<u16>,
    /// The positions of the requests whose rivals are still to be sought, the next last.
    suspects: Vec<u16>,
    barrier: Barrier,
    /// The positions of the returns and notices whose payments may be past retention.
    expired: Vec<u16>,
    /// Whether a block that may have one of the ids is unreadable.
    has_failed: bool,
    /// Whether this replica lacks such a block.
    has_gap: bool,
}

/// This gateway may just have acknowledged a rival or a claim that the history has yet to append. So the search passes
/// through the history's queue once.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Barrier {
    Unneeded,
    Due,
    Passed,
}

/// The work that takes an admitted batch towards the log. Every batch must enter this way. A search that it
/// leaves for the resolver should pass the prober first.
#[inline]
pub fn submit<D: Disk>(history: &HistoryReader<D>, mut submission: Submission) -> Work {
    if !submission.has_ids {
        return Work::Replica(Event::Submit(submission));
    }
    let since = submission.since.unwrap_or_default();
    let plain = submission.plain_ids.take();
    let (member, not_before) = (submission.member(), not_before(&submission));
    match submission.suspicion {
        Some(Suspicion::OldFiles) => history.expect_old_files(member),
        Some(_) if history.has_no_old_files(member, not_before) => submission.suspicion = None,
        _ => {}
    }
    let screening =
        plain.map(|(member, ids)| history.screen_ids(member, ids.iter().copied(), since));
    // This is how nearly every search ends, and it needs no decoding. The floor is read last, as in `is_past_retention`.
    if let Some(clear) = screening.as_ref().filter(|it| it.doubtful.is_empty())
        && submission.suspicion.is_none()
        && since >= history.ids_gone_through()
    {
        return Work::Replica(Event::Submit(submission.absent_through(clear.absent_through)));
    }
    let mut batch: Batch = codec::decode(submission.bytes()).expect("this replica encoded it");
    let ids = Vec::from_iter(ids_of(&batch));
    let screening = screening.unwrap_or_else(|| {
        history.screen_ids(batch.client.member, ids.iter().map(|(_, id)| *id), since)
    });
    batch.annex.absent_through = screening.absent_through;
    let doubtful = screening.doubtful.iter().map(|nth| ids[*nth]).collect();
    let may_have_rival = |at: &u16| {
        Unclaimed::of(batch.client, &batch.requests[usize::from(*at)]).is_some_and(|it| {
            !it.is_claim() && (submission.suspicion.is_some() || it.subject != Subject::Payment)
        })
    };
    let suspects = ids.iter().rev().map(|(at, _)| *at).filter(may_have_rival).collect();
    let search = IdSearch {
        suspects,
        barrier: Barrier::Unneeded,
        submission,
        batch,
        doubtful,
        searched: 0,
        found: Vec::new(),
        expired: Vec::new(),
        has_failed: false,
        has_gap: false,
    };
    Box::new(search).pass_on(history)
}

fn not_before(submission: &Submission) -> NotBefore {
    let time = if let Some(NamedSince::Time(time)) = submission.named_since { time.0 } else { 0 };
    let since = submission.since.unwrap_or_default();
    NotBefore { since, time: Timestamp(time), original: Timestamp(0) }
}

fn ids_of(batch: &Batch) -> impl Iterator<Item = (u16, PaymentId)> {
    (0..).zip(&batch.requests).filter_map(|(at, it)| Some((at, it.operation.payment_id()?)))
}

impl IdSearch {
    pub(super) fn encoded_bytes(&self) -> usize {
        self.submission.size()
    }

    pub(super) fn member(&self) -> MemberId {
        self.batch.client.member
    }

    /// Its doubtful ids, which count as ruled out unless they are [doubted](Self::doubt) again.
    pub(super) fn take_doubtful(&mut self) -> Vec<(u16, PaymentId)> {
        mem::take(&mut self.doubtful)
    }

    pub(super) fn doubt(&mut self, at: u16, id: PaymentId) {
        self.doubtful.push((at, id));
    }

    /// Its sender's `since`, or `None` if its caller has gone, for whom nothing is read.
    pub(super) fn since_if_wanted(&self) -> Option<Height> {
        (!self.submission.is_abandoned()).then_some(self.submission.since.unwrap_or_default())
    }

    /// Finishes a search that needs no more of the disk, or leaves the rest to the resolver.
    pub(super) fn pass_on<D: Disk>(mut self: Box<Self>, history: &HistoryReader<D>) -> Work {
        self.doubtful.sort_unstable_by_key(|(at, _)| *at);
        let is_past_retention = self.is_past_retention(history);
        if self.is_done() && !(is_past_retention && self.named_time().is_some()) {
            self.conclude(history, is_past_retention)
        } else {
            Work::Resolve(ResolveWork::Ids(self))
        }
    }

    /// The floor must be read last, since it may have risen during the search.
    fn is_past_retention<D: Disk>(&self, history: &HistoryReader<D>) -> bool {
        self.submission.since.unwrap_or_default() < history.ids_gone_through()
    }

    fn named_time(&self) -> Option<Timestamp> {
        if let NamedSince::Time(time) = self.submission.named_since? { Some(time) } else { None }
    }

    /// Whether the resolver would have nothing to do.
    fn is_done(&self) -> bool {
        let mut operations = self.batch.requests.iter().map(|it| &it.operation);
        self.doubtful.is_empty()
            && self.suspects.is_empty()
            && operations.all(|it| it.earlier_payment().is_none())
            || self.is_abandoned()
    }

    pub(super) fn is_abandoned(&self) -> bool {
        self.submission.is_abandoned()
    }

    pub(super) fn has_failed(&self) -> bool {
        self.has_failed
    }

    /// Whether the resolver has rivals to seek before it ends the search.
    pub(super) fn has_suspects(&self) -> bool {
        !self.suspects.is_empty() && self.barrier != Barrier::Due
    }

    /// Seeks the rivals of the requests whose own ids are new, until the finder's cost has reached `cost_max`.
    pub(super) fn seek_rivals<D: Disk>(
        &mut self,
        finder: &mut Finder<'_, D>,
        (history, readings): (&HistoryReader<D>, &mut Readings),
        cost_max: usize,
    ) {
        let (not_before, Batch { client, requests, annex, .. }) =
            (not_before(&self.submission), &self.batch);
        self.found.sort_unstable();
        self.suspects.retain(|at| self.found.binary_search(at).is_err());
        while let Some(&at) = self.suspects.last() {
            let it = Unclaimed::of(*client, &requests[usize::from(at)]).expect("it is a suspect");
            // If a missing block has the payment that it names, it is not recorded anyway.
            let original = match (it.subject, annex.evidence(at.into()).and_then(|it| it.found())) {
                (Subject::Payment, _) => Timestamp(0),
                _ if self.expired.contains(&at) => Timestamp(0),
                (_, original) => original.map_or(Timestamp(u64::MAX), |it| it.date),
            };
            if self.barrier == Barrier::Unneeded
                && self.submission.suspicion.is_some()
                && (it.id.is_from_name() || !it.aliases().is_empty())
            {
                return self.barrier = Barrier::Due;
            }
            let not_before = NotBefore { original, ..not_before };
            match finder.find_rival((history, readings), &it, not_before, cost_max) {
                Ok(Rival::None) => {}
                Ok(Rival::Found) => {
                    self.found.push(at);
                    self.submission.barred.push(at);
                }
                Ok(Rival::TooMany) => self.found.push(at),
                Ok(Rival::Pending) => return,
                Err(_) => return self.has_failed = true,
            }
            self.suspects.pop();
            if finder.cost() >= cost_max {
                return;
            }
        }
    }

    /// Asks for a request's id if that is doubtful, and otherwise for any payment that the request names.
    pub(super) fn question(&self, at: u16) -> Option<Question> {
        if self.barrier == Barrier::Passed {
            return None;
        }
        let (payer, operation) = (self.member(), &self.batch.requests[usize::from(at)].operation);
        let Ok(nth) = self.doubtful.binary_search_by_key(&at, |(at, _)| *at) else {
            return operation.payment_id().and(Question::earlier_payment(payer, operation));
        };
        let about = if is_issue(payer, operation) { About::Issue } else { About::AnyUse };
        let (id, since) = (self.doubtful[nth].1, self.submission.since.unwrap_or_default());
        Some(Question::Payment { payer, id, about, since })
    }

    pub(super) fn on_answer(
        &mut self,
        at: u16,
        question: &Question,
        found: Result<Option<Found<'_>>, Unavailable>,
    ) -> Option<Question> {
        if !matches!(question, Question::Payment { about: About::AnyUse | About::Issue, .. }) {
            self.on_original(at, found);
            return None;
        }
        self.searched += 1;
        match found {
            Ok(Some(found)) => {
                self.on_repeat(at, found);
                return None;
            }
            Ok(None) => {}
            Err(Unavailable::Missing(_)) => self.has_gap = true,
            Err(_) => self.has_failed = true,
        }
        Question::earlier_payment(self.member(), &self.batch.requests[usize::from(at)].operation)
    }

    /// The first attempt is at hand, so its answer is kept for when the batch is final. One of an earlier timeline is
    /// looked up again then, since a recovery that this history has yet to learn of may have given it up.
    fn on_repeat(&mut self, at: u16, found: Found<'_>) {
        self.found.push(at);
        if let Found::Attempt(first) = found
            && let Some(header) = first.header
            && TimelineId::of(header.cluster, header.term) == self.batch.timeline
        {
            let sent = &self.batch.requests[usize::from(at)].operation;
            let answer = compare(sent, &first, Some(header.rules));
            self.submission.known.extend(answer.map(|answer| (at, answer)));
        }
    }

    /// This history may lag, so a payment that it lacks is not yet said to be absent. The resolver looks
    /// again once the batch is final.
    fn on_original(&mut self, at: u16, found: Result<Option<Found<'_>>, Unavailable>) {
        match found {
            Ok(Some(Found::Original(found))) => {
                self.batch.annex.originals.insert(at, Evidence::Found(found));
            }
            Err(Unavailable::Expired { .. }) => self.expired.push(at),
            Ok(_) | Err(_) => {}
        }
    }

    /// Ends the search, complete or not. A time became a height under a floor that may since have risen, so it is
    /// compared with the present one.
    pub(super) fn finish<D: Disk>(mut self, history: &HistoryReader<D>) -> Work {
        if self.barrier == Barrier::Due {
            self.barrier = Barrier::Passed;
            return Work::Archive(ArchiveWork::Search(Box::new(self)));
        }
        let mut is_past_retention = self.is_past_retention(history);
        if let Some(time) = self.named_time().filter(|_| is_past_retention) {
            match history.floor_date() {
                Ok(date) => is_past_retention = date >= time,
                Err(_) => self.has_failed = true,
            }
        }
        self.conclude(history, is_past_retention)
    }

    /// Sends the batch on with what was found, or turns it away if the search is incomplete.
    fn conclude<D: Disk>(self, history: &HistoryReader<D>, is_past_retention: bool) -> Work {
        let is_complete =
            self.searched == self.doubtful.len() && self.suspects.is_empty() && !self.has_failed;
        let Self { mut submission, mut batch, mut found, expired, has_gap, .. } = self;
        let has_forgotten = history.has_ledger_forgotten_ids();
        if !is_complete || has_gap && has_forgotten {
            let why =
                if submission.is_abandoned() { Retry::Abandoned } else { Retry::HistoryMissing };
            return Work::Reply(Reply::Retry(submission.call(), why));
        }
        if is_past_retention && (has_forgotten || submission.since.is_some()) {
            found = ids_of(&batch).map(|(at, _)| at).collect();
        } else if is_past_retention || has_gap {
            // The table must cover every height. Execution holds the batch back if it no longer does.
            batch.annex.absent_through = Height(0);
        }
        for at in expired {
            let sent = &batch.requests[usize::from(at)].operation;
            let presented = history.presented(batch.client.member, sent);
            batch.annex.originals.extend(presented.map(|it| (at, Evidence::Found(it))));
        }
        found.sort_unstable();
        batch.annex.repeats = found.into();
        submission.known.sort_unstable_by_key(|(at, _)| *at);
        Work::Replica(Event::Submit(submission.annexed(&batch)))
    }
}

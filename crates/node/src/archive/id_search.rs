//! A gateway's search of its history for the payment ids of a batch, before the batch is ordered.
//!
//! The memory of the index rules out most new ids at once, on the caller's thread. A batch with any
//! other id goes to the [`Prober`](super::Prober), which rules out nearly all the rest with one read each. What is
//! left goes to the [`Resolver`](super::Resolver), as does a batch with a return, whose payment must be read.
//!
//! An id is new only if this search and the ledger's table together cover every height above its `since`, or every
//! height if it has none. Any other is marked as a repeat, so it gets its first outcome or is too old.

use std::{cmp::Reverse, mem};

use kestrel_replica::{Event, Reply, Retry, Submission};
use kestrel_store::{
    Disk, HistoryReader,
    history::{Finder, Unavailable},
};
use kestrel_types::{Batch, Evidence, Height, MemberId, PaymentId, codec};

use super::ResolveWork;
use crate::Work;

/// A batch whose ids are being searched for.
pub struct IdSearch {
    submission: Submission,
    /// Its annex has the height through which the search will hold.
    pub(super) batch: Batch,
    /// The ids that are yet to be searched for, the last first, each with its request's position.
    doubtful: Vec<(u16, PaymentId)>,
    /// The positions of the requests whose ids were found.
    found: Vec<u16>,
    /// The positions of the returns whose payments are yet to be searched for, the last first.
    returns: Vec<u16>,
    /// Whether a block that may have one of the ids is unreadable.
    has_failed: bool,
    /// Whether this replica lacks such a block.
    has_gap: bool,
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
    let screening =
        plain.map(|(member, ids)| history.screen_ids(member, ids.iter().copied(), since));
    // This is how nearly every search ends, and it needs no decoding. The floor is read last, as in `finish`.
    if let Some(clear) = screening.as_ref().filter(|it| it.doubtful.is_empty())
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
    let doubtful = screening.doubtful.iter().rev().map(|nth| ids[*nth]).collect();
    let is_return =
        |at: &u16| batch.requests[usize::from(*at)].operation.earlier_payment().is_some();
    let returns = ids.iter().rev().map(|(at, _)| *at).filter(is_return).collect();
    let search = IdSearch {
        submission,
        batch,
        doubtful,
        returns,
        found: Vec::new(),
        has_failed: false,
        has_gap: false,
    };
    if search.is_done() {
        search.finish(history)
    } else {
        Work::Resolve(ResolveWork::Ids(Box::new(search)))
    }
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

    /// Finishes a search that has been probed, or leaves the rest to the resolver.
    pub(super) fn pass_on<D: Disk>(mut self: Box<Self>, history: &HistoryReader<D>) -> Work {
        self.doubtful.sort_unstable_by_key(|(at, _)| Reverse(*at));
        if self.is_done() { self.finish(history) } else { Work::Resolve(ResolveWork::Ids(self)) }
    }

    pub(super) fn is_done(&self) -> bool {
        self.doubtful.is_empty() && self.returns.is_empty()
            || self.has_failed
            || self.submission.is_abandoned()
    }

    /// Searches for one more id, or one more payment.
    pub(super) fn step<D: Disk>(&mut self, finder: &mut Finder<'_, D>) {
        let Some((at, id)) = self.doubtful.pop_if(|_| !self.submission.is_abandoned()) else {
            return self.find_original(finder);
        };
        let (member, since) = (self.batch.client.member, self.submission.since.unwrap_or_default());
        let is_used = if member == MemberId::OPERATOR
            && self.batch.requests[usize::from(at)].operation.is_issue()
        {
            finder.find_issue(id, since).map(|first| first.is_some())
        } else {
            finder.is_id_used(member, id, since)
        };
        match is_used {
            Ok(is_used) => self.found.extend(is_used.then_some(at)),
            // The sender has said that the id cannot be in that gap.
            Err(Unavailable::Missing(last)) if Some(last) <= self.submission.since => {}
            Err(Unavailable::Missing(_)) => self.has_gap = true,
            Err(Unavailable::Unfinished) => self.doubtful.push((at, id)),
            Err(_) => self.has_failed = true,
        }
    }

    /// This history may lag, so a payment that it lacks is not yet said to be absent. The resolver looks
    /// again once the batch is final.
    fn find_original<D: Disk>(&mut self, finder: &mut Finder<'_, D>) {
        if let Some(at) = self.returns.pop_if(|_| !self.submission.is_abandoned()) {
            let sent = &self.batch.requests[usize::from(at)].operation;
            match finder.find_earlier_payment(self.batch.client.member, sent) {
                Ok(Some(found)) => {
                    _ = self.batch.annex.originals.insert(at, Evidence::Found(found))
                }
                Err(Unavailable::Unfinished) => self.returns.push(at),
                Ok(None) | Err(_) => {}
            }
        }
    }

    /// Sends the batch on with what was found, or turns it away if the search is incomplete.
    pub(super) fn finish<D: Disk>(self, history: &HistoryReader<D>) -> Work {
        let Self { submission, mut batch, doubtful, mut found, has_failed, has_gap, .. } = self;
        let has_forgotten = history.has_ledger_forgotten_ids();
        if has_failed || has_gap && has_forgotten || !doubtful.is_empty() {
            let why =
                if submission.is_abandoned() { Retry::Abandoned } else { Retry::HistoryMissing };
            return Work::Reply(Reply::Retry(submission.call(), why));
        }
        // The floor is read last, since it may have risen during the search.
        let is_past_retention = submission.since.unwrap_or_default() < history.ids_gone_through();
        if is_past_retention && (has_forgotten || submission.since.is_some()) {
            found = ids_of(&batch).map(|(at, _)| at).collect();
        } else if is_past_retention || has_gap {
            // The table must cover every height. Execution holds the batch back if it no longer does.
            batch.annex.absent_through = Height(0);
        }
        batch.annex.repeats = found.into();
        Work::Replica(Event::Submit(submission.annexed(&batch)))
    }
}

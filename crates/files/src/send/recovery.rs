//! A recovery may lose a refusal. Were the instruction then sent again, it could settle beside its replacement.
//!
//! A sender keeps no state, so it cannot name the timeline of an earlier attempt. But no attempt is made before the
//! ledger's date has reached the earliest time that its instruction's date can mean.
//! See `journal/decisions/instructions-from-before-a-recovery.md`.

use std::{collections::HashSet, sync::Arc};

use futures_util::{TryStreamExt, future::try_join_all};
use jiff::{SignedDuration, Timestamp};
use kestrel_client::{Client, Error, Freshness};
use kestrel_types::{Header, Height, MemberId, Operation, PaymentId, Term, TimelineId};
use tokio::sync::{Mutex, OnceCell};

use super::{Run, age, enquire::Lookup, floor::first_retained};
use crate::lookup::Need;

/// A block that keeps the date of an earlier one is at most so much later. No recovery is so quick.
const INHERITED_MAX: SignedDuration = SignedDuration::from_millis(10);

/// What the beginning of a timeline may have lost.
struct Recovery {
    /// When the ledger went on.
    began: Timestamp,
    /// The offers to the member that were open then or are newer, by their payers and ids. They are listed once, so that
    /// the acceptance of any later offer needs no read.
    offers: OnceCell<HashSet<(MemberId, PaymentId)>>,
}

/// The recovery that began a timeline, unless that is past retention.
#[derive(Default)]
pub(super) struct LastRecovery(Mutex<Option<(TimelineId, Option<Arc<Recovery>>)>>);

impl LastRecovery {
    async fn of(
        &self,
        client: &Client,
        timeline: TimelineId,
    ) -> Result<Option<Arc<Recovery>>, Error> {
        let mut known = self.0.lock().await;
        if let Some((_, recovery)) = known.as_ref().filter(|(of, _)| *of == timeline) {
            return Ok(recovery.clone());
        }
        let began = Box::pin(beginning(client, timeline)).await?;
        let recovery = began.map(|began| Arc::new(Recovery { began, offers: OnceCell::new() }));
        Ok(known.insert((timeline, recovery)).1.clone())
    }
}

/// The first date that the timeline has of its own. Its first blocks may keep that of the last block which it inherits.
async fn beginning(client: &Client, timeline: TimelineId) -> Result<Option<Timestamp>, Error> {
    let is_within =
        |it: &Header| it.term > Term(0) && TimelineId::of(it.cluster, it.term) == timeline;
    let (first, (newest, _)) = (first_retained(client).await?, client.header(None).await?);
    if is_within(&first) {
        return Ok((first.height == Height(1)).then(|| age::time(first.time)));
    } else if !is_within(&newest) {
        return Err(Error::Recovered);
    }
    let (kept, _) = bisect(client, first, newest, is_within).await?;
    let is_later = |it: &Header| age::time(it.time) > age::time(kept.time) + INHERITED_MAX;
    if !is_later(&newest) {
        return Err(Error::Recovered);
    }
    Ok(Some(age::time(bisect(client, kept, newest, is_later).await?.1.time)))
}

/// The last header that is not so, and the first that is.
async fn bisect(
    client: &Client,
    mut low: Header,
    mut high: Header,
    is_so: impl Fn(&Header) -> bool,
) -> Result<(Header, Header), Error> {
    let mut below = low.height;
    while below.next() < high.height {
        let middle = Height(below.0.midpoint(high.height.0));
        match client.header(Some(middle)).await {
            Ok((header, _)) if is_so(&header) => high = header,
            Ok((header, _)) => (low, below) = (header, middle),
            Err(Error::TooOld) => below = middle,
            Err(error) => return Err(error),
        }
    }
    Ok((low, high))
}

impl Run<'_> {
    /// The rows that are not recorded, if the file may have been sent before a recovery that its sender has not named.
    pub(super) async fn unreconciled_rows(&self) -> Result<Vec<usize>, Error> {
        let (file, timeline) = (self.file, self.timeline);
        if timeline == TimelineId::FIRST || file.after_recovery == Some(timeline) {
            return Ok(Vec::new());
        }
        let Some(recovery) = self.common.recovery.of(self.client, timeline).await? else {
            return Ok(Vec::new());
        };
        if file.items[0].action.money().is_none() {
            return self.unreconciled_acceptances(&recovery).await;
        } else if file.created > Some(recovery.began) {
            return Ok(Vec::new());
        }
        Lookup::new(self.client, self.common).catch_up().await?;
        // An offer whose time is up is only refused again.
        let rows = || (0..file.items.len()).filter(|at| !self.is_late(*at));
        let recorded = self.find_many(self.ids_of(rows()), true).await?;
        Ok(rows().filter(|at| !recorded.contains_key(at)).collect())
    }

    /// Those of offers that are open since before the recovery, which may have lost their ends.
    async fn unreconciled_acceptances(&self, recovery: &Recovery) -> Result<Vec<usize>, Error> {
        if !self.operations.iter().any(|it| matches!(it, Operation::Accept { .. })) {
            return Ok(Vec::new());
        }
        let list = async || {
            let pages = self.client.offers(self.client.identity().member, Freshness::Session);
            let open: Vec<_> = pages.map_ok(|page| page.items).try_concat().await?;
            Ok::<_, Error>(open.into_iter().map(|it| (it.payer, it.id)).collect())
        };
        let (suspects, began) = (recovery.offers.get_or_try_init(list).await?, recovery.began);
        let lookup = Lookup::new(self.client, self.common);
        let check = async |(at, operation): (usize, &Operation)| {
            let Operation::Accept { payer, id } = *operation else { return Ok(None) };
            if !suspects.contains(&(payer, id)) {
                return Ok(None);
            }
            match lookup.find(id, Some(payer), Need::End).await {
                Ok(offer) => {
                    let is_older = offer.made.is_some_and(|(.., time)| age::time(time) < began);
                    Ok((offer.is_open() && is_older).then_some(at))
                }
                Err(Error::NotFound(_) | Error::TooOld) => Ok(None),
                Err(error) => Err(error),
            }
        };
        let rows = try_join_all(self.operations.iter().enumerate().map(&check)).await?;
        Ok(rows.into_iter().flatten().collect())
    }
}

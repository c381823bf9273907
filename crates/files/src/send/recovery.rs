//! A recovery may lose a refusal. Were the instruction then sent again, it could settle beside its replacement.
//!
//! A sender keeps no state, so it cannot name the timeline of an earlier attempt. But no file is sent before the
//! ledger's date has reached the earliest time that its date can mean.
//! See `journal/decisions/instructions-from-before-a-recovery.md`.

use std::{collections::HashSet, sync::Arc};

use futures_util::{TryStreamExt, future::try_join_all};
use jiff::{SignedDuration, Timestamp};
use kestrel_client::{Client, Error, Freshness};
use kestrel_types::{
    FILE_CLIENT, Header, Height, MemberId, Operation, PaymentId, ReadToken, Term, TimelineId,
};
use tokio::sync::{Mutex, OnceCell};

use super::{Doubt, Run, age, bind::Bar, claim, enquire::Lookup, floor::first_retained};
use crate::{PaymentFile, lookup::Need, read::JSON_MARGIN};

/// A block that keeps the date of an earlier one is at most so much later. No recovery is so quick.
const INHERITED_MAX: SignedDuration = SignedDuration::from_millis(10);

/// A date that is a day or more behind the clocks is in doubt. It runs on, and jumps once the operator has confirmed theirs.
const DOUBTED_FROM: SignedDuration = SignedDuration::from_hours(23);

/// A clock that is less far ahead of the ledger's cannot have dated an instruction across a recovery.
const SKEW_MAX: SignedDuration = SignedDuration::from_secs(1);

impl PaymentFile {
    /// The time that JSON states.
    pub(super) fn instructed(&self) -> Option<Timestamp> {
        self.created.filter(|_| self.is_json())?.checked_add(JSON_MARGIN).ok()
    }
}

/// What the beginning of a timeline may have lost.
struct Recovery {
    /// When the ledger went on, or later if that is past retention.
    began: Timestamp,
    /// In that case, the date of the floor. What is older is left to the checks of retention.
    floor: Option<Timestamp>,
    /// The offers to the member that were open then or are newer, by their payers and ids. They are listed once, so that
    /// the acceptance of any later offer needs no read.
    offers: OnceCell<HashSet<(MemberId, PaymentId)>>,
}

/// The recovery that began a timeline.
#[derive(Default)]
pub(super) struct LastRecovery(Mutex<Option<(TimelineId, Arc<Recovery>)>>);

impl LastRecovery {
    async fn of(&self, client: &Client, timeline: TimelineId) -> Result<Arc<Recovery>, Error> {
        let mut known = self.0.lock().await;
        if let Some((_, recovery)) = known.as_ref().filter(|(of, _)| *of == timeline) {
            return Ok(recovery.clone());
        }
        let first = first_retained(client).await?;
        let began = Box::pin(beginning(client, timeline, first)).await?;
        let is_forgotten = first.height > Height(1) && is_within(timeline, &first);
        let floor = is_forgotten.then(|| age::time(first.time));
        let recovery = Arc::new(Recovery { began, floor, offers: OnceCell::new() });
        Ok(known.insert((timeline, recovery)).1.clone())
    }
}

fn is_within(timeline: TimelineId, header: &Header) -> bool {
    header.term > Term(0) && TimelineId::of(header.cluster, header.term) == timeline
}

/// The first date that the timeline has from the clocks. Its first blocks may keep that of the last block which it
/// inherits, and after a long outage further ones count on from there.
async fn beginning(
    client: &Client,
    timeline: TimelineId,
    first: Header,
) -> Result<Timestamp, Error> {
    let is_within = |it: &Header| is_within(timeline, it);
    let newest = newest_dated(client, timeline).await?;
    let date = |it: &Header| age::time(it.time);
    if !is_within(&newest) {
        return Err(Error::Recovered);
    }
    // The first retained block may be one of those that keep a date.
    let kept =
        if is_within(&first) { first } else { bisect(client, first, newest, is_within).await?.0 };
    let is_later = |it: &Header| date(it) > date(&kept) + INHERITED_MAX;
    if !is_later(&newest) {
        return Err(Error::Recovered);
    }
    let (_, own) = bisect(client, kept, newest, is_later).await?;
    let is_next_day = |it: &Header| date(it) > date(&own) + DOUBTED_FROM;
    if is_next_day(&newest) {
        let (before, after) = bisect(client, own, newest, is_next_day).await?;
        if date(&after) > date(&before) + DOUBTED_FROM {
            return Ok(date(&after));
        }
    }
    Ok(date(&own))
}

/// The newest header, once its date is not in doubt. No claim is taken until then.
async fn newest_dated(client: &Client, timeline: TimelineId) -> Result<Header, Error> {
    let (newest, _) = client.header(None).await?;
    if Timestamp::now() < age::time(newest.time) + DOUBTED_FROM {
        return Ok(newest);
    }
    let (id, claim) = claim::of_known_date(newest.height);
    _ = client.pay_from(FILE_CLIENT, timeline, ReadToken::of_parent(&newest), id, claim).await?;
    Ok(client.header(None).await?.0)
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
        let recovery = self.common.recovery.of(self.client, timeline).await?;
        if file.items[0].action.money().is_none() {
            return self.unreconciled_acceptances(&recovery).await;
        } else if recovery.floor.is_some() && file.created <= recovery.floor
            || file.created > Some(recovery.began)
            || file.instructed() > Some(recovery.began) && !self.is_dated_ahead().await?
        {
            return Ok(Vec::new());
        }
        Lookup::new(self.client, self.common).catch_up().await?;
        // An offer whose time is up is only refused again.
        let rows = || (0..file.items.len()).filter(|at| !self.is_late(*at));
        let recorded = self.find_many(self.ids_of(rows()), true).await?;
        Ok(rows().filter(|at| !recorded.contains_key(at)).collect())
    }

    /// Why such a row is held back. Only the retained history can show that it is unpaid.
    pub(super) fn bar_of_unreconciled(&self) -> Bar {
        let floor = self.common.floors.known(self.timeline).map(|it| it.retained_from);
        match self.file.instructed().is_some() && self.file.created <= floor {
            true => Bar::TooOld,
            false => Bar::Doubt(Doubt::Recovered(self.timeline)),
        }
    }

    /// Whether the ledger has yet to reach the time that JSON states, which shows that its sender's clock is fast.
    /// Otherwise it is taken at its word, or every hub would be refused for a minute.
    async fn is_dated_ahead(&self) -> Result<bool, Error> {
        Lookup::new(self.client, self.common).catch_up().await?;
        let now = age::time_of(self.client, None).await?;
        Ok(self.file.instructed() > Some(now + SKEW_MAX))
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
        let (suspects, began) = (recovery.offers.get_or_try_init(&list).await?, recovery.began);
        let lookup = Lookup::new(self.client, self.common);
        let check = async |(at, operation): (usize, &Operation)| {
            let Operation::Accept { payer, id } = *operation else { return Ok(None) };
            if !suspects.contains(&(payer, id)) {
                return Ok(None);
            }
            match lookup.find(id, Some(payer), Need::End).await {
                Ok(offer) => {
                    let is_newer = offer.made.is_some_and(|(.., time)| age::time(time) >= began);
                    Ok((offer.is_open() && !is_newer).then_some(at))
                }
                // It was made below the floor, which a restore may have put there.
                Err(Error::NotFound(_) | Error::TooOld) => {
                    Ok(list().await?.contains(&(payer, id)).then_some(at))
                }
                Err(error) => Err(error),
            }
        };
        let rows = try_join_all(self.operations.iter().enumerate().map(&check)).await?;
        Ok(rows.into_iter().flatten().collect())
    }
}

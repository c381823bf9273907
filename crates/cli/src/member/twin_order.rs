//! Two proposals of one change, of which only one may take effect.
//!
//! An order that changes settings is numbered from the first height after its proposal. So the file, as its approvers
//! sign it, says from where on an equal change makes it needless. The number 1 says nothing, since older releases
//! and other programs count from there. Such an order is dated by its expiry, as if it had the default lifetime.

use std::time::Duration;

use anyhow::Result;
use kestrel_client::{Client, Cursor, Error, Freshness};
use kestrel_types::{
    Admin, Expiry, Height, MemberId, ORDER_CLIENTS, Operation, Outcome, Place, Request, Seq,
};

use super::{proposal::VALID_HOURS_DEFAULT, session::Session};
use crate::output::note;

/// Whether a later command may take it back, so that a second copy could put it in force again.
fn is_setting(operation: &Operation) -> bool {
    matches!(operation, Operation::Admin(admin) if matches!(
        **admin,
        Admin::SetOverdraft { .. }
            | Admin::SetDebitCap { .. }
            | Admin::SetPolicy { .. }
            | Admin::SetLimits { .. }
            | Admin::SetOfferLimit { .. }
            | Admin::SetFrozen { .. }
            | Admin::SetBlocked { .. }
            | Admin::ConfirmDate { .. }
    ))
}

/// The number of the first of these commands, in an order that is proposed now.
pub(super) async fn first_number(session: &Session, commands: &[Operation]) -> Result<Seq> {
    if !commands.iter().all(is_setting) {
        return Ok(Seq(1));
    }
    Ok(Seq(session.wait("the height", present_height(&session.client)).await?.next().0))
}

/// Where the last of this order's commands took effect, if all have under other client numbers since it was proposed.
pub(super) async fn place(
    session: &Session,
    client: u64,
    order: &[Request],
    expires: Expiry,
) -> Result<Option<Place>, Error> {
    if !order.iter().all(|it| is_setting(&it.operation)) {
        return Ok(None);
    }
    session.wait("the operator's feed", find(&session.client, client, order, expires)).await
}

/// Why an order is not sent whose change took effect at this place.
pub(super) fn refusal(order: &[Request], Place { height, index }: Place) -> String {
    let (when, how) = match stated_height(order) {
        Some(_) => ("after this order was proposed".into(), ""),
        None => (
            format!("less than {VALID_HOURS_DEFAULT} hours before this order expires"),
            " with this release, whose orders say when they were proposed",
        ),
    };
    format!(
        "the same change took effect at {height}:{index}, {when}. To make it once more, propose it again{how}"
    )
}

/// The first height after the order's proposal, if the order gives it.
fn stated_height(order: &[Request]) -> Option<Height> {
    (order[0].seq != Seq(1)).then_some(Height(order[0].seq.0))
}

/// The first retained height within the default lifetime before `expires`, or else the one after `end`.
///
/// The search widens backwards from `end`, so that it does not depend on much older blocks, which may be lost.
async fn presumed_height(operator: &Client, expires: Expiry, end: Height) -> Result<Height, Error> {
    let lifetime = Duration::from_hours(VALID_HOURS_DEFAULT.into());
    let proposed = Duration::from_secs(expires.0).saturating_sub(lifetime);
    let is_later = async |height| match operator.header(Some(Height(height))).await {
        Ok((header, _)) => Ok(Duration::from_micros(header.time.0) >= proposed),
        Err(Error::TooOld) => Ok(false),
        Err(error) => Err(error),
    };
    let (mut first, mut step, mut is_widening) = (end.next().0, 1, true);
    while step > 0 {
        if step < first && is_later(first - step).await? {
            first -= step;
        } else {
            is_widening = false;
        }
        step = if is_widening { step * 2 } else { step / 2 };
    }
    Ok(Height(first))
}

async fn present_height(operator: &Client) -> Result<Height, Error> {
    Ok(operator.member(MemberId::OPERATOR, Freshness::Linearizable).await?.height)
}

async fn find(
    operator: &Client,
    client: u64,
    order: &[Request],
    expires: Expiry,
) -> Result<Option<Place>, Error> {
    let end = present_height(operator).await?;
    let height = match stated_height(order) {
        Some(height) => height,
        None => presumed_height(operator, expires, end).await?,
    };
    // A cursor at the start of a block has only its timeline's tag as its index.
    let now = operator.feed_from_now().await?.cursor();
    let mut feed = operator.feed(Cursor { height, ..now });
    let mut twins: Vec<Option<(Place, Seq)>> = vec![None; order.len()];
    while feed.cursor().height <= end {
        let entries = match feed.next().await {
            Err(Error::TooOld) => {
                let retained = operator.feed_from_earliest().await?;
                if retained.cursor().height <= feed.cursor().height {
                    return Err(Error::TooOld);
                }
                note(
                    "the order is older than the retained history, and is compared only with that",
                );
                feed = retained;
                continue;
            }
            entries => entries?,
        };
        for entry in entries {
            let Some(sent) = entry.sent else { continue };
            if sent.client == client || sent.outcome != Outcome::Settled {
                continue;
            }
            let Request { seq, operation } = &sent.request;
            for (own, twin) in order.iter().zip(&mut twins) {
                if own.operation == *operation {
                    *twin = Some((entry.place, *seq));
                } else if ORDER_CLIENTS.contains(&sent.client)
                    && are_of_one_setting(&own.operation, operation)
                {
                    // A contrary order that was proposed between the two shows that both were meant.
                    twin.take_if(|(_, first)| *first < *seq && *seq < own.seq);
                }
            }
        }
    }
    let places: Option<Vec<_>> = twins.into_iter().map(|it| Some(it?.0)).collect();
    Ok(places.and_then(|it| it.into_iter().max()))
}

/// Whether both set the same thing for the same account.
fn are_of_one_setting(one: &Operation, other: &Operation) -> bool {
    let setting = |it: &Operation| match it {
        Operation::Admin(admin) => Some((std::mem::discriminant(&**admin), admin.account()?)),
        _ => None,
    };
    setting(one).is_some() && setting(one) == setting(other)
}

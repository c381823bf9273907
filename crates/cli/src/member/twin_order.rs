//! Two proposals of one change, of which only one may take effect.
//!
//! An order that changes settings is numbered from the first height after its proposal. So the file, as its approvers
//! sign it, says from where on an equal change makes it needless. The number 1 says nothing, since older releases
//! and other programs count from there.

use anyhow::Result;
use kestrel_client::{Client, Cursor, Error, Freshness};
use kestrel_types::{
    Admin, Height, MemberId, ORDER_CLIENTS, Operation, Outcome, Place, Request, Seq,
};

use super::session::Session;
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
) -> Result<Option<Place>, Error> {
    if order[0].seq == Seq(1) || !order.iter().all(|it| is_setting(&it.operation)) {
        return Ok(None);
    }
    session.wait("the operator's feed", find(&session.client, client, order)).await
}

async fn present_height(operator: &Client) -> Result<Height, Error> {
    Ok(operator.member(MemberId::OPERATOR, Freshness::Linearizable).await?.height)
}

async fn find(operator: &Client, client: u64, order: &[Request]) -> Result<Option<Place>, Error> {
    let end = present_height(operator).await?;
    // A cursor at the start of a block has only its timeline's tag as its index.
    let now = operator.feed_from_now().await?.cursor();
    let mut feed = operator.feed(Cursor { height: Height(order[0].seq.0), ..now });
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

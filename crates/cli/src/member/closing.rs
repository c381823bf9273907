//! What the operator must know about a close before the central bank pays, and which positions hold a close up.
//!
//! This is only advice, so a failure to read it changes no exit code.

use std::{collections::BTreeSet, pin::pin};

use anyhow::Result;
use futures_util::TryStreamExt;
use kestrel_client::{Freshness, Position};
use kestrel_types::{BusinessDate, MemberId, SettlementModel};

use super::session::Session;
use crate::output::note;

/// Names each currency whose net debits nobody must pay, because it has no model.
pub(super) async fn name_currencies_without_a_model(session: &Session) {
    let positions = positions(session).await.unwrap_or_default().into_iter().map(|(_, it)| it);
    let open = positions.filter(|it| it.settlement_model.is_none() && it.net_debit.0 != 0);
    for currency in BTreeSet::from_iter(open.map(|it| it.currency)) {
        note(format_args!(
            "note: {currency} has no settlement model, and its payees can withdraw what they were paid. Have nothing \
             paid at the central bank before `kestrel day model {currency} net` has settled"
        ));
    }
}

/// Names the positions for which the close of `date` may have been refused.
pub(super) async fn name_obstacles(session: &Session, date: BusinessDate) -> Result<()> {
    let operator = &session.client;
    let open = operator.day_statement(MemberId::OPERATOR, None, Freshness::Linearizable);
    let last = session.wait("the open day", open).await?.day.previous_date;
    if last >= Some(date) {
        return Ok(());
    }
    for (member, position) in positions(session).await? {
        let Position { currency, held, cap, settlement_model: model, carries_over, .. } = position;
        if model == Some(SettlementModel::Prefunded) {
            continue;
        }
        let statement = operator.day_statement(member, None, Freshness::Session);
        let statement = session.wait("a member's statement", statement).await?;
        let Some(day) = statement.positions.iter().find(|it| it.currency == currency) else {
            continue;
        };
        let (due, is_net) = (day.opening.net_debit, model.is_some());
        if let Some(last) =
            last.filter(|_| is_net && due.0 != 0 && day.settled.0 == 0 && !carries_over)
        {
            note(format_args!(
                "note: no payment is recorded for member {member}'s net debit of {due} in {currency}. Run `kestrel day \
                 settle {last} --member {member} --currency {currency}` with --paid, --received or --carry-over"
            ));
        } else if !is_net && day.settled.0 != 0 {
            note(format_args!(
                "note: member {member} has a settlement in {currency}, which has no model. Follow \"A currency with \
                 no model\" in docs/clearing.md: choosing net alone leaves the settled credits to be withdrawn"
            ));
        }
        if let Some(cap) = cap.filter(|cap| is_net && held > *cap) {
            note(format_args!(
                "note: member {member} has reserved {held} in {currency} under a cap of {cap}. Raise the cap, release \
                 its holds, or wait until its offers have ended"
            ));
        }
    }
    Ok(())
}

async fn positions(session: &Session) -> Result<Vec<(MemberId, Position)>> {
    let (mut pages, mut all) = (pin!(session.client.members(Freshness::Session)), Vec::new());
    while let Some(page) = session.wait("the members", pages.try_next()).await? {
        for member in page.items {
            all.extend(member.positions.iter().map(|it| (member.id, *it)));
        }
    }
    Ok(all)
}

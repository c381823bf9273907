//! Orders that change a setting. A later command may take such a change back, so a second copy could put it in
//! force again. Equal proposals therefore get equal numbers, and the ledger takes them for one request.

use std::pin::pin;

use futures_util::TryStreamExt;
use kestrel_client::{Client, Error, Freshness, Position};
use kestrel_types::{
    AccountStatus, Admin, Currency, DirectoryEntry, MemberId, ORDER_CLIENTS, Operation, Request,
    Seq, codec,
};

/// Of the client numbers that an order's commands hash to, so many are tried.
const CLIENTS_MAX: u32 = 256;

fn setting(operation: &Operation) -> Option<&Admin> {
    let Operation::Admin(admin) = operation else { return None };
    matches!(
        **admin,
        Admin::SetOverdraft { .. }
            | Admin::SetDebitCap { .. }
            | Admin::SetPolicy { .. }
            | Admin::SetLimits { .. }
            | Admin::SetOfferLimit { .. }
            | Admin::SetBic { .. }
            | Admin::SetPresence { .. }
            | Admin::SetFrozen { .. }
            | Admin::SetBlocked { .. }
            | Admin::SetSettlementModel { .. }
            | Admin::ConfirmDate { .. }
    )
    .then_some(admin)
}

/// The client and the first number of an order, if all its commands are settings. A client that was retired,
/// as a withdrawn order's is, or that has used up its numbers, is passed over.
pub(super) async fn shared_numbers(
    operator: &Client,
    commands: &[Operation],
) -> Result<Option<(u64, Seq)>, Error> {
    if commands.iter().any(|it| setting(it).is_none()) {
        return Ok(None);
    }
    for attempt in 0..CLIENTS_MAX {
        let hash = blake3::derive_key("kestrel order v1", &codec::encode(&(attempt, commands)));
        let span = ORDER_CLIENTS.end - ORDER_CLIENTS.start;
        let client = ORDER_CLIENTS.start + u64::from_le_bytes(hash.as_chunks().0[0]) % span;
        match operator.next_seq(client).await {
            Ok(seq) if seq.0 < ORDER_CLIENTS.end => return Ok(Some((client, seq))),
            Ok(_) | Err(Error::Retired | Error::Invalid(_)) => {}
            Err(error) => return Err(error),
        }
    }
    Err(Error::Invalid("every client number for this change is used up: add --again".into()))
}

/// Whether a setting among these requests now has another value.
pub(super) async fn has_changed(operator: &Client, order: &[Request]) -> Result<bool, Error> {
    let account =
        async |id| Ok::<_, Error>(operator.balance(id, Freshness::Linearizable).await?.value);
    let member =
        async |id| Ok::<_, Error>(operator.member(id, Freshness::Linearizable).await?.value);
    for admin in order.iter().filter_map(|it| setting(&it.operation)) {
        let is_in_force = match *admin {
            Admin::SetOverdraft { account: id, limit } => account(id).await?.overdraft == limit,
            Admin::SetFrozen { account: id, frozen } => {
                account(id).await?.status == AccountStatus::blocking(frozen, frozen)
            }
            Admin::SetBlocked { account: id, debits, credits } => {
                account(id).await?.status == AccountStatus::blocking(debits, credits)
            }
            Admin::SetDebitCap { member: id, currency, cap } => {
                let positions = member(id).await?.positions;
                positions.iter().find(|it| it.currency == currency).and_then(|it| it.cap) == cap
            }
            Admin::SetLimits { member: id, change } => {
                let limits = member(id).await?.limits;
                limits.with(change) == limits
            }
            Admin::SetOfferLimit { member: id, offers_max } => {
                member(id).await?.offers_max == offers_max
            }
            Admin::SetBic { member, bic, account } => listed(operator, member)
                .await?
                .is_some_and(|it| (it.bic, it.account) == (bic, account)),
            Admin::SetPresence { member, change } => listed(operator, member)
                .await?
                .is_some_and(|it| it.presence.with(change) == it.presence),
            Admin::SetPolicy { policy } => member(MemberId::OPERATOR).await?.policy == policy,
            Admin::SetSettlementModel { currency, model } => any_position(operator, currency)
                .await?
                .is_none_or(|it| it.settlement_model == Some(model)),
            _ => true,
        };
        if !is_in_force {
            return Ok(true);
        }
    }
    Ok(false)
}

async fn listed(operator: &Client, member: MemberId) -> Result<Option<DirectoryEntry>, Error> {
    let pages: Vec<_> = operator.directory(Freshness::Linearizable).try_collect().await?;
    Ok(pages.into_iter().flat_map(|page| page.items).find(|it| it.member == member))
}

/// Only its positions show a currency's settlement model.
async fn any_position(operator: &Client, currency: Currency) -> Result<Option<Position>, Error> {
    let mut pages = pin!(operator.members(Freshness::Linearizable));
    while let Some(page) = pages.try_next().await? {
        let mut positions = page.items.into_iter().flat_map(|member| member.positions);
        if let Some(found) = positions.find(|it| it.currency == currency) {
            return Ok(Some(found));
        }
    }
    Ok(None)
}

//! What the claim of an offer that came too late says of that offer, so that its payer's stream can tell of it.

use kestrel_types::{AccountId, Amount, Currency, Details, Transfer};
use serde_json::{Value, json};

use crate::{Action, Item, details};

/// The offer's terms, with its names in the usual form of details.
pub(crate) fn details_of(item: &Item) -> Option<Details> {
    let Action::Pay { transfer: Transfer { from, to, amount, reference }, currency, .. } =
        &item.action
    else {
        return None;
    };
    let mut elements = details::decode(&item.details).unwrap_or_default();
    elements.retain(|name, _| ["MsgId", "PmtId"].contains(&name.as_str()));
    let terms = json!([from.0, to.0, amount.0, currency.to_string(), reference]);
    elements.insert("Late".into(), terms);
    Details::new(details::encode(elements)).ok()?
}

/// The terms in such details. The claims of releases before 0.5.0 have none.
pub(crate) fn terms_in(claim: &Details) -> Option<(Transfer, Currency)> {
    let terms: Value = details::decode(claim)?.remove("Late")?;
    let (from, to, amount, currency, reference): (_, _, _, String, _) =
        serde_json::from_value(terms).ok()?;
    let transfer =
        Transfer { from: AccountId(from), to: AccountId(to), amount: Amount(amount), reference };
    Some((transfer, currency.parse().ok()?))
}

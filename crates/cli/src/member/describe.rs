//! Receipts, accounts, requests and a feed's entries, as JSON for programs and as text for people.

use kestrel_api::{json::encode, pb};
use kestrel_client::{Cursor, Decision, FeedEntry, FeedEvent, Position};
use kestrel_types::{
    Account, AccountStatus, Authorisation, Content, EventKind, Fact, Height, LedgerEvent, Leg,
    Numbers, OfferEnd, Operation, Outcome, Payment, Place, Receipt, Request, ReturnOf, Timestamp,
    Transfer, Withdrawal,
};
use serde_json::{Value, json};

use super::{details::details_line, notice, number};
use crate::output::digits;

/// What a verified receipt proves. Only a whole payment is called "settled".
pub(super) fn describe_receipt(receipt: &Receipt, fact: &Fact) -> (Value, String) {
    let place @ Place { height, index } = receipt.place();
    let (mut json, decision) = number::describe(Decision { outcome: receipt.outcome, place });
    let at = format!("at {height}:{index}");
    // The verdict is `settled` for a hold or an offer too, which a reader must not take for a payment.
    json.as_object_mut().expect("an answer is an object").remove("verdict");
    json["outcome"] = json!(fact.code());
    let mut lines = Vec::new();
    let mut paid: &[Payment] = &[];
    match fact {
        Fact::Settled(payments) => {
            lines.push(decision);
            paid = payments;
        }
        Fact::PartlyHidden { shown, hidden } => {
            let all = shown.len() + hidden;
            lines.push(format!("PARTLY HIDDEN {at}: {hidden} of {all} linked transfers not shown"));
            lines.push(
                "A hidden one may take back what was paid into the sender's own accounts.".into(),
            );
            json["hidden_transfers"] = json!(hidden);
            paid = shown;
        }
        Fact::Held { id, at_most, lifetime_ms } => {
            lines.push(format!("held {at}, NOTHING PAID"));
            lines.push(format!("hold {id} reserved {} for {lifetime_ms} ms", in_words(at_most)));
            lines.push("It may have expired or been released at any time since.".into());
            json["hold"] = json!({
                "id": digits(id), "at_most": as_json(at_most), "lifetime_ms": digits(lifetime_ms),
            });
        }
        Fact::Released(id) => {
            lines.push(format!("released hold {id} {at}, NOTHING PAID"));
            json["hold"] = json!({ "id": digits(id) });
        }
        Fact::Administered(admin, currency) => {
            json["command"] = encode(&pb::Admin::from(admin));
            json["currency"] = json!(currency.map(|currency| currency.to_string()));
            let unit = currency.map(|currency| format!(", in minor units of {currency}"));
            lines.push(format!("administered {at}"));
            lines.push(format!("{}{}", json["command"], unit.unwrap_or_default()));
        }
        Fact::Withdrawn(Withdrawal { account, amount, reference }, currency) => {
            lines.push(format!("withdrawn {at}"));
            lines.push(format!("{amount} minor units of {currency} from {account} {reference:?}"));
            json["withdrawal"] = json!({
                "account": digits(account), "amount": digits(amount), "reference": reference,
                "currency": currency.to_string(),
            });
        }
        Fact::Offered { payment, lifetime_ms } => {
            lines.push(format!("offered {at}, NOTHING PAID"));
            lines.push(format!("It reserved {} for {lifetime_ms} ms", in_words(payment)));
            lines.push(
                "It may have been accepted or rejected, or have expired, at any time since.".into(),
            );
            json["offer"] = json!({ "payment": as_json(payment), "lifetime_ms": lifetime_ms });
        }
        Fact::Notified(told) => {
            lines.push(format!("notified member {} {at}, NOTHING PAID", told.to));
            lines.push(notice::in_words(told));
            json["notice"] = encode(&pb::Notice::from(told));
        }
        Fact::Unpaid(event) => {
            lines.push(format!("{} {at}, NOTHING PAID", describe_kind(event)));
            lines.push(format!("It had reserved {}", in_words(&event.payment())));
        }
        Fact::Refused(_) => {
            let asked = pb::Receipt::from(receipt).request.expect("a receipt has a request");
            json["refused_request"] = encode(&asked);
            lines.push(decision);
            lines.push(format!("NOTHING PAID. It had asked for {}", describe_content(receipt)));
        }
    }
    lines.extend(paid.iter().map(in_words));
    if let Content::Event(event) = &receipt.content {
        json["event"] = encode(&pb::Event::from(event));
        lines.extend((!paid.is_empty()).then(|| describe_kind(event)));
    }
    if let Content::Whole(operation, _) = &receipt.content
        && let Some(returned) = operation.as_return().filter(|_| !paid.is_empty())
    {
        json["returns"] = encode(&pb::ReturnOf::from(returned.of));
        lines.push(describe_return(Some(returned.of)).trim().into());
    }
    json["payments"] = paid.iter().map(as_json).collect();

    json["member"] = digits(receipt.member);
    let mut sender = format!("sent by member {}", receipt.member);
    if let Numbers::Shown(client, seq, _) = receipt.numbers
        && (receipt.payment_id.is_none() || seq.0 != 0)
    {
        (json["client"], json["seq"]) = (digits(client), digits(seq));
        sender += &format!(", client {client}, seq {seq}");
    }
    if let Some((id, _)) = receipt.payment_id {
        json["payment_id"] = json!(id.to_string());
        sender += &format!(", payment id {id}");
    }
    // An event has a sender only if a request caused it, as its signature shows.
    if receipt.authorisation.is_some() || !matches!(receipt.content, Content::Event(_)) {
        lines.push(sender);
        if let Some(signed) = &receipt.authorisation {
            let Authorisation { key, public_key, approvers, .. } = &**signed;
            json["signed_by"] =
                json!({ "key": key, "public_key": public_key, "approvers": approvers });
            lines.push(format!("signed by its key {key}, whose public key is {public_key}"));
            lines.extend(
                approvers.iter().map(|key| format!("approved by the operator's key {key}")),
            );
        }
    }
    if let Some(details) = receipt.details() {
        json["details"] = json!(hex::encode(&**details));
    }
    (json, lines.join("\n  ") + &details_line(receipt.details()))
}

fn describe_content(receipt: &Receipt) -> String {
    match &receipt.content {
        Content::Whole(operation, _) => describe_operation(operation),
        Content::Event(event) => describe_kind(event),
        Content::Link(legs) => {
            let leg = |leg: &Leg| leg.shown().map_or("a hidden transfer".into(), describe_transfer);
            format!("linked: {}", legs.iter().map(leg).collect::<Vec<_>>().join(", "))
        }
    }
}

fn in_words(Payment { transfer, currency }: &Payment) -> String {
    format!("{} minor units of {currency} {}", transfer.amount, describe_route(transfer))
}

fn as_json(Payment { transfer, currency }: &Payment) -> Value {
    let mut json = encode(&pb::Transfer::from(transfer));
    json["currency"] = json!(currency.to_string());
    json
}

/// An account for programs and for people.
pub(super) fn describe_account(account: &Account, height: Height) -> (Value, String) {
    let Account { id, owner, currency, balance, held, overdraft, status } = *account;
    let (state, available) = (describe_status(status), account.available());
    let json = encode(&pb::GetAccountResponse {
        account: Some(account.into()),
        height: height.0,
        available: available.0,
    });
    let text = format!(
        "account {id} of member {owner}, {state}, in minor units of {currency} at height {height}\n  \
         balance   {balance:>15}\n  held      {held:>15}\n  overdraft {overdraft:>15}\n  \
         available {available:>15}"
    );
    (json, text)
}

pub(super) fn describe_status(status: AccountStatus) -> &'static str {
    match status {
        AccountStatus::Open => "open",
        AccountStatus::Frozen => "frozen",
        AccountStatus::Closed => "closed",
        AccountStatus::DebitsBlocked => "debits_blocked",
        AccountStatus::CreditsBlocked => "credits_blocked",
    }
}

pub(super) fn describe_position(position: &Position) -> String {
    let Position { currency, net_debit, held, cap, balance, settlement_model, .. } = position;
    let model = settlement_model.map_or(String::new(), |it| format!(" ({})", it.code()));
    let cap = cap.map_or("no cap".into(), |cap| format!("cap {cap}"));
    format!("{currency}{model}: net debit {net_debit}, held {held}, {cap}, balance {balance}")
}

/// A request for programs, as the HTTP API writes it, and for people.
pub(crate) fn describe_request(request: &Request) -> (Value, String) {
    (encode(&pb::Request::from(request)), describe_operation(&request.operation))
}

pub(super) fn describe_operation(operation: &Operation) -> String {
    match operation {
        Operation::Transfer(transfer) => describe_transfer(transfer),
        Operation::Linked(link) => {
            format!("linked: {}", link.iter().map(describe_transfer).collect::<Vec<_>>().join(", "))
        }
        Operation::Hold(hold) => format!("hold {}: {}", hold.id, describe_transfer(&hold.transfer)),
        Operation::Confirm(it) => {
            format!("confirm hold {}: {}", it.id, describe_transfer(&it.transfer))
        }
        Operation::Withdraw(it) => {
            format!("withdraw {} from {} {:?}", it.amount, it.account, it.reference)
        }
        Operation::Identified(it) => {
            format!("{} with id {}", describe_operation(&it.operation), it.id)
        }
        Operation::Detailed(it) => describe_operation(&it.operation),
        Operation::Until(it) => describe_operation(&it.operation),
        Operation::InCurrency(it) => {
            format!("{} in {}", describe_operation(&it.operation), it.currency)
        }
        Operation::Return(it) => {
            format!("{}{}", describe_transfer(&it.transfer), describe_return(Some(it.of)))
        }
        Operation::Offer { transfer, .. } => format!("offer {}", describe_transfer(transfer)),
        Operation::Accept { payer, id } => format!("accept offer {id} of member {payer}"),
        Operation::Reject { payer, id, reason } => {
            format!("reject offer {id} of member {payer} for {reason}")
        }
        Operation::Notify(it) => format!("member {} {}", it.to, notice::in_words(it)),
        Operation::Release(id) => format!("release hold {id}"),
        Operation::Admin(admin) => encode(&pb::Admin::from(&**admin)).to_string(),
    }
}

/// What to call a request that took effect. An offer has paid nothing yet.
pub(super) fn effect(operation: &Operation) -> &'static str {
    match operation.inner() {
        Operation::Offer { .. } => "offered",
        Operation::Notify(_) => "notified",
        _ => "settled",
    }
}

/// What follows the description of a payment, if that is a return.
pub(super) fn describe_return(of: Option<ReturnOf>) -> String {
    of.map(|it| format!(" returning {} for {}", it.payment_id, it.reason)).unwrap_or_default()
}

pub(super) fn describe_transfer(transfer: &Transfer) -> String {
    format!("{} {}", transfer.amount, describe_route(transfer))
}

/// The reference is its sender's own text, so it is quoted and escaped: it must not pass for ours.
fn describe_route(Transfer { from, to, reference, .. }: &Transfer) -> String {
    let reference = reference.as_ref().map(|text| format!(" {text:?}")).unwrap_or_default();
    format!("from {from} to {to}{reference}")
}

pub(super) fn describe_entry(entry: &FeedEntry) -> String {
    let FeedEntry { place, time: at, sent, received } = entry;
    let mut lines = Vec::new();
    if let Some(sent) = sent {
        let text = describe_operation(&sent.request.operation);
        lines.push(match sent.outcome {
            Outcome::Settled => format!("sent {text}: {}", effect(&sent.request.operation)),
            refused => format!("sent {text}: {refused}"),
        });
    }
    lines.extend(received.iter().map(|credit| {
        let from = credit.from.map_or("the issuer".into(), |account| account.to_string());
        let reference = credit.reference.as_ref().map(|text| format!(" {text:?}"));
        let reference = reference.unwrap_or_default();
        let returns = describe_return(credit.returns);
        format!("received {} from {from} in {}{reference}{returns}", credit.amount, credit.to)
    }));
    let own = sent.as_ref().and_then(|it| it.request.operation.details());
    let details = details_line(own.or(received.iter().find_map(|it| it.details.as_ref())));
    format!("{:<14} {} {}{details}", place_text(*place), time(*at), lines.join("; "))
}

pub(super) fn describe_event(FeedEvent { place, time: at, event, details }: &FeedEvent) -> String {
    let (kind, transfer) = (describe_kind(event), describe_transfer(&event.payment().transfer));
    format!(
        "{:<14} {} {kind}: {transfer}{}",
        place_text(*place),
        time(*at),
        details_line(details.as_ref())
    )
}

fn describe_kind(event: &LedgerEvent) -> String {
    match event.kind {
        EventKind::HoldExpired(id) => format!("hold {id} expired"),
        EventKind::Offered { id, lifetime_ms } => {
            format!("offer {id} of member {} is open for {lifetime_ms} ms", event.payer)
        }
        EventKind::OfferEnded(id, OfferEnd::Rejected(reason)) => {
            format!("offer {id} of member {} rejected for {reason}", event.payer)
        }
        EventKind::OfferEnded(id, _) => {
            format!("offer {id} of member {} {}", event.payer, event.kind.code())
        }
        EventKind::Notified(_) => format!("notice from member {}", event.payer),
        EventKind::Withdrawn | EventKind::PaidOut => format!("withdrawn by member {}", event.payer),
    }
}

pub(super) fn place_text(place: impl Into<Cursor>) -> String {
    let Cursor { height, index } = place.into();
    format!("{height}:{index}")
}

/// RFC 3339, or the bare microseconds of a time that it cannot express.
pub(crate) fn time(time: Timestamp) -> String {
    let known =
        i64::try_from(time.0).ok().and_then(|us| jiff::Timestamp::from_microsecond(us).ok());
    known.map_or_else(|| time.to_string(), |known| format!("{known:.3}"))
}

//! What `kestrel verify` says that a receipt proves. Only a whole payment is called "settled".

use kestrel_api::pb;
use kestrel_client::Decision;
use kestrel_types::{Content, Fact, Leg, Numbers, Payment, Place, Receipt};
use serde_json::{Value, json};

use super::{
    number,
    read::{describe_operation, describe_route, describe_transfer},
};

/// A verified receipt for programs and for people.
pub(super) fn describe_receipt(receipt: &Receipt, fact: &Fact) -> (Value, String) {
    let place @ Place { height, index } = receipt.place();
    let (mut json, decision) = number::describe(Decision { outcome: receipt.outcome, place });
    let at = format!("at {height}:{index}");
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
            json["hold"] =
                json!({ "id": id, "at_most": as_json(at_most), "lifetime_ms": lifetime_ms });
        }
        Fact::Released(id) => {
            lines.push(format!("released hold {id} {at}, NOTHING PAID"));
            json["hold"] = json!({ "id": id });
        }
        Fact::Administered(admin, currency) => {
            json["command"] = kestrel_api::json::encode(&pb::Admin::from(admin));
            json["currency"] = json!(currency.map(|currency| currency.to_string()));
            let unit = currency.map(|currency| format!(", in minor units of {currency}"));
            lines.push(format!("administered {at}"));
            lines.push(format!("{}{}", json["command"], unit.unwrap_or_default()));
        }
        Fact::Refused(_) => {
            let asked = pb::Receipt::from(receipt).request.expect("a receipt has a request");
            json["refused_request"] = kestrel_api::json::encode(&asked);
            lines.push(decision);
            lines.push(format!("NOTHING PAID. It had asked for {}", describe_content(receipt)));
        }
    }
    lines.extend(paid.iter().map(in_words));
    json["payments"] = paid.iter().map(as_json).collect();

    json["member"] = json!(receipt.member);
    let mut sender = format!("sent by member {}", receipt.member);
    if let Numbers::Shown(client, seq, _) = receipt.numbers {
        (json["client"], json["seq"]) = (json!(client), json!(seq));
        sender += &format!(", client {client}, seq {seq}");
    }
    lines.push(sender);
    (json, lines.join("\n  "))
}

fn describe_content(receipt: &Receipt) -> String {
    match &receipt.content {
        Content::Whole(operation, _) => describe_operation(operation),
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
    let mut json = kestrel_api::json::encode(&pb::Transfer::from(transfer));
    json["currency"] = json!(currency.to_string());
    json
}

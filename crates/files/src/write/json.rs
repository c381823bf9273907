//! Statuses and messages as plain JSON. Ids and amounts are strings, which no language rounds.

use kestrel_client::FeedNotice;
use kestrel_types::{Currency, MemberId, PaymentId, ReturnOf, Transfer};
use serde_json::{Map, Value, json};

use super::{
    Incoming, Message, draft::LINE_CHARS_MAX, inbox::Content, notice, originals::Earlier,
    report::place, xml::time,
};
use crate::{Directory, Status};

/// The most characters in a line of a reason's text.
const REASON_CHARS_MAX: usize = 105;

/// The members of an object, of which those that are null are left out.
#[derive(Default)]
struct Fields(Map<String, Value>);

impl Fields {
    fn set(&mut self, name: &str, value: impl Into<Value>) {
        let value = value.into();
        if !value.is_null() {
            self.0.insert(name.into(), value);
        }
    }

    fn text(&mut self, name: &str, value: Option<impl ToString>) {
        self.set(name, value.map(|it| it.to_string()));
    }

    fn reason(&mut self, status: &Status) {
        let (code, explanation) = status.reason().unzip();
        self.set("reason", code);
        if let Status::Refused(_, why) = status {
            self.set("refusal", why.code());
        }
        self.set("explanation", explanation);
    }

    fn payment(
        &mut self,
        id: Option<PaymentId>,
        [payer, payee]: [Option<MemberId>; 2],
        (transfer, currency): (&Transfer, Currency),
        returns: Option<ReturnOf>,
    ) {
        self.text("id", id);
        self.text("payer", payer);
        self.text("payee", payee);
        self.text("from", Some(transfer.from));
        self.text("to", Some(transfer.to));
        self.set("amount", currency.format_amount(transfer.amount.0));
        self.text("currency", Some(currency));
        // Few databases can store a NUL, and a hub that cannot store an event never gets past it.
        self.set("reference", transfer.reference.as_ref().map(|it| it.replace('\0', r"\u0000")));
        self.text("payment", returns.map(|it| it.payment_id));
        self.text("reason", returns.map(|it| it.reason));
    }

    fn notice(&mut self, told: &FeedNotice, original: Option<&Earlier>, directory: &Directory) {
        self.text("id", Some(told.id));
        self.text("payment", Some(told.notice.payment_id));
        self.text("payer", Some(told.notice.payer));
        self.text("payee", told.notice.payee(told.from));
        self.text("reason", told.notice.reason);
        let Ok(transaction) = notice::transaction(told, original, directory) else {
            return self.set("details_hex", told.details.as_ref().map(|it| hex::encode(&**it)));
        };
        self.transaction(transaction);
    }

    fn transaction(&mut self, transaction: Value) {
        let reasons =
            ["RtrRsnInf", "CxlRsnInf", "CxlStsRsnInf"].map(|it| &transaction[it]["AddtlInf"]);
        let reasons = reasons.into_iter().flat_map(texts).map(|it| (it, REASON_CHARS_MAX));
        let lines = texts(&transaction["RmtInf"]["Ustrd"]).map(|it| (it, LINE_CHARS_MAX));
        // A full line is part of a longer text that was cut there.
        let (mut text, mut between) = (String::new(), "");
        for (line, chars_max) in lines.chain(reasons) {
            text.extend([between, line]);
            between = if line.chars().count() == chars_max { "" } else { "\n" };
        }
        self.set("text", Some(text).filter(|it| !it.is_empty()));
        self.set("transaction", transaction);
    }

    /// The parties come from the message that ISO 20022 would have, so the same falsehoods are left out of both.
    fn details(&mut self, payment: &Incoming, directory: &Directory) {
        let Ok(transaction) = payment.transaction(directory) else {
            return self.set("details_hex", payment.details.as_ref().map(|it| hex::encode(&**it)));
        };
        let own_name = [&transaction["PmtId"]["TxId"], &transaction["RtrId"]];
        self.set("transaction_id", own_name.into_iter().find_map(Value::as_str));
        self.set("reason", transaction["RtrRsnInf"]["Rsn"]["Prtry"].as_str());
        if payment.returns.is_none() {
            self.set("debtor", party(&transaction, ["Dbtr", "DbtrAcct", "DbtrAgt"]));
            self.set("creditor", party(&transaction, ["Cdtr", "CdtrAcct", "CdtrAgt"]));
        }
        self.transaction(transaction);
    }
}

/// How the transaction with this id stands. The answer to a request for a status names the `payer`.
pub fn json_status(id: PaymentId, payer: Option<MemberId>, status: &Status) -> Value {
    let mut fields = Fields::default();
    fields.text("id", Some(id));
    fields.text("payer", payer);
    fields.set("status", status.code());
    fields.set("place", status.place().map(place));
    fields.reason(status);
    fields.0.into()
}

/// The answer to an instruction of an array that was not sent, since something is wrong with it.
pub fn json_invalid(id: Option<PaymentId>, why: &str) -> Value {
    let mut fields = Fields::default();
    fields.text("id", id);
    fields.set("status", "invalid");
    // It may quote what was sent.
    fields.set("explanation", &why[..why.floor_char_boundary(2000)]);
    fields.0.into()
}

pub(super) fn message(message: &Message, directory: &Directory) -> Value {
    let mut fields = Fields::default();
    fields.set("type", message.kind().join("."));
    fields.set("place", (!matches!(message.0, Content::Close(_))).then(|| place(message.place())));
    fields.set("time", time(message.time()).ok().map(|it| format!("{it:.3}")));
    match &message.0 {
        Content::Payment(it) => {
            fields.payment(
                it.id,
                [it.payer, Some(it.payee)],
                (&it.transfer, it.currency),
                it.returns,
            );
            fields.set("lifetime_ms", it.lifetime_ms);
            fields.details(it, directory);
        }
        Content::Outcome(it) => {
            fields.payment(
                Some(it.id),
                [Some(it.payer), it.payee],
                (&it.transfer, it.currency),
                it.returns,
            );
            fields.set("transaction_id", it.labels.names.transaction.as_deref());
            fields.reason(&it.status);
        }
        Content::Notice(it, original) => fields.notice(it, original.as_ref(), directory),
        Content::Close(it) => {
            fields.text("date", Some(it.date));
            fields.text("number", Some(it.number));
        }
    }
    fields.0.into()
}

fn party(transaction: &Value, [own, account, agent]: [&str; 3]) -> Value {
    let (mut fields, own, account) =
        (Fields::default(), &transaction[own], &transaction[account]["Id"]);
    fields.set("name", own["Nm"].as_str().filter(|it| *it != super::incoming::UNKNOWN));
    fields.set("account", account["IBAN"].as_str().or(account["Othr"]["Id"].as_str()));
    fields.set("bic", transaction[agent]["FinInstnId"]["BICFI"].as_str());
    let address = Vec::from_iter(texts(&own["PstlAdr"]["AdrLine"]));
    fields.set("address", Some(address).filter(|it| !it.is_empty()).map(|it| json!(it)));
    fields.set("country", own["PstlAdr"]["Ctry"].as_str());
    fields.0.into()
}

/// The texts of an element that may repeat.
fn texts(element: &Value) -> impl Iterator<Item = &str> {
    let all = element.as_array().map_or(std::slice::from_ref(element), Vec::as_slice);
    all.iter().filter_map(Value::as_str)
}

//! Instructions in plain JSON. Each gets the id that it would have in a message, and its parties become the same details.

use std::fmt::Display;

use jiff::{SignedDuration, Timestamp};
use kestrel_client::Subject;
use kestrel_types::{
    Amount, Currency, MemberId, NoticeKind, OFFER_LIFETIME_MS_MAX, PaymentId, Reason, ReturnOf,
};
use serde::{Deserialize, de::IgnoredAny};
use serde_json::{Value, json};

use super::{
    absent::Present,
    iso20022::{INSTANT_LIFETIME_MS, NO_REASON},
    transfer,
};
use crate::{
    Action, Directory, FileError, Item, Names, Original, PaymentFile, details,
    directory::{self, Resolved},
    ids,
    write::{identifier, uetr, unhyphenated},
};

/// An instruction counts as made this long before its time. The ledger's date has then usually passed it already, even
/// if the ledger is idle or the sender's clock is fast, so it need not wait.
const MARGIN: SignedDuration = SignedDuration::from_secs(60);
/// The most instructions in an array.
pub const INSTRUCTIONS_MAX: usize = 10_000;
/// The most characters in a name, and in a line of remittance text.
const TEXT_CHARS_MAX: usize = 140;

type Result<T> = std::result::Result<T, String>;

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Instruction {
    Offer(Payment),
    Transfer(Payment),
    Accept(Answer),
    Reject(Answer),
    Return(Return),
    Recall(Notice),
    RefuseRecall(Notice),
    Status(Enquiry),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Payment {
    id: String,
    instructed: String,
    amount: Value,
    currency: String,
    debtor: Party,
    creditor: Party,
    reference: Option<String>,
    text: Option<String>,
    lifetime_ms: Option<u32>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Party {
    name: Option<String>,
    account: Option<String>,
    bic: Option<String>,
    #[serde(default)]
    address: Vec<String>,
    country: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Answer {
    id: String,
    payer: Value,
    reason: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Return {
    id: String,
    instructed: String,
    payment: String,
    payer: Value,
    amount: Value,
    currency: String,
    reason: Option<String>,
    text: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Notice {
    id: String,
    instructed: String,
    payment: String,
    payer: Option<Value>,
    payee: Option<Value>,
    reason: Option<String>,
    text: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Enquiry {
    id: String,
    payer: Option<Value>,
}

/// An instruction of an array that cannot be read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unreadable {
    /// Its id, if that is a payment's and can be read.
    pub id: Option<PaymentId>,
    /// What is wrong with it.
    pub why: String,
}

/// Most JSON has no absent values, and is read faster as it stands.
pub(super) fn read_one(
    text: &str,
    directory: &Directory,
) -> std::result::Result<PaymentFile, FileError> {
    if let Ok(Ok(file)) = serde_json::from_str(text).map(|it: Instruction| it.read(directory)) {
        return Ok(file);
    }
    read_present(serde_json::from_str(text).map_err(malformed)?, directory)
        .map_err(|it| FileError::Whole(it.why))
}

pub(super) fn read_all(
    text: &str,
    directory: &Directory,
) -> std::result::Result<Vec<std::result::Result<PaymentFile, Unreadable>>, FileError> {
    let read = |it: Instruction| it.read(directory).ok().map(Ok);
    let plain = serde_json::from_str::<Vec<Instruction>>(text).ok();
    if let Some(files) = plain.and_then(|it| it.into_iter().map(read).collect()) {
        return Ok(files);
    }
    if serde_json::from_str::<Vec<IgnoredAny>>(text).map_err(malformed)?.len() > INSTRUCTIONS_MAX {
        return Err(FileError::Whole(format!(
            "an array holds at most {INSTRUCTIONS_MAX} instructions"
        )));
    }
    let all: Vec<Present> = serde_json::from_str(text).map_err(malformed)?;
    Ok(all.into_iter().map(|it| read_present(it, directory)).collect())
}

fn read_present(
    Present(fields): Present,
    directory: &Directory,
) -> std::result::Result<PaymentFile, Unreadable> {
    // The id of a return or a notice is made with that of its payment.
    let of_payment = fields.as_ref().ok().filter(|it| it["payment"].is_null());
    let id = of_payment.and_then(|it| payment_id("id", it["id"].as_str()?).ok());
    fields
        .and_then(|it| Instruction::deserialize(it).map_err(|why| why.to_string()))
        .map_err(|why| format!("the JSON is not an instruction: {why}"))
        .and_then(|it| it.read(directory))
        .map_err(|why| Unreadable { id, why })
}

fn malformed(why: serde_json::Error) -> FileError {
    FileError::Whole(format!("the JSON is not an instruction: {why}"))
}

impl Instruction {
    fn read(self, directory: &Directory) -> Result<PaymentFile> {
        let (item, instructed) = match self {
            Self::Offer(it) => {
                let lifetime_ms = it.lifetime_ms.unwrap_or(INSTANT_LIFETIME_MS);
                if !(1..=OFFER_LIFETIME_MS_MAX).contains(&lifetime_ms) {
                    return Err(format!("`lifetime_ms` must be from 1 to {OFFER_LIFETIME_MS_MAX}"));
                }
                it.read(directory, Some(lifetime_ms))?
            }
            Self::Transfer(it) if it.lifetime_ms.is_some() => {
                return Err("only an offer has `lifetime_ms`".into());
            }
            Self::Transfer(it) => it.read(directory, None)?,
            Self::Accept(it) if it.reason.is_some() => {
                return Err("an acceptance has no `reason`".into());
            }
            Self::Accept(it) => (it.read(None)?, None),
            Self::Reject(it) => (it.read(Some(reason(it.reason.as_deref())?))?, None),
            Self::Return(it) => it.read()?,
            Self::Recall(it) => it.read(NoticeKind::Recall)?,
            Self::RefuseRecall(it) => it.read(NoticeKind::RecallRefusal)?,
            Self::Status(Enquiry { id, payer }) => {
                let action = Action::Enquiry {
                    payer: payer.as_ref().map(member).transpose()?,
                    original: Original::default(),
                };
                (item(payment_id("id", &id)?, Names::default(), action), None)
            }
        };
        item.check_details().map_err(|_| {
            format!("its parties and texts take over {} bytes", kestrel_types::DETAILS_BYTES_MAX)
        })?;
        let created = instructed.and_then(|it| it.checked_sub(MARGIN).ok());
        Ok(PaymentFile {
            format: "json".into(),
            message_id: None,
            new_name: None,
            due: None,
            created,
            is_late: false,
            is_again: false,
            after_recovery: None,
            lacks_total: false,
            items: vec![item],
            earliest: created,
            ibans: directory.ibans(),
        })
    }
}

impl Payment {
    fn read(
        self,
        directory: &Directory,
        lifetime_ms: Option<u32>,
    ) -> Result<(Item, Option<Timestamp>)> {
        let (id, instructed) = (payment_id("id", &self.id)?, time(&self.instructed)?);
        let (amount, currency) = money(&self.amount, &self.currency)?;
        let from = self.debtor.resolve(directory).map_err(|why| format!("in `debtor`, {why}"))?;
        let to = self.creditor.resolve(directory).map_err(|why| format!("in `creditor`, {why}"))?;
        let reference = self.reference.as_deref().filter(|it| !it.is_empty());
        let transfer = transfer(from.account, to.account, amount, reference)?;
        let names = Names {
            instruction: None,
            end_to_end: reference.filter(|it| identifier(it).is_some()).map(String::from),
            transaction: Some(self.id.clone()).filter(|it| it.parse::<PaymentId>().is_err()),
        };
        let mut elements = json!({
            "PmtId": { "EndToEndId": names.end_to_end, "TxId": names.transaction, "UETR": uetr(id) },
            "RmtInf": { "Ustrd": lines(self.text.as_deref(), TEXT_CHARS_MAX) },
        });
        self.debtor.describe("Dbtr", &mut elements);
        self.creditor.describe("Cdtr", &mut elements);
        let lifetime = lifetime_ms.map(|it| SignedDuration::from_millis(it.into()));
        let deadline = lifetime.and_then(|it| instructed.checked_add(it).ok());
        let action = Action::Pay { transfer, currency, lifetime_ms };
        Ok((
            Item {
                deadline,
                details: encode(elements),
                ..item(id, names, action).named(Subject::Payment, &self.id)
            },
            Some(instructed),
        ))
    }
}

impl Party {
    /// Its account as an IBAN, or else as a number.
    fn account(&self) -> [Option<&str>; 2] {
        let account = self.account.as_deref().map(str::trim);
        let has_iban_form = |it: &&str| matches!(it.as_bytes(), [a, b, b'0'..=b'9', b'0'..=b'9', _, ..] if a.is_ascii_alphabetic() && b.is_ascii_alphabetic());
        [account.filter(has_iban_form), account.filter(|it| !has_iban_form(it))]
    }

    fn resolve(&self, directory: &Directory) -> Result<Resolved> {
        if self.name.as_ref().is_some_and(|it| it.chars().count() > TEXT_CHARS_MAX) {
            return Err(format!("the name is longer than {TEXT_CHARS_MAX} characters"));
        }
        let [iban, number] = self.account();
        directory.resolve(&directory::Party {
            iban,
            number,
            bic: self.bic.as_deref(),
            member: None,
        })
    }

    fn describe(&self, role: &str, elements: &mut Value) {
        let [iban, number] = self.account();
        let address = json!({ "Ctry": self.country, "AdrLine": self.address });
        elements[role] = json!({ "Nm": self.name, "PstlAdr": address });
        elements[format!("{role}Acct")] =
            json!({ "Id": { "IBAN": iban, "Othr": { "Id": number } } });
        elements[format!("{role}Agt")] = json!({ "FinInstnId": { "BICFI": self.bic } });
    }
}

impl Answer {
    fn read(&self, rejection: Option<Reason>) -> Result<Item> {
        let (payer, original) = (Some(member(&self.payer)?), Original::default());
        let action = Action::Answer { payer, rejection, original };
        Ok(item(payment_id("id", &self.id)?, Names::default(), action))
    }
}

impl Return {
    fn read(self) -> Result<(Item, Option<Timestamp>)> {
        let name = own_name(&self.id)?;
        let payment_id = payment_id("payment", &self.payment)?;
        let of = ReturnOf { payment_id, reason: reason(self.reason.as_deref())? };
        let (amount, currency) = money(&self.amount, &self.currency)?;
        if amount.0 == 0 {
            return Err("the amount is zero".into());
        }
        let (payer, original) = (Some(member(&self.payer)?), Original::default());
        let names = Names { transaction: Some(name.clone()), ..Names::default() };
        let details = encode(json!({
            "RtrId": names.transaction,
            "OrgnlTxId": Some(&self.payment).filter(|it| it.parse::<PaymentId>().is_err()),
            "RtrRsnInf": { "AddtlInf": lines(self.text.as_deref(), 105) },
        }));
        let action = Action::Return { payer, of, amount, currency, original };
        let item = item(ids::of_return(payment_id, &name), names, action)
            .named(Subject::Return(payment_id), &self.id);
        Ok((Item { details, ..item }, Some(time(&self.instructed)?)))
    }
}

impl Notice {
    fn read(self, kind: NoticeKind) -> Result<(Item, Option<Timestamp>)> {
        let (name, payment_id) = (own_name(&self.id)?, payment_id("payment", &self.payment)?);
        let (to, itself, [own, information]) = match kind {
            NoticeKind::Recall => (&self.payee, &self.payer, ["CxlId", "CxlRsnInf"]),
            _ => (&self.payer, &self.payee, ["CxlStsId", "CxlStsRsnInf"]),
        };
        if itself.is_some() {
            return Err("a recall names only the `payee`, and its refusal only the `payer`".into());
        }
        let details = encode(json!({
            own: name,
            "OrgnlTxId": Some(&self.payment).filter(|it| it.parse::<PaymentId>().is_err()),
            information: { "AddtlInf": lines(self.text.as_deref(), 105) },
        }));
        let (to, reason) = (
            to.as_ref().map(member).transpose()?,
            self.reason.as_deref().map(|it| reason(Some(it))).transpose()?,
        );
        let action = Action::Notice { kind, payment_id, to, reason, original: Original::default() };
        let item = item(ids::of_notice(kind, payment_id, &name), Names::default(), action)
            .named(Subject::Notice(kind, payment_id), &self.id);
        Ok((Item { details, ..item }, Some(time(&self.instructed)?)))
    }
}

fn item(id: PaymentId, names: Names, action: Action) -> Item {
    Item::new(1, id, names, action)
}

/// The name of a return or a notice. Every spelling of a UUID is one id, and this one fits an identifier.
fn own_name(id: &str) -> Result<String> {
    let own = payment_id("id", id)?;
    Ok(id.parse::<PaymentId>().map_or_else(|_| id.into(), |_| unhyphenated(own)))
}

fn field<T, E: Display>(name: &str, text: &str, read: std::result::Result<T, E>) -> Result<T> {
    let shown = &text[..text.floor_char_boundary(64)];
    read.map_err(|why| format!("`{name}` is {shown:?}, but {why}"))
}

/// A UUID, or a text that stands for one as a `TxId` does.
fn payment_id(name: &str, text: &str) -> Result<PaymentId> {
    let is_plain = identifier(text).is_some_and(|it| it == text.trim());
    let id = text.parse().ok().or_else(|| ids::of_transaction(text).filter(|_| is_plain));
    field(name, text, id.ok_or("an id is a UUID, or up to 35 characters with no space around them"))
}

fn time(text: &str) -> Result<Timestamp> {
    let advice = "a time has an offset, as 2027-01-08T09:30:00Z does";
    field("instructed", text, text.parse().map_err(|_| advice))
}

fn money(amount: &Value, code: &str) -> Result<(Amount, Currency)> {
    let currency = Currency::from_iso_4217(code).ok_or("ISO 4217 has no such currency");
    let currency = field("currency", code, currency)?;
    // A number may have been rounded on its way, and may be meant as minor units.
    let text =
        amount.as_str().ok_or("`amount` must be a string in whole units, such as \"12.50\"")?;
    Ok((field("amount", text, currency.parse_amount(text))?, currency))
}

fn member(id: &Value) -> Result<MemberId> {
    let number = id.as_u64().or_else(|| id.as_str()?.parse().ok());
    number.map(MemberId).ok_or_else(|| format!("{id} is not a member's id"))
}

fn reason(code: Option<&str>) -> Result<Reason> {
    let code = code.unwrap_or(NO_REASON);
    field("reason", code, code.parse())
}

fn lines(text: Option<&str>, chars_max: usize) -> Vec<String> {
    let characters = Vec::from_iter(text.unwrap_or_default().chars());
    characters.chunks(chars_max).map(String::from_iter).collect()
}

fn encode(elements: Value) -> Vec<u8> {
    match pruned(elements) {
        Some(Value::Object(elements)) => details::encode(elements),
        _ => Vec::new(),
    }
}

/// As in a message's details, what holds nothing is left out, and only what repeats is an array.
fn pruned(value: Value) -> Option<Value> {
    match value {
        Value::Object(all) => {
            let kept = all.into_iter().filter_map(|(name, it)| Some((name, pruned(it)?)));
            Some(details::Elements::from_iter(kept)).filter(|it| !it.is_empty()).map(Value::from)
        }
        Value::Array(all) => {
            let mut kept = Vec::from_iter(all.into_iter().filter_map(pruned));
            if kept.len() > 1 { Some(kept.into()) } else { kept.pop() }
        }
        Value::String(text) => (!text.is_empty()).then(|| text.into()),
        _ => None,
    }
}

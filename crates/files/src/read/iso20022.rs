//! The messages that a member sends. Only what bears on the ledger is interpreted, and no schema is applied.

use std::{borrow::Cow, cell::OnceCell};

use jiff::{SignedDuration, Timestamp, civil::Date, fmt::temporal::Pieces, tz::Offset};
use kestrel_client::Subject;
use kestrel_types::{Amount, Currency, PaymentId, Reason, ReturnOf, TEXT_BYTES_MAX};
use roxmltree::Document;

use super::{
    check_sum, cost,
    details::Shared,
    earliest_time,
    element::{Element, Result},
    parties::{self, Role},
    recalls,
    statuses::{self, Verdict},
    transfer,
};
use crate::{
    Action, Directory, Due, FileError, Item, Names, Original, PaymentFile, Terms,
    directory::Resolved,
    file::Origin,
    ids::{self, Aliases, IdMaker, IdSource},
};

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Initiation,
    Transfer,
    Status,
    Return,
    Recall,
    Refusal,
    Enquiry,
}

/// Each message's element and name. The earliest versions have their name and number as their element.
const MESSAGES: [(&str, &str, Kind); 7] = [
    ("CstmrCdtTrfInitn", "pain.001", Kind::Initiation),
    ("FIToFICstmrCdtTrf", "pacs.008", Kind::Transfer),
    ("FIToFIPmtStsRpt", "pacs.002", Kind::Status),
    ("PmtRtr", "pacs.004", Kind::Return),
    ("FIToFIPmtCxlReq", "camt.056", Kind::Recall),
    ("RsltnOfInvstgtn", "camt.029", Kind::Refusal),
    ("FIToFIPmtStsReq", "pacs.028", Kind::Enquiry),
];

/// What changes how or when money moves, and cannot be done here: an element, and its text if only that one does.
const UNSUPPORTED: [(&str, Option<&str>, &str); 7] = [
    ("SttlmMtd", Some("COVE"), "is COVE, so another message moves the money"),
    ("GrpRtr", Some("true"), "returns a whole message: list each payment instead"),
    ("GrpRtr", Some("1"), "returns a whole message: list each payment instead"),
    ("ChqInstr", None, "asks for a cheque, but only transfers can be paid"),
    ("FrTm", None, "bounds the time of settlement: remove it, and send the file in time"),
    ("TillTm", None, "bounds the time of settlement: remove it, and send the file in time"),
    ("RjctTm", None, "bounds the time of settlement: remove it, and send the file in time"),
];

/// How long an instant payment may take, from when its payer's bank accepted it.
pub(super) const INSTANT_LIFETIME_MS: u32 = 20_000;
/// Likewise in SEPA Instant, by its rulebook of 2025.
const SEPA_INSTANT_LIFETIME_MS: u32 = 7_000;

/// "Reason not specified by the agent."
pub(crate) const NO_REASON: &str = "MS03";

/// The message may stand anywhere in the document, as in an envelope beside a business application header.
pub(super) fn read(text: &str, directory: &Directory, terms: &Terms) -> Result<PaymentFile> {
    if terms.created.is_some() || terms.from.is_some() || terms.currency.is_some() {
        return Err(FileError::Whole(
            "--created, --from and --currency are for CSV: a message has its own".into(),
        ));
    }
    let (mut xml, enveloped) = (text.trim_start(), OnceCell::new());
    let blank_lines = text[..text.len() - xml.len()].matches('\n').map(|_| 0);
    cost::check_tags(xml)?;
    let mut parsed = Document::parse(xml);
    if parsed.is_err()
        && let Some(whole) = enveloped.get_or_init(|| envelop(xml))
    {
        cost::check_tags(whole)?;
        (xml, parsed) = (whole, Document::parse(whole));
    }
    let document =
        parsed.map_err(|why| FileError::Whole(format!("the XML is malformed: {why}")))?;
    let line_ends = &Vec::from_iter(blank_lines.chain(memchr::memchr_iter(b'\n', xml.as_bytes())));
    let mut messages =
        document.descendants().map(|node| Element { node, line_ends }).filter_map(|element| {
            MESSAGES
                .iter()
                .find(|(tag, name, _)| {
                    *tag == element.name()
                        || element.name().starts_with(name)
                            && element.all("GrpHdr").next().is_some()
                })
                .map(|(_, name, kind)| (element, *name, *kind))
        });
    let (message, name, kind) = messages.next().ok_or_else(|| {
        FileError::Whole("the XML holds no pain.001, pacs.008, pacs.002, pacs.004, camt.056, camt.029 or pacs.028".into())
    })?;
    if let Some((second, ..)) = messages.next() {
        return Err(second.error("begins a second message: give each its own file"));
    }

    let is_assigned = matches!(kind, Kind::Recall | Kind::Refusal);
    let [header, id] = if is_assigned { ["Assgnmt", "Id"] } else { ["GrpHdr", "MsgId"] };
    let header = message.require(&[header])?;
    let message_id = header.text_at(&[id])?.ok_or_else(|| header.lacks(&[id]))?;
    check_supported(header, Element { node: document.root(), line_ends })?;
    cost::check_shared(message)?;
    let new_name = terms.message_id.clone().filter(|it| !it.is_empty() && *it != message_id);
    let mut reader = Reader {
        directory,
        terms,
        message_id: &message_id,
        ids: IdMaker::default(),
        due: None,
        first_due: None,
        offset: header
            .text_at(&["CreDtTm"])?
            .and_then(|it| Pieces::parse(&*it).ok()?.to_numeric_offset()),
        shared_dates: dates(header).collect(),
        shared: if is_assigned {
            Shared::of_assignment(&message_id)
        } else {
            Shared::of_message(message)?
        },
    };
    let moneyless = |shared| recalls::Reader { directory, terms, message_id: &message_id, shared };
    let items = match kind {
        Kind::Initiation => reader.initiation(message),
        Kind::Transfer => message.all("CdtTrfTxInf").map(|it| reader.credit_transfer(it)).collect(),
        Kind::Status => reader.answers(message),
        Kind::Return => {
            let group = message.find(&["OrgnlGrpInf"])?;
            message.all("TxInf").map(|it| reader.payment_return(it, group)).collect()
        }
        Kind::Recall => moneyless(&reader.shared).recalls(message),
        Kind::Refusal => moneyless(&reader.shared).refusals(message),
        Kind::Enquiry => moneyless(&reader.shared).enquiries(message),
    }?;
    if matches!(kind, Kind::Initiation | Kind::Transfer | Kind::Return) {
        header.require(&["NbOfTxs"])?;
        check_totals(header, &items)?;
    }
    if new_name.is_some() && !matches!(kind, Kind::Initiation | Kind::Transfer) {
        return Err(FileError::Whole(
            "--message-id is only for CSV and for messages of payments".into(),
        ));
    }
    let versioned = message.node.tag_name().namespace().and_then(|it| it.rsplit(':').next());
    let format = versioned.filter(|it| it.starts_with(name)).unwrap_or(name).into();
    let created = header.find(&["CreDtTm"])?.map(|it| it.parse(earliest_time)).transpose()?;
    let Reader { due, first_due, .. } = reader;
    Ok(PaymentFile {
        format,
        message_id: Some(message_id.into()),
        new_name,
        due,
        created,
        is_late: false,
        is_again: false,
        after_recovery: None,
        items,
        lacks_total: false,
        earliest: created.into_iter().chain(first_due).min(),
        ibans: directory.ibans(),
    })
}

/// A business application header is often saved just before its message, with no element around the two. This adds one.
fn envelop(xml: &str) -> Option<String> {
    fn undeclared(part: &str) -> Option<String> {
        let start = part.len() - part.trim_start().len();
        if !part[start..].starts_with("<?xml ") {
            return Some(part.into());
        }
        let (declaration, rest) = part.split_once("?>")?;
        Some(declaration.matches('\n').chain([rest]).collect())
    }
    let mut ends = xml.match_indices("AppHdr>").map(|(at, name)| at + name.len());
    let is_closing =
        |end: &usize| xml[..*end].rsplit('<').next().is_some_and(|it| it.starts_with('/'));
    let (header, message) = xml.split_at(ends.by_ref().take(2).find(is_closing)?);
    Some(format!("<Envelope>{}{}</Envelope>", undeclared(header)?, undeclared(message)?))
}

/// Refuses a document with another message than that of `header`, or with anything [`UNSUPPORTED`].
fn check_supported(header: Element<'_>, document: Element<'_>) -> Result<()> {
    for element in document.node.descendants().map(|node| Element { node, ..document }) {
        let name = element.name();
        let unsupported = UNSUPPORTED
            .iter()
            .find(|(tag, text, _)| *tag == name && text.is_none_or(|it| it == element.text()));
        if let Some((.., why)) = unsupported {
            return Err(element.error(why));
        } else if name == "GrpHdr" && element.node.id() != header.node.id() {
            return Err(element.error("begins a second message: give each its own file"));
        }
    }
    Ok(())
}

/// Checks each count and sum that the header of a message or of a group states.
fn check_totals(header: Element<'_>, items: &[Item]) -> Result<()> {
    if let Some(count) =
        header.find(&["NbOfTxs"])?.filter(|it| it.text().parse() != Ok(items.len()))
    {
        return Err(count.error(format_args!(
            "is {}, but there are {} transactions",
            count.text(),
            items.len()
        )));
    }
    for name in ["CtrlSum", "TtlIntrBkSttlmAmt", "TtlRtrdIntrBkSttlmAmt"] {
        let Some(sum) = header.find(&[name])? else { continue };
        check_sum(&sum.text(), items, false).map_err(|why| sum.error(why))?;
        if let Some(code) = sum.node.attribute("Ccy")
            && let Some(other) = Item::totals(items)
                .into_keys()
                .find(|it| Some(*it) != Currency::from_iso_4217(code))
        {
            return Err(sum.error(format_args!("is in {code}, but a transaction is in {other}")));
        }
    }
    Ok(())
}

struct Reader<'a> {
    directory: &'a Directory,
    terms: &'a Terms,
    message_id: &'a str,
    ids: IdMaker,
    due: Option<Due>,
    first_due: Option<Timestamp>,
    /// The offset of the message's own time, if it states one. Its sender's days begin by that.
    offset: Option<Offset>,
    /// The dates of the present group, and then those of the message.
    shared_dates: Vec<Element<'a>>,
    /// What the present group and the message add to each transaction's details.
    shared: Shared<'a>,
}

impl<'a> Reader<'a> {
    fn initiation(&mut self, message: Element<'a>) -> Result<Vec<Item>> {
        let (mut items, of_message) = (Vec::new(), self.shared_dates.clone());
        let shared = self.shared.clone();
        for group in message.all("PmtInf") {
            self.shared = shared.with(group)?;
            if let Some(method) =
                group.find(&["PmtMtd"])?.filter(|it| !["TRF", "TRA"].contains(&&*it.text()))
            {
                return Err(method
                    .error(format_args!("is {}, but only transfers can be paid", method.text())));
            }
            self.shared_dates = dates(group).chain(of_message.clone()).collect();
            let (from, first) =
                (parties::account(self.directory, group, Role::Debtor)?, items.len());
            for transaction in group.all("CdtTrfTxInf") {
                items.push(self.payment(transaction, &from, &["Amt", "InstdAmt"], None)?);
            }
            check_totals(group, &items[first..])?;
        }
        Ok(items)
    }

    fn credit_transfer(&mut self, transaction: Element<'_>) -> Result<Item> {
        let from = parties::account(self.directory, transaction, Role::Debtor)?;
        self.payment(transaction, &from, &["IntrBkSttlmAmt"], self.terms.offer_lifetime_ms)
    }

    fn payment(
        &mut self,
        transaction: Element<'_>,
        from: &Resolved,
        amount_at: &[&str],
        lifetime_ms: Option<u32>,
    ) -> Result<Item> {
        let (amount, currency) = money(transaction.require(amount_at)?)?;
        let to = parties::account(self.directory, transaction, Role::Creditor)?;
        let (names, id) =
            identify(transaction.require(&["PmtId"])?, ["InstrId", "EndToEndId", "TxId", "UETR"])?;
        let remittance = transaction.find(&["RmtInf"])?;
        let text = remittance.and_then(|it| it.all("Ustrd").next()).map(Element::text);
        let end_to_end = names.end_to_end.as_deref().filter(|it| *it != "NOTPROVIDED");
        let plain = end_to_end.or(text.as_deref().map(shortened)).unwrap_or_default();
        let structured = remittance.filter(|_| plain.is_empty()).and_then(structured_reference);
        let reference = structured.as_deref().map_or(plain, shortened);
        let line = transaction.line();
        let transfer =
            transfer(from.account, to.account, amount, Some(reference).filter(|it| !it.is_empty()))
                .map_err(|why| FileError::at(line, why))?;

        let details = self.shared.with(transaction)?;
        // An instant payment is made at every hour, whichever business day its scheme books it on.
        let date = self.date(transaction, details.is_instant() && lifetime_ms.is_some())?;
        let mut written = [&from.written, &to.written, reference, &date].join("\0");
        written.extend(
            remittance.into_iter().flat_map(Element::leaves).map(|it| format!("\0{}", it.text())),
        );
        let (id, source) = id.unwrap_or_else(|| self.ids.of_row(self.message_id, from, &to, plain));
        let name = names.transaction.as_deref().filter(|it| *it != "NOTPROVIDED");
        let origin = Origin {
            source,
            written,
            aliases: Aliases::of(Subject::Payment, name, id),
            sender: from.member,
            payer_in_id: Some(from.account_in_id).filter(|it| *it != from.account),
            is_reference_structured: structured.is_some(),
            is_payer_pooled: from.is_pooled,
            is_payee_pooled: to.is_pooled,
            has_own_reason: false,
            assignee: None,
        };
        let is_instant = details.is_instant() && !self.terms.is_lifetime_chosen;
        let instant_ms = if is_instant && details.is_sepa() {
            SEPA_INSTANT_LIFETIME_MS
        } else {
            INSTANT_LIFETIME_MS
        };
        let lifetime_ms = lifetime_ms.map(|it| if is_instant { instant_ms } else { it });
        let deadline =
            transaction.all("AccptncDtTm").next().filter(|_| is_instant && lifetime_ms.is_some());
        Ok(Item {
            line,
            id,
            names,
            action: Action::Pay { transfer, currency, lifetime_ms },
            details: details.into_details(),
            deadline: deadline.and_then(|it| instant_deadline(it, instant_ms)),
            origin,
        })
    }

    fn answers(&self, message: Element<'_>) -> Result<Vec<Item>> {
        let mut items = Vec::new();
        for (transaction, group, verdict) in statuses::read(message)? {
            let parents = || [transaction].into_iter().chain(group);
            let (stated, own) = match verdict {
                Verdict::Accepted => (None, None),
                Verdict::Rejected => {
                    (Some(reason(parents(), "StsRsnInf")?), own_reason(parents(), "StsRsnInf"))
                }
                Verdict::Pending => continue,
            };
            let own = own.filter(|_| stated == NO_REASON.parse().ok());
            let (names, id, original) = original(transaction)?;
            let payer = parties::payer(self.directory, transaction, self.terms.payer)?;
            let action = Action::Answer { payer, rejection: own.or(stated), original };
            let mut item = Item::new(transaction.line(), id, names, action);
            item.origin.has_own_reason = own.is_some();
            items.push(item);
        }
        Ok(items)
    }

    fn payment_return(
        &mut self,
        transaction: Element<'_>,
        group: Option<Element<'_>>,
    ) -> Result<Item> {
        let stated = transaction.require(&["RtrdIntrBkSttlmAmt"])?;
        let ((amount, currency), (names, payment_id, original)) =
            (money(stated)?, original(transaction)?);
        if amount.0 == 0 {
            return Err(stated.error("is zero"));
        }
        let own =
            transaction.text_at(&["RtrId"])?.filter(|it| it != "NOTPROVIDED").map(String::from);
        let (id, source) = match &own {
            Some(own) => (ids::of_return(payment_id, own), IdSource::Transaction),
            None => self.ids.next(&format!("returns\0{}\0{payment_id}", self.message_id)),
        };
        let payer = parties::payer(self.directory, transaction, self.terms.payer)?;
        let reason = reason([transaction].into_iter().chain(group), "RtrRsnInf")?;
        let written = format!("{payment_id}\0{}", self.date(transaction, false)?);
        let aliases = Aliases::of(Subject::Return(payment_id), own.as_deref(), id);
        Ok(Item {
            line: transaction.line(),
            id,
            names: Names { transaction: own, ..names },
            action: Action::Return {
                payer,
                of: ReturnOf { payment_id, reason },
                amount,
                currency,
                original,
            },
            details: self.shared.with(transaction)?.into_details(),
            deadline: None,
            origin: Origin { source, written, aliases, ..Origin::default() },
        })
    }

    /// Notes each date that a transaction, its group or its message asks for. Returns the day of the nearest, if any.
    fn date(&mut self, transaction: Element<'_>, is_due_at_once: bool) -> Result<String> {
        let mut nearest = None;
        for requested in dates(transaction).chain(self.shared_dates.clone()) {
            // Later versions wrap the date in `Dt` or `DtTm`.
            let value =
                requested.find(&["Dt"])?.or(requested.find(&["DtTm"])?).unwrap_or(requested);
            let (date, time) = value.parse(due_time)?;
            nearest.get_or_insert(date);
            self.first_due = Some(self.first_due.map_or(time, |first| first.min(time)));
            let day = (requested.name() == "IntrBkSttlmDt").then_some(date);
            let local = self.offset.zip(day).and_then(|(it, day)| it.to_timestamp(day.into()).ok());
            let time = local.map_or(time, |local| local.min(time));
            if !is_due_at_once && self.due.as_ref().is_none_or(|due| due.time < time) {
                let written = format!("{} is {}", requested.name(), value.text());
                self.due = Some(Due { time, day, line: requested.line(), written });
            }
        }
        Ok(nearest.map(|date| date.to_string()).unwrap_or_default())
    }
}

/// The dates that a header, a group or a transaction asks to be paid on.
fn dates(parent: Element<'_>) -> impl Iterator<Item = Element<'_>> {
    parent.all("ReqdExctnDt").chain(parent.all("IntrBkSttlmDt"))
}

/// A requested day, and when it is due. Without an offset, that is no sooner than the day begins in UTC.
fn due_time(text: &str) -> std::result::Result<(Date, Timestamp), &'static str> {
    const ADVICE: &str = "a date is YYYY-MM-DD";
    let (day, rest) = text.split_at_checked(10).ok_or(ADVICE)?;
    let date: Date = day.parse().map_err(|_| ADVICE)?;
    let begins = Offset::UTC.to_timestamp(date.into()).map_err(|_| ADVICE)?;
    let time = match text.parse() {
        Ok(instant) => instant,
        Err(_) if rest.is_empty() => begins,
        Err(_) if rest.starts_with(['Z', '+', '-']) => {
            begins.max(earliest_time(&format!("{day}T00:00{rest}"))?)
        }
        Err(_) => begins.max(earliest_time(text)?),
    };
    Ok((date, time))
}

/// A time of acceptance without an offset could be hours out, and sets none.
fn instant_deadline(accepted: Element<'_>, lifetime_ms: u32) -> Option<Timestamp> {
    let lifetime = SignedDuration::from_millis(lifetime_ms.into());
    accepted.text().parse::<Timestamp>().ok()?.checked_add(lifetime).ok()
}

fn shortened(reference: &str) -> &str {
    &reference[..reference.floor_char_boundary(TEXT_BYTES_MAX)]
}

/// The creditor's reference in the structured remittance information, or else the number of its first document.
fn structured_reference(remittance: Element<'_>) -> Option<Cow<'_, str>> {
    let named =
        |name| remittance.all("Strd").flat_map(Element::leaves).find(|it| it.name() == name);
    ["Ref", "CdtrRef", "Nb", "AddtlRmtInf"].into_iter().find_map(named).map(Element::text)
}

fn money(amount: Element<'_>) -> Result<(Amount, Currency)> {
    let code = amount.node.attribute("Ccy").ok_or_else(|| amount.lacks(&["Ccy"]))?;
    let currency = Currency::from_iso_4217(code).ok_or_else(|| {
        amount.error(format_args!("is in `{code}`, which is not an ISO 4217 currency"))
    })?;
    Ok((
        amount.parse(|text| currency.parse_amount(text.strip_prefix('+').unwrap_or(text)))?,
        currency,
    ))
}

/// A transaction's names, and the payment id that its UETR or else its transaction id stands for. The payee's
/// messages repeat those two, so they lead to the same id.
fn identify(
    parent: Element<'_>,
    [instruction, end_to_end, transaction, uetr]: [&str; 4],
) -> Result<(Names, Option<(PaymentId, IdSource)>)> {
    let text = |name| parent.text_at(&[name]).map(|text| text.map(String::from));
    let names = Names {
        instruction: text(instruction)?,
        end_to_end: text(end_to_end)?,
        transaction: text(transaction)?,
    };
    let uetr = parent.find(&[uetr])?.map(|it| it.parse(str::parse)).transpose()?;
    let id = uetr.map(|id| (id, IdSource::Unique)).or_else(|| by_transaction_id(&names));
    Ok((names, id))
}

fn by_transaction_id(names: &Names) -> Option<(PaymentId, IdSource)> {
    Some((ids::of_transaction(names.transaction.as_ref()?)?, IdSource::Transaction))
}

/// The payment that a status or a return is about.
pub(super) fn original(transaction: Element<'_>) -> Result<(Names, PaymentId, Original)> {
    let (names, id) =
        identify(transaction, ["OrgnlInstrId", "OrgnlEndToEndId", "OrgnlTxId", "OrgnlUETR"])?;
    let (id, _) = id.ok_or_else(|| transaction.error("has neither OrgnlUETR nor OrgnlTxId"))?;
    let amount = transaction.find(&["OrgnlIntrBkSttlmAmt"])?;
    let amount = amount.or(transaction.find(&["OrgnlTxRef", "IntrBkSttlmAmt"])?);
    // A payment under a UUID may have come from no message, and then has no EndToEndId as its reference.
    let is_uuid = has_original_uuid(transaction)?;
    let reference = names.end_to_end.clone().filter(|it| it != "NOTPROVIDED" && !is_uuid);
    Ok((names, id, Original { money: amount.map(money).transpose()?, reference }))
}

fn has_original_uuid(transaction: Element<'_>) -> Result<bool> {
    let id = transaction.text_at(&["OrgnlUETR"])?.or(transaction.text_at(&["OrgnlTxId"])?);
    Ok(id.is_some_and(|it| it.parse::<PaymentId>().is_ok()))
}

/// The first reason that any of `parents` gives.
fn reason<'a>(parents: impl Iterator<Item = Element<'a>>, information: &str) -> Result<Reason> {
    let code = parents
        .flat_map(|parent| parent.all(information))
        .find_map(|it| it.find(&["Rsn", "Cd"]).transpose())
        .transpose()?;
    code.map_or_else(
        || Ok(NO_REASON.parse().expect("it is a reason")),
        |code| code.parse(str::parse),
    )
}

/// The first proprietary reason that any of `parents` gives, if it has the form of a code.
fn own_reason<'a>(parents: impl Iterator<Item = Element<'a>>, information: &str) -> Option<Reason> {
    let mut stated = parents.flat_map(|parent| parent.all(information));
    stated.find_map(|it| it.text_at(&["Rsn", "Prtry"]).ok()??.parse().ok())
}

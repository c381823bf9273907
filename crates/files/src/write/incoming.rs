//! The message that tells a bank of a payment to it: a pacs.008, or a pacs.004 for a return.
//!
//! The amount, the payment id, the date, the two members and their accounts are the ledger's. All else is the payer's
//! word.

use std::{
    fmt::Display,
    io::{Result, Write},
};

use kestrel_client::{Client, Error, FeedEntry, FeedEvent};
use kestrel_types::{
    BusinessDate, Currency, Details, EventKind, MemberId, Operation, PaymentId, Place, ReturnOf,
    Timestamp, Transfer,
};
use serde_json::{Value, json};

use super::{
    calendar::date_at,
    currencies::Currencies,
    draft::{self, Draft},
    originals::Earlier,
    xml::{Layout, Xml, identifier, time, uetr, unhyphenated},
};
use crate::{
    Directory,
    labels::{Labels, label},
};

pub(super) const UNKNOWN: &str = "NOTPROVIDED";

/// An offer to the member, or money that reached it unasked.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the feed's entries and events have the same")]
pub struct Incoming {
    pub place: Place,
    /// Which of a linked request's transfers it is, from 0.
    pub leg: u32,
    pub time: Timestamp,
    /// The paying member. The ledger names it only if the payment has an id.
    pub payer: Option<MemberId>,
    pub payee: MemberId,
    pub id: Option<PaymentId>,
    pub transfer: Transfer,
    pub currency: Currency,
    /// If it is an offer, which has paid nothing: how long it stays open.
    pub lifetime_ms: Option<u32>,
    pub returns: Option<ReturnOf>,
    pub details: Option<Details>,
    /// If it is a return of a payment that is retained, that payment.
    pub(super) original: Option<Earlier>,
    /// The date of the last business day that was closed before it.
    pub(super) closed: Option<BusinessDate>,
}

impl Incoming {
    /// Those in a part of the member's feed, in their order. An accepted offer is not told a second time.
    pub(super) async fn among(
        client: &Client,
        currencies: &mut Currencies,
        entries: &[FeedEntry],
        events: &[FeedEvent],
    ) -> std::result::Result<Vec<Self>, Error> {
        let payee = client.identity().member;
        // Money that the member moves between its own accounts comes in only if it is also told as going out.
        let is_told = |entry: &&FeedEntry| {
            entry.sent.as_ref().is_none_or(|it| told_transfer(&it.request.operation).is_some())
        };
        let credits = entries.iter().filter(is_told).flat_map(|it| &it.received);
        let accounts = Vec::from_iter(credits.filter_map(|it| Some([it.to, it.from?])));
        let mut currencies = currencies.of_payments(client, &accounts).await?.into_iter();
        let mut all = Vec::new();
        for &FeedEntry { place, time, ref received, .. } in entries.iter().filter(is_told) {
            for credit in received {
                let Some(from) = credit.from else { continue };
                let currency = currencies.next().expect("each credit has one");
                let reference = credit.reference.as_deref().map(Box::from);
                all.push(Self {
                    place,
                    leg: credit.leg,
                    time,
                    payer: credit.payer,
                    payee,
                    id: credit.payment_id,
                    transfer: Transfer { from, to: credit.to, amount: credit.amount, reference },
                    currency,
                    lifetime_ms: None,
                    returns: credit.returns,
                    details: credit.details.clone(),
                    original: None,
                    closed: None,
                });
            }
        }
        for &FeedEvent { place, time, ref event, ref details } in events {
            if let EventKind::Offered { id, lifetime_ms } = event.kind
                && event.payee == payee
            {
                all.push(Self {
                    place,
                    leg: 0,
                    time,
                    payer: Some(event.payer),
                    payee,
                    id: Some(id),
                    transfer: event.payment().transfer,
                    currency: event.currency,
                    lifetime_ms: Some(lifetime_ms),
                    returns: None,
                    details: details.clone(),
                    original: None,
                    closed: None,
                });
            }
        }
        all.sort_by_key(|it| (it.place, it.leg));
        Ok(all)
    }

    /// Writes a pacs.008.001.08 or a pacs.004.001.10. The same payment always gives the same message.
    pub fn write(&self, out: impl Write, directory: &Directory) -> Result<()> {
        self.write_as((out, Layout::Indented), directory)
    }

    pub(super) fn write_as(&self, out: (impl Write, Layout), directory: &Directory) -> Result<()> {
        let (names, element) = match self.returns {
            None => (["pacs.008.001.08", "FIToFICstmrCdtTrf"], "CdtTrfTxInf"),
            Some(_) => (["pacs.004.001.10", "PmtRtr"], "TxInf"),
        };
        let transaction = self.transaction(directory)?;
        let header = json!({ "NbOfTxs": "1", "SttlmInf": { "SttlmMtd": "CLRG" } });
        // Two payers may choose one MsgId, and one message may pay a bank twice.
        Xml::message_with(out, names, &self.name(), time(self.time)?, &header, |xml| {
            xml.within(&[element], |xml| xml.elements(&transaction))
        })
    }

    /// The elements of its message's one transaction.
    pub(super) fn transaction(&self, directory: &Directory) -> Result<Value> {
        draft::check_currency(self.currency)?;
        let (mut draft, recorded) = (Draft::of(self.details.as_ref()), time(self.time)?);
        draft.take(&["MsgId"]);
        draft.take(&["PmtInfId"]);
        let (kind, mut placed) = match self.returns {
            None => ("Transfer", self.transfer(&mut draft, directory)),
            Some(of) => ("Return", self.payment_return(&mut draft, of, directory)),
        };
        let settled =
            self.lifetime_ms.is_none().then(|| json!({ "CdtDtTm": format!("{recorded:.3}") }));
        for (name, truth) in [
            ("IntrBkSttlmDt", json!(date_at(self.time, self.closed).to_string())),
            ("SttlmTmIndctn", settled.into()),
            ("InstgAgt", self.payer.map(draft::agent).into()),
            ("InstdAgt", draft::agent(self.payee)),
        ] {
            placed[name] = draft.overrule(&[name], truth);
        }
        draft.place_rest(&mut placed);
        draft.finish(kind, placed)
    }

    /// `offered`, `settled` or `returned`.
    pub fn code(&self) -> &'static str {
        match (self.lifetime_ms, self.returns) {
            (Some(_), _) => "offered",
            (None, Some(_)) => "returned",
            (None, None) => "settled",
        }
    }

    /// Its place, its leg and the end of its time. A recovery may give the place of a lost payment to another.
    pub fn name(&self) -> String {
        message_name(self.place, self.leg, self.time)
    }

    fn transfer(&self, draft: &mut Draft<'_>, directory: &Directory) -> Value {
        let Transfer { from, to, amount, ref reference } = self.transfer;
        let names = Labels::of(self.id, self.details.as_ref(), reference.as_deref()).names;
        let reference = reference
            .as_deref()
            .filter(|it| draft.lacks(&["PmtId", "EndToEndId"]) || label(it) != names.end_to_end);
        let end_to_end = draft.relabel(&["PmtId", "EndToEndId"], names.end_to_end);
        let ids = json!({
            "InstrId": draft.relabel(&["PmtId", "InstrId"], names.instruction),
            "EndToEndId": if end_to_end.is_null() { UNKNOWN.into() } else { end_to_end },
            "TxId": draft.relabel(&["PmtId", "TxId"], names.transaction),
            "UETR": draft.overrule(&["PmtId", "UETR"], self.id.and_then(uetr).into()),
            "ClrSysRef": draft.overrule(&["PmtId", "ClrSysRef"], self.clearing_reference()),
        });
        let mut placed = json!({ "PmtId": ids });
        placed["IntrBkSttlmAmt"] =
            draft.overrule(&["IntrBkSttlmAmt"], draft::amount(amount, self.currency));
        for (role, member, account) in [("Dbtr", self.payer, from), ("Cdtr", Some(self.payee), to)]
        {
            let [agent, own, of_agent] = ["Agt", "Acct", "AgtAcct"].map(|it| format!("{role}{it}"));
            let stated = [draft.take(&[&agent]), draft.take(&[&own])];
            let names_account = !stated[1].is_null();
            let [mut stated_agent, stated_own] = draft.party(stated, (member, account), directory);
            if let Some(payer) = member.filter(|_| role == "Dbtr") {
                stated_agent = stated_agent.map(|it| draft.leading_to(it, payer, directory));
            }
            let unknown = || json!({ "FinInstnId": { "Othr": { "Id": UNKNOWN } } });
            placed[&agent] = stated_agent.or(member.map(draft::agent)).unwrap_or_else(unknown);
            placed[&own] = match stated_own {
                Some(own) => own,
                // Any account in place of a false one would be taken for the customer's.
                None if names_account => Value::Null,
                None => draft::account(account, directory),
            };
            placed[&of_agent] = draft.overrule(&[&of_agent], draft::numbered_account(account));
        }
        for (name, kind, otherwise) in [
            ("ChrgBr", "Bearer", json!("SLEV")),
            ("Dbtr", "Party", json!({ "Nm": UNKNOWN })),
            ("Cdtr", "Party", json!({ "Nm": UNKNOWN })),
            ("RmtInf", "Remittance", reference.map(draft::remittance).into()),
        ] {
            placed[name] = draft.take_valid(&[name], kind).unwrap_or(otherwise);
        }
        placed
    }

    fn payment_return(&self, draft: &mut Draft<'_>, of: ReturnOf, directory: &Directory) -> Value {
        let mut placed = draft.original(of.payment_id, self.original.as_ref());
        let amount = draft::amount(self.transfer.amount, self.currency);
        let reference = self.transfer.reference.as_deref().and_then(identifier);
        let own = draft.take_valid(&["RtrId"], "35").or(reference.map(Value::from));
        placed["RtrId"] = own.or(self.id.map(|it| unhyphenated(it).into())).into();
        placed["RtrdIntrBkSttlmAmt"] = draft.overrule(&["RtrdIntrBkSttlmAmt"], amount);
        placed["ClrSysRef"] = draft.overrule(&["ClrSysRef"], self.clearing_reference());
        placed["RtrRsnInf"] = draft.reason(of);
        for path in [["OrgnlTxRef", "DbtrAgt"], ["RtrChain", "CdtrAgt"]] {
            draft.correct_payer(path, self.payee, directory);
        }
        placed
    }

    fn clearing_reference(&self) -> Value {
        format!("{}:{}", self.place.height, self.place.index).into()
    }
}

pub(super) fn message_name(place: Place, part: impl Display, time: Timestamp) -> String {
    format!("{}-{}-{part}-{:08x}", place.height, place.index, time.0 as u32)
}

/// The id and the transfer of a request of the member's own, if its stream tells how that ends.
pub(super) fn told_transfer(operation: &Operation) -> Option<(PaymentId, &Transfer)> {
    let transfer = match operation.inner() {
        Operation::Transfer(transfer) | Operation::Offer { transfer, .. } => transfer,
        Operation::Return(it) => &it.transfer,
        _ => return None,
    };
    // A transfer of nothing is a claim.
    operation.payment_id().filter(|_| transfer.amount.0 > 0).map(|id| (id, transfer))
}

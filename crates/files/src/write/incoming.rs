//! The message that tells a bank of a payment to it: a pacs.008, or a pacs.004 for a return.
//!
//! The amount, the payment id, the date, the two members and their accounts are the ledger's. All else is the payer's
//! word.

use std::{
    collections::HashMap,
    fmt::Display,
    io::{Result, Write},
};

use kestrel_client::{Client, Error, FeedEntry, FeedEvent, Freshness};
use kestrel_types::{
    AccountId, Currency, Details, EventKind, MemberId, Operation, PaymentId, Place, ReturnOf,
    Timestamp, Transfer,
};
use serde_json::{Value, json};

use super::{
    draft::{self, Draft},
    xml::{Layout, Xml, identifier, time, uetr, unhyphenated},
};
use crate::{Directory, ids};

pub(super) const UNKNOWN: &str = "NOTPROVIDED";

/// The currencies of the member's accounts, as far as they have been read.
#[derive(Default)]
pub(super) struct Currencies(HashMap<AccountId, Currency>);

impl Currencies {
    const KNOWN_MAX: usize = 1 << 20;

    pub(super) async fn of(
        &mut self,
        client: &Client,
        account: AccountId,
    ) -> std::result::Result<Currency, Error> {
        if let Some(known) = self.0.get(&account) {
            return Ok(*known);
        } else if self.0.len() == Self::KNOWN_MAX {
            self.0.clear();
        }
        let currency = client.balance(account, Freshness::Session).await?.currency;
        Ok(*self.0.entry(account).or_insert(currency))
    }
}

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
}

impl Incoming {
    /// Those in a part of the member's feed, in their order. An accepted offer is not told a second time.
    pub async fn among(
        client: &Client,
        entries: Vec<FeedEntry>,
        events: Vec<FeedEvent>,
    ) -> std::result::Result<Vec<Self>, Error> {
        Self::among_with(client, &mut Currencies::default(), &entries, &events).await
    }

    pub(super) async fn among_with(
        client: &Client,
        currencies: &mut Currencies,
        entries: &[FeedEntry],
        events: &[FeedEvent],
    ) -> std::result::Result<Vec<Self>, Error> {
        let payee = client.identity().member;
        let is_acceptance = |entry: &FeedEntry| {
            entry
                .sent
                .as_ref()
                .is_some_and(|it| matches!(it.request.operation, Operation::Accept { .. }))
        };
        let mut all = Vec::new();
        for &FeedEntry { place, time, ref received, .. } in
            entries.iter().filter(|it| !is_acceptance(it))
        {
            for credit in received {
                let Some(from) = credit.from else { continue };
                let currency = currencies.of(client, credit.to).await?;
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
            Some(of) => ("Return", self.payment_return(&mut draft, of)),
        };
        let settled =
            self.lifetime_ms.is_none().then(|| json!({ "CdtDtTm": format!("{recorded:.3}") }));
        for (name, truth) in [
            ("IntrBkSttlmDt", json!(recorded.strftime("%F").to_string())),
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
        let [transaction, uetr] = name(draft, [&["PmtId", "TxId"], &["PmtId", "UETR"]], self.id);
        let stated = draft.take_valid(&["PmtId", "EndToEndId"], "35");
        let reference =
            reference.as_deref().filter(|it| stated.as_ref().is_none_or(|stated| stated != it));
        let end_to_end = stated.or_else(|| Some(identifier(reference?)?.into()));
        let ids = json!({
            "InstrId": draft.take(&["PmtId", "InstrId"]),
            "EndToEndId": end_to_end.unwrap_or(UNKNOWN.into()),
            "TxId": transaction,
            "UETR": uetr,
            "ClrSysRef": draft.overrule(&["PmtId", "ClrSysRef"], self.clearing_reference()),
        });
        let mut placed = json!({ "PmtId": ids });
        placed["IntrBkSttlmAmt"] =
            draft.overrule(&["IntrBkSttlmAmt"], draft::amount(amount, self.currency));
        for (role, member, account) in [("Dbtr", self.payer, from), ("Cdtr", Some(self.payee), to)]
        {
            let [agent, own, of_agent] = ["Agt", "Acct", "AgtAcct"].map(|it| format!("{role}{it}"));
            let stated = [draft.take(&[&agent]), draft.take(&[&own])];
            let [stated_agent, stated_own] = draft.party(stated, (member, account), directory);
            let unknown = || json!({ "FinInstnId": { "Othr": { "Id": UNKNOWN } } });
            placed[&agent] = stated_agent.or(member.map(draft::agent)).unwrap_or_else(unknown);
            placed[&own] = stated_own.unwrap_or_else(|| draft::account(account, directory));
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

    fn payment_return(&self, draft: &mut Draft<'_>, of: ReturnOf) -> Value {
        let [transaction, uetr] =
            name(draft, [&["OrgnlTxId"], &["OrgnlUETR"]], Some(of.payment_id));
        let amount = draft::amount(self.transfer.amount, self.currency);
        let reference = self.transfer.reference.as_deref().and_then(identifier);
        let own = draft.take_valid(&["RtrId"], "35").or(reference.map(Value::from));
        json!({
            "RtrId": own.or(self.id.map(|it| unhyphenated(it).into())),
            "OrgnlTxId": transaction,
            "OrgnlUETR": uetr,
            "RtrdIntrBkSttlmAmt": draft.overrule(&["RtrdIntrBkSttlmAmt"], amount),
            "ClrSysRef": draft.overrule(&["ClrSysRef"], self.clearing_reference()),
            "RtrRsnInf": draft.reason(of),
        })
    }

    fn clearing_reference(&self) -> Value {
        format!("{}:{}", self.place.height, self.place.index).into()
    }
}

pub(super) fn message_name(place: Place, part: impl Display, time: Timestamp) -> String {
    format!("{}-{}-{part}-{:08x}", place.height, place.index, time.0 as u32)
}

/// The `TxId` and the UETR. An answer or a return that repeats them must lead to the payment `id`, and to no other.
pub(super) fn name(
    draft: &mut Draft<'_>,
    [transaction, unique]: [&[&str]; 2],
    id: Option<PaymentId>,
) -> [Value; 2] {
    let unique = draft.overrule(unique, id.and_then(uetr).into());
    let stated = draft.take(transaction);
    match id.and_then(|id| transaction_id_instead(&stated, id)) {
        Some(instead) => {
            draft.note_loss(!stated.is_null() && stated != UNKNOWN);
            [instead.into(), unique]
        }
        None => [stated, unique],
    }
}

/// The `TxId` that leads to the payment `id`, if that is no UETR and the `stated` one does not.
pub(super) fn transaction_id_instead(stated: &Value, id: PaymentId) -> Option<String> {
    let leads_to_it = || {
        stated.as_str().and_then(identifier).is_some_and(|it| ids::of_transaction(&it) == Some(id))
    };
    (uetr(id).is_none() && !leads_to_it()).then(|| unhyphenated(id))
}

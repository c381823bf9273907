//! An account's entries, page by page.

use kestrel_api::{Cursor, currency, pb};
use kestrel_types::{
    AccountId, Balance, Currency, Details, Height, PaymentId, Place, ReturnOf, Timestamp,
};

use crate::{Client, Error, Freshness, Read, call::ledger, observers::Reach};

/// Which entries a statement covers. The default is all that are retained.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Period {
    /// The first block.
    pub from_height: Option<Height>,
    /// The last block, included.
    pub to_height: Option<Height>,
    /// The earliest block time, included.
    pub from_time: Option<Timestamp>,
    /// The end in block time, excluded.
    pub to_time: Option<Timestamp>,
    /// The [`next`](Statement::next) of the previous page.
    pub cursor: Option<Cursor>,
    /// About how many entries a page holds: 100 by default, 1,000 at most.
    pub limit: Option<u32>,
    /// Whether to give each entry's [details](Entry::details), which takes longer.
    pub with_details: bool,
}

/// One page. The opening balance and the changes add up to the closing balance.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Statement {
    /// What its sums are in.
    pub currency: Currency,
    /// The balance before the first entry.
    pub opening_balance: Balance,
    /// In the order of the log.
    pub entries: Vec<Entry>,
    /// The balance after the last entry, and the next page's opening balance.
    pub closing_balance: Balance,
    /// Where the next page starts, or `None` on the last.
    pub next: Option<Cursor>,
    /// Whether the period had not ended, so that the same request may later give more entries.
    pub interim: bool,
    /// The first retained height, if the period names no start and older history is past retention.
    /// The statement lacks any entries before it.
    pub truncated_before: Option<Height>,
}

/// One change to an account's balance.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// The place of its request.
    pub place: Place,
    /// Which of a linked request's transfers it is, from 0.
    pub leg: u32,
    /// The block's time.
    pub time: Timestamp,
    /// The other account, or `None` for money that the operator issued.
    pub counterparty: Option<AccountId>,
    /// Negative for a debit.
    pub change: Balance,
    /// The balance after it.
    pub balance: Balance,
    /// The payer's reference.
    pub reference: Option<String>,
    /// The payer's id for the payment.
    pub payment_id: Option<PaymentId>,
    /// The payment that it gives back, if it is a return.
    pub returns: Option<ReturnOf>,
    /// The payment's details, if it has any and they were [asked for](Period::with_details).
    pub details: Option<Details>,
    /// Whether they were asked for and cannot be known, since the accepted offer itself is past retention.
    pub details_unknown: bool,
}

impl From<&Entry> for pb::StatementEntry {
    fn from(entry: &Entry) -> Self {
        Self {
            height: entry.place.height.0,
            index: entry.place.index,
            leg: entry.leg,
            time_us: entry.time.0,
            counterparty: entry.counterparty.map(|account| account.0),
            change: entry.change.0,
            balance: entry.balance.0,
            reference: entry.reference.clone().unwrap_or_default(),
            payment_id: entry.payment_id.map(|id| id.to_string()),
            returns: entry.returns.map(Into::into),
            details: entry.details.clone().map(Into::into),
            details_unknown: entry.details_unknown.then_some(true),
        }
    }
}

impl Client {
    /// One page of the statement of `account`. Any replica can serve any page.
    pub async fn statement(
        &self,
        account: AccountId,
        period: Period,
        freshness: Freshness,
    ) -> Result<Read<Statement>, Error> {
        let request = |token| pb::GetStatementRequest {
            account: account.0,
            from_height: period.from_height.map(|height| height.0),
            to_height: period.to_height.map(|height| height.0),
            from_time_us: period.from_time.map(|time| time.0),
            to_time_us: period.to_time.map(|time| time.0),
            cursor: period.cursor.map(Into::into),
            limit: period.limit.unwrap_or_default(),
            reference: String::new(),
            with_details: period.with_details.then_some(true),
            token,
        };
        let get = |to, it| async { ledger(to).get_statement(it).await };
        let is_cut = |page: &pb::GetStatementResponse| page.truncated_before.is_some();
        let (read, page) =
            self.read_with(freshness, request, get, Reach::Archived(&is_cut)).await?;
        let entry = |entry: pb::StatementEntry| {
            Ok(Entry {
                details_unknown: entry.details_unknown(),
                details: kestrel_api::details(entry.details)?,
                returns: entry.returns.map(TryInto::try_into).transpose()?,
                payment_id: entry.payment_id.as_deref().map(kestrel_api::payment_id).transpose()?,
                place: Place { height: Height(entry.height), index: entry.index },
                leg: entry.leg,
                time: Timestamp(entry.time_us),
                counterparty: entry.counterparty.map(AccountId),
                change: Balance(entry.change),
                balance: Balance(entry.balance),
                reference: Some(entry.reference).filter(|reference| !reference.is_empty()),
            })
        };
        let value = Statement {
            interim: page.interim(),
            truncated_before: page.truncated_before.map(Height),
            currency: currency(&page.currency)?,
            opening_balance: Balance(page.opening_balance),
            entries: page.entries.into_iter().map(entry).collect::<Result<_, Error>>()?,
            closing_balance: Balance(page.closing_balance),
            next: page.next.map(Cursor::from),
        };
        // A replica may take a cursor for a token, so only a first page is known to be linearizable.
        let height = match period.cursor {
            None => self.finish_read(read, page.height),
            Some(_) => self.observe(page.height),
        };
        Ok(Read { value, height })
    }
}

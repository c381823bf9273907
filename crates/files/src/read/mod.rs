//! From bytes to a checked [`PaymentFile`].

mod absent;
mod cost;
mod details;
mod element;
mod iso20022;
mod json;
mod parties;
mod recalls;
mod statuses;
mod table;
#[cfg(test)]
mod tests;

use std::collections::HashMap;

use jiff::{Timestamp, civil::DateTime, tz};
use kestrel_types::{AccountId, Amount, Currency, TEXT_BYTES_MAX, Transfer};

pub(crate) use self::iso20022::NO_REASON;
pub(crate) use self::json::MARGIN as JSON_MARGIN;
pub use self::json::{INSTRUCTIONS_MAX, Unreadable};
use crate::{Action, Directory, FileError, Item, PaymentFile, Terms, text::decode};

/// What a program has sent to a connector.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Input {
    /// An ISO 20022 message.
    Message(PaymentFile),
    /// One instruction in JSON.
    Instruction(PaymentFile),
    /// An array of them, which each stand alone.
    Instructions(Vec<Result<PaymentFile, Unreadable>>),
}

impl Input {
    /// What could be read, with `None` for each instruction that could not.
    pub fn files(&mut self) -> Vec<Option<&mut PaymentFile>> {
        match self {
            Self::Message(file) | Self::Instruction(file) => vec![Some(file)],
            Self::Instructions(all) => all.iter_mut().map(|it| it.as_mut().ok()).collect(),
        }
    }

    /// Reads a message as [`PaymentFile::read`] does, or JSON, to which the `terms` do not apply.
    pub fn read(bytes: &[u8], directory: &Directory, terms: &Terms) -> Result<Self, FileError> {
        let text = decode(bytes)?;
        match text.trim_start().chars().next() {
            Some('<') => PaymentFile::read_text(&text, directory, terms).map(Self::Message),
            Some('{') => json::read_one(&text, directory).map(Self::Instruction),
            Some('[') => json::read_all(&text, directory).map(Self::Instructions),
            _ => Err(FileError::Whole("this is neither an ISO 20022 message nor JSON".into())),
        }
    }
}

impl PaymentFile {
    /// Reads CSV, or any version of a message that a member sends. Its content says which.
    pub fn read(bytes: &[u8], directory: &Directory, terms: &Terms) -> Result<Self, FileError> {
        Self::read_text(&decode(bytes)?, directory, terms)
    }

    fn read_text(text: &str, directory: &Directory, terms: &Terms) -> Result<Self, FileError> {
        let read = if text.trim_start().starts_with('<') { iso20022::read } else { table::read };
        let mut file = read(text, directory, terms)?;
        if terms.without_details {
            file.items.iter_mut().for_each(|it| it.details = Vec::new());
        }
        let count = file.items.len();
        if count == 0 {
            return Err(FileError::Whole("the file has nothing to send".into()));
        } else if let Some(expected) = terms.count.filter(|expected| *expected != count) {
            return Err(FileError::Whole(format!(
                "the count is {expected}, but the file has {count} transactions"
            )));
        } else if let Some(total) = &terms.total {
            check_sum(total, &file.items, file.is_csv())
                .map_err(|why| FileError::Whole(format!("the total {why}")))?;
        }
        let mut lines = HashMap::with_capacity(count);
        for item @ Item { id, line, action, .. } in &file.items {
            let payer = if let Action::Answer { payer, .. } = action { *payer } else { None };
            let ids = [(Some(*id), "id"), (item.id_without_uetr(), "TxId")];
            for (id, kind) in ids.into_iter().filter_map(|(id, kind)| Some((id?, kind))) {
                if let Some(first) = lines.insert((id, payer), line) {
                    let why =
                        format!("this has the same {kind} as the transaction at line {first}");
                    return Err(FileError::At(*line, why));
                }
            }
        }
        Ok(file)
    }
}

/// The earliest moment that a date or a time can mean. One without an offset may be that of the easternmost zone.
pub fn earliest_time(text: &str) -> Result<Timestamp, &'static str> {
    let local = |_| tz::offset(14).to_timestamp(text.parse::<DateTime>()?);
    text.parse().or_else(local).map_err(|_| "a time is YYYY-MM-DD, or YYYY-MM-DDThh:mm:ssZ")
}

/// A control sum adds up the amounts as they are written, whatever their currencies. If it `needs_decimals`, it
/// cannot be the sum of a column of minor units.
fn check_sum(stated: &str, items: &[Item], needs_decimals: bool) -> Result<(), String> {
    let totals = Item::totals(items);
    let finest = totals.keys().copied().max_by_key(|it| it.decimals()).unwrap_or(Currency::EUR);
    let decimals = |currency: Currency| u32::from(currency.decimals().unwrap_or(0));
    let sum: u128 =
        totals.iter().map(|(it, sum)| sum * 10u128.pow(decimals(finest) - decimals(*it))).sum();
    let written_decimals = stated.split_once('.').map_or(0, |(_, fraction)| fraction.len());
    match finest.parse_amount(stated.strip_prefix('+').unwrap_or(stated)) {
        Ok(_) if needs_decimals && written_decimals != decimals(finest) as usize => Err(format!(
            "is {stated}, but {finest} has {} decimals: write the total with them, and amounts in whole units",
            decimals(finest)
        )),
        Ok(Amount(minor)) if u128::from(minor) == sum => Ok(()),
        Ok(_) => {
            Err(format!("is {stated}, but the amounts add up to {}", finest.format_amount(sum)))
        }
        Err(why) => Err(format!("is `{stated}`, but {why}")),
    }
}

/// Refuses here what the ledger would, since its refusal would use the payment's id up.
fn transfer(
    from: AccountId,
    to: AccountId,
    amount: Amount,
    reference: Option<&str>,
) -> Result<Transfer, String> {
    if amount.0 == 0 {
        Err("the amount is zero".into())
    } else if from == to {
        Err(format!("account {from} would pay itself"))
    } else if reference.is_some_and(|text| text.len() > TEXT_BYTES_MAX) {
        Err(format!("the reference is longer than {TEXT_BYTES_MAX} bytes"))
    } else {
        Ok(Transfer { from, to, amount, reference: reference.map(Box::from) })
    }
}

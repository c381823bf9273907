//! Reads the opening accounts from their file.

use std::io::Read;

use kestrel_sheet::{Columns, SheetError, id_number, whole_number};
use kestrel_types::{AccountId, Amount, Currency, MemberId};

use super::{GenesisAccount, GenesisError};

const COLUMNS: Columns =
    Columns { required: &["account", "member", "balance"], optional: &["currency"] };

const ID_ADVICE: &str = "write a whole number with all of its digits";
const BALANCE_ADVICE: &str =
    "write a whole number of minor units that is not negative, such as 123450 for 1,234.50";
const CURRENCY_ADVICE: &str = "write an ISO 4217 code, such as EUR";

impl GenesisAccount {
    /// Reads CSV whose header names `account`, `member`, `balance` and perhaps `currency`, in any
    /// order, and nothing else. An account that names no currency holds euros, but only in a file
    /// that names no other currency.
    pub fn from_csv(input: impl Read) -> Result<Vec<Self>, GenesisError> {
        let (mut accounts, mut first_blank_line) = (Vec::new(), None);
        kestrel_sheet::read::<SheetError>(input, &COLUMNS, |row| {
            let id = AccountId(row.required("account", id_number, ID_ADVICE)?);
            let owner = MemberId(row.required("member", id_number, ID_ADVICE)?);
            let balance = Amount(row.required("balance", whole_number, BALANCE_ADVICE)?);
            let currency = row.optional("currency", Currency::from_iso_4217, CURRENCY_ADVICE)?;
            if currency.is_none() && first_blank_line.is_none() {
                first_blank_line = Some(row.line);
            }
            accounts.push(Self { id, owner, currency: currency.unwrap_or(Currency::EUR), balance });
            Ok(())
        })?;
        let other = accounts.iter().map(|it| it.currency).find(|it| *it != Currency::EUR);
        match first_blank_line.zip(other) {
            Some((line, other)) => Err(GenesisError::BlankCurrency(line, other)),
            None => Ok(accounts),
        }
    }
}

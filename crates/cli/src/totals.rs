//! The control totals of the opening accounts, which show a file that was cut short or mistyped.

use std::{collections::BTreeMap, fmt, str::FromStr};

use anyhow::{Context, Error, Result, ensure};
use kestrel_ledger::GenesisAccount;
use kestrel_types::Currency;
use serde_json::{Value, json};

/// The accounts and the money of each currency.
pub(crate) struct Totals(BTreeMap<Currency, Total>);

#[derive(Default)]
struct Total {
    accounts: u64,
    minor_units: u128,
}

/// What the operator says that a currency's balances add up to.
#[derive(Clone, Copy)]
pub(crate) struct ExpectedTotal {
    currency: Currency,
    minor_units: u128,
}

impl FromStr for ExpectedTotal {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (currency, amount) = text.split_once('=').context("write it as EUR=123450")?;
        let minor_units = amount.parse().context("the total is a whole number of minor units")?;
        Ok(Self { currency: currency.to_uppercase().parse()?, minor_units })
    }
}

impl Totals {
    pub(crate) fn of(accounts: &[GenesisAccount]) -> Self {
        let mut totals = BTreeMap::<_, Total>::new();
        for account in accounts {
            let total = totals.entry(account.currency).or_default();
            total.accounts += 1;
            total.minor_units += u128::from(account.balance.0);
        }
        Self(totals)
    }

    /// Every currency must have a total. A missing one is not suggested, since it would be copied.
    pub(crate) fn check(&self, expected: &[ExpectedTotal]) -> Result<()> {
        ensure!(
            !expected.is_empty(),
            "--genesis needs --total CURRENCY=MINOR_UNITS for each currency, since a file that was cut \
             short can look whole: take it from the system that made the file. For a generated ledger \
             that holds no real money, give --no-total"
        );
        for ExpectedTotal { currency, minor_units } in expected {
            let found = self.0.get(currency).map_or(0, |total| total.minor_units);
            ensure!(
                found == *minor_units,
                "the opening balances in {currency} add up to {found} minor units, and --total says \
                 {minor_units}: check that the file is whole"
            );
        }
        for (currency, Total { accounts, .. }) in &self.0 {
            ensure!(
                expected.iter().any(|it| it.currency == *currency),
                "--total does not name {currency}, which {accounts} of the opening accounts hold"
            );
        }
        Ok(())
    }

    pub(crate) fn to_json(&self) -> Value {
        let one = |(currency, total): (&Currency, &Total)| {
            let (currency, sum) = (currency.to_string(), total.minor_units.to_string());
            json!({ "currency": currency, "accounts": total.accounts, "total": sum })
        };
        self.0.iter().map(one).collect()
    }
}

/// A paragraph with a line for each currency, or nothing if there are no accounts.
impl fmt::Display for Totals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0.is_empty() {
            return Ok(());
        }
        writeln!(f, "It opens with:\n")?;
        for (currency, Total { accounts, minor_units }) in &self.0 {
            let noun = if *accounts == 1 { "account" } else { "accounts" };
            writeln!(f, "  {currency}  {minor_units} minor units in {accounts} {noun}")?;
        }
        writeln!(f)
    }
}

//! Currencies as ISO 4217 defines them, and operations that state theirs.
//!
//! The list of codes changes over the years, so no rule depends on it. It is checked where a currency
//! enters the ledger: in a genesis, and at the gateway.

use serde::{Deserialize, Serialize};

use crate::{Amount, Currency, Operation, payment_id::decode_in_currency};

/// An operation that is refused unless its paying account holds this currency.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InCurrency {
    /// What the sender takes its amount to be in.
    pub currency: Currency,
    /// One that [takes a currency](Operation::takes_currency). Any other is malformed.
    #[serde(deserialize_with = "decode_in_currency")]
    pub operation: Operation,
}

/// Why text is not an amount of some currency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message explains its variant")]
pub enum InvalidAmount {
    #[error("an amount is a decimal number with no sign, such as 1234.50")]
    NotDecimal,
    #[error("{0} has {1} decimals, and an amount is never rounded")]
    ExcessDecimals(Currency, u8),
    #[error("the amount is too large")]
    TooLarge,
    #[error("ISO 4217 gives {0} no minor unit")]
    NoMinorUnit(Currency),
}

impl Currency {
    /// What a currency that enters the ledger must be.
    pub const ISO_4217: &str = "a currency is an ISO 4217 code, such as EUR";

    /// The ISO 4217 currency that has this code, in either case.
    pub fn from_iso_4217(code: &str) -> Option<Self> {
        let letters = <[u8; 3]>::try_from(code.as_bytes()).ok()?.map(|it| it.to_ascii_uppercase());
        Self::try_from(letters).ok().filter(|it| it.is_iso_4217())
    }

    /// Whether ISO 4217 lists it.
    pub fn is_iso_4217(self) -> bool {
        self.listed().is_some()
    }

    /// How many decimals its minor unit stands for: 2 for EUR, 0 for JPY and 3 for KWD. Gold has none.
    pub fn decimals(self) -> Option<u8> {
        self.listed()?.exponent().map(|exponent| exponent as u8)
    }

    /// Reads a decimal number of whole units, such as `12.5`. Only zeros may follow the last minor unit.
    pub fn parse_amount(self, text: &str) -> Result<Amount, InvalidAmount> {
        let decimals = self.decimals().ok_or(InvalidAmount::NoMinorUnit(self))?;
        let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
        let mut digits = whole.bytes().chain(fraction.bytes()).peekable();
        if digits.peek().is_none() || !digits.clone().all(|it| it.is_ascii_digit()) {
            return Err(InvalidAmount::NotDecimal);
        } else if fraction.trim_end_matches('0').len() > decimals.into() {
            return Err(InvalidAmount::ExcessDecimals(self, decimals));
        }
        digits
            .chain(std::iter::repeat(b'0'))
            .take(whole.len() + usize::from(decimals))
            .try_fold(0i64, |sum, digit| sum.checked_mul(10)?.checked_add((digit - b'0').into()))
            .map(|minor| Amount(minor as u64))
            .ok_or(InvalidAmount::TooLarge)
    }

    /// Writes minor units as a decimal number of whole units, such as `12.50`. The amounts of a currency that has
    /// no minor unit count whole units.
    pub fn format_amount(self, minor: impl Into<u128>) -> String {
        let (minor, decimals) = (minor.into(), self.decimals().unwrap_or(0));
        let (unit, width) = (10u128.pow(decimals.into()), usize::from(decimals));
        if decimals == 0 {
            minor.to_string()
        } else {
            format!("{}.{:0width$}", minor / unit, minor % unit)
        }
    }

    fn listed(self) -> Option<iso_currency::Currency> {
        iso_currency::Currency::from_code(str::from_utf8(&self.letters()).ok()?)
    }
}

impl Operation {
    /// This operation, to be refused unless its paying account holds `currency`. Give it its id afterwards.
    #[must_use]
    pub fn in_currency(self, currency: Currency) -> Self {
        if let Self::Detailed(mut it) = self {
            it.operation = it.operation.in_currency(currency);
            return Self::Detailed(it);
        }
        Self::InCurrency(Box::new(InCurrency { currency, operation: self }))
    }

    /// Whether it may state its currency.
    pub fn takes_currency(&self) -> bool {
        matches!(self, Self::Transfer(_) | Self::Offer { .. } | Self::Until(_) | Self::Return(_))
    }

    /// The currency that it states, if any.
    pub fn stated_currency(&self) -> Option<Currency> {
        let Self::InCurrency(it) = self.without_id_and_details() else { return None };
        Some(it.currency)
    }
}

#[cfg(test)]
mod tests {
    use super::{InvalidAmount::*, *};
    use crate::{AccountId, HoldId, PaymentId, Transfer, codec};

    #[test]
    fn an_amount_has_the_decimals_of_its_currency_and_is_never_rounded() {
        let [eur, jpy, kwd, xau] =
            ["eur", "JPY", "KWD", "XAU"].map(|it| Currency::from_iso_4217(it).unwrap());
        for (currency, text, expected) in [
            (eur, "12.5", Ok((1250, "12.50"))),
            (eur, "007.10000", Ok((710, "7.10"))),
            (eur, ".05", Ok((5, "0.05"))),
            (jpy, "1200.00", Ok((1200, "1200"))),
            (kwd, "1.005", Ok((1005, "1.005"))),
            (eur, "92233720368547758.07", Ok((i64::MAX as u64, "92233720368547758.07"))),
            (eur, "92233720368547758.08", Err(TooLarge)),
            (eur, "1.005", Err(ExcessDecimals(eur, 2))),
            (jpy, "0.5", Err(ExcessDecimals(jpy, 0))),
            (xau, "1", Err(NoMinorUnit(xau))),
        ] {
            let read = currency.parse_amount(text).map(|it| (it.0, currency.format_amount(it.0)));
            assert_eq!(read, expected.map(|(minor, text)| (minor, text.into())), "{text}");
        }
        for text in ["", ".", "-1", "1e3", "1,5", "1.2.3", " 1"] {
            assert_eq!(eur.parse_amount(text), Err(NotDecimal), "{text}");
        }
        assert_eq!(Currency::from_iso_4217("EUE"), None);
    }

    #[test]
    fn only_an_operation_that_takes_a_currency_decodes_under_one() {
        let transfer = Operation::Transfer(Transfer::new(AccountId(1), AccountId(2), Amount(3)));
        let (id, stated) = (PaymentId([1; 16]), transfer.clone().in_currency(Currency::EUR));
        let sound = stated.clone().with_id(id);
        assert_eq!(codec::decode(&codec::encode(&sound)), Ok(sound));

        let bytes = codec::encode(&stated);
        let wrapper = bytes.strip_suffix(&codec::encode(&transfer)[..]).unwrap();
        let wrapped = |it: Operation| codec::encode(&it.in_currency(Currency::EUR));
        let nested = [&wrapper.repeat(1 << 20)[..], &bytes].concat();
        for bytes in [nested, wrapped(transfer.with_id(id)), wrapped(Operation::Release(HoldId(1)))]
        {
            assert_eq!(codec::decode::<Operation>(&bytes), Err(codec::Malformed));
        }
    }
}

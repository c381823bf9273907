//! Tells the cells of a row from the words of a title, so that no row is passed over.

use iso_currency::Currency;

/// Whether a cell could be an account, an IBAN or an amount with its currency.
pub(crate) fn is_value(cell: &[u8]) -> bool {
    let compact = Vec::from_iter(cell.iter().copied().filter(u8::is_ascii_alphanumeric));
    let letters = compact.iter().take_while(|it| it.is_ascii_alphabetic()).count();
    let (prefix, rest) = compact.split_at(letters);
    let is_currency = || Currency::from_code(&String::from_utf8_lossy(prefix)).is_some();
    // The groups of an IBAN have four letters at most.
    let has_word = cell
        .split(u8::is_ascii_whitespace)
        .any(|it| it.len() > 4 && it.iter().all(u8::is_ascii_alphabetic));
    !rest.is_empty() && (letters <= 2 || is_currency()) && !is_date(cell) && !has_word
}

fn is_date(cell: &[u8]) -> bool {
    let widths = Vec::from_iter(cell.trim_ascii().split(|it| b"./-".contains(it)).map(<[u8]>::len));
    matches!(widths[..], [1..=2, 1..=2, 4] | [4, 2, 2]) && !cell.iter().any(u8::is_ascii_alphabetic)
}

//! What stands above a table's header. It is passed over only if it can change nothing below.

use iso_currency::Currency;

/// Codes that are also everyday words or names.
const WORDS: [&str; 9] = ["ALL", "AMD", "BOB", "CUP", "GEL", "MAD", "PEN", "TOP", "TRY"];
const CURRENCY_NAMES: [&str; 12] = [
    "dollar", "euro", "pound", "franc", "yen", "yuan", "dinar", "rupee", "peso", "krona", "krone",
    "sterling",
];
/// After one of these, a unit is part of a firm.
const KINDS_OF_UNIT: [&str; 5] =
    ["business", "operating", "org", "organisational", "organizational"];
const SYMBOLS: [char; 5] = ['$', '€', '£', '¥', '₹'];

/// The lines above the header, each with its number.
#[derive(Default)]
pub(crate) struct Title(pub(crate) Vec<(u64, String)>);

impl Title {
    /// The first word or symbol that names another currency than that of `code`, and its line.
    pub(crate) fn other_currency(&self, code: &str) -> Option<(u64, &str)> {
        let own = Currency::from_code(code)?;
        let (name, symbol) = (own.name().to_lowercase(), own.symbol().to_string());
        let by_word = self.find_word(|_, word, is_unit| {
            let (upper, lower) = (word.to_uppercase(), word.to_lowercase());
            let singular = lower.trim_end_matches('s');
            let is_code = match WORDS.contains(&&*upper) {
                true => word == upper && is_unit,
                false => word == upper || is_unit,
            };
            is_code && Currency::from_code(&upper).is_some_and(|named| named != own)
                || CURRENCY_NAMES.contains(&singular)
                    && (is_unit || singular != lower)
                    && !name.contains(singular)
        });
        by_word.or_else(|| {
            self.0.iter().find_map(|(line, text)| {
                Some((*line, text.matches(SYMBOLS).find(|it| !symbol.contains(it))?))
            })
        })
    }

    /// The first of `units` that is named as a unit, and its line.
    pub(crate) fn unit_among(&self, units: &[&str]) -> Option<(u64, &str)> {
        let is_currency = |word: &str| {
            let code = word.to_uppercase();
            CURRENCY_NAMES.contains(&word.trim_end_matches('s'))
                || Currency::from_code(&code).is_some() && !WORDS.contains(&&*code)
        };
        self.find_word(|previous, word, is_unit| {
            (is_unit || is_currency(previous)) && units.contains(&&*word.to_lowercase())
        })
    }

    /// `is_sought` is told the previous word in lower case, the word, and whether
    /// that stands where a unit would, as after "in" or within brackets.
    fn find_word(&self, is_sought: impl Fn(&str, &str, bool) -> bool) -> Option<(u64, &str)> {
        self.0.iter().find_map(|(line, text)| {
            let words = text.split(|it: char| !it.is_alphabetic()).filter(|it| !it.is_empty());
            let lower = Vec::from_iter(words.clone().map(str::to_lowercase));
            let lower = Vec::from_iter(lower.iter().map(String::as_str));
            let (_, found) = words.enumerate().find(|&(at, word)| {
                let follows_label = match lower[..at] {
                    [.., kind, "unit" | "units"] if KINDS_OF_UNIT.contains(&kind) => false,
                    [.., "in" | "currency" | "ccy" | "us" | "unit" | "units"] => true,
                    _ => false,
                };
                let is_unit = follows_label || text.contains(&format!("({word})"));
                !lower[at..].starts_with(&["cents", "as", "decimals"])
                    && is_sought(lower[..at].last().unwrap_or(&""), word, is_unit)
            })?;
            Some((*line, found))
        })
    }
}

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

/// Whether a cell is a code such as `PO123` or a creditor's reference, and so neither an amount nor an IBAN.
pub(crate) fn is_code(cell: &[u8]) -> bool {
    const IBAN_CHARS_MIN: usize = 15;
    let letters = cell.iter().take_while(|it| it.is_ascii_uppercase()).count();
    let is_joined = cell.get(letters).is_some_and(|it| it.is_ascii_digit() || b"-/#".contains(it));
    (1..=2).contains(&letters)
        && is_joined
        && (cell.len() < IBAN_CHARS_MIN || cell.starts_with(b"RF"))
}

//! Payments as CSV.

use kestrel_sheet::{Columns, Row};
use kestrel_types::{Amount, Currency, InvalidAmount, PaymentId};

use super::{commas::Commas, cut::LastCells, transfer};
use crate::{
    Action, Directory, FileError, Item, Names, PaymentFile, Terms,
    directory::Party,
    file::Origin,
    ids::{IdMaker, IdSource},
};

/// A payee's `name` is for the people who read the file, and is not sent.
const COLUMNS: Columns = Columns {
    required: &["to", "amount"],
    optional: &["from", "currency", "reference", "id", "bic", "name"],
};

pub(super) fn read(
    text: &str,
    directory: &Directory,
    terms: &Terms,
) -> Result<PaymentFile, FileError> {
    let (mut items, mut ids) = (Vec::new(), IdMaker::default());
    let (mut is_cut, mut decimals_min) = (false, None);
    let (mut points, mut is_currency_assumed) = (Points::default(), false);
    let (mut commas, mut last_cells) = (Commas::default(), LastCells::default());
    kestrel_sheet::read(text.as_bytes(), &COLUMNS, |row| {
        if items.is_empty() {
            row.assume_whole_units()?;
        }
        if row.text("currency").is_none() && !is_currency_assumed {
            row.assume_currency(&terms.currency.unwrap_or(Currency::EUR).to_string())?;
            is_currency_assumed = true;
        }
        let amount = row.text("amount").unwrap_or_default();
        commas.check(&row, amount, terms.message_id.is_none())?;
        let decimals = amount.rsplit_once(['.', ',']).map_or(0, |(_, it)| it.len());
        let item = payment(&row, directory, terms, &mut ids)
            .map_err(|why| FileError::at(row.line, why))?;
        // An amount has its currency's decimals, unless a row above it has fewer.
        let usual = item.action.money().and_then(|(_, currency)| currency.decimals());
        let expected = decimals_min.or(usual.map(usize::from));
        let is_short = terms.total.is_none()
            && row.ends_in("amount")
            && text.ends_with(amount)
            && Some(decimals) < expected;
        is_cut = last_cells.falls_short(&row) || row.first_absent().is_some() || is_short;
        decimals_min = Some(decimals.min(decimals_min.unwrap_or(decimals)));
        items.push(item);
        check_is_no_total(&row, &items)?;
        points.check(row.line, amount)
    })?;
    // A total shows that each amount was read whole.
    if terms.total.is_none() {
        commas.finish(text)?;
    }
    // Many programs end a whole file without a line break, so that alone proves nothing.
    if let Some(last) = items.last().filter(|_| is_cut && !text.ends_with(['\n', '\r'])) {
        let why =
            "the file seems to be cut short in this row: if it is whole, end it with a line break";
        return Err(FileError::at(last.line, why));
    }
    Ok(PaymentFile {
        format: "csv".into(),
        message_id: terms.message_id.clone(),
        new_name: None,
        due: None,
        created: terms.created,
        created_by: None,
        is_late: false,
        items,
        series: ids.series,
        ibans: directory.customers(),
    })
}

/// Refuses a row that sums up those above it. It is the last of `items`.
fn check_is_no_total(row: &Row<'_>, items: &[Item]) -> Result<(), FileError> {
    let (above, own) = items.split_at(items.len() - 1);
    let mut labels = ["id", "name"].into_iter().filter_map(|column| row.text(column));
    if labels.any(|it| it.eq_ignore_ascii_case("total")) && Item::totals(above) == Item::totals(own)
    {
        return Err(FileError::at(
            row.line,
            "this is the total of the rows above it: remove it, and give --total",
        ));
    }
    Ok(())
}

/// An amount from its first digit to its last.
pub(super) fn digits_of(amount: &str) -> &str {
    amount.trim_matches(|it: char| !it.is_ascii_digit())
}

/// What a point means in a file's amounts. In a currency with three decimals, `1.250` alone does not show that.
#[derive(Default)]
struct Points {
    /// The first line with such an amount, which is read with a decimal point.
    doubtful: Option<u64>,
    /// The first line with a decimal comma, or with points between thousands.
    contrary: Option<u64>,
}

impl Points {
    fn check(&mut self, line: u64, amount: &str) -> Result<(), FileError> {
        let amount = digits_of(amount);
        let (whole, fraction) = split_at_mark(amount);
        if amount[whole.len()..].starts_with(',') || whole.contains('.') {
            self.contrary.get_or_insert(line);
        } else if may_be_thousands(whole, fraction) {
            self.doubtful.get_or_insert(line);
        }
        self.doubtful.zip(self.contrary).map_or(Ok(()), |(doubtful, contrary)| {
            let why = format!(
                "the amount's point may separate thousands, since line {contrary} has no decimal point: write every amount with its decimals, in one way"
            );
            Err(FileError::At(doubtful, why))
        })
    }
}

/// What stands before an amount's decimal mark, and what after it.
fn split_at_mark(text: &str) -> (&str, &str) {
    let mark = text.rfind(['.', ',']).filter(|at| !text[..*at].contains(&text[*at..=*at]));
    mark.map_or((text, ""), |at| (&text[..at], &text[at + 1..]))
}

fn may_be_thousands(whole: &str, fraction: &str) -> bool {
    fraction.len() == 3 && (1..=3).contains(&whole.len()) && !whole.starts_with('0')
}

/// Whether this is how a spreadsheet shows a long number, such as `2.02701E+14`.
fn is_in_exponent_form(text: &str) -> bool {
    text.split_once(['E', 'e']).is_some_and(|(_, exponent)| exponent.starts_with('+'))
        && text.replace(',', ".").parse::<f64>().is_ok()
}

fn party<'a>(text: &'a str, bic: Option<&'a str>) -> Party<'a> {
    let is_iban = text.starts_with(|it: char| it.is_ascii_alphabetic());
    Party { iban: is_iban.then_some(text), number: (!is_iban).then_some(text), bic, member: None }
}

fn payment(
    row: &Row<'_>,
    directory: &Directory,
    terms: &Terms,
    ids: &mut IdMaker,
) -> Result<Item, String> {
    let account = |column, text: &str, bic| {
        directory.resolve(&party(text, bic)).map_err(|why| format!("in `{column}`, {why}"))
    };
    let from = row
        .text("from")
        .or(terms.from.as_deref())
        .ok_or("there is no `from`: add it, or give --from")?;
    let to = row.text("to").ok_or("there is no `to`")?;
    let (from, to) = (account("from", from, None)?, account("to", to, row.text("bic"))?);
    let currency = match row.text("currency") {
        Some(code) => Currency::from_iso_4217(code)
            .ok_or_else(|| format!("`{code}` is not an ISO 4217 currency"))?,
        None => terms.currency.unwrap_or(Currency::EUR),
    };
    let written = row.text("amount").ok_or("there is no `amount`")?;
    let amount =
        amount(written, currency).map_err(|why| format!("the amount is `{written}`, but {why}"))?;
    let transfer = transfer(from.account, to.account, amount, row.text("reference"))?;
    let reference = row.text("reference").unwrap_or_default();
    if let Some(text) =
        row.text("id").or(row.text("reference")).filter(|it| is_in_exponent_form(it))
    {
        return Err(format!(
            "`{text}` is a number that a spreadsheet has rounded: restore its digits, and keep the column as text"
        ));
    }
    let uses_directory = from.others.is_some() || to.others.is_some();
    let (id, source) = match (row.text("id"), &terms.message_id) {
        (Some(text), _) => match text.parse() {
            Ok(id) => (id, IdSource::Unique),
            Err(_) => (PaymentId::from_name(text), IdSource::Column(text.into())),
        },
        (None, Some(name)) if !name.is_empty() => ids.of_row(name, &from, &to, reference),
        (None, _) => {
            return Err("there is no `id`, so a second run could not be told from a new file. \
                        Give each row an id, or name the file with --message-id, such as wages-2027-01"
                .into());
        }
    };
    let [instruction, end_to_end] =
        ["id", "reference"].map(|column| row.text(column).map(String::from));
    let names = Names { instruction, end_to_end, transaction: None };
    Ok(Item {
        line: row.line,
        id,
        names,
        action: Action::Pay { transfer, currency, lifetime_ms: None },
        origin: Origin {
            source,
            written: [&from.written, &to.written, reference].join("\0"),
            uses_directory,
            former_accounts: Some((from.account_in_id, to.account_in_id)),
            is_payer_pooled: from.is_pooled,
            is_payee_pooled: to.is_pooled,
            ..Origin::default()
        },
    })
}

/// Reads an amount with a decimal point or comma, and perhaps with its currency and with separators between thousands.
fn amount(text: &str, currency: Currency) -> Result<Amount, String> {
    let (written, text) = (text, without_unit(text, currency));
    if text.starts_with(['.', ',']) && !written.starts_with(['.', ',']) {
        return Err(
            "the mark after its currency may not be a decimal one: remove it, or put 0 before it"
                .into(),
        );
    }
    let (whole, fraction) = split_at_mark(text);
    let is_usual = currency.decimals() == Some(3) && text.contains('.');
    // Some countries write an apostrophe, or nothing, after the millions.
    let may_be_millions = fraction.len() == 3
        && whole.len() > 3
        && currency.decimals() != Some(3)
        && (whole.contains(['\'', '’']) || text.contains(',') && whole.parse::<u64>().is_ok());
    if may_be_thousands(whole, fraction) && !is_usual || may_be_millions {
        let (decimals, digits) = (currency.decimals().unwrap_or(0), [whole, fraction].concat());
        return Err(format!(
            "{currency} has {decimals} decimals: write them after a point, or {digits} if these are thousands"
        ));
    }
    let groups = Vec::from_iter(whole.split([',', '.', '\'', '’', ' ', '\u{a0}', '\u{202f}']));
    // India groups all but the last three digits in twos.
    if let [first, middle @ .., last] = &groups[..]
        && !((1..=3).contains(&first.len())
            && middle.iter().all(|it| (2..=3).contains(&it.len()))
            && last.len() == 3)
    {
        return Err(InvalidAmount::NotDecimal.to_string());
    }
    currency.parse_amount(&format!("{}.{fraction}", groups.concat())).map_err(|why| why.to_string())
}

fn without_unit(text: &str, currency: Currency) -> &str {
    let is_digit = |it: char| it.is_ascii_digit();
    if text.starts_with(is_digit) && text.ends_with(is_digit) {
        return text;
    }
    let code = currency.to_string();
    let symbol = iso_currency::Currency::from_code(&code).map(|it| it.symbol().to_string());
    let mut units = [code].into_iter().chain(symbol);
    units
        .find_map(|unit| text.strip_prefix(&unit).or(text.strip_suffix(&unit)))
        .unwrap_or(text)
        .trim()
}

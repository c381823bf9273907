//! Payments as CSV.

use kestrel_sheet::{Columns, Row};
use kestrel_types::{Amount, Currency, InvalidAmount, PaymentId};

use super::{IdMaker, transfer};
use crate::{Action, Directory, FileError, Item, Names, PaymentFile, Terms, directory::Party};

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
    kestrel_sheet::read(text.as_bytes(), &COLUMNS, |row| {
        let amount = row.text("amount").unwrap_or_default();
        let decimals = amount.rsplit_once(['.', ',']).map_or(0, |(_, it)| it.len());
        is_cut =
            row.first_absent().is_some() || text.ends_with(amount) && Some(decimals) < decimals_min;
        decimals_min = Some(decimals.min(decimals_min.unwrap_or(decimals)));
        let item = payment(&row, directory, terms, &mut ids);
        item.map(|item| items.push(item)).map_err(|why| FileError::at(row.line, why))
    })?;
    // Many programs end a whole file without a line break, so that alone proves nothing.
    if let Some(last) = items.last().filter(|_| is_cut && !text.ends_with(['\n', '\r'])) {
        let why =
            "the file seems to be cut short in this row: if it is whole, end it with a line break";
        return Err(FileError::at(last.line, why));
    }
    Ok(PaymentFile {
        format: "csv".into(),
        message_id: terms.message_id.clone(),
        created: terms.created,
        is_late: false,
        items,
        series: ids.series,
    })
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
        directory.account(&party(text, bic)).map_err(|why| format!("in `{column}`, {why}"))
    };
    let from = row
        .text("from")
        .or(terms.from.as_deref())
        .ok_or("there is no `from`: add it, or give --from")?;
    let to = row.text("to").ok_or("there is no `to`")?;
    let payee = party(to, None);
    let (from, to) = (account("from", from, None)?, account("to", to, row.text("bic"))?);
    let currency = match row.text("currency") {
        Some(code) => Currency::from_iso_4217(code)
            .ok_or_else(|| format!("`{code}` is not an ISO 4217 currency"))?,
        None => terms.currency.unwrap_or(Currency::EUR),
    };
    let written = row.text("amount").ok_or("there is no `amount`")?;
    let amount =
        amount(written, currency).map_err(|why| format!("the amount is `{written}`, but {why}"))?;
    let transfer = transfer(from, to, amount, row.text("reference"))?;
    let id = match (row.text("id"), &terms.message_id) {
        (Some(id), _) => id.parse().unwrap_or_else(|_| PaymentId::from_name(id)),
        (None, Some(name)) if !name.is_empty() => ids.of_payment(name, &payee.name(), &transfer),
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
    })
}

/// Reads an amount with a decimal point or comma, and perhaps with its currency and with separators between thousands.
fn amount(text: &str, currency: Currency) -> Result<Amount, String> {
    let text = without_unit(text, currency);
    let mark = text.rfind(['.', ',']).filter(|at| !text[..*at].contains(&text[*at..=*at]));
    let (whole, fraction) = mark.map_or((text, ""), |at| (&text[..at], &text[at + 1..]));
    let is_usual = currency.decimals() == Some(3) && text.contains('.');
    if fraction.len() == 3 && (1..=3).contains(&whole.len()) && !whole.starts_with('0') && !is_usual
    {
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

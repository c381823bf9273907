//! Payments as CSV.
//!
//! The sender's total shows a lost row, a split amount and a wrong unit. What it cannot show is refused here.

use kestrel_client::Subject;
use kestrel_sheet::{Columns, Row};
use kestrel_types::{Amount, Currency, InvalidAmount, PaymentId};

use super::transfer;
use crate::{
    Action, Directory, FileError, Item, Names, PaymentFile, Terms,
    directory::Party,
    file::Origin,
    ids::{Aliases, IdMaker, IdSource},
    text::{cut_short, ends_within_a_row},
};

/// A payee's `name` is for the people who read the file, and is not sent.
const COLUMNS: Columns = Columns {
    required: &["to", "amount"],
    optional: &["from", "currency", "reference", "id", "bic", "name", "details"],
};

pub(super) fn read(
    text: &str,
    directory: &Directory,
    terms: &Terms,
) -> Result<PaymentFile, FileError> {
    let (mut items, mut ids) = (Vec::new(), IdMaker::default());
    let (mut points, mut open_row) = (Points::default(), None);
    kestrel_sheet::read(text.as_bytes(), &COLUMNS, |row| {
        // A split before the amount changes the total, and a BIC in the last column has nowhere to move to.
        let has_last_bic = row.columns().last() == Some("bic");
        let guarded: &[_] = if has_last_bic { &["from", "to"] } else { &["from", "to", "bic"] };
        row.check_unshifted(row.columns().skip_while(|it| *it != "amount"), guarded)?;
        check_one_reading(&row, directory).map_err(|why| FileError::at(row.line, why))?;
        let item = payment(&row, directory, terms, &mut ids);
        items.push(item.map_err(|why| FileError::at(row.line, why))?);
        open_row = (may_name_other_accounts(&row) || may_have_lost_a_uuid(&row, &items))
            .then_some(row.line);
        points.check(row.line, row.text("amount").unwrap_or_default())
    })?;
    if let Some(line) = open_row.filter(|_| ends_within_a_row(text)) {
        return Err(cut_short(line));
    }
    Ok(PaymentFile {
        format: "csv".into(),
        message_id: terms.message_id.clone().filter(|it| !it.is_empty()),
        new_name: None,
        due: None,
        created: terms.created,
        is_late: false,
        is_again: false,
        after_recovery: None,
        lacks_total: terms.total.is_none(),
        items,
        earliest: terms.created,
        ibans: directory.ibans(),
    })
}

/// A row whose text has split, and which omits a blank last cell, has the right length and amount. Its accounts have then
/// moved to the right, so it is refused if a cell there could be one. A quoted text cannot have split.
fn check_one_reading(row: &Row<'_>, directory: &Directory) -> Result<(), String> {
    let is_text =
        |it: &&str| ["reference", "name", "id", "details"].contains(it) && row.text(it).is_some();
    let mut columns = row.columns().skip_while(|it| *it != "amount");
    // Most tables have no account after a text, and need not be searched for quotation marks.
    if !row
        .columns()
        .skip_while(|it| *it != "amount")
        .skip_while(|it| !is_text(it))
        .any(|it| ["from", "to"].contains(&it))
    {
        return Ok(());
    }
    let Some(text) = columns.find(|it| is_text(it) && !row.is_quoted(it)) else { return Ok(()) };
    let columns = Vec::from_iter(columns);
    let Some(at) = columns.iter().rposition(|it| ["from", "to"].contains(it)) else {
        return Ok(());
    };
    let mut later = columns[at + 1..].iter().filter_map(|it| row.text(it));
    later.find(|it| directory.resolve(&party(it, None)).is_ok()).map_or(Ok(()), |cell| {
        let account = columns[at];
        Err(format!(
            "`{cell}` would be its `{account}` if its `{text}` holds the delimiter: quote that, or move the column `{account}` before `{text}`"
        ))
    })
}

/// Whether the row, if it was cut short, could have been another payment of the same amount, or have had other details.
/// An IBAN checks itself.
fn may_name_other_accounts(row: &Row<'_>) -> bool {
    let is_open = |column| match column {
        "from" | "to" => !row.text(column).is_some_and(is_iban),
        "details" => true,
        "bic" => row.text("bic").is_none() && !row.text("to").is_some_and(is_iban),
        _ => false,
    };
    row.columns_from_last_cell().any(is_open)
}

/// Whether the row, which is the last of `items`, may end before the end of a UUID. Any other id is the file's alone, but
/// a program may pay that one too.
fn may_have_lost_a_uuid(row: &Row<'_>, items: &[Item]) -> bool {
    const UUID: &str = "00000000-0000-0000-0000-000000000000";
    if !row.columns_from_last_cell().any(|it| it == "id") {
        return false;
    }
    let id = row.text("id").unwrap_or_default();
    let is_a_start = UUID
        .get(id.len()..)
        .is_some_and(|rest| !rest.is_empty() && format!("{id}{rest}").parse::<PaymentId>().is_ok());
    let follows_one = matches!(items, [.., above, _] if above.origin.source == IdSource::Unique);
    is_a_start && (follows_one || id.contains('-'))
}

/// An amount from its first digit to its last.
fn digits_of(amount: &str) -> &str {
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

fn is_iban(text: &str) -> bool {
    text.starts_with(|it: char| it.is_ascii_alphabetic())
}

fn party<'a>(text: &'a str, bic: Option<&'a str>) -> Party<'a> {
    let is_iban = is_iban(text);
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
        None => terms.currency.or((!row.has_title).then_some(Currency::EUR)).ok_or(
            "there is no `currency`, and the file's title may name one: add that column, or give --currency",
        )?,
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
    let (id, source) = match row.text("id").map(|text| (text.parse(), text)) {
        Some((Ok(id), _)) => (id, IdSource::Unique),
        Some((Err(_), text)) => (PaymentId::from_name(text), IdSource::Column),
        None => ids.of_row(terms.message_id.as_deref().unwrap_or_default(), &from, &to, reference),
    };
    let [instruction, end_to_end] =
        ["id", "reference"].map(|column| row.text(column).map(String::from));
    let names = Names { instruction, end_to_end, transaction: None };
    Ok(Item {
        line: row.line,
        id,
        names,
        action: Action::Pay { transfer, currency, lifetime_ms: None },
        details: row.text("details").unwrap_or_default().into(),
        deadline: None,
        origin: Origin {
            source,
            written: [&from.written, &to.written, reference].join("\0"),
            aliases: Aliases::of(Subject::Payment, row.text("id"), id),
            payer_in_id: Some(from.account_in_id).filter(|it| *it != from.account),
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

//! Amounts that an export has split, by writing their commas without quotation marks.

use kestrel_sheet::{Pair, Quotes, Row};

use super::table::digits_of;
use crate::FileError;

/// Whether the cells `1,250` are one amount, or the amount 1 before the number 250. Only other rows can show that.
#[derive(Default)]
pub(super) struct Commas {
    /// The cells that can be read in both ways, each with its error if they lack quotation marks.
    doubtful: Vec<(Pair, FileError)>,
    /// Whether a row has a whole amount before a number, or thousands in one cell.
    are_amounts_whole: bool,
}

impl Commas {
    /// Refuses a row whose amount is surely split. `needs_id` is whether the file may have no row without an id.
    pub(super) fn check(
        &mut self,
        row: &Row<'_>,
        amount: &str,
        needs_id: bool,
    ) -> Result<(), FileError> {
        check_unsplit(row, amount)?;
        let mut cells = row.after_commas("amount");
        let next = cells.next().filter(|(_, cell)| is_digits(cell));
        match next {
            Some(("id", _)) if needs_id && cells.next().is_none() => {}
            Some(("id" | "reference", cell)) if cell.len() == 3 && may_be_first_group(amount) => {
                // A split would have moved another cell into the currency's place, which the reader refuses.
                if !row
                    .after_commas("amount")
                    .any(|(column, it)| column == "currency" && !it.trim().is_empty())
                {
                    let error = split(row.line, amount, &format!("{amount},{cell}"));
                    self.doubtful.extend(row.pair("amount").map(|pair| (pair, error)));
                }
            }
            Some(_) => self.are_amounts_whole = true,
            None => {
                let whole = amount.split('.').next().unwrap_or(amount);
                self.are_amounts_whole |= whole.bytes().filter(u8::is_ascii_digit).count() > 3;
            }
        }
        Ok(())
    }

    /// Refuses a file that has left a row in doubt.
    pub(super) fn finish(self, text: &str) -> Result<(), FileError> {
        if self.are_amounts_whole || self.doubtful.is_empty() {
            return Ok(());
        }
        let quotes = Quotes::of(text);
        let mut doubtful = self.doubtful.into_iter();
        doubtful.find(|(pair, _)| !quotes.part(*pair)).map_or(Ok(()), |(_, error)| Err(error))
    }
}

/// Refuses an amount that may be the start of one such as `2,150.00`, which lacks its quotation marks.
fn check_unsplit(row: &Row<'_>, amount: &str) -> Result<(), FileError> {
    if !may_be_first_group(amount) {
        return Ok(());
    }
    let mut whole = amount.to_owned();
    for (nth, (column, cell)) in row.after_commas("amount").enumerate() {
        whole.extend([",", cell]);
        let number = cell
            .split(' ')
            .next()
            .unwrap_or(cell)
            .trim_end_matches(|it: char| !it.is_ascii_digit());
        let is_end = match number.split_once('.') {
            Some((group, decimals)) => {
                group.len() == 3 && is_digits(group) && decimals.len() <= 3 && is_digits(decimals)
            }
            // A reference or an id may be a short number, but a name is not.
            None => {
                nth == 0
                    && column == "name"
                    && number.len() <= 3
                    && is_digits(number)
                    && !cell.contains(char::is_alphabetic)
            }
        };
        if is_end {
            return Err(split(row.line, amount, &whole));
        } else if cell.len() != 3 || !is_digits(cell) {
            break;
        }
    }
    Ok(())
}

fn split(line: u64, amount: &str, whole: &str) -> FileError {
    let why = format!(
        "the amount may be `{whole}`: put that in quotation marks, or write {amount} with its decimals"
    );
    FileError::At(line, why)
}

fn may_be_first_group(amount: &str) -> bool {
    digits_of(amount).len() <= 3 && is_digits(digits_of(amount))
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit())
}

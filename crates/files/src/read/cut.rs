//! A last cell that was cut short, and so names another payment, account or currency.

use kestrel_sheet::Row;

/// What the last cells of the rows so far have in common.
#[derive(Default)]
pub(super) struct LastCells {
    /// How they all begin, with a zero for each digit.
    form: Option<Vec<char>>,
    /// The base of those digits, which the first row shows.
    radix: Option<u32>,
}

impl LastCells {
    /// Whether this row ends in only the start of what all rows above it end in.
    pub(super) fn falls_short(&mut self, row: &Row<'_>) -> bool {
        let column = ["id", "from", "to", "currency"].into_iter().find(|it| row.ends_in(it));
        let cell = column.and_then(|it| row.text(it)).unwrap_or_default();
        let radix = *self.radix.get_or_insert(if column == Some("id") && is_hexadecimal(cell) {
            16
        } else {
            10
        });
        let own = Vec::from_iter(cell.chars().map(|it| if it.is_digit(radix) { '0' } else { it }));
        let form = self.form.get_or_insert_with(|| own.clone());
        let is_short = column.is_some() && own.len() < form.len() && form.starts_with(&own);
        form.truncate(form.iter().zip(&own).take_while(|(one, other)| one == other).count());
        is_short
    }
}

/// Whether an id holds a UUID or a hash.
fn is_hexadecimal(id: &str) -> bool {
    const HASH_DIGITS_MIN: usize = 7;
    let runs = Vec::from_iter(id.split(|it: char| !it.is_ascii_hexdigit()).map(str::len));
    runs.iter().any(|len| *len >= HASH_DIGITS_MIN) || runs.windows(3).any(|it| it == [4; 3])
}

//! Reads a table from CSV as spreadsheets save it.
//!
//! The file may be UTF-8 or marked UTF-16, have any usual delimiter, a title above the header, names
//! in any case, and empty rows and columns. No cell that holds anything below the header is passed over.
//! A title is never interpreted.

mod value;

use std::io::{self, Cursor, Read};

use csv::{ByteRecord, ReaderBuilder};
use encoding_rs_io::DecodeReaderBytesBuilder;

use crate::value::is_value;

const DELIMITERS: &[u8] = b",;\t|";
/// Follows the file. Every record then ends in a newline, and so has its line just before the reader's. The form feed is
/// an empty row, unless a quotation mark is still open.
const END: &[u8] = b"\n\x0c";
/// The header must lie within this much of the start.
const HEAD_BYTES_MAX: u64 = 64 << 10;
/// Errors quote no longer text, because a key's file may have been named by mistake.
const QUOTED_BYTES_MAX: usize = 40;

/// Why a file is not the table that was expected. Lines and columns count from 1.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message explains its variant")]
pub enum SheetError {
    #[error(transparent)]
    Unreadable(#[from] csv::Error),
    #[error("no column is named `{name}`: the header is {header}")]
    MissingColumn { name: &'static str, header: String },
    #[error("column {column} has the unknown name `{name}`: the header is {header}")]
    UnknownColumn { column: usize, name: String, header: String },
    #[error("two columns are named `{0}`")]
    RepeatedColumn(&'static str),
    #[error("line {line}: column {column} holds `{text}`, but has no name in the header")]
    UnnamedColumn { line: u64, column: usize, text: String },
    #[error("line {0} looks like a row of the table, but stands above the header: move it below")]
    AboveHeader(u64),
    #[error(
        "line {0} is a header, and another follows: give the file one header, above all of its rows"
    )]
    SecondHeader(u64),
    #[error(
        "line {0} has more cells than the header: put quotation marks around a cell that holds the delimiter. If none does, remove the last delimiter"
    )]
    LongRow(u64),
    #[error(
        "line {0} has another number of cells than the first row: put quotation marks around a cell that holds the delimiter, and give every row all of its cells"
    )]
    UnevenRow(u64),
    #[error(
        "line {0} opens a quotation mark that takes in the rows below it, or the end of the file: close or remove it"
    )]
    OpenQuote(u64),
    #[error("line {line} has no {column}")]
    Blank { line: u64, column: &'static str },
    #[error("line {line}: `{text}` is not a valid {column}: {advice}")]
    Cell { line: u64, column: &'static str, text: String, advice: &'static str },
}

/// The names of a table's columns, in lower case.
pub struct Columns {
    /// The header must have these.
    pub required: &'static [&'static str],
    /// It may have these, and no others.
    pub optional: &'static [&'static str],
}

/// A row that is not empty.
pub struct Row<'a> {
    record: &'a ByteRecord,
    /// The record as the file has it.
    written: &'a [u8],
    names: &'a [Option<&'static str>],
    /// How many cells the table's first row has.
    first_width: usize,
    /// Whether any text stands above the header.
    pub has_title: bool,
    /// The line on which it ends.
    pub line: u64,
}

/// Calls `visit` with each row of the table, in order.
pub fn read<E: From<SheetError>>(
    input: impl Read,
    columns: &Columns,
    mut visit: impl FnMut(Row<'_>) -> Result<(), E>,
) -> Result<(), E> {
    let mut input = decoded(input);
    let mut head = Vec::new();
    input
        .by_ref()
        .take(HEAD_BYTES_MAX)
        .read_to_end(&mut head)
        .map_err(|error| SheetError::Unreadable(error.into()))?;
    let (delimiter, title_rows) = columns.find_header(&head).unwrap_or((b',', 0));
    let input =
        Tape { input: Cursor::new(head).chain(input).chain(END), kept: Vec::new(), start: 0 };
    let mut reader = reader(delimiter, input);
    let mut record = ByteRecord::new();
    let mut has_title = false;
    for _ in 0..title_rows {
        reader.read_byte_record(&mut record).map_err(SheetError::from)?;
        let (line, text) = (reader.position().line() - 1, Vec::from_iter(&record).join(&delimiter));
        columns.check_title(&record, &text, delimiter, line)?;
        // Excel reads `sep=;` as the name of the delimiter.
        has_title |= record.iter().any(|cell| {
            !matches!(trim(cell), b"" | [b's', b'e', b'p', b'='] | [b's', b'e', b'p', b'=', _])
        });
    }
    reader.read_byte_record(&mut record).map_err(SheetError::from)?;
    let names = columns.names_in(&record)?;
    let last_required =
        names.iter().rposition(|it| it.is_some_and(|it| columns.required.contains(&it)));
    let is_like_a_row = |line: &[u8]| {
        line.iter().any(u8::is_ascii_digit)
            && line.split(|it| *it == delimiter).nth(last_required.unwrap_or(0)).is_some()
    };
    // A mark that is closed in the same column of the next row takes in the end of one row and the start of the other.
    let takes_in_a_row = |cell: &[u8]| {
        let values = cell.split(|it| [delimiter, b'\n'].contains(it)).filter(|it| is_value(it));
        cell.ends_with(END)
            || cell.contains(&b'\n')
                && is_like_a_row(cell)
                && values.count() >= columns.required.len().min(2)
    };
    let mut first_width = None;
    while reader.read_byte_record(&mut record).map_err(SheetError::from)? {
        let line = reader.position().line() - 1;
        if record.iter().any(takes_in_a_row) {
            return Err(
                SheetError::OpenQuote(record.position().map_or(line, csv::Position::line)).into()
            );
        }
        let mut is_empty = true;
        for (at, cell) in record.iter().map(trim).enumerate().filter(|(_, cell)| !cell.is_empty()) {
            if names.get(at).is_none_or(Option::is_none) {
                return Err(
                    SheetError::UnnamedColumn { line, column: at + 1, text: quote(cell) }.into()
                );
            }
            is_empty = false;
        }
        if !is_empty {
            let first_width = *first_width.get_or_insert(record.len());
            let written =
                reader.get_mut().read_from(record.position().map_or(0, csv::Position::byte));
            visit(Row { record: &record, written, names: &names, first_width, has_title, line })?;
        }
    }
    Ok(())
}

impl Row<'_> {
    /// The header's columns, in their order.
    pub fn columns(&self) -> impl Iterator<Item = &'static str> {
        self.names.iter().flatten().copied()
    }

    /// Those from the row's last cell on, which it would have lost if it had been cut short.
    pub fn columns_from_last_cell(&self) -> impl Iterator<Item = &'static str> {
        self.names.iter().skip(self.record.len() - 1).flatten().copied()
    }

    /// Fails if the row is longer than the header or unlike the first, while among `columns` free text precedes one of
    /// `guarded`. A delimiter in that text may have moved the cells. Elsewhere, surplus empty cells are dropped.
    pub fn check_unshifted(
        &self,
        columns: impl Iterator<Item = &'static str>,
        guarded: &[&str],
    ) -> Result<(), SheetError> {
        let mut after_text = columns.skip_while(|it| !["reference", "name", "id"].contains(it));
        if !after_text.any(|it| guarded.contains(&it)) {
            Ok(())
        } else if self.record.len() > self.names.len() {
            Err(SheetError::LongRow(self.line))
        } else if self.record.len() != self.first_width {
            Err(SheetError::UnevenRow(self.line))
        } else {
            Ok(())
        }
    }

    /// The text in a column, unless the column is absent, or its cell is blank or not UTF-8.
    pub fn text(&self, column: &str) -> Option<&str> {
        str::from_utf8(self.cell(column)).ok().filter(|text| !text.is_empty())
    }

    /// Whether the cell in this column stands in quotation marks, so that no delimiter in it has moved the others.
    pub fn is_quoted(&self, column: &str) -> bool {
        let blank_lines = self.written.iter().take_while(|it| **it == b'\n').count();
        let mut rest = &self.written[blank_lines..];
        for (cell, name) in self.record.iter().zip(self.names) {
            let is_quoted = rest.starts_with(b"\"");
            let parts = Vec::from_iter(cell.split(|it| *it == b'"'));
            let quoted = [b"\"", &parts.join(&b"\"\""[..])[..], b"\""].concat();
            let Some(after) = rest.strip_prefix(if is_quoted { &quoted[..] } else { cell }) else {
                return false;
            };
            if *name == Some(column) {
                return is_quoted;
            }
            rest = after.get(1..).unwrap_or_default();
        }
        false
    }

    /// Whether the row's last cell is in this column.
    pub fn ends_in(&self, column: &str) -> bool {
        self.names.iter().take(self.record.len()).next_back() == Some(&Some(column))
    }

    fn cell(&self, column: &str) -> &[u8] {
        let at = self.names.iter().position(|name| *name == Some(column));
        at.and_then(|at| self.record.get(at)).map(trim).unwrap_or_default()
    }

    /// The value in a column, unless the column is absent or its cell is blank.
    pub fn optional<T>(
        &self,
        column: &'static str,
        parse: impl FnOnce(&str) -> Option<T>,
        advice: &'static str,
    ) -> Result<Option<T>, SheetError> {
        let cell = self.cell(column);
        if cell.is_empty() {
            return Ok(None);
        }
        let invalid = || SheetError::Cell { line: self.line, column, text: quote(cell), advice };
        str::from_utf8(cell).ok().and_then(parse).map(Some).ok_or_else(invalid)
    }

    /// Likewise, but there must be one.
    pub fn required<T>(
        &self,
        column: &'static str,
        parse: impl FnOnce(&str) -> Option<T>,
        advice: &'static str,
    ) -> Result<T, SheetError> {
        self.optional(column, parse, advice)?.ok_or(SheetError::Blank { line: self.line, column })
    }
}

impl Columns {
    fn name_of(&self, cell: &[u8]) -> Option<&'static str> {
        let mut names = self.required.iter().chain(self.optional).copied();
        names.find(|name| name.as_bytes().eq_ignore_ascii_case(trim(cell)))
    }

    /// The delimiter under which a row names the most columns, and how many rows precede that one.
    fn find_header(&self, head: &[u8]) -> Option<(u8, usize)> {
        let (mut best, mut best_count) = (None, 0);
        for &delimiter in DELIMITERS {
            for (nth, record) in reader(delimiter, head).into_byte_records().flatten().enumerate() {
                let count = record.iter().filter_map(|cell| self.name_of(cell)).count();
                if count > best_count {
                    (best, best_count) = (Some((delimiter, nth)), count);
                }
            }
        }
        best
    }

    /// Refuses a record above the header that is, or takes in, a header or a row. `text` is all of its cells.
    fn check_title(
        &self,
        record: &ByteRecord,
        text: &[u8],
        delimiter: u8,
        line: u64,
    ) -> Result<(), SheetError> {
        let cells = text.split(|it| DELIMITERS.contains(it) || b"\"\n".contains(it));
        let names = Vec::from_iter(cells.filter_map(|cell| self.name_of(cell)));
        // A title may have commas of its own, as in a date.
        let parts = |it: &u8| DELIMITERS.contains(it) && *it != b',';
        let values = record.iter().flat_map(|cell| cell.split(parts)).filter(|it| is_value(it));
        let swallowed = text.split(|it| *it == b'\n').skip(1);
        let swallowed =
            swallowed.map(|row| row.split(|it| *it == delimiter).filter(|it| is_value(it)).count());
        if self.required.iter().all(|name| names.contains(name)) {
            Err(SheetError::SecondHeader(line))
        } else if swallowed.chain([values.count()]).any(|count| count >= self.required.len()) {
            Err(SheetError::AboveHeader(line))
        } else {
            Ok(())
        }
    }

    /// An unknown column is an error, because it may be an optional one that is misspelt.
    fn names_in(&self, record: &ByteRecord) -> Result<Vec<Option<&'static str>>, SheetError> {
        let header = format!("{}[,{}]", self.required.join(","), self.optional.join(","));
        let mut names = Vec::new();
        for (cell, column) in record.iter().map(trim).zip(1..) {
            match self.name_of(cell) {
                None if !cell.is_empty() => {
                    return Err(SheetError::UnknownColumn { column, name: quote(cell), header });
                }
                Some(name) if names.contains(&Some(name)) => {
                    return Err(SheetError::RepeatedColumn(name));
                }
                name => names.push(name),
            }
        }
        match self.required.iter().find(|name| !names.contains(&Some(name))) {
            Some(name) => Err(SheetError::MissingColumn { name, header }),
            None => Ok(names),
        }
    }
}

/// A whole number, with or without separators between its thousands. A single point or comma may be
/// a decimal one, so that is refused.
pub fn whole_number(text: &str) -> Option<u64> {
    if let Ok(number) = text.parse() {
        return Some(number);
    }
    let separator = text.chars().find(|it| ",.'’ \u{a0}\u{202f}".contains(*it))?;
    let groups = Vec::from_iter(text.split(separator));
    let is_grouped =
        (1..=3).contains(&groups[0].len()) && groups[1..].iter().all(|it| it.len() == 3);
    let may_be_decimal = groups.len() == 2 && ",.".contains(separator);
    groups.concat().parse().ok().filter(|_| is_grouped && !may_be_decimal)
}

/// The number of an account or a member. With a plus sign it is a telephone's, or some other name.
pub fn id_number(text: &str) -> Option<u64> {
    whole_number(text).filter(|_| !text.starts_with('+'))
}

fn decoded(input: impl Read) -> impl Read {
    let input = DecodeReaderBytesBuilder::new().strip_bom(true).build(input);
    Newlines { input, follows_return: false }
}

fn reader<R: Read>(delimiter: u8, input: R) -> csv::Reader<R> {
    ReaderBuilder::new().delimiter(delimiter).has_headers(false).flexible(true).from_reader(input)
}

fn trim(cell: &[u8]) -> &[u8] {
    match cell.is_ascii() {
        true => cell.trim_ascii(),
        false => str::from_utf8(cell).map_or(cell, |text| text.trim().as_bytes()),
    }
}

fn quote(cell: &[u8]) -> String {
    match cell.len() > QUOTED_BYTES_MAX {
        true => "…".into(),
        false => String::from_utf8_lossy(cell).escape_debug().to_string(),
    }
}

/// Keeps what has been read, since `csv` does not say which cells were quoted.
struct Tape<R> {
    input: R,
    kept: Vec<u8>,
    /// The position in the input at which `kept` begins.
    start: u64,
}

impl<R> Tape<R> {
    /// All that has been read from this position on. What precedes it may be dropped.
    fn read_from(&mut self, position: u64) -> &[u8] {
        let passed = (position - self.start) as usize;
        if passed < self.kept.len() / 2 {
            return &self.kept[passed..];
        }
        self.kept.drain(..passed);
        self.start = position;
        &self.kept
    }
}

impl<R: Read> Read for Tape<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let read = self.input.read(buffer)?;
        self.kept.extend_from_slice(&buffer[..read]);
        Ok(read)
    }
}

/// Ends every line with one line feed, which is all that `csv` counts lines by.
struct Newlines<R> {
    input: R,
    follows_return: bool,
}

impl<R: Read> Read for Newlines<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let (read, mut kept) = (self.input.read(buffer)?, 0);
            if !self.follows_return && !buffer[..read].contains(&b'\r') {
                return Ok(read);
            }
            for at in 0..read {
                let byte = buffer[at];
                if !(self.follows_return && byte == b'\n') {
                    buffer[kept] = if byte == b'\r' { b'\n' } else { byte };
                    kept += 1;
                }
                self.follows_return = byte == b'\r';
            }
            if kept > 0 || read == 0 {
                return Ok(kept);
            }
        }
    }
}

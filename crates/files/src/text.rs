//! From the bytes of a file to its text.

use std::{borrow::Cow, str::Utf8Chunk};

use encoding_rs::{Encoding, UTF_8, UTF_16BE, UTF_16LE, WINDOWS_1252};

use crate::FileError;

/// Text that has no byte order mark and is not UTF-8 is in the encoding that it declares, or else in Windows-1252.
pub(crate) fn decode(bytes: &[u8]) -> Result<Cow<'_, str>, FileError> {
    let (text, encoding, is_malformed) = match bytes {
        [1..=255, 0, ..] => UTF_16LE,
        [0, 1..=255, ..] => UTF_16BE,
        _ if str::from_utf8(bytes).is_ok() => UTF_8,
        _ => declared(bytes).unwrap_or(WINDOWS_1252),
    }
    .decode(bytes);
    if is_malformed || text.contains('\0') {
        let name = encoding.name();
        return Err(FileError::Whole(format!(
            "the file is not text in {name}: save it as CSV or XML, in UTF-8"
        )));
    }
    if encoding == WINDOWS_1252 {
        check_unmixed(bytes)?;
    }
    Ok(text)
}

fn declared(bytes: &[u8]) -> Option<&'static Encoding> {
    let declaration = bytes.strip_prefix(b"<?xml")?.split(|byte| *byte == b'>').next()?;
    let declared = declaration.split(|byte| b"\"'".contains(byte)).find_map(Encoding::for_label);
    declared.filter(|it| it.output_encoding() != UTF_8)
}

/// The text of a body whose sender states this `charset`, if the body itself does not show its encoding and would
/// else be read in another.
pub fn in_charset(bytes: &[u8], charset: &str) -> Result<Option<String>, FileError> {
    let is_shown = str::from_utf8(bytes).is_ok() || bytes.contains(&0) || declared(bytes).is_some();
    let stated = Encoding::for_label(charset.as_bytes());
    let stated =
        stated.filter(|it| !is_shown && *it != WINDOWS_1252 && it.output_encoding() != UTF_8);
    let Some(encoding) = stated else { return Ok(None) };
    match encoding.decode(bytes) {
        (text, _, false) => Ok(Some(text.into())),
        _ => Err(FileError::Whole(format!("the body is not text in {}", encoding.name()))),
    }
}

/// Refuses a file of which a part is UTF-8. Windows-1252 would garble that part, and so change its rows' ids.
fn check_unmixed(bytes: &[u8]) -> Result<(), FileError> {
    // A letter before a quotation mark, as in `ß“`, is valid UTF-8 by chance, but for one character of a rare script.
    let is_utf_8 = |text: &str| {
        let is_common = |it| matches!(it, '\u{a0}'..='\u{23f}' | '\u{300}'..='\u{33f}' | '\u{1e00}'..='\u{21ff}');
        text.contains(is_common)
            || text.split(|it: char| it.is_ascii()).any(|run| run.chars().nth(1).is_some())
    };
    let first_line = |has: &dyn Fn(Utf8Chunk<'_>) -> bool| {
        let at = bytes.split(|it| *it == b'\n').position(|line| line.utf8_chunks().any(has));
        at.map(|at| at as u64 + 1)
    };
    match first_line(&|it| is_utf_8(it.valid())).zip(first_line(&|it| !it.invalid().is_empty())) {
        Some((valid, invalid)) => Err(FileError::at(
            invalid,
            format!(
                "this is not in UTF-8, but text in line {valid} is: write the whole file in one encoding"
            ),
        )),
        None => Ok(()),
    }
}

/// Whether the last row of a table may have been cut short. Many programs end a whole file so.
pub(crate) fn ends_within_a_row(text: &str) -> bool {
    let last_line = text.rsplit(['\n', '\r']).next().unwrap_or_default();
    last_line.contains(char::is_alphanumeric) && !last_line.ends_with('"')
}

/// The refusal of such a row, where no total could show the cut.
pub(crate) fn cut_short(line: u64) -> FileError {
    FileError::at(
        line,
        "the file may be cut short in this row: if it is whole, end it with a line break",
    )
}

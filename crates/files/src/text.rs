//! From the bytes of a file to its text.

use std::borrow::Cow;

use encoding_rs::{Encoding, UTF_8, UTF_16BE, UTF_16LE, WINDOWS_1252};

use crate::FileError;

/// Text that has no byte order mark and is not UTF-8 is in the encoding that it declares, or else in Windows-1252.
pub(crate) fn decode(bytes: &[u8]) -> Result<Cow<'_, str>, FileError> {
    let declared = || {
        let declaration = bytes.strip_prefix(b"<?xml")?.split(|byte| *byte == b'>').next()?;
        declaration.split(|byte| b"\"'".contains(byte)).find_map(Encoding::for_label)
    };
    let (text, encoding, is_malformed) = match bytes {
        [1..=255, 0, ..] => UTF_16LE,
        [0, 1..=255, ..] => UTF_16BE,
        _ if str::from_utf8(bytes).is_ok() => UTF_8,
        _ => declared().filter(|it| it.output_encoding() != UTF_8).unwrap_or(WINDOWS_1252),
    }
    .decode(bytes);
    if is_malformed || text.contains('\0') {
        let name = encoding.name();
        return Err(FileError::Whole(format!(
            "the file is not text in {name}: save it as CSV or XML, in UTF-8"
        )));
    }
    Ok(text)
}

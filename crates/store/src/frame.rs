//! The checksummed unit in which everything is written to disk.
//!
//! ```text
//! ┌────────────┬───────────┬─────────┐
//! │ length u32 │ CRC32 u32 │ payload │    little-endian
//! └────────────┴───────────┴─────────┘
//! ```
//!
//! The checksum covers a *salt*, the length and the payload. The salt is not stored: it says where
//! the frame belongs, so that a sound frame in the wrong place, such as one left over from a file's
//! earlier use, does not pass. Nor do zeros.

use std::io;

use kestrel_types::codec;
use serde::{Deserialize, Serialize};

use crate::File;

/// What a frame adds to its payload.
pub const HEADER_BYTES: usize = 8;

pub(crate) fn checksum(salt: u64, payload: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&salt.to_le_bytes());
    hasher.update(&(payload.len() as u64).to_le_bytes());
    hasher.update(payload);
    hasher.finalize().max(1)
}

/// Appends to `bytes` a frame around whatever `write` appends.
pub fn append_with(bytes: &mut Vec<u8>, salt: u64, write: impl FnOnce(&mut Vec<u8>)) {
    let start = bytes.len();
    bytes.extend([0; HEADER_BYTES]);
    write(bytes);
    let (header, payload) = bytes[start..].split_at_mut(HEADER_BYTES);
    let length = u32::try_from(payload.len()).expect("no payload comes near 4 GiB");
    header[..4].copy_from_slice(&length.to_le_bytes());
    header[4..].copy_from_slice(&checksum(salt, payload).to_le_bytes());
}

/// Appends to `bytes` a frame around the encoding of `value`.
pub fn append<T: Serialize + ?Sized>(bytes: &mut Vec<u8>, salt: u64, value: &T) {
    append_with(bytes, salt, |bytes| codec::encode_into(value, bytes));
}

/// The payload of the frame at the front of `bytes` and what follows, if the frame is sound.
pub fn split(bytes: &[u8], salt: u64) -> Option<(&[u8], &[u8])> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (sum, rest) = rest.split_first_chunk()?;
    let (payload, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    (u32::from_le_bytes(*sum) == checksum(salt, payload)).then_some((payload, rest))
}

/// The checksum in the header at the front of `bytes`.
pub(crate) fn stated_checksum(bytes: &[u8]) -> u32 {
    u32::from_le_bytes(bytes.as_chunks().0[1])
}

/// The value in the frame at the front of `bytes` and what follows, if the frame is sound.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8], salt: u64) -> Option<(T, &'a [u8])> {
    let (payload, rest) = split(bytes, salt)?;
    Some((codec::decode(payload).ok()?, rest))
}

/// The payload of the frame at this offset of a file, if the frame is whole and sound.
pub fn read(file: &impl File, offset: u64, salt: u64) -> io::Result<Option<Vec<u8>>> {
    Ok(read_any(file, offset, [salt])?.map(|(_, payload)| payload))
}

/// The same for a frame that may have any of these salts, with the first that fits.
pub(crate) fn read_any(
    file: &impl File,
    offset: u64,
    salts: impl IntoIterator<Item = u64>,
) -> io::Result<Option<(u64, Vec<u8>)>> {
    let Some(room) = file.size()?.saturating_sub(offset).checked_sub(HEADER_BYTES as u64) else {
        return Ok(None);
    };
    let mut header = [[0; 4]; 2];
    file.read_at(offset, header.as_flattened_mut())?;
    let [length, sum] = header.map(u32::from_le_bytes);
    if u64::from(length) > room {
        return Ok(None);
    }
    let payload = file.read_vec(offset + HEADER_BYTES as u64, length as usize)?;
    let salt = salts.into_iter().find(|salt| sum == checksum(*salt, &payload));
    Ok(salt.map(|salt| (salt, payload)))
}

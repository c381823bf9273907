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
//!
//! A CRC finds accidents, but it is linear: a member can choose bytes whose loss leaves it unchanged,
//! whatever the salt. So the log and the history keep members' bytes in *tagged* frames:
//!
//! ```text
//! ┌────────────┬──────────────────┬─────────┬─────────┐
//! │ length u32 │ keyed BLAKE3 u32 │ tag u64 │ payload │    the length counts the tag
//! └────────────┴──────────────────┴─────────┴─────────┘
//! ```
//!
//! The tag is a secret salt plus the frame's offset, and is the key of the hash. A search for the next
//! sound frame compares tags, so members can neither mislead it nor slow it down.

use std::io;

use kestrel_types::codec;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::File;

/// What a frame adds to its payload.
pub const HEADER_BYTES: usize = 8;
/// What a tagged frame adds to its payload.
pub(crate) const TAGGED_HEADER_BYTES: usize = HEADER_BYTES + size_of::<u64>();

pub(crate) fn checksum(salt: u64, payload: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&salt.to_le_bytes());
    hasher.update(&(payload.len() as u64).to_le_bytes());
    hasher.update(payload);
    hasher.finalize().max(1)
}

/// A checksum that nobody can predict who lacks the secret.
pub(crate) fn keyed_checksum(secret: u64, bytes: &[u8]) -> u32 {
    let mut key = [0; blake3::KEY_LEN];
    key[..size_of::<u64>()].copy_from_slice(&secret.to_le_bytes());
    u32::from_le_bytes(blake3::keyed_hash(&key, bytes).as_bytes().as_chunks().0[0]).max(1)
}

/// Appends to `bytes` a frame around whatever `write` appends.
pub fn append_with(bytes: &mut Vec<u8>, salt: u64, write: impl FnOnce(&mut Vec<u8>)) {
    enclose(bytes, write, |payload| checksum(salt, payload));
}

/// The same for a tagged frame.
pub(crate) fn append_tagged(bytes: &mut Vec<u8>, tag: u64, write: impl FnOnce(&mut Vec<u8>)) {
    let write = |bytes: &mut Vec<u8>| {
        bytes.extend(tag.to_le_bytes());
        write(bytes);
    };
    enclose(bytes, write, |payload| keyed_checksum(tag, payload));
}

fn enclose(bytes: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>), sum: impl FnOnce(&[u8]) -> u32) {
    let start = bytes.len();
    bytes.extend([0; HEADER_BYTES]);
    write(bytes);
    let (header, payload) = bytes[start..].split_at_mut(HEADER_BYTES);
    let length = u32::try_from(payload.len()).expect("no payload comes near 4 GiB");
    header[..4].copy_from_slice(&length.to_le_bytes());
    header[4..].copy_from_slice(&sum(payload).to_le_bytes());
}

/// Appends to `bytes` a frame around the encoding of `value`.
pub fn append<T: Serialize + ?Sized>(bytes: &mut Vec<u8>, salt: u64, value: &T) {
    append_with(bytes, salt, |bytes| codec::encode_into(value, bytes));
}

/// The payload of the frame at the front of `bytes` and what follows, if the frame is sound.
pub fn split(bytes: &[u8], salt: u64) -> Option<(&[u8], &[u8])> {
    let (sum, payload, rest) = parts(bytes)?;
    (sum == checksum(salt, payload)).then_some((payload, rest))
}

/// The same for a tagged frame.
pub fn split_tagged(bytes: &[u8], tag: u64) -> Option<(&[u8], &[u8])> {
    let (sum, tagged, rest) = parts(bytes)?;
    let payload = tagged.strip_prefix(&tag.to_le_bytes())?;
    (sum == keyed_checksum(tag, tagged)).then_some((payload, rest))
}

/// The tag that the frame at the front of `bytes` bears, if it is a tagged one.
pub(crate) fn stated_tag(bytes: &[u8]) -> Option<u64> {
    Some(u64::from_le_bytes(*bytes.get(HEADER_BYTES..)?.first_chunk()?))
}

/// The checksum that the frame at the front of `original` would have with another payload of the same
/// length. Tests and fuzzers use it to reach the code behind the checksums.
pub fn checksum_with(original: &[u8], changed: &[u8]) -> Option<u32> {
    let (sum, payload, _) = parts(original)?;
    Some(match stated_tag(original).filter(|tag| split_tagged(original, *tag).is_some()) {
        Some(tag) => keyed_checksum(tag, changed),
        // A CRC is linear, so its change follows from that of the payload, whatever the salt.
        None => sum ^ crc32fast::hash(payload) ^ crc32fast::hash(changed),
    })
}

/// The stated checksum of the frame at the front of `bytes`, its payload, and what follows.
fn parts(bytes: &[u8]) -> Option<(u32, &[u8], &[u8])> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (sum, rest) = rest.split_first_chunk()?;
    let (payload, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    Some((u32::from_le_bytes(*sum), payload, rest))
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
    let Some((sum, payload)) = read_parts(file, offset)? else { return Ok(None) };
    let salt = salts.into_iter().find(|salt| sum == checksum(*salt, &payload));
    Ok(salt.map(|salt| (salt, payload)))
}

/// The value in the tagged frame at this offset of a file, if the frame is whole and sound.
pub(crate) fn read_tagged<T: DeserializeOwned>(
    file: &impl File,
    offset: u64,
    tag: u64,
) -> io::Result<Option<T>> {
    let sound = read_parts(file, offset)?.filter(|(sum, it)| *sum == keyed_checksum(tag, it));
    Ok(sound.and_then(|(_, it)| codec::decode(it.strip_prefix(&tag.to_le_bytes())?).ok()))
}

fn read_parts(file: &impl File, offset: u64) -> io::Result<Option<(u32, Vec<u8>)>> {
    let Some(room) = file.size()?.saturating_sub(offset).checked_sub(HEADER_BYTES as u64) else {
        return Ok(None);
    };
    let mut header = [[0; 4]; 2];
    file.read_at(offset, header.as_flattened_mut())?;
    let [length, sum] = header.map(u32::from_le_bytes);
    if u64::from(length) > room {
        return Ok(None);
    }
    Ok(Some((sum, file.read_vec(offset + HEADER_BYTES as u64, length as usize)?)))
}

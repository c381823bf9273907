//! The one binary encoding, used between replicas and on disk: [postcard].
//!
//! Fields and variants are identified by position, so their order is part of the format. Add
//! variants at the end; any other change needs a new wire or disk version.

use serde::{Deserialize, Serialize};

/// Bytes that are not exactly one value of the expected type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed bytes")]
pub struct Malformed;

/// Encodes `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_into(value, &mut bytes);
    bytes
}

/// Appends the encoding of `value` to `bytes`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, bytes: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Append(bytes)).expect("writing to memory cannot fail");
}

/// The length of the encoding of `value`.
pub fn encoded_len<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("counting cannot fail")
}

/// Postcard writes a few bytes at a time, and its own flavours would call `memcpy` for each number.
struct Append<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Append<'_> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        if bytes.len() <= size_of::<u64>() {
            bytes.iter().for_each(|byte| self.0.push(*byte));
        } else {
            self.0.extend_from_slice(bytes);
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Decodes one value that fills `bytes`.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Malformed> {
    match decode_prefix(bytes)? {
        (value, []) => Ok(value),
        _ => Err(Malformed),
    }
}

/// Decodes one value from the front of `bytes`, and returns it with what follows.
pub fn decode_prefix<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8]), Malformed> {
    postcard::take_from_bytes(bytes).map_err(|_| Malformed)
}

/// Decodes one value from the front of `bytes`, and leaves what follows.
#[inline]
pub fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, Malformed> {
    let value;
    (value, *bytes) = decode_prefix(bytes)?;
    Ok(value)
}

/// As [`take`] for a number. Lengths alternate unpredictably, so up to eight bytes are read with no branch on theirs.
#[inline(always)]
pub fn take_number(bytes: &mut &[u8]) -> Option<u64> {
    let word = bytes.first_chunk().map_or(u64::MAX, |first| u64::from_le_bytes(*first));
    let ends = !word & 0x8080_8080_8080_8080;
    if ends == 0 {
        let number;
        (number, *bytes) = take_long_number(bytes)?;
        return Some(number);
    }
    *bytes = &bytes[ends.trailing_zeros() as usize / 8 + 1..];
    // Drops what follows the number, and closes the gaps between its groups of seven bits.
    let word = word & (ends ^ (ends - 1));
    let word = word & 0x007f_007f_007f_007f | (word & 0x7f00_7f00_7f00_7f00) >> 1;
    let word = word & 0x0000_3fff_0000_3fff | (word & 0x3fff_0000_3fff_0000) >> 2;
    Some(word & 0x0fff_ffff | (word & 0x0fff_ffff_0000_0000) >> 4)
}

/// As [`encode_into`] for up to four numbers, in half the time: it makes room only once.
#[inline(always)]
pub fn put_numbers<const N: usize>(numbers: [u64; N], bytes: &mut Vec<u8>) {
    const { assert!(N <= 4) };
    let (start, mut len) = (bytes.len(), 0);
    bytes.extend_from_slice(&[0; 64]);
    let room: &mut [u8; 64] = bytes.last_chunk_mut().expect("it was just added");
    for mut number in numbers {
        while number >= 0x80 {
            room[len % 64] = number as u8 | 0x80;
            (number, len) = (number >> 7, len + 1);
        }
        room[len % 64] = number as u8;
        len += 1;
    }
    bytes.truncate(start + len);
}

/// The number that has the same encoding as this signed one.
#[inline(always)]
pub fn zigzag(number: i64) -> u64 {
    (number << 1 ^ number >> 63).cast_unsigned()
}

/// As [`take_number`] for 32 bits, which take at most five bytes.
#[inline(always)]
pub(crate) fn take_u32(bytes: &mut &[u8]) -> Option<u32> {
    let before = bytes.len();
    take_number(bytes).filter(|_| before - bytes.len() <= 5)?.try_into().ok()
}

/// As [`take`] for an array of bytes.
#[inline(always)]
pub(crate) fn take_array<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}

#[cold]
fn take_long_number(bytes: &[u8]) -> Option<(u64, &[u8])> {
    decode_prefix(bytes).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_of_every_length_are_put_as_they_are_encoded() {
        let near =
            |bit: u32| [(1u64 << bit) - 1, 1 << bit, 0x9e37_79b9_7f4a_7c15 >> bit, !0 << bit];
        for number in (0..64).flat_map(near) {
            let mut bytes = vec![7];
            put_numbers([number, zigzag(number.cast_signed())], &mut bytes);
            assert_eq!(bytes, encode(&(7u8, number, number.cast_signed())));
        }
    }
}

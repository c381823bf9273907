//! LEB128, as the [codec](kestrel_types::codec) writes numbers, for the loops that cannot afford
//! to go through serde.

pub(super) use kestrel_types::codec::take_number as take;

/// Lengths alternate unpredictably, so all but the largest numbers are written with no branch.
#[inline(always)]
pub(super) fn put(number: u64, bytes: &mut Vec<u8>) {
    if number >> 56 != 0 {
        return put_large(number, bytes);
    }
    // Moves each group of seven bits into a byte of its own.
    let word = number & 0x0fff_ffff | (number & 0x00ff_ffff_f000_0000) << 4;
    let word = word & 0x0000_3fff_0000_3fff | (word & 0x0fff_c000_0fff_c000) << 2;
    let word = word & 0x007f_007f_007f_007f | (word & 0x3f80_3f80_3f80_3f80) << 1;
    let more = (word | 1).ilog2() / 8;
    put_word(word | 0x8080_8080_8080_8080 & !(u64::MAX << (8 * more)), 1 + more, bytes);
}

#[cold]
fn put_large(number: u64, bytes: &mut Vec<u8>) {
    kestrel_types::codec::encode_into(&number, bytes);
}

/// Appends the lowest bytes of a word.
#[inline]
pub(super) fn put_word(word: u64, length: u32, bytes: &mut Vec<u8>) {
    let end = bytes.len() + length as usize;
    bytes.extend_from_slice(&word.to_le_bytes());
    bytes.truncate(end);
}

/// Zigzag encoding, which keeps small negative numbers short.
#[inline]
pub(super) fn put_signed(number: i64, bytes: &mut Vec<u8>) {
    put((number << 1 ^ number >> 63).cast_unsigned(), bytes);
}

#[inline]
pub(super) fn take_signed(bytes: &mut &[u8]) -> Option<i64> {
    take(bytes).map(|number| (number >> 1).cast_signed() ^ -(number & 1).cast_signed())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_are_written_as_the_codec_writes_them() {
        for number in (0..64).flat_map(|bits| [1 << bits, (1 << bits) - 1, (u64::MAX / 5) >> bits])
        {
            let (mut bytes, signed) = (Vec::new(), !number.cast_signed());
            put(number, &mut bytes);
            put_signed(signed, &mut bytes);
            assert_eq!(bytes, kestrel_types::codec::encode(&(number, signed)));
            let bytes = &mut &bytes[..];
            assert_eq!((take(bytes), take_signed(bytes)), (Some(number), Some(signed)));
        }
    }
}

//! SHA-2 of many short messages at once. With AVX-512 each takes a lane, and otherwise the library hashes them in turn.
#![expect(unsafe_code, reason = "the lanes need a processor's features, and loads under a mask")]

#[cfg(target_arch = "x86_64")]
mod avx512;

use sha2::{Digest, Sha256, Sha512};

/// The SHA-256 of each message.
pub fn sha256_each(messages: &[&[u8]]) -> Vec<[u8; 32]> {
    #[cfg(target_arch = "x86_64")]
    if messages.len() >= 8 && avx512::is_available() && messages.iter().all(|it| it.len() < 1 << 29)
    {
        let mut hashes = vec![[0; 32]; messages.len()];
        // SAFETY: the processor has the features.
        unsafe { avx512::sha256(messages, &mut hashes) };
        return hashes;
    }
    messages.iter().map(|message| Sha256::digest(message).into()).collect()
}

/// The SHA-512 of each message, which is given in three parts.
pub(crate) fn sha512_each(messages: &[[&[u8]; 3]]) -> Vec<[u8; 64]> {
    let mut hashes = Vec::with_capacity(messages.len());
    for group in messages.chunks(8) {
        #[cfg(target_arch = "x86_64")]
        if let Some(blocks) =
            single_blocks(group).filter(|_| group.len() > 1 && avx512::is_available())
        {
            // SAFETY: the processor has the features.
            hashes.extend_from_slice(&unsafe { avx512::sha512(&blocks) }[..group.len()]);
            continue;
        }
        let hash =
            |parts: &[_; 3]| parts.iter().fold(Sha512::new(), Digest::chain_update).finalize();
        hashes.extend(group.iter().map(|parts| <[u8; 64]>::from(hash(parts))));
    }
    hashes
}

/// The messages with SHA-512's padding, if each fits in one block.
#[cfg(target_arch = "x86_64")]
fn single_blocks(group: &[[&[u8]; 3]]) -> Option<[[u8; 128]; 8]> {
    let mut blocks = [[0; 128]; 8];
    for (block, parts) in blocks.iter_mut().zip(group) {
        let (mut room, length) = block.split_at_mut(112);
        for part in parts {
            room.split_off_mut(..part.len())?.copy_from_slice(part);
        }
        *room.first_mut()? = 0x80;
        length.copy_from_slice(&(8 * (112 - room.len() as u128)).to_be_bytes());
    }
    Some(blocks)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bytes() -> Vec<u8> {
        let mut bytes = vec![0; 4096];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        bytes
    }

    #[test]
    fn sha256_equals_the_librarys_for_any_number_of_messages_of_any_lengths() {
        let bytes = bytes();
        for (count, step) in
            (0..70).chain([1000]).flat_map(|count| (0..70).map(move |it| (count, it)))
        {
            let length =
                |nth: usize| if nth % 31 == 30 { 2048 } else { (count + nth * step) % 300 };
            let messages = Vec::from_iter((0..count).map(|nth| &bytes[nth..][..length(nth)]));
            let expected = messages.iter().map(|it| <[u8; 32]>::from(Sha256::digest(it)));
            assert!(expected.eq(sha256_each(&messages)), "{count} messages, {step} bytes apart");
        }
    }

    #[test]
    fn sha512_equals_the_librarys_whether_or_not_a_message_fits_one_block() {
        let bytes = bytes();
        for (count, longest) in (0..20).flat_map(|count| (0..150).map(move |it| (count, it))) {
            let whole = |nth: usize| &bytes[nth..][..longest - nth.min(longest)];
            let parts = |nth| {
                let (first, rest) = whole(nth).split_at(whole(nth).len() / 3);
                [first, &rest[..rest.len() / 2], &rest[rest.len() / 2..]]
            };
            let expected = (0..count).map(|nth| <[u8; 64]>::from(Sha512::digest(whole(nth))));
            assert!(
                expected.eq(sha512_each(&Vec::from_iter((0..count).map(parts)))),
                "{count} of {longest}"
            );
        }
    }
}

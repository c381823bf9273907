//! Read tokens, which name a height and may also name the header at that height.
//!
//! ```text
//! bits  63..61   60..40                        39..0
//!       010      21 bits of the header's hash  the height      a checked token
//! ```
//!
//! Any other number is a plain height. So both kinds fit the same field of a request.

use crate::{Digest, Header, Height};

/// At a block every 2 ms, heights fit into these bits for 69 years.
const HEIGHT_BITS: u32 = 40;
/// One fork in two million passes a check.
const HASH_BITS: u32 = 21;
/// Keeps a checked token below 2^63, so that it fits a signed integer.
const CHECKED_TAG: u64 = 0b010;

/// What a read must reflect: a height, and for a *checked* token the very header at that height.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReadToken(pub u64);

impl ReadToken {
    /// The checked token of a final header. That of a genesis at height zero is plain.
    pub fn of(header: &Header) -> Self {
        Self::checked(header.height, header.hash())
    }

    /// The checked token of the header before this one, which may be past retention.
    pub fn of_parent(header: &Header) -> Self {
        Self::checked(header.height.previous(), header.parent)
    }

    fn checked(height: Height, hash: Digest) -> Self {
        if !(1..1 << HEIGHT_BITS).contains(&height.0) {
            return height.into();
        }
        let [first, second, third, fourth, ..] = hash.0;
        let prefix = u32::from_be_bytes([first, second, third, fourth]) >> (u32::BITS - HASH_BITS);
        Self((CHECKED_TAG << HASH_BITS | u64::from(prefix)) << HEIGHT_BITS | height.0)
    }

    /// Whether it names a header, and not only a height.
    pub fn is_checked(self) -> bool {
        self.0 >> (HEIGHT_BITS + HASH_BITS) == CHECKED_TAG && self.0.trailing_zeros() < HEIGHT_BITS
    }

    /// The height that a read must reach.
    pub fn height(self) -> Height {
        Height(if self.is_checked() { self.0 % (1 << HEIGHT_BITS) } else { self.0 })
    }
}

impl From<Height> for ReadToken {
    fn from(height: Height) -> Self {
        Self(height.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_headers_at_one_height_have_different_tokens_of_that_height() {
        let one = Header { height: Height(77), ..Header::default() };
        let tokens = [one, Header { requests_total: 1, ..one }].map(|it| ReadToken::of(&it));
        assert_ne!(tokens[0], tokens[1]);
        for token in tokens {
            assert!(token.is_checked() && i64::try_from(token.0).is_ok());
            assert_eq!(token.height(), one.height);
        }
    }

    #[test]
    fn any_height_that_a_caller_is_likely_to_try_is_plain() {
        for height in (0..64).flat_map(|bit| [1 << bit, u64::MAX >> bit]) {
            assert_eq!(ReadToken(height).height(), Height(height));
        }
    }
}

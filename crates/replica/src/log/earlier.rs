//! Headers that an earlier life logged for blocks that are not final.
//!
//! It may have signed them, and a majority may have too. Another build can compute other headers for
//! the same blocks, and nothing on this disk says which of the two is right. So a block whose header
//! differs is *disputed*: it is ordered and executed as usual, but no header is logged or signed for
//! it or above it. The dispute ends when the block is replaced, or when the others certify it.

use std::collections::VecDeque;

use kestrel_types::{Header, Height};

#[derive(Default)]
pub(crate) struct EarlierHeaders {
    /// From the block after the final one, each the parent of the next.
    headers: VecDeque<Header>,
    /// The lowest block for which this life has computed another header.
    disputed: Option<Height>,
}

impl EarlierHeaders {
    /// `certified` is the final header, unless that is the genesis, which no majority has signed.
    ///
    /// A header that does not follow its parent's descends from one that a certificate has refuted.
    /// It can never be certified, and binds nobody.
    pub(crate) fn new(certified: Option<&Header>, logged: Vec<Header>) -> Self {
        let mut parent = certified.map(Header::hash);
        let follows = |it: &Header| parent.replace(it.hash()).is_none_or(|hash| hash == it.parent);
        Self { headers: logged.into_iter().take_while(follows).collect(), disputed: None }
    }

    pub(super) fn disputed(&self) -> Option<Height> {
        self.disputed
    }

    /// Takes note of the next header that this life has computed.
    pub(super) fn compare(&mut self, ours: &Header) {
        let index = self.headers.binary_search_by_key(&ours.height, |it| it.height);
        if self.disputed.is_none() && index.is_ok_and(|index| self.headers[index] != *ours) {
            self.disputed = Some(ours.height);
        }
    }

    /// The blocks above `height` are replaced, so none of them was ever certified.
    pub(super) fn truncate(&mut self, height: Height) {
        self.headers.truncate(self.headers.partition_point(|it| it.height <= height));
        self.disputed.take_if(|disputed| *disputed > height);
    }

    /// Returns the disputed height, if this final header ends the dispute.
    pub(super) fn on_final(&mut self, header: &Header) -> Option<Height> {
        self.headers.drain(..self.headers.partition_point(|it| it.height <= header.height));
        if self.headers.front().is_some_and(|next| next.parent != header.hash()) {
            self.headers.clear();
        }
        self.disputed.take_if(|disputed| *disputed <= header.height || self.headers.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use kestrel_types::Digest;

    use super::*;

    /// The headers at heights 0 to 4, with wrong states from this height on.
    fn chain(first_wrong: u64) -> Vec<Header> {
        let child = |parent: &Header| {
            let height = parent.height.next();
            let state = Digest([u8::from(height.0 >= first_wrong); 32]);
            Some(Header { height, parent: parent.hash(), state, ..*parent })
        };
        std::iter::successors(Some(Header::default()), child).take(5).collect()
    }

    fn dispute(earlier: &mut EarlierHeaders, ours: &[Header]) -> Option<u64> {
        ours.iter().for_each(|header| earlier.compare(header));
        earlier.disputed().map(|height| height.0)
    }

    #[test]
    fn a_dispute_lasts_until_its_block_is_final_or_replaced() {
        let (right, wrong) = (chain(9), chain(2));
        let open = || EarlierHeaders::new(Some(&right[0]), wrong[1..].to_vec());
        assert_eq!(dispute(&mut open(), &wrong[1..]), None);

        let mut earlier = open();
        assert_eq!(dispute(&mut earlier, &right[1..]), Some(2));
        assert_eq!(earlier.on_final(&right[1]), None);
        assert_eq!(earlier.on_final(&right[2]), Some(Height(2)));
        assert_eq!(dispute(&mut earlier, &right[3..]), None);

        for (kept, disputed) in [(2, Some(2)), (1, None)] {
            let mut earlier = open();
            dispute(&mut earlier, &right[1..]);
            earlier.truncate(Height(kept));
            assert_eq!(dispute(&mut earlier, &right[kept as usize + 1..]), disputed);
        }
    }

    #[test]
    fn only_a_certificate_for_another_parent_frees_a_header() {
        let (right, wrong) = (chain(9), chain(2));
        for (certified, disputed) in
            [(Some(&right[2]), None), (Some(&wrong[2]), Some(3)), (None, Some(3))]
        {
            let mut earlier = EarlierHeaders::new(certified, wrong[3..].to_vec());
            assert_eq!(dispute(&mut earlier, &right[3..]), disputed);
        }
    }
}

//! A log across all epochs, packed into one number.

/// Epoch `e` has the terms from `e * TERMS`. Nobody leads the first of them.
pub(crate) const TERMS: u8 = 8;
/// The most blocks of one epoch in one log.
const BLOCKS: u8 = 5;
const EACH_BYTE: u128 = u128::MAX / 0xff;

/// A block's term and height, ordered as Raft ranks logs.
pub(crate) type Id = (u8, u8);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Transfers,
    /// It names the newcomers of every proposed roster as candidates, or withdraws that if the last one did.
    Announcement,
    /// It closes the epoch, and chooses this one of the proposed rosters.
    Closing(u8),
}

/// A byte for each block: two bits of epoch, three of the term within it, and two of kind.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct Log(u128);

impl Log {
    pub(crate) fn height(self) -> u8 {
        (128 - self.0.leading_zeros()).div_ceil(8) as u8
    }

    fn byte(self, height: u8) -> u8 {
        if height == 0 { 0 } else { self.0.to_le_bytes()[usize::from(height - 1)] }
    }

    pub(crate) fn term(self, height: u8) -> u8 {
        self.byte(height) >> 2
    }

    pub(crate) fn kind(self, height: u8) -> Kind {
        match self.byte(height) & 3 {
            0 => Kind::Announcement,
            1 => Kind::Transfers,
            code => Kind::Closing(code - 2),
        }
    }

    pub(crate) fn end(self) -> Id {
        (self.term(self.height()), self.height())
    }

    pub(crate) fn push(&mut self, term: u8, kind: Kind) {
        let code = match kind {
            Kind::Announcement => 0,
            Kind::Transfers => 1,
            Kind::Closing(choice) => 2 + choice,
        };
        self.0 |= u128::from(term << 2 | code) << (8 * self.height());
    }

    pub(crate) fn through(self, height: u8) -> Self {
        Self(self.0 & ((1 << (8 * height)) - 1))
    }

    pub(crate) fn extends(self, other: Self) -> bool {
        self.through(other.height()) == other
    }

    /// Raft's append: a prefix changes nothing, and anything else replaces what conflicts.
    pub(crate) fn adopt(&mut self, other: Self) {
        if !self.extends(other) {
            *self = other;
        }
    }

    /// How many blocks are of earlier epochs.
    pub(crate) fn before(self, epoch: u8) -> u8 {
        let later = [0xff, 0x60, 0x40, 0][usize::from(epoch)] * EACH_BYTE;
        self.height().min((self.0 & later).trailing_zeros() as u8 / 8)
    }

    pub(crate) fn heights(self, epoch: u8) -> std::ops::Range<u8> {
        self.before(epoch) + 1..self.before(epoch + 1) + 1
    }

    /// The height of the block that closes this epoch.
    pub(crate) fn closing(self, epoch: u8) -> Option<u8> {
        self.heights(epoch).find(|it| matches!(self.kind(*it), Kind::Closing(_)))
    }

    /// The heights of this epoch's announcements and withdrawals, which alternate.
    pub(crate) fn announcements(self, epoch: u8) -> impl Iterator<Item = u8> {
        self.heights(epoch).filter(move |it| self.kind(*it) == Kind::Announcement)
    }

    /// The bits of all votes in this term and later ones.
    pub(crate) fn claims_from(term: u8) -> u128 {
        u128::MAX << (term * BLOCKS)
    }

    /// The bit that stands for a vote in `term` on the header at `height`.
    pub(crate) fn claim(self, term: u8, height: u8) -> u128 {
        let nth = height - 1 - self.before(term / TERMS);
        assert!(nth < BLOCKS);
        1 << (term * BLOCKS + nth)
    }
}

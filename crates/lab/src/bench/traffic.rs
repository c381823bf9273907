//! What the members send: rows, each due at a fixed time whatever became of the others.

use kestrel_types::{ClientId, MemberId, Operation, Seq, TEXT_BYTES_MAX, Transfer};

use super::drawn::Rng;
use crate::model::{Books, Payment};

/// A row's number, from 0. Four bytes, because a run may keep hundreds of millions.
pub(super) type RowId = u32;

/// One attempt at one transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Row {
    pub(super) due_us: u64,
    pub(super) client: ClientId,
    pub(super) seq: Seq,
    pub(super) payment: Payment,
}

impl Row {
    /// The transfer to send, with a reference of this many bytes.
    pub(super) fn operation(&self, reference_bytes: u8) -> Operation {
        let Payment { from, to, amount } = self.payment;
        let reference = reference(self.client, self.seq, reference_bytes);
        Operation::Transfer(Transfer { reference, ..Transfer::new(from, to, amount) })
    }
}

/// Random printable text, which is the same for every attempt under one number.
pub(super) fn reference(client: ClientId, seq: Seq, bytes: u8) -> Option<Box<str>> {
    (bytes > 0).then(|| {
        let mut rng = Rng::new(client.member.0 << 32 ^ client.number, seq.0);
        let word = |_| rng.roll().to_le_bytes().map(|byte| b'0' + byte % 64);
        let words: [_; TEXT_BYTES_MAX / 8] = std::array::from_fn(word);
        str::from_utf8(&words.as_flattened()[..bytes.into()]).expect("it is ASCII").into()
    })
}

/// The accounts and the rows of one run.
pub(super) trait Traffic: Send + Sync {
    fn books(&self) -> Books;

    /// All who send, in order.
    fn members(&self) -> Vec<MemberId>;

    fn rows(&self) -> RowId;

    fn row(&self, id: RowId) -> Row;

    /// A row's time and sender, which can be cheaper to find than the rest.
    fn heading(&self, id: RowId) -> (u64, MemberId) {
        let row = self.row(id);
        (row.due_us, row.client.member)
    }

    /// Whether a row is part of a burst or a flood.
    fn is_heavy(&self, _: RowId) -> bool {
        false
    }

    /// The rows that use one number of one client.
    fn attempts(&self, client: ClientId, seq: Seq) -> &[RowId];
}

//! Reading one request of a block without reading the block.
//!
//! A block is checksummed and decoded as a whole, and under overload it holds tens of thousands of
//! requests. So the index also describes it as *pieces*, each of which can be read, checked and
//! decoded alone: one batch, or as many small ones as fit in [`PIECE_BYTES`].

use std::{io, ops::Range};

use hashbrown::HashSet;
use kestrel_types::{
    Batch, ClientId, Effect, Executed, Height, Operation, Outcome, Place, RulesVersion, Seq,
    Timestamp,
};
use serde::{Deserialize, Serialize};

use super::{Salt, Summary};
use crate::{File, frame::keyed_checksum, history::files::damaged};

/// Decoding this much takes about as long as the system calls that read it.
const PIECE_BYTES: u32 = 1024;
const LARGE_BATCH_BYTES: u32 = 32 * PIECE_BYTES;
const USUAL: Effect = Effect::Recorded(Outcome::Settled);

/// The request that used up a sequence number.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Attempt {
    /// Where it stands.
    pub place: Place,
    /// The time of its block.
    pub time: Timestamp,
    /// What became of it.
    pub outcome: Outcome,
    /// What it asked for.
    pub operation: Operation,
}

/// Consecutive batches of one block.
#[derive(Default, Serialize, Deserialize)]
pub(in crate::history) struct Piece {
    height: Height,
    time: Timestamp,
    /// The index of its first request.
    index: u32,
    /// Where its bytes are in the file of blocks, and their checksum, keyed as a frame's is.
    offset: u32,
    length: u32,
    checksum: u32,
    /// What lies between its batches, where one parcel ends and the next begins: after how many
    /// batches, and how many bytes.
    skips: Vec<(u32, u32)>,
    /// Each effect other than "settled", with the number of the piece's requests before it.
    unusual: Vec<(u32, Effect)>,
}

/// Some attempts of a piece, sorted.
pub(in crate::history) struct Attempts(Vec<((ClientId, Seq), Attempt)>);

impl Attempts {
    pub(super) fn new(mut attempts: Vec<((ClientId, Seq), Attempt)>) -> Self {
        attempts.sort_unstable_by_key(|(number, _)| *number);
        Self(attempts)
    }

    pub(in crate::history) fn get(&self, client: ClientId, seq: Seq) -> Option<&Attempt> {
        let found = self.0.binary_search_by_key(&(client, seq), |(number, _)| *number).ok()?;
        Some(&self.0[found].1)
    }
}

impl Piece {
    /// Hands each piece of a block that used up a number to `take`, with its batches and their effects. The
    /// block's bytes start at `offset` in the file.
    pub(in crate::history) fn cut(
        executed: &Executed,
        salt: Salt,
        offset: u32,
        mut take: impl FnMut(&Self, &[Batch], &[Effect]),
    ) {
        let Executed { block, body, header, .. } = executed;
        let mut piece = Self { height: header.height, time: header.time, ..Self::default() };
        let (mut batches, mut spans) = (&body.batches[..], &body.spans[..]);
        while let Some(Range { start, .. }) = spans.first().cloned() {
            let more = spans[1..].iter().take_while(|span| span.end - start <= PIECE_BYTES).count();
            let (own, own_spans);
            (own, batches) = batches.split_at(1 + more);
            (own_spans, spans) = spans.split_at(1 + more);
            let requests = own.iter().map(|batch| batch.requests.len()).sum();
            let effects = &executed.effects[piece.index as usize..][..requests];
            let mut decided = own.iter().flat_map(|batch| &batch.requests).zip(effects);
            if !decided
                .any(|(it, effect)| matches!(effect, Effect::Recorded(_)) && it.number().is_some())
            {
                piece.index += requests as u32;
                continue;
            }
            let bytes = &block.bytes[start as usize..own_spans[more].end as usize];

            (piece.offset, piece.length) = (offset + start, bytes.len() as u32);
            piece.checksum = keyed_checksum(salt.tag(piece.offset as usize), bytes);
            let between = own_spans.windows(2).map(|pair| pair[1].start - pair[0].end);
            piece.skips.clear();
            piece.skips.extend((1..).zip(between).filter(|(_, bytes)| *bytes > 0));
            piece.unusual.clear();
            piece.unusual.extend((0..).zip(effects.iter().copied()).filter(|one| one.1 != USUAL));
            take(&piece, own, effects);
            piece.index += requests as u32;
        }
    }

    pub(in crate::history) fn bytes(&self) -> usize {
        self.length as usize
    }

    /// Its block and its range of the file, if it is one batch that is large enough to be worth reading a part of.
    pub(in crate::history) fn large_batch(&self) -> Option<(Height, Range<usize>)> {
        let range = self.offset as usize..self.offset as usize + self.bytes();
        (self.length >= LARGE_BATCH_BYTES).then_some((self.height, range))
    }

    /// Reads it from the file of this segment's blocks, and decodes the requests that have these numbers.
    pub(in crate::history) fn read(
        &self,
        file: &impl File,
        segment: &Summary,
        numbers: &HashSet<(ClientId, Seq)>,
    ) -> io::Result<Attempts> {
        if self.length > segment.bytes {
            return Err(damaged());
        }
        let bytes = file.read_vec(self.offset.into(), self.bytes())?;
        let secret = segment.salt.tag(self.offset as usize);
        let sound = Some(bytes).filter(|bytes| keyed_checksum(secret, bytes) == self.checksum);
        sound.and_then(|bytes| self.decode(&bytes, numbers)).ok_or_else(damaged)
    }

    fn decode(&self, mut bytes: &[u8], numbers: &HashSet<(ClientId, Seq)>) -> Option<Attempts> {
        let (mut skips, mut unusual) =
            (self.skips.iter().peekable(), self.unusual.iter().peekable());
        let (mut attempts, mut batches, mut requests) = (Vec::new(), 0, 0);
        let mut skimmed = Vec::new();
        while !bytes.is_empty() {
            Batch::skim(&mut bytes, RulesVersion::NEWEST, &mut skimmed)?;
            for request in skimmed.drain(..) {
                let effect = unusual.next_if(|one| one.0 == requests).map_or(USUAL, |one| one.1);
                if let Effect::Recorded(outcome) = effect
                    && let Some(seq) = request.number()
                    && numbers.contains(&(request.client, seq))
                {
                    let (client, index) = (request.client, self.index.checked_add(requests)?);
                    let (place, time) = (Place { height: self.height, index }, self.time);
                    let operation = request.decode()?.operation;
                    attempts.push(((client, seq), Attempt { place, time, outcome, operation }));
                }
                requests += 1;
            }
            batches += 1;
            if let Some((_, skipped)) = skips.next_if(|skip| skip.0 == batches) {
                bytes = bytes.get(*skipped as usize..)?;
            }
        }
        Some(Attempts::new(attempts))
    }
}

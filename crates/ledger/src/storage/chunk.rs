//! The rows of one chunk, whatever their table.

use std::{
    mem,
    ops::{DerefMut, Range},
};

use kestrel_types::{
    codec::{self, Malformed},
    merkle::Domain,
};

use super::{CHUNK_ROWS, ChunkDigest, Row};

/// Room for an encoded account or id.
const ROW_BYTES_USUAL: usize = 24;

/// The slots of one chunk of a table of `len` rows.
pub(crate) fn chunk_slots(chunk: usize, len: usize) -> Range<usize> {
    chunk * CHUNK_ROWS..len.min((chunk + 1) * CHUNK_ROWS)
}

/// Encodes the rows at these offsets of a chunk. Each stands alone, so that deltas can be joined end to end.
pub(super) fn encode_delta<R: Row>(offsets: &[u16], rows: &[R]) -> Vec<u8> {
    let (mut bytes, blank) = (Vec::with_capacity(rows.len() * ROW_BYTES_USUAL), R::blank());
    for (offset, row) in offsets.iter().zip(rows) {
        codec::put_numbers([(*offset).into()], &mut bytes);
        row.encode(&blank, &mut bytes);
    }
    bytes
}

/// A chunk's rows: in a table that is being loaded, or copied out of one.
pub(crate) trait AnyChunk: Send {
    fn encode(&self) -> Vec<u8>;

    /// Overwrites the rows with an encoded chunk and the deltas that follow it, if those are well formed.
    fn decode(&mut self, bytes: &[u8]) -> Result<(), Malformed>;

    /// Their digest, as the chunk with this number.
    fn digest(&self, key: Domain, chunk: usize) -> ChunkDigest;
}

impl<R: Row, Rows: DerefMut<Target = [R]> + Send> AnyChunk for Rows {
    fn encode(&self) -> Vec<u8> {
        let (mut bytes, mut before) =
            (Vec::with_capacity(self.len() * ROW_BYTES_USUAL), &R::blank());
        for row in self.iter() {
            row.encode(mem::replace(&mut before, row), &mut bytes);
        }
        bytes
    }

    fn decode(&mut self, mut bytes: &[u8]) -> Result<(), Malformed> {
        let blank = R::blank();
        let mut before = &blank;
        for row in self.iter_mut() {
            (*row, bytes) = R::decode(before, bytes)?;
            before = row;
        }
        while !bytes.is_empty() {
            let (offset, rest) = codec::decode_prefix::<u16>(bytes)?;
            let row = self.get_mut(usize::from(offset)).ok_or(Malformed)?;
            (*row, bytes) = R::decode(&blank, rest)?;
        }
        Ok(())
    }

    fn digest(&self, key: Domain, chunk: usize) -> ChunkDigest {
        ChunkDigest::of(key, chunk, self)
    }
}

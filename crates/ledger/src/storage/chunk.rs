//! The rows of one chunk, whatever their table.

use std::ops::{DerefMut, Range};

use kestrel_types::{
    codec::{self, Malformed},
    merkle::Domain,
};

use super::{CHUNK_ROWS, ChunkDigest, Row};

/// The slots of one chunk of a table of `len` rows.
pub(crate) fn chunk_slots(chunk: usize, len: usize) -> Range<usize> {
    chunk * CHUNK_ROWS..len.min((chunk + 1) * CHUNK_ROWS)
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
        let mut bytes = Vec::new();
        self.iter().for_each(|row| codec::encode_into(row, &mut bytes));
        bytes
    }

    fn decode(&mut self, mut bytes: &[u8]) -> Result<(), Malformed> {
        for row in self.iter_mut() {
            (*row, bytes) = codec::decode_prefix(bytes)?;
        }
        while !bytes.is_empty() {
            let (offset, row): (u16, R);
            ((offset, row), bytes) = codec::decode_prefix(bytes)?;
            *self.get_mut(usize::from(offset)).ok_or(Malformed)? = row;
        }
        Ok(())
    }

    fn digest(&self, key: Domain, chunk: usize) -> ChunkDigest {
        ChunkDigest::of(key, chunk, self)
    }
}

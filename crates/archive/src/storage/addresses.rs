//! Reading one block without the rest of its pack.

use anyhow::{Context, Result};
use bytes::Bytes;
use kestrel_store::history::StoredBlock;
use kestrel_types::{Header, codec};

use super::{Archive, Pack, copies::CONTENTS_OFFSET};

impl Pack {
    /// Where each of its blocks lies: its name, an offset and a length.
    pub(crate) fn addresses(&self, blocks: &[StoredBlock]) -> Vec<Bytes> {
        let mut offset = CONTENTS_OFFSET + codec::encoded_len(&blocks.len());
        let address = |block| {
            let length = codec::encoded_len(block);
            offset += length;
            codec::encode(&(&self.name, offset - length, length)).into()
        };
        blocks.iter().map(address).collect()
    }
}

impl Archive {
    /// The block that this header commits to. If no copy has it at its address, any other pack will do.
    pub(crate) fn block_of(&self, header: &Header, address: &[u8]) -> Result<StoredBlock> {
        let (name, offset, length): (&str, u64, u64) = codec::decode(address)?;
        let (hash, height) = (header.hash(), header.height);
        let is_sound = |it: &StoredBlock| it.check(hash).is_some();
        let accept = |bytes: &[u8]| codec::decode(bytes).ok().filter(is_sound);
        if let Some(block) = self.copies.get_part(name, offset..offset + length, accept) {
            return Ok(block);
        }
        let block = self.blocks_at(height)?.into_iter().next().filter(is_sound);
        block.with_context(|| {
            format!("the archive's block {height} is not the one that was certified")
        })
    }
}

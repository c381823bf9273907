//! Reading one block without the rest of its pack.

use std::cell::Cell;

use anyhow::{Context, Result};
use bytes::Bytes;
use kestrel_store::history::StoredBlock;
use kestrel_types::{Certificate, ClusterKeys, Header, codec};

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
    ///
    /// A part of an object has no checksum, and a header does not cover its own certificate. So that is verified, and
    /// left out if no copy has it sound. A later block's then proves this one.
    pub(crate) fn block_of(
        &self,
        header: &Header,
        address: &[u8],
        keys: &ClusterKeys,
    ) -> Result<StoredBlock> {
        let (name, offset, length): (&str, u64, u64) = codec::decode(address)?;
        let (hash, height) = (header.hash(), header.height);
        let without_certificate = Cell::new(None);
        let unless_decayed = |mut block: StoredBlock| {
            let is_false =
                |it: &mut Certificate| !it.claim.certifies(header) || it.verify(keys).is_err();
            let has_decayed = block.certificate.take_if(is_false).is_some();
            let block = Some(block).filter(|it| it.check(hash).is_some())?;
            if has_decayed {
                without_certificate.set(Some(block));
                return None;
            }
            Some(block)
        };
        let accept = |bytes: &[u8]| unless_decayed(codec::decode(bytes).ok()?);
        let addressed = self.copies.get_part(name, offset..offset + length, accept);
        if let Some(block) = addressed.or(without_certificate.take()) {
            return Ok(block);
        }
        let block = self.blocks_at(height)?.into_iter().next().and_then(unless_decayed);
        block.or(without_certificate.take()).with_context(|| {
            format!("the archive's block {height} is not the one that was certified")
        })
    }
}

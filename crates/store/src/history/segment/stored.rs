//! A final block in the form in which it is kept, sent to peers and backed up.

use std::sync::Arc;

use bytes::Bytes;
use kestrel_types::{Block, Certificate, Digest, Executed, FinalBlock, Header, codec};
use serde::{Deserialize, Serialize};

use super::{
    excerpt::{Excerpt, Interest},
    results,
};

const UNCERTIFIED: &[u8] = &[1];

/// A [`FinalBlock`], with everything that is costly to decode left encoded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredBlock {
    /// Its header.
    pub header: Header,
    /// Its own certificate, if it has one.
    pub certificate: Option<Certificate>,
    /// The block exactly as it was ordered.
    bytes: Bytes,
    /// Its effects, currencies, openings and events.
    results: Bytes,
}

impl StoredBlock {
    /// Encodes `block`.
    pub fn new(block: &FinalBlock) -> Self {
        Self {
            header: block.executed.header,
            certificate: block.certificate.clone(),
            bytes: block.executed.block.bytes.clone(),
            results: results::encode(&block.executed).into(),
        }
    }

    /// What an outline stores in place of a block. Release 0.4.0 neither writes nor reads the mark in its results.
    pub(in crate::history) fn outlined(block: &FinalBlock, address: Bytes) -> Self {
        let results =
            Bytes::from_static(if block.certificate.is_none() { UNCERTIFIED } else { &[] });
        Self { header: block.executed.header, certificate: None, bytes: address, results }
    }

    /// Whether this entry of an outline says that its block has no certificate of its own.
    pub(in crate::history) fn is_marked_uncertified(&self) -> bool {
        self.results == UNCERTIFIED
    }

    /// The block as it was ordered.
    pub fn block(&self) -> Block {
        Block { id: self.header.id(), bytes: self.bytes.clone() }
    }

    /// How far before the end of its encoding the bytes of [`Self::block`] start.
    pub(in crate::history) fn bytes_from_end(&self) -> usize {
        self.bytes.len() + codec::encode(&self.results.len()).len() + self.results.len()
    }

    /// About how many bytes it takes when encoded.
    pub fn size(&self) -> usize {
        let signatures = self.certificate.as_ref().map_or(0, |one| one.signatures.len());
        size_of::<Header>() + 72 * signatures + self.bytes.len() + self.results.len()
    }

    /// Decodes a block from elsewhere, if its header has this hash and commits to its requests,
    /// effects and openings, and if any certificate is for that header. Signatures are not checked.
    pub fn check(&self, hash: Digest) -> Option<FinalBlock> {
        let is_claimed =
            self.certificate.as_ref().is_none_or(|one| one.claim.certifies(&self.header));
        let block = self.decode().filter(|_| self.header.hash() == hash && is_claimed)?;
        (block.executed.request_tree().root() == self.header.requests_root).then_some(block)
    }

    /// Decodes only what one reader needs. `None` means that it must be [decoded](Self::decode) whole.
    pub(in crate::history) fn excerpt(&self, interest: &Interest<'_>) -> Option<Excerpt> {
        Excerpt::new(self.header, &self.block(), &self.results, interest)
    }

    /// Decodes it all, unless the results do not fit the block.
    pub fn decode(&self) -> Option<FinalBlock> {
        let block = self.block();
        let body = block.open(self.header.rules);
        let (effects, currencies, openings, events, close) =
            results::decode(&body, &self.results).ok()?;
        let executed = Arc::new(Executed {
            block,
            body,
            header: self.header,
            effects,
            currencies,
            openings,
            events,
            close,
        });
        Some(FinalBlock { executed, certificate: self.certificate.clone() })
    }
}

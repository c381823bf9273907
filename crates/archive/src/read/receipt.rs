//! A receipt from the archive, with its sender's signature.

use anyhow::{Context, Result};
use kestrel_types::{Credential, Effect, Height, Identity, Operation, Outcome, Place, Receipt};

use super::Reader;
use crate::{storage::finality_of, verify::check};

impl Reader {
    /// The whole receipt of the request at `place`, as its sender would get it.
    pub fn receipt(&self, place: Place) -> Result<Receipt> {
        let blocks = self.archive.blocks_at(place.height)?;
        let block = check(&blocks[0], &self.keys)?.executed;
        let signer = match block.body.signer_of(place.index) {
            Some(key) => self.credential(key, place.height)?,
            None => None,
        };
        let receipt = Receipt::build_signed(&block, place.index, finality_of(&blocks)?, signer);
        let receipt = receipt.with_context(|| {
            format!("block {} holds only {} requests", place.height, block.effects.len())
        })?;
        receipt.verify(&self.keys)?;
        Ok(receipt)
    }

    /// What was registered for a key by this height. A key's row never changes or goes, so the newest
    /// snapshot has it unless a later block added it. Neither need be trusted: the signature fits no other.
    fn credential(&self, key: Identity, height: Height) -> Result<Option<Credential>> {
        let newest = &self.newest;
        let of_key = |(identity, credential)| (identity == key).then_some(credential);
        let known = self.archive.keys_in(&self.archive.head(newest)?)?.into_iter().find_map(of_key);
        if known.is_some() || height <= newest.height {
            return Ok(known);
        }
        for pack in self.archive.packs_from(newest.height.next()) {
            for stored in self.archive.read_pack(&pack?)? {
                let block = check(&stored, &self.keys)?.executed;
                let mut requests = block.body.requests().zip(&block.effects);
                let added = requests.find_map(|((_, request), effect)| match &request.operation {
                    Operation::Admin(admin) if *effect == Effect::Recorded(Outcome::Settled) => {
                        of_key(admin.added_key()?)
                    }
                    _ => None,
                });
                if added.is_some() || block.header.height >= height {
                    return Ok(added);
                }
            }
        }
        Ok(None)
    }
}

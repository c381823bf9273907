//! Receipts and proofs of a balance. Each is checked against the profile's keys before it is
//! returned, so it needs no trust in the replica that gave it.

use std::sync::Arc;

use kestrel_api::{Invalid, pb};
use kestrel_types::{
    AccountId, BalanceProof, ClusterKeys, Fact, Finality, Height, Place, ReadToken, Receipt,
};

use crate::{Client, Error, Freshness, call::ledger, observers::Reach};

impl Client {
    /// What the receipt of the request at `place` proves, and the receipt. It is for the request's
    /// payer, a payee or the operator. It shows nothing of the payment's details, so a third party may see it.
    pub async fn receipt(&self, place: Place) -> Result<(Fact, Receipt), Error> {
        self.fetch_receipt(place, None).await
    }

    /// Likewise, but the receipt also proves the payment's [details](Receipt::details).
    pub async fn receipt_with_details(&self, place: Place) -> Result<(Fact, Receipt), Error> {
        self.fetch_receipt(place, Some(true)).await
    }

    async fn fetch_receipt(
        &self,
        place: Place,
        with_details: Option<bool>,
    ) -> Result<(Fact, Receipt), Error> {
        let request =
            pb::GetReceiptRequest { height: place.height.0, index: place.index, with_details };
        let get = |to, it| async { ledger(to).get_receipt(it).await };
        let receipt = self.call_with(request, get, &Reach::archived()).await?;
        let keys = self.keys_for(receipt.finality.clone()).await?;
        let (fact, receipt) = check_receipt(receipt, place, &keys)?;
        self.observe(place.height.0);
        Ok((fact, receipt))
    }

    /// A proof of the balance of `account`. It shows that the balance was so at the height and
    /// time of its header; that nothing newer exists is the replica's word.
    pub async fn balance_proof(
        &self,
        account: AccountId,
        freshness: Freshness,
    ) -> Result<BalanceProof, Error> {
        let request = |token| pb::GetBalanceProofRequest { account: account.0, token };
        let (read, proof) = self
            .read(freshness, request, |to, it| async { ledger(to).get_balance_proof(it).await })
            .await?;
        let height_min = read.token.map(|token| ReadToken(token).height());
        let keys = self.keys_for(proof.finality.clone()).await?;
        let proof = check_balance_proof(proof, account, height_min, &keys)?;
        self.finish_read(read, proof.finality.header.height.0);
        Ok(proof)
    }

    async fn keys_for(&self, finality: Option<pb::Finality>) -> Result<Arc<ClusterKeys>, Error> {
        let finality = Finality::try_from(finality.unwrap_or_default())?;
        self.keys_through(finality.certificate.claim.epoch).await
    }
}

/// A true receipt is of no use if it is another request's.
fn check_receipt(
    receipt: pb::Receipt,
    place: Place,
    keys: &ClusterKeys,
) -> Result<(Fact, Receipt), Error> {
    let receipt = Receipt::try_from(receipt)?;
    let fact = receipt.verify(keys)?;
    if receipt.place() != place {
        return Err(Invalid("the receipt is of another request").into());
    }
    Ok((fact, receipt))
}

fn check_balance_proof(
    proof: pb::BalanceProof,
    account: AccountId,
    height_min: Option<Height>,
    keys: &ClusterKeys,
) -> Result<BalanceProof, Error> {
    let proof = BalanceProof::try_from(proof)?;
    proof.verify(keys)?;
    if proof.account.id != account || Some(proof.finality.header.height) < height_min {
        return Err(Invalid("the proof is of another account or an earlier height").into());
    }
    Ok(proof)
}

#[cfg(test)]
mod tests {
    use kestrel_api::json;
    use kestrel_types::{ClusterId, Digest, VerifyingKey};
    use serde_json::Value;

    use super::*;

    #[test]
    fn a_true_proof_of_something_else_is_refused() {
        let file = json::parse(include_bytes!("../../../docs/receipts.vectors.json")).unwrap();
        let bytes = |it: &Value| hex::FromHex::from_hex(it.as_str().unwrap()).unwrap();
        let keys = file["public_keys"].as_array().unwrap().iter();
        let keys = keys.map(|key| VerifyingKey::from_bytes(&bytes(key)).unwrap());
        let keys = ClusterKeys::new(
            ClusterId(Digest(bytes(&file["cluster"]))),
            kestrel_types::Roster::founding(keys),
        );
        let valid = file["vectors"].as_array().unwrap().iter().filter(|it| it["valid"] == true);
        let mut proofs = valid.map(|vector| &vector["proof"]);

        let receipt: pb::Receipt = json::decode(proofs.next().unwrap()).unwrap();
        let Place { height, index } = Receipt::try_from(receipt.clone()).unwrap().place();
        let takes =
            |height, index| check_receipt(receipt.clone(), Place { height, index }, &keys).is_ok();
        assert!(takes(height, index) && !takes(height, index + 1) && !takes(height.next(), index));

        let proof = proofs.find(|proof| proof.get("account").is_some()).unwrap();
        let proof: pb::BalanceProof = json::decode(proof).unwrap();
        let BalanceProof { account, finality, .. } = proof.clone().try_into().unwrap();
        let (id, height) = (account.id, finality.header.height);
        let takes =
            |id, height| check_balance_proof(proof.clone(), id, Some(height), &keys).is_ok();
        assert!(
            takes(id, height) && !takes(id, height.next()) && !takes(AccountId(id.0 + 1), height)
        );
    }
}

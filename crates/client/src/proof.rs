//! Receipts and proofs of a balance. Each is checked against the profile's keys before it is
//! returned, so it needs no trust in the replica that gave it.

use kestrel_api::{Invalid, pb};
use kestrel_types::{AccountId, BalanceProof, Fact, Place, Receipt};

use crate::{Client, Error, Freshness, call::ledger};

impl Client {
    /// What the receipt of the request at `place` proves, and the receipt. It is for the request's
    /// payer, a payee or the operator.
    pub async fn receipt(&self, place: Place) -> Result<(Fact, Receipt), Error> {
        let request = pb::GetReceiptRequest { height: place.height.0, index: place.index };
        let receipt =
            self.call(request, |to, it| async { ledger(to).get_receipt(it).await }).await?;
        let receipt = Receipt::try_from(receipt)?;
        let fact = receipt.verify(&self.0.keys)?;
        if receipt.place() != place {
            return Err(Invalid("the receipt is of another request").into());
        }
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
        let token = self.token_for(freshness);
        let request = pb::GetBalanceProofRequest { account: account.0, token };
        let proof = self.call(request, |to, it| async { ledger(to).get_balance_proof(it).await });
        let proof = BalanceProof::try_from(proof.await?)?;
        proof.verify(&self.0.keys)?;
        let height = proof.finality.header.height.0;
        if proof.account.id != account || Some(height) < token {
            return Err(Invalid("the proof is of another account or an earlier height").into());
        }
        self.observe(height);
        Ok(proof)
    }
}

//! Dating payments while the ledger's date is ahead of this machine's clock.
//!
//! A gateway may call a payment mistimed although it has settled, and keep the next copy until the ledger has forgotten
//! the id. The ledger refuses that copy unless it is dated over [`PAYMENT_LEAD_MAX`] after the first one's block. So a
//! call takes a new date only from a certified header, and only within that time of its start.

use std::time::{Duration, Instant};

use kestrel_types::PAYMENT_LEAD_MAX;

use crate::{Client, Error};

const REDATED_WITHIN: Duration = Duration::from_secs(PAYMENT_LEAD_MAX.as_secs() / 2);

impl Client {
    /// Learns the ledger's date, and says whether a mistimed call that began at `begun` should be sent again.
    pub(crate) async fn may_redate(&self, begun: Instant) -> bool {
        let learned = tokio::time::timeout(REDATED_WITHIN, self.learn_date()).await;
        matches!(learned, Ok(Ok(true))) && begun.elapsed() < REDATED_WITHIN
    }

    async fn learn_date(&self) -> Result<bool, Error> {
        let (_, Some(finality)) = self.header(None).await? else { return Ok(false) };
        let keys = self.keys_through(finality.certificate.claim.epoch).await?;
        Ok(finality.verify(&*keys).is_ok() && self.0.shared.signer.learn_date(finality.header.time))
    }
}

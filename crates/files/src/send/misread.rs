//! Release 0.4.0 ignored the charset that a request stated. What it has paid must still get its first outcome.

use futures_util::{StreamExt, TryStreamExt, stream};
use kestrel_client::{Client, Error, Freshness};

use super::{Common, READS_MAX, enquire::Lookup};
use crate::{Item, PaymentFile};

/// Whether the ledger has any transaction as it was `misread`, where that differs from how it was `meant`.
pub(super) async fn is_recorded(
    client: &Client,
    common: &Common,
    [misread, meant]: [&PaymentFile; 2],
) -> Result<bool, Error> {
    let reference = |it: &Item| it.payment(u32::MAX, None).map(|it| it.transfers().to_vec());
    let has_misread = async |(old, new): (&Item, &Item)| {
        let found = match common.read(client.recorded(old.id, None, Freshness::Session)).await {
            // The message's date then decides whether it is sent.
            Err(Error::TooOld) => None,
            found => found?,
        };
        Ok::<_, Error>(found.is_some_and(|it| {
            let details = it.operation.details().map(|it| it.to_vec());
            let transfers = Some(it.operation.transfers().to_vec());
            old.id != new.id
                || details.is_some_and(|it| it == old.details && it != new.details)
                || transfers == reference(old) && transfers != reference(new)
        }))
    };
    let changed = Vec::from_iter(misread.items.iter().zip(&meant.items).filter(|(a, b)| a != b));
    if !changed.is_empty() {
        Lookup::new(client, common).catch_up().await?;
    }
    stream::iter(changed).map(&has_misread).buffered(READS_MAX).try_any(async |it| it).await
}

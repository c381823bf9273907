//! Batches of transfers, offers and returns that have details. Rules before 4 cannot read them.

use kestrel_types::{Batch, DETAILS_BYTES_MAX, Details, Timestamp};

use crate::return_traffic;

/// Sometimes a batch, for a block of the date `now`.
pub(crate) fn batch(seed: u64, now: Timestamp) -> Option<Batch> {
    let mut batch = return_traffic::batch(seed.rotate_left(17), now)?;
    for (request, nth) in batch.requests.iter_mut().zip(seed % 251..) {
        let length = [1, 0, 300, 127, DETAILS_BYTES_MAX, 128, 31][nth as usize % 7];
        let details = Details::new(vec![nth as u8; length]).expect("none is too long");
        request.operation = request.operation.clone().with_details(details);
    }
    Some(batch)
}

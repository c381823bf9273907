//! Closes and settlements for the random traffic. They are drawn apart from its other requests.

use kestrel_types::{
    Admin, Balance, Batch, BusinessDate, ClientId, Currency, Height, KeyId, MemberId, Operation,
    Request, Seq, Settlement, TimelineId,
};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

const BLOCKS_A_DAY: u64 = 6;
const REQUESTS: u64 = 3;

/// The operator's batch for this block. Its dates have begun only once the ledger's date has jumped.
pub(crate) fn batch(height: Height, seed: u64) -> Batch {
    let mut random = ChaCha8Rng::seed_from_u64(!seed ^ height.0 << 32);
    let request = |nth| {
        let date =
            BusinessDate((height.0 / BLOCKS_A_DAY) as u32 + u32::from(random.random_bool(0.05)));
        let admin = if random.random_bool(0.25) {
            Admin::CloseDay { date }
        } else {
            let amount = Balance(
                [0, 5, -5, 20, -20, 1 << 61, -1 << 61, i64::MIN][random.random_range(0..8)],
            );
            let (member, currency) = (MemberId(random.random_range(0..7)), Currency::EUR);
            let date = if random.random_bool(0.3) { BusinessDate(0) } else { date };
            let settlement = Settlement { member, currency, date, amount, reference: "net".into() };
            Admin::RecordSettlement { settlement }
        };
        Request { seq: Seq(height.0 * REQUESTS + nth), operation: Operation::Admin(admin.into()) }
    };
    Batch {
        client: ClientId { member: MemberId::OPERATOR, number: 1 << 20 },
        key: KeyId(0),
        timeline: TimelineId::FIRST,
        requests: (0..REQUESTS).map(request).collect(),
        annex: Default::default(),
    }
}

//! Closes and settlements for the random traffic. They are drawn apart from its other requests.

use kestrel_types::{
    AccountId, Admin, Balance, Batch, BusinessDate, ClientId, Currency, Height, KeyId, MemberId,
    Operation, Request, Seq, Settlement, SettlementModel, TimelineId,
};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

const BLOCKS_A_DAY: u64 = 6;
const REQUESTS: u64 = 3;

/// The operator's batch for this block. Its dates have begun only once the ledger's date has jumped.
pub(crate) fn batch(height: Height, seed: u64) -> Batch {
    let mut random = ChaCha8Rng::seed_from_u64(!seed ^ height.0 << 32);
    let request = |_| {
        let date =
            BusinessDate((height.0 / BLOCKS_A_DAY) as u32 + u32::from(random.random_bool(0.05)));
        if random.random_bool(0.25) {
            Admin::CloseDay { date }
        } else {
            let amount = Balance(
                [0, 5, -5, 20, -20, 1 << 61, -1 << 61, i64::MIN][random.random_range(0..8)],
            );
            let (member, currency) = (MemberId(random.random_range(0..7)), Currency::EUR);
            let date = if random.random_bool(0.3) { BusinessDate(0) } else { date };
            let settlement = Settlement { member, currency, date, amount, reference: "net".into() };
            Admin::RecordSettlement { settlement }
        }
    };
    numbered(height, 1 << 20, (0..REQUESTS).map(request))
}

/// The same for the commands of rules 4. Older rules read no further than this batch.
pub(crate) fn batch_of_models(height: Height, seed: u64, members: u64) -> Batch {
    let mut random = ChaCha8Rng::seed_from_u64(seed ^ height.0 << 40);
    let request = |_| {
        let currency = Currency::EUR;
        if random.random_bool(0.02) {
            let model = [SettlementModel::Prefunded, SettlementModel::Net]
                [usize::from(random.random_bool(0.7))];
            return Admin::SetSettlementModel { currency, model };
        }
        let (member, amount) = (
            MemberId(random.random_range(0..members)),
            [1, -1, 5, -5, 20, -20].choose(&mut random),
        );
        let (date, amount) = (BusinessDate(0), Balance(*amount.expect("not empty")));
        let account =
            member.0 + members * random.random_range(0..3) + u64::from(random.random_bool(0.1));
        let settlement = Settlement { member, currency, date, amount, reference: "net".into() };
        Admin::SettleNet { settlement, account: AccountId(account) }
    };
    numbered(height, 1 << 21, (0..REQUESTS).map(request))
}

pub(crate) fn numbered(
    height: Height,
    number: u64,
    commands: impl Iterator<Item = Admin>,
) -> Batch {
    let request = |(admin, seq): (Admin, _)| Request {
        seq: Seq(seq),
        operation: Operation::Admin(admin.into()),
    };
    Batch {
        client: ClientId { member: MemberId::OPERATOR, number },
        key: KeyId(0),
        timeline: TimelineId::FIRST,
        requests: commands.zip(height.0 * REQUESTS..).map(request).collect(),
        annex: Default::default(),
    }
}

//! A genesis whose table of payment ids is in use, so that a benchmark can start with an old ledger's. No replica calls this.

use kestrel_types::{Globals, Height, IdWindow, MemberId, PaymentId};

use super::GenesisError;
use crate::{
    Ledger, Options,
    id_table::{IdQueue, rows_max},
};

impl Ledger {
    /// This genesis with `count` ids that no request has, or as many as its table holds. New ids overwrite them.
    pub fn with_made_up_ids(self, count: u64, options: Options) -> Result<Self, GenesisError> {
        let (header, params, globals, mut state) = self.into_parts();
        let payer = state.member(MemberId::OPERATOR).expect("a genesis has an operator");
        let (rules, mut payment_ids) = (header.rules, IdWindow::default());
        let (table, rows_max) = (&mut state.payment_ids, rows_max(rules));
        let mut queue = IdQueue { table, window: &mut payment_ids, rows_max, rules };
        // Each block's first id follows a marker, without which the queue would overwrite its oldest row at once.
        queue.window.newest_height = Height(1);
        for nth in 1..count.min(rows_max as u64) {
            let id = u128::from(nth).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835);
            queue.remember((payer, PaymentId(id.to_le_bytes())), Height(0), Default::default());
        }
        Self::from_rows(header, params, Globals { payment_ids, ..globals }, state, options)
    }
}

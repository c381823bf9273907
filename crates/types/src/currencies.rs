//! The currency of each amount that a block settled. Requests name only accounts, so execution
//! looks the currencies up, and the requests' leaves commit to them.

use serde::{Deserialize, Serialize};

use crate::Currency;

/// Runs of amounts in one currency, each under the position of its first: the request's index, and
/// the transfer's within its link. A block in one currency has one run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Currencies(Vec<((u32, u8), Currency)>);

impl Currencies {
    /// Notes the currency of the block's next settled amount.
    #[inline]
    pub fn push(&mut self, index: usize, leg: usize, currency: Currency) {
        if self.0.last().is_none_or(|(_, last)| *last != currency) {
            self.0.push(((index as u32, leg as u8), currency));
        }
    }

    /// The currency of an amount that was [pushed](Self::push).
    #[inline]
    pub fn of(&self, index: usize, leg: usize) -> Option<Currency> {
        let runs_begun = self.0.partition_point(|(first, _)| *first <= (index as u32, leg as u8));
        self.0[..runs_begun].last().map(|(_, currency)| *currency)
    }
}

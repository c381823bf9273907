//! The payment ids that the ledger remembers, as a plain queue.

use kestrel_types::{
    Batch, ClientId, Effect, Height, Identified, MemberId, PaymentId, RulesVersion, Timestamp,
};

use crate::Model;

const SECOND: u64 = 1_000_000;

/// One entry of the queue.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Remembered {
    /// The ids that follow are of this block.
    Block(Height, Timestamp),
    Id(MemberId, PaymentId),
    /// An id of the operator's that bars no issue.
    Apart(PaymentId),
}

impl Model {
    pub(crate) fn remembers(&self, payer: MemberId, id: PaymentId) -> bool {
        self.has(Remembered::Id(payer, id))
            || payer.0 == 0 && self.has(Remembered::Apart(id))
            || self.offers.iter().any(|it| (it.payer, it.id) == (payer, id))
    }

    fn has(&self, wanted: Remembered) -> bool {
        self.payment_ids.iter().any(|(_, entry)| *entry == wanted)
    }

    pub(crate) fn is_taken(&self, payer: MemberId, payment: &Identified) -> bool {
        match payer.0 == 0 && payment.operation.is_issue() && self.header.rules != RulesVersion::V2
        {
            true => self.has(Remembered::Id(payer, payment.id)),
            false => self.remembers(payer, payment.id),
        }
    }

    /// Why a payment that is no known repeat cannot be recorded, if that is so.
    pub(crate) fn doubt(
        &self,
        batch: &Batch,
        payment: &Identified,
        has_number: bool,
    ) -> Option<Effect> {
        let (window, created) = (self.globals.payment_ids, u64::from(payment.created_s) * SECOND);
        let is_setting =
            matches!(&payment.operation, kestrel_types::Operation::Admin(it) if it.can_recur());
        let is_mistimed = match payment.created_s {
            _ if is_setting && has_number && batch.client.member.0 == 0 => false,
            0 => batch.annex.signature.is_some() && !(has_number && batch.annex.approval.is_some()),
            _ => {
                created + 45 * SECOND < self.header.time.0
                    || created > self.header.time.0.saturating_add(15 * SECOND)
                    || created <= window.forgotten_date.0.saturating_add(15 * SECOND)
            }
        };
        let is_stale = batch.annex.absent_through < window.forgotten_through;
        is_mistimed.then_some(Effect::Mistimed).or(is_stale.then_some(Effect::OverBound))
    }

    pub(crate) fn remember(&mut self, payer: MemberId, id: PaymentId, is_issue: bool) {
        let height = self.header.height.next();
        if self.globals.payment_ids.newest_height != height {
            self.globals.payment_ids.newest_height = height;
            self.enqueue(Remembered::Block(height, self.header.time));
        }
        let is_apart = payer.0 == 0 && !is_issue && self.header.rules != RulesVersion::V2;
        self.enqueue(if is_apart { Remembered::Apart(id) } else { Remembered::Id(payer, id) });
    }

    /// Takes the slot of the oldest entry if that may go, and otherwise a new one.
    fn enqueue(&mut self, entry: Remembered) {
        let (queue, window) = (&mut self.payment_ids, &mut self.globals.payment_ids);
        let rows_max = if self.header.rules == RulesVersion::TRIAL { 1 << 10 } else { 1 << 25 };
        let is_full = queue.len() >= rows_max;
        let gone = queue.pop_front_if(|(_, oldest)| match oldest {
            Remembered::Block(_, date) => {
                is_full
                    || self.header.rules == RulesVersion::V2
                        && self.header.time.0 - date.0 > 60 * SECOND
            }
            Remembered::Id(..) | Remembered::Apart(_) => true,
        });
        if let Some((_, Remembered::Block(height, date))) = gone {
            (window.forgotten_through, window.forgotten_date) = (height, date);
        }
        window.newest_slot = gone.map_or(queue.len() as u32, |(slot, _)| slot);
        queue.push_back((window.newest_slot, entry));
    }

    pub(crate) fn id_sum(&self, client: ClientId, first: u64, last: u64) -> u64 {
        let own = self
            .numbered_ids
            .iter()
            .filter(|one| one.0 == client && (first..=last).contains(&one.1));
        let terms = own.map(|(_, seq, id)| {
            (u128::from_be_bytes(id.0) >> 64).wrapping_mul(2 * u128::from(*seq) + 1)
        });
        terms.fold(0, u128::wrapping_add) as u64
    }

    /// The numbers and the bytes of each row, by slot.
    pub(crate) fn payment_id_rows(&self) -> Vec<([u64; 2], Vec<u8>)> {
        let queue = &self.payment_ids;
        let mut rows = vec![([0; 2], Vec::new()); queue.len()];
        for ((slot, entry), (next, _)) in queue.iter().zip(queue.iter().cycle().skip(1)) {
            let (payer, bytes) = match *entry {
                Remembered::Block(height, date) => {
                    (u32::MAX.into(), [height.0, date.0].map(u64::to_le_bytes).concat())
                }
                Remembered::Apart(id) => ((u32::MAX - 1).into(), id.0.into()),
                Remembered::Id(payer, id) => (
                    self.members.iter().take_while(|one| one.0 != payer).count() as u64,
                    id.0.into(),
                ),
            };
            rows[*slot as usize] = ([payer, (*next).into()], bytes);
        }
        rows
    }
}

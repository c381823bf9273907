//! At most once, by payment id.
//!
//! The table has the ids of the newest blocks, and the batch's gateway has searched the history for
//! the others. An id counts as new only if the two together cover every height.
//!
//! A dated payment does not depend on its gateway. It is recorded only if it is dated later than any
//! payment that the table can have forgotten.

use kestrel_types::{
    Batch, Effect, Identified, MemberId, Operation, PAYMENT_AGE_MAX, PAYMENT_LEAD_MAX, PaymentId,
    Request, RulesVersion, Subject, UNCLAIMING_CLIENT,
};

use super::Rules;
use crate::{
    id_index::IdKey,
    id_table::{IdQueue, PAYING_OPERATOR, rows_max},
    storage::Slot,
};

impl Rules<'_> {
    /// Says why the request `at` this position cannot use its id now, if it cannot.
    #[inline(always)]
    pub(super) fn check_id(
        &self,
        batch: &Batch,
        at: usize,
        barred: Option<Effect>,
    ) -> Result<(), Effect> {
        let request @ Request { operation, .. } = &batch.requests[at];
        let payment = operation.identified().expect("the request has an id");
        let key = (self.sender(batch.client.member), payment.id);
        let is_taken = if batch.client.member == MemberId::OPERATOR
            && self.version >= RulesVersion::V3
            && operation.is_issue()
        {
            self.state.payment_ids.holds(key)
        } else {
            self.is_id_taken(key)
        };
        if is_taken
            || self
                .second_id(batch, at)
                .is_some_and(|it| self.is_second_id_taken(batch, request, key, it))
            || batch.annex.repeats.contains(&(at as u16))
            || request.number().is_some_and(|seq| self.is_used(batch.client, seq))
        {
            return Err(Effect::Duplicate);
        } else if let Some(effect) = barred {
            return Err(effect);
        } else if !self.is_timely(batch, request, payment) {
            return Err(Effect::Mistimed);
        } else if batch.annex.absent_through < self.globals.payment_ids.forgotten_through {
            return Err(Effect::OverBound);
        }
        Ok(())
    }

    /// Uses up the id of the request `at` this position, and its number if it has one, or says why not.
    /// `barred` is what stops a request that is no repeat. `highest` is as for
    /// [`use_number`](Self::use_number).
    pub(crate) fn use_id(
        &mut self,
        batch: &Batch,
        at: usize,
        barred: Option<Effect>,
        highest: &mut Option<Slot>,
    ) -> Result<(), Effect> {
        self.check_id(batch, at, barred)?;
        let request @ Request { operation, .. } = &batch.requests[at];
        let payment = operation.identified().expect("the request has an id");
        let key = (self.sender(batch.client.member), payment.id);
        if let Some(name) = operation.earlier_payment() {
            self.original = self.weigh_evidence(name, batch.annex.evidence(at))?;
        }
        if let Some(seq) = request.number() {
            self.use_number(batch, at, highest)?;
            let ranges = &mut self.state.ranges;
            let range =
                ranges.edit(ranges.slots().at_or_below(batch.client, seq.0).expect("it is used"));
            range.id_sum = range.id_sum.wrapping_add(payment.id.checksum(seq));
        }
        self.remember_id(if operation.is_issue() { key } else { self.key_of_payment(key) });
        // Another way's second id is a hash. The mark comes before a claim's pair, so that it is forgotten first.
        let is_marked = self.version >= RulesVersion::V5
            && Subject::is_sequel(operation)
            && batch.client.member != MemberId::OPERATOR;
        if is_marked && payment.id.is_from_name() {
            self.remember_once((key.0, payment.id.mark()));
        }
        if let Some(second) = self.second_id(batch, at) {
            self.remember_once((key.0, second));
            // Any other sender's second id follows from its own, which bars the same senders.
            if is_marked
                && batch.client.number == UNCLAIMING_CLIENT
                && Subject::claimed_for(operation).is_none()
            {
                self.remember_once((key.0, second.mark()));
            }
        }
        Ok(())
    }

    /// An open offer may have outlived both the table and the retained history.
    #[inline(always)]
    fn is_id_taken(&self, key: IdKey) -> bool {
        self.remembers_id(key) || self.state.offers.find(key).is_some()
    }

    #[inline(always)]
    fn second_id(&self, batch: &Batch, at: usize) -> Option<PaymentId> {
        (self.version >= RulesVersion::V5).then(|| batch.second_id(at)).flatten()
    }

    /// A claim that was made for this very request is no obstacle to it.
    ///
    /// One from before rules 5 has left no pair to show that. So a return or a notice, unless its sender makes no claims,
    /// goes only by ids that have a mark. Its gateway has searched the history for the older ones.
    #[cold]
    fn is_second_id_taken(
        &self,
        batch: &Batch,
        request: &Request,
        (payer, own): IdKey,
        id: PaymentId,
    ) -> bool {
        if Subject::claimed_for(&request.operation).is_some() {
            return self.is_id_taken((payer, id));
        }
        let needs_mark =
            Subject::is_sequel(&request.operation) && batch.client.number != UNCLAIMING_CLIENT;
        self.is_id_taken((payer, if needs_mark { id.mark() } else { id }))
            && !self.remembers_id((payer, id.paired_with(own)))
    }

    #[cold]
    fn remember_once(&mut self, key: IdKey) {
        if !self.remembers_id(key) {
            self.remember_id(key);
        }
    }

    /// Where the table keeps the id of a request that issues no money. The operator's are kept apart, or one key
    /// could take the id of a funding that approvers have yet to sign.
    #[inline(always)]
    pub(super) fn key_of_payment(&self, key @ (payer, id): IdKey) -> IdKey {
        let is_apart =
            self.state.members[payer].id == MemberId::OPERATOR && self.version >= RulesVersion::V3;
        if is_apart { (PAYING_OPERATOR, id) } else { key }
    }

    /// Whether the table has this id, for a request of any kind.
    #[inline(always)]
    pub(super) fn remembers_id(&self, key: IdKey) -> bool {
        let (table, other) = (&self.state.payment_ids, self.key_of_payment(key));
        table.holds(key) || other.0 != key.0 && table.holds(other)
    }

    #[inline(always)]
    pub(super) fn remember_id(&mut self, key: IdKey) {
        let (table, window) = (&mut self.state.payment_ids, &mut self.globals.payment_ids);
        IdQueue { table, window, rows_max: rows_max(self.version), rules: self.version }.remember(
            key,
            self.height,
            self.now,
        );
    }

    /// A signed payment must be dated, or a gateway could replay it once the table had forgotten it.
    /// An order takes days to approve, so it cannot be dated, and its number prevents that instead.
    /// So does that of the operator's setting, which must pass while the date is in doubt.
    fn is_timely(&self, batch: &Batch, request: &Request, payment: &Identified) -> bool {
        if batch.client.member == MemberId::OPERATOR
            && request.number().is_some()
            && matches!(&payment.operation, Operation::Admin(it) if it.can_recur())
        {
            return true;
        }
        if payment.created_s == 0 {
            return batch.annex.signature.is_none()
                || batch.annex.approval.is_some() && request.number().is_some();
        }
        let (age, lead) = (PAYMENT_AGE_MAX.as_micros() as u64, PAYMENT_LEAD_MAX.as_micros() as u64);
        let (created, now) = (u64::from(payment.created_s) * 1_000_000, self.now.0);
        (now.saturating_sub(age)..=now.saturating_add(lead)).contains(&created)
            && created > self.globals.payment_ids.forgotten_date.0.saturating_add(lead)
    }
}

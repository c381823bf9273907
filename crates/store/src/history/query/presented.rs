//! Payments below the floor whose receipts members have presented, for the returns and notices that follow.
//!
//! A process's floor never falls, so no recovery that it outlives can give up such a payment.

use std::collections::{BTreeMap, VecDeque};

use kestrel_types::{AccountId, Amount, MemberId, Operation, Original, PaymentId, Timestamp};

use crate::{Disk, history::HistoryReader};

/// A member's newest so many are kept, which fill two batches.
const LEGS_EACH: usize = 2048;
/// That is about 32 MiB. Beyond it, the member that has the most loses its oldest.
const LEGS_MAX: usize = 1 << 19;

/// What a receipt proves of a payment between two accounts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProvenPayment {
    /// The member that made it.
    pub payer: MemberId,
    /// That member's id for it.
    pub id: PaymentId,
    /// The owner of `to`.
    pub payee: MemberId,
    /// The paying account.
    pub from: AccountId,
    /// The receiving account.
    pub to: AccountId,
    /// All that went from the one to the other.
    pub amount: Amount,
    /// The date of its block.
    pub date: Timestamp,
    /// Whether it was paid, and is not itself a return.
    pub is_returnable: bool,
}

/// By the member that presented them, so that none can weaken another's.
#[derive(Default)]
pub(in crate::history) struct Presented {
    by_member: BTreeMap<MemberId, VecDeque<ProvenPayment>>,
    legs: usize,
}

impl Presented {
    fn add(&mut self, member: MemberId, payment: ProvenPayment) {
        let own = self.by_member.entry(member).or_default();
        own.push_front(payment);
        self.legs += 1;
        let crowded = if own.len() > LEGS_EACH {
            Some(own)
        } else if self.legs > LEGS_MAX {
            self.by_member.values_mut().max_by_key(|it| it.len())
        } else {
            None
        };
        if let Some(crowded) = crowded {
            crowded.pop_back();
            crowded.shrink_to(2 * crowded.len());
            self.legs -= 1;
        }
    }

    /// The payment that a return or a notice of `sender` is about.
    fn find(&self, sender: MemberId, operation: &Operation) -> Option<Original> {
        let name = operation.earlier_payment()?;
        let fits = |it: &&ProvenPayment| match operation.inner() {
            Operation::Return(sent) => {
                let route = (sender, sent.transfer.to, sent.transfer.from);
                it.is_returnable && (it.payee, it.from, it.to) == route
            }
            Operation::Notify(sent) => sent.payee(sender) == Some(it.payee),
            _ => false,
        };
        let mut named = self.by_member.get(&sender)?.iter().filter(|it| (it.payer, it.id) == name);
        named.find(fits).map(|it| Original { amount: it.amount, date: it.date })
    }
}

impl<D: Disk> HistoryReader<D> {
    /// Lets `member`'s next returns and notices find a payment that is past retention. The caller has checked its receipt.
    pub fn present(&self, member: MemberId, payment: ProvenPayment) {
        self.shared.presented.lock().add(member, payment);
    }

    /// The payment that a return or a notice of `sender` names, if that member has presented it.
    pub fn presented(&self, sender: MemberId, operation: &Operation) -> Option<Original> {
        self.shared.presented.lock().find(sender, operation)
    }
}

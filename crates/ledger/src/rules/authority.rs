//! Whether a batch has the signature, the role and the approvals that it needs.
//!
//! One that does not records nothing, or whoever could forge a batch could use up a member's numbers.

use kestrel_types::{
    APPROVALS_MAX, Approval, Batch, Denial, Identity, KeyId, MemberId, Operation, Order, Request,
    Role, RulesVersion, Signature,
};

use super::Rules;
use crate::{signatures::Verdicts, storage::Slot};

/// What the rules know of one block's signatures.
pub(crate) struct Authority<'a> {
    verdicts: Verdicts<'a>,
    /// Whether `kestrel restore` is executing the block that replaces the operator's keys. It has no key
    /// of the old cluster's to sign with. No replica ever executes that block.
    is_founding: bool,
    /// The key that signed the batch which is being applied.
    pub(super) signed_by: Option<KeyId>,
    /// The operator's key against which that batch's ranges count, if they do.
    pub(super) charged_key: Option<Slot>,
}

impl<'a> Authority<'a> {
    pub(crate) fn new(verdicts: Verdicts<'a>, is_founding: bool) -> Self {
        Self { verdicts, is_founding, signed_by: None, charged_key: None }
    }

    /// Starts to fetch the verdict on the block's `nth` batch.
    #[inline]
    pub(crate) fn prefetch(&self, nth: usize) {
        self.verdicts.prefetch(nth);
    }
}

impl Rules<'_> {
    /// Judges the block's `nth` batch, by the keys and the policy that are in force at its start. One of
    /// another timeline or of a revoked key passes, since it is turned away for that.
    #[inline]
    pub(crate) fn authorise(&mut self, nth: usize, batch: &Batch) -> Result<(), Denial> {
        (self.authority.signed_by, self.authority.charged_key) = (None, None);
        let policy = self.globals.policy;
        if self.timeline.is_some_and(|it| it != batch.timeline)
            || batch.requests.is_empty()
            || self.authority.is_founding
        {
            return Ok(());
        }
        let credential = match self.key(batch.sender()) {
            None if policy.requires_signatures => return Err(Denial::Forged),
            Some(key) if !key.revoked => key.credential,
            _ => return Ok(()),
        };
        match (&batch.annex.signature, credential.public_key) {
            (None, None) if policy.requires_signatures => return Err(Denial::NotPermitted),
            (None, None) => {}
            (Some(signed), Some(_))
                if self.authority.verdicts.is_signed(nth, batch, &credential) =>
            {
                if signed.expires.has_passed(self.now) {
                    return Err(Denial::Expired);
                }
                self.authority.signed_by = Some(batch.key);
            }
            _ => return Err(Denial::Forged),
        }
        let approvals =
            batch.annex.approval.as_ref().map_or(Some(0), |it| self.approvals(batch, it));
        let approvals = approvals.filter(|it| credential.role.permits(batch, policy, *it));
        let approvals = approvals.ok_or(Denial::NotPermitted)?;
        if batch.client.member == MemberId::OPERATOR && self.version >= RulesVersion::V5 {
            return self.restrain_operator(batch, credential.role, approvals);
        }
        Ok(())
    }

    /// What rules 5 add for a batch of the operator's that lacks its whole authority.
    #[cold]
    fn restrain_operator(
        &mut self,
        batch: &Batch,
        role: Role,
        approvals: usize,
    ) -> Result<(), Denial> {
        let (sender, threshold) = (batch.sender(), usize::from(self.globals.policy.approvals));
        let has_all_authority = match threshold {
            0 => role == Role::Full && !sender.is_archiver(),
            _ => approvals >= threshold,
        };
        if has_all_authority {
            return Ok(());
        }
        self.authority.charged_key = self.state.key_in_force(sender);
        let needs_order = |request: &Request| match request.operation.inner() {
            Operation::Admin(admin) => admin.is_irreversible() && !self.bars_no_more(admin),
            _ => false,
        };
        let is_permitted = sender.is_archiver() || !batch.requests.iter().any(needs_order);
        if is_permitted { Ok(()) } else { Err(Denial::NotPermitted) }
    }

    /// How many approvers have signed an order. The log names them all, so it is `None` unless all count.
    #[cold]
    fn approvals(&self, batch: &Batch, approval: &Approval) -> Option<usize> {
        let (member, signatures) = (batch.client.member, &approval.signatures);
        if member != MemberId::OPERATOR
            || signatures.len() > APPROVALS_MAX
            || approval.expires.has_passed(self.now)
            || self.version >= RulesVersion::V3 && batch.is_unnumbered_order()
        {
            return None;
        }
        let message =
            Order::of(batch, self.authority.verdicts.cluster(), approval.expires).message();
        let counts = |(nth, &(key, ref signature)): (usize, &(KeyId, Signature))| {
            let slot = self.state.key_in_force(Identity { member, key });
            let approver = slot.map(|slot| self.state.keys[slot].credential);
            let approver =
                approver.filter(|it| it.role == Role::Approver).and_then(|it| it.public_key);
            signatures[..nth].iter().all(|(earlier, _)| *earlier != key)
                && approver.is_some_and(|it| it.has_signed(&message, signature))
        };
        signatures.iter().enumerate().all(counts).then_some(signatures.len())
    }
}

//! Signatures, roles, approvals and keys. Each signature is checked alone, by the library's strict rule.

use kestrel_types::{
    Admin, Batch, Credential, Denial, Expiry, Identity, KeyId, MemberId, Operation, Order, Policy,
    Refusal::{self, *},
    Role, RulesVersion, Signature, registration_message,
};

use crate::{Model, rules::refuse_if};

fn is_archiver(member: MemberId, key: KeyId) -> bool {
    member.0 == 0 && key.0 / 1000 == 4_000_000
}

impl Model {
    /// Why a batch lacks authority, unless it has that or its key is not in force.
    pub(crate) fn denial(&self, batch: &Batch) -> Option<Denial> {
        let (cluster, policy) = (self.header.cluster, self.globals.policy);
        let known = self.keys.iter().find(|one| (one.0, one.1) == (batch.client.member, batch.key));
        let Credential { hash, role, public_key } = match known {
            None => return policy.requires_signatures.then_some(Denial::Forged),
            Some((.., true)) => return None,
            Some((.., credential, false)) => *credential,
        };
        let signature = batch.annex.signature.as_deref();
        let is_genuine = signature.is_some() == public_key.is_some()
            && signature.zip(public_key).is_none_or(|(it, key)| {
                key.has_signed(&batch.signed_message(cluster, hash, it.expires), &it.signature)
            });
        if !is_genuine {
            return Some(Denial::Forged);
        } else if signature.is_some_and(|it| self.is_past(it.expires)) {
            return Some(Denial::Expired);
        }
        let is_permitted = self.approvals(batch).is_some_and(|approvals| {
            batch.requests.iter().all(|it| self.may(batch.sender(), role, approvals, &it.operation))
        });
        (!is_permitted || policy.requires_signatures && signature.is_none())
            .then_some(Denial::NotPermitted)
    }

    fn is_past(&self, expires: Expiry) -> bool {
        u128::from(self.header.time.0) >= (u128::from(expires.0) + 1) * 1_000_000
    }

    fn approvals(&self, batch: &Batch) -> Option<usize> {
        let Some(approval) = &batch.annex.approval else { return Some(0) };
        let message = Order::of(batch, self.header.cluster, approval.expires).message();
        let approvers = self.keys.iter().filter(|one| !one.3 && one.2.role == Role::Approver);
        let signed = approvers.filter(|(_, id, credential, _)| {
            let key = credential.public_key.expect("an approver has one");
            approval.signatures.iter().any(|it| it.0 == *id && key.has_signed(&message, &it.1))
        });
        let is_numbered = batch.requests.iter().all(|it| it.number().is_some());
        let is_order = batch.client.member.0 == 0
            && !self.is_past(approval.expires)
            && (is_numbered || self.header.rules == RulesVersion::V2);
        Some(signed.count()).filter(|it| is_order && *it == approval.signatures.len() && *it <= 16)
    }

    fn may(&self, sender: Identity, role: Role, approvals: usize, operation: &Operation) -> bool {
        use Admin::*;
        let admin =
            if let Operation::Admin(admin) = operation.inner() { Some(&**admin) } else { None };
        let threshold = usize::from(self.globals.policy.approvals);
        let is_approved = threshold > 0 && approvals >= threshold;
        let resigns = admin == Some(&RevokeKey { member: sender.member, key: sender.key });
        let is_routine = matches!(
            admin,
            Some(OpenAccount { .. } | SetFrozen { .. } | CloseAccount { .. } | SetLimits { .. })
        ) || matches!(
            admin,
            Some(SetBlocked { .. } | SetOfferLimit { .. } | CloseDay { .. })
        );
        match (role, sender.member.0) {
            (Role::Read, _) => false,
            _ if resigns => true,
            (Role::Approver, _) => false,
            _ if matches!(admin, Some(SetPresence { change, .. }) if change.offers_only.is_none()) => {
                true
            }
            (Role::Daily, 0) => is_routine || is_approved,
            (Role::Daily, _) => admin.is_none(),
            (Role::Full, 0) => {
                approvals >= threshold || !admin.is_some_and(|it| self.takes_order(sender, it))
            }
            (Role::Full, _) => true,
        }
    }

    fn takes_order(&self, sender: Identity, admin: &Admin) -> bool {
        let is_irreversible = match *admin {
            Admin::SetFloor { height, .. } => height.0 != 0,
            Admin::ConfirmDate { .. } => true,
            Admin::RetireClients { member, first, last } => {
                let mut spans = self.retirements.iter().filter(|it| it.0 == member);
                let is_old = spans.any(|it| (it.1..=it.2).contains(&first) && last <= it.2);
                !(is_old || member.0 == 0 && first == last && first >> 52 == 1)
            }
            _ => false,
        };
        admin.needs_approval()
            || self.has_rules_5() && is_irreversible && !is_archiver(sender.member, sender.key)
    }

    /// Whether the ranges of a batch that has the authority which it needs count against its key.
    pub(crate) fn charges_key(&self, batch: &Batch) -> bool {
        let Identity { member, key } = batch.sender();
        let is_full =
            self.keys.iter().any(|it| (it.0, it.1, it.2.role) == (member, key, Role::Full));
        let approvals = batch.annex.approval.as_ref().map_or(0, |it| it.signatures.len());
        let is_limited = match usize::from(self.globals.policy.approvals) {
            0 => !is_full || is_archiver(member, key),
            threshold => approvals < threshold,
        };
        self.has_rules_5() && member.0 == 0 && is_limited
    }

    /// Whether the key that is charged may start no range for this operation.
    pub(crate) fn is_key_at_limit(&self, operation: &Operation) -> bool {
        self.charged_key.is_some_and(|key| {
            let member = MemberId(0);
            let resigns = *operation == Operation::Admin(Admin::RevokeKey { member, key }.into());
            self.key_ranges.get(&key) >= Some(&16_384)
                && !(resigns && self.clone().revoke_key(member, key).is_ok())
        })
    }

    pub(crate) fn charge_key(&mut self, ranges: i64) {
        if let Some(count) = self.charged_key.map(|key| self.key_ranges.entry(key).or_default()) {
            *count = count.saturating_add_signed(ranges);
        }
    }

    /// `proof` is what an approver has signed its registration with.
    pub(crate) fn register_key(
        &mut self,
        (identity, credential): (Identity, Credential),
        proof: Option<&Signature>,
    ) -> Result<(), Refusal> {
        self.clone().add_key(identity.member, identity.key, credential)?;
        let is_proven = credential.public_key.zip(proof).is_some_and(|(key, proof)| {
            key.has_signed(&registration_message(identity, credential.hash, key), proof)
        });
        refuse_if([(
            self.has_rules_5() && credential.role == Role::Approver && !is_proven,
            InvalidKey,
        )])?;
        self.add_key(identity.member, identity.key, credential)
    }

    pub(crate) fn manage_own_keys(
        &mut self,
        sender: MemberId,
        admin: &Admin,
    ) -> Result<(), Refusal> {
        match (admin, self.signed_by) {
            (&Admin::RegisterKey { member, key, credential }, Some(signer)) if member == sender => {
                let in_force = self.keys.iter().filter(|one| one.0 == member && !one.3).count();
                refuse_if([(in_force >= 32 || key.0 / 1000 != signer.0 / 1000, TooManyKeys)])?;
                self.add_key(member, key, credential)
            }
            (&Admin::RevokeKey { member, key }, Some(_)) if member == sender => {
                self.revoke_key(member, key)
            }
            (&Admin::SetPresence { member, change }, _) if member == sender => {
                self.set_presence(member, change)
            }
            _ => Err(NotOperator),
        }
    }

    pub(crate) fn add_key(
        &mut self,
        member: MemberId,
        key: KeyId,
        credential @ Credential { role, public_key, .. }: Credential,
    ) -> Result<(), Refusal> {
        let is_taken = self.keys.iter().any(|one| one.0.0 == 0 && one.2.public_key == public_key);
        refuse_if([
            (self.limits(member).is_none(), UnknownMember),
            (self.keys.iter().any(|one| (one.0, one.1) == (member, key)), KeyExists),
            (public_key.is_some_and(|it| it.checked().is_none()), InvalidKey),
            (public_key.is_some() && member.0 == 0 && is_taken, InvalidKey),
            (role == Role::Approver && (member.0 != 0 || public_key.is_none()), InvalidKey),
            (role != Role::Full && is_archiver(member, key), InvalidKey),
        ])?;
        self.keys.push((member, key, credential, false));
        Ok(())
    }

    pub(crate) fn revoke_key(&mut self, member: MemberId, key: KeyId) -> Result<(), Refusal> {
        self.limits(member).ok_or(UnknownMember)?;
        let mut keys = self.keys.clone();
        let named = keys.iter_mut().find(|one| (one.0, one.1, one.3) == (member, key, false));
        named.ok_or(UnknownKey)?.3 = true;
        refuse_if([(member.0 == 0 && !suffice(&keys, self.globals.policy), LastOperatorKey)])?;
        self.keys = keys;
        Ok(())
    }

    pub(crate) fn set_policy(&mut self, policy: Policy) -> Result<(), Refusal> {
        let is_unproven = policy.requires_signatures && self.signed_by.is_none();
        refuse_if([(is_unproven || !suffice(&self.keys, policy), InvalidPolicy)])?;
        self.globals.policy = policy;
        Ok(())
    }
}

/// Whether the operator could still send every command.
fn suffice(keys: &[(MemberId, KeyId, Credential, bool)], policy: Policy) -> bool {
    let usable = keys.iter().filter(|one| one.0.0 == 0 && !one.3 && !is_archiver(one.0, one.1));
    let usable = usable.filter(|one| one.2.public_key.is_some() || !policy.requires_signatures);
    let count = |role| usable.clone().filter(|one| one.2.role == role).count();
    let most = if policy.requires_signatures { count(Role::Approver).min(16) } else { 0 };
    count(Role::Full) > 0 && usize::from(policy.approvals) <= most
}

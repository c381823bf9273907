//! Adding and revoking keys, and setting the policy. None of these can leave the operator unable to act.

use kestrel_types::{
    APPROVALS_MAX, Admin, Credential, Identity, MemberId, Policy, Refusal, Role, RulesVersion,
};

use super::{Rules, Verdict, require, require_room};
use crate::{rows::KeyRow, state::State};

/// A member may add a key only while it has fewer than this many in force.
const OWN_KEYS_MAX: u32 = 32;

impl Rules<'_> {
    /// Besides its presence, these are the only commands that a member may send, and only in a signed batch. Otherwise whoever had seen its
    /// bearer key could give itself a key that outlasts that one.
    pub(super) fn manage_own_keys(&mut self, sender: MemberId, admin: &Admin) -> Verdict {
        let signer = self.authority.signed_by.ok_or(Refusal::NotOperator)?;
        match *admin {
            Admin::RegisterKey { member, key, credential } if member == sender => {
                let has_room = self.state.member_row(member).keys_in_force < OWN_KEYS_MAX;
                require(has_room && signer.may_add(key), Refusal::TooManyKeys)?;
                self.state.add_key(Identity { member, key }, credential)
            }
            Admin::RevokeKey { member, key } if member == sender => {
                self.state.revoke_key(Identity { member, key }, self.globals.policy)
            }
            _ => Err(Refusal::NotOperator),
        }
    }

    /// Adds the key of a registration that the operator sends.
    pub(super) fn register_key(&mut self, admin: &Admin) -> Verdict {
        let (identity, credential) = admin.added_key().expect("it is a registration");
        self.state.may_add_key(identity, credential)?;
        let lacks_proof = self.version >= RulesVersion::V5
            && credential.role == Role::Approver
            && !matches!(admin, Admin::RegisterApprover { .. });
        require(!lacks_proof && !admin.has_false_proof(), Refusal::InvalidKey)?;
        self.state.push_key(identity, credential);
        Ok(())
    }

    /// Only a signed batch can require signatures, which shows that the operator is able to sign.
    pub(super) fn set_policy(&mut self, policy: Policy) -> Verdict {
        let is_proven = !policy.requires_signatures || self.authority.signed_by.is_some();
        require(is_proven && self.state.can_meet(policy, None), Refusal::InvalidPolicy)?;
        self.globals.policy = policy;
        Ok(())
    }
}

impl State {
    pub(crate) fn add_key(&mut self, identity: Identity, credential: Credential) -> Verdict {
        self.may_add_key(identity, credential).map(|()| self.push_key(identity, credential))
    }

    fn may_add_key(&self, identity: Identity, credential: Credential) -> Verdict {
        let Identity { member, key: id } = identity;
        self.member(member).ok_or(Refusal::UnknownMember)?;
        require(!self.keys.slots().contains_key(&(member, id)), Refusal::KeyExists)?;
        require(self.is_sound(identity, credential), Refusal::InvalidKey)?;
        require_room(&self.keys)
    }

    fn push_key(
        &mut self,
        identity @ Identity { member, key: id }: Identity,
        credential: Credential,
    ) {
        self.keys.push(KeyRow { member, id, credential, ..KeyRow::default() });
        self.edit_member(member).keys_in_force += u32::from(!identity.is_archiver());
    }

    pub(crate) fn revoke_key(&mut self, identity: Identity, policy: Policy) -> Verdict {
        let owner = self.member(identity.member).ok_or(Refusal::UnknownMember)?;
        let slot = self.key_in_force(identity).ok_or(Refusal::UnknownKey)?;
        let is_spare =
            identity.member != MemberId::OPERATOR || self.can_meet(policy, Some(identity));
        require(is_spare, Refusal::LastOperatorKey)?;
        self.keys.edit(slot).revoked = true;
        self.members.edit(owner).keys_in_force -= u32::from(!identity.is_archiver());
        Ok(())
    }

    /// Whether the operator's keys, but for the one that is `leaving`, can send every command under `policy`.
    pub(crate) fn can_meet(&self, policy: Policy, leaving: Option<Identity>) -> bool {
        let count = |role| {
            let keys =
                self.operator_keys().filter(|row| !row.revoked && row.credential.role == role);
            keys.filter(|row| Some(row.identity()) != leaving && !row.identity().is_archiver())
                .filter(|row| !policy.requires_signatures || row.credential.public_key.is_some())
                .count()
        };
        count(Role::Full) > 0
            && usize::from(policy.approvals) <= count(Role::Approver).min(APPROVALS_MAX)
            && (policy.approvals == 0 || policy.requires_signatures)
    }

    /// No public key serves the operator twice, so one holder's signature counts once on an order.
    fn is_sound(
        &self,
        identity: Identity,
        Credential { role, public_key, .. }: Credential,
    ) -> bool {
        let is_operator = identity.member == MemberId::OPERATOR;
        let is_taken = || self.operator_keys().any(|row| row.credential.public_key == public_key);
        // The check of the point is slow, so it comes last.
        (role != Role::Approver || is_operator && public_key.is_some())
            && (role == Role::Full || !identity.is_archiver())
            && public_key.is_none_or(|key| key.checked().is_some() && !(is_operator && is_taken()))
    }

    fn operator_keys(&self) -> impl Iterator<Item = &KeyRow> {
        self.keys.rows().iter().filter(|row| row.member == MemberId::OPERATOR)
    }
}

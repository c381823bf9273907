//! Reads of the final state.

use kestrel_api::{Problem, ProblemCode, pb};
use kestrel_types::{
    Account, AccountId, ClientId, Credential, HoldId, Identity, MemberId, MemberKey,
};

use super::{
    Service,
    access::{View, refuse_archiver},
    not_found,
};

/// Copying this many keeps the execution worker from its blocks for well under a millisecond.
/// A client that counts upwards has one.
const USED_RANGES_MAX: usize = 1024;

impl View<'_> {
    /// The member that a call is about, if it exists and the caller may know that.
    pub(super) fn member(&self, named: Option<u64>) -> Result<MemberId, Problem> {
        let member = self.caller.subject(named)?;
        self.state.limits(member).map(|_| member).ok_or_else(|| not_found("member"))
    }

    /// The account, if the caller may know that it exists.
    pub(super) fn account(&self, id: u64) -> Result<Account, Problem> {
        let account = self.state.account(AccountId(id));
        account.filter(|it| self.caller.may_read(it.owner)).ok_or_else(|| not_found("account"))
    }
}

pub(super) fn position(position: &kestrel_ledger::Position) -> pb::Position {
    pb::Position {
        currency: position.currency.to_string(),
        balance: position.balance.0,
        net_debit: position.net_debit.0,
        held: position.held.0,
        cap: position.cap.map(|cap| cap.0),
        carries_over: position.carries_over.then_some(true),
        settlement_model: position.settlement_model.map(|it| it.number().into()),
    }
}

impl Service {
    pub(crate) async fn get_roster(
        &self,
        key: &MemberKey,
        _: pb::GetRosterRequest,
    ) -> Result<pb::GetRosterResponse, Problem> {
        let look = |view: View<'_>| {
            view.caller.must_be_operator()?;
            Ok((view.state.roster(), view.state.globals().roster.hash))
        };
        let (roster, hash) = self.view(key, None, look).await?;
        Ok(pb::GetRosterResponse { roster: Some((&*roster).into()), hash: hash.0.into() })
    }

    pub(crate) async fn get_account(
        &self,
        key: &MemberKey,
        request: pb::GetAccountRequest,
    ) -> Result<pb::GetAccountResponse, Problem> {
        let look = move |view: View<'_>| Ok((view.account(request.account)?, view.height()));
        let (account, height) = self.view(key, request.token, look).await?;
        Ok(pb::GetAccountResponse {
            account: Some((&account).into()),
            available: account.available().0,
            height: height.0,
        })
    }

    pub(crate) async fn get_member(
        &self,
        key: &MemberKey,
        mut request: pb::GetMemberRequest,
    ) -> Result<pb::GetMemberResponse, Problem> {
        // The Python client of 0.4.0 presents its old tokens in this call, and would do so for ever after a refusal.
        if let Some(token) = request.token.map(kestrel_types::ReadToken)
            && request.member.is_none()
            && self.is_past_retention(token)
        {
            request.token = Some(token.height().0);
        }
        let look = move |view: View<'_>| {
            let member = view.state.member(view.caller.subject(request.member)?);
            Ok((
                member.ok_or_else(|| not_found("member"))?,
                view.state.globals().policy,
                view.height(),
            ))
        };
        let (member, policy, height) = self.view(key, request.token, look).await?;
        let keys = |revoked, is_archiver| {
            let ids = member.keys.iter().filter(|key| key.revoked == revoked).map(|key| key.id);
            let ids =
                ids.filter(|&key| Identity { member: member.id, key }.is_archiver() == is_archiver);
            ids.map(|key| key.0).collect()
        };
        let unusual =
            member.keys.iter().filter(|it| it.credential != Credential::bearer(it.credential.hash));
        let key_details = unusual.map(|it| pb::KeyDetails {
            key: it.id.0,
            role: kestrel_api::role_number(it.credential.role),
            public_key: kestrel_api::public_key_bytes(it.credential.public_key),
        });
        let bearers = member.keys.iter().filter(|it| it.credential.public_key.is_none());
        let bearer_keys = bearers.map(|it| pb::BearerKey {
            key: it.id.0,
            fingerprint: it.credential.fingerprint().0.into(),
        });
        let member = pb::Member {
            id: member.id.0,
            name: member.name.to_string(),
            keys: keys(false, false),
            revoked_keys: keys(true, false),
            archiver_keys: keys(false, true),
            revoked_archiver_keys: keys(true, true),
            key_details: key_details.collect(),
            bearer_keys: bearer_keys.collect(),
            policy: policy.requires_signatures.then(|| policy.into()),
            positions: member.positions.iter().map(position).collect(),
            limits: Some(member.limits.into()),
            ranges: member.ranges,
            holds: member.holds,
            offers_max: member.offers_max,
        };
        Ok(pb::GetMemberResponse { member: Some(member), height: height.0 })
    }

    /// What the final state has under these ids. It waits for no other replica, so it works in a stall.
    pub(super) async fn stored_keys(
        &self,
        ids: Option<&pb::RevokedKeys>,
    ) -> Result<Vec<pb::StoredKey>, Problem> {
        let Some(ids) = ids.map(Vec::<(Identity, _)>::from) else { return Ok(Vec::new()) };
        let found = self.gateway.inspect(move |state, _| {
            let find = |id: &Identity| {
                let key = state.member(id.member)?.keys.into_iter().find(|it| it.id == id.key)?;
                let fingerprint = key.credential.fingerprint().0.into();
                Some(pb::StoredKey { fingerprint, in_force: !key.revoked })
            };
            let ids = ids.iter().take(kestrel_types::RecoveryOrder::KEYS_READ_MAX);
            ids.map(|(id, _)| find(id).unwrap_or_default()).collect()
        });
        found.await.map_err(super::turned_away)
    }

    pub(crate) async fn get_hold(
        &self,
        key: &MemberKey,
        request: pb::GetHoldRequest,
    ) -> Result<pb::GetHoldResponse, Problem> {
        self.view(key, request.token, move |view| {
            let hold = view.state.hold(view.caller.subject(request.member)?, HoldId(request.id));
            let hold = hold.ok_or_else(|| not_found("open hold"))?;
            Ok(pb::GetHoldResponse {
                id: request.id,
                from: hold.from.0,
                to: hold.to.0,
                amount: hold.amount.0,
                expires_us: hold.expires.0,
                reference: hold.reference.unwrap_or_default().text().unwrap_or_default().into(),
                reference_unknown: hold.reference.is_none().then_some(true),
                height: view.height().0,
            })
        })
        .await
    }

    pub(crate) async fn get_client(
        &self,
        key: &MemberKey,
        request: pb::GetClientRequest,
    ) -> Result<pb::GetClientResponse, Problem> {
        let look = move |view: View<'_>| {
            let member = view.caller.subject(request.member)?;
            let client = ClientId { member, number: request.client };
            let (height, rules) = (view.height().0, Some(view.state.header().next_rules.0));
            let found = pb::GetClientResponse { height, rules, ..Default::default() };
            if view.state.is_retired(client) {
                if request.even_if_retired() {
                    return Ok(pb::GetClientResponse { retired: Some(true), ..found });
                }
                let detail = "the operator has retired this client. Its requests may have settled: \
                              look each up, or send it again under the same number";
                return Err(Problem::new(ProblemCode::Retired, detail));
            }
            let ranges = view.state.used_with_id_sums(client, request.below, USED_RANGES_MAX + 1);
            let is_truncated = ranges.len() > USED_RANGES_MAX;
            let used: Vec<_> = (ranges.iter().skip(is_truncated.into()))
                .map(|(range, id_sum)| pb::SeqRange {
                    first: range.start().0,
                    last: range.end().0,
                    id_sum: Some(*id_sum).filter(|sum| *sum != 0),
                })
                .collect();
            let next_seq = used.last().map_or(1, |range| range.last.wrapping_add(1));
            let truncated = is_truncated.then_some(true);
            Ok(pb::GetClientResponse { next_seq, used, truncated, ..found })
        };
        let timeline = self.timeline();
        if request.member.is_some() || !key.identity.is_floor_client(request.client) {
            refuse_archiver(key)?;
        }
        let found = self.view_with_any_key(key, request.token, look).await?;
        self.ensure_timeline(timeline)?;
        Ok(pb::GetClientResponse { timeline: Some(timeline.0), ..found })
    }
}

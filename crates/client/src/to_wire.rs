//! What the client has read, as the contract's messages again.
//!
//! [`kestrel_api::json::encode`] turns each into the JSON that the HTTP API gives, so an answer has one
//! JSON form, whoever writes it.

use kestrel_api::pb;
use kestrel_types::{Answer, ClientId, Effect, KeyId, OFFERS_MAX_DEFAULT, Reference};

use crate::{
    Credit, Decision, FeedEntry, FeedEvent, KeyDetails, ListedMember, Member, OpenHold, Position,
    Read, Sent, Statement,
};

impl From<Decision> for pb::Answer {
    fn from(Decision { outcome, place }: Decision) -> Self {
        Answer::Final(outcome, place).into()
    }
}

impl From<&Read<Member>> for pb::GetMemberResponse {
    fn from(Read { value: member, height }: &Read<Member>) -> Self {
        let ids = |keys: &[KeyId]| keys.iter().map(|key| key.0).collect();
        let details = |details: &KeyDetails| pb::KeyDetails {
            key: details.key.0,
            role: kestrel_api::role_number(details.role),
            public_key: kestrel_api::public_key_bytes(details.public_key),
        };
        let bearer_keys = member.bearer_keys.iter().map(|(key, fingerprint)| pb::BearerKey {
            key: key.0,
            fingerprint: fingerprint.0.into(),
        });
        let member = pb::Member {
            id: member.id.0,
            name: member.name.clone(),
            keys: ids(&member.keys),
            revoked_keys: ids(&member.revoked_keys),
            archiver_keys: ids(&member.archiver_keys),
            revoked_archiver_keys: ids(&member.revoked_archiver_keys),
            key_details: member.key_details.iter().map(details).collect(),
            bearer_keys: bearer_keys.collect(),
            policy: member.policy.requires_signatures.then(|| member.policy.into()),
            positions: member.positions.iter().map(Into::into).collect(),
            limits: Some(member.limits.into()),
            ranges: member.ranges,
            holds: member.holds,
            offers_max: Some(member.offers_max).filter(|max| *max != OFFERS_MAX_DEFAULT),
        };
        Self { member: Some(member), height: height.0 }
    }
}

impl From<&ListedMember> for pb::ListedMember {
    fn from(ListedMember { id, name, suspended, positions }: &ListedMember) -> Self {
        let positions = positions.iter().map(Into::into).collect();
        Self { id: id.0, name: name.clone(), suspended: *suspended, positions }
    }
}

impl From<&Position> for pb::Position {
    fn from(
        &Position { currency, net_debit, held, cap, balance, settlement_model, carries_over }: &Position,
    ) -> Self {
        Self {
            currency: currency.to_string(),
            net_debit: net_debit.0,
            cap: cap.map(|cap| cap.0),
            held: held.0,
            balance: balance.0,
            carries_over: carries_over.then_some(true),
            settlement_model: settlement_model.map(|it| it.number().into()),
        }
    }
}

impl From<&OpenHold> for pb::OpenHold {
    fn from(&OpenHold { id, from, to, amount, expires, ref reference }: &OpenHold) -> Self {
        let text = reference.as_ref().and_then(Reference::text).unwrap_or_default().into();
        Self {
            id: id.0,
            transfer: Some(pb::Transfer {
                from: from.0,
                to: to.0,
                amount: amount.0,
                reference: text,
            }),
            expires_us: expires.0,
            reference_unknown: reference.is_none().then_some(true),
        }
    }
}

impl From<&Read<OpenHold>> for pb::GetHoldResponse {
    fn from(Read { value, height }: &Read<OpenHold>) -> Self {
        let pb::OpenHold { id, transfer, expires_us, reference_unknown } = value.into();
        let pb::Transfer { from, to, amount, reference } = transfer.unwrap_or_default();
        Self { id, from, to, amount, expires_us, height: height.0, reference, reference_unknown }
    }
}

impl From<&Read<Statement>> for pb::GetStatementResponse {
    fn from(page: &Read<Statement>) -> Self {
        Self {
            currency: page.currency.to_string(),
            opening_balance: page.opening_balance.0,
            entries: page.entries.iter().map(Into::into).collect(),
            closing_balance: page.closing_balance.0,
            next: page.next.map(Into::into),
            height: page.height.0,
            interim: page.interim.then_some(true),
            truncated_before: page.truncated_before.map(|height| height.0),
        }
    }
}

impl From<&FeedEntry> for pb::FeedEntry {
    fn from(FeedEntry { place, time, sent, received }: &FeedEntry) -> Self {
        let log_entry = |sent: &Sent| {
            let client = ClientId { member: sent.member, number: sent.client };
            (client, &sent.request, Effect::Recorded(sent.outcome)).into()
        };
        Self {
            height: place.height.0,
            index: place.index,
            time_us: time.0,
            sent: sent.as_ref().map(log_entry),
            received: received.iter().map(Into::into).collect(),
        }
    }
}

impl From<&Credit> for pb::Credit {
    fn from(credit: &Credit) -> Self {
        Self {
            leg: credit.leg,
            from: credit.from.map(|account| account.0),
            to: credit.to.0,
            amount: credit.amount.0,
            reference: credit.reference.clone().unwrap_or_default(),
            payment_id: credit.payment_id.map(|id| id.to_string()),
            returns: credit.returns.map(Into::into),
            payer: credit.payer.map(|member| member.0),
            details: credit.details.clone().map(Into::into),
        }
    }
}

impl From<&FeedEvent> for pb::FeedEvent {
    fn from(FeedEvent { place, time, event, details }: &FeedEvent) -> Self {
        Self {
            height: place.height.0,
            index: place.index,
            time_us: time.0,
            event: Some(event.into()),
            details: details.clone().map(Into::into),
        }
    }
}

//! Requests, to and from the wire.
//!
//! Only what could not be stored is invalid here. A zero amount or an empty link is well formed:
//! the ledger refuses it, and the refusal has a place in the log.

use kestrel_types::{
    AccountId, Admin, Amount, BATCH_DETAILS_BYTES_MAX, BATCH_REQUESTS_MAX, BusinessDate, Confirm,
    Currency, Details, DetailsTooLong, Height, Hold, HoldId, Identified, InvalidDate,
    InvalidPaymentId, InvalidReason, KeyId, LINKED_TRANSFERS_MAX, MemberId, Operation, PaymentId,
    PresenceChange, REPLICAS_MAX, Reason, ReplicaId, Request, Return, ReturnOf, RulesVersion, Seq,
    TEXT_BYTES_MAX, Timestamp, Transfer, Withdrawal,
};
use prost::bytes::Bytes;

use crate::{
    Invalid,
    pb::{self, admin::Command, request::Operation as Wire},
    proof::digest,
    settlement_model,
};

pub(crate) const REQUEST_COUNT: Invalid = Invalid("a batch holds from 1 to 1024 requests");
pub(crate) const BATCH_DETAILS: Invalid =
    Invalid("a batch holds at most 512 KiB of details: send these requests in several batches");

/// Checks and converts the requests of one batch, any of which may be a repeat.
pub fn requests(requests: Vec<pb::Request>) -> Result<Vec<Request>, Invalid> {
    if !(1..=BATCH_REQUESTS_MAX).contains(&requests.len()) {
        return Err(REQUEST_COUNT);
    }
    if requests.iter().map(|it| it.details().len()).sum::<usize>() > BATCH_DETAILS_BYTES_MAX {
        return Err(BATCH_DETAILS);
    }
    requests.into_iter().map(TryInto::try_into).collect()
}

/// Likewise for requests that are new.
pub fn new_requests(wire: Vec<pb::Request>) -> Result<Vec<Request>, Invalid> {
    let requests = requests(wire)?;
    if requests.iter().any(opens_unlisted_currency) {
        return Err(Invalid(Currency::ISO_4217));
    }
    Ok(requests)
}

/// Whether it opens an account in a currency that ISO 4217 does not list. Only a repeat may, since release 0.1.0
/// took any code.
pub fn opens_unlisted_currency(request: &Request) -> bool {
    let Operation::Admin(admin) = &request.operation else { return false };
    matches!(**admin, Admin::OpenAccount { currency, .. } if !currency.is_iso_4217())
}

/// Checks and converts the date of a business day.
pub fn business_date(text: &str) -> Result<BusinessDate, Invalid> {
    text.parse().map_err(|InvalidDate| Invalid(InvalidDate::ADVICE))
}

pub(crate) fn text(text: String) -> Result<Box<str>, Invalid> {
    if text.len() > TEXT_BYTES_MAX {
        return Err(Invalid("a reference or a name holds at most 64 bytes"));
    }
    Ok(text.into())
}

/// Checks a payment's details. No bytes stand for none.
pub fn details(bytes: Option<impl Into<Bytes>>) -> Result<Option<Details>, Invalid> {
    bytes.map_or(Ok(None), Details::new).map_err(|DetailsTooLong| Invalid(DetailsTooLong::TEXT))
}

/// Checks a currency's code.
pub fn currency(code: &str) -> Result<Currency, Invalid> {
    code.parse().map_err(|_| Invalid("a currency is three capital letters, such as EUR"))
}

fn replicas(ids: &[u32]) -> Result<Box<[ReplicaId]>, Invalid> {
    if ids.len() > REPLICAS_MAX || ids.iter().any(|id| *id as usize >= kestrel_types::REPLICA_IDS) {
        return Err(Invalid("there are at most 7 voters, with ids below 32"));
    }
    Ok(ids.iter().map(|id| ReplicaId(*id as u8)).collect())
}

fn required(transfer: Option<pb::Transfer>) -> Result<Transfer, Invalid> {
    transfer
        .ok_or(Invalid("an offer, a return, a hold or its confirmation needs a transfer"))?
        .try_into()
}

impl From<&Transfer> for pb::Transfer {
    fn from(transfer: &Transfer) -> Self {
        Self {
            from: transfer.from.0,
            to: transfer.to.0,
            amount: transfer.amount.0,
            reference: transfer.reference.as_deref().map(str::to_owned).unwrap_or_default(),
        }
    }
}

impl TryFrom<pb::Transfer> for Transfer {
    type Error = Invalid;

    fn try_from(
        pb::Transfer { from, to, amount, reference }: pb::Transfer,
    ) -> Result<Self, Invalid> {
        let reference = if reference.is_empty() { None } else { Some(text(reference)?) };
        Ok(Self { from: AccountId(from), to: AccountId(to), amount: Amount(amount), reference })
    }
}

impl From<ReturnOf> for pb::ReturnOf {
    fn from(of: ReturnOf) -> Self {
        Self { payment_id: of.payment_id.to_string(), reason: of.reason.to_string() }
    }
}

impl TryFrom<pb::ReturnOf> for ReturnOf {
    type Error = Invalid;

    fn try_from(of: pb::ReturnOf) -> Result<Self, Invalid> {
        Ok(Self { payment_id: payment_id(&of.payment_id)?, reason: reason(&of.reason)? })
    }
}

impl From<&Request> for pb::Request {
    fn from(request: &Request) -> Self {
        let operation = match request.operation.inner() {
            Operation::Transfer(transfer) => Wire::Transfer(transfer.into()),
            Operation::Linked(transfers) => {
                Wire::Linked(pb::Linked { transfers: transfers.iter().map(Into::into).collect() })
            }
            Operation::Hold(hold) => Wire::Hold(Box::new(pb::Hold {
                id: hold.id.0,
                transfer: Some((&hold.transfer).into()),
                lifetime_ms: hold.lifetime_ms,
            })),
            Operation::Confirm(confirm) => Wire::Confirm(Box::new(pb::Confirm {
                id: confirm.id.0,
                transfer: Some((&confirm.transfer).into()),
            })),
            Operation::Withdraw(it) => Wire::Withdraw(Box::new(pb::Withdraw {
                account: it.account.0,
                amount: it.amount.0,
                reference: it.reference.to_string(),
            })),
            Operation::Offer { transfer, lifetime_ms } => Wire::Offer(Box::new(pb::Offer {
                transfer: Some(transfer.into()),
                lifetime_ms: *lifetime_ms,
                deadline_us: request.operation.deadline().map(|it| it.0),
            })),
            Operation::Accept { payer, id } => {
                Wire::Accept(pb::Accept { payer: payer.0, payment_id: id.to_string() })
            }
            Operation::Reject { payer, id, reason } => Wire::Reject(Box::new(pb::Reject {
                payer: payer.0,
                payment_id: id.to_string(),
                reason: reason.to_string(),
            })),
            Operation::Notify(it) => Wire::Notify(Box::new(it.as_ref().into())),
            Operation::Release(id) => Wire::Release(pb::Release { id: id.0 }),
            Operation::Admin(admin) => Wire::Admin(Box::new(admin.as_ref().into())),
            Operation::Return(it) => Wire::ReturnPayment(Box::new(pb::Return {
                transfer: Some((&it.transfer).into()),
                payer: it.payer.0,
                payment_id: it.of.payment_id.to_string(),
                reason: it.of.reason.to_string(),
            })),
            // A wrapper inside itself has no form on the wire, and a request with no operation is invalid.
            Operation::Identified(_)
            | Operation::InCurrency(_)
            | Operation::Detailed(_)
            | Operation::Until(_) => {
                return Self::default();
            }
        };
        let identified = request.operation.identified();
        Self {
            seq: request.seq.0,
            payment_id: identified.map(|it| it.id.to_string()),
            created_s: identified.map(|it| it.created_s).filter(|created_s| *created_s != 0),
            currency: request.operation.stated_currency().map(|it| it.to_string()),
            details: request.operation.details().map(|it| it.to_vec()),
            operation: Some(operation),
        }
    }
}

impl TryFrom<pb::Request> for Request {
    type Error = Invalid;

    fn try_from(request: pb::Request) -> Result<Self, Invalid> {
        let operation = match request.operation.ok_or(Invalid("a request needs an operation"))? {
            Wire::Transfer(transfer) => Operation::Transfer(transfer.try_into()?),
            Wire::Linked(pb::Linked { transfers }) => {
                if transfers.len() > LINKED_TRANSFERS_MAX {
                    return Err(Invalid("a link holds at most 16 transfers"));
                }
                let transfers = transfers.into_iter().map(Transfer::try_from);
                Operation::Linked(transfers.collect::<Result<_, _>>()?)
            }
            Wire::Hold(hold) => Operation::Hold(Box::new(Hold {
                id: HoldId(hold.id),
                transfer: required(hold.transfer)?,
                lifetime_ms: hold.lifetime_ms,
            })),
            Wire::Confirm(confirm) => Operation::Confirm(Box::new(Confirm {
                id: HoldId(confirm.id),
                transfer: required(confirm.transfer)?,
            })),
            Wire::Withdraw(it) => Operation::Withdraw(Box::new(Withdrawal {
                account: AccountId(it.account),
                amount: Amount(it.amount),
                reference: text(it.reference)?,
            })),
            Wire::Offer(_) if request.payment_id.is_none() => {
                return Err(Invalid("an offer needs a `payment_id`"));
            }
            Wire::ReturnPayment(_) if request.payment_id.is_none() => {
                return Err(Invalid("a return needs a `payment_id` of its own"));
            }
            Wire::Notify(_) if request.payment_id.is_none() => {
                return Err(Invalid("a notice needs a `payment_id` of its own"));
            }
            Wire::Notify(it) => Operation::Notify(Box::new((*it).try_into()?)),
            Wire::ReturnPayment(it) => Operation::from(Return {
                transfer: required(it.transfer)?,
                payer: MemberId(it.payer),
                of: pb::ReturnOf { payment_id: it.payment_id, reason: it.reason }.try_into()?,
            }),
            Wire::Offer(it) => {
                Operation::Offer { transfer: required(it.transfer)?, lifetime_ms: it.lifetime_ms }
                    .until(it.deadline_us.map(Timestamp))
            }
            Wire::Accept(it) => {
                Operation::Accept { payer: MemberId(it.payer), id: payment_id(&it.payment_id)? }
            }
            Wire::Reject(it) => Operation::Reject {
                payer: MemberId(it.payer),
                id: payment_id(&it.payment_id)?,
                reason: reason(&it.reason)?,
            },
            Wire::Release(release) => Operation::Release(HoldId(release.id)),
            Wire::Admin(admin) => Operation::Admin(Box::new((*admin).try_into()?)),
        };
        let operation = match request.currency {
            None => operation,
            Some(code) if operation.takes_currency() => operation.in_currency(currency(&code)?),
            Some(_) => {
                return Err(Invalid("only a transfer, an offer or a return states a `currency`"));
            }
        };
        let operation = match details(request.details)? {
            None => operation,
            Some(details) if operation.takes_details() => operation.with_details(details),
            Some(_) => {
                return Err(Invalid(
                    "only a transfer, an offer, a return or a notice has `details`",
                ));
            }
        };
        let id = request.payment_id.as_deref().map(payment_id).transpose()?;
        Ok(Self { seq: Seq(request.seq), operation: identify(operation, id, request.created_s)? })
    }
}

pub(crate) fn reason(code: &str) -> Result<Reason, Invalid> {
    code.parse().map_err(|_| Invalid(InvalidReason::TEXT))
}

/// Checks a payment id.
pub fn payment_id(text: &str) -> Result<PaymentId, Invalid> {
    text.parse().map_err(|_| Invalid(InvalidPaymentId::TEXT))
}

#[inline]
fn identify(
    operation: Operation,
    id: Option<PaymentId>,
    created_s: Option<u32>,
) -> Result<Operation, Invalid> {
    match (id, created_s.unwrap_or(0)) {
        (None, 0) => Ok(operation),
        (None, _) => Err(Invalid("`created_s` needs a `payment_id`")),
        (Some(_), _) if !operation.may_have_id() => {
            Err(Invalid("this operation takes no `payment_id`"))
        }
        (Some(id), created_s) => {
            Ok(Operation::Identified(Box::new(Identified { id, created_s, operation })))
        }
    }
}

impl From<&Admin> for pb::Admin {
    fn from(admin: &Admin) -> Self {
        let command = match *admin {
            Admin::AddMember { member, ref name } => {
                Command::AddMember(pb::AddMember { member: member.0, name: name.to_string() })
            }
            Admin::AddKey { member, key, hash } => {
                Command::AddKey(pb::AddKey { member: member.0, key: key.0, hash: hash.0.into() })
            }
            Admin::RegisterKey { member, key, credential } => {
                Command::RegisterKey(pb::RegisterKey {
                    member: member.0,
                    key: key.0,
                    hash: credential.hash.0.into(),
                    role: crate::role_number(credential.role),
                    public_key: crate::public_key_bytes(credential.public_key),
                })
            }
            Admin::RegisterApprover { key, hash, public_key, proof } => {
                Command::RegisterApprover(pb::RegisterApprover {
                    key: key.0,
                    hash: hash.0.into(),
                    public_key: public_key.0.0.into(),
                    proof: proof.to_bytes().into(),
                })
            }
            Admin::SetPolicy { policy } => Command::SetPolicy(policy.into()),
            Admin::RevokeKey { member, key } => {
                Command::RevokeKey(pb::RevokeKey { member: member.0, key: key.0 })
            }
            Admin::OpenAccount { account, owner, currency } => {
                let (account, owner, currency) = (account.0, owner.0, currency.to_string());
                Command::OpenAccount(pb::OpenAccount { account, owner, currency })
            }
            Admin::SetFrozen { account, frozen } => {
                Command::SetFrozen(pb::SetFrozen { account: account.0, frozen })
            }
            Admin::CloseAccount { account } => {
                Command::CloseAccount(pb::CloseAccount { account: account.0 })
            }
            Admin::Issue { account, amount } => Command::Issue(pb::Issue {
                account: account.0,
                amount: amount.0,
                reference: String::new(),
            }),
            Admin::IssueWithReference { account, amount, ref reference } => {
                Command::Issue(pb::Issue {
                    account: account.0,
                    amount: amount.0,
                    reference: reference.to_string(),
                })
            }
            Admin::SetBlocked { account, debits, credits } => {
                Command::SetBlocked(pb::SetBlocked { account: account.0, debits, credits })
            }
            Admin::CloseDay { date } => {
                Command::CloseDay(pb::CloseDay { date: date.to_string(), ahead_of_utc: None })
            }
            Admin::RecordSettlement { ref settlement } => {
                Command::RecordSettlement(settlement.into())
            }
            Admin::SetSettlementModel { currency, model } => {
                Command::SetSettlementModel(pb::SetSettlementModel {
                    currency: currency.to_string(),
                    model: model.number().into(),
                })
            }
            Admin::SettleNet { ref settlement, account } => Command::SettleNet(pb::SettleNet {
                settlement: Some(settlement.into()),
                account: account.0,
            }),
            Admin::SetBic { member: MemberId(member), bic, account } => {
                Command::SetBic(pb::SetBic {
                    member,
                    bic: bic.map(|it| it.to_string()),
                    account: account.map(|it| it.0),
                })
            }
            Admin::SetPresence { member: MemberId(member), change } => {
                let PresenceChange { signed_off, offers_only } = change;
                Command::SetPresence(pb::SetPresence { member, signed_off, offers_only })
            }
            Admin::SetOfferLimit { member: MemberId(member), offers_max } => {
                Command::SetOfferLimit(pb::SetOfferLimit { member, offers_max })
            }
            Admin::SetOverdraft { account, limit } => {
                Command::SetOverdraft(pb::SetOverdraft { account: account.0, limit: limit.0 })
            }
            Admin::SetDebitCap { member, currency, cap } => Command::SetDebitCap(pb::SetDebitCap {
                member: member.0,
                currency: currency.to_string(),
                cap: cap.map(|cap| cap.0),
            }),
            Admin::SetRoster { ref roster } => Command::SetRoster(roster.into()),
            Admin::SetFloor { height, parent } => {
                Command::SetFloor(pb::SetFloor { height: height.0, parent: parent.0.into() })
            }
            Admin::ConfirmDate { date } => {
                Command::ConfirmDate(pb::ConfirmDate { date_us: date.0 })
            }
            Admin::ActivateRules { rules, ref without } => {
                let without = without.iter().map(|replica| replica.0.into()).collect();
                Command::ActivateRules(pb::ActivateRules { rules: rules.0, without })
            }
            Admin::SetLimits { member, change } => Command::SetLimits((member, change).into()),
            Admin::RetireClients { member: MemberId(member), first, last } => {
                Command::RetireClients(pb::RetireClients { member, first, last })
            }
            Admin::ReleaseHolds { member: MemberId(member), lasting_until } => {
                let lasting_until_us = lasting_until.0;
                Command::ReleaseHolds(pb::ReleaseHolds { member, lasting_until_us })
            }
        };
        Self { command: Some(command) }
    }
}

impl TryFrom<pb::Admin> for Admin {
    type Error = Invalid;

    fn try_from(admin: pb::Admin) -> Result<Self, Invalid> {
        Ok(match admin.command.ok_or(Invalid("an admin request needs a command"))? {
            Command::AddMember(pb::AddMember { member, name }) => {
                Self::AddMember { member: MemberId(member), name: text(name)? }
            }
            Command::AddKey(pb::AddKey { member, key, hash }) => {
                Self::AddKey { member: MemberId(member), key: KeyId(key), hash: digest(&hash)? }
            }
            Command::RegisterKey(it) => Self::RegisterKey {
                member: MemberId(it.member),
                key: KeyId(it.key),
                credential: (&it).try_into()?,
            },
            Command::RegisterApprover(it) => Self::RegisterApprover {
                key: KeyId(it.key),
                hash: digest(&it.hash)?,
                public_key: crate::public_key(&it.public_key)?
                    .ok_or(Invalid("an approver needs a public key"))?,
                proof: crate::authority::signature(&it.proof)?,
            },
            Command::SetPolicy(policy) => Self::SetPolicy { policy: policy.try_into()? },
            Command::RevokeKey(pb::RevokeKey { member, key }) => {
                Self::RevokeKey { member: MemberId(member), key: KeyId(key) }
            }
            Command::OpenAccount(open) => Self::OpenAccount {
                account: AccountId(open.account),
                owner: MemberId(open.owner),
                currency: currency(&open.currency)?,
            },
            Command::SetFrozen(pb::SetFrozen { account, frozen }) => {
                Self::SetFrozen { account: AccountId(account), frozen }
            }
            Command::CloseAccount(pb::CloseAccount { account }) => {
                Self::CloseAccount { account: AccountId(account) }
            }
            Command::SetBlocked(pb::SetBlocked { account, debits, credits }) => {
                Self::SetBlocked { account: AccountId(account), debits, credits }
            }
            Command::Issue(pb::Issue { account, amount, reference }) if !reference.is_empty() => {
                Self::IssueWithReference {
                    account: AccountId(account),
                    amount: Amount(amount),
                    reference: text(reference)?,
                }
            }
            Command::Issue(pb::Issue { account, amount, .. }) => {
                Self::Issue { account: AccountId(account), amount: Amount(amount) }
            }
            Command::SetOverdraft(pb::SetOverdraft { account, limit }) => {
                Self::SetOverdraft { account: AccountId(account), limit: Amount(limit) }
            }
            Command::CloseDay(it) => Self::CloseDay { date: business_date(&it.date)? },
            Command::RecordSettlement(it) => Self::RecordSettlement { settlement: it.try_into()? },
            Command::SetSettlementModel(it) => Self::SetSettlementModel {
                currency: currency(&it.currency)?,
                model: settlement_model(it.model)?,
            },
            Command::SettleNet(it) => Self::SettleNet {
                settlement: it
                    .settlement
                    .ok_or(Invalid("a `settle_net` needs its `settlement`"))?
                    .try_into()?,
                account: AccountId(it.account),
            },
            Command::SetOfferLimit(pb::SetOfferLimit { member, offers_max }) => {
                Self::SetOfferLimit { member: MemberId(member), offers_max }
            }
            Command::SetBic(it) => Self::SetBic {
                member: MemberId(it.member),
                bic: crate::directory::bic(it.bic)?,
                account: it.account.map(AccountId),
            },
            Command::SetPresence(pb::SetPresence { member, signed_off, offers_only }) => {
                Self::SetPresence {
                    member: MemberId(member),
                    change: PresenceChange { signed_off, offers_only },
                }
            }
            Command::SetDebitCap(set) => Self::SetDebitCap {
                member: MemberId(set.member),
                currency: currency(&set.currency)?,
                cap: set.cap.map(Amount),
            },
            Command::SetRoster(roster) => Self::SetRoster { roster: roster.try_into()? },
            Command::SetFloor(pb::SetFloor { height, parent }) => {
                Self::SetFloor { height: Height(height), parent: digest(&parent)? }
            }
            Command::ConfirmDate(it) => Self::ConfirmDate { date: Timestamp(it.date_us) },
            Command::ActivateRules(pb::ActivateRules { rules, without }) => {
                Self::ActivateRules { rules: RulesVersion(rules), without: replicas(&without)? }
            }
            Command::SetLimits(set) => {
                Self::SetLimits { member: MemberId(set.member), change: set.into() }
            }
            Command::RetireClients(pb::RetireClients { member, first, last }) => {
                Self::RetireClients { member: MemberId(member), first, last }
            }
            Command::ReleaseHolds(release) => Self::ReleaseHolds {
                member: MemberId(release.member),
                lasting_until: Timestamp(release.lasting_until_us),
            },
        })
    }
}

#[cfg(test)]
mod tests {
    use kestrel_types::{Digest, Identity, LimitsChange, MemberKey, Policy, Role};

    use super::*;

    fn transfer(reference: &str) -> Transfer {
        let plain = Transfer::new(AccountId(1), AccountId(2), Amount(3));
        Transfer { reference: Some(reference.into()), ..plain }
    }

    fn wire(operation: Operation) -> pb::Request {
        (&Request { seq: Seq(8), operation }).into()
    }

    #[test]
    fn every_operation_survives_the_wire() {
        let (member, key, account, amount) = (MemberId(1), KeyId(2), AccountId(3), Amount(4));
        let (id, currency) = (HoldId(5), Currency::EUR);
        let change = LimitsChange { holds_max: Some(0), weight: Some(2), ..Default::default() };
        let signing = MemberKey::signing(Identity { member, key }, [1; 32]);
        let commands = [
            Admin::AddMember { member, name: "Bank".into() },
            Admin::AddKey { member, key, hash: Digest([7; 32]) },
            Admin::RevokeKey { member, key },
            Admin::RegisterKey { member, key, credential: signing.credential(Role::Daily) },
            Admin::adding_proven(
                Identity::FIRST_ARCHIVER,
                signing.credential(Role::Approver),
                signing.proof(),
            ),
            Admin::SetPolicy { policy: Policy { requires_signatures: true, approvals: 2 } },
            Admin::OpenAccount { account, owner: member, currency },
            Admin::SetFrozen { account, frozen: true },
            Admin::CloseAccount { account },
            Admin::Issue { account, amount },
            Admin::SetOverdraft { account, limit: amount },
            Admin::SetDebitCap { member, currency, cap: Some(Amount(0)) },
            Admin::SetDebitCap { member, currency, cap: None },
            Admin::SetFloor { height: Height(9), parent: Digest([8; 32]) },
            Admin::ActivateRules { rules: RulesVersion(2), without: [ReplicaId(6)].into() },
            Admin::SetLimits { member, change },
            Admin::RetireClients { member, first: 6, last: 7 },
            Admin::ReleaseHolds { member, lasting_until: Timestamp(8) },
            Admin::ConfirmDate { date: Timestamp(9) },
        ];
        let payments = [
            Operation::Transfer(Transfer::new(account, AccountId(u64::MAX), amount)),
            Operation::Linked([transfer("a"), transfer("b")].into()),
            Operation::Hold(Box::new(Hold { id, transfer: transfer("c"), lifetime_ms: 6 })),
            Operation::Confirm(Box::new(Confirm { id, transfer: transfer("d") })),
            Operation::Transfer(transfer("e")).in_currency(currency),
            Operation::from(Return {
                transfer: transfer("f"),
                payer: member,
                of: ReturnOf { payment_id: PaymentId([1; 16]), reason: "AC04".parse().unwrap() },
            })
            .in_currency(currency)
            .with_id(PaymentId([2; 16])),
            Operation::Release(id),
        ];
        for operation in commands.map(Box::new).map(Operation::Admin).into_iter().chain(payments) {
            let decoded = Request::try_from(wire(operation.clone()));
            assert_eq!(decoded, Ok(Request { seq: Seq(8), operation }));
        }
    }

    #[test]
    fn each_bound_is_exact() {
        let paying = |bytes| wire(Operation::Transfer(transfer(&"x".repeat(bytes))));
        let linking = |legs| wire(Operation::Linked(vec![transfer("x"); legs].into()));
        for (batch, valid) in [
            (vec![], false),
            (vec![paying(1); BATCH_REQUESTS_MAX], true),
            (vec![paying(1); BATCH_REQUESTS_MAX + 1], false),
            (vec![paying(TEXT_BYTES_MAX)], true),
            (vec![paying(TEXT_BYTES_MAX + 1)], false),
            (vec![linking(LINKED_TRANSFERS_MAX)], true),
            (vec![linking(LINKED_TRANSFERS_MAX + 1)], false),
            (vec![pb::Request::default()], false),
        ] {
            assert_eq!(requests(batch).is_ok(), valid);
        }
    }
}

//! Receipts and balance proofs, to and from the wire. Converting does not verify.
//!
//! Each has one form on the wire and no field that its hashes leave out, so whatever a reader sees
//! in a message that verifies is true.

use kestrel_types::{
    Account, AccountId, AccountStatus, Amount, Authorisation, Balance, BalanceProof, Content,
    Currency, Digest, Identified, KeyId, Leg, MemberId, Numbers, Operation, PublicKey, Receipt,
    Request, Seq, TimelineId, Transfer,
    merkle::{Blind, Path},
};

use crate::{
    Invalid, answer,
    operation::currency,
    pb::{self, AccountState, leg::Kind, receipt},
    proof::digest,
};

fn blind(bytes: &[u8]) -> Result<Blind, Invalid> {
    bytes.try_into().map_err(|_| Invalid("a blind is 16 bytes"))
}

fn part<Wire, T: TryFrom<Wire, Error = Invalid>>(wire: Option<Wire>) -> Result<T, Invalid> {
    wire.ok_or(Invalid("a part of the proof is missing"))?.try_into()
}

impl From<&Path> for pb::Path {
    fn from(path: &Path) -> Self {
        let siblings = path.siblings.as_flattened().iter().map(|sibling| sibling.0.into());
        Self { index: path.index, siblings: siblings.collect() }
    }
}

impl TryFrom<pb::Path> for Path {
    type Error = Invalid;

    fn try_from(path: pb::Path) -> Result<Self, Invalid> {
        let digests = path.siblings.iter().map(|one| digest(one)).collect::<Result<Vec<_>, _>>()?;
        match digests.as_chunks() {
            (levels, []) => Ok(Self { index: path.index, siblings: levels.to_vec() }),
            _ => Err(Invalid("a path has three siblings at each level")),
        }
    }
}

impl From<&Account> for pb::Account {
    fn from(account: &Account) -> Self {
        let state = match account.status {
            AccountStatus::Open => AccountState::Open,
            AccountStatus::Frozen => AccountState::Frozen,
            AccountStatus::Closed => AccountState::Closed,
            AccountStatus::DebitsBlocked => AccountState::DebitsBlocked,
            AccountStatus::CreditsBlocked => AccountState::CreditsBlocked,
        };
        Self {
            id: account.id.0,
            owner: account.owner.0,
            currency: account.currency.to_string(),
            balance: account.balance.0,
            held: account.held.0,
            overdraft: account.overdraft.0,
            state: state.into(),
        }
    }
}

impl TryFrom<pb::Account> for Account {
    type Error = Invalid;

    fn try_from(account: pb::Account) -> Result<Self, Invalid> {
        let status = match account.state() {
            AccountState::Open => AccountStatus::Open,
            AccountState::Frozen => AccountStatus::Frozen,
            AccountState::Closed => AccountStatus::Closed,
            AccountState::DebitsBlocked => AccountStatus::DebitsBlocked,
            AccountState::CreditsBlocked => AccountStatus::CreditsBlocked,
            AccountState::Unspecified => return Err(Invalid("the account's state is unknown")),
        };
        Ok(Self {
            id: AccountId(account.id),
            owner: MemberId(account.owner),
            currency: currency(&account.currency)?,
            balance: Balance(account.balance),
            held: Amount(account.held),
            overdraft: Amount(account.overdraft),
            status,
        })
    }
}

impl From<&BalanceProof> for pb::BalanceProof {
    fn from(proof: &BalanceProof) -> Self {
        Self {
            account: Some((&proof.account).into()),
            blind: proof.blind.into(),
            path: Some((&proof.path).into()),
            rest: proof.rest.0.into(),
            finality: Some((&proof.finality).into()),
        }
    }
}

impl TryFrom<pb::BalanceProof> for BalanceProof {
    type Error = Invalid;

    fn try_from(proof: pb::BalanceProof) -> Result<Self, Invalid> {
        Ok(Self {
            account: part(proof.account)?,
            blind: blind(&proof.blind)?,
            path: part(proof.path)?,
            rest: digest(&proof.rest)?,
            finality: part(proof.finality)?,
        })
    }
}

impl From<&Receipt> for pb::Receipt {
    fn from(receipt: &Receipt) -> Self {
        let (client, seq, numbers) = match receipt.numbers {
            Numbers::Shown(client, seq, blind) => {
                (Some(client), seq, receipt::Numbers::Blind(blind.into()))
            }
            Numbers::Sealed(seal) => (None, Seq(0), receipt::Numbers::Seal(seal.0.into())),
        };
        let (operation, currency, legs) = match &receipt.content {
            Content::Whole(operation, currency) => (Some(operation.clone()), *currency, &[][..]),
            Content::Event(_) => (None, None, &[][..]),
            Content::Link(legs) => {
                let shown = legs.iter().filter_map(Leg::shown).cloned();
                (Some(Operation::Linked(shown.collect())), None, &legs[..])
            }
        };
        let operation = operation.map(|operation| match receipt.payment_id {
            Some((id, created_s)) => {
                Operation::Identified(Box::new(Identified { id, created_s, operation }))
            }
            None => operation,
        });
        let (verdict, refusal) = answer::encode(receipt.outcome);
        Self {
            member: receipt.member.0,
            client,
            request: operation.map(|operation| (&Request { seq, operation }).into()),
            event: if let Content::Event(event) = &receipt.content {
                Some(event.into())
            } else {
                None
            },
            legs: legs.iter().map(Into::into).collect(),
            currency: currency.map(|currency| currency.to_string()),
            verdict: verdict.into(),
            refusal,
            numbers: Some(numbers),
            authorisation: receipt.authorisation.as_deref().map(Into::into),
            path: Some((&receipt.path).into()),
            finality: Some((&receipt.finality).into()),
        }
    }
}

impl TryFrom<pb::Receipt> for Receipt {
    type Error = Invalid;

    fn try_from(stated: pb::Receipt) -> Result<Self, Invalid> {
        let request = stated.request.clone().map(Request::try_from).transpose()?;
        let seq = request.as_ref().map_or(Seq(0), |request| request.seq);
        let path: Path = part(stated.path.clone())?;
        let numbers = match (&stated.numbers, stated.client) {
            (Some(receipt::Numbers::Blind(bytes)), Some(client)) => {
                Numbers::Shown(client, seq, blind(bytes)?)
            }
            (Some(receipt::Numbers::Seal(seal)), _) => Numbers::Sealed(digest(seal)?),
            _ => return Err(Invalid("a receipt needs a client number and a blind, or a seal")),
        };
        let identified = request.as_ref().and_then(|it| it.operation.identified());
        let payment_id = identified.map(|it| (it.id, it.created_s));
        let content =
            match (request.map(|request| request.operation.without_id().clone()), &stated.event) {
                (Some(Operation::Linked(shown)), _) => Content::Link(legs(&stated.legs, shown)?),
                (Some(operation), _) => {
                    Content::Whole(operation, optional_currency(&stated.currency)?)
                }
                (None, Some(event)) => Content::Event(event.checked(path.index)?),
                (None, None) => return Err(Invalid("a receipt needs a request or an event")),
            };
        let receipt = Self {
            member: MemberId(stated.member),
            numbers,
            payment_id,
            content,
            outcome: answer::decode(stated.verdict(), stated.refusal)?,
            path,
            finality: part(stated.finality.clone())?,
            authorisation: stated
                .authorisation
                .clone()
                .map(|it| it.try_into().map(Box::new))
                .transpose()?,
        };
        let is_exact = pb::Receipt::from(&receipt) == stated;
        is_exact.then_some(receipt).ok_or(Invalid("it states more than its signatures cover"))
    }
}

impl From<&Authorisation> for pb::Authorisation {
    fn from(it: &Authorisation) -> Self {
        let hashes = |all: &[Digest]| all.iter().map(|hash| hash.0.into()).collect();
        Self {
            key: it.key.0,
            public_key: it.public_key.0.0.into(),
            approvers: it.approvers.iter().map(|key| key.0).collect(),
            signature: Some(it.signature.into()),
            timeline: it.timeline.0,
            position: it.position,
            stamp: it.stamp.0.into(),
            legs: hashes(&it.legs),
            leaves: hashes(&it.leaves),
            groups: hashes(&it.groups),
            path: Some((&it.path).into()),
        }
    }
}

impl TryFrom<pb::Authorisation> for Authorisation {
    type Error = Invalid;

    fn try_from(it: pb::Authorisation) -> Result<Self, Invalid> {
        let hashes = |all: &[Vec<u8>]| all.iter().map(|it| digest(it)).collect::<Result<_, _>>();
        Ok(Self {
            key: KeyId(it.key),
            public_key: PublicKey(digest(&it.public_key)?),
            approvers: it.approvers.into_iter().map(KeyId).collect(),
            signature: part(it.signature)?,
            timeline: TimelineId(it.timeline),
            position: it.position,
            stamp: digest(&it.stamp)?,
            legs: hashes(&it.legs)?,
            leaves: hashes(&it.leaves)?,
            groups: hashes(&it.groups)?,
            path: part(it.path)?,
        })
    }
}

impl From<&Leg> for pb::Leg {
    fn from(leg: &Leg) -> Self {
        let (kind, currency) = match leg {
            Leg::Shown(_, currency, blind) => (Kind::Blind(blind.into()), *currency),
            Leg::Hidden(hash) => (Kind::Hash(hash.0.into()), None),
        };
        Self { kind: Some(kind), currency: currency.map(|currency| currency.to_string()) }
    }
}

fn legs(legs: &[pb::Leg], shown: Box<[Transfer]>) -> Result<Vec<Leg>, Invalid> {
    let mut shown = shown.into_iter();
    let leg = |leg: &pb::Leg| match &leg.kind {
        Some(Kind::Hash(hash)) => Ok(Leg::Hidden(digest(hash)?)),
        Some(Kind::Blind(bytes)) => {
            let transfer = shown.next().ok_or(Invalid("a leg that is shown needs a transfer"))?;
            Ok(Leg::Shown(transfer, optional_currency(&leg.currency)?, blind(bytes)?))
        }
        None => Err(Invalid("a leg needs a blind or a hash")),
    };
    legs.iter().map(leg).collect()
}

fn optional_currency(code: &Option<String>) -> Result<Option<Currency>, Invalid> {
    code.as_deref().map(currency).transpose()
}

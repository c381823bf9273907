//! Receipts and balance proofs, to and from the wire. Converting does not verify.
//!
//! Each has one form on the wire and no field that its hashes leave out, so whatever a reader sees
//! in a message that verifies is true.

use kestrel_types::{
    Account, AccountId, AccountStatus, Amount, Balance, BalanceProof, ClientId, Leg, MemberId,
    Operation, Outcome, Receipt, Request,
    merkle::{Blind, Path},
};

use crate::{
    Invalid, answer,
    operation::currency,
    pb::{self, AccountState, leg::Kind},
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
        let legs = receipt.legs.iter().map(|leg| match leg {
            Leg::Shown(_, blind) => Kind::Blind(blind.into()),
            Leg::Hidden(hash) => Kind::Hash(hash.0.into()),
        });
        let request = Request { seq: receipt.seq, operation: receipt.operation.clone() };
        let (verdict, refusal) = answer::encode(receipt.outcome);
        Self {
            member: receipt.client.member.0,
            client: receipt.client.number,
            request: Some((&request).into()),
            legs: legs.map(|kind| pb::Leg { kind: Some(kind) }).collect(),
            verdict: verdict.into(),
            refusal,
            blind: receipt.blind.into(),
            path: Some((&receipt.path).into()),
            finality: Some((&receipt.finality).into()),
        }
    }
}

impl TryFrom<pb::Receipt> for Receipt {
    type Error = Invalid;

    fn try_from(receipt: pb::Receipt) -> Result<Self, Invalid> {
        let outcome = answer::decode(receipt.verdict(), receipt.refusal)?;
        if outcome == Outcome::Settled && receipt.refusal != 0 {
            return Err(Invalid("a settled request has no refusal"));
        }
        let Request { seq, operation } = part(receipt.request)?;
        Ok(Self {
            client: ClientId { member: MemberId(receipt.member), number: receipt.client },
            seq,
            legs: legs(receipt.legs, &operation)?,
            operation,
            outcome,
            blind: blind(&receipt.blind)?,
            path: part(receipt.path)?,
            finality: part(receipt.finality)?,
        })
    }
}

fn legs(legs: Vec<pb::Leg>, operation: &Operation) -> Result<Vec<Leg>, Invalid> {
    let mut shown = operation.payments().iter().cloned();
    let leg = |leg: pb::Leg| match leg.kind.ok_or(Invalid("a leg needs a blind or a hash"))? {
        Kind::Hash(hash) => Ok(Leg::Hidden(digest(&hash)?)),
        Kind::Blind(bytes) => {
            let transfer = shown.next().ok_or(Invalid("a leg that is shown needs a transfer"))?;
            Ok(Leg::Shown(transfer, blind(&bytes)?))
        }
    };
    legs.into_iter().map(leg).collect()
}

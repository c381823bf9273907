//! An account as its owner sees it, and the proof that a final state holds it.

use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Amount, Balance, Currency, Digest, Finality, Invalid, MemberId, Verifier,
    merkle::{Blind, Domain, Path},
};

/// Whether an account can pay and be paid.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum AccountStatus {
    /// It can.
    #[default]
    Open,
    /// It cannot, until the operator says so.
    Frozen,
    /// It never will again, and its id stays taken.
    Closed,
    /// It can only be paid.
    DebitsBlocked,
    /// It can only pay.
    CreditsBlocked,
}

impl AccountStatus {
    /// That of an account which is not closed, given what is blocked.
    pub fn blocking(debits: bool, credits: bool) -> Self {
        match (debits, credits) {
            (false, false) => Self::Open,
            (true, false) => Self::DebitsBlocked,
            (false, true) => Self::CreditsBlocked,
            (true, true) => Self::Frozen,
        }
    }

    /// Whether money may leave the account.
    #[inline]
    pub fn can_pay(self) -> bool {
        matches!(self, Self::Open | Self::CreditsBlocked)
    }

    /// Whether money may reach the account.
    #[inline]
    pub fn can_be_paid(self) -> bool {
        matches!(self, Self::Open | Self::DebitsBlocked)
    }
}

/// An account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// Its id.
    pub id: AccountId,
    /// The member that may debit and read it.
    pub owner: MemberId,
    /// What it holds money in.
    pub currency: Currency,
    /// Its money, including what is held.
    pub balance: Balance,
    /// The sum of its open holds.
    pub held: Amount,
    /// How far below zero it may go.
    pub overdraft: Amount,
    /// Whether it can pay and be paid.
    pub status: AccountStatus,
}

impl Account {
    /// Hashes an account's [`leaf`](Self::leaf).
    pub const DOMAIN: Domain = Domain::named("kestrel account v1");

    /// The most that it can pay now: its balance and overdraft, less what is held.
    pub fn available(&self) -> Amount {
        let funds = self.overdraft.0.saturating_add_signed(self.balance.0);
        Amount(funds.saturating_sub(self.held.0))
    }

    /// What the account's leaf is the hash of. Numbers are little-endian.
    ///
    /// ```text
    /// 0       16   24      32        40     48          56         59       60      64
    /// | blind | id | owner | balance | held | overdraft | currency | status | zeros |
    /// ```
    #[inline]
    pub fn leaf(&self, blind: &Blind) -> [u8; 64] {
        let mut bytes = [0; 64];
        bytes[..16].copy_from_slice(blind);
        bytes[16..24].copy_from_slice(&self.id.0.to_le_bytes());
        bytes[24..32].copy_from_slice(&self.owner.0.to_le_bytes());
        bytes[32..40].copy_from_slice(&self.balance.0.to_le_bytes());
        bytes[40..48].copy_from_slice(&self.held.0.to_le_bytes());
        bytes[48..56].copy_from_slice(&self.overdraft.0.to_le_bytes());
        bytes[56..59].copy_from_slice(&self.currency.letters());
        bytes[59] = self.status as u8;
        bytes
    }
}

/// A header's `state`, from the root that accounts' paths lead to, and a digest of all the tables.
pub fn state_digest(accounts: Digest, rest: Digest) -> Digest {
    Digest(Domain::named("kestrel state v1").hash([accounts.0, rest.0].as_flattened()))
}

/// Proof that an account stood so after a final block. It shows no other account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BalanceProof {
    /// The account.
    pub account: Account,
    /// The blind of its leaf.
    pub blind: Blind,
    /// From its leaf to the root of the accounts that its block proves.
    pub path: Path,
    /// The digest of all the rest of the state.
    pub rest: Digest,
    /// The block's header, and why it is final.
    pub finality: Finality,
}

impl BalanceProof {
    /// Checks every field against the cluster's keys.
    pub fn verify(&self, verifier: &dyn Verifier) -> Result<(), Invalid> {
        let accounts = self.path.root(Account::DOMAIN.hash(&self.account.leaf(&self.blind)));
        if accounts.map(|root| state_digest(root, self.rest)) != Some(self.finality.header.state) {
            return Err(Invalid::NotInHeader);
        }
        Ok(self.finality.verify_kept(verifier)?)
    }
}

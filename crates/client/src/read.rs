//! What a member can read of the final state.

use kestrel_api::{Invalid, pb};
use kestrel_types::{
    AccountId, Amount, Answer, Balance, Currency, Finality, Header, Height, HoldId, KeyId,
    MemberId, Operation, Request, Seq, Timestamp,
};
use serde::{Serialize, Serializer};

use crate::{Client, Decision, Error, Freshness, call::ledger};

/// An account at one final height.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Account {
    /// The account.
    pub id: AccountId,
    /// The member that may debit and read it.
    pub owner: MemberId,
    /// What its sums are in.
    #[serde(serialize_with = "as_text")]
    pub currency: Currency,
    /// What it holds, reserved money included.
    pub balance: Balance,
    /// What open holds reserve.
    pub held: Amount,
    /// What it can pay now: the balance and the overdraft limit, less what is held.
    pub available: Amount,
    /// How far it may go below zero.
    pub overdraft: Amount,
    /// Whether it can pay and be paid.
    pub state: AccountState,
    /// The height that all this is true of.
    pub height: Height,
}

/// Whether an account can pay and be paid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum AccountState {
    /// It can.
    Open,
    /// Not until the operator unfreezes it.
    Frozen,
    /// Never again.
    Closed,
}

/// A member at one final height.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Member {
    /// The member.
    pub id: MemberId,
    /// Its name.
    pub name: String,
    /// Its keys that are in force.
    pub keys: Vec<KeyId>,
    /// Those that were revoked, whose ids cannot be used again.
    pub revoked_keys: Vec<KeyId>,
    /// Where it stands with the other members.
    pub positions: Vec<Position>,
    /// The height that all this is true of.
    pub height: Height,
}

/// Where a member stands with the other members in one currency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Position {
    /// The currency.
    #[serde(serialize_with = "as_text")]
    pub currency: Currency,
    /// What it has paid them, net of what they have paid it.
    pub net_debit: Balance,
    /// The bound on that, if there is one.
    pub cap: Option<Amount>,
}

/// A hold that is open at one final height.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct OpenHold {
    /// The member's name for it.
    pub id: HoldId,
    /// The payer.
    pub from: AccountId,
    /// The payee.
    pub to: AccountId,
    /// What is reserved.
    pub amount: Amount,
    /// The block time at which it expires.
    #[serde(rename = "expires_us")]
    pub expires: Timestamp,
    /// The height that all this is true of.
    pub height: Height,
}

/// What a used number was used for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recorded {
    /// What was sent first under the number.
    pub operation: Operation,
    /// What became of it.
    pub decision: Decision,
}

pub(crate) fn as_text<S: Serializer>(currency: &Currency, to: S) -> Result<S::Ok, S::Error> {
    to.collect_str(currency)
}

pub(crate) fn currency(code: &str) -> Result<Currency, Invalid> {
    code.parse().map_err(|_| Invalid("a currency is three capital letters"))
}

impl Client {
    /// An account with its balance. Another member's is [`Error::NotFound`].
    pub async fn balance(&self, id: AccountId, freshness: Freshness) -> Result<Account, Error> {
        let request = pb::GetAccountRequest { account: id.0, token: self.token_for(freshness) };
        let response =
            self.call(request, |to, it| async { ledger(to).get_account(it).await }).await?;
        let account = response.account.ok_or(Invalid("the account is missing"))?;
        Ok(Account {
            id: AccountId(account.id),
            owner: MemberId(account.owner),
            currency: currency(&account.currency)?,
            balance: Balance(account.balance),
            held: Amount(account.held),
            available: Amount(response.available),
            overdraft: Amount(account.overdraft),
            state: match account.state() {
                pb::AccountState::Open => AccountState::Open,
                pb::AccountState::Frozen => AccountState::Frozen,
                pb::AccountState::Closed => AccountState::Closed,
                pb::AccountState::Unspecified => Err(Invalid("the account's state is unknown"))?,
            },
            height: self.observe(response.height),
        })
    }

    /// A member with its keys and caps. Only the operator may name another than itself.
    pub async fn member(&self, id: MemberId, freshness: Freshness) -> Result<Member, Error> {
        let request = pb::GetMemberRequest { member: Some(id.0), token: self.token_for(freshness) };
        let response =
            self.call(request, |to, it| async { ledger(to).get_member(it).await }).await?;
        let member = response.member.ok_or(Invalid("the member is missing"))?;
        let position = |position: pb::Position| {
            let (net_debit, cap) = (Balance(position.net_debit), position.cap.map(Amount));
            currency(&position.currency).map(|currency| Position { currency, net_debit, cap })
        };
        Ok(Member {
            id: MemberId(member.id),
            name: member.name,
            keys: member.keys.into_iter().map(KeyId).collect(),
            revoked_keys: member.revoked_keys.into_iter().map(KeyId).collect(),
            positions: member.positions.into_iter().map(position).collect::<Result<_, _>>()?,
            height: self.observe(response.height),
        })
    }

    /// One of the member's open holds.
    pub async fn hold(&self, id: HoldId, freshness: Freshness) -> Result<OpenHold, Error> {
        let request =
            pb::GetHoldRequest { id: id.0, member: None, token: self.token_for(freshness) };
        let hold = self.call(request, |to, it| async { ledger(to).get_hold(it).await }).await?;
        Ok(OpenHold {
            id: HoldId(hold.id),
            from: AccountId(hold.from),
            to: AccountId(hold.to),
            amount: Amount(hold.amount),
            expires: Timestamp(hold.expires_us),
            height: self.observe(hold.height),
        })
    }

    /// What became of number `seq` of the member's client `number`.
    ///
    /// `None` means unused so far. An attempt may still be on its way, so it is no licence to send
    /// the same payment under another number.
    pub async fn status(
        &self,
        number: u64,
        seq: Seq,
        freshness: Freshness,
    ) -> Result<Option<Recorded>, Error> {
        let token = self.token_for(freshness);
        let request = pb::GetRequestRequest { client: number, seq: seq.0, member: None, token };
        let response =
            self.call(request, |to, it| async { ledger(to).get_request(it).await }).await?;
        self.observe(response.height);
        let Some((request, answer)) = response.request.zip(response.answer) else {
            return Ok(None);
        };
        let Answer::Final(outcome, place) = answer.try_into()? else {
            return Err(Invalid("a recorded request is settled or refused").into());
        };
        let operation = Request::try_from(request)?.operation;
        Ok(Some(Recorded { operation, decision: Decision { outcome, place } }))
    }

    /// One above the highest number that the member's client `number` has used, read linearizably.
    pub async fn next_seq(&self, number: u64) -> Result<Seq, Error> {
        let request = pb::GetClientRequest { client: number, member: None, token: None };
        let response =
            self.call(request, |to, it| async { ledger(to).get_client(it).await }).await?;
        self.observe(response.height);
        Ok(Seq(response.next_seq))
    }

    /// The header, and so the state digest, at a final height or the newest. Every header but that
    /// of the genesis comes with its proof, which this does not check.
    pub async fn header(
        &self,
        height: Option<Height>,
    ) -> Result<(Header, Option<Finality>), Error> {
        let request = pb::GetHeaderRequest { height: height.map(|height| height.0) };
        let response =
            self.call(request, |to, it| async { ledger(to).get_header(it).await }).await?;
        let header = Header::try_from(response.header.ok_or(Invalid("the header is missing"))?)?;
        self.observe(header.height.0);
        Ok((header, response.finality.map(Finality::try_from).transpose()?))
    }
}

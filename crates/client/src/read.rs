//! What a member can read of the final state.

use std::ops::Deref;

use kestrel_api::{Invalid, currency, pb};
use kestrel_types::{
    Account, AccountId, Amount, Answer, Balance, Currency, Digest, Finality, Header, Height,
    HoldId, KeyId, MemberId, MemberLimits, OFFERS_MAX_DEFAULT, Operation, Policy, PublicKey,
    Reference, Request, Role, Seq, SettlementModel, TimelineId, Timestamp,
};

use crate::{Client, Decision, Error, Freshness, call::ledger};

/// What a read found, and the final height that it is true of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Read<T> {
    /// What was found. A `Read` dereferences to it.
    pub value: T,
    /// The height, which is also a token for later reads.
    pub height: Height,
}

impl<T> Deref for Read<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

/// A member bank, or the operator.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    /// The member.
    pub id: MemberId,
    /// Its name.
    pub name: String,
    /// Its keys that are in force.
    pub keys: Vec<KeyId>,
    /// Those that were revoked, whose ids cannot be used again.
    pub revoked_keys: Vec<KeyId>,
    /// The operator's archiver keys that are in force. The other lists leave archiver keys out.
    pub archiver_keys: Vec<KeyId>,
    /// Those that were revoked.
    pub revoked_archiver_keys: Vec<KeyId>,
    /// The role and the public half of each key that is not a full bearer key, revoked or not.
    pub key_details: Vec<KeyDetails>,
    /// The [fingerprint](Self::fingerprint) of each key that has no public half, revoked or not.
    pub bearer_keys: Vec<(KeyId, Digest)>,
    /// What the ledger demands of every member's batches.
    pub policy: Policy,
    /// Where it stands with the other members.
    pub positions: Vec<Position>,
    /// What the operator allows it.
    pub limits: MemberLimits,
    /// How many ranges of used sequence numbers it has.
    pub ranges: u32,
    /// How many holds it has.
    pub holds: u32,
    /// The most open offers that it may have made.
    pub offers_max: u32,
}

impl Member {
    /// What tells this key from any other that gets its id after a recovery or a restore.
    pub fn fingerprint(&self, key: KeyId) -> Option<Digest> {
        let public = self.key_details.iter().filter_map(|it| Some((it.key, it.public_key?.0)));
        let mut all = public.chain(self.bearer_keys.iter().copied());
        all.find_map(|(id, fingerprint)| (id == key).then_some(fingerprint))
    }
}

/// One of a member's keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyDetails {
    /// Its id.
    pub key: KeyId,
    /// What it may send.
    pub role: Role,
    /// Its public half, if it is a signing key.
    pub public_key: Option<PublicKey>,
}

/// Where a member stands with the other members in one currency.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position {
    /// The currency.
    pub currency: Currency,
    /// What it has paid them, net of what they have paid it and of its settlements.
    pub net_debit: Balance,
    /// What its open holds reserve for them.
    pub held: Amount,
    /// The bound on the sum of those two, if there is one.
    pub cap: Option<Amount>,
    /// The sum of its accounts' balances.
    pub balance: Balance,
    /// How the currency is settled, once the operator has chosen.
    pub settlement_model: Option<SettlementModel>,
    /// Whether the operator has recorded that nothing was paid for the last close.
    pub carries_over: bool,
}

/// A reservation that has been neither confirmed nor released, and has not expired.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
    pub expires: Timestamp,
    /// The reference that it was given, unless it was made by release 0.1.0, which did not keep that.
    pub reference: Option<Reference>,
}

/// What a used number was used for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recorded {
    /// What was sent first under the number.
    pub operation: Operation,
    /// What became of it.
    pub decision: Decision,
}

pub(crate) fn position(position: pb::Position) -> Result<Position, Invalid> {
    Ok(Position {
        currency: currency(&position.currency)?,
        net_debit: Balance(position.net_debit),
        held: Amount(position.held),
        cap: position.cap.map(Amount),
        balance: Balance(position.balance),
        carries_over: position.carries_over == Some(true),
        settlement_model: position
            .settlement_model
            .map(kestrel_api::settlement_model)
            .transpose()?,
    })
}

impl Client {
    /// An account with its balance. Another member's is [`Error::NotFound`].
    pub async fn balance(
        &self,
        id: AccountId,
        freshness: Freshness,
    ) -> Result<Read<Account>, Error> {
        let request = |token| pb::GetAccountRequest { account: id.0, token };
        let (read, response) = self
            .read(freshness, request, |to, it| async { ledger(to).get_account(it).await })
            .await?;
        let value = response.account.ok_or(Invalid("the account is missing"))?.try_into()?;
        Ok(Read { value, height: self.finish_read(read, response.height) })
    }

    /// A member with its keys, caps and limits. Only the operator may name another than itself.
    pub async fn member(&self, id: MemberId, freshness: Freshness) -> Result<Read<Member>, Error> {
        let request = |token| pb::GetMemberRequest { member: Some(id.0), token };
        let (read, response) = self
            .read(freshness, request, |to, it| async { ledger(to).get_member(it).await })
            .await?;
        let member = response.member.ok_or(Invalid("the member is missing"))?;
        let details = |it: &pb::KeyDetails| {
            let (role, public_key) =
                (kestrel_api::role(it.role)?, kestrel_api::public_key(&it.public_key)?);
            Ok::<_, Invalid>(KeyDetails { key: KeyId(it.key), role, public_key })
        };
        let bearer = |it: &pb::BearerKey| {
            let bytes = it.fingerprint[..].try_into();
            Ok((KeyId(it.key), Digest(bytes.map_err(|_| Invalid("a fingerprint has 32 bytes"))?)))
        };
        let value = Member {
            id: MemberId(member.id),
            name: member.name,
            keys: member.keys.into_iter().map(KeyId).collect(),
            revoked_keys: member.revoked_keys.into_iter().map(KeyId).collect(),
            archiver_keys: member.archiver_keys.into_iter().map(KeyId).collect(),
            revoked_archiver_keys: member.revoked_archiver_keys.into_iter().map(KeyId).collect(),
            key_details: member.key_details.iter().map(details).collect::<Result<_, _>>()?,
            bearer_keys: member.bearer_keys.iter().map(bearer).collect::<Result<_, Invalid>>()?,
            policy: member.policy.unwrap_or_default().try_into()?,
            positions: member.positions.into_iter().map(position).collect::<Result<_, _>>()?,
            limits: member.limits.ok_or(Invalid("the limits are missing"))?.into(),
            ranges: member.ranges,
            holds: member.holds,
            offers_max: member.offers_max.unwrap_or(OFFERS_MAX_DEFAULT),
        };
        Ok(Read { value, height: self.finish_read(read, response.height) })
    }

    /// One of the member's open holds.
    pub async fn hold(&self, id: HoldId, freshness: Freshness) -> Result<Read<OpenHold>, Error> {
        let request = |token| pb::GetHoldRequest { id: id.0, member: None, token };
        let (read, hold) =
            self.read(freshness, request, |to, it| async { ledger(to).get_hold(it).await }).await?;
        let value = OpenHold {
            id: HoldId(hold.id),
            from: AccountId(hold.from),
            to: AccountId(hold.to),
            amount: Amount(hold.amount),
            expires: Timestamp(hold.expires_us),
            reference: (!hold.reference_unknown()).then(|| Reference::new(Some(&hold.reference))),
        };
        Ok(Read { value, height: self.finish_read(read, hold.height) })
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
        let request =
            |token| pb::GetRequestRequest { client: number, seq: seq.0, member: None, token };
        let (read, response) = self
            .read(freshness, request, |to, it| async { ledger(to).get_request(it).await })
            .await?;
        self.finish_read(read, response.height);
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
    ///
    /// That number may be taken all the same, by a request that is in flight or was lost in a
    /// restore. Use this to check your own record of numbers, never in place of one.
    pub async fn next_seq(&self, number: u64) -> Result<Seq, Error> {
        match self.used(number, false).await?.next_seq {
            0 => Err(Error::Invalid("this client has used the highest sequence number".into())),
            next => Ok(Seq(next)),
        }
    }

    /// The first number of each range that the member's client `number` has used, rising, read linearizably.
    pub async fn range_starts(&self, number: u64) -> Result<Vec<Seq>, Error> {
        Ok(self.all_used(number).await?.used.iter().map(|it| Seq(it.first)).collect())
    }

    /// The numbers that the member's client `number` has used, read linearizably.
    pub(crate) async fn used(
        &self,
        number: u64,
        even_if_retired: bool,
    ) -> Result<pb::GetClientResponse, Error> {
        self.used_below(number, even_if_retired, None).await
    }

    /// Likewise, with every range that was used by the answer's height, retired or not.
    pub(crate) async fn all_used(&self, number: u64) -> Result<pb::GetClientResponse, Error> {
        let mut all = self.used(number, true).await?;
        while let Some(end) = all.used.first().map(|it| it.first).filter(|_| all.truncated()) {
            let page = self.used_below(number, true, Some(end)).await?;
            if page.timeline != all.timeline || page.retired() {
                all = self.used(number, true).await?;
                continue;
            }
            let highest = page.used.last().filter(|it| it.first < end);
            let highest = highest.ok_or(Invalid("a page of used numbers is not below the last"))?;
            // It may have grown into higher ranges meanwhile.
            let joined = all.used.partition_point(|it| it.first <= highest.last);
            all.used.splice(..joined, page.used);
            all.truncated = page.truncated;
        }
        Ok(all)
    }

    async fn used_below(
        &self,
        number: u64,
        even_if_retired: bool,
        below: Option<u64>,
    ) -> Result<pb::GetClientResponse, Error> {
        let even_if_retired = Some(even_if_retired);
        let read = self.begin_read(Freshness::Linearizable);
        let request = pb::GetClientRequest {
            client: number,
            member: None,
            token: read.token,
            even_if_retired,
            below,
        };
        // A timeline that ends during the read is no sign of a second ledger.
        let known = self.timeline();
        let response =
            self.call(request, |to, it| async { ledger(to).get_client(it).await }).await?;
        let timeline = TimelineId(response.timeline());
        if timeline != known && self.0.shared.token.has_ended(timeline) {
            return Err(Error::second_ledger());
        }
        self.finish_read(read, response.height);
        Ok(response)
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

//! What a member can ask the ledger to do.

use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Amount, Annex, Bic, BusinessDate, ClientId, Credential, Currency, Detailed, Details,
    Digest, Height, HoldId, Identified, InCurrency, KeyId, LimitsChange, MemberId, Notice,
    PaymentId, Policy, PresenceChange, PublicKey, Reason, ReplicaId, Return, Roster, RulesVersion,
    Seq, Settlement, SettlementModel, Signature, TimelineId, Timestamp, Until,
};

/// The most requests in one batch.
pub const BATCH_REQUESTS_MAX: usize = 1024;
/// The most transfers in one [`Operation::Linked`].
pub const LINKED_TRANSFERS_MAX: usize = 16;
/// The longest reference or member name, in bytes.
pub const TEXT_BYTES_MAX: usize = 64;
/// The longest that a hold may last: 366 days.
pub const HOLD_LIFETIME_MS_MAX: u64 = 366 * 24 * 60 * 60 * 1000;

/// Requests of one client, which are executed in order and in one block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch {
    /// The sender.
    pub client: ClientId,
    /// The key that the gateway checked. Execution checks that it is still in force, so a
    /// revocation holds from its place in the log however far a gateway lags.
    pub key: KeyId,
    /// The only timeline in which it may be recorded. A recovery or a restore forgets used numbers,
    /// so a late copy of a request that was decided before would otherwise be decided again.
    pub timeline: TimelineId,
    /// At most [`BATCH_REQUESTS_MAX`].
    pub requests: Vec<Request>,
    /// Its signature, and what else it may carry.
    pub annex: Annex,
}

/// An operation under the number that makes it safe to send again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// The client's number for it, if it [has one](Self::number).
    pub seq: Seq,
    /// What to do.
    pub operation: Operation,
}

/// A movement of money between two accounts of one currency.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transfer {
    /// The payer, which the sender must own.
    pub from: AccountId,
    /// The payee.
    pub to: AccountId,
    /// How much.
    pub amount: Amount,
    /// The bank's own reference, such as a UETR. At most [`TEXT_BYTES_MAX`] bytes.
    pub reference: Option<Box<str>>,
}

/// One change to the ledger. It takes effect whole or not at all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// Moves money.
    Transfer(Transfer),
    /// Settles all of up to [`LINKED_TRANSFERS_MAX`] transfers in order, or none of them.
    Linked(Box<[Transfer]>),
    /// Reserves money for a later [`Operation::Confirm`].
    Hold(Box<Hold>),
    /// Pays all or part of a hold, and releases the rest.
    Confirm(Box<Confirm>),
    /// Ends a hold without paying.
    Release(HoldId),
    /// Administers the ledger.
    Admin(Box<Admin>),
    /// Another operation, under a payment id. Match on [`Operation::inner`] to see through it.
    Identified(Box<Identified>),
    /// Takes money out of the ledger.
    Withdraw(Box<Withdrawal>),
    /// Reserves money until the payee accepts or rejects it. It needs a payment id: see [`Self::offer`].
    Offer {
        /// The payment.
        transfer: Transfer,
        /// How much elapsed time the payee has, from the offer's block on.
        lifetime_ms: u32,
    },
    /// Settles an offer that was made to the sender. It needs no sequence number.
    Accept {
        /// The member that made the offer.
        payer: MemberId,
        /// That member's id for it.
        id: PaymentId,
    },
    /// Ends an offer that was made to the sender, unpaid. It needs no sequence number.
    Reject {
        /// The member that made the offer.
        payer: MemberId,
        /// That member's id for it.
        id: PaymentId,
        /// What the payer is told.
        reason: Reason,
    },
    /// Gives back all or part of a payment. It needs a payment id of its own.
    Return(Box<Return>),
    /// Another operation, which states its currency. [`Operation::inner`] sees through this too.
    InCurrency(Box<InCurrency>),
    /// Another operation, with details for its payee. It stands inside an id, and around a currency.
    Detailed(Box<Detailed>),
    /// Tells the other party to a payment something about it. It needs a payment id of its own.
    Notify(Box<Notice>),
    /// An offer, with a date from which it cannot settle. It stands inside every other wrapper.
    Until(Box<Until>),
}

/// A reservation of money.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    /// Its name, unique among the member's open holds.
    pub id: HoldId,
    /// The largest payment that may follow.
    pub transfer: Transfer,
    /// How much elapsed time it lasts for, from its block on.
    pub lifetime_ms: u64,
}

/// The payment that ends a hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confirm {
    /// The hold.
    pub id: HoldId,
    /// The payment. It repeats the hold's accounts, so that its receipt stands alone.
    pub transfer: Transfer,
}

/// Money that leaves the ledger, for the operator to pay out elsewhere. It counts against no cap.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Withdrawal {
    /// The account, which the sender must own.
    pub account: AccountId,
    /// How much. An overdraft cannot be withdrawn.
    pub amount: Amount,
    /// The bank's own reference. At most [`TEXT_BYTES_MAX`] bytes.
    pub reference: Box<str>,
}

/// What only the operator may do, save that a member may register and revoke its own keys, and set its presence.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant's text covers its fields")]
pub enum Admin {
    /// Admits a member, with no keys yet.
    AddMember { member: MemberId, name: Box<str> },
    /// Gives a member the key that has this hash.
    AddKey { member: MemberId, key: KeyId, hash: Digest },
    /// Withdraws a key for ever.
    RevokeKey { member: MemberId, key: KeyId },
    /// Opens an empty account.
    OpenAccount { account: AccountId, owner: MemberId, currency: Currency },
    /// Stops an account from paying or being paid, or lets it again.
    SetFrozen { account: AccountId, frozen: bool },
    /// Closes an empty account for ever.
    CloseAccount { account: AccountId },
    /// Creates money in an account.
    Issue { account: AccountId, amount: Amount },
    /// Lets an account go this far below zero.
    SetOverdraft { account: AccountId, limit: Amount },
    /// Bounds what a member has paid other members or holds for them, net of what they have paid it
    /// and of its settlements. `None` lifts the bound.
    SetDebitCap { member: MemberId, currency: Currency, cap: Option<Amount> },
    /// Changes a member's limits, or suspends it.
    SetLimits { member: MemberId, change: LimitsChange },
    /// Bars the member's clients from `first` to `last` for ever, and frees their ranges of used
    /// numbers. One request frees only so many: send more until one is refused.
    RetireClients { member: MemberId, first: u64, last: u64 },
    /// Releases the member's holds that would last until `lasting_until` or longer, the longest
    /// first. One request releases only so many: send more until one is refused.
    ReleaseHolds { member: MemberId, lasting_until: Timestamp },
    /// Puts newer rules in force from the next block on, if every replica but those in `without`
    /// is up and can run them. Those must be a minority, and stop until they are upgraded.
    ActivateRules { rules: RulesVersion, without: Box<[ReplicaId]> },
    /// Raises the first retained height, so that replicas delete the blocks below it. `parent` is the hash of
    /// the header before that height. Execution has no history, so the gateway checks the hash.
    SetFloor { height: Height, parent: Digest },
    /// Says that the true date is within a day of this one. The ledger's date may then jump to it by
    /// more than a day, once a majority of the replicas' clocks agree. It sets no date by itself.
    ConfirmDate { date: Timestamp },
    /// Replaces the roster, and so adds or removes observers.
    SetRoster { roster: Roster },
    /// Gives a member a key that has a role, and may have a public half.
    RegisterKey { member: MemberId, key: KeyId, credential: Credential },
    /// Changes whether batches must be signed, and how many approvers an order needs.
    SetPolicy { policy: Policy },
    /// As [`Self::Issue`], with a reference that is not empty.
    IssueWithReference { account: AccountId, amount: Amount, reference: Box<str> },
    /// Says whether an account may not pay, and whether it may not be paid. To block both is to freeze it.
    SetBlocked { account: AccountId, debits: bool, credits: bool },
    /// Sets the most open offers that a member may have made.
    SetOfferLimit { member: MemberId, offers_max: u32 },
    /// Ends the business day with this request's block, and gives it a date later than that of the last.
    CloseDay { date: BusinessDate },
    /// Records a settlement that moves no balance. From rules 5 on it must be of zero, in a net currency, and lets the
    /// position carry over. Older rules take it off the position, in a currency that has no settlement model.
    RecordSettlement { settlement: Settlement },
    /// Says how a currency is settled, from the open day on.
    SetSettlementModel { currency: Currency, model: SettlementModel },
    /// Reduces that position in a net currency, and moves this account of the member's by as much.
    SettleNet { settlement: Settlement, account: AccountId },
    /// Gives a member a BIC in the directory, and the account of its own that payments to that BIC go to. What is
    /// `None` is taken away.
    SetBic { member: MemberId, bic: Option<Bic>, account: Option<AccountId> },
    /// Changes which payments a member refuses. The member may send this for itself.
    SetPresence { member: MemberId, change: PresenceChange },
    /// Gives the operator an approver's key, which has signed its [registration](crate::registration_message). From
    /// rules 5 on nothing else adds one, since a threshold that needs a key which nobody holds stops every order.
    RegisterApprover { key: KeyId, hash: Digest, public_key: PublicKey, proof: Signature },
}

impl Batch {
    /// Whether a key of its kind may send it.
    #[inline]
    pub fn suits_its_key(&self) -> bool {
        let sender = self.sender();
        !sender.is_archiver()
            || sender.is_floor_client(self.client.number)
                && self.requests.iter().all(|request| request.operation.floor().is_some())
    }

    /// The oldest rules that have all of its operations, its timeline and its annex.
    #[inline]
    pub fn rules_min(&self) -> RulesVersion {
        let each = self.requests.iter().map(|request| request.operation.since());
        let each = each.chain((!self.annex.unsettled.is_empty()).then_some(RulesVersion::V3));
        let is_first = self.timeline == TimelineId::FIRST && self.annex.is_empty();
        each.fold(if is_first { RulesVersion::V1 } else { RulesVersion::V2 }, Ord::max)
    }

    /// Whether it must wait while the date is in doubt. Only a query need not, or a batch of the
    /// operator's that moves no money and closes no day, since that would stand in a statement under a wrong date.
    /// An approved order waits too, since only the date shows whether it has expired, unless it just confirms the date.
    /// Such an order counts only while the clocks are within a day of the date that it names.
    #[inline]
    pub fn needs_date(&self) -> bool {
        let moves_money = |request: &Request| match request.operation.inner() {
            Operation::Admin(admin) => {
                admin.issue().is_some()
                    || matches!(**admin, Admin::CloseDay { .. } | Admin::SettleNet { .. })
            }
            Operation::Withdraw(_) | Operation::Accept { .. } => true,
            other => other.payments().iter().any(|payment| payment.amount.0 > 0),
        };
        let confirms_date = |request: &Request| matches!(&request.operation, Operation::Admin(it) if matches!(**it, Admin::ConfirmDate { .. }));
        self.client.member != MemberId::OPERATOR && self.annex.query.is_none()
            || self.annex.approval.is_some() && !self.requests.iter().all(confirms_date)
            || self.requests.iter().any(moves_money)
    }
}

impl Transfer {
    /// A transfer with no reference.
    pub fn new(from: AccountId, to: AccountId, amount: Amount) -> Self {
        Self { from, to, amount, reference: None }
    }
}

impl Admin {
    /// The account that the command is about, if there is one.
    pub fn account(&self) -> Option<AccountId> {
        match *self {
            Self::OpenAccount { account, .. }
            | Self::SetFrozen { account, .. }
            | Self::CloseAccount { account }
            | Self::Issue { account, .. }
            | Self::IssueWithReference { account, .. }
            | Self::SetBlocked { account, .. }
            | Self::SettleNet { account, .. }
            | Self::SetOverdraft { account, .. } => Some(account),
            _ => None,
        }
    }

    /// The account, the amount and the reference, if the command creates money.
    pub fn issue(&self) -> Option<(AccountId, Amount, Option<&str>)> {
        match *self {
            Self::Issue { account, amount } => Some((account, amount, None)),
            Self::IssueWithReference { account, amount, ref reference } => {
                Some((account, amount, Some(reference)))
            }
            _ => None,
        }
    }

    /// Whether an equal command can take effect again later, so that only an id tells the two apart.
    ///
    /// An issue has always taken an id. A confirmation of the date takes none, since a signed id needs a sound date.
    pub fn can_recur(&self) -> bool {
        matches!(
            self,
            Self::SetFrozen { .. }
                | Self::SetBlocked { .. }
                | Self::SetOverdraft { .. }
                | Self::SetDebitCap { .. }
                | Self::SetLimits { .. }
                | Self::SetOfferLimit { .. }
                | Self::SetPolicy { .. }
                | Self::SetSettlementModel { .. }
                | Self::SetBic { .. }
                | Self::SetPresence { .. }
                | Self::ReleaseHolds { .. }
        )
    }

    /// The rules that introduced this command.
    #[inline]
    pub fn since(&self) -> RulesVersion {
        match self {
            Self::AddMember { .. }
            | Self::AddKey { .. }
            | Self::RevokeKey { .. }
            | Self::OpenAccount { .. }
            | Self::SetFrozen { .. }
            | Self::CloseAccount { .. }
            | Self::Issue { .. }
            | Self::SetOverdraft { .. }
            | Self::SetDebitCap { .. }
            | Self::SetLimits { .. }
            | Self::RetireClients { .. }
            | Self::ReleaseHolds { .. }
            | Self::ActivateRules { .. } => RulesVersion::V1,
            Self::IssueWithReference { .. }
            | Self::SetBlocked { .. }
            | Self::SetOfferLimit { .. } => RulesVersion::V2,
            Self::CloseDay { .. } | Self::RecordSettlement { .. } => RulesVersion::V2,
            Self::SetRoster { roster } if !roster.candidates().is_empty() => RulesVersion::V4,
            Self::SetRoster { .. } => RulesVersion::V2,
            Self::RegisterKey { .. } | Self::SetPolicy { .. } => RulesVersion::V2,
            Self::SetFloor { .. } | Self::ConfirmDate { .. } => RulesVersion::V2,
            Self::SetSettlementModel { .. } | Self::SettleNet { .. } => RulesVersion::V4,
            Self::SetBic { .. } | Self::SetPresence { .. } => RulesVersion::V4,
            Self::RegisterApprover { .. } => RulesVersion::V5,
        }
    }
}

impl Operation {
    /// The rules that introduced this operation. Older ones never read it.
    #[inline]
    pub fn since(&self) -> RulesVersion {
        match self {
            Self::Transfer(_)
            | Self::Linked(_)
            | Self::Hold(_)
            | Self::Confirm(_)
            | Self::Release(_) => RulesVersion::V1,
            Self::Admin(admin) => admin.since(),
            Self::Withdraw(_) | Self::Offer { .. } | Self::Accept { .. } | Self::Reject { .. } => {
                RulesVersion::V2
            }
            Self::Return(_) => RulesVersion::V2,
            Self::Notify(_) => RulesVersion::V4,
            Self::Until(_) => RulesVersion::V5,
            Self::Detailed(it) => it.operation.since().max(RulesVersion::V4),
            Self::Identified(it) if matches!(&it.operation, Self::Admin(admin) if admin.can_recur()) => {
                RulesVersion::V5
            }
            Self::Identified(it) => it.operation.since().max(RulesVersion::V2),
            Self::InCurrency(it) => it.operation.since().max(RulesVersion::V2),
        }
    }

    /// The height and the hash that it names, if it is [`Admin::SetFloor`].
    pub fn floor(&self) -> Option<(Height, Digest)> {
        let Self::Admin(admin) = self else { return None };
        let Admin::SetFloor { height, parent } = **admin else { return None };
        Some((height, parent))
    }

    /// An archiver's word that it holds every block from the floor through this one. No floor is as low as zero, so all
    /// rules refuse the command, and only record it.
    pub fn archive_report(last: Height) -> Self {
        let mut parent = Digest::default();
        parent.0[..8].copy_from_slice(&last.0.to_le_bytes());
        Self::Admin(Admin::SetFloor { height: Height(0), parent }.into())
    }

    /// The last block of such a report.
    pub fn as_archive_report(&self) -> Option<Height> {
        let (_, parent) = self.floor().filter(|(height, _)| *height == Height(0))?;
        Some(Height(u64::from_le_bytes(*parent.0.first_chunk()?)))
    }

    /// The transfers that move money between accounts if this operation settles. An acceptance names
    /// none: its payment is in its [event](crate::LedgerEvent).
    #[inline]
    pub fn payments(&self) -> &[Transfer] {
        match self.inner() {
            Self::Transfer(transfer) => std::slice::from_ref(transfer),
            Self::Linked(transfers) => transfers,
            Self::Confirm(confirm) => std::slice::from_ref(&confirm.transfer),
            Self::Return(it) => std::slice::from_ref(&it.transfer),
            Self::Hold(_)
            | Self::InCurrency(_)
            | Self::Detailed(_)
            | Self::Until(_)
            | Self::Notify(_)
            | Self::Release(_)
            | Self::Admin(_)
            | Self::Identified(_)
            | Self::Withdraw(_)
            | Self::Offer { .. }
            | Self::Accept { .. }
            | Self::Reject { .. } => &[],
        }
    }

    /// For each amount that this operation names with no currency, the account whose currency it is.
    #[inline]
    pub fn denominating_accounts(&self) -> impl Iterator<Item = AccountId> {
        let administered = match self.inner() {
            Self::Admin(admin) => match **admin {
                Admin::SetOverdraft { account, .. } => Some(account),
                _ => admin.issue().map(|(account, ..)| account),
            },
            Self::Withdraw(withdrawal) => Some(withdrawal.account),
            _ => None,
        };
        self.transfers().iter().map(|transfer| transfer.from).chain(administered)
    }

    /// How many transfers it counts as against a credit or a rate: a link as those that it holds, and
    /// anything else as one. Long details [add to that](Details::cost).
    #[inline]
    pub fn cost(&self) -> u32 {
        self.transfers().len().max(1) as u32 + self.details().map_or(0, Details::cost)
    }

    /// The transfers that this operation names: its payments, or the one that it reserves for.
    #[inline]
    pub fn transfers(&self) -> &[Transfer] {
        match self.inner() {
            Self::Hold(hold) => std::slice::from_ref(&hold.transfer),
            Self::Offer { transfer, .. } => std::slice::from_ref(transfer),
            _ => self.payments(),
        }
    }
}

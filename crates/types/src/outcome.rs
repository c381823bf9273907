//! What becomes of a request: first inside execution, then as its client is told.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Denial, PaymentStage, Place};

/// What execution did with a request. Execution never reads history, so of a repeat it knows only
/// that it is one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Effect {
    /// The request used up its number.
    Recorded(Outcome),
    /// The number or the payment id was already used. Nothing changed.
    Duplicate,
    /// The number would pass the member's limit on clients and gaps, or the member has more expired
    /// holds than a block releases, or the gateway's search for the payment id is out of date. Nothing changed.
    OverBound,
    /// The batch's key is not in force, or not for such a batch. Nothing changed.
    KeyRevoked,
    /// The member is suspended. Nothing changed.
    Suspended,
    /// The client is retired, and the ledger no longer knows whether it used the number. Nothing
    /// changed.
    Retired,
    /// The batch names another timeline than that of its block. Nothing changed.
    OtherTimeline,
    /// The payment's creation time is too far from the block's date. Nothing changed.
    Mistimed,
    /// The batch lacks a valid signature, or the authority for what it asks. Nothing changed.
    Denied(Denial),
    /// A return or a notice is over bound, for one of those reasons or for want of evidence that is up to date. Nothing changed.
    /// Its payment's stage is for the gateway alone: hashes and the API show only [`OverBound`](Self::OverBound).
    HeldBack(PaymentStage),
}

/// The ledger's decision on a request. It uses up the request's number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Outcome {
    /// It took effect.
    Settled,
    /// It broke a rule and changed nothing else.
    Refused(Refusal),
}

/// What a gateway tells a client about one request. Made from final blocks alone.
///
/// The retryable answers speak of this attempt only. Another attempt may have settled, or may yet,
/// so the request must keep its number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    /// The decision and its place. A retry gets those of the first attempt.
    Final(Outcome, Place),
    /// The number was used for a different operation.
    Conflict,
    /// The number was used, or belongs to a retired client, and any outcome is past retention.
    TooOld,
    /// Only the history knows the number's outcome, and this replica lacks some. Retryable.
    HistoryMissing,
    /// See [`Effect::OverBound`]. Retryable.
    OverBound,
    /// See [`Effect::KeyRevoked`]. Retryable with another key.
    KeyRevoked,
    /// See [`Effect::Suspended`]. Retryable once the operator lifts the suspension.
    Suspended,
    /// The client is retired, and the whole history shows that it never used the number. So no
    /// attempt has been applied, and none ever will be.
    Retired,
    /// See [`Effect::Mistimed`]. Retryable under the same id, with the present time.
    Mistimed,
    /// See [`Effect::Denied`]. It says nothing of other attempts, so it never means unpaid.
    Denied(Denial),
    /// It answers an offer that is neither open nor has ended in the retained history. No block records that, so
    /// another attempt may yet end an offer that is made later. Retryable.
    NoOffer,
}

macro_rules! refusals {
    ($($variant:ident $code:literal $iso:expr, $text:literal;)*) => {
        /// The rule that a request broke.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
        pub enum Refusal {
            $(#[doc = $text] $variant,)*
        }

        impl Refusal {
            /// Every refusal, in the order of their discriminants.
            pub const ALL: &[Self] = &[$(Self::$variant),*];

            /// A stable name for programs.
            pub fn code(self) -> &'static str {
                match self { $(Self::$variant => $code),* }
            }

            /// The ISO 20022 status reason, where one fits.
            pub fn iso20022(self) -> Option<&'static str> {
                match self { $(Self::$variant => $iso),* }
            }

            /// A sentence for people.
            pub fn explanation(self) -> &'static str {
                match self { $(Self::$variant => $text),* }
            }
        }
    };
}

refusals! {
    ZeroAmount "zero_amount" Some("AM12"), "The amount is zero.";
    SameAccount "same_account" Some("AG01"), "The payer and the payee are one account.";
    InvalidLimit "invalid_limit" None, "A rate or the weight is out of range, or the member is the operator.";
    UnknownPayee "unknown_payee" Some("AC03"), "The receiving account does not exist, or is another member's and cannot take this payment. The directory shows whether that member has signed off, or takes only offers.";
    NotOwner "not_owner" Some("AG01"), "The paying account does not exist, or is another member's.";
    AccountClosed "account_closed" Some("AC04"), "An account is closed.";
    AccountFrozen "account_frozen" Some("AC06"), "An account is frozen, or blocked in this direction.";
    CurrencyMismatch "currency_mismatch" Some("AM03"), "The accounts hold different currencies.";
    InsufficientFunds "insufficient_funds" Some("AM04"), "The payer has too little available.";
    DebitCapExceeded "debit_cap_exceeded" Some("AM23"), "The member would pass its net debit cap. Of a close or a change to net: some member would, once its credit is paid out.";
    InvalidLink "invalid_link" None, "A link holds no transfers.";
    HoldExists "hold_exists" None, "The member already has an open hold of that id.";
    UnknownHold "unknown_hold" None, "The member has no such open hold: it may have expired.";
    HoldMismatch "hold_mismatch" None, "The accounts are not those of the hold.";
    ExceedsHold "exceeds_hold" Some("AM12"), "The amount is more than was held.";
    InvalidLifetime "invalid_lifetime" None, "The lifetime is zero or too long.";
    TooManyHolds "too_many_holds" None, "The member has too many open holds.";
    NotOperator "not_operator" Some("AG01"), "Only the operator may do this.";
    UnknownMember "unknown_member" None, "The member does not exist.";
    MemberExists "member_exists" None, "The member already exists.";
    UnknownKey "unknown_key" None, "The member has no such key in force.";
    KeyExists "key_exists" None, "The member has, or has had, a key of that id.";
    LastOperatorKey "last_operator_key" None, "The operator's last key cannot be revoked, nor an approver that orders need.";
    UnknownAccount "unknown_account" Some("AC01"), "The account does not exist.";
    AccountExists "account_exists" None, "The account id is taken, or is zero.";
    AccountNotEmpty "account_not_empty" None, "The account has a balance or a hold.";
    SupplyExceeded "supply_exceeded" Some("AM12"), "The currency's money and credit or a day's sum would overflow, or its money would go below zero.";
    OverdraftInUse "overdraft_in_use" None, "The account is already further below zero than that. Only the first rules refuse this.";
    InvalidName "invalid_name" None, "The member's name is too long.";
    LedgerFull "ledger_full" None, "The ledger has no room for more accounts, members or keys, or has the 100,000 positions that a day can be closed with. Each member has one for each currency.";
    RulesNotNewer "rules_not_newer" None, "Those rules, or newer ones, are already in force.";
    RulesUnsupported "rules_unsupported" None, "A replica is down, or cannot run those rules.";
    InvalidClients "invalid_clients" None, "The span of clients is empty, or would leave the member none.";
    AlreadyRetired "already_retired" None, "Those clients are retired, and all their ranges are freed.";
    FloorNotHigher "floor_not_higher" None, "The first retained height is already that high.";
    FloorTooHigh "floor_too_high" None, "That height is above the request's own block.";
    RosterOutdated "roster_outdated" None, "The roster in force is not the one that this one replaces.";
    InvalidRoster "invalid_roster" None, "A roster must keep the epoch and its voters, or begin the next epoch with 1, 3, 5 or 7 voters of distinct keys.";
    InvalidKey "invalid_key" None, "The public key is weak or is already the operator's, or the role does not suit the key, or an approver's registration is not signed by its key.";
    TooManyKeys "too_many_keys" None, "The member has 32 keys in force, or the id is in another thousand than that of the key which signed.";
    InvalidPolicy "invalid_policy" None, "The operator's keys could not meet that policy, or the batch is not signed.";
    InvalidOffer "invalid_offer" None, "An offer needs a payment id.";
    TooManyOffers "too_many_offers" None, "The member has made too many offers that are still open.";
    OfferExpired "offer_expired" Some("AB05"), "The offer has expired, and nothing was paid.";
    OfferCancelled "offer_cancelled" Some("AC06"), "An account of the offer was frozen, blocked or closed, or its payer was suspended, so it has ended unpaid.";
    OfferAccepted "offer_accepted" None, "The offer has already been accepted, and was paid.";
    OfferRejected "offer_rejected" None, "The offer has already been rejected.";
    UnknownOffer "unknown_offer" None, "That payer has made no such offer to the member.";
    OrderStopped "order_stopped" None, "An earlier command of the order was refused, or its number was already used.";
    VoterNotReady "voter_not_ready" None, "A replica that is to begin voting, or to change its key, is not caught up and in touch with that key.";
    NoReadyMajority "no_ready_majority" None, "Fewer than a majority of the next voters are caught up and in touch.";
    UnknownPayment "unknown_payment" Some("NOOR"), "The retained history has no payment of that payer and id between those accounts, or none that lets the sender give that notice.";
    ExceedsPayment "exceeds_payment" Some("AM09"), "Together with its earlier returns, this is more than the payment.";
    ReturnTooLate "return_too_late" Some("TM01"), "The payment is more than 90 days old.";
    TooManyReturns "too_many_returns" None, "The member has returned too many payments of the last 90 days.";
    WrongCurrency "wrong_currency" Some("AM03"), "The paying account does not hold the currency that the request states.";
    DayAlreadyClosed "day_already_closed" None, "A business day of that date, or of a later one, is already closed.";
    DayNotBegun "day_not_begun" None, "That date has not begun in any time zone.";
    CloseInProgress "close_in_progress" None, "An earlier request of this block closes a day, which ends only with the block. Send a new request.";
    NotLastClose "not_last_close" None, "That is not the date of the last business day that was closed.";
    AlreadySettled "already_settled" None, "A settlement of this position is already recorded for that day.";
    ExceedsPosition "exceeds_position" None, "The amount is more than the member's net position at the close, or in the other direction. Or this kind of settlement moves no balance: choose the net model, and name an account.";
    WrongSettlementModel "wrong_settlement_model" None, "The currency's settlement model is not net.";
    PositionsUnsettled "positions_unsettled" None, "Of a close: a position of the last one has no record, or a currency with settlements has no model. Of a change of model: the last close is not fully settled, or a member has a debt that the new model would not collect.";
    BicTaken "bic_taken" None, "Another member has that BIC.";
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Settled => f.write_str("settled"),
            Self::Refused(refusal) => write!(f, "refused:{}", refusal.code()),
        }
    }
}

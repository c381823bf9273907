//! All that a golden log must show. Each list is also an exhaustive `match`, so a new operation,
//! effect or refusal does not compile until it is listed under the rules that introduce it.

use std::{collections::BTreeSet, sync::Arc};

use kestrel_types::{
    Admin, Admin::*, Denial, Effect, Effect::*, Executed, Operation, Outcome::*, Refusal,
    Refusal::*, RulesVersion,
};

/// Defines a function that names a value's case, and the list of cases with their first rules.
macro_rules! cases {
    (
        $name:ident($type:ty), $list:ident;
        $($since:ident: [$($case:pat),* $(,)?])*
        $(; $other:pat => $then:expr)?
    ) => {
        const $list: &[(&str, RulesVersion)] =
            &[$($((stringify!($case), RulesVersion::$since),)*)*];

        fn $name(value: &$type) -> &'static str {
            match value { $($($case => stringify!($case),)*)* $($other => $then)? }
        }
    };
}

cases! {
    operation_case(Operation), OPERATIONS;
    V1: [
        Operation::Transfer(_), Operation::Linked(_), Operation::Hold(_), Operation::Confirm(_),
        Operation::Release(_),
    ]
    V2: [Operation::Identified(_) | Operation::Offer { .. } | Operation::Return(_), Operation::Withdraw(_), Operation::Accept { .. }, Operation::Reject { .. }, Operation::InCurrency(_)]
    V4: [Operation::Detailed(_) | Operation::Notify(_)]
    V5: [Operation::Until(_)];
    Operation::Admin(admin) => command_case(admin)
}

cases! {
    command_case(Admin), COMMANDS;
    V1: [
        AddMember { .. }, AddKey { .. }, RevokeKey { .. }, OpenAccount { .. }, SetFrozen { .. },
        CloseAccount { .. }, Issue { .. }, SetOverdraft { .. }, SetDebitCap { .. },
        SetLimits { .. }, RetireClients { .. }, ReleaseHolds { .. }, ActivateRules { .. },
    ]
    V2: [CloseDay { .. }, RecordSettlement { .. }, SetOfferLimit { .. }, IssueWithReference { .. }, SetBlocked { .. }, SetRoster { .. }, SetFloor { .. }, ConfirmDate { .. }, RegisterKey { .. }, SetPolicy { .. }]
    V4: [SetSettlementModel { .. }, SettleNet { .. }, SetBic { .. }, SetPresence { .. }]
    V5: [RegisterApprover { .. }]
}

cases! {
    effect_case(Effect), EFFECTS;
    V1: [Recorded(Settled), Duplicate, OverBound, KeyRevoked, Suspended, Retired]
    V2: [OtherTimeline, Mistimed, HeldBack(_), Denied(Denial::Forged), Denied(Denial::Expired), Denied(Denial::NotPermitted)];
    Recorded(Refused(refusal)) => refusal_case(refusal)
}

cases! {
    refusal_case(Refusal), REFUSALS;
    V1: [
        ZeroAmount, SameAccount, InvalidLimit, UnknownPayee, NotOwner, AccountClosed,
        AccountFrozen, CurrencyMismatch, InsufficientFunds, DebitCapExceeded, InvalidLink,
        HoldExists, UnknownHold, HoldMismatch, ExceedsHold, InvalidLifetime, TooManyHolds,
        NotOperator, UnknownMember, MemberExists, UnknownKey, KeyExists, LastOperatorKey,
        UnknownAccount, AccountExists, AccountNotEmpty, SupplyExceeded, OverdraftInUse,
        InvalidName, RulesNotNewer, RulesUnsupported, InvalidClients, AlreadyRetired,
    ]
    V2: [DayAlreadyClosed, DayNotBegun, CloseInProgress, NotLastClose, AlreadySettled, ExceedsPosition,
        InvalidOffer, TooManyOffers, OfferCancelled, FloorNotHigher, FloorTooHigh, RosterOutdated, InvalidRoster, InvalidKey, TooManyKeys, InvalidPolicy, OrderStopped, VoterNotReady, NoReadyMajority, UnknownPayment, ExceedsPayment, WrongCurrency]
    V4: [WrongSettlementModel, PositionsUnsettled, BicTaken];
    LedgerFull | TooManyReturns | ReturnTooLate | OfferExpired | OfferAccepted | OfferRejected | UnknownOffer =>
        "what needs more rows or time than a golden file can hold, or is told only by a gateway"
}

/// The case that a request shows: its operation if it settled, and otherwise its effect.
pub(crate) fn case(operation: &Operation, effect: &Effect) -> &'static str {
    if *effect == Recorded(Settled) { operation_case(operation) } else { effect_case(effect) }
}

/// The cases of the rules that `history` begins under, which it does not show.
pub(crate) fn missing(history: &[Arc<Executed>]) -> Vec<&'static str> {
    let mut shown = BTreeSet::new();
    for block in history {
        for ((_, request), effect) in block.body.requests().zip(&block.effects) {
            shown.extend([case(&request.operation, effect), effect_case(effect)]);
            // A deadline settles only inside an id.
            if request.operation.deadline().is_some() {
                shown.insert(case(request.operation.without_id(), effect));
            }
        }
    }
    // Only the first rules refuse this.
    shown.extend(
        (history[0].header.rules > RulesVersion::V1).then_some(refusal_case(&OverdraftInUse)),
    );
    let all = [OPERATIONS, COMMANDS, EFFECTS, REFUSALS].concat().into_iter();
    let due = all.filter(|(_, since)| *since <= history[0].header.rules);
    due.map(|(name, _)| name).filter(|name| !shown.contains(name)).collect()
}

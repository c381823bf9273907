//! Whatever is done to a ledger, it agrees with the naive model.

use std::collections::VecDeque;

use kestrel_ledger::{FinalState, OpenHold};
use kestrel_model::{Model, key};
use kestrel_types::{
    AccountId, ClientId, Credential, Denial, Effect, Height, HoldId, KeyId, MemberId, Outcome,
    Refusal, RulesVersion, Seq, Timestamp,
};
use proptest::prelude::*;

use crate::{LARGE, SMALL, extend, next_blocks, restore, start, start_under};

#[derive(Clone, Copy, Debug)]
enum Step {
    Execute(u64),
    Rollback(usize),
    Finalize(usize),
    Checkpoint,
    /// Carry on from the oldest checkpoint that is kept.
    Restore,
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        10 => (0..5u64).prop_map(Step::Execute),
        3 => (0..6usize).prop_map(Step::Rollback),
        5 => (0..4usize).prop_map(Step::Finalize),
        2 => Just(Step::Checkpoint),
        1 => Just(Step::Restore),
    ]
}

proptest! {
    #[test]
    fn any_history_agrees_with_the_model(seed: u64, steps in prop::collection::vec(step(), 1..120)) {
        let (mut traffic, mut ledger, model) = start(seed, SMALL, 1);
        // The model after the last final block, then after each speculative one.
        let mut models = VecDeque::from([model]);
        let mut checkpoints = VecDeque::new();
        for step in steps {
            let speculative = models.len() - 1;
            match step {
                Step::Execute(count) => for executed in extend(&mut traffic, &mut ledger, count) {
                    let mut model = models.back().unwrap().clone();
                    model.check(&executed);
                    models.push_back(model);
                },
                Step::Rollback(count) => {
                    models.truncate(models.len() - count.min(speculative));
                    ledger.rollback(models.back().unwrap().header.height);
                }
                Step::Finalize(count) => {
                    models.drain(..count.min(speculative));
                    ledger.finalize(models[0].header.height);
                }
                Step::Checkpoint => checkpoints.push_back((ledger.checkpoint(), models[0].clone())),
                Step::Restore => if let Some((checkpoint, model)) = checkpoints.pop_front() {
                    (ledger, models) = (restore(&checkpoint, 1), [model].into());
                },
            }
            assert_eq!(ledger.tip(), models.back().unwrap().header);
            assert_reads_agree(&ledger.final_state(), &models[0]);
        }
    }

    /// Rules 2 end in most of these histories, and the traffic activates newer rules in some.
    #[test]
    fn a_ledger_that_begins_under_older_rules_agrees_with_the_model(
        seed: u64,
        rules in 2..RulesVersion::NEWEST.0,
        upgraded_at in 0..80_u64,
    ) {
        let (mut traffic, mut ledger, mut model) = start_under(RulesVersion(rules), seed, SMALL, 1);
        traffic.upgraded_at = Height(upgraded_at);
        extend(&mut traffic, &mut ledger, 60).iter().for_each(|executed| model.check(executed));
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 6, max_shrink_iters: 0, ..Default::default() })]

    #[test]
    fn every_thread_count_agrees_with_the_model(seed: u64) {
        let (mut traffic, mut ledger, mut model) = start(seed, LARGE, 1);
        let blocks = next_blocks(&mut traffic, &ledger, 5);
        let expected = ledger.execute(&blocks);
        expected.iter().for_each(|executed| model.check(executed));
        for threads in [2, 3, 8] {
            let (_, mut ledger, _) = start(seed, LARGE, threads);
            assert!(ledger.execute(&blocks) == expected, "{threads} threads, all at once");
            ledger.rollback(Height(0));
            let singly = blocks.chunks(1).flat_map(|block| ledger.execute(block));
            assert!(singly.eq(expected.clone()), "{threads} threads, block by block");
        }
    }
}

/// Agreement would say little about a rule that the traffic never met.
#[test]
fn the_traffic_meets_every_rule() {
    let mut seen = hashbrown::HashSet::<Effect>::new();
    for seed in 0..60 {
        let (mut traffic, mut ledger, _) = start(seed, SMALL, 1);
        for executed in extend(&mut traffic, &mut ledger, 60) {
            seen.extend(&executed.effects);
        }
    }
    seen.extend(crate::epochs::effects_of_unready_rosters());
    // These need millions of rows, 90 days (see `returns`), the first rules or a mass expiry (see `offers`), or are only told by gateways.
    let refusals = Refusal::ALL.iter().filter(|it| {
        !matches!(
            it,
            Refusal::LedgerFull
                | Refusal::TooManyReturns
                | Refusal::ReturnTooLate
                | Refusal::OverdraftInUse
                | Refusal::OfferAccepted
                | Refusal::OfferRejected
                | Refusal::UnknownOffer
                | Refusal::OfferExpired
        )
    });
    let outcomes = refusals.map(|refusal| Outcome::Refused(*refusal)).chain([Outcome::Settled]);
    let unrecorded = [
        Effect::Duplicate,
        Effect::OverBound,
        Effect::KeyRevoked,
        Effect::Suspended,
        Effect::Retired,
        Effect::OtherTimeline,
        Effect::Denied(Denial::Forged),
        Effect::Denied(Denial::Expired),
        Effect::Denied(Denial::NotPermitted),
    ];
    for effect in outcomes.map(Effect::Recorded).chain(unrecorded) {
        assert!(seen.contains(&effect), "{effect:?} never happened");
    }
}

pub(crate) fn assert_reads_agree(state: &FinalState<'_>, model: &Model) {
    assert_eq!(*state.header(), model.header);
    assert_eq!(state.accounts(0).collect::<Vec<_>>(), model.accounts);
    for id in (0..20).map(AccountId) {
        assert_eq!(state.account(id), model.account(id));
    }
    for member in (0..7).map(MemberId) {
        let positions = state.member(member).map_or_else(Vec::new, |member| member.positions);
        let positions = positions.iter().map(|one| {
            (one.currency, i128::from(one.net_debit.0), i128::from(one.held.0), one.cap)
        });
        let expected = model.positions.iter().filter(|one| one.member == member).map(|one| {
            (one.currency, one.net_debit, model.held_for_others(member, one.currency), one.cap)
        });
        assert!(positions.eq(expected));
        crate::days::assert_listings_agree(state, model, member);
        assert_eq!(state.limits(member), model.limits(member));
        for client in (0..11).map(|number| ClientId { member, number }) {
            assert_eq!(state.is_retired(client), model.is_retired(client));
        }

        for id in (0..3).map(KeyId) {
            let key = key(member, id);
            let is_genuine =
                model.keys.contains(&(member, id, Credential::bearer(key.hash()), false));
            assert_eq!(state.authenticate(&key), is_genuine.then_some(key.identity));
        }
        for id in (0..8).map(HoldId) {
            let hold = model.holds.iter().find(|hold| (hold.member, hold.id) == (member, id));
            let hold = hold.filter(|hold| hold.expires > model.globals.elapsed.0);
            let expected = hold.map(
                |&kestrel_model::Hold { from, to, amount, expires, reference, .. }| OpenHold {
                    reference: Some(reference),
                    id,
                    from,
                    to,
                    amount,
                    expires: Timestamp(
                        model.header.time.0.saturating_add(expires - model.globals.elapsed.0),
                    ),
                },
            );
            assert_eq!(state.hold(member, id), expected);
        }
        for client in (0..3).map(|number| ClientId { member, number }) {
            let mut expected = model.ranges.clone();
            expected.retain(|range| range.0 == client);
            expected.sort();
            for count_max in [2, usize::MAX] {
                let used = state.used(client, count_max).into_iter().rev();
                let used = used.map(|range| (client, range.start().0, range.end().0));
                assert!(used.eq(expected.iter().copied().rev().take(count_max)));
            }
            for seq in expected.iter().flat_map(|range| [range.1, range.2.saturating_add(1)]) {
                let is_used = expected.iter().any(|range| (range.1..=range.2).contains(&seq));
                assert_eq!(state.is_used(client, Seq(seq)), is_used);
            }
        }
    }
}

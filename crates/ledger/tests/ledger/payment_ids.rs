//! Payment ids: the rule's edges, and agreement with the model while the table forgets.

use std::collections::BTreeSet;

use kestrel_model::block;
use kestrel_types::{
    Annex, Batch, ClientId,
    Effect::{self, Duplicate, Mistimed, OverBound},
    Height, HoldId, Identified, KeyId, MemberId, Operation, Outcome, PaymentId, Refusal, Request,
    RulesVersion, Seq, TimelineId, Timestamp,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{SMALL, restore, start_under};

const RECORDED: Effect = Effect::Recorded(Outcome::Refused(Refusal::UnknownHold));

fn identified(id: u8, created_s: u32, operation: Operation) -> Operation {
    Operation::Identified(Box::new(Identified { id: PaymentId([id; 16]), created_s, operation }))
}

fn date(seconds: u32) -> Timestamp {
    Timestamp(u64::from(seconds) * 1_000_000)
}

#[test]
fn an_id_is_recorded_only_if_the_table_and_the_gateway_cover_every_height() {
    let blocks = [
        (100, 1, 1, 115, 0, 0, RECORDED),
        (100, 1, 1, 0, 0, 1, Duplicate),
        (100, 1, 2, 116, 0, 2, Mistimed),
        (100, 1, 2, 54, 0, 3, Mistimed),
        (100, 1, 2, 55, 0, 0, RECORDED),
        // Each member has its own ids.
        (160, 2, 1, 0, 0, 0, RECORDED),
        // This one forgets the first block, and takes a number too.
        (161, 1, 3, 0, 7, 0, RECORDED),
        (161, 1, 4, 0, 7, 7, Duplicate),
        (161, 1, 1, 0, 0, 0, OverBound),
        // A gateway that lies cannot replay the dated payment.
        (161, 1, 1, 115, 0, 9, Mistimed),
        (161, 1, 4, 0, 0, 1, RECORDED),
    ];
    play(RulesVersion::V2, &blocks);
}

#[test]
fn under_rules_3_an_id_is_remembered_whatever_its_age_and_its_number() {
    let blocks = [
        (100, 1, 1, 0, 1, 0, RECORDED),
        (9_000_000, 1, 2, 0, 0, 0, RECORDED),
        (9_000_000, 1, 3, 0, 0, 0, RECORDED),
        (9_000_000, 1, 1, 0, 0, 3, Duplicate),
        (9_000_000, 1, 1, 0, 2, 4, Duplicate),
    ];
    play(RulesVersion::V3, &blocks);
}

/// A block of one request: the date, the member, the id, its creation time, the number, absent through, and the effect.
type Step = (u32, u64, u8, u32, u64, u64, Effect);

fn play(rules: RulesVersion, blocks: &[Step]) {
    let (_, mut ledger, mut model) = start_under(rules, 0, SMALL, 1);
    for (height, &(now, member, id, created_s, seq, absent, effect)) in (1..).zip(blocks) {
        let operation = identified(id, created_s, Operation::Release(HoldId(1)));
        let batch = Batch {
            client: ClientId { member: MemberId(member), number: 0 },
            key: KeyId(0),
            timeline: TimelineId::FIRST,
            requests: vec![Request { seq: Seq(seq), operation }],
            annex: Annex { absent_through: Height(absent), ..Annex::default() },
        };
        let executed = ledger.execute(&[block(Height(height), date(now), &[batch])]).remove(0);
        assert_eq!(executed.effects, [effect], "at {height}");
        model.check(&executed);
    }
}

#[test]
fn ids_agree_with_the_model_through_jumps_rollbacks_and_restores() {
    assert!(seeds_that_forget(RulesVersion::V2) > 30);
    assert_eq!(seeds_that_forget(RulesVersion::V3), 0);
}

#[test]
fn the_table_of_the_trial_rules_is_full_at_1024_rows() {
    let (_, mut ledger, mut model) = start_under(RulesVersion::TRIAL, 0, SMALL, 1);
    // Each block takes 128 rows, one of them for its marker.
    for height in 1..=20 {
        let request = |nth: u64| {
            let id = PaymentId::from_name(&format!("{height} {nth}"));
            Request { seq: Seq(0), operation: Operation::Release(HoldId(1)).with_id(id) }
        };
        let batch = Batch {
            client: ClientId { member: MemberId(1), number: 0 },
            key: KeyId(0),
            timeline: TimelineId::FIRST,
            requests: (1..128).map(request).collect(),
            annex: Annex { absent_through: Height(height - 1), ..Annex::default() },
        };
        model.check(&ledger.execute(&[block(Height(height), date(100), &[batch])])[0]);
        assert_eq!(model.globals.payment_ids.forgotten_through, Height(height.saturating_sub(8)));
    }
}

/// Compares the ledger with the model on 40 seeds, and counts those in which the table forgets an id.
fn seeds_that_forget(rules: RulesVersion) -> u32 {
    let (mut seen, mut forgetful) = (hashbrown::HashSet::new(), 0);
    let takes_id =
        if rules >= RulesVersion::V5 { Operation::may_have_id } else { Operation::takes_id };
    for seed in 0..40 {
        let (mut traffic, mut ledger, mut model) = start_under(rules, seed, SMALL, 1);
        let (mut random, mut now, mut dated) = (StdRng::seed_from_u64(seed), 100, BTreeSet::new());
        for _ in 0..60 {
            let height = ledger.tip().height.next();
            now += [0, 1, 10, 70][random.random_range(0..4)];
            let mut batches = traffic.block(height).open(ledger.tip().next_rules).batches;
            for Batch { requests, annex, .. } in &mut batches {
                annex.absent_through = Height(height.0.saturating_sub(random.random_range(1..6)));
                annex.repeats = [random.random_range(0..30)].into();
                for request in requests.iter_mut().filter(|it| takes_id(&it.operation)).skip(1) {
                    let created_s =
                        (now - 50 + random.random_range(0..70)) * random.random_range(0..2);
                    request.operation = identified(
                        random.random_range(0..40),
                        created_s,
                        request.operation.clone(),
                    );
                    request.seq.0 *= random.random_range(0..2);
                }
            }
            let executed = ledger.execute(&[block(height, date(now), &batches)]).remove(0);
            if random.random_bool(0.2) {
                model.clone().check(&executed);
                ledger.rollback(height.previous());
                continue;
            }
            model.check(&executed);
            for ((client, request), effect) in executed.body.requests().zip(&executed.effects) {
                let Some(it) = request.operation.identified() else { continue };
                seen.insert(*effect);
                if it.created_s != 0 && matches!(effect, Effect::Recorded(_)) {
                    assert!(dated.insert((client.member, it.id, it.created_s)));
                }
            }
            if random.random_bool(0.2) {
                ledger.finalize(height);
                ledger = restore(&ledger.checkpoint(), 1);
            }
        }
        forgetful += u32::from(model.globals.payment_ids.forgotten_through > Height(0));
    }
    for effect in
        [Effect::Recorded(Outcome::Settled), Duplicate, Mistimed, OverBound, Effect::Retired]
    {
        assert!(seen.contains(&effect), "{effect:?} never happened");
    }
    forgetful
}

//! A batch is recorded only in the timeline that it names.

use kestrel_ledger::Ledger;
use kestrel_types::*;

use crate::{SMALL, start};

const RECORDED: Effect = Effect::Recorded(Outcome::Refused(Refusal::UnknownHold));

fn batch(timeline: TimelineId) -> Batch {
    let requests = vec![Request { seq: Seq(1), operation: Operation::Release(HoldId(1)) }];
    Batch {
        client: ClientId { member: MemberId(1), number: 1 },
        key: KeyId(0),
        timeline,
        requests,
        annex: Default::default(),
    }
}

/// The next block, with one number in each of these timelines.
fn block(ledger: &Ledger, term: Term, timelines: [TimelineId; 3]) -> Block {
    let height = ledger.tip().height.next();
    let block = kestrel_model::block(height, Timestamp(0), &timelines.map(batch));
    Block { id: BlockId { term, height }, ..block }
}

#[test]
fn a_batch_of_an_earlier_or_a_later_timeline_leaves_its_number_unused() {
    let (_, mut ledger, mut model) = start(0, SMALL, 1);
    let timelines = [0, 2 * TIMELINE_TERMS, TIMELINE_TERMS].map(TimelineId);
    let executed = ledger.execute(&[block(&ledger, Term(TIMELINE_TERMS + 3), timelines)]).remove(0);
    assert_eq!(executed.effects, [Effect::OtherTimeline, Effect::OtherTimeline, RECORDED]);
    model.check(&executed);
}

#[test]
fn a_restored_cluster_records_no_batch_of_the_old_one() {
    let cluster = ClusterId::restored([9; 32]);
    let mut ledger = start(0, SMALL, 1).1.refound(cluster);
    let timelines = [TimelineId::FIRST, TimelineId::of(cluster, Term(1)), TimelineId::FIRST];
    let executed = ledger.execute(&[block(&ledger, Term(1), timelines)]).remove(0);
    assert_eq!(executed.effects, [Effect::OtherTimeline, RECORDED, Effect::OtherTimeline]);
}

#[test]
fn a_batch_of_rules_1_decodes_as_one_of_the_first_timeline() {
    let first = Batch { key: KeyId(u32::MAX), ..batch(TimelineId::FIRST) };
    let of_rules_1 = codec::encode(&(first.client, first.key, &first.requests));
    assert_eq!(codec::encode(&first), of_rules_1);
    for batch in [Batch { timeline: TimelineId(u64::MAX), ..first.clone() }, first] {
        assert_eq!(codec::decode::<Batch>(&codec::encode(&batch)).unwrap(), batch);
    }
}

/// Each block of random traffic is executed, undone, and replaced by its copy without one member's key.
#[test]
fn a_cut_settles_nothing_that_had_not_settled_and_keeps_each_refusal() {
    let mut refusals = 0;
    for seed in 0..20 {
        let (mut traffic, mut ledger, mut model) = start(seed, SMALL, 1);
        for nth in 0..150 {
            let parent = ledger.tip();
            let block = traffic.block(parent.height.next());
            let original = ledger.execute(std::slice::from_ref(&block)).remove(0);
            let sender = original.body.batches.first().map(|it| (it.sender(), Height(0)));
            let revoked = Vec::from_iter(sender.filter(|_| nth % 2 == 0));
            ledger.rollback(parent.height);
            let bytes = block.copy_without(
                (parent.cluster, parent.next_rules),
                &revoked,
                &original.effects,
                &mut Default::default(),
            );
            let id = BlockId { term: Term(TIMELINE_TERMS), ..block.id };
            let copy = ledger.execute(&[Block { id, bytes }]).remove(0);
            model.check(&copy);

            let batches = original.body.batches.iter();
            let batches = batches.flat_map(|it| it.requests.iter().map(move |one| (it, one)));
            let kept = batches.zip(&original.effects).filter(|((batch, _), _)| {
                batch.timeline == TimelineId::FIRST
                    && !revoked.iter().any(|(key, _)| batch.relies_on(&[*key]))
            });
            for (((_, request), before), after) in kept.zip(&copy.effects) {
                if request.operation.floor().is_some()
                    && *before == Effect::Recorded(Outcome::Settled)
                {
                    assert!(!matches!(after, Effect::Recorded(_)), "seed {seed}, block {nth}");
                } else if matches!(after, Effect::Recorded(_))
                    || revoked.is_empty() && matches!(before, Effect::Recorded(_))
                {
                    let is_unfunded =
                        *before == Effect::Recorded(Outcome::Settled) && !revoked.is_empty();
                    assert!(
                        before == after || is_unfunded,
                        "seed {seed}, block {nth}: {before:?}, {after:?}"
                    );
                    refusals += usize::from(*before != Effect::Recorded(Outcome::Settled));
                }
            }
        }
    }
    assert!(refusals > 1000);
}

#[test]
fn a_gateway_cannot_dictate_a_refusal() {
    let (_, mut ledger, mut model) = start(0, SMALL, 1);
    let mut forged = batch(TimelineId::FIRST);
    forged.annex.unsettled.insert(0, Some(Refusal::LedgerFull));
    assert_eq!(forged.rules_min(), RulesVersion::V3);
    let block = kestrel_model::block(ledger.tip().height.next(), Timestamp(0), &[forged]);
    let executed = ledger.execute(&[block]).remove(0);
    assert_eq!(executed.effects, [RECORDED]);
    model.check(&executed);
}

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

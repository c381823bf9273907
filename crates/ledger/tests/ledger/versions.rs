//! Activating new rules, and what a block's rules read of it.

use kestrel_ledger::Ledger;
use kestrel_model::attested_block;
use kestrel_types::*;

use crate::{SMALL, start, start_under};

const OLD: RulesVersion = RulesVersion::NEWEST;
const NEW: RulesVersion = RulesVersion::TRIAL;
const SETTLED: Effect = Effect::Recorded(Outcome::Settled);

fn batch(first_seq: u64, operations: &[Operation]) -> Batch {
    let numbered = operations.iter().cloned().zip(first_seq..);
    let requests = numbered.map(|(operation, seq)| Request { seq: Seq(seq), operation }).collect();
    Batch {
        client: ClientId { member: MemberId::OPERATOR, number: 0 },
        key: KeyId(0),
        timeline: TimelineId::FIRST,
        requests,
        annex: Default::default(),
    }
}

fn admin(admin: Admin) -> Operation {
    Operation::Admin(Box::new(admin))
}

fn activate(rules: RulesVersion) -> Operation {
    admin(Admin::ActivateRules { rules, without: [].into() })
}

fn pay_one() -> Operation {
    Operation::Transfer(Transfer::new(AccountId(100), AccountId(101), Amount(1)))
}

/// Block 2 of these activates `rules`. The trial rules refuse the payment that each ends with.
fn upgrade_to(rules: RulesVersion) -> (Ledger, Vec<Block>) {
    let (owner, currency) = (MemberId::OPERATOR, Currency::EUR);
    let open = |id| admin(Admin::OpenAccount { account: AccountId(id), owner, currency });
    let issue = admin(Admin::Issue { account: AccountId(100), amount: Amount(9) });
    let batches = [
        batch(0, &[open(100), open(101), issue, pay_one()]),
        batch(4, &[activate(rules), activate(rules), pay_one()]),
        batch(7, &[pay_one()]),
    ];
    let support = Support(vec![Some(RulesSet { newest: rules, has_trial: false }); 3]);
    let block = |(batch, height)| attested_block(Height(height), Timestamp(0), &support, &[batch]);
    (start(0, SMALL, 1).1, batches.into_iter().zip(1..).map(block).collect())
}

#[test]
fn new_rules_start_with_the_block_after_their_activation() {
    let (mut ledger, blocks) = upgrade_to(NEW);
    let executed = ledger.try_execute(&blocks, RulesSet::KNOWN).unwrap();
    let rules: Vec<_> = executed.iter().map(|it| (it.header.rules, it.header.next_rules)).collect();
    assert_eq!(rules, [(OLD, OLD), (OLD, NEW), (NEW, NEW)]);
    let refused = |refusal| Effect::Recorded(Outcome::Refused(refusal));
    assert_eq!(executed[1].effects, [SETTLED, refused(Refusal::RulesNotNewer), SETTLED]);
    assert_eq!(executed[2].effects, [refused(Refusal::ZeroAmount)]);

    ledger.rollback(Height(1));
    assert_eq!(ledger.tip().next_rules, OLD, "an activation is undone with its block");
}

#[test]
fn rules_2_end_once_every_voter_can_run_rules_4() {
    let set = |newest, has_trial| Some(RulesSet { newest: RulesVersion(newest), has_trial });
    let (previous, this) = (set(3, false), set(4, false));
    for (rules, support, activates, expected) in [
        (2, vec![this, this, this], None, 3),
        (2, vec![this, this, set(5, false)], None, 3),
        (2, vec![this, this, this], Some(3), 3),
        (2, vec![this, this, this], Some(4), 4),
        (2, vec![this, this, previous], None, 2),
        (2, vec![this, this, set(3, true)], None, 2),
        (2, vec![this, this, None], None, 2),
        (2, vec![], None, 2),
        (3, vec![this, this, this], None, 3),
    ] {
        let (mut ledger, support) =
            (start_under(RulesVersion(rules), 0, SMALL, 1).1, Support(support));
        let requests = Vec::from_iter(activates.map(|it| activate(RulesVersion(it))));
        let block = attested_block(Height(1), Timestamp(0), &support, &[batch(0, &requests)]);
        let executed = ledger.execute(&[block]).remove(0);
        let Header { rules: own, next_rules, .. } = executed.header;
        assert_eq!((own.0, next_rules.0), (rules, expected), "{support:?}");
        assert!(executed.effects.iter().all(|it| *it == SETTLED));
    }
}

#[test]
fn a_history_is_replayed_wherever_its_voters_ended_rules_2() {
    let support = Support(vec![Some(RulesSet::RELEASED); 3]);
    let block = |height| attested_block(Height(height), Timestamp(0), &support, &[]);
    let start = || start_under(RulesVersion::V2, 0, SMALL, 1).1;
    for (rolled_back_through, expected) in [(0, [3, 3, 3]), (2, [2, 2, 3]), (3, [2, 2, 2])] {
        let mut voter = start();
        voter.heed(&Header { height: Height(rolled_back_through), ..voter.tip() });
        let executed = voter.execute(&[1, 2, 3].map(block));
        assert_eq!(Vec::from_iter(executed.iter().map(|it| it.header.next_rules.0)), expected);
        let history =
            executed.into_iter().map(|executed| FinalBlock { executed, certificate: None });
        let history = Vec::from_iter(history);
        for run in 1..=3 {
            let mut auditor = start();
            history.chunks(run).for_each(|blocks| auditor.replay(blocks).unwrap().unwrap());
            assert_eq!(auditor.tip(), voter.tip());
        }
    }
}

#[test]
fn no_block_is_executed_under_rules_that_are_too_new() {
    let unknown = RulesVersion(OLD.0 + 1);
    let (old, new) = (RulesSet::RELEASED, RulesSet::KNOWN);
    for (rules, supported_rules) in [(NEW, old), (unknown, old), (unknown, new)] {
        let expected = Some(UpgradeNeeded { rules, height: Height(3) });
        let (mut ledger, blocks) = upgrade_to(rules);
        assert_eq!(ledger.try_execute(&blocks, supported_rules).err(), expected);
        assert_eq!(ledger.tip().height, Height(2));

        let (mut ledger, blocks) = upgrade_to(rules);
        assert_eq!(ledger.redo(&blocks, &[Digest::default(); 2], supported_rules).err(), expected);
        assert_eq!(ledger.tip().height, Height(2));
    }
}

#[test]
fn a_block_says_what_it_did_not_read() {
    let sound = codec::encode(&batch(0, &[pay_one(), pay_one()]));
    let mut unknown = codec::encode(&batch(2, &[Operation::Release(HoldId(1))]));
    let tag = unknown.len() - 2;
    unknown[tag] = 100;
    let ticket = |number| Ticket { replica: ReplicaId(0), incarnation: Incarnation(0), number };
    let parcels = [
        Parcel { ticket: ticket(0), bytes: [&sound[..], &unknown, &sound].concat().into() },
        Parcel { ticket: ticket(1), bytes: sound.clone().into() },
    ];
    let bytes = Block::pack(Timestamp(0), &[0; 32], &parcels);
    let block = Block { id: BlockId::default(), bytes };

    let open = |number, batches, first_request, is_cut_short| OpenParcel {
        ticket: ticket(number),
        batches,
        first_request,
        is_cut_short,
    };
    let body = block.open(OLD);
    assert_eq!(body.parcels, [open(0, 0..1, 0, true), open(1, 1..2, 2, false)]);
    assert_eq!(body.requests().count(), 4);
    assert_eq!(body.unread_bytes, unknown.len() + sound.len());

    let before_any_operation = block.open(RulesVersion(0));
    assert_eq!(before_any_operation.parcels, [open(0, 0..0, 0, true), open(1, 0..0, 0, true)]);

    let torn = Block { bytes: block.bytes.slice(..50), ..block };
    assert_eq!(torn.open(OLD), Body { unread_bytes: 50, ..Body::default() });
}

/// A cut may drop the activation that a later batch needs.
#[test]
fn a_copy_holds_what_its_rules_read_and_a_batch_of_newer_rules_hides_no_other() {
    let choose = Admin::SetSettlementModel { currency: Currency::EUR, model: SettlementModel::Net };
    let batches = [batch(0, &[pay_one()]), batch(1, &[admin(choose)]), batch(2, &[pay_one()])];
    let block = attested_block(Height(1), Timestamp(0), &Support::default(), &batches);
    let read_copy = |made_under, read_under| {
        let origin = (ClusterId::default(), made_under);
        let bytes = block.copy_without(origin, &[], &[], &mut Default::default());
        let body = Block { id: block.id, bytes }.open(read_under);
        Vec::from_iter(body.requests().map(|(_, request)| request.seq.0))
    };
    assert_eq!(read_copy(RulesVersion::V4, RulesVersion::V4), [0, 1, 2]);
    assert_eq!(read_copy(RulesVersion::V4, RulesVersion::V3), [0, 2]);
    assert_eq!(read_copy(RulesVersion::V3, RulesVersion::V4), [0]);
}

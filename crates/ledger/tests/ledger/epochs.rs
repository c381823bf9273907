//! Closing an epoch. The voters are 0 to 2 at first.

use kestrel_ledger::Ledger;
use kestrel_model::{Model, attested_block, closing_block, next_roster};
use kestrel_types::{Refusal::*, *};

use crate::{SMALL, start};

fn batch(first_seq: u64, commands: impl IntoIterator<Item = Admin>) -> Batch {
    let request =
        |(admin, seq)| Request { seq: Seq(seq), operation: Operation::Admin(Box::new(admin)) };
    Batch {
        client: ClientId { member: MemberId::OPERATOR, number: 0 },
        key: KeyId(0),
        timeline: TimelineId::FIRST,
        requests: commands.into_iter().zip(first_seq..).map(request).collect(),
        annex: Default::default(),
    }
}

fn proposal(height: u64, ready: &[u8], rosters: &[Roster]) -> Block {
    let commands = rosters.iter().cloned().map(|roster| Admin::SetRoster { roster });
    closing_block(Height(height), Timestamp(0), ready, &[batch(10 * height, commands)])
}

/// The result, on which the ledger and its model must agree.
fn execute(ledger: &mut Ledger, model: &mut Model, block: &Block) -> Executed {
    let expected = model.execute(block);
    assert_eq!(*ledger.execute(std::slice::from_ref(block))[0], expected);
    expected
}

fn effect(refusal: Option<Refusal>) -> Effect {
    Effect::Recorded(refusal.map_or(Outcome::Settled, Outcome::Refused))
}

/// Random traffic has no leader to attest who is ready.
pub(crate) fn effects_of_unready_rosters() -> Vec<Effect> {
    let (_, mut ledger, mut model) = start(0, SMALL, 1);
    let rosters = [0, 9].map(|id| next_roster(Epoch(1), Digest::default(), &[id]));
    execute(&mut ledger, &mut model, &proposal(1, &[], &rosters)).effects
}

#[test]
fn an_epoch_closes_only_onto_a_ready_majority_and_ready_newcomers() {
    for (epoch, voters, ready, refusal) in [
        (1, &[0, 1, 9][..], &[0, 1, 9][..], None),
        (1, &[0, 1, 9], &[0, 9], None),
        (1, &[9, 20, 31], &[9, 20, 31], None),
        (1, &[0, 1, 9], &[0, 1, 2], Some(VoterNotReady)),
        (1, &[0, 1, 9], &[2, 9], Some(NoReadyMajority)),
        (1, &[0, 1], &[0, 1], Some(InvalidRoster)),
        (1, &[0, 1, 2, 3, 4, 5, 6, 7, 8], &[0, 1, 2, 3, 4, 5, 6, 7, 8], Some(InvalidRoster)),
        (2, &[0, 1, 2], &[0, 1, 2], Some(InvalidRoster)),
        (0, &[0, 1, 2], &[0, 1, 2], Some(InvalidRoster)),
    ] {
        let (_, mut ledger, mut model) = start(0, SMALL, 1);
        let roster = next_roster(Epoch(epoch), Digest::default(), voters);
        let executed =
            execute(&mut ledger, &mut model, &proposal(1, ready, std::slice::from_ref(&roster)));
        assert_eq!(executed.effects, [effect(refusal)], "{voters:?} with {ready:?}");
        assert_eq!(executed.next_roster(), refusal.is_none().then_some(&roster));
    }
}

#[test]
fn a_closing_block_is_undone_like_any_other_and_its_roster_stands_until_the_next_block() {
    let (_, mut ledger, mut model) = start(0, SMALL, 1);
    let all = [0, 1, 2, 9, 31];
    ledger.execute(&[
        proposal(1, &all, &[next_roster(Epoch(1), Digest::default(), &[0])]),
        proposal(2, &all, &[]),
    ]);
    assert_eq!(ledger.tip().epoch, Epoch(1));
    ledger.rollback(Height(0));

    let roster = next_roster(Epoch(1), Digest::default(), &[2, 9, 31]);
    let [same, other] =
        [[2, 9, 31], [1, 9, 31]].map(|it| next_roster(Epoch(1), roster.hash(), &it));
    let closing = execute(&mut ledger, &mut model, &proposal(1, &all, &[roster, same.clone()]));
    assert_eq!(
        (closing.header.epoch, closing.effects),
        (Epoch(0), [None, Some(RosterOutdated)].map(effect).into())
    );
    let first = execute(&mut ledger, &mut model, &proposal(2, &all, &[other, same]));
    assert_eq!(
        (first.header.epoch, first.effects),
        (Epoch(1), [Some(InvalidRoster), None].map(effect).into())
    );

    let support = Support(vec![Some(RulesSet::KNOWN), Some(RulesSet::KNOWN), None]);
    let activations = [2, 31].map(|id| Admin::ActivateRules {
        rules: RulesVersion::TRIAL,
        without: [ReplicaId(id)].into(),
    });
    let block = attested_block(Height(3), Timestamp(0), &support, &[batch(30, activations)]);
    assert_eq!(
        execute(&mut ledger, &mut model, &block).effects,
        [Some(RulesUnsupported), None].map(effect)
    );
}

#[test]
fn a_restored_cluster_begins_in_the_first_epoch() {
    let (_, mut ledger, _) = start(0, SMALL, 1);
    ledger.execute(&[
        proposal(1, &[9], &[next_roster(Epoch(1), Digest::default(), &[9])]),
        proposal(2, &[], &[]),
    ]);
    ledger.finalize(Height(2));
    let mut ledger = ledger.refound(ClusterId::restored([1; 32]));
    assert_eq!(ledger.tip().epoch, Epoch::FIRST);
    ledger.execute(&[proposal(4, &[], &[])]);
    ledger.finalize(Height(4));
    let state = ledger.final_state();
    assert_eq!((state.header().epoch, state.globals().roster), (Epoch::FIRST, RosterId::default()));
    assert_eq!(*state.roster(), Roster::default());
}

/// Of the first epoch.
fn announcement(candidates: &[u8]) -> Roster {
    let mut roster = next_roster(Epoch::FIRST, Digest::default(), candidates);
    roster.replicas.values_mut().for_each(|it| it.role = ReplicaRole::Candidate);
    roster
}

#[test]
fn a_growth_promotes_only_candidates_that_enough_voters_have_stored() {
    const FIVE: &[u8] = &[0, 1, 2, 7, 8];
    for (candidates, voters, ready, is_one_block, refusal) in [
        (&[7, 8][..], FIVE, FIVE, false, None),
        (&[7, 8, 9], &[0, 1, 7, 8, 9], &[0, 1, 2, 7, 8, 9], false, None),
        (&[7, 8, 9], &[0, 1, 7, 8, 9], &[0, 1, 7, 8, 9], false, Some(VoterNotReady)),
        (&[7, 8], FIVE, &[0, 1, 7, 8], false, Some(VoterNotReady)),
        (&[7, 8], FIVE, FIVE, true, Some(VoterNotReady)),
        (&[7, 9], FIVE, FIVE, false, Some(InvalidRoster)),
        (&[], &[0, 7, 8], FIVE, true, None),
    ] {
        let (_, mut ledger, mut model) = start(0, SMALL, 1);
        let first = announcement(candidates);
        let rosters = [first.clone(), next_roster(Epoch(1), first.hash(), voters)];
        let mut effects = Vec::new();
        for (rosters, height) in rosters.chunks(1 + usize::from(is_one_block)).zip(1..) {
            let block = proposal(height, ready, rosters);
            effects.extend(execute(&mut ledger, &mut model, &block).effects);
        }
        assert_eq!(effects, [None, refusal].map(effect), "{voters:?} with {ready:?}");
    }
}

#[test]
fn a_closing_roster_lists_no_candidate() {
    let (_, mut ledger, mut model) = start(0, SMALL, 1);
    let mut roster = next_roster(Epoch(1), Digest::default(), &[0, 1, 2, 7]);
    roster.replicas[ReplicaId(7)].role = ReplicaRole::Candidate;
    let executed = execute(&mut ledger, &mut model, &proposal(1, &[0, 1, 2, 7], &[roster]));
    assert_eq!(executed.effects, [effect(Some(InvalidRoster))]);
}

#[test]
fn older_rules_read_no_candidate() {
    let block = proposal(1, &[], &[announcement(&[7])]);
    let read = [RulesVersion::V3, RulesVersion::V4].map(|it| block.open(it).batches.len());
    assert_eq!(read, [0, 1]);
}

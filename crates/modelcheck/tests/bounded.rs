//! The model checker's share of the test suite. Each bug is found within the very bounds in which
//! the protocol itself holds, so those bounds are wide enough to show something. The bugs of recovery
//! are edits to the replica, in `check/planted/model`, and each names its test here.
//! `examples/explore.rs` goes further.

use kestrel_modelcheck::{Fault::*, *};

const THREADS: usize = 4;

/// A minority may lose its disks, and nobody vouches.
fn bounds(replicas: u8, terms: u8, blocks: u8, faults: &[Fault], faults_max: u8) -> Bounds {
    let (victims, lost_max, faults) = (replicas / 2, replicas / 2, faults.into());
    let (vouching, early_votes, copying) = (false, false, false);
    Bounds {
        replicas,
        terms,
        blocks,
        faults,
        faults_max,
        victims,
        lost_max,
        vouching,
        early_votes,
        copying,
    }
}

/// With a bug planted, `ONLY_PROPERTY` shows that the bounds reach the harm that it names.
fn assert_holds(bounds: &Bounds) {
    let is_wanted = |it: &&str| std::env::var("ONLY_PROPERTY").map_or(true, |only| only == *it);
    let properties = Vec::from_iter(PROPERTIES.into_iter().filter(is_wanted));
    let verdict = Protocol { bounds: bounds.clone(), bug: None }.check(&properties, THREADS);
    assert!(verdict.violation.is_none(), "{verdict:#?}");
}

fn assert_breaks(bounds: &Bounds, bug: Bug, property: &'static str) {
    let verdict = Protocol { bounds: bounds.clone(), bug: Some(bug) }.check(&[property], THREADS);
    assert!(verdict.violation.is_some(), "{bug:?} is missed in {} states", verdict.states);
}

#[test]
fn figure_eight_forks_the_log_only_if_blocks_of_earlier_terms_are_signed() {
    let bounds = bounds(3, 4, 2, &[], 0);
    assert_holds(&bounds);
    assert_breaks(&bounds, Bug::SignOlderTerm, AGREEMENT);
}

#[test]
fn a_move_and_a_return_lose_no_block() {
    let bounds = bounds(3, 2, 2, &[Move], 2);
    assert_holds(&bounds);
}

#[test]
fn a_recovery_round_loses_no_block() {
    let bounds = bounds(3, 4, 2, &[Wipe], 1);
    assert_holds(&bounds);
}

#[test]
fn a_majority_of_empty_disks_does_not_start_again() {
    let bounds = Bounds { victims: 3, lost_max: 3, ..bounds(3, 3, 1, &[Wipe], 2) };
    assert_holds(&bounds);
}

#[test]
fn any_two_faults_leave_three_replicas_safe() {
    let faults = [Restart, Reboot, Wipe, Restore, Move];
    assert_holds(&Bounds { vouching: true, ..bounds(3, 2, 1, &faults, 2) });
}

#[test]
fn two_of_five_that_move_and_return_cannot_confirm_each_other() {
    let bounds = bounds(5, 1, 1, &[Move], 4);
    assert_holds(&bounds);
}

#[test]
fn a_move_is_not_forgotten_with_the_disk_of_a_peer_that_acknowledged_it() {
    let bounds = bounds(5, 1, 2, &[Move, Wipe], 3);
    assert_holds(&bounds);
}

#[test]
fn early_votes_elect_one_leader_that_holds_all_that_is_certified() {
    assert_holds(&Bounds { early_votes: true, ..bounds(3, 3, 2, &[], 0) });
}

/// A voter that lost its disk votes again in that term. Its barrier makes the first vote void, but
/// only if no log that holds the barrier can use that vote.
#[test]
fn an_early_vote_is_safe_only_for_the_very_log_that_it_names() {
    let bounds = Bounds { early_votes: true, ..bounds(3, 2, 2, &[Wipe, Restore, Move], 1) };
    assert_holds(&bounds);
    assert_breaks(&bounds, Bug::VoteForAnyLaterLog, ONE_LEADER);
}

/// A recovery round moves every replica one term past the highest that it finds. A vote that its giver
/// has forgotten must lie no further ahead, and only the pre-votes see to that.
#[test]
fn an_early_vote_is_safe_only_once_a_majority_has_reached_the_term_before() {
    let bounds = Bounds { early_votes: true, ..bounds(3, 3, 1, &[Wipe], 1) };
    assert_holds(&bounds);
    assert_breaks(&bounds, Bug::VoteWithoutPreVotes, AGREEMENT);
}

/// Without the votes, a candidate may replace a block that the leader of an earlier term makes final.
#[test]
fn a_candidate_copies_only_the_log_that_a_majority_has_voted_for_and_leads_only_with_all_of_it() {
    let bounds = Bounds { copying: true, ..bounds(3, 4, 2, &[], 0) };
    assert_holds(&bounds);
    assert_breaks(&bounds, Bug::CopyWithoutVotes, KEPT);
    assert_breaks(&bounds, Bug::CopyAnyLog, KEPT);
    assert_breaks(&bounds, Bug::WinBeforeCopying, AGREEMENT);
}

#[test]
fn votes_for_a_copied_log_are_safe_with_early_votes_and_a_lost_disk() {
    let faults = [Wipe, Move];
    assert_holds(&Bounds { copying: true, early_votes: true, ..bounds(3, 2, 2, &faults, 1) });
}

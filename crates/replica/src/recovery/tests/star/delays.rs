//! The hub's pieces and votes arrive late, or more than once.

use std::collections::VecDeque;

use super::*;

/// A fourth replica, whose log is better than that of [`BEST`].
const LATECOMER: ReplicaId = ReplicaId(3);

impl Star {
    fn hub_end(&self) -> BlockId {
        BlockId { term: self.hub().ordered_term, height: self.hub().ordered }
    }
}

fn involves(Envelope { route, .. }: &Envelope, id: ReplicaId) -> bool {
    [route.from.replica, route.to.replica].contains(&id)
}

fn term_of_election_vote(message: &Message) -> Option<Term> {
    match message {
        Message::Raft(RaftMessage { term, kind: RaftKind::ElectionVote(_) }) => Some(*term),
        _ => None,
    }
}

fn bytes_of_piece(envelope: &Envelope) -> Option<u32> {
    let Message::RecoveryRound(RecoveryRound::Tail { blocks, .. }) = &envelope.message else {
        return None;
    };
    Some(blocks.iter().map(|it| it.bytes.len() as u32).sum())
}

#[test]
fn votes_of_different_terms_do_not_add_up_to_a_copy() {
    let mut star = Star::new(1, 0);
    star.run(5, |from, message| {
        term_of_election_vote(message)
            .is_none_or(|term| from == HUB || (from == OTHER) == (term == Term(4)))
    });
    assert!(star.hub().term > Term(4), "it has stood twice");
    assert_eq!(star.hub_end(), block(1, 3));
}

#[test]
fn late_votes_for_one_log_do_not_let_the_hub_copy_another() {
    let mut star = Star::new(1, 0);
    let blocks = [block(1, 1), block(3, 2)].map(|id| Block { id, bytes: Default::default() });
    let hard_state = HardState { term: Term(3), voted_for: None };
    let disk = Recovered { hard_state, blocks: blocks.into(), ..disk(Current) };
    star.machines.push(Machine::one_of(5, LATECOMER.0, Incarnation(4), disk));
    star.machines[LATECOMER.index()].replica.handle(Clock::default(), Event::Vouch);

    // The latecomer takes the place of a voter whose vote is held up until the second copy is whole.
    let mut held = None;
    while star.now < 10 * SECOND {
        for envelope in star.step() {
            let from = envelope.route.from.replica;
            if involves(&envelope, if held.is_none() { LATECOMER } else { OTHER }) {
                continue;
            } else if from == OTHER && term_of_election_vote(&envelope.message).is_some() {
                held = Some(envelope);
            } else if from == LATECOMER && bytes_of_piece(&envelope).is_some() {
                star.deliver(envelope);
                star.deliver(held.unwrap());
                assert_eq!((star.hub().term, star.hub_end()), (Term(4), block(1, 3)));
                return;
            } else {
                star.deliver(envelope);
            }
        }
    }
    panic!("the second log was never fetched");
}

/// Whether the hub is elected for a log of 15 MiB within four times as long as the owner's link takes to
/// carry that. Pieces wait for each other there, and so do the marks that follow them, as on a real link.
/// Those that find it full are lost. With `repeats`, each piece is followed by all earlier ones again.
fn is_elected_over(megabits: u32, repeats: bool) -> bool {
    let time_for = |bytes: u32| SECOND * bytes / (megabits * 125_000);
    let (mut star, mut link) = (Star::new(15, 1 << 20), VecDeque::new());
    let (mut busy_until, mut earlier) = (Duration::ZERO, Vec::new());
    while star.now < 2 * SECOND + 4 * time_for(15 << 20) && star.hub().leader != Some(HUB) {
        for envelope in star.step() {
            let is_mark = matches!(envelope.message, Message::Mark(_));
            match bytes_of_piece(&envelope).or(is_mark.then_some(0)) {
                None => star.deliver(envelope),
                Some(_) if busy_until > star.now + time_for(48 << 20) => {}
                Some(bytes) => {
                    busy_until = busy_until.max(star.now) + time_for(bytes);
                    link.push_back((busy_until, envelope));
                }
            }
        }
        if let Some((_, piece)) = link.pop_front_if(|(due, _)| *due <= star.now) {
            star.deliver(piece.clone());
            if repeats && bytes_of_piece(&piece).is_some() {
                earlier.iter().rev().cloned().for_each(|it| star.deliver(it));
                earlier.push(piece);
            }
        }
    }
    star.hub().leader == Some(HUB)
}

#[test]
fn pieces_that_arrive_twice_are_taken_once() {
    assert!(is_elected_over(40, true));
}

#[test]
fn a_long_log_is_copied_over_a_thin_link() {
    assert_eq!(
        [10, 4].map(|megabits| is_elected_over(megabits, false)),
        [true; 2],
        "G2: repeated pieces choke the link"
    );
}

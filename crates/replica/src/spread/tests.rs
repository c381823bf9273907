//! A leader's compact appends and a follower's assembler, with the test as the network between them.

use std::time::Duration;

use bytes::Bytes;
use kestrel_types::*;

use super::{copies::Copies, *};
use crate::{context::Context, peers::Peers, uplink::Uplink, *};

const LEADER: Endpoint = Endpoint { replica: ReplicaId(0), incarnation: Incarnation(10) };
const FOLLOWER: Endpoint = Endpoint { replica: ReplicaId(1), incarnation: Incarnation(11) };
const TICKET: Ticket = Ticket { replica: ReplicaId(2), incarnation: Incarnation(12), number: 7 };
const SECOND: Duration = Duration::from_secs(1);

struct Pair {
    now: Duration,
    layouts: Layouts,
    assembler: Assembler,
    peers: Peers,
    /// The follower's.
    commands: Vec<Command>,
}

fn from_leader(message: Message) -> Envelope {
    Route {
        from: LEADER,
        to: FOLLOWER,
        timeline: Timeline::default().first_term,
        epoch: Default::default(),
    }
    .carry(message)
}

impl Pair {
    fn new() -> Self {
        let (tuning, voters) = (Tuning::default(), ReplicaSet::first(3));
        let me = (FOLLOWER, Timeline::default());
        let mut peers = Peers::new(me, voters, Generations::default(), RulesSet::KNOWN, &tuning);
        peers.screen(from_leader(Message::Welcome(Challenge(0))), &mut Vec::new());
        let (now, layouts, commands) = Default::default();
        Self { now, layouts, assembler: Assembler::new(3, &tuning), peers, commands }
    }

    fn with<T>(&mut self, act: impl FnOnce(&mut Assembler, &mut Context<'_>) -> T) -> T {
        let (tuning, Self { now, peers, commands, assembler, .. }) = (&Tuning::default(), self);
        let uplink = &mut Uplink::new(peers.voters(), tuning);
        act(assembler, &mut Context { now: *now, tuning, load: 0, peers, uplink, commands })
    }

    /// Cuts a block with all but the first two bytes of a forwarded message. Returns the whole append,
    /// and the compact one.
    fn cut(&mut self, height: u64, forwarded: &'static [u8]) -> (Envelope, Envelope) {
        let holders = Holders { replicas: [FOLLOWER.replica].into_iter().collect(), late_ms: 0 };
        let (term, bytes) = (Term(1), Bytes::from(forwarded));
        let (date_min, batches) = Default::default();
        let message = Forward { term, after: 0, first: TICKET, date_min, batches, bytes, holders };
        let source = Source::of(&message, Duration::ZERO).map(|source| (source, 2));
        let batch = Stretch { bytes: message.bytes.slice(2..), source };
        let parcel = Parcel { ticket: TICKET, bytes: batch.bytes.clone() };
        let unspread = Parcel { ticket: TICKET, bytes: "not spread".into() };
        let bytes = Block::pack(Timestamp(0), &[0; 32], &[parcel, unspread]);
        let mut layout = Layout::default();
        layout.add(Block::parcel_offsets(&bytes).next().unwrap(), [&batch].into_iter());

        let block = Block { id: BlockId { term, height: Height(height) }, bytes };
        self.layouts.insert(block.clone(), layout, self.now);
        let parent = BlockId { term, height: Height(height - 1) };
        let kind = RaftKind::Append { parent, blocks: vec![block], commit: Height(0) };
        let whole = RaftMessage { term, kind };
        let compact = self.layouts.compact(whole.clone(), FOLLOWER.replica, false, Duration::ZERO);
        assert!(matches!(compact, Message::Compact(_)));
        (from_leader(Message::Raft(whole)), from_leader(compact))
    }

    fn receive(&mut self, envelope: Envelope) {
        assert_eq!(self.with(|assembler, cx| assembler.intercept(envelope, cx)), None);
    }

    fn whole(&mut self) -> Vec<Envelope> {
        std::iter::from_fn(|| self.with(Assembler::pop)).collect()
    }

    /// Lets a second pass, and returns the leader's answers to what the follower then asks.
    fn wait(&mut self) -> Vec<(Piece, Bytes)> {
        self.now += SECOND;
        self.with(Assembler::ask);
        let answer = |command| match command {
            Command::Send(Envelope { message: Message::AskPieces(height, pieces), .. }) => {
                self.layouts.pieces(height, &pieces)
            }
            _ => Vec::new(),
        };
        self.commands.drain(..).flat_map(answer).collect()
    }
}

#[test]
fn appends_leave_whole_and_in_order_whenever_their_copies_come() {
    let mut pair = Pair::new();
    let [first, second, third] = [(1, b"..one"), (2, b"..two"), (3, b"..six")]
        .map(|(height, bytes)| pair.cut(height, bytes));
    pair.assembler.keep("..two".into(), pair.now);
    [first.1, second.1, third.0.clone()].into_iter().for_each(|it| pair.receive(it));
    assert_eq!(pair.whole(), []);
    pair.assembler.keep("..one".into(), pair.now);
    assert_eq!(pair.whole(), [first.0, second.0, third.0]);
    assert_eq!(pair.assembler.due(), None);
}

/// A restored gateway sends other bytes of the same length under the same ticket.
#[test]
fn a_copy_with_other_bytes_fills_no_gap_and_the_leader_supplies_the_piece() {
    let mut pair = Pair::new();
    let (whole, compact) = pair.cut(1, b"..pay Alice");
    pair.assembler.keep("..pay Oscar".into(), pair.now);
    pair.receive(compact);
    assert_eq!(pair.whole(), []);
    let pieces = pair.wait();
    pair.assembler.on_pieces(TICKET.replica, pieces.clone());
    assert_eq!(pair.whole(), [], "only the leader's word counts");
    pair.assembler.on_pieces(LEADER.replica, pieces);
    assert_eq!(pair.whole(), [whole]);
}

#[test]
fn a_follower_that_was_wrongly_suspected_asks_at_once_for_copies_that_nobody_sent_it() {
    let mut pair = Pair::new();
    let Message::Raft(whole) = pair.cut(1, b"..one").0.message else { unreachable!() };
    let not_a_holder = ReplicaId(2);
    pair.receive(from_leader(pair.layouts.compact(
        whole.clone(),
        FOLLOWER.replica,
        true,
        Duration::ZERO,
    )));
    assert!(pair.assembler.due() > Some(pair.now));
    pair.receive(from_leader(pair.layouts.compact(whole, not_a_holder, true, Duration::ZERO)));
    assert_eq!(pair.assembler.due(), Some(pair.now));
}

#[test]
fn a_follower_asks_at_once_for_copies_that_were_overdue_before_their_block_was_sent() {
    let mut pair = Pair::new();
    let Message::Raft(whole) = pair.cut(1, b"..one").0.message else { unreachable!() };
    let late = pair.layouts.compact(whole, FOLLOWER.replica, false, super::COPY_WAIT);
    pair.receive(from_leader(late));
    assert_eq!(pair.assembler.due(), Some(pair.now));
}

/// At 130 MB a second, the room for waiting appends lasts only as long as the usual wait for a copy.
#[test]
fn a_follower_asks_for_a_copy_while_it_has_room_for_the_appends_of_a_round_trip() {
    let mut pair = Pair::new();
    let (Envelope { message: Message::Raft(mut large), .. }, compact) = pair.cut(1, b"..one")
    else {
        unreachable!()
    };
    let RaftKind::Append { blocks, .. } = &mut large.kind else { unreachable!() };
    blocks[0].bytes = vec![0; 5 << 20].into();
    pair.receive(compact);
    let is_due = [(); 2].map(|()| {
        pair.receive(from_leader(Message::Raft(large.clone())));
        pair.with(|assembler, cx| assembler.review(cx));
        pair.assembler.due() == Some(pair.now)
    });
    assert_eq!(is_due, [false, true]);
}

/// A restored leader has cut another block under the same term and height.
#[test]
fn a_leader_supplies_no_piece_from_another_block_at_that_height() {
    let mut pair = Pair::new();
    let (_, compact) = pair.cut(1, b"..pay Alice");
    pair.receive(compact);
    pair.cut(1, b"..pay Oscar");
    assert_eq!(pair.wait(), []);
}

#[test]
fn an_append_whose_pieces_never_come_is_given_up_and_holds_up_no_other() {
    let mut pair = Pair::new();
    let ((_, compact), (next, _)) = (pair.cut(1, b"..one"), pair.cut(2, b"..two"));
    [compact, next.clone()].into_iter().for_each(|it| pair.receive(it));
    assert_eq!([(); 4].map(|()| pair.wait().len()), [1, 1, 1, 0]);
    assert_eq!(pair.whole(), [next]);
}

#[test]
fn an_append_whose_gaps_do_not_fit_is_dropped() {
    let spoilers: [fn(&mut Gap); 3] =
        [|gap| gap.at = u32::MAX, |gap| gap.height = Height(9), |gap| gap.piece.size = u32::MAX];
    for spoil in spoilers {
        let mut pair = Pair::new();
        let (_, mut envelope) = pair.cut(1, b"..one");
        let Message::Compact(compact) = &mut envelope.message else { unreachable!() };
        spoil(&mut compact.gaps[0]);
        pair.assembler.keep("..one".into(), pair.now);
        pair.receive(envelope);
        assert_eq!((pair.whole(), pair.assembler.due()), (Vec::new(), None));
    }
}

#[test]
fn used_copies_never_push_out_those_that_wait_for_a_block_and_both_are_bounded() {
    let copy = |nth: u8| Bytes::from(vec![nth; 1000]);
    let piece = |nth| Piece { copy: name(&copy(nth)), start: 0, size: 1000 };
    let held =
        |copies: &Copies| Vec::from_iter((0..20).filter(|nth| copies.get(&piece(*nth)).is_some()));
    let mut copies = Copies::new(4000, 3000);
    for (nth, now) in (0..20).map(|nth| (nth, Duration::from_millis(nth.into()))) {
        copies.keep(copy(nth), now);
        if nth >= 5 {
            copies.on_used(&piece(nth), now);
        }
    }
    assert_eq!(held(&copies), [3, 4, 18, 19]);
    copies.trim(10 * SECOND);
    assert_eq!(held(&copies), [3, 4]);
    copies.trim(100 * SECOND);
    assert_eq!(held(&copies), [0; 0]);
}

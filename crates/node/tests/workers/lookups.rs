//! Lookups that share their reads answer as a plain walk through every block does.

use std::{collections::BTreeSet, sync::Arc};

use kestrel_ledger::{Ledger, Options};
use kestrel_model::{Shape, Traffic};
use kestrel_store::{
    History, HistoryOptions, SimDisk,
    history::{About, Found, Lookups, Movement, Question, Unavailable},
};
use kestrel_types::*;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

const SHAPE: Shape = Shape { accounts: 14, batches_max: 24, others_share: 0.4 };
const BLOCKS: u64 = 200;

#[derive(Debug, PartialEq)]
enum Finding {
    Attempt(Place, Outcome, Operation),
    Mention,
    End(OfferEnd, Place),
    Details(Option<Details>),
    Original(Original),
    Rules(RulesVersion),
}

impl From<Found<'_>> for Finding {
    fn from(found: Found<'_>) -> Self {
        match found {
            Found::Attempt(it) => Self::Attempt(it.place, it.outcome, it.operation.clone()),
            Found::Mention => Self::Mention,
            Found::End(end, place) => Self::End(end, place),
            Found::Details(details) => Self::Details(details.cloned()),
            Found::Original(original) => Self::Original(original),
            Found::Rules(rules) => Self::Rules(rules),
        }
    }
}

struct Row<'a> {
    place: Place,
    client: ClientId,
    request: &'a Request,
    outcome: Outcome,
}

fn recorded(block: &Executed) -> impl Iterator<Item = Row<'_>> {
    let all = (0..).zip(block.body.requests()).zip(&block.effects);
    all.filter_map(|((index, (client, request)), effect)| {
        let Effect::Recorded(outcome) = *effect else { return None };
        Some(Row { place: Place { height: block.header.height, index }, client, request, outcome })
    })
}

fn moved<'a>(block: &'a Executed, row: &Row<'a>) -> Vec<Movement<&'a str>> {
    let all = Movement::at(block, row.place.index, &row.request.operation);
    all.filter(|_| row.outcome == Outcome::Settled).collect()
}

/// What one whole block says.
fn plainly(block: &Executed, question: Question) -> Option<Finding> {
    let attempt =
        |it: Row<'_>| Finding::Attempt(it.place, it.outcome, it.request.operation.clone());
    let (header, date) = (&block.header, block.header.time);
    let (payer, id, about) = match question {
        Question::Rules(at) => {
            return (at == header.height).then_some(Finding::Rules(header.rules));
        }
        Question::Number(client, seq) => {
            let is_it = |it: &Row<'_>| it.client == client && it.request.number() == Some(seq);
            return recorded(block).find(is_it).map(attempt);
        }
        Question::Payment { payer, id, about, .. } => (payer, id, about),
    };
    let owner = |account| block.openings.iter().find(|it| it.account == account).map(|it| it.owner);
    let mut uses = recorded(block)
        .filter(|it| it.client.member == payer && it.request.operation.payment_id() == Some(id));
    let mut events =
        block.events.iter().filter(|it| it.payer == payer && it.kind.payment_id() == Some(id));
    match about {
        About::FirstUse => uses.next().map(attempt),
        About::AnyUse => uses.next().map(attempt).or_else(|| {
            let names_it = |it: Row<'_>| {
                it.outcome == Outcome::Settled
                    && it.request.operation.earlier_payment() == Some((payer, id))
            };
            (events.next().is_some() || recorded(block).any(names_it)).then_some(Finding::Mention)
        }),
        About::Issue => uses
            .find(|it| it.request.operation.is_issue() || header.rules < RulesVersion::V3)
            .map(attempt),
        About::End(payee) => events.filter(|it| it.payee == payee).find_map(|it| match it.kind {
            EventKind::OfferEnded(_, end) => {
                Some(Finding::End(end, Place { height: header.height, index: it.index }))
            }
            _ => None,
        }),
        About::Details(accepted_at) => {
            let index = events.find(|it| matches!(it.kind, EventKind::Offered { .. }))?.index;
            let offer = uses.find(|it| it.place.index == index && header.height <= accepted_at)?;
            Some(Finding::Details(offer.request.operation.details().cloned()))
        }
        About::Subject(payee) => {
            let amount = events.find(|it| it.payee == payee).map(|it| it.amount).or_else(|| {
                let mut legs = moved(block, &uses.next()?).into_iter();
                legs.find(|it| it.from.is_some() && owner(it.to) == Some(payee)).map(|it| it.amount)
            });
            amount.map(|amount| Finding::Original(Original { amount, date }))
        }
        About::Original { payee, from, to } => {
            let legs = recorded(block).flat_map(|it| moved(block, &it)).filter(|it| {
                (it.payment_id, it.from, it.to, it.returns) == (Some(id), Some(from), to, None)
                    && (owner(from), owner(to)) == (Some(payer), Some(payee))
            });
            let amount = Amount(legs.map(|it| it.amount.0).reduce(u64::saturating_add)?);
            Some(Finding::Original(Original { amount, date }))
        }
    }
}

/// Questions about what a block holds, of which many have no answer.
fn questions_about(block: &Executed, members: &[MemberId], rng: &mut ChaCha8Rng) -> Vec<Question> {
    let mut questions = vec![Question::Rules(block.header.height)];
    let mut ask = |payer, id, route: Option<(AccountId, AccountId)>, rng: &mut ChaCha8Rng| {
        let payee = *members.choose(rng).unwrap();
        let accepted_at = Height(block.header.height.0 - rng.random_range(0..2));
        let about = [About::FirstUse, About::AnyUse, About::Issue, About::Details(accepted_at)];
        let about = about.into_iter().chain([About::End(payee), About::Subject(payee)]);
        let about = about.chain(route.map(|(from, to)| About::Original { payee, from, to }));
        questions.extend(about.map(|about| Question::payment(payer, id, about)));
    };
    for event in &block.events {
        let route = Some((event.from, event.to));
        event.kind.payment_id().into_iter().for_each(|id| ask(event.payer, id, route, rng));
    }
    let mut named = Vec::new();
    for (client, Request { seq, operation }) in block.body.requests() {
        let route = operation.transfers().choose(rng).map(|it| (it.from, it.to));
        operation.payment_id().into_iter().for_each(|id| ask(client.member, id, route, rng));
        named.extend(Question::earlier_payment(client.member, operation));
        named.extend(rng.random_ratio(1, 4).then_some(Question::Number(client, *seq)));
    }
    [questions, named].concat()
}

/// The same requests, and among them enough with details for the block to get a directory.
fn weighed_down(block: Block, rules: RulesVersion, rng: &mut ChaCha8Rng) -> Block {
    let Body { time, elapsed_us, salt, support, mut batches, .. } = block.open(rules);
    let transfer = Operation::Transfer(Transfer::new(AccountId(1), AccountId(2), Amount(1)));
    for _ in 0..4 {
        let details = Details::new(vec![b'x'; rng.random_range(1900..=DETAILS_BYTES_MAX)]).unwrap();
        let request = Request { seq: Seq(1), operation: transfer.clone().with_details(details) };
        let client = ClientId { member: MemberId(999), number: 0 };
        let (key, timeline, annex) = Default::default();
        let heavy = Batch { client, key, timeline, requests: vec![request; 10], annex };
        batches.insert(rng.random_range(0..=batches.len()), heavy);
    }
    let ticket = Ticket { replica: ReplicaId(0), incarnation: Incarnation(0), number: 0 };
    let parcel =
        |some: &[Batch]| Parcel { ticket, bytes: some.iter().flat_map(codec::encode).collect() };
    let parcels = Vec::from_iter(batches.chunks(3).map(parcel));
    Block {
        bytes: Block::pack_with(BlockTime { time, elapsed_us }, &salt, &support, &parcels),
        ..block
    }
}

/// Returns a word for the kind of answer.
fn check(
    (blocks, missing): (&[Arc<Executed>], &BTreeSet<Height>),
    oldest: Height,
    question: Question,
    answer: Result<Option<Finding>, Unavailable>,
) -> String {
    let retained = blocks.iter().filter(|it| it.header.height >= oldest);
    let findings = retained.filter_map(|it| Some((it.header.height, plainly(it, question)?)));
    let (lacked, held): (Vec<_>, Vec<_>) = findings.partition(|it| missing.contains(&it.0));
    let held = Vec::from_iter(held.into_iter().map(|(_, finding)| finding));
    let about = if let Question::Payment { about, .. } = question { Some(about) } else { None };
    let is_right = match (&answer, about) {
        // This traffic has gateways that lie, so an id may have several payments.
        (Ok(Some(found)), Some(About::End(_) | About::Original { .. })) => held.contains(found),
        (Ok(Some(found)), _) => held.first() == Some(found),
        (Ok(None), None) => held.is_empty() && lacked.is_empty() && oldest == Height(1),
        (Ok(None), Some(_)) => held.is_empty() && lacked.is_empty(),
        (Err(Unavailable::Missing(_)), _) => held.is_empty() && !missing.is_empty(),
        (Err(Unavailable::Expired { .. }), _) => {
            held.is_empty() && lacked.is_empty() && oldest > Height(1)
        }
        (Err(Unavailable::Unreadable(_)), _) => false,
    };
    assert!(
        is_right,
        "{question:?} got {answer:?} from {oldest}: {held:?}, and lacking {lacked:?}"
    );
    let word = |text: String| text.split(['(', ' ']).next().unwrap().to_owned();
    match answer {
        Ok(Some(found)) => word(format!("{found:?}")),
        Ok(None) => "None".into(),
        Err(why) => word(format!("{why:?}")),
    }
}

/// Segments are sealed and merged, the index of ids is rewritten and the floor rises, all between the turns.
#[test]
fn lookups_agree_with_a_walk_through_the_blocks_while_the_history_changes() {
    let (mut kinds, mut heavy) = (BTreeSet::new(), 0);
    for seed in 0..12 {
        let (mut traffic, rng) = (Traffic::new(seed, SHAPE), &mut ChaCha8Rng::seed_from_u64(seed));
        let genesis = traffic.genesis();
        let members = Vec::from_iter(genesis.members.iter().map(|it| it.id));
        let mut ledger = Ledger::genesis(genesis, Options::default()).unwrap();
        let options = HistoryOptions {
            segment_blocks_max: rng.random_range(2..40),
            skip_fanout: rng.random_range(2..4),
            id_slice_entries: [16, 1 << 20][rng.random_range(0..2)],
            ..HistoryOptions::default()
        };
        let mut history = History::open(SimDisk::new(), options).unwrap();
        let (mut blocks, mut missing, mut questions) = (Vec::new(), BTreeSet::new(), Vec::new());
        for height in (1..=BLOCKS).map(Height) {
            let mut block = traffic.block(height);
            let rules = blocks.last().map(|it: &Arc<Executed>| it.header.next_rules);
            if let Some(rules) = rules.filter(|it| it.has_details() && rng.random_ratio(2, 3)) {
                block = weighed_down(block, rules, rng);
                heavy += 1;
            }
            let executed = ledger.execute(&[block]).remove(0);
            questions.extend(questions_about(&executed, &members, rng));
            blocks.push(executed.clone());
            if seed % 2 == 1 && height.0 < BLOCKS && rng.random_ratio(1, 30) {
                missing.insert(height);
            } else {
                history.append(&FinalBlock { executed, certificate: None }).unwrap();
            }
        }
        questions.shuffle(rng);
        questions.truncate(3000);

        let (reader, mut lookups, mut open) = (history.reader(), Lookups::default(), Vec::new());
        let (mut asked, mut answered) = (0, BTreeSet::new());
        while answered.len() < questions.len() {
            let (finder, count) = (&mut reader.finder(), rng.random_range(0..100));
            let more =
                Vec::from_iter(questions.iter().copied().enumerate().skip(asked).take(count));
            asked += more.len();
            open.extend(lookups.ask(finder, &more));
            open.retain(|id| lookups.is_open(*id));
            let chosen = Vec::from_iter(open.iter().copied().filter(|_| rng.random_ratio(1, 3)));
            lookups.serve(
                finder,
                &chosen,
                rng.random_range(1..200_000),
                &mut |nth, asked, found| {
                    assert!(*asked == questions[nth] && answered.insert(nth));
                    let found = found.map(|it| it.map(Finding::from));
                    kinds.insert(check((&blocks, &missing), reader.oldest(), *asked, found));
                    None
                },
            );
            for _ in 0..rng.random_range(0..10) {
                history.seal_slice().unwrap();
                history.tend_ids();
            }
            if seed % 4 >= 2 && rng.random_ratio(1, 4) {
                history.raise_floor(Height((reader.oldest().0 + 3).min(BLOCKS / 2)));
                history.trim(Height(BLOCKS)).unwrap();
            }
        }
        assert_eq!(lookups.count(), 0);
    }
    assert!(heavy > 300, "{heavy}");
    let all = "Attempt Details End Expired Mention Missing None Original Rules";
    assert_eq!(Vec::from_iter(kinds).join(" "), all);
}

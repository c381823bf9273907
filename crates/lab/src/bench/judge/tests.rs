//! A right run has nothing wrong, and each way to spoil its log, its answers, its events or its balances is caught.

use kestrel_types::{
    AccountId, Amount, Balance, ClientId, Effect, Height, OfferEnd, Operation, Outcome, Refusal,
    Request, Seq,
};

use super::*;
use crate::{
    bench::{replay::Replay, told::Verdict, trace::Trace},
    model::Opening,
};

const PAYER: MemberId = MemberId(1);
const PAYEE: MemberId = MemberId(2);
const SETTLED: Effect = Effect::Recorded(Outcome::Settled);
const SHORT: Outcome = Outcome::Refused(Refusal::InsufficientFunds);
const EXPIRED: Outcome = Outcome::Refused(Refusal::OfferExpired);
const REJECTED: Outcome = Outcome::Refused(Refusal::OfferRejected);

type Entry = (ClientId, Request, Effect);

/// All that a run gives the audit. Account 10 of the payer starts with 100, and account 20 of the payee with nothing.
struct Run {
    traffic: Arc<dyn Traffic>,
    /// From height 1. Each block comes 10 ms after the last.
    blocks: Vec<Vec<Entry>>,
    told: Vec<Told>,
    balances: [(u64, i64); 2],
}

#[derive(Debug, PartialEq)]
struct Found {
    is_wrong: bool,
    unanswered: u64,
    missing_events: u64,
}

const NOTHING: Found = Found { is_wrong: false, unanswered: 0, missing_events: 0 };

fn at(height: u64, index: u32) -> Place {
    Place { height: Height(height), index }
}

fn told(member: MemberId, row: RowId, step: Step, verdict: Verdict) -> Told {
    Told { member, row, step, verdict: verdict.into(), at_us: 5, is_intact: true }
}

fn entry(traffic: &dyn Traffic, id: RowId, seq: u64, effect: Effect) -> Entry {
    let row = traffic.row(id);
    (row.client, row.request(Seq(seq)), effect)
}

fn parts(traffic: &Arc<dyn Traffic>) -> (Replay, Judge, Wrongs) {
    let books = [(10, 1, 100), (20, 2, 0)].map(Opening::from).into_iter().collect();
    let members =
        Members { sites: 1, senders: vec![Sender::Clients], real: HashSet::default(), heavy: None };
    (
        Replay::new(traffic.clone(), books),
        Judge::new(traffic.clone(), members, None),
        Wrongs::default(),
    )
}

impl Run {
    /// Number 1 is sent twice for 60 and once for 5, and number 2 for 60.
    fn of_transfers() -> Self {
        let rows = "0,1,1,1,10,20,60\n0,1,1,1,10,20,60\n0,1,1,1,10,20,5\n0,1,1,2,10,20,60";
        let text = format!("at_us,member,client,seq,from,to,amount\n{rows}");
        let traffic: Arc<dyn Traffic> = Arc::new(Trace::parse(text.as_bytes(), 8).unwrap());
        let log = [(0, 1, SETTLED), (2, 1, Effect::Duplicate), (3, 2, Effect::Recorded(SHORT))];
        let first = Verdict::Decided(Outcome::Settled, at(1, 0));
        let verdicts = [first, first, Verdict::Conflict, Verdict::Decided(SHORT, at(1, 2))];
        Self {
            blocks: vec![log.map(|(id, seq, effect)| entry(&*traffic, id, seq, effect)).into()],
            told: (0..).zip(verdicts).map(|(row, it)| told(PAYER, row, Step::Answer, it)).collect(),
            balances: [(10, 40), (20, 60)],
            traffic,
        }
    }

    /// Offers that are accepted, rejected, accepted too late, and refused. The last row conflicts with the first.
    fn of_offers() -> Self {
        let rows = ["60,1,900,0,1", "20,2,900,0,2", "15,3,15,0,1", "10,4,900,0,1", "60,1,901,0,1"];
        let header =
            "at_us,member,client,seq,from,to,amount,id,lifetime_ms,details,react,react_ms\n";
        let text =
            rows.iter().fold(header.to_owned(), |text, row| text + "0,1,0,0,10,20," + row + ",0\n");
        let traffic: Arc<dyn Traffic> = Arc::new(Trace::parse(text.as_bytes(), 0).unwrap());
        let reaction = |id, effect| {
            let operation =
                traffic.reaction(id).unwrap().operation(PAYER, traffic.row(id).offer.unwrap().id);
            (ClientId { member: PAYEE, number: 0 }, Request { seq: Seq(0), operation }, effect)
        };
        let effects = [SETTLED, SETTLED, SETTLED, Effect::Recorded(SHORT), Effect::Duplicate];
        let blocks = vec![
            (0..).zip(effects).map(|(id, effect)| entry(&*traffic, id, 0, effect)).collect(),
            vec![reaction(0, SETTLED), reaction(1, SETTLED)],
            vec![reaction(2, Effect::Duplicate)],
        ];
        let made = |row| Verdict::Decided(Outcome::Settled, at(1, row));
        let answers =
            [made(0), made(1), made(2), Verdict::Decided(SHORT, at(1, 3)), Verdict::Conflict];
        let mut all =
            Vec::from_iter((0..).zip(answers).map(|(row, it)| told(PAYER, row, Step::Answer, it)));
        all.extend((0..3).map(|row| told(PAYEE, row, Step::Notice, made(row))));
        let settled = Outcome::Settled;
        let ends = [
            (settled, settled, at(2, 0)),
            (settled, REJECTED, at(2, 1)),
            (EXPIRED, EXPIRED, at(3, 1)),
        ];
        for (row, (answer, end, place)) in (0..).zip(ends) {
            all.push(told(PAYEE, row, Step::Reaction, Verdict::Decided(answer, place)));
            all.push(told(PAYER, row, Step::PayersEnd, Verdict::Decided(end, place)));
            all.push(told(PAYEE, row, Step::PayeesEnd, Verdict::Decided(end, place)));
        }
        Self { traffic, blocks, told: all, balances: [(10, 40), (20, 60)] }
    }

    fn find(&self, row: RowId, step: Step) -> usize {
        self.told.iter().position(|it| (it.row, it.step) == (row, step)).unwrap()
    }

    fn told(&mut self, row: RowId, step: Step) -> &mut Told {
        let nth = self.find(row, step);
        &mut self.told[nth]
    }

    fn lose(&mut self, row: RowId, step: Step) {
        self.told.remove(self.find(row, step));
    }

    fn replay(&self, replay: &mut Replay, wrongs: &mut Wrongs) {
        for (height, entries) in (1..).zip(&self.blocks) {
            replay.begin_block(
                (Height(height), kestrel_types::RulesVersion::NEWEST),
                10_000,
                entries.len() as u32,
            );
            (0..).zip(entries).for_each(|(index, it)| replay.apply(at(height, index), it, wrongs));
        }
    }

    /// The same, whether rows are judged as the run goes or only at its end.
    fn audit(&self) -> Found {
        let [early, late] = [true, false].map(|follows| {
            let (mut replay, mut judge, mut wrongs) = parts(&self.traffic);
            self.replay(&mut replay, &mut wrongs);
            for told in &self.told {
                judge.hear(&mut replay.register, told, &mut wrongs).unwrap();
                if follows {
                    judge.advance(&mut replay.register, 1, &mut wrongs).unwrap();
                }
            }
            judge
                .finish(&mut replay.register, Ending { end_us: 1, gave_up_us: 9 }, &mut wrongs)
                .unwrap();
            let listed =
                self.balances.map(|(account, balance)| (AccountId(account), Balance(balance)));
            wrongs.merge(replay.check_balances("replica 0", &listed));
            let waits = judge.operations.waits(0..1, 0, |_, _| true);
            let unanswered = waits.offered - waits.answered;
            Found { is_wrong: wrongs.count > 0, unanswered, missing_events: judge.missing_events }
        });
        assert_eq!(early, late);
        late
    }
}

type Spoil = fn(&mut Run);

fn spoilt(mut run: Run, spoil: Spoil) -> Run {
    spoil(&mut run);
    run
}

#[test]
fn right_runs_have_nothing_wrong_or_missing() {
    assert_eq!([Run::of_transfers().audit(), Run::of_offers().audit()], [NOTHING; 2]);
}

/// Only the replay's own findings count, since the answers of a spoilt log would be wrong anyway.
fn assert_wrong_logs(right: fn() -> Run, cases: &[(&str, Spoil)]) {
    for (why, spoil) in cases {
        let run = spoilt(right(), *spoil);
        let (mut replay, _, mut wrongs) = parts(&run.traffic);
        run.replay(&mut replay, &mut wrongs);
        assert!(
            wrongs.examples.first().is_some_and(|it| it.ends_with(why)),
            "{why}: {:?}",
            wrongs.examples
        );
    }
}

fn transfer(run: &mut Run, index: usize) -> &mut kestrel_types::Transfer {
    let Operation::Transfer(transfer) = &mut run.blocks[0][index].1.operation else {
        unreachable!()
    };
    transfer
}

#[test]
fn each_kind_of_wrong_log_of_transfers_is_caught() {
    const NOT_OWNER: Effect = Effect::Recorded(Outcome::Refused(Refusal::NotOwner));
    assert_wrong_logs(
        Run::of_transfers,
        &[
            ("has the wrong outcome", |run| run.blocks[0][2].2 = SETTLED),
            ("has the wrong outcome", |run| run.blocks[0][0].2 = Effect::Recorded(SHORT)),
            ("has the wrong outcome", |run| run.blocks[0][2].2 = NOT_OWNER),
            ("was applied twice", |run| run.blocks[0][1].2 = SETTLED),
            ("was taken for a repeat", |run| run.blocks[0][2].2 = Effect::Duplicate),
            ("was never sent", |run| transfer(run, 2).amount = Amount(61)),
            ("was never sent", |run| transfer(run, 2).reference = Some("altered!".into())),
            ("was never sent", |run| run.blocks[0][2].1.seq = Seq(3)),
        ],
    );
}

#[test]
fn each_kind_of_wrong_log_of_offers_is_caught() {
    assert_wrong_logs(
        Run::of_offers,
        &[
            // The money of the first three is reserved.
            ("has the wrong outcome", |run| run.blocks[0][3].2 = SETTLED),
            ("has the wrong outcome", |run| run.blocks[0][0].2 = Effect::Recorded(SHORT)),
            ("has the wrong outcome", |run| run.blocks[1][0].2 = Effect::Recorded(EXPIRED)),
            ("was applied twice", |run| run.blocks[0][4].2 = SETTLED),
            ("ended no open offer", |run| run.blocks[2][0].2 = SETTLED),
            ("ended no open offer", |run| run.blocks[2][0] = run.blocks[1][0].clone()),
            ("was taken for a repeat", |run| run.blocks[1][0].2 = Effect::Duplicate),
            ("was never sent", |run| run.blocks[0][0].0.member = PAYEE),
            ("was never sent", |run| run.blocks[1][0].0.member = PAYER),
            ("was never sent", |run| {
                let (payer, id, _) = run.blocks[1][1].1.operation.answer().unwrap();
                run.blocks[1][1].1.operation = Operation::Accept { payer, id };
            }),
        ],
    );
}

#[test]
fn each_wrong_answer_event_or_balance_is_caught() {
    let cases: [Spoil; 13] = [
        |run| run.told(0, Step::Answer).verdict = Verdict::Decided(SHORT, at(1, 0)).into(),
        |run| {
            run.told(0, Step::Answer).verdict = Verdict::Decided(Outcome::Settled, at(1, 4)).into()
        },
        |run| run.told(0, Step::Answer).verdict = Verdict::Conflict.into(),
        |run| run.told(4, Step::Answer).verdict = run.told(0, Step::Answer).verdict,
        |run| {
            run.told(2, Step::Reaction).verdict =
                Verdict::Decided(Outcome::Settled, at(3, 1)).into()
        },
        |run| {
            run.told(2, Step::PayersEnd).verdict =
                Verdict::of_end(OfferEnd::Accepted, at(3, 1)).into()
        },
        |run| run.told(1, Step::Notice).is_intact = false,
        |run| run.told.push(run.told[run.find(2, Step::PayeesEnd)]),
        |run| run.told.push(Told { row: 3, ..run.told[run.find(2, Step::PayeesEnd)] }),
        |run| run.lose(1, Step::PayersEnd),
        |run| {
            let (first, second) = (run.find(0, Step::Notice), run.find(1, Step::Notice));
            run.told.swap(first, second);
        },
        |run| run.balances[1].1 += 1,
        |run| run.balances[1] = run.balances[0],
    ];
    for (nth, spoil) in cases.into_iter().enumerate() {
        let found = spoilt(Run::of_offers(), spoil).audit();
        assert_eq!(found, Found { is_wrong: true, ..NOTHING }, "case {nth}");
    }
    let misdelivered =
        spoilt(Run::of_offers(), |run| run.told(2, Step::PayersEnd).member = MemberId(3));
    assert_eq!(misdelivered.audit(), Found { is_wrong: true, missing_events: 1, ..NOTHING });
}

#[test]
fn a_missing_answer_or_event_is_caught() {
    let unanswered = Found { unanswered: 1, ..NOTHING };
    assert_eq!(spoilt(Run::of_transfers(), |run| run.lose(1, Step::Answer)).audit(), unanswered);
    assert_eq!(spoilt(Run::of_offers(), |run| run.lose(2, Step::Reaction)).audit(), unanswered);
    let last_event = spoilt(Run::of_offers(), |run| run.lose(2, Step::PayeesEnd));
    assert_eq!(last_event.audit(), Found { missing_events: 1, ..NOTHING });
    let never_expired = spoilt(Run::of_offers(), |run| {
        run.blocks.pop();
        [Step::Reaction, Step::PayersEnd, Step::PayeesEnd]
            .into_iter()
            .for_each(|step| run.lose(2, step));
    });
    assert_eq!(never_expired.audit(), Found { missing_events: 1, ..unanswered });
}

#[test]
fn a_row_is_forgotten_once_it_is_finished_and_cannot_be_applied_again() {
    let run = Run::of_offers();
    let (mut replay, mut judge, mut wrongs) = parts(&run.traffic);
    run.replay(&mut replay, &mut wrongs);
    for told in &run.told {
        assert_eq!(judge.advance(&mut replay.register, 1, &mut wrongs).unwrap(), 0);
        judge.hear(&mut replay.register, told, &mut wrongs).unwrap();
    }
    assert_eq!(judge.advance(&mut replay.register, 1, &mut wrongs).unwrap(), u64::MAX);
    assert!(replay.register.is_judged(0) && wrongs.count == 0);
    replay.apply(at(9, 0), &run.blocks[0][0], &mut wrongs);
    assert!(wrongs.examples[0].ends_with("was applied twice"));
}

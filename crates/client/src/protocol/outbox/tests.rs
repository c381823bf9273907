use std::sync::Arc;

use kestrel_types::{
    BATCH_REQUESTS_MAX, HoldId, MemberId, Operation, Outcome, PaymentId, Place, Request, Seq,
};
use parking_lot::Mutex;

use super::*;
use crate::protocol::Sink;

const HERE: ReplicaId = ReplicaId(0);
const THERE: ReplicaId = ReplicaId(1);
const PLACE: Place = Place { height: Height(9), index: 0 };
const SETTLED: Answer = Answer::Final(Outcome::Settled, PLACE);

struct Bench {
    now: Instant,
    inbox: Inbox,
    outbox: Outbox,
    sink: Sink,
    done: Arc<Mutex<Vec<Completion>>>,
    tags: u64,
    credit: usize,
}

impl Bench {
    fn new(in_flight_max: usize) -> Self {
        let done = Arc::new(Mutex::new(Vec::new()));
        let log = done.clone();
        Self {
            now: Instant::now(),
            inbox: Inbox::new(Options::default().deadline),
            outbox: Outbox::new(Options { in_flight_max, ..Options::default() }, Signer::default()),
            sink: Arc::new(move |completions| log.lock().extend_from_slice(completions)),
            done,
            tags: 0,
            credit: usize::MAX,
        }
    }

    /// Tags count from 0.
    fn submit(&mut self, client: u64, seqs: &[u64]) {
        for &seq in seqs {
            let request = Request { seq: Seq(seq), operation: Operation::Release(HoldId(1)) };
            self.inbox.push(self.now, &self.sink, client.into(), (request, self.tags));
            self.tags += 1;
        }
    }

    /// The id and the numbers of each batch that leaves after `ms` more.
    fn flush(&mut self, ms: u64, replica: ReplicaId) -> Vec<(u64, Vec<u64>)> {
        self.now += Duration::from_millis(ms);
        self.outbox.resume(self.now);
        let next = || {
            self.outbox.admit(&mut self.inbox, self.credit);
            let batch =
                self.outbox.send(replica, self.credit, BATCH_REQUESTS_MAX, TimelineId::FIRST)?;
            Some((batch.id, batch.requests.iter().map(|request| request.seq).collect()))
        };
        std::iter::from_fn(next).collect()
    }

    /// The tags that the answers complete, each with whether it got a decision.
    fn answer(&mut self, id: u64, answers: &[Answer]) -> Vec<(u64, bool)> {
        let retry_at = self.now + Duration::from_millis(50);
        self.outbox.answer(id, answers, retry_at, |_| assert!(self.done.lock().is_empty()));
        self.done.lock().drain(..).map(|done| (done.tag, done.result.is_ok())).collect()
    }
}

#[test]
fn a_number_that_is_in_flight_twice_gets_two_answers() {
    let mut bench = Bench::new(100);
    bench.submit(1, &[5]);
    bench.submit(2, &[1]);
    bench.submit(1, &[5]);
    assert_eq!(bench.flush(0, HERE), [(0, vec![5, 5]), (1, vec![1])]);
    assert_eq!(bench.answer(0, &[SETTLED, Answer::Conflict]), [(0, true), (2, false)]);
}

#[test]
fn a_failover_sends_again_in_order_and_the_first_answer_counts_once() {
    let mut bench = Bench::new(100);
    for seq in [1, 2] {
        bench.submit(1, &[seq]);
        bench.flush(0, HERE);
    }
    bench.submit(1, &[3]);
    bench.outbox.recall(HERE);
    assert_eq!(bench.flush(0, THERE), [(0, vec![1]), (1, vec![2]), (2, vec![3])]);
    assert_eq!(bench.flush(0, THERE), []);
    assert_eq!(bench.answer(0, &[SETTLED]), [(0, true)]);
    assert_eq!(bench.answer(0, &[SETTLED]), []);
}

#[test]
fn a_refused_batch_waits_as_it_is_told_and_keeps_its_credit_meanwhile() {
    let mut bench = Bench::new(100);
    bench.credit = 4;
    bench.submit(1, &[1, 2]);
    bench.submit(2, &[1, 2]);
    bench.flush(0, HERE);
    bench.outbox.retry(1, bench.now + Duration::from_millis(40), Obstacle::Overloaded);
    bench.credit = 2;
    bench.answer(0, &[SETTLED; 2]);
    bench.submit(3, &[1, 2]);
    assert_eq!(bench.flush(39, HERE), []);
    assert_eq!(bench.flush(1, HERE), [(1, vec![1, 2])]);
    bench.answer(1, &[SETTLED; 2]);
    assert_eq!(bench.flush(0, HERE), [(2, vec![1, 2])]);
}

#[test]
fn a_failover_sends_again_only_what_the_new_gateway_has_credit_for() {
    let mut bench = Bench::new(100);
    (1..=3).for_each(|client| bench.submit(client, &[1, 2]));
    assert_eq!(bench.flush(0, HERE).len(), 3);
    bench.outbox.recall(HERE);
    bench.credit = 3;
    assert_eq!(bench.flush(0, THERE), [(0, vec![1, 2]), (1, vec![1, 2])]);
    bench.answer(0, &[SETTLED; 2]);
    assert_eq!(bench.flush(0, THERE), [(2, vec![1, 2])]);
}

#[test]
fn only_requests_without_a_final_answer_are_sent_again_and_they_block_nothing() {
    let mut bench = Bench::new(100);
    bench.submit(1, &[1, 7, 2, 9]);
    bench.flush(0, HERE);
    let answers = [SETTLED, Answer::OverBound, SETTLED, Answer::HistoryMissing];
    assert_eq!(bench.answer(0, &answers), [(0, true), (2, true)]);
    assert_eq!(bench.answer(0, &[SETTLED; 4]), []);
    bench.submit(1, &[3]);
    assert_eq!(bench.flush(0, HERE), [(2, vec![3])]);
    assert_eq!(bench.flush(50, HERE), [(1, vec![7, 9])]);
    assert_eq!(bench.answer(1, &[SETTLED; 2]), [(1, true), (3, true)]);
}

#[test]
fn a_batch_past_its_deadline_holds_its_credit_until_its_reply_or_the_end_of_its_stream() {
    let ends: [fn(&mut Outbox); 2] = [|it| it.on_reply(0), |it| it.recall(HERE)];
    for end in ends {
        let mut bench = Bench::new(100);
        bench.credit = 1;
        bench.submit(1, &[1]);
        bench.flush(0, HERE);
        bench.now += Options::default().deadline;
        assert_eq!(bench.outbox.expire(bench.now).len(), 1);
        bench.submit(1, &[2]);
        assert_eq!(bench.flush(0, HERE), []);
        end(&mut bench.outbox);
        assert_eq!(bench.flush(0, HERE), [(1, vec![2])]);
        bench.outbox.on_reply(0);
        assert_eq!(bench.outbox.in_flight[HERE.index()], 1);
    }
}

#[test]
fn a_deadline_ends_a_batch_with_its_reason_and_frees_the_window() {
    let mut bench = Bench::new(1);
    bench.submit(1, &[1]);
    assert_eq!(bench.flush(0, HERE).len(), 1);
    let deadline = bench.now + Options::default().deadline;
    bench.submit(1, &[2]);
    assert_eq!((bench.flush(1, HERE), bench.outbox.wake_at()), (vec![], Some(deadline)));
    assert!(bench.outbox.expire(deadline - Duration::from_millis(1)).is_empty());
    let expired = bench.outbox.expire(deadline);
    assert!(matches!(&expired[..], [(draft, Obstacle::Unanswered(HERE))] if draft.tags == [0]));
    assert_eq!(bench.flush(0, HERE), [(1, vec![2])]);
}

#[test]
fn many_small_batches_that_fail_over_are_sent_again_as_one() {
    let mut bench = Bench::new(1000);
    let seqs = Vec::from_iter(1..=20);
    for &seq in &seqs {
        bench.submit(7, &[seq]);
        assert_eq!(bench.flush(1, HERE).len(), 1);
    }
    bench.outbox.recall(HERE);
    assert_eq!(bench.flush(0, THERE), [(20, seqs)]);
    assert_eq!(bench.answer(3, &[SETTLED]), []);
    assert_eq!(bench.answer(20, &[SETTLED; 20]), Vec::from_iter((0..20).map(|tag| (tag, true))));
    assert!(bench.outbox.is_empty());
}

/// The ledger records nothing behind a request that is over bound, and 3 may be what frees a range.
#[test]
fn a_batch_that_is_wholly_over_bound_is_sent_again_in_runs_of_consecutive_numbers() {
    let mut bench = Bench::new(100);
    bench.submit(1, &[8, 9, 3, 5, 6]);
    bench.flush(0, HERE);
    assert_eq!(bench.answer(0, &[Answer::OverBound; 5]), []);
    assert_eq!(bench.flush(50, HERE), [(1, vec![8, 9]), (2, vec![3]), (3, vec![5, 6])]);
    assert_eq!(bench.answer(3, &[SETTLED; 2]), [(3, true), (4, true)]);
}

#[test]
fn each_batch_carries_its_own_fence_whenever_it_is_sent() {
    let mut bench = Bench::new(100);
    for after_height in [5, 8] {
        let origin = Origin::named(1, TimelineId(3), after_height);
        let request = Request { seq: Seq(after_height), operation: Operation::Release(HoldId(1)) };
        bench.inbox.push(bench.now, &bench.sink, origin, (request, after_height));
    }
    for replica in [HERE, THERE] {
        let sent = std::iter::from_fn(|| {
            bench.outbox.admit(&mut bench.inbox, bench.credit);
            bench.outbox.send(replica, bench.credit, BATCH_REQUESTS_MAX, TimelineId::FIRST)
        });
        let fences = Vec::from_iter(sent.map(|it| (it.timeline, it.after_height)));
        assert_eq!(fences, [(Some(3), 5), (Some(3), 8)]);
        bench.outbox.recall(replica);
    }
}

#[test]
fn a_retry_keeps_the_timeline_of_its_first_send_although_batches_are_merged() {
    let mut bench = Bench::new(100);
    for seq in 0..2 * MERGED_FROM as u64 {
        bench.submit(1, &[seq]);
        bench.flush(0, HERE);
    }
    bench.outbox.recall(HERE);
    bench.submit(1, &[99]);
    let sent = std::iter::from_fn(|| {
        bench.outbox.admit(&mut bench.inbox, bench.credit);
        bench.outbox.send(THERE, bench.credit, BATCH_REQUESTS_MAX, TimelineId(7))
    });
    let sent = Vec::from_iter(sent.map(|it| (it.requests.len(), it.timeline)));
    assert_eq!(sent, [(2 * MERGED_FROM, Some(0)), (1, Some(7))]);
}

#[test]
fn an_answer_that_finds_no_offer_ends_at_once_and_undecided() {
    let mut bench = Bench::new(100);
    let operation = Operation::Accept { payer: MemberId(1), id: PaymentId([1; 16]) };
    let refused = Outcome::Refused(kestrel_types::Refusal::UnknownOffer);
    for answer in [Answer::NoOffer, Answer::Final(refused, PLACE)] {
        let request = Request { seq: Seq(0), operation: operation.clone() };
        bench.inbox.push(bench.now, &bench.sink, 0.into(), (request, 0));
        let id = bench.flush(0, HERE)[0].0;
        assert!(!bench.answer(id, &[answer])[0].1);
        assert!(bench.outbox.is_empty());
    }
}

#[test]
fn a_payment_that_is_mistimed_after_a_long_wait_does_not_blame_the_clock() {
    for (wait_ms, obstacle) in [(100, Obstacle::Mistimed), (46_000, Obstacle::Outdated)] {
        let mut bench = Bench::new(100);
        bench.submit(0, &[1]);
        let id = bench.flush(0, HERE)[0].0;
        let answered_at = bench.now + Duration::from_millis(wait_ms);
        bench.outbox.answer(id, &[Answer::Mistimed], answered_at, |_| {});
        let result = bench.done.lock().remove(0).result;
        assert!(
            matches!(&result, Err(Error::Unknown(it)) if it.obstacle == obstacle),
            "{result:?}"
        );
    }
}

use kestrel_types::{
    AccountId, Amount, DETAILS_BYTES_MAX, Details, LINKED_TRANSFERS_MAX, Operation, PaymentId, Seq,
    TEXT_BYTES_MAX, Transfer,
};
use prost::Message;

use super::*;

const GATEWAY: ReplicaId = ReplicaId(0);

/// The messages with batches that a gateway is sent, and the completions that come before any reply.
fn send(
    operations: Vec<Operation>,
    takes_details: bool,
) -> (Vec<pb::SubmitRequest>, Vec<Completion>) {
    let (mut now, done) = (Instant::now(), Arc::new(Mutex::new(Vec::new())));
    let (log, shared) = (done.clone(), Arc::new(Shared::new(Options::default(), Arc::default())));
    let sink: Sink = Arc::new(move |completions| log.lock().extend_from_slice(completions));
    for (operation, tag) in operations.into_iter().zip(0..) {
        shared.enqueue(now, &sink, 1, Request { seq: Seq(tag), operation }, tag).unwrap();
    }
    let (mut protocol, mut messages) = (Protocol::new(now, shared, &[true], 0.0), Vec::new());
    for _ in 0..20 {
        let mut commands = Vec::new();
        protocol.poll(now, &mut commands);
        now += Duration::from_millis(5);
        for (_, command) in commands {
            match command {
                Command::Dial => protocol.handle(now, GATEWAY, Event::Opened),
                Command::Send(message) if message.batches.is_empty() => {
                    let pong = pb::SubmitResponse {
                        pong: Some(0),
                        credit: u32::MAX,
                        takes_details,
                        ..Default::default()
                    };
                    protocol.handle(now, GATEWAY, Event::Response(pong));
                }
                Command::Send(message) => messages.push(message),
                Command::Reopen | Command::HangUp => panic!("the gateway is well"),
            }
        }
    }
    (messages, std::mem::take(&mut done.lock()))
}

fn longest_transfer() -> Transfer {
    let reference = Some("r".repeat(TEXT_BYTES_MAX).into());
    Transfer {
        reference,
        ..Transfer::new(AccountId(u64::MAX), AccountId(u64::MAX), Amount(u64::MAX))
    }
}

fn detailed() -> Operation {
    Operation::Transfer(longest_transfer())
        .with_details(Details::new(vec![1; DETAILS_BYTES_MAX]).unwrap())
}

#[test]
fn a_gateway_that_would_drop_details_gets_only_the_other_requests() {
    let plain = Operation::Transfer(longest_transfer());
    let (messages, done) = send(vec![plain.clone(), detailed(), plain], false);
    let sent = messages.iter().flat_map(|it| &it.batches).flat_map(|it| &it.requests);
    assert_eq!(Vec::from_iter(sent.map(|it| it.seq)), [0, 2]);
    assert_eq!(done, [Completion { tag: 1, result: Err(Error::Invalid(OLD_GATEWAY.into())) }]);
}

/// The gateway of [`send`] reads no deadlines, as one of release 0.4.0.
#[test]
fn an_offer_with_a_deadline_waits_for_a_gateway_that_would_not_drop_it() {
    let offer = Operation::Offer { transfer: longest_transfer(), lifetime_ms: 1000 };
    for (deadline, messages_sent) in [(None, 1), (Some(kestrel_types::Timestamp(7)), 0)] {
        let whole = offer.clone().until(deadline).with_details(Details::new(vec![1]).unwrap());
        let (messages, done) = send(vec![whole.with_id(PaymentId([1; 16]))], true);
        assert_eq!((messages.len(), done), (messages_sent, Vec::new()));
    }
}

#[test]
fn no_mix_of_the_longest_requests_makes_a_batch_or_a_message_too_long() {
    let link = Operation::Linked(vec![longest_transfer(); LINKED_TRANSFERS_MAX].into());
    for links in [0, 1, 3] {
        let operations = [vec![detailed()], vec![link.clone(); links]].concat().into_iter().cycle();
        let operations = operations.map(|it| it.with_id(PaymentId([1; 16]))).take(2500);
        let (messages, done) = send(operations.collect(), true);
        assert!(messages.iter().all(|it| it.encoded_len() <= kestrel_api::REQUEST_BYTES_MAX));
        let read = |it: pb::Batch| {
            kestrel_api::columns::requests(it.requests, it.columns.as_deref()).unwrap().len()
        };
        let sent: usize = messages.into_iter().flat_map(|it| it.batches).map(read).sum();
        assert_eq!((sent, done), (2500, Vec::new()));
    }
}

const SPARE: ReplicaId = ReplicaId(1);
const SPARES_ROUND_TRIP_MS: u32 = 60;

/// A client of a near gateway and a far spare. Both take a round trip over a ping, and answer no batch.
struct Pair {
    now: Instant,
    shared: Arc<Shared>,
    protocol: Protocol,
    sink: Sink,
    /// When each replica's next response arrives.
    due: Vec<(Instant, ReplicaId, pb::SubmitResponse)>,
    /// What the spare has been sent.
    at_spare: Vec<pb::SubmitRequest>,
    requests: u64,
}

impl Pair {
    fn new() -> Self {
        let (now, shared) =
            (Instant::now(), Arc::new(Shared::new(Options::default(), Arc::default())));
        let protocol = Protocol::new(now, shared.clone(), &[true; 2], 0.0);
        let (due, at_spare, requests) = Default::default();
        let mut pair =
            Self { now, shared, protocol, sink: Arc::new(|_| {}), due, at_spare, requests };
        pair.run(3_000, 0);
        pair.at_spare.clear();
        pair
    }

    /// Sends so many payments with the longest details in each millisecond.
    fn run(&mut self, ms: u32, payments: usize) {
        let response =
            pb::SubmitResponse { credit: u32::MAX, takes_details: true, ..Default::default() };
        for _ in 0..ms {
            self.now += Duration::from_millis(1);
            for _ in 0..payments {
                let request = Request { seq: Seq(self.requests), operation: detailed() };
                self.shared.enqueue(self.now, &self.sink, 1, request, self.requests).unwrap();
                self.requests += 1;
            }
            for (_, id, response) in self.due.extract_if(.., |(at, ..)| *at <= self.now) {
                self.protocol.handle(self.now, id, Event::Response(response));
            }
            let mut commands = Vec::new();
            self.protocol.poll(self.now, &mut commands);
            for (id, command) in commands {
                let ms = if id == SPARE { SPARES_ROUND_TRIP_MS } else { 1 };
                match command {
                    Command::Dial if self.requests == 0 => {
                        self.protocol.handle(self.now, id, Event::Opened)
                    }
                    Command::Send(message) => {
                        let pong = message.batches.is_empty().then_some(0);
                        let at = self.now + Duration::from_millis(ms.into());
                        self.due.push((at, id, pb::SubmitResponse { pong, ..response.clone() }));
                        self.at_spare.extend((id == SPARE).then_some(message));
                    }
                    _ => {}
                }
            }
        }
    }
}

#[test]
fn a_backlog_reaches_the_spare_in_order_in_few_messages_that_fit_slow_start() {
    let mut pair = Pair::new();
    pair.run(150, 2);
    pair.run(5, 0);
    pair.at_spare.clear();
    pair.protocol.handle(pair.now, GATEWAY, Event::Closed(Trouble::Silent));
    pair.run(1, 0);
    assert!(pair.at_spare.is_empty(), "feeds and reads go first");
    pair.run(2, 0);
    let mut sent_bytes = 0;
    for bytes in pair.at_spare.iter().map(Message::encoded_len) {
        assert!(bytes <= 15_000.max(sent_bytes * 3 / 5), "{bytes} after {sent_bytes}");
        sent_bytes += bytes;
    }
    assert!(pair.at_spare.len() <= 12);
    let read = |it: pb::Batch| kestrel_api::columns::requests(it.requests, it.columns.as_deref());
    let requests =
        pair.at_spare.into_iter().flat_map(|it| it.batches).flat_map(|it| read(it).unwrap());
    assert!(requests.map(|it| it.seq.0).eq(0..300));
}

#[test]
fn only_a_busy_client_pads_pings_to_its_spare_and_each_fits_the_window_of_the_last() {
    for (pause_ms, paddings_kib) in [(0, &[12, 24, 48, 64, 64][..]), (19, &[])] {
        let mut pair = Pair::new();
        for _ in 0..1_000 / (pause_ms + 1) {
            pair.run(1, 3);
            pair.run(pause_ms, 0);
        }
        assert_eq!(
            Vec::from_iter(pair.at_spare.iter().map(|it| it.padding.len() >> 10)),
            paddings_kib
        );
    }
}

#[test]
fn a_far_gateway_is_given_the_round_trips_that_a_first_large_message_needs() {
    for (payments, is_usable) in [(1, false), (250, true)] {
        let mut pair = Pair::new();
        pair.protocol.remove(GATEWAY);
        pair.run(1, payments);
        for _ in 0..7 * SPARES_ROUND_TRIP_MS {
            pair.due.clear();
            pair.run(1, 0);
        }
        assert_eq!(pair.protocol.view().usable == [SPARE], is_usable);
    }
}

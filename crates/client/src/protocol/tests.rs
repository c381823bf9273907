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

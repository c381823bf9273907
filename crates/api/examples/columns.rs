//! Times a batch and its answers through the wire's two forms, at both ends together.

use std::{hint::black_box, time::Instant};

use kestrel_api::{columns, pb};
use kestrel_types::*;
use prost::Message;

fn round_trip(requests: &[Request], answers: &[Answer], is_packed: bool) {
    let (mut batch, mut reply) = (pb::Batch::default(), pb::BatchReply::default());
    if is_packed {
        (batch.columns, reply.run) =
            (columns::pack(requests).map(Box::new), columns::pack_answers(answers));
    } else {
        batch.requests = requests.iter().map(Into::into).collect();
        reply.answers = answers.iter().copied().map(Into::into).collect();
    }
    let batch = pb::Batch::decode(&batch.encode_to_vec()[..]).unwrap();
    black_box(columns::requests(batch.requests, batch.columns.as_deref()).unwrap());
    let reply = pb::BatchReply::decode(&reply.encode_to_vec()[..]).unwrap();
    black_box(reply.run.as_ref().map(columns::unpack_answers));
    black_box(Vec::from_iter(reply.answers.into_iter().map(Answer::try_from)));
}

fn main() {
    let plain = Transfer::new(AccountId(1_234_567), AccountId(7_654_321), Amount(2500));
    let transfer = Transfer { reference: Some("x".repeat(32).into()), ..plain.clone() };
    let operation = Operation::Offer { transfer, lifetime_ms: 10_000 };
    let offer = Identified { id: PaymentId([7; 16]), created_s: 1_800_000_000, operation };
    for (name, operation) in
        [("transfers", Operation::Transfer(plain)), ("offers", Operation::Identified(offer.into()))]
    {
        for count in [1, 4, 8, 32, 1024] {
            let request = |nth: u32| Request {
                seq: Seq(1_000_000 + u64::from(nth)),
                operation: operation.clone(),
            };
            let answer =
                |index| Answer::Final(Outcome::Settled, Place { height: Height(1_000_000), index });
            let (requests, answers) =
                (Vec::from_iter((0..count).map(request)), Vec::from_iter((0..count).map(answer)));
            let time = |is_packed| {
                let began = Instant::now();
                (0..4096 / count).for_each(|_| round_trip(&requests, &answers, is_packed));
                began.elapsed().as_nanos() / 4096
            };
            let [rows, columns] = [false, true].map(|it| (0..50).map(|_| time(it)).min().unwrap());
            println!("{count} {name}: {rows} ns each as rows, and {columns} as columns");
        }
    }
}

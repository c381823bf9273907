//! Notices, and batches of them. Rules before 4 cannot read those.

use kestrel_types::{
    Batch, Details, MemberId, Notice, NoticeKind, Operation, PaymentId, Refusal::UnknownPayment,
    Timestamp,
};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use crate::{
    Model, return_traffic,
    rules::{Verdict, refuse_if},
    traffic::MEMBERS,
};

impl Model {
    pub(crate) fn notify(
        &mut self,
        sender: MemberId,
        id: Option<PaymentId>,
        sent: &Notice,
    ) -> Verdict {
        let (id, original) = id.zip(self.original).ok_or(UnknownPayment)?;
        let reasons = [
            sent.to == sender || self.limits(sent.to).is_none(),
            ![sender, sent.to].contains(&sent.payer),
            sent.kind == NoticeKind::Recall && sent.payer != sender,
            sent.kind == NoticeKind::RecallRefusal && sent.payer != sent.to,
            original.date > self.header.time,
            self.is_void(original.date.0, sent.payer, sent.payment_id),
        ];
        refuse_if(reasons.map(|applies| (applies, UnknownPayment)))?;
        self.event = Some(sent.event(0, sender, id));
        Ok(())
    }
}

/// Sometimes a batch, for a block of the date `now`. It has the evidence that one of returns would.
pub(crate) fn batch(seed: u64, now: Timestamp) -> Option<Batch> {
    let mut batch = return_traffic::batch(seed.rotate_left(29), now)?;
    let (random, sender) = (&mut ChaCha8Rng::seed_from_u64(seed), batch.client.member);
    for request in &mut batch.requests {
        let [to, other] = [(); 2].map(|()| MemberId(random.random_range(0..MEMBERS + 2)));
        let notice = Notice {
            to,
            payer: [sender, sender, to, to, other][random.random_range(0..5)],
            payment_id: PaymentId([random.random_range(1..3); 16]),
            kind: NoticeKind::ALL[random.random_range(0..NoticeKind::ALL.len())],
            reason: "DUPL".parse().ok().filter(|_| random.random()),
        };
        let details = Details::new(vec![7; random.random_range(0..3)]).expect("none is too long");
        let id = request.operation.payment_id();
        let operation = Operation::from(notice).with_details(details);
        request.operation = id.into_iter().fold(operation, Operation::with_id);
    }
    Some(batch)
}

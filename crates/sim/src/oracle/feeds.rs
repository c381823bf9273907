//! Feeds and receipts, read from the history as the server's API reads them.

use kestrel_store::history::{FeedEntry, Movement, Sent};
use kestrel_types::{
    Admin, Content, Effect, Executed, Height, Leg, MemberId, Numbers, Operation, Outcome, Place,
    Receipt, Refusal, ReplicaId,
};

use crate::{
    Mark,
    violation::{Checked, ensure},
    workload,
    world::World,
};

/// What a member's feed must show of one block, by docs/integrating.md.
fn entries(block: &Executed, member: MemberId) -> impl Iterator<Item = FeedEntry> {
    let requests = (0..).zip(block.body.requests().zip(&block.effects));
    requests.filter_map(move |(index, ((client, request), effect))| {
        let Effect::Recorded(outcome) = *effect else { return None };
        let mut received = movements(&request.operation);
        received.retain(|it| outcome == Outcome::Settled && workload::owner(it.to) == member);
        let sent =
            (client.member == member).then(|| Sent { client, request: request.clone(), outcome });
        let (place, time) = (Place { height: block.header.height, index }, block.header.time);
        (sent.is_some() || !received.is_empty()).then_some(FeedEntry {
            place,
            time,
            sent,
            received,
        })
    })
}

fn movements(operation: &Operation) -> Vec<Movement> {
    if let Operation::Admin(admin) = operation.inner()
        && let Admin::Issue { account, amount } = **admin
    {
        return vec![Movement { leg: 0, from: None, to: account, amount, reference: None }];
    }
    let payments = (0..).zip(operation.payments().iter().cloned());
    let movement = |(leg, it): (_, kestrel_types::Transfer)| Movement {
        leg,
        from: Some(it.from),
        to: it.to,
        amount: it.amount,
        reference: it.reference,
    };
    payments.map(movement).collect()
}

impl World {
    /// Reads a page of a member's feed, from where the member left off at whichever replica. The
    /// replica has said that it is recent enough for `floor`.
    pub(super) fn follow_feed(
        &mut self,
        replica: ReplicaId,
        member: MemberId,
        floor: Height,
    ) -> Checked {
        let start = Place { height: self.chain.genesis().next(), index: 0 };
        let from = self.feed_cursors.get(&member).copied().unwrap_or(start);
        let next = self.check_feed_page(replica, member, from, floor)?;
        self.feed_cursors.extend(next.map(|next| (member, next)));
        Ok(())
    }

    /// Reads a member's feed to its end, or to a gap that the replica may have.
    pub(super) fn check_whole_feed(&mut self, replica: ReplicaId, member: MemberId) -> Checked {
        let extent = self.process(replica).node.history.extent();
        let mut from = Place { height: extent.oldest, index: 0 };
        while from.height <= extent.newest
            && let Some(next) = self.check_feed_page(replica, member, from, extent.newest)?
        {
            ensure!(
                next > from,
                NeverLost,
                "the feed of {member} is stuck at {from:?} on {replica}"
            );
            from = next;
        }
        Ok(())
    }

    /// Returns where the reader goes on, unless it has to try again.
    fn check_feed_page(
        &mut self,
        replica: ReplicaId,
        member: MemberId,
        from: Place,
        floor: Height,
    ) -> Checked<Option<Place>> {
        let limit = self.rng.pick(&[1, 7, 1000]);
        let page = match self.process(replica).node.history.feed(member, from, limit) {
            Ok(page) => page,
            Err(why) => {
                self.check_excuse(replica, from.height, &why)?;
                let oldest =
                    Place { height: self.process(replica).node.history.extent().oldest, index: 0 };
                return Ok((oldest > from).then_some(oldest));
            }
        };
        let blocks =
            (from.height.0..=page.next.height.0).filter_map(|it| self.chain.block(Height(it)));
        let expected = blocks.flat_map(|block| entries(block, member));
        let expected = Vec::from_iter(expected.filter(|it| (from..page.next).contains(&it.place)));
        let ends_well = page.next >= from && (page.more || page.next.height > floor);
        ensure!(
            page.entries == expected && ends_well && page.next.height <= self.chain.height().next(),
            OnlyFinal,
            "replica {replica} gave {page:?} as the feed of {member} from {from:?}; the log has {expected:?}"
        );
        if !page.entries.is_empty() {
            self.marks.hit(Mark::FeedRead);
        }
        Ok(Some(page.next))
    }

    /// Fetches the receipt for any request of a block that the replica has called readable.
    pub(super) fn check_receipt(&mut self, replica: ReplicaId, height: Height) -> Checked {
        let Some(truth) = self.chain.block(height).filter(|it| !it.effects.is_empty()).cloned()
        else {
            return Ok(());
        };
        let history = &self.process(replica).node.history;
        let (block, finality) =
            match history.block(height).and_then(|it| Ok((it, history.finality(height)?))) {
                Ok(found) => found,
                Err(why) => return self.check_excuse(replica, height, &why),
            };
        let nth = self.rng.index(truth.effects.len());
        let place = Place { height, index: nth as u32 };
        let (client, request) = truth.body.requests().nth(nth).expect("each request has an effect");
        let receipt = Receipt::build(&block.executed, place.index, finality);
        let Effect::Recorded(outcome) = truth.effects[nth] else {
            ensure!(receipt.is_none(), OnlyFinal, "{place:?} was not recorded, and has a receipt");
            return Ok(());
        };
        let is_true = receipt.as_ref().is_some_and(|it| {
            (it.member, it.outcome, it.place(), it.finality.header) == (client.member, outcome, place, truth.header)
                && matches!(it.numbers, Numbers::Shown(number, seq, _) if (number, seq) == (client.number, request.seq))
                && operation(it) == request.operation
        });
        ensure!(
            is_true,
            OnlyFinal,
            "replica {replica} gave {receipt:?} for {request:?} at {place:?}"
        );
        self.check_proof(receipt.expect("it is true"))
    }

    /// A receipt verifies, also as a payee gets it, but not with another outcome.
    fn check_proof(&mut self, whole: Receipt) -> Checked {
        let redacted = whole.clone().redacted(|transfer| transfer.amount.0.is_multiple_of(2));
        let mut receipt = if self.rng.chance(0.5) { whole } else { redacted };
        let verdict = receipt.verify(&*self.keys).map(drop);
        ensure!(verdict.is_ok(), Durable, "{verdict:?} for {receipt:?}");
        receipt.outcome = match receipt.outcome {
            Outcome::Settled => Outcome::Refused(Refusal::InsufficientFunds),
            Outcome::Refused(_) => Outcome::Settled,
        };
        ensure!(receipt.verify(&*self.keys).is_err(), Durable, "the false {receipt:?} verifies");
        self.marks.hit(Mark::ReceiptVerified);
        Ok(())
    }
}

fn operation(receipt: &Receipt) -> Operation {
    match &receipt.content {
        Content::Whole(operation, _) => operation.clone(),
        Content::Link(legs) => {
            Operation::Linked(legs.iter().filter_map(Leg::shown).cloned().collect())
        }
    }
}

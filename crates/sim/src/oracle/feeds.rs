//! Feeds and receipts, read from the history as the server's API reads them.

use kestrel_store::history::{FeedEntry, FeedEvent, Movement, Sent};
use kestrel_types::{
    Content, Effect, EventKind, Executed, Height, LedgerEvent, Leg, MemberId, Numbers, OfferEnd,
    Operation, Outcome, Place, Receipt, Refusal, ReplicaId,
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
        let mut received = movements(&request.operation, block.event(index));
        received.retain(|it| outcome == Outcome::Settled && workload::owner(it.to) == member);
        let sent =
            (client.member == member).then(|| Sent { client, request: request.clone(), outcome });
        let (place, time) = (Place { height: block.header.height, index }, block.header.time);
        (sent.is_some() || !received.is_empty()).then_some(FeedEntry {
            place,
            time,
            sent,
            payer: received
                .iter()
                .find(|it| it.payment_id.is_some())
                .and_then(|it| it.from)
                .map(workload::owner),
            received,
        })
    })
}

/// The events of one block that a member must be told of.
fn events(block: &Executed, member: MemberId) -> impl Iterator<Item = FeedEvent> {
    let (height, time) = (block.header.height, block.header.time);
    let own = block.events.iter().filter(move |event| match event.kind {
        EventKind::HoldExpired(_) => workload::owner(event.from) == member,
        EventKind::Offered { .. } => workload::owner(event.to) == member,
        EventKind::OfferEnded(..) => [event.from, event.to].map(workload::owner).contains(&member),
        EventKind::Notified(_) => event.payee == member,
        EventKind::PaidOut => member != MemberId::OPERATOR && member == workload::owner(event.from),
        EventKind::Withdrawn => [workload::owner(event.from), MemberId::OPERATOR].contains(&member),
    });
    own.map(move |&event| {
        let request = block.body.requests().nth(event.index as usize);
        let details = request.and_then(|(_, it)| it.operation.details().cloned());
        FeedEvent { height, time, event, details }
    })
}

fn movements(operation: &Operation, event: Option<&LedgerEvent>) -> Vec<Movement> {
    let payment_id = operation.payment_id().or(operation.answer().map(|(_, id, _)| id));
    if let Operation::Admin(admin) = operation.inner()
        && let Some((to, amount, reference)) = admin.issue()
    {
        return vec![Movement {
            leg: 0,
            from: None,
            to,
            amount,
            reference: reference.map(Box::from),
            payment_id,
            returns: None,
            details: None,
        }];
    }
    let accepted =
        event.filter(|it| matches!(it.kind, EventKind::OfferEnded(_, OfferEnd::Accepted)));
    let payments = (0..)
        .zip(operation.payments().iter().cloned().chain(accepted.map(|it| it.payment().transfer)));
    let movement = |(leg, it): (_, kestrel_types::Transfer)| Movement {
        leg,
        from: Some(it.from),
        to: it.to,
        amount: it.amount,
        reference: it.reference,
        payment_id,
        returns: operation.as_return().map(|it| it.of),
        details: operation.details().cloned(),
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
        // The pages of these members come from memory if they can, and the others' from the disk.
        if member.0 % 2 == 1 {
            let history = &self.process(replica).node.history;
            history.follow((1..=member.0).step_by(2).map(MemberId));
            history.feed_news();
        }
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
        let is_in_page = |it: &FeedEvent| {
            (from..page.next).contains(&Place { height: it.height, index: it.event.index })
        };
        let told =
            Vec::from_iter(blocks.clone().flat_map(|it| events(it, member)).filter(is_in_page));
        ensure!(
            page.events == told,
            OnlyFinal,
            "replica {replica} gave {page:?} as the feed of {member} from {from:?}; its events are {told:?}"
        );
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

    /// Fetches the receipt for any request or event of a block that the replica has called readable.
    pub(super) fn check_receipt(&mut self, replica: ReplicaId, height: Height) -> Checked {
        let Some(truth) = self.chain.block(height).filter(|it| places(it) > 0).cloned() else {
            return Ok(());
        };
        let history = &self.process(replica).node.history;
        let (block, finality) =
            match history.block(height).and_then(|it| Ok((it, history.finality(height)?))) {
                Ok(found) => found,
                Err(why) => return self.check_excuse(replica, height, &why),
            };
        let nth = self.rng.index(places(&truth));
        let place = Place { height, index: nth as u32 };
        let receipt = Receipt::build(&block.executed, place.index, finality);
        let Some((client, request)) = truth.body.requests().nth(nth) else {
            let expected = truth.event(place.index).copied().map(Content::Event);
            let is_true = receipt.as_ref().map(|it| &it.content) == expected.as_ref();
            ensure!(is_true, OnlyFinal, "replica {replica} gave {receipt:?} for {expected:?}");
            return self.check_proof(receipt.expect("it is true"));
        };
        let Effect::Recorded(outcome) = truth.effects[nth] else {
            ensure!(receipt.is_none(), OnlyFinal, "{place:?} was not recorded, and has a receipt");
            return Ok(());
        };
        let is_true = receipt.as_ref().is_some_and(|it| {
            (it.member, it.outcome, it.place(), it.finality.header)
                == (client.member, outcome, place, truth.header)
                && match it.numbers {
                    Numbers::Shown(number, seq, _) => (number, seq) == (client.number, request.seq),
                    Numbers::Sealed(_) => request.operation.answer().is_some(),
                }
                && it.payment_id == request.operation.identified().map(|it| (it.id, it.created_s))
                && is_about(it, request.operation.without_id(), &truth)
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
        let verdict = receipt.verify(self.chain.keys()).map(drop);
        ensure!(verdict.is_ok(), Durable, "{verdict:?} for {receipt:?}");
        receipt.outcome = match receipt.outcome {
            Outcome::Settled => Outcome::Refused(Refusal::InsufficientFunds),
            Outcome::Refused(_) => Outcome::Settled,
        };
        ensure!(
            receipt.verify(self.chain.keys()).is_err(),
            Durable,
            "the false {receipt:?} verifies"
        );
        self.marks.hit(Mark::ReceiptVerified);
        Ok(())
    }
}

/// How many places a block has: one for each request, and one for each event that none caused.
fn places(block: &Executed) -> usize {
    block.effects.len().max(block.events.last().map_or(0, |event| event.index as usize + 1))
}

fn is_about(receipt: &Receipt, asked: &Operation, block: &Executed) -> bool {
    match &receipt.content {
        Content::Whole(operation, _) => operation == asked,
        Content::Link(legs) => {
            Operation::Linked(legs.iter().filter_map(Leg::shown).cloned().collect()) == *asked
        }
        Content::Event(event) => block.event(receipt.path.index) == Some(event),
    }
}

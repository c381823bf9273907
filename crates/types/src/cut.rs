//! The blocks with which a recovery replaces the end of a log, in order to leave out what revoked keys sent.
//!
//! They have the first term of the new timeline, which no leader has. Their batches were ordered in the old
//! timeline, and still name that one, since members have signed its name.

use std::collections::BTreeSet;

use bytes::Bytes;

use crate::{
    Block, BlockId, BlockTime, ClusterId, Effect, Height, Identity, Incarnation, MemberId,
    Operation, Outcome, Parcel, PaymentId, Refusal, ReplicaId, RulesVersion, Term, Ticket,
    TimelineId, codec,
};

impl RulesVersion {
    /// Whether a cut can keep other keys' batches.
    pub fn can_cut_by_key(self) -> bool {
        self >= Self::V3
    }
}

impl BlockId {
    /// The timeline that a batch must name to be recorded in this block. It is `None` if a cut made the block.
    pub fn required_timeline(self, cluster: ClusterId, rules: RulesVersion) -> Option<TimelineId> {
        let is_copy =
            rules.can_cut_by_key() && self.term > Term(0) && self.term == self.term.timeline();
        (!is_copy).then(|| TimelineId::of(cluster, self.term))
    }
}

impl Operation {
    /// The payer and the id by which a return would name what this request of `sender` pays.
    pub fn returnable_as(&self, sender: MemberId) -> Option<(MemberId, PaymentId)> {
        let own = self.payment_id().filter(|_| !self.is_issue()).map(|id| (sender, id));
        self.answer().map(|(payer, id, _)| (payer, id)).or(own)
    }
}

impl Block {
    /// The bytes of a block with the same times, and with the batches that this one could record under its `rules`, except
    /// those that rely on a key which is `revoked` above a lower height.
    ///
    /// Members may have been told this block's `effects`, and have replaced what did not settle. So each batch
    /// says which of its requests those were, and they do not settle in the copy either.
    ///
    /// `left_out` gathers the payments that the cut has dropped so far. Their returns and notices are refused.
    pub fn copy_without(
        &self,
        (cluster, rules): (ClusterId, RulesVersion),
        revoked: &[(Identity, Height)],
        effects: &[Effect],
        left_out: &mut BTreeSet<(MemberId, PaymentId)>,
    ) -> Bytes {
        if self.bytes.is_empty() {
            return Bytes::new();
        }
        let (body, required) = (self.open(rules), self.id.required_timeline(cluster, rules));
        let revoked = revoked.iter().filter(|(_, above)| self.id.height > *above);
        let revoked = Vec::from_iter(revoked.map(|(key, _)| *key));
        let (mut parcels, mut bytes, mut effects) = (Vec::new(), Vec::new(), effects.iter());
        for mut batch in body.batches {
            let is_kept =
                required.is_none_or(|it| it == batch.timeline) && !batch.relies_on(&revoked);
            for (effect, at) in effects.by_ref().take(batch.requests.len()).zip(0..=u16::MAX) {
                let operation = &batch.requests[usize::from(at)].operation;
                let returned = operation.earlier_payment();
                let refusal = match effect {
                    Effect::Recorded(Outcome::Settled)
                        if returned.is_some_and(|it| left_out.contains(&it)) =>
                    {
                        Some(Refusal::UnknownPayment)
                    }
                    // What the backup or the archive holds may be blocks that this cut replaces.
                    Effect::Recorded(Outcome::Settled) if operation.floor().is_some() => None,
                    Effect::Recorded(Outcome::Settled) => {
                        if !is_kept {
                            left_out.extend(operation.returnable_as(batch.client.member));
                        }
                        continue;
                    }
                    Effect::Recorded(Outcome::Refused(refusal)) => Some(*refusal),
                    _ => None,
                };
                batch.annex.unsettled.insert(at, refusal);
            }
            if is_kept {
                codec::encode_into(&batch, &mut bytes);
                // The cut may drop the activation of this batch's rules. Its parcel is then read no further.
                if batch.rules_min() > RulesVersion::V3 {
                    parcels.push(std::mem::take(&mut bytes));
                }
            }
        }
        parcels.push(bytes);
        // A gateway numbers its batches by their places in a parcel, so none may take this one for its own.
        let ticket = Ticket { replica: ReplicaId(0), incarnation: Incarnation(0), number: 0 };
        let time = BlockTime { time: body.time, elapsed_us: body.elapsed_us };
        let parcels =
            Vec::from_iter(parcels.into_iter().map(|it| Parcel { ticket, bytes: it.into() }));
        Self::pack_with(time, &body.salt, &body.support, &parcels)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Batch, ClientId, KeyId, TIMELINE_TERMS, Timestamp};

    #[test]
    fn a_copy_drops_revoked_keys_and_batches_of_an_ended_timeline_and_can_be_copied_again() {
        let (cluster, member) = (ClusterId::default(), MemberId(1));
        let [old, new] = [1, 2].map(|nth| Term(nth * TIMELINE_TERMS));
        let batches = [(1, old), (2, old), (2, Term(0))].map(|(key, term)| Batch {
            client: ClientId { member, number: 1 },
            key: KeyId(key),
            timeline: TimelineId::of(cluster, term),
            requests: Vec::new(),
            annex: Default::default(),
        });
        let ticket = Ticket { replica: ReplicaId(1), incarnation: Incarnation(1), number: 1 };
        let parcel = Parcel { ticket, bytes: batches.iter().flat_map(codec::encode).collect() };
        let mut block = Block {
            id: BlockId { term: Term(old.0 + 1), height: Height(1) },
            bytes: Block::pack(Timestamp(7), &[0; 32], &[parcel]),
        };
        for _ in 0..2 {
            block.bytes = block.copy_without(
                (cluster, RulesVersion::V3),
                &[(batches[0].sender(), Height(0)), (batches[1].sender(), Height(1))],
                &[],
                &mut BTreeSet::new(),
            );
            block.id.term = new;
            let body = block.open(RulesVersion::V3);
            assert_eq!((body.time, &body.batches[..]), (Timestamp(7), &batches[1..2]));
        }
        assert_eq!(block.id.required_timeline(cluster, RulesVersion::V3), None);
        assert!(block.id.required_timeline(cluster, RulesVersion::V2).is_some());
    }
}

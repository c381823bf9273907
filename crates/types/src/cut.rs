//! The blocks with which a recovery replaces the end of a log, in order to leave out what revoked keys sent.
//!
//! They have the first term of the new timeline, which no leader has. Their batches were ordered in the old
//! timeline, and still name that one, since members have signed its name.

use bytes::Bytes;

use crate::{
    Block, BlockId, BlockTime, ClusterId, Identity, Incarnation, Parcel, ReplicaId, RulesVersion,
    Term, Ticket, TimelineId,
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

impl Block {
    /// The bytes of a block with the same times, and with the batches that this one could record, except
    /// those that rely on a `revoked` key.
    pub fn copy_without(&self, cluster: ClusterId, revoked: &[Identity]) -> Bytes {
        if self.bytes.is_empty() {
            return Bytes::new();
        }
        let rules = RulesVersion::NEWEST;
        let (body, required) = (self.open(rules), self.id.required_timeline(cluster, rules));
        let mut bytes = Vec::new();
        for (batch, span) in body.batches.iter().zip(&body.spans) {
            if required.is_none_or(|it| it == batch.timeline) && !batch.relies_on(revoked) {
                bytes.extend_from_slice(&self.bytes[span.start as usize..span.end as usize]);
            }
        }
        // A gateway numbers its batches by their places in a parcel, so none may take this one for its own.
        let ticket = Ticket { replica: ReplicaId(0), incarnation: Incarnation(0), number: 0 };
        let time = BlockTime { time: body.time, elapsed_us: body.elapsed_us };
        Self::pack_with(time, &body.salt, &body.support, &[Parcel { ticket, bytes: bytes.into() }])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Batch, ClientId, Height, KeyId, MemberId, TIMELINE_TERMS, Timestamp, codec};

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
            block.bytes = block.copy_without(cluster, &[batches[0].sender()]);
            block.id.term = new;
            let body = block.open(RulesVersion::V3);
            assert_eq!((body.time, &body.batches[..]), (Timestamp(7), &batches[1..2]));
        }
        assert_eq!(block.id.required_timeline(cluster, RulesVersion::V3), None);
        assert!(block.id.required_timeline(cluster, RulesVersion::V2).is_some());
    }
}

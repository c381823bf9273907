//! The messages of many batches, a level of their trees at a time, so that SHA-256 fills the processor's lanes.

use super::{
    BATCH_PREFIX, GROUP_LEAVES, RequestHasher, SignedMessage, prefixed, share_their_stamp,
    write_group, write_salted,
};
use crate::{Batch, ClusterId, Detailed, Digest, Expiry, leaf::Message, merkle::Node};

/// The inputs of one level's hashes, end to end.
struct Level {
    inputs: Message,
    ends: Vec<usize>,
}

impl Level {
    #[inline(always)]
    fn push(&mut self, write: impl FnOnce(&mut Message)) {
        write(&mut self.inputs);
        self.ends.push(self.inputs.0.len());
    }

    /// Hashes the inputs, and makes way for the next level's.
    fn finish(&mut self) -> Vec<Node> {
        let mut start = 0;
        let input = |end| &self.inputs.0[std::mem::replace(&mut start, end)..end];
        let hashes = kestrel_ed25519::sha256_each(&Vec::from_iter(self.ends.drain(..).map(input)));
        self.inputs.clear();
        hashes
    }
}

impl Batch {
    /// The [`signed_message`](Self::signed_message) of each batch, with its salt and its expiry.
    pub fn signed_messages(
        cluster: ClusterId,
        all: &[(&Self, Digest, Expiry)],
    ) -> Vec<SignedMessage> {
        let count = all.iter().map(|(batch, ..)| batch.requests.len()).sum();
        let inputs = Message(Vec::with_capacity(128 * count));
        let mut level = Level { inputs, ends: Vec::with_capacity(count) };
        let hashers =
            || all.iter().map(|(it, salt, _)| (*it, RequestHasher::new(*salt, it.client.number)));

        // For each request, the position of its stamp. A request with details shares its stamp with no other.
        let (mut stamped, mut detailed) = (Vec::with_capacity(count), Vec::new());
        for (batch, hasher) in hashers() {
            let mut before = None;
            for request in &batch.requests {
                if !before.replace(request).is_some_and(|before| share_their_stamp(before, request))
                {
                    level.push(|to| hasher.write_own_stamp(to, request));
                }
                stamped.push(level.ends.len() - 1);
                detailed.extend(request.operation.detailed().map(|it| (level.ends.len() - 1, it)));
            }
        }
        let mut stamps = level.finish();

        Detailed::hash_all(detailed.iter().map(|(_, it)| *it));
        detailed
            .iter()
            .for_each(|(at, it)| level.push(|to| write_salted(to, &stamps[*at], it.hash())));
        detailed.iter().zip(level.finish()).for_each(|((at, _), salted)| stamps[*at] = salted);

        let mut stamped = stamped.into_iter();
        for (batch, hasher) in hashers() {
            for (request, at) in batch.requests.iter().zip(&mut stamped) {
                level.push(|to| hasher.write_leaf(to, &stamps[at], request));
            }
        }
        let mut leaves = level.finish().into_iter();

        for some in all.iter().flat_map(|(batch, ..)| batch.requests.chunks(GROUP_LEAVES)) {
            level.push(|to| write_group(to, leaves.by_ref().take(some.len())));
        }
        let mut groups = level.finish().into_iter();

        for (batch, _, expires) in all {
            let own = groups.by_ref().take(batch.requests.len().div_ceil(GROUP_LEAVES));
            level.push(|to| batch.scope(cluster, *expires).write(to, own));
        }
        level.finish().into_iter().map(|hash| prefixed(BATCH_PREFIX, hash)).collect()
    }
}

#[cfg(test)]
mod tests {
    use rand::{prelude::*, rngs::StdRng};

    use crate::*;

    fn request(random: &mut StdRng) -> Request {
        let reference = Some("r".repeat(random.random_range(0..=TEXT_BYTES_MAX)).into());
        let transfer = Transfer {
            reference,
            ..Transfer::new(AccountId(1), AccountId(2), Amount(random.random()))
        };
        let (id, details) = (PaymentId(random.random()), vec![7; random.random_range(0..400)]);
        let operation = match random.random_range(0..5) {
            0 => Operation::Transfer(transfer),
            1 => Operation::Linked([transfer.clone(), transfer].into()).with_id(id),
            2 => Operation::Accept { payer: MemberId(3), id },
            3 => Operation::offer(id, transfer, 9),
            _ => Operation::offer(id, transfer, 9).with_details(Details::new(details).unwrap()),
        };
        Request { seq: Seq(random.random_range(0..2)), operation }
    }

    #[test]
    fn batches_together_have_the_messages_that_they_have_alone() {
        let random = &mut StdRng::seed_from_u64(1);
        for count in 0..40 {
            let batches = Vec::from_iter((0..count).map(|nth| {
                Batch {
                    client: ClientId { member: MemberId(nth), number: nth % 2 },
                    key: KeyId(1),
                    timeline: TimelineId(nth % 3),
                    requests: (0..[0, 1, 5, 32, 33, 70][random.random_range(0..6)])
                        .map(|_| request(random))
                        .collect(),
                    annex: Annex::default(),
                }
            }));
            let terms = |batch: &Batch| (Digest([batch.client.member.0 as u8; 32]), Expiry(count));
            // Copies have hashed no details yet.
            let (cluster, copies) = (ClusterId::default(), batches.clone());
            let all = Vec::from_iter(copies.iter().map(|it| (it, terms(it).0, terms(it).1)));
            let alone =
                batches.iter().map(|it| it.signed_message(cluster, terms(it).0, terms(it).1));
            assert!(alone.eq(Batch::signed_messages(cluster, &all)), "{count} batches");
        }
    }
}

//! The bytes that a member signs for a batch, and that approvers sign for an order.
//!
//! ```text
//! stamp(p) = S(0, salt, client, seq, p)
//! leaf     = S(1, stamp(0), operation)
//! leg(p)   = S(2, stamp(p), transfer)       a link's legs count from 1
//! group    = S(3, up to 32 leaves)
//! message  = prefix, S(4, cluster, timeline, member, key, expires, groups)
//! ```
//!
//! A request with details has `S(6, S(5, salt, client, seq, id), SHA-256(details))` in place of `stamp(0)`.
//!
//! `S(n, ...)` is SHA-256 of the byte `n` and the rest, so that any language can sign with its standard
//! library. An operation is written by the same encoder as in a receipt's leaf. The tree lets a receipt
//! show one request's signature without the rest of its batch, and the stamps blind that rest.

use ed25519_dalek::Signer;
use sha2::{Digest as _, Sha256};

use crate::{
    Batch, BatchSignature, ClientId, ClusterId, Digest, Expiry, Identity, KeyId, MemberId,
    MemberKey, Operation, Request, Seq, Signature, TimelineId, Transfer, leaf::Message,
    merkle::Node,
};

/// How many leaves a group has at most.
pub(crate) const GROUP_LEAVES: usize = 32;

pub(crate) const BATCH_PREFIX: &[u8; 15] = b"kestrel batch 1";
const ORDER_PREFIX: &[u8; 15] = b"kestrel order 1";

/// What Ed25519 signs: a prefix and a hash.
pub type SignedMessage = [u8; 47];

/// What a signature binds besides the requests.
#[derive(Clone, Copy)]
pub(crate) struct Scope {
    pub(crate) cluster: ClusterId,
    pub(crate) timeline: TimelineId,
    pub(crate) signer: Identity,
    pub(crate) expires: Expiry,
}

impl Scope {
    pub(crate) fn message(
        self,
        prefix: &[u8; 15],
        groups: impl IntoIterator<Item = Node>,
    ) -> SignedMessage {
        let Self { cluster, timeline, signer, expires } = self;
        let numbers = [timeline.0, signer.member.0, signer.key.0.into(), expires.0];
        let mut hasher = tagged(4).chain_update(cluster.0.0);
        hasher.update(numbers.map(u64::to_le_bytes).as_flattened());
        groups.into_iter().for_each(|group| hasher.update(group));
        prefixed(prefix, hasher)
    }
}

/// Hashes the requests of one client.
pub(crate) struct RequestHasher {
    salt: Digest,
    client: u64,
    buffer: Message,
}

impl RequestHasher {
    pub(crate) fn new(salt: Digest, client: u64) -> Self {
        Self { salt, client, buffer: Message::for_one_leaf() }
    }

    /// Part 0 is the request itself, and the others are the legs of a link.
    pub(crate) fn stamp(&self, seq: Seq, part: usize) -> Node {
        let numbers = [self.client, seq.0].map(u64::to_le_bytes);
        let hasher = tagged(0).chain_update(self.salt.0).chain_update(numbers.as_flattened());
        hasher.chain_update([part as u8]).finalize().into()
    }

    /// The stamp of the request itself. Requests with no number share theirs, and receipts show it. So one that
    /// salts details also depends on the payment id.
    pub(crate) fn own_stamp(&self, Request { seq, operation }: &Request) -> Node {
        if operation.details().is_none() {
            return self.stamp(*seq, 0);
        }
        let numbers = [self.client, seq.0].map(u64::to_le_bytes);
        let hasher = tagged(5).chain_update(self.salt.0).chain_update(numbers.as_flattened());
        hasher.chain_update(operation.payment_id().unwrap_or_default().0).finalize().into()
    }

    pub(crate) fn leaf(&mut self, request @ Request { seq, operation }: &Request) -> Node {
        let mut buffer = std::mem::take(&mut self.buffer);
        if let Operation::Linked(transfers) = operation.inner() {
            let leg = |(nth, transfer)| signed_leg(&self.stamp(*seq, nth + 1), transfer);
            buffer.clear().payment_id(operation.identified().map(|it| (it.id, it.created_s)));
            buffer.link(transfers.iter().enumerate().map(leg));
        } else {
            buffer.clear().operation(operation);
        }
        self.buffer = buffer;
        let stamp = self.own_stamp(request);
        let stamp = operation.detailed().map_or(stamp, |it| it.salted_by_stamp(&stamp));
        signed_leaf(&stamp, &self.buffer)
    }

    pub(crate) fn groups(&mut self, requests: &[Request]) -> impl Iterator<Item = Node> {
        requests.chunks(GROUP_LEAVES).map(|some| group(some.iter().map(|it| self.leaf(it))))
    }
}

pub(crate) fn prefixed(prefix: &[u8; 15], hasher: Sha256) -> SignedMessage {
    let mut message = [0; size_of::<SignedMessage>()];
    let (head, hash) = message.split_at_mut(prefix.len());
    head.copy_from_slice(prefix);
    hash.copy_from_slice(&hasher.finalize());
    message
}

pub(crate) fn tagged(tag: u8) -> Sha256 {
    Sha256::new_with_prefix([tag])
}

pub(crate) fn signed_leaf(stamp: &Node, operation: &Message) -> Node {
    tagged(1).chain_update(stamp).chain_update(operation).finalize().into()
}

pub(crate) fn signed_leg(stamp: &Node, transfer: &Transfer) -> Node {
    let mut bytes = Message::for_one_leaf();
    tagged(2).chain_update(stamp).chain_update(bytes.transfer(transfer)).finalize().into()
}

pub(crate) fn group(leaves: impl IntoIterator<Item = Node>) -> Node {
    leaves.into_iter().fold(tagged(3), Sha256::chain_update).finalize().into()
}

impl Batch {
    /// What its key signs. The `salt` is that key's [hash](MemberKey::hash).
    pub fn signed_message(
        &self,
        cluster: ClusterId,
        salt: Digest,
        expires: Expiry,
    ) -> SignedMessage {
        let scope = Scope { cluster, timeline: self.timeline, signer: self.sender(), expires };
        let mut hasher = RequestHasher::new(salt, self.client.number);
        scope.message(BATCH_PREFIX, hasher.groups(&self.requests))
    }

    /// The member and the key that it names.
    #[inline]
    pub fn sender(&self) -> Identity {
        Identity { member: self.client.member, key: self.key }
    }
}

/// Requests of one client, as they are signed.
#[derive(Clone, Copy, Debug)]
pub struct Order<'a> {
    /// The only cluster in which they may be recorded.
    pub cluster: ClusterId,
    /// The only timeline.
    pub timeline: TimelineId,
    /// The last date.
    pub expires: Expiry,
    /// The member's [number](ClientId::number) for the client.
    pub client: u64,
    /// The requests.
    pub requests: &'a [Request],
}

impl<'a> Order<'a> {
    /// The requests of a batch.
    pub fn of(batch: &'a Batch, cluster: ClusterId, expires: Expiry) -> Self {
        let Batch { client: ClientId { number: client, .. }, timeline, ref requests, .. } = *batch;
        Self { cluster, timeline, expires, client, requests }
    }

    /// What each of the operator's approvers signs. Its key and its salt are zero, so any key can submit it.
    pub fn message(self) -> SignedMessage {
        let anybody = Identity { member: MemberId::OPERATOR, key: KeyId(0) };
        self.message_for(ORDER_PREFIX, anybody, Digest::default())
    }

    fn message_for(self, prefix: &[u8; 15], signer: Identity, salt: Digest) -> SignedMessage {
        let Self { cluster, timeline, expires, client, requests } = self;
        let mut hasher = RequestHasher::new(salt, client);
        Scope { cluster, timeline, signer, expires }.message(prefix, hasher.groups(requests))
    }
}

impl MemberKey {
    /// What it signs for requests that it sends as one batch.
    pub fn message(&self, order: Order<'_>) -> SignedMessage {
        order.message_for(BATCH_PREFIX, self.identity, self.hash())
    }

    /// Signs requests that this key sends as one batch. `None` if it is only a bearer key.
    pub fn sign(&self, order: Order<'_>) -> Option<BatchSignature> {
        let signer = self.signer.as_ref()?;
        let signature = signer.sign(&self.message(order));
        Some(BatchSignature { expires: order.expires, signature })
    }

    /// The batch with this key's signature, or with none if it is only a bearer key.
    pub fn signed(&self, mut batch: Batch, cluster: ClusterId, expires: Expiry) -> Batch {
        batch.annex.signature = self.sign(Order::of(&batch, cluster, expires)).map(Box::new);
        batch
    }

    /// Approves an order of the operator's. `None` if it is only a bearer key.
    pub fn approve(&self, order: Order<'_>) -> Option<(KeyId, Signature)> {
        Some((self.identity.key, self.signer.as_ref()?.sign(&order.message())))
    }
}

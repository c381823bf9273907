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

mod many;

use ed25519_dalek::Signer;
use sha2::{Digest as _, Sha256, digest::Update};

use crate::{
    Batch, BatchSignature, ClientId, ClusterId, Digest, Expiry, Identity, KeyId, MemberId,
    MemberKey, Operation, PublicKey, Request, Seq, Signature, TimelineId, Transfer, leaf::Message,
    merkle::Node,
};

/// How many leaves a group has at most.
pub(crate) const GROUP_LEAVES: usize = 32;

pub(crate) const BATCH_PREFIX: &[u8; 15] = b"kestrel batch 1";
const ORDER_PREFIX: &[u8; 15] = b"kestrel order 1";
const PROOF_PREFIX: &[u8; 15] = b"kestrel proof 1";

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
        prefixed(prefix, hashed(|to| self.write(to, groups)))
    }

    #[inline]
    fn write(self, to: &mut impl Update, groups: impl IntoIterator<Item = Node>) {
        let Self { cluster, timeline, signer, expires } = self;
        let numbers = [timeline.0, signer.member.0, signer.key.0.into(), expires.0];
        write(to, 4, [&cluster.0.0, numbers.map(u64::to_le_bytes).as_flattened()]);
        groups.into_iter().for_each(|group| to.update(&group));
    }
}

/// Hashes the requests of one client.
#[derive(Clone, Copy)]
pub(crate) struct RequestHasher {
    salt: Digest,
    client: u64,
}

impl RequestHasher {
    pub(crate) fn new(salt: Digest, client: u64) -> Self {
        Self { salt, client }
    }

    /// Part 0 is the request itself, and the others are the legs of a link.
    pub(crate) fn stamp(self, seq: Seq, part: usize) -> Node {
        hashed(|to| self.write_stamp(to, 0, seq, &[part as u8]))
    }

    /// The stamp of the request itself. Requests with no number share theirs, and receipts show it. So one that
    /// salts details also depends on the payment id.
    pub(crate) fn own_stamp(self, request: &Request) -> Node {
        hashed(|to| self.write_own_stamp(to, request))
    }

    #[inline]
    fn write_own_stamp(self, to: &mut impl Update, Request { seq, operation }: &Request) {
        if operation.details().is_none() {
            return self.write_stamp(to, 0, *seq, &[0]);
        }
        self.write_stamp(to, 5, *seq, &operation.payment_id().unwrap_or_default().0);
    }

    #[inline(always)]
    fn write_stamp(self, to: &mut impl Update, tag: u8, seq: Seq, last: &[u8]) {
        write(to, tag, [&self.salt.0, &self.client.to_le_bytes(), &seq.0.to_le_bytes(), last]);
    }

    /// Appends the input of a request's leaf.
    #[inline]
    fn write_leaf(self, to: &mut Message, stamp: &Node, Request { seq, operation }: &Request) {
        write_leaf_head(to, stamp);
        if let Operation::Linked(transfers) = operation.inner() {
            let leg = |(nth, transfer)| signed_leg(&self.stamp(*seq, nth + 1), transfer);
            to.payment_id(operation.identified().map(|it| (it.id, it.created_s)));
            to.link(transfers.iter().enumerate().map(leg));
        } else {
            to.operation(operation);
        }
    }

    pub(crate) fn leaves(self, requests: &[Request]) -> impl Iterator<Item = Node> {
        let (mut input, mut last) = (Message::for_one_leaf(), None::<(&Request, Node)>);
        requests.iter().map(move |request| {
            let shared = last.filter(|(before, _)| share_their_stamp(before, request));
            let (_, stamp) =
                *last.insert(shared.unwrap_or_else(|| (request, self.own_stamp(request))));
            let stamp = request.operation.detailed().map_or(stamp, |it| it.salted_by_stamp(&stamp));
            self.write_leaf(input.clear(), &stamp, request);
            Sha256::digest(&input).into()
        })
    }

    pub(crate) fn groups(self, requests: &[Request]) -> impl Iterator<Item = Node> {
        requests.chunks(GROUP_LEAVES).map(move |some| group(self.leaves(some)))
    }
}

/// Whether two requests of one client surely have the same stamp.
#[inline]
fn share_their_stamp(first: &Request, second: &Request) -> bool {
    first.seq == second.seq && [first, second].iter().all(|it| it.operation.details().is_none())
}

pub(crate) fn prefixed(prefix: &[u8; 15], hash: Node) -> SignedMessage {
    let mut message = [0; size_of::<SignedMessage>()];
    let (head, rest) = message.split_at_mut(prefix.len());
    head.copy_from_slice(prefix);
    rest.copy_from_slice(&hash);
    message
}

/// The SHA-256 of all that `write` writes.
#[inline]
pub(crate) fn hashed(write: impl FnOnce(&mut Sha256)) -> Node {
    let mut hasher = Sha256::new();
    write(&mut hasher);
    hasher.finalize().into()
}

/// Appends the input of `S(tag, parts...)`.
#[inline(always)]
pub(crate) fn write<const N: usize>(to: &mut impl Update, tag: u8, parts: [&[u8]; N]) {
    to.update(&[tag]);
    for part in parts {
        to.update(part);
    }
}

#[inline]
pub(crate) fn write_salted(to: &mut impl Update, stamp: &Node, details: &Node) {
    write(to, 6, [stamp, details]);
}

#[inline]
fn write_leaf_head(to: &mut impl Update, stamp: &Node) {
    write(to, 1, [stamp]);
}

#[inline]
fn write_group(to: &mut impl Update, leaves: impl IntoIterator<Item = Node>) {
    write(to, 3, []);
    leaves.into_iter().for_each(|leaf| to.update(&leaf));
}

pub(crate) fn signed_leaf(stamp: &Node, operation: &Message) -> Node {
    hashed(|to| {
        write_leaf_head(to, stamp);
        Update::update(to, operation.as_ref());
    })
}

pub(crate) fn signed_leg(stamp: &Node, transfer: &Transfer) -> Node {
    hashed(|to| write(to, 2, [stamp, Message::for_one_leaf().transfer(transfer).as_ref()]))
}

pub(crate) fn group(leaves: impl IntoIterator<Item = Node>) -> Node {
    hashed(|to| write_group(to, leaves))
}

impl Update for Message {
    #[inline(always)]
    fn update(&mut self, bytes: &[u8]) {
        self.0.extend_from_slice(bytes);
    }
}

impl Batch {
    /// What its key signs. The `salt` is that key's [hash](MemberKey::hash).
    pub fn signed_message(
        &self,
        cluster: ClusterId,
        salt: Digest,
        expires: Expiry,
    ) -> SignedMessage {
        let hasher = RequestHasher::new(salt, self.client.number);
        self.scope(cluster, expires).message(BATCH_PREFIX, hasher.groups(&self.requests))
    }

    fn scope(&self, cluster: ClusterId, expires: Expiry) -> Scope {
        Scope { cluster, timeline: self.timeline, signer: self.sender(), expires }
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
        let hasher = RequestHasher::new(salt, client);
        Scope { cluster, timeline, signer, expires }.message(prefix, hasher.groups(requests))
    }
}

/// What a new key signs, to show that somebody holds it. It names no cluster, since `init` takes approvers too.
pub fn registration_message(
    identity: Identity,
    hash: Digest,
    public_key: PublicKey,
) -> SignedMessage {
    let numbers = [identity.member.0, identity.key.0.into()].map(u64::to_le_bytes);
    prefixed(
        PROOF_PREFIX,
        hashed(|to| write(to, 7, [numbers.as_flattened(), &hash.0, &public_key.0.0])),
    )
}

impl MemberKey {
    /// Its signature on its own [registration](registration_message), if it is a signing key.
    pub fn proof(&self) -> Option<Signature> {
        let message = registration_message(self.identity, self.hash(), self.public_key()?);
        Some(self.signer.as_ref()?.sign(&message))
    }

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

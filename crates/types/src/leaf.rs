//! The tree of a block's requests: what each leaf is the hash of.
//!
//! ```text
//! leaf     = blind, effect, member, client number, seq, operation, zeros to a multiple of 128
//! transfer = from, to, amount, text
//! ```
//!
//! A linked operation holds the blinded hash of each transfer rather than the transfer itself, so
//! that one payee's receipt need not show what the others got. `docs/receipts.md` has every byte.

use crate::{
    Admin, Body, ClientId, Digest, Effect, Operation, Outcome, Salt, Seq, Transfer,
    merkle::{self, Blind, Domain, HASHES_AT_ONCE, Node},
};

const REQUEST: Domain = Domain::named("kestrel request v1");
const LEG: Domain = Domain::named("kestrel leg v1");

/// Leaves are padded to a multiple of this. All but a few fit in one, and are hashed together.
const LEAF_BYTES: usize = 128;

/// The `requests_root` of a block whose requests had these effects.
pub fn requests_root(body: &Body, effects: &[Effect]) -> Digest {
    let mut leaves = vec![Node::default(); effects.len()];
    request_leaves(body, effects, 0, &mut leaves);
    merkle::root(leaves)
}

/// Fills `leaves` with those of the requests from index `first` on. Threads can share a block so.
pub fn request_leaves(body: &Body, effects: &[Effect], first: usize, leaves: &mut [Node]) {
    let mut requests = body.requests().zip(effects).enumerate().skip(first);
    let mut blind_stream = blinds_from(&body.salt, first);
    let mut blinds = [Blind::default(); HASHES_AT_ONCE];
    let mut message = Message(Vec::with_capacity(HASHES_AT_ONCE.min(leaves.len()) * LEAF_BYTES));
    let mut long = Vec::new();
    for leaves in leaves.chunks_mut(HASHES_AT_ONCE) {
        let blinds = &mut blinds[..leaves.len()];
        blind_stream.fill(blinds.as_flattened_mut());
        message.0.clear();
        for (nth, blind) in blinds.iter().enumerate() {
            let Some((index, ((client, request), effect))) = requests.next() else { break };
            let leg = |leg, transfer: &_| leg_hash(&leg_blind(&body.salt, index, leg), transfer);
            message.head(blind, *effect, client, request.seq).operation(&request.operation, leg);
            message.pad();
            if message.0.len() > (nth + 1) * LEAF_BYTES {
                long.push((nth, REQUEST.hash(&message.0[nth * LEAF_BYTES..])));
                message.0.truncate((nth + 1) * LEAF_BYTES);
            }
        }
        message.0.resize(leaves.len() * LEAF_BYTES, 0);
        REQUEST.hash_each(message.0.as_chunks::<LEAF_BYTES>().0.iter(), leaves);
        for (nth, hash) in long.drain(..) {
            leaves[nth] = hash;
        }
    }
}

/// The blinds of the requests from index `first` on, end to end.
pub(crate) fn blinds_from(salt: &Salt, first: usize) -> blake3::OutputReader {
    let mut stream = blake3::Hasher::new_keyed(salt).update(b"kestrel blinds v1").finalize_xof();
    stream.set_position((first * size_of::<Blind>()) as u64);
    stream
}

/// The blind of one transfer of the linked request at `index`.
pub(crate) fn leg_blind(salt: &Salt, index: usize, leg: usize) -> Blind {
    let hash = Domain(*salt).hash([index as u64, leg as u64].map(u64::to_le_bytes).as_flattened());
    std::array::from_fn(|byte| hash[byte])
}

/// What stands for one transfer in the leaf of a linked request.
pub(crate) fn leg_hash(blind: &Blind, transfer: &Transfer) -> Node {
    LEG.hash(&Message(Vec::with_capacity(LEAF_BYTES)).bytes(blind).transfer(transfer).0)
}

/// The bytes of a leaf, as they are being written.
#[derive(Default)]
pub(crate) struct Message(Vec<u8>);

impl Message {
    pub(crate) fn head(
        &mut self,
        blind: &Blind,
        effect: Effect,
        client: ClientId,
        seq: Seq,
    ) -> &mut Self {
        let effect = match effect {
            Effect::Recorded(Outcome::Settled) => [0, 0],
            Effect::Recorded(Outcome::Refused(refusal)) => [1, refusal as u8],
            Effect::Duplicate => [2, 0],
            Effect::OverBound => [3, 0],
            Effect::KeyRevoked => [4, 0],
            Effect::Suspended => [5, 0],
            Effect::Retired => [6, 0],
        };
        self.bytes(blind).bytes(&effect).numbers([client.member.0, client.number, seq.0])
    }

    /// Appends `operation`, with `leg` to hash each transfer of a link.
    pub(crate) fn operation(
        &mut self,
        operation: &Operation,
        leg: impl Fn(usize, &Transfer) -> Node,
    ) -> &mut Self {
        match operation {
            Operation::Transfer(transfer) => self.tag(0).transfer(transfer),
            Operation::Linked(transfers) => {
                self.link(transfers.iter().enumerate().map(|(nth, transfer)| leg(nth, transfer)))
            }
            Operation::Hold(hold) => {
                self.tag(2).numbers([hold.id.0, hold.lifetime_ms]).transfer(&hold.transfer)
            }
            Operation::Confirm(confirm) => {
                self.tag(3).numbers([confirm.id.0]).transfer(&confirm.transfer)
            }
            Operation::Release(hold) => self.tag(4).numbers([hold.0]),
            Operation::Admin(admin) => self.admin(admin),
        }
    }

    pub(crate) fn link(&mut self, legs: impl ExactSizeIterator<Item = Node>) -> &mut Self {
        self.tag(1).numbers([legs.len() as u64]);
        legs.fold(self, |message, leg| message.bytes(&leg))
    }

    pub(crate) fn hash(&mut self) -> Node {
        self.pad();
        REQUEST.hash(&self.0)
    }

    fn admin(&mut self, admin: &Admin) -> &mut Self {
        match *admin {
            Admin::AddMember { member, ref name } => self.tag(16).numbers([member.0]).text(name),
            Admin::AddKey { member, key, hash } => {
                self.tag(17).numbers([member.0, key.0.into()]).bytes(&hash.0)
            }
            Admin::RevokeKey { member, key } => self.tag(18).numbers([member.0, key.0.into()]),
            Admin::OpenAccount { account, owner, currency } => {
                self.tag(19).numbers([account.0, owner.0]).bytes(&currency.letters())
            }
            Admin::SetFrozen { account, frozen } => {
                self.tag(20).numbers([account.0]).tag(frozen.into())
            }
            Admin::CloseAccount { account } => self.tag(21).numbers([account.0]),
            Admin::Issue { account, amount } => self.tag(22).numbers([account.0, amount.0]),
            Admin::SetOverdraft { account, limit } => self.tag(23).numbers([account.0, limit.0]),
            Admin::SetDebitCap { member, currency, cap } => {
                self.tag(24).numbers([member.0]).bytes(&currency.letters());
                self.optional(cap.map(|cap| cap.0))
            }
            Admin::SetLimits { member, change } => {
                self.tag(25).numbers([member.0]);
                self.optional(change.ranges_max).optional(change.holds_max);
                self.optional(change.transfers_per_second).optional(change.history_bytes_per_day);
                self.optional(change.weight).optional(change.suspended)
            }
            Admin::RetireClients { member, first, last } => {
                self.tag(26).numbers([member.0, first, last])
            }
            Admin::ReleaseHolds { member, lasting_until } => {
                self.tag(27).numbers([member.0, lasting_until.0])
            }
            Admin::ActivateRules { rules, ref without } => {
                self.tag(31).numbers([rules.0.into(), without.len() as u64]);
                without.iter().fold(self, |message, replica| message.numbers([replica.0.into()]))
            }
        }
    }

    fn optional(&mut self, number: Option<impl Into<u64>>) -> &mut Self {
        self.tag(number.is_some().into()).numbers([number.map_or(0, Into::into)])
    }

    fn transfer(&mut self, transfer: &Transfer) -> &mut Self {
        self.numbers([transfer.from.0, transfer.to.0, transfer.amount.0]);
        match &transfer.reference {
            None => self.tag(0),
            Some(reference) => self.tag(1).text(reference),
        }
    }

    fn text(&mut self, text: &str) -> &mut Self {
        self.numbers([text.len() as u64]).bytes(text.as_bytes())
    }

    fn numbers<const N: usize>(&mut self, numbers: [u64; N]) -> &mut Self {
        self.bytes(numbers.map(u64::to_le_bytes).as_flattened())
    }

    fn tag(&mut self, tag: u8) -> &mut Self {
        self.bytes(&[tag])
    }

    #[inline]
    fn bytes(&mut self, bytes: &[u8]) -> &mut Self {
        self.0.extend_from_slice(bytes);
        self
    }

    fn pad(&mut self) {
        self.0.resize(self.0.len().next_multiple_of(LEAF_BYTES), 0);
    }
}

//! Runs of batches that are signed, forged, expired, approved, or beyond their key's role.

use kestrel_types::{
    AccountId, Admin, Amount, Annex, Approval, Batch, ClientId, ClusterId, Credential, Digest,
    Expiry, Height, Identity, KeyId, MemberId, MemberKey, ORDER_CLIENTS, Operation, Order, Policy,
    PublicKey, Request, Role, Seq, TimelineId, Timestamp, Transfer, codec,
};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

const OPERATOR: MemberId = MemberId::OPERATOR;
const BEARER: u32 = 0;
const FULL: u32 = 10;
const APPROVERS: [u32; 2] = [11, 12];
/// The keys that come and go. The last is in another thousand.
const PASSING: [u32; 6] = [13, 14, 15, 16, 17, 1013];
const NEVER: Expiry = Expiry(u64::MAX);

/// A member's signing key.
pub fn signing_key(member: MemberId, id: u32) -> MemberKey {
    let seed = blake3::hash(&codec::encode(&(member, id))).into();
    MemberKey::signing(Identity { member, key: KeyId(id) }, seed)
}

fn register(member: MemberId, id: u32, role: Role) -> Admin {
    let key = signing_key(member, id);
    Admin::adding(key.identity, key.credential(role))
}

/// Only rules 5 read it.
fn register_approver(id: u32, prover: u32) -> Admin {
    let key = signing_key(OPERATOR, id);
    Admin::adding_proven(
        key.identity,
        key.credential(Role::Approver),
        signing_key(OPERATOR, prover).proof(),
    )
}

pub(crate) struct SignedTraffic {
    random: ChaCha8Rng,
    pub(crate) cluster: ClusterId,
    /// Whether approvers may come with their proofs.
    pub(crate) has_proofs: bool,
    /// The last number of each member, far above those of the other traffic.
    seqs: [u64; 2],
}

impl SignedTraffic {
    pub(crate) fn new(seed: u64) -> Self {
        let random = ChaCha8Rng::seed_from_u64(!seed);
        Self { random, cluster: ClusterId::default(), has_proofs: true, seqs: [1 << 40; 2] }
    }

    /// Mostly nothing. A run may require signatures, and ends by allowing bearer keys again.
    pub(crate) fn run(&mut self) -> Vec<Batch> {
        if !self.random.random_bool(0.04) {
            return Vec::new();
        }
        let lasting =
            [register(OPERATOR, FULL, Role::Full), register(MemberId(1), FULL, Role::Full)];
        let approvers = APPROVERS.map(|id| match self.has_proofs {
            true => register_approver(id, id),
            false => register(OPERATOR, id, Role::Approver),
        });
        let lasting = lasting.into_iter().chain(approvers);
        let mut batches = vec![self.batch(OPERATOR, BEARER, lasting.map(command).collect())];
        let (requires_signatures, approvals) =
            (self.random.random_bool(0.8), self.pick(&[0, 1, 2, 9]));
        batches.push(self.set_policy(Policy { requires_signatures, approvals }));
        batches.extend((0..10).map(|_| self.any_batch()));
        let beyond =
            self.batch(MemberId(1), FULL, vec![command(register(MemberId(1), 2000, Role::Full))]);
        batches.push(signing_key(MemberId(1), FULL).signed(beyond, self.cluster, NEVER));
        let issue = |amount| Admin::Issue { account: AccountId(1), amount: Amount(amount) };
        batches.push(self.order([issue(0), issue(5)]));
        batches.push(self.set_policy(Policy::default()));
        batches
    }

    fn set_policy(&mut self, policy: Policy) -> Batch {
        self.order([Admin::SetPolicy { policy }])
    }

    fn order<const N: usize>(&mut self, commands: [Admin; N]) -> Batch {
        let mut batch = self.batch(OPERATOR, FULL, commands.map(command).into());
        self.approve(&mut batch, &APPROVERS, NEVER);
        signing_key(OPERATOR, FULL).signed(batch, self.cluster, NEVER)
    }

    fn any_batch(&mut self) -> Batch {
        let (member, passing) = (MemberId(self.pick(&[0, 1])), self.pick(&PASSING));
        let id = self.pick(&[FULL, FULL, FULL, FULL, passing, passing, BEARER, APPROVERS[0]]);
        let operations =
            (0..self.pick(&[1, 1, 2])).map(|_| self.operation(member, passing)).collect();
        let mut batch = self.batch(member, id, operations);
        if self.random.random_bool(if member == OPERATOR { 0.6 } else { 0.05 }) {
            let [one, other] = APPROVERS;
            let second = self.pick(&[other, other, other, one, FULL, passing]);
            let (count, expires) = (self.pick(&[1, 2, 2]), self.expiry());
            self.approve(&mut batch, &[one, second][..count], expires);
        }
        let mut key = signing_key(member, id);
        match self.random.random_range(0..20) {
            0 => return batch,
            1 => key.signer = signing_key(member, id + 1).signer,
            _ if id == BEARER => return batch,
            _ => {}
        }
        let mut batch = key.signed(batch, self.cluster, self.expiry());
        batch.client.number += u64::from(self.random.random_bool(0.05));
        batch
    }

    fn operation(&mut self, sender: MemberId, id: u32) -> Operation {
        let (member, key) =
            (self.pick(&[sender, sender, sender, OPERATOR, MemberId(1)]), KeyId(id));
        command(match self.random.random_range(0..10) {
            0 if self.has_proofs && member == OPERATOR => {
                register_approver(id, self.pick(&[id, id, FULL]))
            }
            0..3 => register(member, id, self.pick(&Role::ALL)),
            3 => {
                let taken = signing_key(OPERATOR, APPROVERS[0]).public_key();
                let public_key = self.pick(&[None, taken, Some(PublicKey(Digest::default()))]);
                let credential =
                    Credential { public_key, role: self.pick(&Role::ALL), ..Credential::default() };
                Admin::RegisterKey { member, key, credential }
            }
            4 => Admin::RevokeKey { member, key },
            5 => Admin::Issue { account: AccountId(1), amount: Amount(5) },
            6 => match id {
                13 => Admin::ConfirmDate { date: Timestamp(0) },
                14 => Admin::SetFloor {
                    height: Height(self.pick(&[0, u64::MAX])),
                    parent: Digest::default(),
                },
                15 | 16 => {
                    let first = ORDER_CLIENTS.start - self.pick(&[0, 1]);
                    Admin::RetireClients { member, first, last: ORDER_CLIENTS.start }
                }
                _ => Admin::SetFrozen { account: AccountId(1), frozen: false },
            },
            _ => {
                let from = AccountId(4 + sender.0);
                return Operation::Transfer(Transfer::new(from, AccountId(2), Amount(1)));
            }
        })
    }

    fn batch(&mut self, member: MemberId, id: u32, operations: Vec<Operation>) -> Batch {
        let seq = &mut self.seqs[member.0 as usize];
        let request = |operation| {
            *seq += 1;
            Request { seq: Seq(*seq), operation }
        };
        Batch {
            client: ClientId { member, number: 0 },
            key: KeyId(id),
            timeline: TimelineId::FIRST,
            requests: operations.into_iter().map(request).collect(),
            annex: Annex::default(),
        }
    }

    fn approve(&self, batch: &mut Batch, ids: &[u32], expires: Expiry) {
        let order = Order::of(batch, self.cluster, expires);
        let signatures =
            ids.iter().filter_map(|id| signing_key(OPERATOR, *id).approve(order)).collect();
        batch.annex.approval = Some(Box::new(Approval { expires, signatures }));
    }

    fn expiry(&mut self) -> Expiry {
        if self.random.random_bool(0.1) { Expiry(self.pick(&[0, 1, 2])) } else { NEVER }
    }

    fn pick<T: Copy>(&mut self, among: &[T]) -> T {
        *among.choose(&mut self.random).expect("not empty")
    }
}

fn command(admin: Admin) -> Operation {
    Operation::Admin(admin.into())
}

//! Signed offers and acceptances, in the batches and blocks that gateways and a leader would make of them.

use std::collections::VecDeque;

use kestrel_ledger::{Genesis, GenesisAccount, GenesisMember};
use kestrel_types::{
    AccountId, Amount, Annex, BATCH_REQUESTS_MAX, Batch, Block, BlockId, BlockTime, ClientId,
    ClusterId, Credential, Currency, Details, Digest, Expiry, Height, HoldId, Identified, Identity,
    Incarnation, KeyId, MemberId, MemberKey, Operation, Parcel, PaymentId, PublicKey, ReplicaId,
    Request, Role, Seq, Term, Ticket, TimelineId, Timestamp, Transfer, codec,
};
use rand::{prelude::*, rngs::StdRng};
use rayon::prelude::*;

use crate::Args;

const BEARER: KeyId = KeyId(0);
const SIGNING: KeyId = KeyId(1);
const FEE_SHARE: f64 = 0.05;
const ACCEPTED_AFTER_US: u64 = 300_000;
/// The old ids are far older than any payment may be dated.
const BEGINNING_US: u64 = 1_800_000_000_000_000;
/// A prime that scatters a member's popular accounts over the table.
const SCATTER: u64 = 2_654_435_761;

pub(crate) struct Traffic<'a> {
    args: &'a Args,
    random: StdRng,
    keys: Vec<MemberKey>,
    height: Height,
    now_us: u64,
    /// By member: when it may send again, and what waits for that.
    outboxes: Vec<(u64, Vec<Request>)>,
    /// By member: its last sequence number.
    numbers: Vec<u64>,
    /// When each falls due, and whose it is.
    acceptances: VecDeque<(u64, u64, Operation)>,
}

impl<'a> Traffic<'a> {
    pub(crate) fn new(args: &'a Args) -> Self {
        let mut random = StdRng::seed_from_u64(args.seed);
        let seeds = Vec::from_iter((0..=args.members).map(|id| (MemberId(id), random.random())));
        let key = |(member, seed)| MemberKey::signing(Identity { member, key: SIGNING }, seed);
        Self {
            args,
            random,
            keys: seeds.into_par_iter().map(key).collect(),
            height: Height(0),
            now_us: 0,
            outboxes: vec![Default::default(); args.members as usize + 1],
            numbers: vec![0; args.members as usize + 1],
            acceptances: VecDeque::new(),
        }
    }

    /// The operator has the first account, which takes the fees. The members have the others in turn.
    pub(crate) fn genesis(&self) -> Genesis {
        let member = |id| {
            let keys = vec![(BEARER, Digest::default())];
            GenesisMember { id: MemberId(id), name: "".into(), keys }
        };
        let credential = |key: &MemberKey| {
            let public =
                |it: &_| PublicKey(Digest(kestrel_types::VerifyingKey::from(it).to_bytes()));
            let public_key = key.signer.as_deref().map(public);
            (key.identity, Credential { hash: key.hash(), role: Role::Full, public_key })
        };
        let members = self.args.members;
        let account = |slot: u64| GenesisAccount {
            id: account_id(slot),
            owner: MemberId(slot.checked_sub(1).map_or(0, |nth| nth % members + 1)),
            currency: Currency::EUR,
            balance: Amount(10_000_000_000),
        };
        Genesis {
            members: (0..=members).map(member).collect(),
            credentials: self.keys.iter().map(credential).collect(),
            accounts: (0..self.args.accounts).into_par_iter().map(account).collect(),
            ..Genesis::default()
        }
    }

    /// Blocks that use up so many payment ids each, as cheaply as can be.
    pub(crate) fn old_ids(&mut self, blocks: usize, ids: usize) -> Vec<Block> {
        let firsts =
            Vec::from_iter((0..blocks).map(|_| (self.next_height(), self.random.random())));
        let block = |(height, seed): (Height, u64)| {
            let mut random = StdRng::seed_from_u64(seed);
            let batches = (0..ids / BATCH_REQUESTS_MAX).map(|_| {
                let member = random.random_range(1..=self.args.members);
                let old =
                    |_| request(Operation::Release(HoldId(1)).with_id(PaymentId(random.random())));
                batch(member, BEARER, height, (0..BATCH_REQUESTS_MAX).map(old).collect())
            });
            pack(height, Timestamp(0).into(), batches)
        };
        firsts.into_par_iter().map(block).collect()
    }

    /// The next blocks, each with its number of batches.
    pub(crate) fn blocks(&mut self, count: usize) -> Vec<(Block, usize)> {
        let cuts = Vec::from_iter((0..count).map(|_| (self.cut(), self.height, self.now_us)));
        let block = |(batches, height, now_us): (Vec<Batch>, Height, u64)| {
            let (count, time) = (batches.len(), Timestamp(BEGINNING_US + now_us));
            let sign = |batch: Batch| {
                if self.args.is_bare {
                    return Batch { key: BEARER, ..batch };
                }
                let key = &self.keys[batch.client.member.0 as usize];
                key.signed(batch, ClusterId::default(), Expiry(time.0 / 1_000_000 + 60))
            };
            let times = BlockTime { time, elapsed_us: self.args.block_us };
            (pack(height, times, batches.into_iter().map(sign)), count)
        };
        cuts.into_par_iter().map(block).collect()
    }

    fn next_height(&mut self) -> Height {
        self.height = self.height.next();
        self.height
    }

    /// The batches that leave while one block gathers.
    fn cut(&mut self) -> Vec<Batch> {
        self.now_us += self.args.block_us;
        let (height, now_us) = (self.next_height(), self.now_us);
        let operations = self.args.rate * self.args.block_us / 1_000_000;
        (0..if self.args.is_bare { operations } else { operations / 2 }).for_each(|_| self.pay());
        while let Some((_, payee, answer)) = self.acceptances.pop_front_if(|it| it.0 <= now_us) {
            self.outboxes[payee as usize].1.push(request(answer));
        }
        let mut batches = Vec::new();
        for (member, (free_us, waiting)) in (0..).zip(&mut self.outboxes) {
            if *free_us <= now_us && !waiting.is_empty() {
                // Members are out of step with each other.
                *free_us = now_us + self.args.interval_us * self.random.random_range(75..125) / 100;
                for requests in std::mem::take(waiting).chunks(BATCH_REQUESTS_MAX) {
                    for offer in requests.iter().filter_map(|it| it.operation.identified()) {
                        let to = offer.operation.transfers()[0].to;
                        let answer = Operation::Accept { payer: MemberId(member), id: offer.id };
                        let payee = owner(to, self.args.members);
                        self.acceptances.push_back((now_us + ACCEPTED_AFTER_US, payee, answer));
                    }
                    batches.push(batch(member, SIGNING, height, requests.to_vec()));
                }
            }
        }
        batches.shuffle(&mut self.random);
        batches
    }

    fn pay(&mut self) {
        let (payer, payee) = (self.zipf(self.args.members), self.zipf(self.args.members));
        let (from, other) = (self.account_of(payer), self.account_of(payee));
        let to =
            if from == other || self.random.random_bool(FEE_SHARE) { account_id(0) } else { other };
        if self.args.is_bare {
            let operation = Operation::Transfer(Transfer::new(from, to, Amount(self.zipf(1000))));
            self.numbers[payer as usize] += 1;
            let seq = Seq(self.numbers[payer as usize]);
            return self.outboxes[payer as usize].1.push(Request { seq, operation });
        }
        let reference = Some(format!("{:032x}", self.random.random::<u128>()).into());
        let transfer = Transfer { from, to, amount: Amount(self.zipf(100_000)), reference };
        let mut details = vec![0; self.args.details_bytes];
        self.random.fill(&mut details[..]);
        let operation = Operation::Offer { transfer, lifetime_ms: 10_000 }
            .with_details(Details::new(details).expect("the details are not too long"));
        let created_s = ((BEGINNING_US + self.now_us) / 1_000_000) as u32;
        let offer = Identified { id: PaymentId(self.random.random()), created_s, operation };
        self.outboxes[payer as usize].1.push(request(Operation::Identified(offer.into())));
    }

    fn account_of(&mut self, member: u64) -> AccountId {
        let Args { accounts, members, is_uniform, .. } = *self.args;
        let owned = (accounts - 1) / members;
        let rank = if is_uniform { self.random.random_range(0..owned) } else { self.zipf(owned) };
        account_id((rank + 7919 * member) % owned * SCATTER % owned * members + member)
    }

    /// From 1 to `count`.
    fn zipf(&mut self, count: u64) -> u64 {
        (((count + 1) as f64).powf(self.random.random()) as u64).min(count)
    }
}

const FIRST_ACCOUNT: u64 = 10_000_000_000;
const ACCOUNT_STEP: u64 = 9973;

/// Real accounts have sparse numbers of eleven digits or more.
fn account_id(slot: u64) -> AccountId {
    AccountId(FIRST_ACCOUNT + slot * ACCOUNT_STEP)
}

fn owner(account: AccountId, members: u64) -> u64 {
    ((account.0 - FIRST_ACCOUNT) / ACCOUNT_STEP).checked_sub(1).map_or(0, |nth| nth % members + 1)
}

fn request(operation: Operation) -> Request {
    Request { seq: Seq(0), operation }
}

fn batch(member: u64, key: KeyId, height: Height, requests: Vec<Request>) -> Batch {
    let has_ids = requests.iter().any(|it| it.operation.identified().is_some());
    let absent_through = Height(if has_ids { height.0 - 1 } else { 0 });
    Batch {
        client: ClientId { member: MemberId(member), number: 0 },
        key,
        timeline: TimelineId::FIRST,
        requests,
        annex: Annex { absent_through, ..Annex::default() },
    }
}

fn pack(height: Height, times: BlockTime, batches: impl Iterator<Item = Batch>) -> Block {
    let mut bytes = Vec::new();
    batches.for_each(|batch| codec::encode_into(&batch, &mut bytes));
    let ticket = Ticket { replica: ReplicaId(0), incarnation: Incarnation(0), number: height.0 };
    let bytes =
        Block::pack(times, &[height.0 as u8; 32], &[Parcel { ticket, bytes: bytes.into() }]);
    Block { id: BlockId { term: Term(1), height }, bytes }
}

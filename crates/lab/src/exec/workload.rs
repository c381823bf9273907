//! The traffic that executors are compared on.

use std::collections::VecDeque;

use kestrel_ledger::{Genesis, GenesisAccount, GenesisMember};
use kestrel_types::{
    AccountId, Admin, Amount, Annex, BATCH_REQUESTS_MAX, Batch, Block, BlockId, ClientId, Confirm,
    Currency, Dedup, Digest, Height, Hold, HoldId, Identified, Incarnation, KeyId, MemberId,
    Operation, Parcel, PaymentId, ReplicaId, Request, Seq, Term, Ticket, TimelineId, Timestamp,
    Transfer, codec,
};
use rand::{prelude::*, rngs::StdRng};
use serde::Serialize;

const MEMBERS: u64 = 900;
const GATEWAYS: usize = 7;
const HOT: AccountId = AccountId(1);
const AMOUNT_MAX: u64 = 100;
const CHAIN_LENGTH: usize = 1000;
/// As many as are made in 120 ms, at 500,000 a second.
const OPEN_OFFERS: usize = 60_000;

/// A prime that scatters popular accounts over the table, so that they share no cache line or page.
const SCATTER: u64 = 2_654_435_761;

/// A kind of traffic. Accounts are drawn by Zipf's law unless it says otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Workload {
    /// Every account is as likely as any other
    Uniform,
    /// The same, and each transfer has a reference of 32 bytes
    References,
    /// No account is hotter than Zipf's law makes it
    Zipf,
    /// 5% go to the fee account
    Hot5,
    /// 50% go to the fee account
    Hot50,
    /// All go to the fee account
    Hot100,
    /// A quarter go to an account that starts empty, and a quarter come out of it
    HotPayer,
    /// Every account starts with about one transfer's worth
    NearZero,
    /// Each transfer passes on the money that the one before it brought, a thousand times over
    Chains,
    /// Every member is at about its net debit cap
    Caps,
    /// Each payment is linked to a fee
    Linked,
    /// Half are such links; the rest place holds and end them
    LinkedHolds,
    /// Half offer uniform payments, each with an id and a reference; the rest accept earlier offers
    Offers,
}

/// Makes a workload's genesis and blocks.
pub(crate) struct Source {
    workload: Workload,
    accounts: u64,
    random: StdRng,
    height: Height,
    next_seqs: Vec<u64>,
    holds: VecDeque<Hold>,
    /// The acceptance of each open offer, with its sender.
    acceptances: VecDeque<(MemberId, Operation)>,
}

impl Source {
    pub(crate) fn new(workload: Workload, accounts: u64, seed: u64) -> Self {
        let (random, next_seqs) = (StdRng::seed_from_u64(seed), vec![0; MEMBERS as usize + 1]);
        Self {
            workload,
            accounts,
            random,
            height: Height(0),
            next_seqs,
            holds: VecDeque::new(),
            acceptances: VecDeque::new(),
        }
    }

    pub(crate) fn genesis(&self) -> Genesis {
        let keys = vec![(KeyId(0), Digest::default())];
        let member = |id| GenesisMember { id: MemberId(id), name: "".into(), keys: keys.clone() };
        let accounts = (1..=self.accounts).map(AccountId).map(|id| {
            let balance = Amount(match self.workload {
                Workload::NearZero => AMOUNT_MAX / 2,
                Workload::Chains => 0,
                Workload::HotPayer if id == HOT => 0,
                _ => 1_000_000_000,
            });
            GenesisAccount { id, owner: owner(id), currency: Currency::EUR, balance }
        });
        let members = (0..=MEMBERS).map(member).collect();
        Genesis { members, accounts: accounts.collect(), ..Genesis::default() }
    }

    /// The first block, in which the operator prepares what genesis cannot.
    pub(super) fn prelude(&mut self) -> Block {
        let (currency, cap) = (Currency::EUR, Some(Amount(AMOUNT_MAX)));
        let cap = |member| Admin::SetDebitCap { member: MemberId(member), currency, cap };
        let commands = match self.workload {
            Workload::Caps => (0..=MEMBERS).map(cap).collect(),
            Workload::Chains => vec![Admin::Issue { account: HOT, amount: Amount(AMOUNT_MAX) }],
            _ => Vec::new(),
        };
        let operations = commands.into_iter().map(|admin| Operation::Admin(Box::new(admin)));
        self.pack(operations.map(|operation| (MemberId::OPERATOR, operation)).collect())
    }

    /// A block of `size` requests, with each member's together as a gateway would batch them.
    pub(crate) fn block(&mut self, size: usize) -> Block {
        if self.workload == Workload::Chains {
            let operations = self.chains(size);
            return self.pack(operations);
        }
        let mut operations: Vec<_> = (0..size).map(|_| self.operation()).collect();
        let shuffle = self.random.random::<u64>() | 1;
        operations.sort_by_key(|(member, _)| (member.0 + 1).wrapping_mul(shuffle));
        self.pack(operations)
    }

    /// Each chain takes the only money there is from the fee account, and brings it back.
    fn chains(&mut self, size: usize) -> Vec<(MemberId, Operation)> {
        let mut holder = HOT;
        let links = (1..=size).map(|nth| {
            let is_last = nth % CHAIN_LENGTH == 0 || nth == size;
            let to = if is_last { HOT } else { self.uniform() };
            let from = std::mem::replace(&mut holder, to);
            (owner(from), Operation::Transfer(Transfer::new(from, to, Amount(AMOUNT_MAX))))
        });
        links.collect()
    }

    fn operation(&mut self) -> (MemberId, Operation) {
        let (mut from, mut to) = (self.zipf(), self.zipf());
        match (self.workload, self.random.random_range(0..100)) {
            (Workload::Uniform | Workload::References | Workload::Offers, _) => {
                (from, to) = (self.uniform(), self.uniform())
            }
            (Workload::Hot5, ..5) | (Workload::Hot50, ..50) | (Workload::Hot100, _) => to = HOT,
            (Workload::HotPayer, ..25) => to = HOT,
            (Workload::HotPayer, 25..50) => from = HOT,
            _ => {}
        }
        let mut transfer =
            Transfer::new(from, to, Amount(self.random.random_range(1..=AMOUNT_MAX)));
        if matches!(self.workload, Workload::References | Workload::Offers) {
            transfer.reference = Some(format!("{:032x}", self.random.random::<u128>()).into());
        }
        let operation = match (self.workload, self.random.random_range(0..100)) {
            (Workload::Linked, _) | (Workload::LinkedHolds, ..50) => {
                Operation::Linked([transfer, Transfer::new(from, HOT, Amount(1))].into())
            }
            (Workload::LinkedHolds, draw @ 75..) if self.holds.len() > 1000 => {
                let Hold { id, transfer, .. } = self.holds.pop_front().expect("there are many");
                let sender = owner(transfer.from);
                let confirm = Operation::Confirm(Box::new(Confirm { id, transfer }));
                return (sender, if draw < 95 { confirm } else { Operation::Release(id) });
            }
            (Workload::LinkedHolds, _) => {
                let hold = Hold { id: HoldId(self.random.random()), transfer, lifetime_ms: 1000 };
                self.holds.push_back(hold.clone());
                Operation::Hold(Box::new(hold))
            }
            (Workload::Offers, _) if self.acceptances.len() > OPEN_OFFERS => {
                return self.acceptances.pop_front().expect("there are many");
            }
            (Workload::Offers, _) => {
                let (id, operation) = (
                    PaymentId(self.random.random()),
                    Operation::Offer { transfer, lifetime_ms: 10_000 },
                );
                self.acceptances
                    .push_back((owner(to), Operation::Accept { payer: owner(from), id }));
                Operation::Identified(Identified { id, created_s: 0, operation }.into())
            }
            _ => Operation::Transfer(transfer),
        };
        (owner(from), operation)
    }

    fn uniform(&mut self) -> AccountId {
        AccountId(self.random.random_range(2..=self.accounts))
    }

    fn zipf(&mut self) -> AccountId {
        let rank = (self.accounts as f64).powf(self.random.random()) as u64;
        AccountId(2 + rank * SCATTER % (self.accounts - 1))
    }

    fn pack(&mut self, operations: Vec<(MemberId, Operation)>) -> Block {
        let absent_through =
            if self.workload == Workload::Offers { self.height } else { Height(0) };
        let senders = operations.chunk_by(|first, second| first.0 == second.0);
        let batches = senders.flat_map(|own| own.chunks(BATCH_REQUESTS_MAX)).map(|own| {
            let (member, next_seq) = (own[0].0, &mut self.next_seqs[own[0].0.0 as usize]);
            let requests = own.iter().map(|(_, operation)| {
                let is_numbered = operation.dedup() == Dedup::Number;
                *next_seq += u64::from(is_numbered);
                Request {
                    seq: Seq(if is_numbered { *next_seq } else { 0 }),
                    operation: operation.clone(),
                }
            });
            let client = ClientId { member, number: 1 };
            codec::encode(&Batch {
                client,
                key: KeyId(0),
                timeline: TimelineId::FIRST,
                requests: requests.collect(),
                annex: Annex { absent_through, ..Annex::default() },
            })
        });
        let batches: Vec<_> = batches.collect();

        self.height = self.height.next();
        let parcels = batches.chunks(batches.len().div_ceil(GATEWAYS).max(1)).zip(0..);
        let parcels = parcels.map(|(batches, gateway)| {
            let (replica, number) = (ReplicaId(gateway), self.height.0);
            let ticket = Ticket { replica, incarnation: Incarnation(0), number };
            Parcel { ticket, bytes: batches.concat().into() }
        });
        let parcels: Vec<_> = parcels.collect();
        let bytes = Block::pack(Timestamp(2000 * self.height.0), &self.random.random(), &parcels);
        Block { id: BlockId { term: Term(1), height: self.height }, bytes }
    }
}

fn owner(account: AccountId) -> MemberId {
    if account == HOT { MemberId::OPERATOR } else { MemberId(1 + account.0 % MEMBERS) }
}

//! Final blocks made up without a ledger, shaped like the benchmark's: members and their accounts
//! drawn by Zipf's law, ids of eleven digits, one transfer in twenty to the fee account. Every
//! batch holds one transfer, which is the most costly case.

use std::sync::Arc;

use kestrel_types::{
    AccountId, Amount, Balance, Batch, Block, BlockId, Certificate, Claim, ClientId, Currencies,
    Currency, Effect, Executed, FinalBlock, Header, Incarnation, KeyId, MemberId, Opening,
    Operation, Outcome, Parcel, ReplicaId, Request, RulesVersion, Seq, Signature, Ticket,
    TimelineId, Timestamp, Transfer, codec,
};
use rand::{RngExt, SeedableRng, rngs::SmallRng};

pub(super) const MEMBERS: u64 = 900;
pub(super) const ACCOUNTS_PER_MEMBER: u64 = 3333;
const START_BALANCE: Balance = Balance(10_000_000_000);
const BLOCK_INTERVAL_US: u64 = 2000;
/// Seven gateways send a parcel each millisecond.
const PARCELS_PER_BLOCK: usize = 14;

/// An account, by its position among all.
#[derive(Clone, Copy)]
pub struct Slot(u64);

impl Slot {
    /// The fee account.
    pub const FEE: Self = Self(0);

    /// A member's account of this rank. Both count from 1, the busiest.
    pub fn of(member: u64, rank: u64) -> Self {
        Self((rank * 1543 + member) % ACCOUNTS_PER_MEMBER * MEMBERS + member)
    }

    /// Its id.
    pub fn account(self) -> AccountId {
        AccountId(if self.0 == 0 { 1 } else { 10_000_000_000 + self.0 * 9973 })
    }

    fn owner(self) -> MemberId {
        MemberId(self.0.checked_sub(1).map_or(0, |slot| slot % MEMBERS + 1))
    }
}

/// An endless chain.
pub struct Blocks {
    transfers_per_block: usize,
    rng: SmallRng,
    header: Header,
    /// Each account's balance, and the last height that named it.
    accounts: Vec<(Balance, u64)>,
    /// The last number that each member used.
    seqs: Vec<u64>,
}

impl Blocks {
    /// A chain whose blocks hold this many transfers.
    pub fn new(transfers_per_block: usize) -> Self {
        Self {
            transfers_per_block,
            rng: SmallRng::seed_from_u64(1),
            header: Header {
                time: Timestamp(1_800_000_000_000_000),
                rules: RulesVersion::NEWEST,
                ..Header::default()
            },
            accounts: vec![(START_BALANCE, 0); (MEMBERS * ACCOUNTS_PER_MEMBER) as usize + 1],
            seqs: vec![0; MEMBERS as usize + 1],
        }
    }

    /// An account's balance after the last block.
    pub fn balance(&self, slot: Slot) -> Balance {
        self.accounts[slot.0 as usize].0
    }

    /// The last number that a member used.
    pub fn last_seq(&self, member: MemberId) -> Seq {
        Seq(self.seqs[member.0 as usize])
    }

    /// The next block.
    pub fn cut(&mut self) -> FinalBlock {
        let header = &mut self.header;
        (header.parent, header.height) = (header.hash(), header.height.next());
        header.time.0 += BLOCK_INTERVAL_US;
        header.requests_total += self.transfers_per_block as u64;
        let (header, mut openings) = (*header, Vec::new());
        let batches: Vec<_> =
            (0..self.transfers_per_block).map(|_| self.batch(&mut openings)).collect();
        let ticket = Ticket {
            replica: ReplicaId(0),
            incarnation: Incarnation(u64::MAX),
            number: header.height.0,
        };
        let parcel = |batches: &[Batch]| {
            let mut bytes = Vec::new();
            batches.iter().for_each(|batch| codec::encode_into(batch, &mut bytes));
            Parcel { ticket, bytes: bytes.into() }
        };
        let parcels: Vec<_> =
            batches.chunks(batches.len().div_ceil(PARCELS_PER_BLOCK)).map(parcel).collect();
        let id = BlockId { term: header.term, height: header.height };
        let block = Block { id, bytes: Block::pack(header.time, &[0; 32], &parcels) };
        let effects = vec![Effect::Recorded(Outcome::Settled); batches.len()];
        let mut currencies = Currencies::default();
        currencies.push(0, 0, Currency::EUR);
        let signatures = vec![(ReplicaId(0), Signature::from_bytes(&[0; 64])); 4];
        FinalBlock {
            executed: Arc::new(Executed {
                currencies,
                body: block.open(header.rules),
                block,
                header,
                effects,
                openings,
                events: Vec::new(),
                close: None,
            }),
            certificate: Some(Certificate { claim: Claim::of(&header), signatures }),
        }
    }

    fn batch(&mut self, openings: &mut Vec<Opening>) -> Batch {
        let from = self.slot();
        let to = if self.rng.random_ratio(1, 20) { Slot::FEE } else { self.slot() };
        let to = if to.0 == from.0 { Slot::FEE } else { to };
        let amount = self.zipf(100_000);
        for (slot, change) in [(from, -amount.cast_signed()), (to, amount.cast_signed())] {
            let (balance, named_at) = &mut self.accounts[slot.0 as usize];
            if std::mem::replace(named_at, self.header.height.0) != self.header.height.0 {
                let (account, owner) = (slot.account(), slot.owner());
                openings.push(Opening { account, owner, balance: *balance });
            }
            balance.0 += change;
        }
        let member = from.owner();
        self.seqs[member.0 as usize] += 1;
        let transfer = Transfer::new(from.account(), to.account(), Amount(amount));
        let request =
            Request { seq: self.last_seq(member), operation: Operation::Transfer(transfer) };
        Batch {
            client: ClientId { member, number: 1 },
            key: KeyId(1),
            timeline: TimelineId::FIRST,
            requests: vec![request],
            annex: Default::default(),
        }
    }

    /// An account, drawn as those of transfers are.
    pub(super) fn slot(&mut self) -> Slot {
        Slot::of(self.zipf(MEMBERS), self.zipf(ACCOUNTS_PER_MEMBER))
    }

    fn zipf(&mut self, most: u64) -> u64 {
        (((most + 1) as f64).powf(self.rng.random()) as u64).min(most)
    }
}

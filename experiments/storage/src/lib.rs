//! A large ledger and its traffic.

use std::time::Instant;

use kestrel_ledger::{Genesis, GenesisAccount, GenesisMember, Ledger, Limits};
use kestrel_types::*;

pub const MEMBERS: u64 = 900;
pub const BLOCK_TRANSFERS: u64 = 120;

pub fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let began = Instant::now();
    let result = work();
    println!("{what:32} {:6.2} s", began.elapsed().as_secs_f64());
    result
}

pub fn genesis(accounts: u64) -> Ledger {
    let member = |id: u64| GenesisMember {
        id: MemberId(id),
        name: "Bank".into(),
        keys: vec![(KeyId(0), Digest([1; 32]))],
    };
    let account = |id| GenesisAccount {
        id: AccountId(id),
        owner: MemberId(id % MEMBERS + 1),
        currency: Currency::EUR,
        balance: Amount(1_000_000),
    };
    let genesis = Genesis {
        cluster: ClusterId::default(),
        secret: [0; 32],
        time: Timestamp(0),
        limits: Limits::default(),
        members: (0..=MEMBERS).map(member).collect(),
        accounts: (1..=accounts).map(account).collect(),
    };
    Ledger::genesis(genesis, kestrel_ledger::Options { threads: 8 }).unwrap()
}

/// An account drawn log-uniformly, which is close to Zipf. Ranks are scattered over the table.
pub fn draw(accounts: u64) -> AccountId {
    let rank = (accounts as f64).powf(rand::random()) as u64;
    AccountId(rank * 2_654_435_761 % accounts + 1)
}

/// Transfers between such accounts.
pub fn block(height: u64, accounts: u64, seqs: &mut [u64]) -> Block {
    block_of(BLOCK_TRANSFERS, height, accounts, seqs)
}

/// The same with any number of transfers.
pub fn block_of(transfers: u64, height: u64, accounts: u64, seqs: &mut [u64]) -> Block {
    let mut bytes = Vec::new();
    for _ in 0..transfers {
        let [from, to] = [(); 2].map(|()| draw(accounts));
        let member = from.0 % MEMBERS + 1;
        seqs[member as usize] += 1;
        let operation = Operation::Transfer(Transfer::new(from, to, Amount(1)));
        let requests = vec![Request { seq: Seq(seqs[member as usize]), operation }];
        let client = ClientId { member: MemberId(member), number: 0 };
        codec::encode_into(&Batch { client, key: KeyId(0), requests }, &mut bytes);
    }
    let ticket = Ticket { replica: ReplicaId(0), incarnation: Incarnation(0), number: height };
    let parcel = Parcel { ticket, bytes: bytes.into() };
    let id = BlockId { term: Term(1), height: Height(height) };
    Block { id, bytes: Block::pack(Timestamp(height * 2000), &[0; 32], &[parcel]) }
}

//! The state that a cluster starts with.

use std::io::Read;

use kestrel_types::{
    AccountId, Amount, ClusterId, Currency, Digest, Globals, Header, KeyId, MemberId, Refusal,
    Timestamp, merkle::Node,
};

use crate::{
    Ledger, Limits, Options,
    digest::{Forest, GenesisParams},
    parallelism::Pool,
    rows::AccountRow,
    state::{ROWS_MAX, State},
    storage::{AnyTable, CHUNK_ROWS, Slot},
};

/// What a new cluster holds. The order of members and of accounts is part of its digest.
#[derive(Clone, Default)]
pub struct Genesis {
    /// The cluster.
    pub cluster: ClusterId,
    /// Random, and known only to replicas. It blinds what a balance proof shows of other accounts.
    pub secret: [u8; 32],
    /// The first header's time.
    pub time: Timestamp,
    /// The bounds on what members create.
    pub limits: Limits,
    /// Every member, the operator among them.
    pub members: Vec<GenesisMember>,
    /// Every account.
    pub accounts: Vec<GenesisAccount>,
}

/// A founding member.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GenesisMember {
    /// Its id.
    pub id: MemberId,
    /// Its name.
    pub name: Box<str>,
    /// The id and [hash](kestrel_types::MemberKey::hash) of each of its keys.
    pub keys: Vec<(KeyId, Digest)>,
}

/// An account that exists from the start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GenesisAccount {
    /// Any number but zero.
    pub id: AccountId,
    /// Its member.
    pub owner: MemberId,
    /// Its currency.
    pub currency: Currency,
    /// The money that it starts with.
    pub balance: Amount,
}

/// What is wrong with a genesis.
#[derive(Debug, thiserror::Error)]
pub enum GenesisError {
    /// The file cannot be read as CSV.
    #[error(transparent)]
    Csv(#[from] csv::Error),
    /// The header row lacks a column.
    #[error("no column is named `{0}`: the header is account,member,balance[,currency]")]
    MissingColumn(&'static str),
    /// The header row has a column that means nothing here. Its position counts from 1.
    #[error(
        "column {0} has the unknown name `{1}`: the header is account,member,balance[,currency], \
         in lower case"
    )]
    UnknownColumn(usize, String),
    /// The header row has a column twice.
    #[error("two columns are named `{0}`")]
    RepeatedColumn(String),
    /// A field holds no value of its kind.
    #[error("line {line}: `{text}` is not a valid {column}")]
    #[expect(missing_docs, reason = "the message names each")]
    Field { line: u64, column: &'static str, text: String },
    /// The limits that members start with are out of range.
    #[error("a member's rates must be above zero, and its weight from 1 to 1000")]
    Limits,
    /// A member or one of its keys breaks a rule.
    #[error("member {0}: {rule}", rule = .1.explanation())]
    Member(MemberId, Refusal),
    /// An account breaks a rule.
    #[error("account {0}: {rule}", rule = .1.explanation())]
    Account(AccountId, Refusal),
}

impl GenesisAccount {
    /// Reads CSV whose header names `account`, `member`, `balance` and perhaps `currency`, in any
    /// order, and nothing else. An account that names no currency holds euros.
    pub fn from_csv(input: impl Read) -> Result<Vec<Self>, GenesisError> {
        let mut reader = csv::Reader::from_reader(input);
        let header = reader.headers()?.clone();
        check_columns(&header)?;
        let column = |name| {
            let at = header.iter().position(|title| title.trim() == name);
            at.map(|at| Column { name, at }).ok_or(GenesisError::MissingColumn(name))
        };
        let (id, owner, balance) = (column("account")?, column("member")?, column("balance")?);
        let currency = column("currency").ok();

        let (mut accounts, mut record) = (Vec::new(), csv::StringRecord::new());
        while reader.read_record(&mut record)? {
            let currency = currency.as_ref().filter(|column| !record[column.at].trim().is_empty());
            accounts.push(Self {
                id: id.parse(&record)?,
                owner: owner.parse(&record)?,
                currency: currency.map_or(Ok(Currency::EUR), |column| column.parse(&record))?,
                balance: balance.parse(&record)?,
            });
        }
        Ok(accounts)
    }
}

/// An unknown column's name is quoted only if it is no longer. A key has 64 digits.
const TITLE_BYTES_MAX: usize = 40;

/// A column that was passed over might be a misspelt `currency`, and a genesis is final.
fn check_columns(header: &csv::StringRecord) -> Result<(), GenesisError> {
    for (at, title) in header.iter().map(str::trim).enumerate() {
        if !["account", "member", "balance", "currency"].contains(&title) {
            // A long one may be a secret, if a key's file was named by mistake.
            let title = if title.len() > TITLE_BYTES_MAX { "…" } else { title };
            return Err(GenesisError::UnknownColumn(at + 1, title.into()));
        } else if header.iter().take(at).any(|earlier| earlier.trim() == title) {
            return Err(GenesisError::RepeatedColumn(title.into()));
        }
    }
    Ok(())
}

struct Column {
    name: &'static str,
    at: usize,
}

impl Column {
    fn parse<T: std::str::FromStr>(&self, record: &csv::StringRecord) -> Result<T, GenesisError> {
        let text = record[self.at].trim();
        text.parse().map_err(|_| GenesisError::Field {
            line: record.position().map_or(0, csv::Position::line),
            column: self.name,
            text: text.into(),
        })
    }
}

impl Ledger {
    /// A ledger that is final at height 0.
    pub fn genesis(genesis: Genesis, options: Options) -> Result<Self, GenesisError> {
        let Genesis { cluster, secret, time, limits, members, accounts } = genesis;
        if !limits.member.is_valid() {
            return Err(GenesisError::Limits);
        }
        let (mut state, pool) = (State::default(), Pool::new(options.threads));
        for GenesisMember { id, name, keys } in members {
            let refused = |refusal| GenesisError::Member(id, refusal);
            state.add_member(id, &name, limits.member).map_err(refused)?;
            keys.into_iter()
                .try_for_each(|(key, hash)| state.add_key(id, key, hash))
                .map_err(refused)?;
        }
        state.accounts.unopened(accounts.len());
        for account in accounts {
            endow(&mut state, account).map_err(|rule| GenesisError::Account(account.id, rule))?;
        }
        pool.run(usize::MAX, |parallelism| state.tables_mut().map(|table| table.open(parallelism)));
        let mut accounts = state.accounts.rows().iter().zip(0..);
        if let Some((twin, _)) =
            accounts.find(|(row, slot): &(_, Slot)| state.account(row.id) != Some(*slot))
        {
            return Err(GenesisError::Account(twin.id, Refusal::AccountExists));
        }

        let globals = Globals::default();
        let lens = state.tables().map(AnyTable::final_len);
        let (digest, forest) = pool.run(usize::MAX, |parallelism| {
            let mut forest = Forest::blank(GenesisParams { secret, limits }, lens, parallelism);
            let Forest { params, trees, .. } = &mut forest;
            for (nth, (table, tree)) in state.tables_mut().into_iter().zip(trees).enumerate() {
                let all = 0..lens[nth].div_ceil(CHUNK_ROWS);
                let mut roots = vec![Node::default(); all.len()];
                let chunks = table.chunks_mut(all.clone()).into_iter().zip(tree.subtrees(all));
                parallelism.each(chunks.zip(&mut roots), |((rows, subtree), root)| {
                    *root = params.hash_chunk(nth, &*rows, subtree).0;
                });
                tree.top().fill(roots);
            }
            (forest.complete(&state, &globals, parallelism), forest)
        });
        let header = Header { cluster, time, state: digest, ..Header::default() };
        Ok(Self::new(header, globals, state, forest, pool))
    }
}

/// Adds an account without indexing it: that is far quicker for all of them at once.
fn endow(state: &mut State, account: GenesisAccount) -> Result<(), Refusal> {
    let GenesisAccount { id, owner, currency, balance } = account;
    if id.0 == 0 {
        return Err(Refusal::AccountExists);
    } else if state.accounts.rows().len() == ROWS_MAX {
        return Err(Refusal::LedgerFull);
    }
    state.member(owner).ok_or(Refusal::UnknownMember)?;
    let (supply, position) = (state.supply(currency), state.position(owner, currency));
    let balance = state.supplies[supply].room_for(balance).ok_or(Refusal::SupplyExceeded)?;
    state.supplies.edit(supply).money += balance;
    let row = AccountRow { balance, ..AccountRow::empty(id, owner, currency, position) };
    state.accounts.unopened(0).push(row);
    Ok(())
}

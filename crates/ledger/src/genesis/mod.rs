//! The state that a cluster starts with.

mod accounts;
mod aged;

use kestrel_types::{
    AccountId, Amount, ClusterId, Credential, Currency, Digest, Globals, Header, Identity, KeyId,
    MemberId, Policy, Refusal, RulesVersion, SettlementModel, Timestamp,
};
use parking_lot::Mutex;

use crate::{
    Ledger, Limits, Options,
    digest::{ChunkDigests, GenesisParams, Roots},
    ledger::Loaded,
    parallelism::{Parallelism, Pool},
    rows::AccountRow,
    rules::CLOSE_POSITIONS_MAX,
    state::{ROWS_MAX, State},
    storage::{AnyTable, Slot},
};
pub use kestrel_sheet::SheetError;

/// What a new cluster holds. The order of members and of accounts is part of its digest.
#[derive(Clone, Default)]
pub struct Genesis {
    /// The cluster.
    pub cluster: ClusterId,
    /// Random, and known only to replicas. It keys the sums of the state digest, and blinds balance proofs.
    pub secret: [u8; 32],
    /// The first header's time.
    pub time: Timestamp,
    /// The bounds on what members create.
    pub limits: Limits,
    /// Every member, the operator among them.
    pub members: Vec<GenesisMember>,
    /// Further keys of those members, which may sign and have any role.
    pub credentials: Vec<(Identity, Credential)>,
    /// Which signatures and approvals a batch needs.
    pub policy: Policy,
    /// Every account.
    pub accounts: Vec<GenesisAccount>,
    /// How some currencies are settled.
    pub settlement_models: Vec<(Currency, SettlementModel)>,
}

/// A member that exists from the start.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GenesisMember {
    /// Its id.
    pub id: MemberId,
    /// Its name.
    pub name: Box<str>,
    /// The id and [hash](kestrel_types::MemberKey::hash) of each of its full bearer keys.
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
    /// The file is not a table of accounts.
    #[error(transparent)]
    File(#[from] SheetError),
    /// This line names no currency, in a file that is not all in euros.
    #[error("line {0} has no currency, and other accounts hold {1}: name every account's currency")]
    BlankCurrency(u64, Currency),
    /// The limits that members start with are out of range.
    #[error("a member's rates must be above zero, and its weight from 1 to 1000")]
    Limits,
    /// A member or one of its keys breaks a rule.
    #[error("member {0}: {rule}", rule = .1.explanation())]
    Member(MemberId, Refusal),
    /// No business day could ever be closed.
    #[error(
        "the accounts make {0} positions, one for each member and currency, but a business day can be closed with at \
         most {CLOSE_POSITIONS_MAX}: have fewer members, or give some currencies a ledger of their own"
    )]
    Positions(usize),
    /// Older rules have none.
    #[error("a settlement model needs rules 4")]
    SettlementModel,
    /// An account breaks a rule.
    #[error("account {0}: {rule}", rule = .1.explanation())]
    Account(AccountId, Refusal),
}

impl Ledger {
    /// A ledger that is final at height 0.
    pub fn genesis(genesis: Genesis, options: Options) -> Result<Self, GenesisError> {
        Self::genesis_under(RulesVersion::NEWEST, genesis, options)
    }

    /// Likewise, as the release whose newest rules are `rules` would make it.
    pub fn genesis_under(
        rules: RulesVersion,
        genesis: Genesis,
        options: Options,
    ) -> Result<Self, GenesisError> {
        let Genesis {
            cluster,
            secret,
            time,
            limits,
            members,
            credentials,
            policy,
            accounts,
            settlement_models,
        } = genesis;
        if !limits.member.is_valid() {
            return Err(GenesisError::Limits);
        }
        let mut state = State::default();
        for GenesisMember { id, name, keys } in members {
            let refused = |refusal| GenesisError::Member(id, refusal);
            state.add_member(id, &name, limits.member).map_err(refused)?;
            keys.into_iter()
                .try_for_each(|(key, hash)| {
                    state.add_key(Identity { member: id, key }, Credential::bearer(hash))
                })
                .map_err(refused)?;
        }
        for (key, credential) in credentials {
            state.add_key(key, credential).map_err(|why| GenesisError::Member(key.member, why))?;
        }
        if policy != Policy::default() && !state.can_meet(policy, None) {
            return Err(GenesisError::Member(MemberId::OPERATOR, Refusal::InvalidPolicy));
        }
        state.accounts.unopened(accounts.len());
        for account in accounts {
            endow(&mut state, account).map_err(|rule| GenesisError::Account(account.id, rule))?;
        }
        if state.positions.rows().len() > CLOSE_POSITIONS_MAX {
            return Err(GenesisError::Positions(state.positions.rows().len()));
        }
        if rules < RulesVersion::V4 && !settlement_models.is_empty() {
            return Err(GenesisError::SettlementModel);
        }
        for (currency, model) in settlement_models {
            state.choose_model(currency, model);
        }
        let header = Header { cluster, time, rules, next_rules: rules, ..Header::default() };
        Self::from_rows(
            header,
            GenesisParams { secret, limits },
            Globals { policy, ..Globals::default() },
            state,
            options,
        )
    }

    /// Indexes and hashes unopened tables. The ledger is final at `header` with its `state` filled in.
    pub(crate) fn from_rows(
        header: Header,
        params: GenesisParams,
        globals: Globals,
        mut state: State,
        options: Options,
    ) -> Result<Self, GenesisError> {
        let pool = Pool::new(options.threads);
        pool.run(usize::MAX, |parallelism| state.tables_mut().map(|table| table.open(parallelism)));
        if let Some(twin) = pool.run(usize::MAX, |parallelism| repeated_id(&state, parallelism)) {
            return Err(GenesisError::Account(twin, Refusal::AccountExists));
        }

        let lens = state.tables().map(AnyTable::final_len);
        let chunks =
            pool.run(usize::MAX, |parallelism| ChunkDigests::of(&mut state, &params, parallelism));
        let roots = Roots { tables: params.tables(lens, chunks.totals()), ..Roots::default() };
        let header = Header { state: roots.with(globals).state(), ..header };
        let loaded = Loaded { header, params, globals, roots, state, chunks, earlier_seal: None };
        Ok(Self::new(loaded, pool))
    }
}

/// The lowest id that two accounts share.
fn repeated_id(state: &State, parallelism: Parallelism) -> Option<AccountId> {
    let (rows, found) = (state.accounts.rows(), Mutex::new(Vec::new()));
    let piece = parallelism.piece(rows.len(), 1 << 14);
    parallelism.each(rows.chunks(piece).enumerate(), |(nth, rows)| {
        let slots = rows.iter().zip((nth * piece) as Slot..);
        let repeated = slots.filter(|(row, slot)| state.account(row.id) != Some(*slot));
        let lowest = repeated.map(|(row, _)| row.id).min();
        found.lock().extend(lowest);
    });
    found.into_inner().into_iter().min()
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
    state.books.edit(position).opening.balance.0 += balance;
    let row = AccountRow { balance, ..AccountRow::empty(id, owner, currency, position) };
    state.accounts.unopened(0).push(row);
    Ok(())
}

//! A ledger made from the contents of another, which was stored in an older format.

use std::ops::RangeInclusive;

use kestrel_types::{
    Account, AccountId, Amount, Balance, ClientId, Credential, Currency, Digest, Elapsed, Globals,
    Header, HoldId, Identity, KeyId, LastClose, MemberId, MemberLimits, Policy, Seq,
};

use crate::{
    GenesisError, Ledger, Limits, Options,
    digest::GenesisParams,
    rows::{AccountRow, HoldRow, RangeRow, RetirementRow},
    state::State,
    storage::Slot,
};

/// Collects a ledger's contents. They must come from a state whose digest has been checked, since
/// totals are taken as they are given. A member must be added before anything that it owns.
pub struct Import {
    params: GenesisParams,
    state: State,
}

/// A hold that has not been released.
#[derive(Clone, Copy, Debug)]
pub struct ImportedHold {
    /// Its member.
    pub member: MemberId,
    /// The member's name for it.
    pub id: HoldId,
    /// The payer's position among the accounts, from 0.
    pub payer_index: usize,
    /// The payee.
    pub to: AccountId,
    /// Whether it counts against the member's cap.
    pub is_external: bool,
    /// What is reserved.
    pub amount: Amount,
    /// It ends once the ledger's elapsed time reaches this.
    pub expires: Elapsed,
}

impl Import {
    /// An empty ledger with the secret and the limits of the other's genesis.
    pub fn new(secret: [u8; 32], limits: Limits) -> Self {
        Self { params: GenesisParams { secret, limits }, state: State::default() }
    }

    /// Adds a member.
    pub fn member(
        &mut self,
        id: MemberId,
        name: &str,
        limits: MemberLimits,
    ) -> Result<(), GenesisError> {
        self.state.add_member(id, name, limits).map_err(|refusal| GenesisError::Member(id, refusal))
    }

    /// Adds a member's key.
    pub fn key(&mut self, member: MemberId, id: KeyId, hash: Digest) -> Result<(), GenesisError> {
        let added = self.state.add_key(Identity { member, key: id }, Credential::bearer(hash));
        added.map_err(|why| GenesisError::Member(member, why))
    }

    /// Revokes a key. All of the operator's keys must have been added first.
    pub fn revoke_key(&mut self, member: MemberId, id: KeyId) -> Result<(), GenesisError> {
        let revoked = self.state.revoke_key(Identity { member, key: id }, Policy::default());
        revoked.map_err(|why| GenesisError::Member(member, why))
    }

    /// Sets a member's position in one currency.
    pub fn position(
        &mut self,
        member: MemberId,
        currency: Currency,
        net_debit: Balance,
        held: Amount,
        cap: Option<Amount>,
    ) {
        let slot = self.state.position(member, currency);
        let row = self.state.positions.edit(slot);
        (row.net_debit, row.held) = (net_debit.0, held.0 as i64);
        row.set_cap(cap);
        self.state.books.edit(slot).opening.net_debit = net_debit;
    }

    /// Sets the sums of a currency's balances and of its overdraft limits.
    pub fn supply(&mut self, currency: Currency, money: Amount, credit: Amount) {
        let slot = self.state.supply(currency);
        let row = self.state.supplies.edit(slot);
        (row.money, row.credit) = (money.0 as i64, credit.0 as i64);
    }

    /// Adds accounts in the order in which they were opened.
    pub fn accounts(&mut self, accounts: impl ExactSizeIterator<Item = Account>) {
        self.state.accounts.unopened(accounts.len());
        for Account { id, owner, currency, balance, held, overdraft, status } in accounts {
            let empty =
                AccountRow::empty(id, owner, currency, self.state.position(owner, currency));
            let (balance, held, overdraft) = (balance.0, held.0 as i64, overdraft.0 as i64);
            self.state.books.edit(empty.position).opening.balance.0 += balance;
            let row = AccountRow { status, balance, held, overdraft, ..empty };
            self.state.accounts.unopened(0).push(row);
        }
    }

    /// Adds a hold, which its payer and its member's position already count.
    pub fn hold(&mut self, hold: ImportedHold) {
        let ImportedHold { member, id, payer_index, to, is_external, amount, expires } = hold;
        let (from, amount) = (payer_index as Slot, amount.0 as i64);
        self.state.holds.push(HoldRow {
            checksum: 0,
            member,
            id,
            from,
            to,
            is_external,
            amount,
            expires,
            reference: None,
        });
        self.state.edit_member(member).holds += 1;
    }

    /// Adds a span of retired clients, which touches no other of the member's.
    pub fn retired_clients(&mut self, member: MemberId, numbers: RangeInclusive<u64>) {
        let (first, last) = numbers.into_inner();
        self.state.retirements.push(RetirementRow { member, first, last, checksum: 0 });
    }

    /// Adds a range of used numbers, which touches no other of the client's.
    pub fn used_numbers(&mut self, client: ClientId, numbers: RangeInclusive<Seq>) {
        let (Seq(first), Seq(last)) = numbers.into_inner();
        self.state.ranges.push(RangeRow { client, first, last, id_sum: 0, checksum: 0 });
        self.state.edit_member(client.member).ranges += 1;
    }

    /// The ledger, final at `header` with its `state` filled in. Its first business day begins after that block.
    pub fn finish(
        self,
        header: Header,
        globals: Globals,
        options: Options,
    ) -> Result<Ledger, GenesisError> {
        let last_close = LastClose { height: header.height, ..LastClose::default() };
        let globals = Globals { last_close, ..globals };
        Ledger::from_rows(header, self.params, globals, self.state, options)
    }
}

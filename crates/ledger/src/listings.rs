//! Listing what the final state has of a member. Blocks wait meanwhile, so each call does a bounded
//! amount of work, however large the ledger is.

use std::collections::BTreeMap;

use kestrel_types::{
    Account, AccountId, Amount, Balance, DayStatement, DirectoryEntry, Elapsed, HoldId, MemberId,
    OpenOffer, PaymentId,
};

use crate::{
    FinalState, OpenHold, Position,
    offer_table::OfferRow,
    position_tables::{BookRow, PositionRow},
    rows::{HoldRow, MemberRow},
    state::State,
    storage::{AnyTable, Slot},
};

/// A member, as a listing shows it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListedMember {
    /// Its id.
    pub id: MemberId,
    /// Its name.
    pub name: Box<str>,
    /// Whether the operator has suspended it.
    pub suspended: bool,
    /// One for each currency in which it has an account or has had a cap.
    pub positions: Vec<Position>,
}

impl FinalState<'_> {
    /// The members that were admitted after this one, in that order. `None` if there is no such member.
    pub fn members_after(
        &self,
        after: Option<MemberId>,
    ) -> Option<impl Iterator<Item = ListedMember>> {
        Some(self.member_rows_after(after)?.map(|row| ListedMember {
            id: row.id,
            name: row.name.as_ref().into(),
            suspended: row.limits.suspended,
            positions: self.positions(row.id),
        }))
    }

    /// Likewise, as other members see them.
    pub fn directory_after(
        &self,
        after: Option<MemberId>,
    ) -> Option<impl Iterator<Item = DirectoryEntry>> {
        Some(self.member_rows_after(after)?.map(|row| DirectoryEntry {
            member: row.id,
            name: row.name.as_ref().into(),
            bic: row.bic,
            account: row.account,
            presence: row.presence,
        }))
    }

    fn member_rows_after(
        &self,
        after: Option<MemberId>,
    ) -> Option<impl Iterator<Item = &MemberRow>> {
        let members = &self.state.members;
        let is_final = |slot: &Slot| (*slot as usize) < members.final_len();
        let first = after
            .map_or(Some(0), |id| Some(members.slots().by_id.checked(&id).filter(is_final)? + 1))?;
        Some((first..).map_while(|slot| members.final_row(slot)))
    }

    /// The member's accounts that were opened after this one, in that order. `None` if it has no such account.
    pub fn accounts_of(
        &self,
        member: MemberId,
        after: Option<AccountId>,
    ) -> Option<impl Iterator<Item = Account>> {
        let accounts = &self.state.accounts;
        let is_own = |slot: &Slot| accounts.final_row(*slot).is_some_and(|it| it.owner == member);
        let first = after.map_or(Some(0), |id| Some(self.account_slot(id).filter(is_own)? + 1))?;
        let slots = self.state.accounts_of(member, first);
        Some(slots.map_while(|slot| Some(accounts.final_row(slot)?.view())))
    }

    /// The first `count_max` of the member's open holds that follow this expiry and id, each with its expiry.
    pub fn holds_of(
        &self,
        member: MemberId,
        after: (Elapsed, HoldId),
        count_max: usize,
    ) -> Vec<(Elapsed, OpenHold)> {
        let (holds, after) =
            (&self.state.holds, after.max((self.globals().elapsed, HoldId(u64::MAX))));
        let is_wanted = |it: &HoldRow| it.member == member && (it.expires, it.id) > after;
        let mut rows = holds.many_final_rows(holds.after(member, after), count_max, is_wanted);
        rows.sort_unstable_by_key(|it| (it.expires, it.id));
        rows.iter()
            .take(count_max)
            .filter_map(|it| Some((it.expires, self.open_hold(it)?)))
            .collect()
    }

    /// The member's statement of the day that is not yet closed.
    pub fn open_day(&self, member: MemberId) -> DayStatement {
        let mut positions =
            Vec::from_iter(self.books(member).map(|(book, position)| book.day(position)));
        positions.sort_unstable_by_key(|it| it.currency);
        let day = self.globals().last_close.open_day(self.header().height, self.header().time);
        DayStatement { day, positions }
    }

    pub(crate) fn positions(&self, member: MemberId) -> Vec<Position> {
        let view = |(book, row): (&BookRow, &PositionRow)| Position {
            currency: row.currency,
            balance: Balance(book.balance(row)),
            net_debit: Balance(row.net_debit),
            held: Amount(row.held as u64),
            cap: row.cap(),
            carries_over: book.carries_over,
            settlement_model: self.supply_row(row.currency).and_then(|it| it.model),
        };
        self.books(member).map(view).collect()
    }

    fn books(&self, member: MemberId) -> impl Iterator<Item = (&BookRow, &PositionRow)> {
        let State { books, positions, .. } = &*self.state;
        books.of(member).filter_map(|slot| books.final_row(slot).zip(positions.final_row(slot)))
    }

    fn open_offer(&self, row: &OfferRow) -> Option<OpenOffer> {
        let (from, to) =
            (self.state.accounts.checked(row.from), self.state.accounts.checked(row.to));
        Some(OpenOffer {
            payer: from.owner,
            id: row.name.1,
            payee: to.owner,
            from: from.id,
            to: to.id,
            amount: Amount(row.amount as u64),
            currency: from.currency,
            reference: row.reference,
            expires: self.date_of(row.expires)?,
        })
    }
}

/// Finds the open offers that a member has made or may answer, in steps between which blocks go on.
///
/// An index by member would slow every offer down, so this reads the whole table. It goes from the last
/// slot to the first. A row only ever moves to a lower slot, so none that stays open is missed.
pub struct OfferScan {
    member: MemberId,
    after: Option<(MemberId, PaymentId)>,
    count_max: usize,
    /// The slots below this are still to be read.
    unread: usize,
    found: BTreeMap<(MemberId, PaymentId), OpenOffer>,
}

impl OfferScan {
    /// Looks for the first `count_max` that follow this payer and id.
    pub fn new(member: MemberId, after: Option<(MemberId, PaymentId)>, count_max: usize) -> Self {
        Self { member, after, count_max, unread: usize::MAX, found: BTreeMap::new() }
    }

    /// Reads so many more rows of a state that is no older than that of the last step.
    pub fn step(&mut self, state: &FinalState<'_>, rows: usize) {
        let end = self.unread.min(state.state.offers.final_len());
        self.unread = end.saturating_sub(rows);
        let offers =
            state.state.offers.final_range(self.unread..end).filter_map(|it| state.open_offer(it));
        for offer in offers.filter(|it| [it.payer, it.payee].contains(&self.member)) {
            if Some((offer.payer, offer.id)) > self.after {
                self.found.insert((offer.payer, offer.id), offer);
            }
            if self.found.len() > self.count_max {
                self.found.pop_last();
            }
        }
    }

    /// Once every row has been read, the offers by their payers and ids.
    pub fn result(&self) -> Option<impl Iterator<Item = &OpenOffer>> {
        (self.unread == 0).then(|| self.found.values())
    }
}

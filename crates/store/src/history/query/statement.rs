//! An account's statement. Each block records the balances that it found, so a page starts
//! anywhere without adding up what came before.

use kestrel_types::{AccountId, Balance, Details, Height, Place, Timestamp};

use super::{
    cache::{Decoded, Recorded},
    find::Finder,
    visit::PAGE_COST_MAX,
};
use crate::{
    Disk,
    history::{HistoryReader, Movement, Unavailable, index::mentions::Key},
};

/// A page ends once it holds this many bytes of details.
const PAGE_DETAILS_BYTES: usize = 256 << 10;

/// Asks for one page of a statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StatementQuery {
    /// The account.
    pub account: AccountId,
    /// The first place to include.
    pub from: Place,
    /// The last height to include. The statement also ends at the height in `known`.
    pub through: Height,
    /// The page ends with the request that brings it to this many entries.
    pub limit: usize,
    /// A final height that the history has reached, and the account's balance there. It is what an
    /// empty page shows if nothing moved the account since.
    pub known: (Height, Balance),
}

/// One change to an account's balance.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StatementEntry {
    /// The request that made it.
    pub place: Place,
    /// The time of its block.
    pub time: Timestamp,
    /// A credit if the account is the payee, else a debit.
    pub movement: Movement,
    /// The balance after it.
    pub balance: Balance,
    /// Whether its details were asked for, and are in an offer that is past retention.
    pub details_unknown: bool,
}

/// One page of a statement. It may be short, even empty, without being the last.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Statement {
    /// The balance before the page.
    pub opening: Balance,
    /// The balance after it.
    pub closing: Balance,
    /// What lies between the two.
    pub entries: Vec<StatementEntry>,
    /// Where the next page starts, unless this is the last.
    pub next: Option<Place>,
}

fn opening(decoded: &Decoded, account: AccountId) -> Option<Balance> {
    let openings = &decoded.block.executed.openings;
    openings.iter().find(|opening| opening.account == account).map(|opening| opening.balance)
}

/// Finds the details of one page's entries.
struct DetailsSearch<'a, D: Disk> {
    finder: Finder<'a, D>,
    found_bytes: usize,
}

impl<D: Disk> DetailsSearch<'_, D> {
    fn is_spent(&self) -> bool {
        self.found_bytes >= PAGE_DETAILS_BYTES
            || self.finder.cost().max(self.finder.visit.page_cost()) >= PAGE_COST_MAX
    }

    /// The details of what a request has paid. `None` if they are unknown.
    fn find(
        &mut self,
        decoded: &Decoded,
        paid: &Recorded<'_>,
    ) -> Result<Option<Option<Details>>, Unavailable> {
        let found = match paid.request.operation.answer() {
            Some((payer, id, _)) if decoded.block.executed.header.rules.has_details() => {
                self.finder.find_offer_details(payer, id, paid.place.height)?
            }
            _ => Some(paid.request.operation.details().cloned()),
        };
        self.found_bytes += found.iter().flatten().map(|it| it.len()).sum::<usize>();
        Ok(found)
    }
}

impl Statement {
    /// Whether it holds as much as a page of `limit` entries may. Otherwise it has ended for its cost, or is the last.
    pub fn is_full(&self, limit: usize) -> bool {
        let details = self.entries.iter().flat_map(|it| &it.movement.details);
        self.entries.len() >= limit
            || details.map(|it| it.len()).sum::<usize>() >= PAGE_DETAILS_BYTES
    }

    fn starting_at(balance: Balance) -> Self {
        Self { opening: balance, closing: balance, ..Self::default() }
    }

    /// Goes through a block, until the page is full.
    fn add<D: Disk>(
        &mut self,
        decoded: &Decoded,
        query: &StatementQuery,
        search: &mut Option<DetailsSearch<'_, D>>,
    ) -> Result<(), Unavailable> {
        let time = decoded.block.executed.header.time;
        for request in decoded.recorded() {
            let place = request.place;
            for movement in request.movements() {
                let balance = if movement.to == query.account {
                    Balance(self.closing.0.saturating_add_unsigned(movement.amount.0))
                } else if movement.from == Some(query.account) {
                    Balance(self.closing.0.saturating_sub_unsigned(movement.amount.0))
                } else {
                    continue;
                };
                let is_new_request = self.entries.last().is_some_and(|last| last.place != place);
                let is_spent = search.as_ref().is_some_and(DetailsSearch::is_spent);
                if is_new_request && (self.entries.len() >= query.limit || is_spent) {
                    self.next = Some(place);
                    return Ok(());
                }
                self.closing = balance;
                if place < query.from {
                    self.opening = balance;
                } else {
                    let details =
                        search.as_mut().map_or(Ok(Some(None)), |it| it.find(decoded, &request))?;
                    let details_unknown = details.is_none();
                    let movement = movement.into_owned(details.flatten());
                    self.entries.push(StatementEntry {
                        place,
                        time,
                        movement,
                        balance,
                        details_unknown,
                    });
                }
            }
        }
        Ok(())
    }
}

impl<D: Disk> HistoryReader<D> {
    /// One page of an account's statement.
    pub fn statement(&self, query: &StatementQuery) -> Result<Statement, Unavailable> {
        self.statement_page(query, None)
    }

    /// Likewise with each payment's details. For an accepted offer that takes a search.
    pub fn statement_with_details(&self, query: &StatementQuery) -> Result<Statement, Unavailable> {
        self.statement_page(query, Some(DetailsSearch { finder: self.finder(), found_bytes: 0 }))
    }

    fn statement_page(
        &self,
        query: &StatementQuery,
        mut search: Option<DetailsSearch<'_, D>>,
    ) -> Result<Statement, Unavailable> {
        let (key, (known_height, known_balance)) = (Key::Account(query.account), query.known);
        let (from, through) = (query.from.height.max(Height(1)), query.through.min(known_height));
        let (mut page, mut is_spent) = (None, false);
        let mut blocks = self.mentions(key, from, through);
        while let Some(decoded) = blocks.next().transpose()? {
            let Some(balance) = opening(&decoded, query.account) else { continue };
            let page = page.get_or_insert_with(|| Statement::starting_at(balance));
            if is_spent {
                page.next = Some(Place { height: decoded.block.executed.header.height, index: 0 });
            } else {
                page.add(&decoded, query, &mut search)?;
            }
            if page.next.is_some() {
                break;
            }
            is_spent = blocks.is_page_spent();
        }
        if let Some(page) = page {
            return Ok(page);
        }
        // Nothing moved the account in the period, so its balance is what the next movement found.
        for decoded in self.mentions(key, from.max(through.next()), known_height) {
            if let Some(balance) = opening(&*decoded?, query.account) {
                return Ok(Statement::starting_at(balance));
            }
        }
        Ok(Statement::starting_at(known_balance))
    }
}

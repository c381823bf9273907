//! An account's statement.
//!
//! One read of the history is short, so that members can take turns. A page is therefore made of several.

use std::time::{Duration, Instant};

use kestrel_api::{Invalid, Problem, ProblemCode, pb};
use kestrel_store::history::{Statement, StatementEntry, StatementQuery, Unavailable};
use kestrel_types::{
    Account, AccountId, Balance, Header, Height, MemberKey, Place, TEXT_BYTES_MAX, Timestamp,
};

use super::{History, Service, access::View, cursor::place_of};

const STATEMENT_ENTRIES: u32 = 100;
const STATEMENT_ENTRIES_MAX: u32 = 1000;
/// A page takes no further read after so many, or after so long.
const PAGE_READS_MAX: usize = 8;
const PAGE_TIME_MAX: Duration = Duration::from_secs(1);

/// An account, a final height, and the account's balance there.
type Known = (AccountId, Height, Balance);

impl Service {
    pub(crate) async fn get_statement(
        &self,
        key: &MemberKey,
        request: pb::GetStatementRequest,
    ) -> Result<pb::GetStatementResponse, Problem> {
        let look = move |view: View<'_>| Ok((view.account(request.account)?, *view.state.header()));
        let mut floor = self.gateway.history().oldest();
        let mut seen = self.view(key, request.token, look).await;
        // Others may have more of the period than this replica, and the last page may be theirs.
        if request.token.is_some() && seen.as_ref().is_ok_and(|(_, at)| goes_beyond(&request, at)) {
            seen = self.view(key, None, look).await;
        }
        loop {
            let (account, header) = seen?;
            let page = self.statement_at(key, request.clone(), &account, header).await;
            // The period was cut at this header. If the floor has passed even that, a later one may give a page.
            let earlier = std::mem::replace(&mut floor, self.gateway.history().oldest());
            let is_too_old = page.as_ref().is_err_and(|it| it.code == ProblemCode::TooOld);
            if !is_too_old || floor <= header.height.max(earlier) {
                return page;
            }
            seen = self.view_from(key, Some(floor.0), look).await;
        }
    }

    /// A page of the statement of an account, which was so at the block of `header`.
    async fn statement_at(
        &self,
        key: &MemberKey,
        mut request: pb::GetStatementRequest,
        account: &Account,
        header @ Header { height, .. }: Header,
    ) -> Result<pb::GetStatementResponse, Problem> {
        let reference = std::mem::take(&mut request.reference);
        if reference.len() > TEXT_BYTES_MAX {
            return Err(Invalid("a `reference` holds at most 64 bytes").into());
        }
        let timeline = self.check_cursor(key, request.cursor).await?;
        request.limit = match request.limit {
            0 => STATEMENT_ENTRIES,
            limit => limit.min(STATEMENT_ENTRIES_MAX),
        };
        let (known, began) = ((account.id, height, account.balance), Instant::now());
        let (first, mut page) = self.read_statement(key, request.clone(), known).await?;
        for _ in 1..PAGE_READS_MAX {
            let is_open = !page.is_full(request.limit as usize) && began.elapsed() < PAGE_TIME_MAX;
            let Some(next) = page.next.filter(|_| is_open) else { break };
            let cursor = Some(self.cursor_at(next, timeline));
            let limit = request.limit - page.entries.len() as u32;
            let rest = pb::GetStatementRequest { cursor, limit, ..request.clone() };
            // The next page will meet the same failure, and these entries are not lost with it.
            let Ok((_, rest)) = self.read_statement(key, rest, known).await else { break };
            page.entries.extend(rest.entries);
            (page.closing, page.next) = (rest.closing, rest.next);
        }
        if !reference.is_empty() {
            page.entries.retain(|it| it.movement.reference.as_deref() == Some(&reference));
        }
        let has_start =
            request.cursor.is_some() || request.from_height.or(request.from_time_us).is_some();
        Ok(pb::GetStatementResponse {
            currency: account.currency.to_string(),
            opening_balance: page.opening.0,
            entries: page.entries.into_iter().map(|one| statement_entry(account.id, one)).collect(),
            closing_balance: page.closing.0,
            next: page.next.map(|next| self.cursor_at(next, timeline)),
            height: height.0,
            interim: is_interim(&request, &header).then_some(true),
            truncated_before: (!has_start && first > Height(1)).then_some(first.0),
        })
    }

    /// One read of the history, and the height at which it began.
    async fn read_statement(
        &self,
        key: &MemberKey,
        bounds: pb::GetStatementRequest,
        (account, height, balance): Known,
    ) -> Result<(Height, Statement), Problem> {
        let mut first = height;
        if self.has_outline() {
            let bounds = bounds.clone();
            let start = move |history: &History| Ok(period(history, &bounds, height)?.0.height);
            first = self.look_up(key, height, start).await?;
        }
        let read = move |history: &History| loop {
            let (from, through) = period(history, &bounds, height)?;
            // No one balance would be right for both ends of such a period.
            if from > (Place { height: through.next(), index: 0 }) {
                return Ok(None);
            }
            let (known, limit) = ((height, balance), bounds.limit as usize);
            let query = StatementQuery { account, from, through, limit, known };
            let page = if bounds.with_details() {
                History::statement_with_details
            } else {
                History::statement
            };
            match history.statement_reaching_back(&query, page) {
                // A period with no start begins at the floor, which has risen meanwhile.
                Err(Unavailable::Expired { .. }) if period(history, &bounds, height)?.0 > from => {}
                page => return Ok(Some((from.height, page?))),
            }
        };
        let inverted = Invalid("the period begins after its end, or after the newest block");
        Ok(self.look_back(key, (first, height), read).await?.ok_or(inverted)?)
    }
}

/// Whether a statement's cursor or its period reaches past the block of `header`.
fn goes_beyond(request: &pb::GetStatementRequest, header: &Header) -> bool {
    request.cursor.map(|it| it.height).max(request.from_height) > Some(header.height.0)
        || request.from_time_us > Some(header.time.0)
        || is_interim(request, header)
}

/// Whether a block after `header` can still change a statement's entries or balances. A period that names
/// no end runs up to `header`, so only a start in the future leaves it open.
fn is_interim(request: &pb::GetStatementRequest, header: &Header) -> bool {
    match (request.to_height, request.to_time_us) {
        (None, None) => request.from_time_us > Some(header.time.0),
        (height, time) => {
            height.is_none_or(|end| end > header.height.0)
                && time.is_none_or(|end| end > header.time.0)
        }
    }
}

/// The first place and the last height that satisfy all of a statement's bounds.
fn period(
    history: &History,
    request: &pb::GetStatementRequest,
    newest: Height,
) -> Result<(Place, Height), Unavailable> {
    // The history may have grown past `newest` since the state was looked at.
    let first_at = |time| Ok(history.height_at_reaching_back(Timestamp(time))?.min(newest.next()));
    let at = |time: Option<u64>| time.map(first_at).transpose();
    let start_of = |height| Place { height, index: 0 };
    let from = request.from_height.map(Height).map(start_of).max(request.cursor.map(place_of));
    // A time that lies before that place does not count, and so need not be within the history.
    let is_earlier = |time| {
        let height = from.map(|from| from.height.min(newest));
        let header = height.and_then(|it| history.holding(it).ok()?.0.header(it).ok());
        header.is_some_and(|header| Timestamp(time) <= header.time)
    };
    let from = from.max(at(request.from_time_us.filter(|time| !is_earlier(*time)))?.map(start_of));
    let ends = [request.to_height.map(Height), at(request.to_time_us)?.map(Height::previous)];
    let through = ends.into_iter().flatten().fold(newest, Height::min);
    // A period that ends past retention must fail as too old, and not start at a later balance.
    let earliest = history.earliest().min(through.max(Height(1)));
    // No page can cross blocks that the archive has lost.
    let resumed = history.lost_from_archive().into_iter().map(|run| run.end().next());
    let earliest = resumed.filter(|it| *it <= through).fold(earliest, Height::max);
    Ok((from.unwrap_or(start_of(earliest)), through))
}

fn statement_entry(account: AccountId, entry: StatementEntry) -> pb::StatementEntry {
    let StatementEntry { place, time, movement, balance, details_unknown } = entry;
    let (counterparty, change) = if movement.to == account {
        (movement.from, 0i64.saturating_add_unsigned(movement.amount.0))
    } else {
        (
            Some(movement.to).filter(|to| *to != AccountId::NONE),
            0i64.saturating_sub_unsigned(movement.amount.0),
        )
    };
    pb::StatementEntry {
        height: place.height.0,
        index: place.index,
        leg: movement.leg.into(),
        time_us: time.0,
        counterparty: counterparty.map(|account| account.0),
        change,
        balance: balance.0,
        reference: movement.reference.map(String::from).unwrap_or_default(),
        payment_id: movement.payment_id.map(|id| id.to_string()),
        returns: movement.returns.map(Into::into),
        details: movement.details.map(Into::into),
        details_unknown: details_unknown.then_some(true),
    }
}

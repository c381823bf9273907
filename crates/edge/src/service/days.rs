//! Statements and trial balances of business days. A closed day is read from its last block.

use kestrel_api::{Invalid, Problem, ProblemCode, business_date, pb};
use kestrel_types::{BusinessDate, ClosedDay, Height, LastClose, MemberKey};

use super::{History, Service, access::View};

const PAGE_POSITIONS: usize = 4096;

impl Service {
    pub(crate) async fn get_day_statement(
        &self,
        key: &MemberKey,
        request: pb::GetDayStatementRequest,
    ) -> Result<pb::GetDayStatementResponse, Problem> {
        let look = move |view: View<'_>| {
            let member = view.member(request.member)?;
            Ok((
                member,
                view.state.open_day(member),
                view.state.globals().last_close,
                view.height(),
            ))
        };
        let (member, mut statement, last, height) = self.view(key, request.token, look).await?;
        if let Some(date) = request.date.as_deref().map(business_date).transpose()? {
            statement = self.closed_day(key, date, last, move |day| day.statement(member)).await?;
        }
        Ok(pb::GetDayStatementResponse::new(&statement, height))
    }

    pub(crate) async fn get_trial_balance(
        &self,
        key: &MemberKey,
        request: pb::GetTrialBalanceRequest,
    ) -> Result<pb::GetTrialBalanceResponse, Problem> {
        let look = |view: View<'_>| {
            view.caller.must_be_operator()?;
            Ok((view.state.globals().last_close, view.height()))
        };
        let (last, height) = self.view(key, request.token, look).await?;
        let date = match (&request.date, request.cursor) {
            (Some(date), _) => business_date(date)?,
            // Another day may have been closed since the first page.
            (None, Some(_)) => return Err(Invalid("a `cursor` needs the `date` of its day").into()),
            (None, None) => last.date.ok_or_else(|| not_closed(last))?,
        };
        let skip = request.cursor().try_into().unwrap_or(usize::MAX);
        let page = move |day: &ClosedDay| {
            pb::GetTrialBalanceResponse::page(day, skip, PAGE_POSITIONS, height)
        };
        let page = self.closed_day(key, date, last, page).await?;
        if skip > 0 && page.positions.is_empty() {
            return Err(Invalid("the `cursor` is not the `next` of a page").into());
        }
        Ok(page)
    }

    async fn closed_day<T: Send + 'static>(
        &self,
        key: &MemberKey,
        date: BusinessDate,
        last: LastClose,
        read: impl Fn(&ClosedDay) -> T + Send + 'static,
    ) -> Result<T, Problem> {
        let find = move |history: &History| history.closed_day_reaching_back(date, last, read);
        // Only the last close is known to be recent.
        let first = if last.date == Some(date) { last.height } else { Height(0) };
        self.look_back(key, (first, last.height), find).await?.ok_or_else(|| not_closed(last))
    }
}

fn not_closed(last: LastClose) -> Problem {
    let detail = match last.date {
        Some(date) => {
            format!("no closed business day has that date. The last to be closed was {date}")
        }
        None => "no business day has been closed yet".into(),
    };
    Problem::new(ProblemCode::NotFound, detail)
}

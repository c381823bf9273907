//! Business days. The operator [closes](kestrel_types::Admin::CloseDay) one with an ordinary request.

use kestrel_api::{Invalid, pb};
use kestrel_types::{BusinessDate, ClosedDay, DayStatement, MemberId};

use crate::{
    Client, Error, Freshness,
    call::{ledger, operator},
    observers::Reach,
};

impl Client {
    /// A member's statement of the closed day of this date, or else of the unfinished day. Only the operator
    /// may name another member than itself. A date under which no day was closed is [`Error::NotFound`].
    pub async fn day_statement(
        &self,
        member: MemberId,
        date: Option<BusinessDate>,
        freshness: Freshness,
    ) -> Result<DayStatement, Error> {
        let (member, date) = (Some(member.0), date.map(|it| it.to_string()));
        let request = |token| pb::GetDayStatementRequest { member, date: date.clone(), token };
        let (read, response) = self
            .read_with(
                freshness,
                request,
                |to, it| async { ledger(to).get_day_statement(it).await },
                Reach::archived(),
            )
            .await?;
        self.finish_read(read, response.height);
        Ok(response.try_into()?)
    }

    /// Every member's positions in the closed day of this date, or else in the last, for the operator.
    /// [`ClosedDay::totals`] adds them up.
    pub async fn trial_balance(
        &self,
        date: Option<BusinessDate>,
        freshness: Freshness,
    ) -> Result<ClosedDay, Error> {
        let mut whole =
            self.trial_balance_page(date.map(|it| it.to_string()), None, freshness).await?;
        while whole.next.is_some() {
            let date = whole.day.as_ref().and_then(|day| day.date.clone());
            let page = self.trial_balance_page(date, whole.next, Freshness::Session).await?;
            if page.day != whole.day {
                return Err(Invalid("a recovery has replaced the day: read it again").into());
            }
            whole.positions.extend(page.positions);
            whole.next = page.next;
        }
        Ok(whole.try_into()?)
    }

    async fn trial_balance_page(
        &self,
        date: Option<String>,
        cursor: Option<u64>,
        freshness: Freshness,
    ) -> Result<pb::GetTrialBalanceResponse, Error> {
        let request = |token| pb::GetTrialBalanceRequest { date: date.clone(), cursor, token };
        let (read, page) = self
            .read_with(
                freshness,
                request,
                |to, it| async { operator(to).get_trial_balance(it).await },
                Reach::archived(),
            )
            .await?;
        self.finish_read(read, page.height);
        Ok(page)
    }
}

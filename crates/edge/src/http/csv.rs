//! A statement as CSV.
//!
//! A long statement is streamed. Each page is read only when the connection has room for it, and as a
//! call of its own would be, so the key is checked again and the member's budgets apply.

use std::{sync::Arc, time::Duration};

use axum::{
    body::Body,
    extract::{Request, State},
    http::{
        Uri,
        header::{CONTENT_TYPE, LINK},
    },
    response::{AppendHeaders, IntoResponse, Response},
};
use futures_util::{StreamExt, stream};
use kestrel_api::{Problem, StatementCsv, StatementEnd, pb};
use kestrel_types::MemberKey;
use tokio::time::{Instant, sleep};

use super::{Rejection, input};
use crate::service::{Service, bearer};

/// A download cannot tell its caller to retry, so it waits this long for an election or an overload to pass.
const RETRY_FOR: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

pub(super) const MEDIA_TYPE: &str = "text/csv; charset=utf-8";
pub(super) const DESCRIPTION: &str = "An account's entries over a whole period, as CSV.\n\n\
    The columns are `kind`, `height`, `index`, `leg`, `time`, `counterparty`, `change`, `balance`, \
    `currency` and `reference`. An `opening` row is followed by an `entry` row for each change, and \
    a `closing` row. If the period has not ended, the last row is `interim` instead. A download that \
    fails part way is aborted, and has neither. With a `limit`, the answer is one page. If more follow, \
    its last row is `carried_forward`, and the `Link` header leads to the next page. \
    A reference comes from another bank, \
    so it is disarmed. A control character is written as `\\u001b`, and a backslash is doubled. \
    Where a spreadsheet could begin a cell (at the start, or after `,`, `;` or `|`), any of `=`, \
    `+`, `-`, `@` and `'` gets a `'` in front. The JSON form holds the exact reference. \
    `with_details` adds a last column, `details`, which is hex, or `unknown` for an accepted offer that \
    is itself past retention.";

pub(super) async fn statement(
    State(service): State<Arc<Service>>,
    request: Request,
) -> Result<Response, Rejection> {
    let (key, uri) = (bearer(request.headers())?, request.uri().clone());
    let mut request: pb::GetStatementRequest = input::parameters(request).await?;
    let is_paged = request.limit != 0;
    if !is_paged {
        request.limit = u32::MAX;
    }
    let page = service.get_statement(&key, request.clone()).await;
    let page = service.ensure_checkable(input::token(&uri), page)?;
    let (currency, opening) = (page.currency.clone(), page.opening_balance);
    let csv = StatementCsv::open_at(
        Vec::new(),
        currency,
        opening,
        page.truncated_before,
        request.with_details(),
    );
    let csv = csv.expect("writing to memory cannot fail");
    let content_type = [(CONTENT_TYPE, MEDIA_TYPE)];
    if is_paged || page.next.is_none() {
        let link = page.next.map(|next| (LINK, link_to(&uri, next)));
        let end = StatementEnd::new(page.next.is_some(), page.interim());
        return Ok((content_type, AppendHeaders(link), rows(csv, &page, Some(end))).into_response());
    }
    // A busy account would otherwise never reach its last page.
    request.to_height = Some(request.to_height.unwrap_or(u64::MAX).min(page.height));
    (request.cursor, request.token) = (page.next, Some(page.height));
    let rest = Download { service, key, request, end: StatementEnd::new(false, page.interim()) };
    let first = stream::iter([Ok(rows(csv, &page, None))]);
    let chunks = first.chain(stream::try_unfold(rest, Download::next));
    Ok((content_type, Body::from_stream(chunks)).into_response())
}

/// The pages of a statement that have yet to be sent.
struct Download {
    service: Arc<Service>,
    key: MemberKey,
    /// Asks for the next page. It has no cursor after the last.
    request: pb::GetStatementRequest,
    end: StatementEnd,
}

impl Download {
    async fn next(mut self) -> Result<Option<(Vec<u8>, Self)>, Problem> {
        if self.request.cursor.is_none() {
            return Ok(None);
        }
        let deadline = Instant::now() + RETRY_FOR;
        let page = loop {
            match self.service.get_statement(&self.key, self.request.clone()).await {
                Err(problem) if problem.code.is_retryable() && Instant::now() < deadline => {
                    sleep(RETRY_INTERVAL).await;
                }
                page => break page?,
            }
        };
        self.request.cursor = page.next;
        // A recovery may have given up the block that ended the period.
        if page.interim() {
            self.end = StatementEnd::Interim;
        }
        let csv =
            StatementCsv::resume(Vec::new(), page.currency.clone(), self.request.with_details());
        Ok(Some((rows(csv, &page, page.next.is_none().then_some(self.end)), self)))
    }
}

fn rows(
    mut csv: StatementCsv<Vec<u8>>,
    page: &pb::GetStatementResponse,
    end: Option<StatementEnd>,
) -> Vec<u8> {
    let written = page.entries.iter().try_for_each(|entry| csv.entry(entry));
    let bytes = written.and_then(|()| match end {
        Some(end) => csv.end(end, page.closing_balance),
        None => csv.into_inner(),
    });
    bytes.expect("writing to memory cannot fail")
}

fn link_to(uri: &Uri, next: pb::Cursor) -> String {
    let query = form_urlencoded::parse(uri.query().unwrap_or("").as_bytes());
    let query = form_urlencoded::Serializer::new(String::new())
        .extend_pairs(query.filter(|(name, _)| !name.starts_with("cursor.")))
        .append_pair("cursor.height", &next.height.to_string())
        .append_pair("cursor.index", &next.index.to_string())
        .finish();
    format!(r#"<{}?{query}>; rel="next""#, uri.path())
}

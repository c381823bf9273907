//! A page of a statement as CSV.

use std::sync::Arc;

use axum::{
    extract::{Request, State},
    http::header::{CONTENT_TYPE, LINK},
    response::{AppendHeaders, IntoResponse, Response},
};
use kestrel_api::{StatementCsv, pb};

use super::{Rejection, input};
use crate::edge::service::{Service, bearer};

pub(super) const MEDIA_TYPE: &str = "text/csv; charset=utf-8";
pub(super) const DESCRIPTION: &str = "One page of an account's entries, as CSV.\n\n\
    The columns are `kind`, `height`, `index`, `leg`, `time`, `counterparty`, `change`, `balance`, \
    `currency` and `reference`. An `opening` row is followed by an `entry` row for each change, and \
    a `closing` row. The `Link` header leads to the next page. A reference comes from another bank, \
    so it is disarmed. A control character is written as `\\u001b`, and a backslash is doubled. \
    Where a spreadsheet could begin a cell (at the start, or after `,`, `;` or `|`), any of `=`, \
    `+`, `-`, `@` and `'` gets a `'` in front. The JSON form holds the exact reference.";

pub(super) async fn statement(
    State(service): State<Arc<Service>>,
    request: Request,
) -> Result<Response, Rejection> {
    let (key, uri) = (bearer(request.headers())?, request.uri().clone());
    let page = service.get_statement(&key, input::parameters(request).await?).await?;
    let link = page.next.map(|pb::Cursor { height, index }| {
        let query = form_urlencoded::parse(uri.query().unwrap_or("").as_bytes());
        let query = form_urlencoded::Serializer::new(String::new())
            .extend_pairs(query.filter(|(name, _)| !name.starts_with("cursor.")))
            .append_pair("cursor.height", &height.to_string())
            .append_pair("cursor.index", &index.to_string())
            .finish();
        (LINK, format!(r#"<{}?{query}>; rel="next""#, uri.path()))
    });
    let rows = StatementCsv::of_page(&page);
    Ok(([(CONTENT_TYPE, MEDIA_TYPE)], AppendHeaders(link), rows).into_response())
}

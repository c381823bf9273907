//! A page of a statement as CSV.

use std::sync::Arc;

use axum::{
    extract::{Request, State},
    http::header::{CONTENT_TYPE, LINK},
    response::{AppendHeaders, IntoResponse, Response},
};
use kestrel_api::pb;
use serde::Serialize;
use time::{OffsetDateTime, format_description::well_known::Rfc3339};

use super::{Rejection, input};
use crate::service::{Service, bearer};

pub(super) const MEDIA_TYPE: &str = "text/csv; charset=utf-8";
pub(super) const DESCRIPTION: &str = "One page of an account's entries, as CSV.\n\n\
    The columns are `kind`, `height`, `index`, `leg`, `time`, `counterparty`, `change`, `balance`, \
    `currency` and `reference`. An `opening` row is followed by an `entry` row for each change, and \
    a `closing` row. The `Link` header leads to the next page. A reference comes from another bank, \
    so one that starts with `=`, `+`, `-`, `@`, `'`, a tab or a carriage return gets a `'` in front, \
    and no spreadsheet takes it for a formula.";

#[derive(Default, Serialize)]
struct Row<'a> {
    kind: &'a str,
    height: Option<u64>,
    index: Option<u32>,
    leg: Option<u32>,
    time: Option<String>,
    counterparty: Option<u64>,
    change: Option<i64>,
    balance: i64,
    currency: &'a str,
    reference: String,
}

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
    Ok(([(CONTENT_TYPE, MEDIA_TYPE)], AppendHeaders(link), rows(&page)).into_response())
}

fn rows(page: &pb::GetStatementResponse) -> Vec<u8> {
    let bare = |kind, balance| Row { kind, balance, currency: &page.currency, ..Row::default() };
    let entries = page.entries.iter().map(|entry| Row {
        height: Some(entry.height),
        index: Some(entry.index),
        leg: Some(entry.leg),
        time: rfc3339(entry.time_us),
        counterparty: entry.counterparty,
        change: Some(entry.change),
        reference: inert(&entry.reference),
        ..bare("entry", entry.balance)
    });
    let (opening, closing) = (page.opening_balance, page.closing_balance);
    let mut writer = csv::Writer::from_writer(Vec::new());
    for row in
        [bare("opening", opening)].into_iter().chain(entries).chain([bare("closing", closing)])
    {
        writer.serialize(row).expect("writing to memory cannot fail");
    }
    writer.into_inner().expect("writing to memory cannot fail")
}

fn rfc3339(time_us: u64) -> Option<String> {
    let time = OffsetDateTime::from_unix_timestamp_nanos(i128::from(time_us) * 1000);
    time.ok()?.format(&Rfc3339).ok()
}

fn inert(reference: &str) -> String {
    let is_risky = reference.starts_with(['=', '+', '-', '@', '\'', '\t', '\r']);
    if is_risky { format!("'{reference}") } else { reference.to_owned() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_payers_reference_cannot_become_a_formula_or_a_column() {
        let entry = pb::StatementEntry {
            height: 7,
            time_us: 1_500_000,
            counterparty: Some(2),
            change: -5,
            balance: 5,
            reference: "=1+1,\"x\"".into(),
            ..Default::default()
        };
        let page = pb::GetStatementResponse {
            currency: "EUR".into(),
            opening_balance: 10,
            entries: vec![entry],
            closing_balance: 5,
            ..Default::default()
        };
        let expected = r#"kind,height,index,leg,time,counterparty,change,balance,currency,reference
opening,,,,,,,10,EUR,
entry,7,0,0,1970-01-01T00:00:01.5Z,2,-5,5,EUR,"'=1+1,""x"""
closing,,,,,,,5,EUR,
"#;
        assert_eq!(String::from_utf8(rows(&page)).unwrap(), expected);
    }
}

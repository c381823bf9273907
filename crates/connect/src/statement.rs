//! `GET /v1/statement`: an account's business day as a camt.053.

use std::sync::Arc;

use hyper::{StatusCode, Uri};
use jiff::Timestamp;
use kestrel_files::write::{AccountDay, camt_053};

use crate::{
    Connector,
    query::Query,
    reply::{Problem, Reply, XML, reply},
};

/// A statement is put together in memory, and so many entries take some 500 MB.
const ENTRIES_MAX: usize = 200_000;

impl Connector {
    pub(crate) async fn statement(self: &Arc<Self>, uri: &Uri) -> Result<Reply, Problem> {
        let mut query = Query::of(uri);
        let account =
            query.take("account")?.ok_or_else(|| Problem::invalid("give an `account`"))?;
        let date = query.take("date")?;
        query.finish()?;
        let busy = |_| Problem::unavailable("another statement is being written");
        let turn = self.statements.clone().try_acquire_owned().map_err(busy)?;
        self.aside(async move |connector| {
            let (_turn, mut message) = (turn, Vec::new());
            let directory = connector.banks.directory().await.map_err(Problem::unavailable)?;
            let day = AccountDay::fetch(&connector.client, account, date, ENTRIES_MAX)
                .await
                .map_err(Problem::of_read)?;
            camt_053(&mut message, &day, &directory, Timestamp::now())
                .map_err(|why| Problem(StatusCode::UNPROCESSABLE_ENTITY, why.to_string()))?;
            Ok(reply(StatusCode::OK, XML, message))
        })
        .await
    }
}

//! The operator's paged reads, read to their ends.

use kestrel_client::{Client, Error, Freshness, LogBlock, LogPage};
use kestrel_types::{AccountId, Balance, Height};

/// The blocks from one height through another.
pub async fn log(operator: Client, from: Height, through: Height) -> Result<Vec<LogBlock>, Error> {
    Ok(log_pages(&operator, from, through).await?.into_iter().flat_map(|it| it.blocks).collect())
}

/// The same, as the pages that they came in.
pub(crate) async fn log_pages(
    operator: &Client,
    from: Height,
    through: Height,
) -> Result<Vec<LogPage>, Error> {
    let mut pages = Vec::new();
    let mut next = if from <= through {
        Some(operator.log_in(operator.timeline(), from, Some(through)).await?)
    } else {
        None
    };
    while let Some(page) = next {
        next = operator.log_after(&page).await?;
        pages.push(page);
    }
    Ok(pages)
}

/// Every balance, from a replica that is final at least this far.
pub async fn balances(
    operator: &Client,
    height: Height,
) -> Result<Vec<(AccountId, Balance)>, Error> {
    let (mut all, mut next) = (Vec::new(), Some(0));
    while let Some(cursor) = next {
        let page = operator.balances(cursor, Freshness::AtLeast(height)).await?;
        all.extend(page.balances);
        next = page.next;
    }
    Ok(all)
}

//! Checks the paying accounts. A wrong key or currency would have every payment refused, and that uses its id up.

use std::{collections::HashSet, pin::pin};

use futures_util::{StreamExt, TryStreamExt, stream};
use kestrel_client::{Client, Error, Freshness};
use kestrel_types::{AccountId, Currency};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::{Common, READS_MAX, SendError, enquire::Lookup};
use crate::{Action, FileError, Item};

/// The most paying accounts that a sender remembers.
const KNOWN_MAX: usize = 1 << 20;

/// Accounts that are known to be the member's. Neither an owner nor a currency ever changes.
pub(super) struct OwnAccounts {
    known: Mutex<HashSet<(AccountId, Currency)>>,
    /// One permit for each account that may be being read. Thousands of messages may be waiting for the same one.
    turns: Semaphore,
}

impl Default for OwnAccounts {
    fn default() -> Self {
        Self { known: Mutex::default(), turns: Semaphore::new(READS_MAX) }
    }
}

impl OwnAccounts {
    pub(super) fn forget(&self) {
        self.known.lock().clear();
    }

    /// Learns as many as it can remember, which is far faster than a read for each.
    pub(super) async fn list(&self, client: &Client) -> Result<(), Error> {
        let mut pages = pin!(client.accounts(client.identity().member, Freshness::Session));
        while let Some(page) = pages.try_next().await? {
            let mut known = self.known.lock();
            if known.len() + page.items.len() > KNOWN_MAX / 2 {
                break;
            }
            known.extend(page.items.iter().map(|it| (it.id, it.currency)));
        }
        Ok(())
    }

    fn has(&self, account: AccountId, currency: Currency) -> bool {
        self.known.lock().contains(&(account, currency))
    }

    fn add(&self, account: AccountId, currency: Currency) {
        let mut known = self.known.lock();
        if known.len() == KNOWN_MAX {
            known.clear();
        }
        known.insert((account, currency));
    }
}

pub(super) async fn check_paying_accounts(
    client: &Client,
    common: &Common,
    items: &[Item],
) -> Result<(), SendError> {
    let member = client.identity().member;
    for Item { line, origin, .. } in items {
        if let Some(named) = origin.sender.filter(|named| *named != member) {
            let why =
                format!("the debtor's bank is member {named}, but the key is member {member}'s");
            return Err(FileError::At(*line, why).into());
        }
    }
    let mut seen = HashSet::new();
    let payers = items.iter().filter_map(|item| match item.action {
        Action::Pay { ref transfer, currency, .. } => {
            let is_new = !common.accounts.has(transfer.from, currency)
                && seen.insert((transfer.from, currency));
            is_new.then_some((item.line, transfer.from, currency))
        }
        _ => None,
    });
    let lookup = Lookup::new(client, common);
    let check = async |(line, account, currency)| {
        let _turn = common.accounts.turns.acquire().await;
        if common.accounts.has(account, currency) {
            return Ok(());
        }
        let why = match Box::pin(lookup.account(account)).await {
            Ok(own) if own.owner == member && own.currency == currency => {
                common.accounts.add(account, currency);
                return Ok(());
            }
            Ok(own) if own.owner == member => {
                format!("the amount is in {currency}, but account {account} holds {}", own.currency)
            }
            Ok(_) | Err(Error::NotFound(_)) => format!("member {member} has no account {account}"),
            Err(error) => return Err(error.into()),
        };
        Err(FileError::at(line, why).into())
    };
    stream::iter(payers).map(&check).buffered(READS_MAX).try_collect().await
}

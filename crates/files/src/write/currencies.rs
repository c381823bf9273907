//! The currencies of a member's payments, which its feed states only for offers.

use std::collections::{HashMap, HashSet};

use futures_util::future::try_join_all;
use kestrel_client::{Client, Error, Freshness};
use kestrel_types::{AccountId, Currency};

use super::originals::SEARCHES_MAX;

const KNOWN_MAX: usize = 1 << 20;

/// The currencies of accounts, as far as they have been learnt. An account's never changes.
#[derive(Default)]
pub(super) struct Currencies(HashMap<AccountId, Currency>);

impl Currencies {
    /// That of one of the member's accounts.
    pub(super) async fn of(&mut self, client: &Client, own: AccountId) -> Result<Currency, Error> {
        Ok(self.of_payments(client, &[[own; 2]]).await?[0])
    }

    /// That of each payment, which is given by the member's own account and the other. A read for each account would
    /// take a payroll minutes. But both accounts of a payment have one currency, and most members have only one.
    pub(super) async fn of_payments(
        &mut self,
        client: &Client,
        payments: &[[AccountId; 2]],
    ) -> Result<Vec<Currency>, Error> {
        if self.0.len() >= KNOWN_MAX {
            self.0.clear();
        }
        let (mut all, mut has_asked) = (Vec::with_capacity(payments.len()), false);
        while let Some(payment) = payments.get(all.len()) {
            if let Some(currency) = self.get(payment) {
                self.0.extend(payment.map(|it| (it, currency)));
                all.push(currency);
                continue;
            }
            let unknown = payments[all.len()..].iter().filter(|it| self.get(it).is_none());
            let mut seen = HashSet::new();
            let unknown = unknown.map(|[own, _]| *own).filter(|it| seen.insert(*it));
            let unknown = Vec::from_iter(unknown.take(SEARCHES_MAX));
            if unknown.len() > 1 && !std::mem::replace(&mut has_asked, true) {
                let member = client.member(client.identity().member, Freshness::Session).await?;
                if let [only] = member.positions[..] {
                    self.0.extend(payments.iter().map(|[own, _]| (*own, only.currency)));
                    continue;
                }
            }
            let reads = unknown.iter().map(|it| Box::pin(client.balance(*it, Freshness::Session)));
            let read = try_join_all(reads).await?;
            self.0.extend(unknown.into_iter().zip(read.iter().map(|it| it.currency)));
        }
        Ok(all)
    }

    fn get(&self, accounts: &[AccountId; 2]) -> Option<Currency> {
        accounts.iter().find_map(|it| self.0.get(it)).copied()
    }
}

//! An account's statement from the archive, which has no index: every block of the period is read.

use std::collections::HashMap;

use anyhow::{Context, Result, ensure};
use kestrel_client::{Entry, Period};
use kestrel_store::history::Movement;
use kestrel_types::{
    AccountId, Balance, Currency, Details, Effect, EventKind, Executed, Height, MemberId,
    OFFER_LIFETIME_MS_MAX, Outcome, PaymentId, Place, Timestamp,
};

use super::Reader;
use crate::{progress, storage::finality_of};

/// The details of each open offer from or to the account, by its payer and id.
type Offers = HashMap<(MemberId, PaymentId), Option<Details>>;

/// The whole statement of a period that has ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ArchivedStatement {
    /// The period's first block.
    pub from_height: Height,
    /// The period's last block.
    pub to_height: Height,
    /// What its sums are in.
    pub currency: Currency,
    /// The balance before the period.
    pub opening_balance: Balance,
    /// In the order of the log.
    pub entries: Vec<Entry>,
    /// The balance after the period.
    pub closing_balance: Balance,
}

impl Reader {
    /// The statement of `account`, which is proven as an audit proves it. The archive must hold the whole
    /// period. Where `period` has no bound, it has the archive's.
    pub fn statement(&self, account: AccountId, period: Period) -> Result<ArchivedStatement> {
        let (from_height, to_height) = self.bounds(period)?;
        let end = finality_of(&self.archive.blocks_at(to_height.max(self.first))?)?;
        ensure!(
            !self.is_given_up() || end.verify_kept(&self.keys).is_ok(),
            "a recovery has given up the end of that period. To read it all the same, use the \
             profile from before the recovery"
        );
        // A period in which nothing moved has only the state to tell the balance.
        let sealed = self.newest_sealed().unwrap_or(self.newest.height);
        let below = match self.snapshots_down_from(to_height.min(sealed)).next() {
            Some(below) => below?.height,
            None => self.snapshot_from(Height(0))?.context("a snapshot has gone")?,
        };
        let start = match self.snapshot_from(below.next())?.filter(|it| *it <= sealed) {
            // Execution cannot cross lost blocks, although the period may lie above them.
            Some(above) if !self.archive.reaches(below, to_height)? => above,
            _ => below,
        };
        let last = to_height.max(start).max(self.first);
        let (mut opening, mut entries) = (None, Vec::new());
        let mut offers = period.with_details.then(Offers::new);
        let first =
            if period.with_details { self.first_open_offer(from_height)? } else { from_height };
        let span = self.span(vec![start], first.min(start.next())..=last)?;
        let bar = progress("verifying", last.next().above(span.manifest.first));
        let verified = span.walk(start, &bar, |blocks| {
            for block in blocks.iter().map(|it| &*it.executed) {
                offers.iter_mut().for_each(|it| add_offers(it, block, account));
                let found = block.openings.iter().find(|it| it.account == account);
                if let Some(found) = found.filter(|_| block.header.height >= from_height) {
                    opening.get_or_insert(found.balance);
                    if block.header.height <= to_height {
                        add_entries(&mut entries, block, account, found.balance, offers.as_ref());
                    }
                }
                offers.iter_mut().for_each(|it| remove_ended_offers(it, block));
            }
            Ok(())
        });
        let ledger = verified.context("the archive is not sound")?.ledger.into_current()?.0;
        let row = ledger.final_state().account(account);
        self.require_sealed(ledger, start)?;
        let row =
            row.with_context(|| format!("there was no account {account} at height {last}"))?;
        let (currency, opening_balance) = (row.currency, opening.unwrap_or(row.balance));
        let closing_balance = entries.last().map_or(opening_balance, |it| it.balance);
        Ok(ArchivedStatement {
            from_height,
            to_height,
            currency,
            opening_balance,
            entries,
            closing_balance,
        })
    }

    /// The archive's first block that may have made an offer which is open at this height, barring a blackout.
    fn first_open_offer(&self, height: Height) -> Result<Height> {
        let time = self.proven_time(height.min(self.end.header.height).max(self.first))?;
        // Elapsed time runs no faster than the date, and may run slower.
        let earliest = time.0.saturating_sub(2 * 1000 * u64::from(OFFER_LIFETIME_MS_MAX));
        let earliest = self.height_at(Timestamp(earliest))?.max(self.first);
        let is_whole = self.archive.reach(earliest.previous())? >= height.previous();
        Ok(if is_whole { earliest.min(height) } else { height })
    }

    /// The first and the last height that satisfy all of a period's bounds.
    fn bounds(&self, period: Period) -> Result<(Height, Height)> {
        let (first, last) = (self.first, self.end.header.height);
        let at = |time: Option<Timestamp>| time.map(|time| self.height_at(time)).transpose();
        let from = period.from_height.max(at(period.from_time)?).unwrap_or(first).max(Height(1));
        let ends = [period.to_height, at(period.to_time)?.map(Height::previous)];
        let through = ends.into_iter().flatten().min().unwrap_or(last);
        let held = format!("the archive holds only blocks {first} to {last}");
        ensure!(from >= first, "the period may begin earlier, and {held}");
        ensure!(through <= last, "the period may end later, and {held}");
        ensure!(from <= through.next(), "the period begins after its end, or after the archive's");
        Ok((from, through))
    }

    /// The first height whose time is not before `time`. If the archive cannot tell, the result lies
    /// outside it.
    fn height_at(&self, time: Timestamp) -> Result<Height> {
        if time > self.end.header.time {
            return Ok(self.end.header.height.next().next());
        }
        let mut snapshots = self.snapshots_down_from(self.newest.height);
        let earlier =
            snapshots.find(|it| it.as_ref().map_or(true, |it| it.time < time)).transpose()?;
        for pack in self.archive.packs_from(earlier.map_or(self.first, |it| it.height.next())) {
            let pack = pack?;
            if pack.time >= time {
                let before =
                    self.archive.read_pack(&pack)?.partition_point(|it| it.header.time < time);
                let height = Height(pack.first.0 + before as u64);
                // Names and headers have led here unchecked, and a wrong one would cut the period short.
                ensure!(
                    self.proven_time(height)? >= time
                        && (height == self.first || self.proven_time(height.previous())? < time),
                    "the archive's names do not agree with its blocks near height {height}"
                );
                // Blocks from before the archive began may have that time too.
                return Ok(if height == self.first {
                    Height(1).max(height.previous())
                } else {
                    height
                });
            }
        }
        anyhow::bail!("the archive has lost blocks near that time: give heights instead")
    }

    fn proven_time(&self, height: Height) -> Result<Timestamp> {
        let finality = finality_of(&self.archive.blocks_at(height)?)?;
        finality.verify(&self.keys).with_context(|| format!("block {height}"))?;
        Ok(finality.header.time)
    }
}

fn add_offers(offers: &mut Offers, block: &Executed, account: AccountId) {
    for (index, (_, request)) in (0..).zip(block.body.requests()) {
        if let Some(event) = block.event(index).filter(|it| [it.from, it.to].contains(&account))
            && let EventKind::Offered { id, .. } = event.kind
        {
            offers.insert((event.payer, id), request.operation.details().cloned());
        }
    }
}

fn remove_ended_offers(offers: &mut Offers, block: &Executed) {
    for event in &block.events {
        if let EventKind::OfferEnded(id, _) = event.kind {
            offers.remove(&(event.payer, id));
        }
    }
}

/// Adds what a block did to an account, whose balance before the block is given. With `offers`, it adds details.
fn add_entries(
    entries: &mut Vec<Entry>,
    block: &Executed,
    account: AccountId,
    mut balance: Balance,
    offers: Option<&Offers>,
) {
    let (height, time) = (block.header.height, block.header.time);
    let requests = (0..).zip(block.body.requests()).zip(&block.effects);
    for ((index, (_, request)), _) in
        requests.filter(|(_, it)| **it == Effect::Recorded(Outcome::Settled))
    {
        for Movement { leg, from, to, amount, reference, payment_id, returns, .. } in
            Movement::at(block, index, &request.operation)
        {
            let (counterparty, change) = if to == account {
                (from, 0i64.saturating_add_unsigned(amount.0))
            } else if from == Some(account) {
                (
                    Some(to).filter(|to| *to != AccountId::NONE),
                    0i64.saturating_sub_unsigned(amount.0),
                )
            } else {
                continue;
            };
            balance = Balance(balance.0.saturating_add(change));
            let (place, leg, change) = (Place { height, index }, leg.into(), Balance(change));
            let reference = reference.filter(|it| !it.is_empty()).map(String::from);
            let details = match (offers, request.operation.answer()) {
                (Some(offers), Some((payer, id, _))) if block.header.rules.has_details() => {
                    offers.get(&(payer, id)).cloned()
                }
                _ => Some(offers.and(request.operation.details()).cloned()),
            };
            entries.push(Entry {
                place,
                leg,
                time,
                counterparty,
                change,
                balance,
                reference,
                payment_id,
                returns,
                details_unknown: details.is_none(),
                details: details.flatten(),
            });
        }
    }
}

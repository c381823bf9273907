//! Fits each row's details and lifetime to the ledger, and refuses a file that has a row which cannot be sent whole.
//!
//! A row that is already recorded is never the reason, so that any file can be sent again for its outcomes.

use jiff::Timestamp;
use kestrel_client::Error;
use kestrel_types::{Details, Operation, RulesVersion};

use super::{Run, SendError, Status, age, claim, enquire::Lookup};
use crate::{FileError, Item};

/// Why some payees lack the details that the file has for them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortfall {
    /// The ledger's rules have no details.
    OldRules,
    /// An earlier run paid without them.
    EarlierRun,
}

impl Shortfall {
    /// What the sender is told.
    pub fn explanation(self) -> &'static str {
        match self {
            Self::OldRules => {
                "the payees get only each reference: the parties and the other details need rules 4, which the \
                 operator has not activated"
            }
            Self::EarlierRun => {
                "an earlier run sent some transactions without their parties and other details, and the payees \
                 got only those references"
            }
        }
    }
}

impl Run<'_> {
    /// Completes the operations. Returns whether the ledger takes such details as they have. Its `rules` are read
    /// unless they are given.
    pub(super) async fn carry(&mut self, rules: Option<RulesVersion>) -> Result<bool, SendError> {
        let items = &self.file.items;
        if items.iter().all(|it| it.details.is_empty() && it.deadline.is_none()) {
            return Ok(true);
        }
        let rules = match rules {
            Some(rules) => rules,
            None => {
                let (newest, _) = Box::pin(self.client.header(None)).await?;
                self.common.clock.note(&newest);
                newest.next_rules
            }
        };
        // The sender's own clock gave the time of acceptance, and an idle ledger's newest block may be a minute old.
        let (takes_details, now) = (rules >= RulesVersion::V4, Timestamp::now());
        self.rules = Some(rules);
        let mut unfit = Vec::new();
        for (at, (item, operation)) in items.iter().zip(&mut self.operations).enumerate() {
            if let Some(deadline) = item.deadline {
                *operation = item.offer_until(deadline, now, None);
                let is_late = deadline <= now;
                self.late.extend((is_late && self.common.ends_late_offers).then_some(at));
                unfit.extend((is_late && !self.common.ends_late_offers).then(|| (at, format!(
                    "its AccptncDtTm allowed this instant payment until {deadline:.0}, and it is now {now:.0}. To \
                     offer it all the same, give --lifetime-ms"
                ))));
            }
            if item.details.is_empty() {
                continue;
            } else if !takes_details {
                let why = "details need rules 4, which the operator has not activated. To pay without any, give \
                           --without-details";
                unfit.push((at, why.into()));
            } else if let Ok(details) = Details::new(item.details.clone()) {
                *operation = operation.clone().with_details(details);
            } else {
                unfit.extend(item.check_details().err().map(|why| (at, why)));
            }
        }
        let found =
            Box::pin(self.find_many(self.ids_of(unfit.iter().map(|(at, _)| *at)), false)).await?;
        for (at, why) in unfit.into_iter().filter(|(at, _)| !found.contains_key(at)) {
            if self.find(items[at].id).await?.is_none() {
                return Err(FileError::At(items[at].line, why).into());
            }
        }
        Ok(takes_details || items.iter().all(|it| it.details.is_empty()))
    }

    /// Works out again how long each instant payment has left, just before it is sent. The ledger counts that from the
    /// offer's block, and a client keeps what it is given until a replica takes it, so this first waits for one.
    /// From rules 5 on the offer also names its deadline, which holds whatever delays it later.
    pub(super) async fn retime(&mut self) -> Result<(), Error> {
        if self.file.items.iter().all(|it| it.deadline.is_none()) {
            return Ok(());
        } else if self.client.stats().replica.is_none() {
            Lookup::new(self.client, self.common).catch_up().await?;
        }
        let now = Timestamp::now();
        let lead = (self.rules >= Some(RulesVersion::V5)).then(|| self.common.clock.lead());
        self.late.clear();
        for (at, (item, operation)) in self.file.items.iter().zip(&mut self.operations).enumerate()
        {
            let Some(deadline) = item.deadline else { continue };
            let in_ledger =
                lead.map(|it| age::ledger_time(deadline.saturating_add(it).unwrap_or(deadline)));
            *operation = item
                .offer_until(deadline, now, in_ledger)
                .with_details(operation.details().cloned());
            self.late.extend((deadline <= now).then_some(at));
        }
        Ok(())
    }

    /// Whether the first recorded row that has details was recorded without them. Later runs can only have added them.
    pub(super) async fn lacks_details(&self, statuses: &[Status]) -> Result<bool, Error> {
        let rows =
            self.file.items.iter().zip(statuses).filter(|(item, _)| !item.details.is_empty());
        let placed = rows.filter_map(|(item, status)| Some((status.place()?, item.id)));
        let Some((_, id)) = placed.min() else { return Ok(false) };
        Ok(self.find(id).await?.is_some_and(|it| {
            it.operation.details().is_none() && !claim::is_of_late_offer(&it.operation)
        }))
    }
}

impl Item {
    fn offer_until(
        &self,
        deadline: Timestamp,
        now: Timestamp,
        in_ledger: Option<kestrel_types::Timestamp>,
    ) -> Operation {
        let left_ms = deadline.duration_since(now).as_millis().clamp(1, u32::MAX.into());
        self.payment(left_ms as u32, in_ledger).expect("only an offer has a deadline")
    }
}

//! Decides whether a file may be sent.
//!
//! **No row is sent if the ledger has the file in another form, so that a row could be paid under a second id.** A
//! claim shows such a form, and so does a payment that has lost its row while an unpaid row could be that payment.
//! A run reads all of that before it claims its rows. See `journal/decisions/admission-of-files.md`.

use std::collections::HashSet;

use kestrel_client::{Error, Freshness, Recorded};
use kestrel_types::{AccountId, Place};

use super::{
    Doubt, Run, Status,
    bind::Sendable,
    claim::Content,
    earlier::{Earlier, Stray},
};
use crate::{Action, ids::IdSource};

pub(super) enum Admission {
    /// These rows may be sent.
    Granted(Vec<Sendable>),
    /// None may be sent, and this is how each stands.
    Refused(Vec<Status>),
}

/// Why a file is not sent.
struct Objection {
    doubt: Doubt,
    /// So many of its first rows are known to be this file's and not another's.
    own: usize,
    earlier: Earlier,
}

impl From<Doubt> for Objection {
    fn from(doubt: Doubt) -> Self {
        Self { doubt, own: 0, earlier: Earlier::default() }
    }
}

impl Run<'_> {
    /// Judges the file, and then claims its name, its rows and their ids.
    pub(super) async fn admit(&mut self) -> Result<Admission, Error> {
        if self.file.is_late {
            self.claim_late_run().await?;
        }
        let Some(unclaimed) = self.missing_id_claims().await? else {
            return self.refuse(Doubt::OtherIdForm.into()).await;
        };
        let rows = match self.judge_and_claim_name().await? {
            Ok(claimed) => self.claim_rows(claimed).await?,
            Err(objection) => return self.refuse(objection).await,
        };
        // A row that is not sent stays free to take another id.
        let sent = rows.iter().map(|(at, _)| *at).collect();
        let claims =
            Vec::from_iter(unclaimed.iter().flat_map(|it| it.claims(&self.file.items, &sent)));
        if self.try_claims(&claims).await? {
            Ok(Admission::Granted(rows))
        } else {
            self.refuse(Doubt::OtherIdForm.into()).await
        }
    }

    /// Returns the place of the name's first claim, if the file has a name.
    async fn judge_and_claim_name(&mut self) -> Result<Result<Option<Place>, Objection>, Error> {
        let Some(name) = self.name() else {
            if self.was_sent_without_ids().await? {
                return Ok(Err(Doubt::OtherIdForm.into()));
            }
            return Ok(self.judge(None).await?.map_or(Ok(None), Err));
        };
        let (content, mut lost_version) = (Content::of(&self.file.items), None);
        loop {
            let claims = self.claims(&name).await?;
            let first = claims.first().map(|(_, place)| *place);
            let last = claims.last().map(|(version, _)| version);
            if claims.iter().any(|(version, _)| *version == content) {
                return Ok(Ok(first));
            } else if let Some(objection) = self.judge(claims.last()).await? {
                return Ok(Err(objection));
            } else if last.is_some_and(|last| last.covers(&content)) {
                return Ok(Ok(first));
            } else if !self.claim_new_name(&content).await? {
                return Ok(Err(Doubt::WrongName.into()));
            }
            let version = claims.len();
            match self.submit(&[content.claim(&name, version)], drop).await.remove(0) {
                Ok(decision) => return Ok(Ok(first.or(Some(decision.place)))),
                // The name's claim is past retention, and these rows are guarded by their own ids.
                Err(Error::TooOld) if content.has_stable_ids => return Ok(Ok(first)),
                // Another run has claimed this version meanwhile.
                Err(Error::Conflict) if lost_version < Some(version) => {
                    lost_version = Some(version);
                    self.client
                        .member(self.client.identity().member, Freshness::Linearizable)
                        .await?;
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Whether the `MsgId` of a message whose payments all have ids was claimed for rows of its payer that had none.
    async fn was_sent_without_ids(&self) -> Result<bool, Error> {
        let items = &self.file.items;
        let pays = items.first().is_some_and(|it| matches!(it.action, Action::Pay { .. }));
        let Some(name) = self.file.message_id.as_ref().filter(|_| pays) else { return Ok(false) };
        let claims = self.claims(name).await?;
        let is_claimed = claims.iter().any(|(it, _)| !it.has_stable_ids && it.has_payer_of(items));
        Ok(is_claimed
            && self.find_many(self.ids_of(0..items.len()), &[], true).await?.len() < items.len())
    }

    /// Compares the file with the `last` version that its name has claimed, and with what has been paid besides.
    async fn judge(&self, last: Option<&(Content, Place)>) -> Result<Option<Objection>, Error> {
        let items = &self.file.items;
        let (last, claimed) = last.map(|(version, place)| (version, *place)).unzip();
        if let Some(last) = last.filter(|it| !it.allows(items)) {
            return self.object_to_change(last).await.map(Some);
        }
        let is_renamed = self.file.new_name.is_some() && self.name().is_some();
        let rivals = match &self.file.message_id {
            Some(name) if is_renamed || self.is_name_shared().await? => self.claims(name).await?,
            _ => Vec::new(),
        };
        let own = last.filter(|it| it.begins(items)).map_or(0, |it| it.count);
        // This is read before the rows, so that all rows of a run that has ended are found.
        let ended = match claimed {
            Some(claimed) => self.end_of(claimed).await?,
            None => None,
        };
        let mut earlier = self.earlier(own, is_renamed || last.is_some() && own == 0).await?;
        if let Some(claimed) = claimed.filter(|_| own == 0) {
            if earlier.rows.len() < items.len() && ended.is_none() {
                return Ok(Some(Objection { doubt: Doubt::UnfinishedRun, own, earlier }));
            }
            // A file that keeps no row of the claimed version may be the next of a series with one name.
            if let Some(ended) = ended
                && earlier.rows.values().any(|it| it.decision.place < ended)
            {
                earlier.strays.extend(self.under_dropped_ids(claimed, ended, &earlier.rows).await?);
            }
        }

        // Once a shared MsgId is claimed, claims tell its messages apart, and a later payment may be of any of them.
        let is_unclaimed = |place| rivals.first().is_none_or(|(_, claimed)| place < *claimed);
        let payers =
            self.operations.iter().flat_map(|it| it.transfers()).map(|it| it.from).collect();
        earlier.strays.retain(|it| is_unclaimed(it.place) && self.doubt_by(it, &payers).is_some());
        let strays_show =
            |doubt| earlier.strays.iter().any(|it| self.doubt_by(it, &payers) == Some(doubt));
        let mut made = earlier
            .rows
            .iter()
            .filter(|(at, _)| **at >= own && items[**at].origin.source.is_made());
        let has_rival = match rivals.is_empty() {
            true => strays_show(Doubt::SharedName),
            false => !rivals.iter().any(|(it, _)| it.has_payer_of(items)),
        };
        let doubt = if made.clone().any(|(at, it)| self.is_changed(*at, it, &earlier)) {
            Some(Doubt::ChangedFile)
        } else if strays_show(Doubt::OtherId) {
            Some(Doubt::OtherId)
        } else if !is_renamed {
            strays_show(Doubt::SharedName).then_some(Doubt::SharedName)
        } else if last.is_none() && !has_rival {
            Some(Doubt::WrongName)
        } else {
            // A new name changes no id, so a row that is recorded may be that of either message.
            made.any(|(at, it)| {
                !(is_unclaimed(it.decision.place) && self.is_of_own_account(*at, it))
            })
            .then_some(Doubt::SharedId)
        };
        Ok(doubt.map(|doubt| Objection { doubt, own, earlier }))
    }

    /// The objection to a file that the `last` claim of its name does not allow.
    async fn object_to_change(&self, last: &Content) -> Result<Objection, Error> {
        let items = &self.file.items;
        let claims = self.claims(&self.name().unwrap_or_default()).await?;
        let own =
            claims.iter().rfind(|(it, _)| it.has_rows_of(items)).map_or(0, |(it, _)| it.count);
        let is_changed = self.file.format == "csv"
            || !matches!(items[0].action, Action::Pay { .. })
            || last.has_payer_of(items);
        let doubt = if is_changed { Doubt::ChangedFile } else { Doubt::SharedName };
        Ok(Objection { own, ..doubt.into() })
    }

    /// The doubt that a stray payment raises, unless it cannot be its row. `payers` are the file's paying accounts.
    fn doubt_by(&self, stray: &Stray, payers: &HashSet<AccountId>) -> Option<Doubt> {
        let origin = &self.file.items[stray.at].origin;
        let (was, is) = (&stray.transfer, self.operations[stray.at].transfers().first()?);
        if !origin.source.is_made() {
            let has_payee =
                was.to == is.to || origin.former_accounts.is_some_and(|(_, to)| to == was.to);
            let is_alike = has_payee && (was.from == is.from || was.amount == is.amount);
            return is_alike.then_some(Doubt::OtherId);
        }
        let may_be_anothers = match was.from == is.from {
            true => origin.is_payer_pooled,
            false => self.file.ibans.contains_key(&was.from) && !payers.contains(&was.from),
        };
        let is_shared = self.file.format != "csv" && may_be_anothers && was.amount != is.amount;
        Some(if is_shared { Doubt::SharedName } else { Doubt::OtherId })
    }

    /// Whether a row differs from what its id has paid. Among like rows, any difference may mean that they have moved.
    fn is_changed(&self, at: usize, recorded: &Recorded, earlier: &Earlier) -> bool {
        let id = &self.file.items[at].id;
        match self.file.series.contains_key(id) || earlier.heads.contains(id) {
            true => !self.is_unchanged(at, &recorded.operation),
            false => self.status_by(at, recorded) == Status::Conflict,
        }
    }

    /// Whether `recorded` is this row, paid from an account that stands for no other customer.
    fn is_of_own_account(&self, at: usize, recorded: &Recorded) -> bool {
        let origin = &self.file.items[at].origin;
        let from = self.operations[at].transfers().first().map(|it| it.from);
        !origin.is_payer_pooled
            && matches!(origin.source, IdSource::Payment { payer, .. } if Some(payer) == from)
            && self.is_unchanged(at, &recorded.operation)
    }

    /// Looks each row up, and sends none.
    async fn refuse(&self, objection: Objection) -> Result<Admission, Error> {
        let Objection { doubt, own, earlier: Earlier { mut rows, strays, .. } } = objection;
        let mut statuses = vec![Status::Withheld(doubt, None); self.file.items.len()];
        for Stray { at, place, .. } in strays {
            statuses[at] = Status::Withheld(doubt, Some(place));
        }
        let rest = self.ids_of((0..statuses.len()).filter(|at| !rows.contains_key(at)));
        rows.extend(self.find_many(rest, &[], true).await?);
        for (at, recorded) in rows {
            statuses[at] = match self.status_by(at, &recorded) {
                // Among like rows, it may have been paid under the id of another.
                Status::Conflict if !self.file.series.is_empty() => Status::Withheld(doubt, None),
                status if at < own => status,
                _ => Status::Withheld(doubt, Some(recorded.decision.place)),
            };
        }
        self.find_moved_rows(&mut statuses).await?;
        Ok(Admission::Refused(statuses))
    }
}

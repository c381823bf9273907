//! Decides whether a file may be sent.
//!
//! **A name stands for one list of rows, which may grow only at its end.** A [claim](super::claim) binds the two
//! before any row is sent. Files are compared with each other only to find a [copy](super::copies).
//! See `journal/decisions/names-of-files.md`.

use kestrel_client::{Error, Freshness};
use kestrel_types::Place;

use super::{
    Doubt, Run, SendError,
    claim::{self, Content, Kind, Version},
    old::Past,
};
use crate::{Action, FileError};

/// How a name's claims stand to a file.
pub(super) enum Admission {
    /// The file may be sent. These are the versions of its name.
    Granted(Vec<Version>),
    /// No row may be sent.
    Refused(Doubt),
}

impl Run<'_> {
    /// Binds the file's name to its rows, unless the name stands for others.
    pub(super) async fn admit(&mut self) -> Result<Admission, SendError> {
        let (name, content) = (self.name(), Content::of(&self.file.items));
        if !self.file.needs_claims() {
            self.claim_late_run().await?;
            return Ok(Admission::Granted(Vec::new()));
        }
        let mut versions = self.versions(&name).await?;
        loop {
            if let Some(same) = versions.iter().find(|it| it.content == content) {
                if same.kind == Kind::Unchecked
                    && !self.is_all_recorded().await?
                    && let Err(doubt) = self.judge_past().await?
                {
                    return Ok(Admission::Refused(doubt));
                }
                self.claim_late_run().await?;
                return Ok(Admission::Granted(versions));
            }
            // A copy may have taken the name before it was found out. No row of its original is left to pay.
            if let Some(copy) = versions.first().filter(|it| it.kind == Kind::Unchecked)
                && self.all_recorded_by().await?.is_some_and(|last| last < copy.claimed)
            {
                self.claim_late_run().await?;
                return Ok(Admission::Granted(Vec::new()));
            }
            let doubt = match self.judge(versions.last()).await? {
                Ok(kind) => match self.claim_version(&content, versions.len(), kind).await? {
                    Ok(claimed) => {
                        versions.push(Version { content, claimed, kind });
                        return Ok(Admission::Granted(versions));
                    }
                    Err(doubt) => doubt,
                },
                Err(doubt) => doubt,
            };
            // Another run of this very file may have claimed its name meanwhile, and paid what was found.
            self.client.member(self.client.identity().member, Freshness::Linearizable).await?;
            let newer = self.versions(&name).await?;
            if newer.len() <= versions.len() {
                return Ok(Admission::Refused(doubt));
            }
            versions = newer;
        }
    }

    /// Whether the file may follow the `last` version of its name. If so, the kind of claim to make.
    async fn judge(&mut self, last: Option<&Version>) -> Result<Result<Kind, Doubt>, SendError> {
        let (file, items) = (self.file, &self.file.items);
        if let Some(last) = last.filter(|it| !it.content.begins(items)) {
            let may_be_anothers = file.can_be_renamed()
                && file.new_name.is_none()
                && !last.content.has_payer_of(items);
            return Ok(Err(if may_be_anothers { Doubt::SharedName } else { Doubt::ChangedFile }));
        } else if file.lacks_total {
            let why = "a row or a digit may have been lost: give --total with the sum that the system which made \
                       the file states, such as --total 1234.50";
            return Err(FileError::Whole(why.into()).into());
        } else if last.is_none()
            && file.new_name.is_some()
            && !self.is_message_id_anothers().await?
        {
            return Ok(Err(Doubt::WrongName));
        } else if last.is_some_and(|it| it.kind == Kind::Cleared) {
            return Ok(Ok(Kind::Cleared));
        }
        self.judge_past().await
    }

    /// Whether what earlier releases have paid lets the file be sent. It is [`Kind::Open`] if one paid all of it.
    async fn judge_past(&mut self) -> Result<Result<Kind, Doubt>, SendError> {
        Ok(match self.past().await? {
            Past::OtherRows => Err(Doubt::ChangedFile),
            Past::Unknown if !self.file.is_late => {
                self.is_all_recorded().await?.then_some(Kind::Open).ok_or(Doubt::OldFile)
            }
            Past::Unknown | Past::Unsent => Ok(Kind::Cleared),
        })
    }

    /// Whether the message may be renamed: its own `MsgId` is claimed, and only for other payers.
    async fn is_message_id_anothers(&self) -> Result<bool, Error> {
        let rivals = self.versions(self.file.message_id.as_deref().unwrap_or_default()).await?;
        Ok(self.file.can_be_renamed()
            && !rivals.is_empty()
            && !rivals.iter().any(|it| it.content.has_payer_of(&self.file.items)))
    }

    /// Claims the file as the `nth` version of its name, and returns the claim's place.
    async fn claim_version(
        &mut self,
        content: &Content,
        nth: usize,
        kind: Kind,
    ) -> Result<Result<Place, Doubt>, Error> {
        self.claim_late_run().await?;
        if let (Some(old), Some(new)) = (&self.file.message_id, &self.file.new_name)
            && !self.try_claims(&claim::of_payers(&self.file.items, old, new)).await?
        {
            return Ok(Err(Doubt::WrongName));
        }
        if nth == 0 && kind == Kind::Cleared && !Box::pin(self.is_no_copy()).await? {
            return Ok(Err(Doubt::EqualFile));
        }
        let claimed = self.try_claim(content.claim(&self.name(), nth, kind)).await?;
        Ok(claimed.ok_or(Doubt::ChangedFile))
    }

    /// The name to claim. Returns and answers have names of their own.
    pub(super) fn name(&self) -> String {
        let name = self.file.new_name.as_ref().or(self.file.message_id.as_ref());
        let kind = match self.file.items[0].action {
            Action::Pay { .. } => "",
            Action::Return { .. } => "returns\0",
            Action::Answer { .. } => "answers\0",
            Action::Notice { .. } | Action::Enquiry { .. } => "notices\0",
        };
        format!("{kind}{}", name.map_or("", String::as_str))
    }
}

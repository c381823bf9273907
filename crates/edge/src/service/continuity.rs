//! Checks that this ledger is the one that a caller knew: its timeline, and the block behind its token.

use kestrel_admission::in_another_timeline;
use kestrel_api::{Invalid, Problem, ProblemCode, TOKEN_PAST_RETENTION};
use kestrel_store::history::Unavailable;
use kestrel_types::{MemberId, ReadToken, TimelineId};

use super::{History, Service, retryable};

impl Service {
    /// The name of the replica's timeline. Each recovery gives a new one, and so does each restore.
    pub(super) fn timeline(&self) -> TimelineId {
        self.gateway.current_status().timeline.id(self.gateway.cluster())
    }

    /// The timeline of a call outside a stream. It fails if the caller has `named` another.
    pub(super) fn timeline_for(&self, named: Option<u64>) -> Result<TimelineId, Problem> {
        let status = self.gateway.current_status();
        let own = status.timeline.id(self.gateway.cluster());
        if named.is_none_or(|named| named == own.0) {
            return Ok(own);
        }
        let is_serving = status.is_serving_at(self.gateway.monotonic());
        Err(in_another_timeline(is_serving))
    }

    /// Fails a call that a recovery has overtaken.
    pub(super) fn ensure_timeline(&self, timeline: TimelineId) -> Result<(), Problem> {
        if self.timeline() == timeline {
            return Ok(());
        }
        Err(retryable(ProblemCode::Stalled, "the cluster has been recovered: send the same again"))
    }

    /// A checked token that covers all that this replica has told anybody. One that does not serve gives
    /// none, since a recovery may have given up its blocks.
    pub(crate) fn newest_token(&self) -> Option<ReadToken> {
        let (status, newest) =
            (self.gateway.current_status(), self.gateway.replica().tokens().newest());
        // A start or a snapshot moves the final state without any block becoming final.
        let is_behind = newest.height() < status.final_header.height;
        status.serving.then(|| if is_behind { ReadToken::of(&status.final_header) } else { newest })
    }

    /// Whether `token` names a header that this replica no longer has.
    pub(super) fn is_past_retention(&self, token: ReadToken) -> bool {
        token.is_checked()
            && token.height() < self.gateway.history().oldest()
            && self.gateway.replica().tokens().at(token.height()).is_none()
    }

    /// Gives the refusal of such a token the code that it has over HTTP.
    pub(crate) fn ensure_checkable<T>(
        &self,
        token: ReadToken,
        read: Result<T, Problem>,
    ) -> Result<T, Problem> {
        let has_passed_access =
            read.as_ref().err().is_none_or(|it| it.detail == TOKEN_PAST_RETENTION);
        if !(has_passed_access && self.is_past_retention(token)) {
            return read;
        }
        let (height, floor) = (token.height(), self.gateway.history().oldest());
        let detail = format!(
            "the token names block {height}, and the retained history begins at {floor}, so nothing shows that this \
             ledger has that block. Read without a token, and compare the answer with your own records"
        );
        Err(Problem::new(ProblemCode::TooOld, detail))
    }

    /// Fails if this ledger has another block than `token` names. The history must reach its height.
    ///
    /// If the header is past retention, the read is invalid and not too old. A client could take that for the answer about
    /// a payment, whereas every release reads again without a token that is invalid. If this replica has yet to copy
    /// the header, the token counts as a plain height.
    pub(super) async fn check_token(
        &self,
        reader: MemberId,
        token: ReadToken,
    ) -> Result<(), Problem> {
        if !token.is_checked() {
            return Ok(());
        }
        let read = move |history: &History| match history.header(token.height()) {
            Err(unreadable @ Unavailable::Unreadable(_)) => Err(unreadable),
            header => Ok(header.map(|it| ReadToken::of(&it))),
        };
        let own = match self.gateway.replica().tokens().at(token.height()) {
            None => self.read_history(reader, read).await?,
            Some(recent) => Ok(recent),
        };
        match own {
            Ok(own) if own != token => Err(forked(token)),
            Err(Unavailable::Expired { .. }) => Err(Invalid(TOKEN_PAST_RETENTION).into()),
            _ => Ok(()),
        }
    }
}

pub(super) fn forked(token: ReadToken) -> Problem {
    let detail = format!(
        "this ledger lacks the block at height {} that the token names, so payments that were \
         acknowledged may be missing. Unless the operator has announced a recovery or a restore, \
         stop and tell the operator",
        token.height()
    );
    Problem::new(ProblemCode::Forked, detail)
}

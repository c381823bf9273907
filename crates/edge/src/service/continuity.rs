//! Checks that this ledger is the one that a caller knew: its timeline, and the block behind its token.

use kestrel_admission::in_another_timeline;
use kestrel_api::{Problem, ProblemCode};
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
        Err(in_another_timeline(is_serving, ProblemCode::Recovered))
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

    /// Fails if this ledger has another block than `token` names. The history must reach its height.
    ///
    /// If this replica does not hold that header, the token counts as a plain height. Otherwise a client
    /// that has long been idle could not read a balance.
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
            header => Ok(header.ok().as_ref().map(ReadToken::of)),
        };
        let own = match self.gateway.replica().tokens().at(token.height()) {
            None => self.read_history(reader, read).await?,
            recent => recent,
        };
        if own.is_none_or(|own| own == token) { Ok(()) } else { Err(forked(token)) }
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

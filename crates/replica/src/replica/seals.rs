//! Asking the cluster for a seal, on behalf of a worker or a backup.

use kestrel_types::{Batch, Height, MemberId, Query, TimelineId};

use super::Replica;
use crate::{
    interface::{CallId, Command, Submission},
    message::Standing,
    mode::Mode,
    voter::Voter,
};

/// No caller waits for the reply to this call.
const OWN_CALL: CallId = CallId(u64::MAX);

impl Replica {
    /// Sends a query, unless the last is unanswered. Whoever wants the seal asks until it is there.
    pub(super) fn on_want_seal(&mut self, at_least: Height) {
        if let Mode::Observing(observer, _) = &mut self.mode {
            return observer.want_seal(at_least);
        }
        let has_leader = self.mode.voter().and_then(Voter::leader).is_some();
        if has_leader && self.standing() == Standing::Active && !self.is_asking_for_seal {
            let timeline = TimelineId::of(self.log.chain().final_header().cluster, self.log.term());
            let batch = Batch::querying(MemberId::OPERATOR, timeline, Query::Seal { at_least });
            let (last, certified) =
                (self.log.chain().final_header(), self.certifier.certified().term);
            self.gateway.submit(
                Submission::new(OWN_CALL, &batch),
                last,
                certified,
                &mut self.shell.context(),
            );
            self.is_asking_for_seal = true;
        }
    }

    /// Keeps the reply to that query from the host.
    pub(super) fn take_own_reply(&mut self) {
        if self.is_asking_for_seal {
            let is_own =
                |it: &mut Command| matches!(it, Command::Reply(it) if it.call() == OWN_CALL);
            self.is_asking_for_seal = self.shell.commands.extract_if(.., is_own).count() == 0;
        }
    }
}

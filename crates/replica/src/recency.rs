//! Recency: the last moment as of which this replica is sure to have missed nothing.
//!
//! A read at a minimum height asks no other replica, and so checks its key against a state of any age. To
//! bound that age costs no message and no block. Whatever was acknowledged before some moment is in
//! the log of one of any majority of trusted replicas. Their heartbeats say where their logs end, and
//! by the heartbeats that they answer that they were sent after that moment. Once the replica is final
//! that far, it has it all.
//!
//! Linearizable reads rest on this too, so it must hold whatever the clocks do. It compares only readings
//! of this replica's own clock, which may stand still while its machine is paused, but never goes back.

use std::time::Duration;

use kestrel_types::Height;

use crate::{context::Context, log::Chain, message::Standing};

#[derive(Default)]
pub(crate) struct Recency {
    current_at: Option<Duration>,
    /// The next such moment. Under load the logs are always ahead, so it is kept until reached.
    goal: Option<Survey>,
}

/// Nothing that was acknowledged before `at` lies above `height`.
#[derive(Clone, Copy)]
struct Survey {
    at: Duration,
    height: Height,
}

impl Recency {
    /// The final state includes all that was acknowledged to anyone before this.
    pub(crate) fn current_at(&self) -> Option<Duration> {
        self.current_at
    }

    /// A survey of the old voters that reaches the closing block says nothing of what the new ones have done.
    pub(crate) fn forget_survey(&mut self) {
        self.goal = None;
    }

    /// Runs at every heartbeat. This replica's own log counts only if it `is_trusted`.
    ///
    /// A replica that was restored unnoticed may have forgotten its part in a certificate. So no survey ends
    /// below the height that is known to be `certified`.
    pub(crate) fn review(
        &mut self,
        is_trusted: bool,
        certified: Height,
        chain: &Chain,
        cx: &Context<'_>,
    ) {
        let survey = survey(is_trusted.then(|| chain.end().height), cx);
        // A goal may lie in a tail that a new leader has since cut off.
        if let Some(survey) = survey.map(|it| Survey { height: it.height.max(certified), ..it })
            && self.goal.is_none_or(|goal| survey.height <= goal.height)
        {
            self.goal = Some(survey);
        }
        let reached = self.goal.take_if(|goal| goal.height <= chain.final_height());
        self.current_at = reached.map(|goal| goal.at).max(self.current_at);
    }
}

/// Asks the majority whose logs are shortest, so that a stale tail holds nobody up.
fn survey(own_end: Option<Height>, cx: &Context<'_>) -> Option<Survey> {
    let trusted = cx.peers.live(cx.now).filter(|(_, it)| it.standing != Standing::Recovering);
    let theirs = trusted.filter_map(|(_, heartbeat)| Some((heartbeat.ordered, heartbeat.answers?)));
    let mut logs = Vec::from_iter(theirs.chain(own_end.map(|end| (end, cx.now))));
    logs.sort_unstable();
    let majority = logs.get(..cx.quorum())?;
    let at = majority.iter().map(|(_, at)| *at).fold(cx.now, Duration::min);
    Some(Survey { at, height: majority.last()?.0 })
}

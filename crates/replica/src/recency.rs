//! Recency: the last moment as of which this replica is sure to have missed nothing.
//!
//! A read at a token asks no other replica, and so checks its key against a state of any age. To
//! bound that age costs no message and no block. Whatever was acknowledged before some moment is in
//! the log of one of any majority of trusted replicas. Their pulses say where their logs end, and
//! by their echoes that they were sent after that moment. Once the replica is final that far, it
//! has it all.

use std::time::Duration;

use kestrel_types::{Height, quorum};

use crate::{Replica, Standing};

#[derive(Default)]
pub(crate) struct Recency {
    /// The final state includes all that was acknowledged to anyone before this.
    pub(crate) current_at: Option<Duration>,
    /// The next such moment. Under load the logs are always ahead, so it is kept until reached.
    goal: Option<Survey>,
}

/// Nothing that was acknowledged before `at` lies above `height`.
#[derive(Clone, Copy)]
struct Survey {
    at: Duration,
    height: Height,
}

impl Replica {
    pub(crate) fn review_recency(&mut self) {
        let survey = self.survey();
        let Recency { current_at, goal } = &mut self.recency;
        // A goal may lie in a tail that a new leader has since cut off.
        if let Some(survey) = survey
            && goal.is_none_or(|goal| survey.height <= goal.height)
        {
            *goal = Some(survey);
        }
        let reached = goal.take_if(|goal| goal.height <= self.chain.final_height());
        *current_at = reached.map(|goal| goal.at).max(*current_at);
    }

    /// Asks the majority whose logs are shortest, so that a stale tail holds nobody up.
    fn survey(&self) -> Option<Survey> {
        let now = self.now();
        let own = (self.standing(), self.chain.end().height, Some(now));
        let theirs = self.peers.live(now).map(|(_, it)| (it.standing, it.ordered, it.echo));
        let trusted = theirs.chain([own]).filter(|(standing, ..)| *standing != Standing::Suspect);
        let mut logs: Vec<_> = trusted.filter_map(|(_, end, at)| Some((end, at?))).collect();
        logs.sort_unstable();
        let majority = logs.get(..quorum(self.peers.replicas()))?;
        let at = majority.iter().map(|(_, at)| *at).fold(now, Duration::min);
        Some(Survey { at, height: majority.last()?.0 })
    }
}

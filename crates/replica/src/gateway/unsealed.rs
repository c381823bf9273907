//! The batches that a gateway has admitted and not yet numbered.
//!
//! They are usually numbered all at once. But what a gateway forwards faster than it can spread must go
//! through the leader's link to every follower, and so holds up all gateways for several times as long.
//! That excess waits here, and members take turns as they do at the leader. So does whatever the window of
//! the link to the leader has no room for, since numbered batches leave in order.

use std::{iter, mem, time::Duration};

use kestrel_types::TokenBucket;

use crate::{flow::FairQueue, interface::Submission, uplink::Window};

/// This much time's worth may be numbered at once.
const BURST: Duration = Duration::from_millis(12);

#[derive(Default)]
pub(super) struct Unsealed {
    fresh: Vec<Submission>,
    held: FairQueue<Submission>,
    allowance: Option<TokenBucket>,
}

impl Unsealed {
    pub(super) fn push(&mut self, batch: Submission) {
        self.fresh.push(batch);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.fresh.is_empty() && self.held.is_empty()
    }

    /// Sets the bytes a second that may be taken, if there is a limit.
    pub(super) fn set_rate(&mut self, rate: Option<u64>) {
        self.allowance = rate.map(|rate| {
            let mut allowance = self.allowance.unwrap_or_default();
            allowance.resize(rate as f64, rate as f64 * BURST.as_secs_f64());
            allowance
        });
    }

    /// Those that may be numbered now. Each member's keep their order. If the gateway `is_idle`, one passes even
    /// a closed window, because only a numbered batch shows that the way to the leader is blocked.
    pub(super) fn take(
        &mut self,
        now: Duration,
        mut window: Window,
        is_idle: bool,
    ) -> Vec<Submission> {
        let allowed = |it: &Option<TokenBucket>| it.map_or(f64::INFINITY, |it| it.left(now));
        let bytes = self.fresh.iter().map(Submission::size).sum::<usize>();
        let mut rest = window;
        rest.charge(bytes);
        if self.held.is_empty() && bytes as f64 <= allowed(&self.allowance) && rest.admits(bytes) {
            self.allowance.iter_mut().for_each(|it| it.charge(now, bytes as f64));
            // The leader takes members in turn, and each member's then make one piece.
            self.fresh.sort_by_key(|batch| batch.member);
            return mem::take(&mut self.fresh);
        }
        for batch in self.fresh.drain(..) {
            self.held.push(batch.member, batch.weight, batch.transfers.into(), batch);
        }
        let mut taken = Vec::new();
        while allowed(&self.allowance) > 0.0
            && let Some((next, _)) = self.held.peek()
            && (window.admits(next.size()) || (is_idle && taken.is_empty()))
            && let Some((batch, _)) = self.held.pop()
        {
            // One whose caller has gone will not be sent.
            let bytes = if batch.interest.is_gone() { 0 } else { batch.size() };
            self.allowance.iter_mut().for_each(|it| it.charge(now, bytes as f64));
            window.charge(bytes);
            taken.push(batch);
        }
        taken.sort_by_key(|batch| batch.member);
        taken
    }

    pub(super) fn take_all(&mut self) -> Vec<Submission> {
        let held = iter::from_fn(|| self.held.pop()).map(|(batch, _)| batch);
        held.chain(self.fresh.drain(..)).collect()
    }
}

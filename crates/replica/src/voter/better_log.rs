//! A copy of a peer's log, for a replica that reaches a majority whose votes its own log cannot win.
//!
//! The replica with the best log may reach too few others to be elected, and would then keep all the rest
//! from it too. So one that does reach a majority fetches that log into memory, and stands for it.
//!
//! Its own log stays as it is until a majority has voted for the copy. A log that ranks higher may still
//! lack a block that this replica has signed, and that a leader which it cannot hear is making final. After
//! the votes no leader of an earlier term can do that, and the copy holds all that any of them has made final.
//! Taking it is then what any follower does with the log of a new leader.

use std::time::Duration;

use kestrel_types::{Block, BlockId, ReplicaId};

use crate::{
    context::Context,
    log::Chain,
    message::{Message, RecoveryRound},
    recovery::NO_ROUND,
};

/// The time between repeats of a question. The owner answers none while its last answer is on its way.
const ASK_INTERVAL: Duration = Duration::from_millis(250);
/// While no piece comes, each owner is asked for this long in its turn.
const TURN: Duration = Duration::from_secs(4);
/// After this long without one, an unfinished copy makes way for another log that can be had.
const STUCK_AFTER: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct BetterLog {
    fetched: Option<Fetched>,
    /// When the last piece came, or else when it first asked for one.
    waiting_since: Option<Duration>,
    ask_due: Duration,
}

/// The blocks that follow `parent` in the log that ends at `end`. There is at least one.
pub(super) struct Fetched {
    pub(super) parent: BlockId,
    pub(super) blocks: Vec<Block>,
    end: BlockId,
}

impl Fetched {
    fn last(&self) -> BlockId {
        self.blocks.last().map_or(self.parent, |last| last.id)
    }
}

impl BetterLog {
    /// Where the copy ends, if it is whole, continues this replica's log somewhere, and ranks higher.
    pub(super) fn end(&self, own: &Chain) -> Option<BlockId> {
        let fetched = self.fetched.as_ref().filter(|it| own.contains(it.parent))?;
        Some(fetched.end).filter(|end| *end == fetched.last() && *end > own.end())
    }

    pub(super) fn take(&mut self) -> Option<Fetched> {
        std::mem::take(self).fetched
    }

    /// Asks one of the `owners`, whose logs end as given, unless an answer is still to be expected.
    pub(super) fn fetch(
        &mut self,
        owners: &[(ReplicaId, BlockId)],
        own: &Chain,
        cx: &mut Context<'_>,
    ) {
        if cx.now < self.ask_due {
            return;
        }
        let waited = cx.now - *self.waiting_since.get_or_insert(cx.now);
        let has_rest = |it: &Fetched| owners.iter().any(|(_, end)| *end == it.end);
        self.fetched.take_if(|it| !has_rest(it) || !own.contains(it.parent));
        let fits = |end: &BlockId| {
            waited >= STUCK_AFTER || self.fetched.as_ref().is_none_or(|it| it.end == *end)
        };
        let mut in_turn = owners.iter().filter(|(_, end)| fits(end)).cycle();
        if let Some(owner) = in_turn.nth(waited.div_duration_f64(TURN) as usize) {
            self.ask(*owner, own, cx);
        }
    }

    /// Takes the `blocks` that follow `parent` in the log of a peer, which ends at `end`.
    pub(super) fn on_piece(
        &mut self,
        from: ReplicaId,
        (parent, blocks, end): (BlockId, Vec<Block>, BlockId),
        own: &Chain,
        cx: &mut Context<'_>,
    ) {
        let is_sound = !blocks.is_empty() && Block::form_chain(parent, &blocks, end.term);
        let Some(since) = self.waiting_since.filter(|_| is_sound) else { return };
        match &mut self.fetched {
            Some(it) if (it.last(), it.end) == (parent, end) => it.blocks.extend(blocks),
            Some(it) if it.end == end || cx.now - since < STUCK_AFTER => return,
            _ if own.contains(parent) => self.fetched = Some(Fetched { parent, blocks, end }),
            _ => return,
        }
        self.waiting_since = Some(cx.now);
        if self.fetched.as_ref().is_some_and(|it| it.last() != end) {
            self.ask((from, end), own, cx);
        }
    }

    fn ask(&mut self, (owner, end): (ReplicaId, BlockId), own: &Chain, cx: &mut Context<'_>) {
        let begun = self.fetched.as_ref().filter(|it| it.end == end);
        let after = begun.map_or(own.final_height(), |it| it.last().height);
        cx.send(owner, Message::RecoveryRound(RecoveryRound::AskTail { call: NO_ROUND, after }));
        self.ask_due = cx.now + ASK_INTERVAL;
    }
}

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
    message::{Message, RollCall},
};

/// The wait for a piece. It doubles with each question that has no answer, since the link may be only slow.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
const DOUBLINGS_MAX: u32 = 3;

#[derive(Default)]
pub(super) struct BetterLog {
    fetched: Option<Fetched>,
    /// The questions since the last piece came.
    unanswered: u32,
    /// When it may ask again, once it has asked at all.
    ask_due: Option<Duration>,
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
        if self.ask_due > Some(cx.now) {
            return;
        }
        let has_rest = |it: &Fetched| owners.iter().any(|(_, end)| *end == it.end);
        let is_stuck = self.unanswered > DOUBLINGS_MAX;
        self.fetched.take_if(|it| is_stuck || !has_rest(it) || !own.contains(it.parent));
        let fits = |end: &BlockId| self.fetched.as_ref().is_none_or(|it| it.end == *end);
        let mut in_turn = owners.iter().filter(|(_, end)| fits(end)).cycle();
        if let Some((owner, _)) = in_turn.nth(self.unanswered as usize) {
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
        match &mut self.fetched {
            _ if !is_sound || self.ask_due.is_none() => return,
            Some(it) if (it.last(), it.end) == (parent, end) => it.blocks.extend(blocks),
            None if own.contains(parent) => self.fetched = Some(Fetched { parent, blocks, end }),
            _ => return,
        }
        self.unanswered = 0;
        if self.fetched.as_ref().is_some_and(|it| it.last() != end) {
            self.ask(from, own, cx);
        }
    }

    fn ask(&mut self, owner: ReplicaId, own: &Chain, cx: &mut Context<'_>) {
        let after = self.fetched.as_ref().map_or(own.final_height(), |it| it.last().height);
        // No recovery round has this number.
        cx.send(owner, Message::RollCall(RollCall::AskTail { call: 0, after }));
        self.ask_due = Some(cx.now + ANSWER_TIMEOUT * (1 << self.unanswered.min(DOUBLINGS_MAX)));
        self.unanswered += 1;
    }
}

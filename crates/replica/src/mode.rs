//! A voter is in one of three modes: recovering, catching up or voting. An observer has only its own,
//! which is also that of any replica between one [epoch](crate::epochs) and the next.
//!
//! ```text
//! start ─► Recovering ─► CatchingUp ─► Syncing ─► Voting
//!                            ▲                      │ left behind
//!                            └──────────────────────┘
//! ```

use std::mem;

use crate::{
    catch_up::CatchUp,
    context::Context,
    log::Log,
    observer::Observer,
    recovery::{Disks, Recovery},
    voter::Voter,
};

pub(crate) enum Mode {
    /// Its disk may be old. It runs no Raft, signs nothing and answers no member, and it pulls what
    /// the others have made final.
    Recovering(Recovery, CatchUp),
    /// It is trusted, and pulls what Raft can no longer give it.
    CatchingUp(CatchUp),
    /// The moment before voting, in which the log is synced for Raft to start from.
    Syncing,
    /// It takes part in Raft.
    Voting(Box<Voter>),
    /// It is no voter, or has yet to enter the newest epoch, and pulls final blocks.
    Observing(Observer, CatchUp),
}

impl Mode {
    /// Takes the next steps towards voting.
    pub(crate) fn advance(&mut self, disks: &mut Disks, log: &mut Log, cx: &mut Context<'_>) {
        if !log.writer.is_timeline_synced() {
            return;
        }
        if let Self::Recovering(recovery, catch_up) = self {
            if recovery.advance(disks, log, cx) {
                *self = Self::CatchingUp(mem::take(catch_up));
            } else if recovery.may_copy(disks, cx) {
                catch_up.advance(false, log, cx);
            }
        }
        if let Self::CatchingUp(catch_up) = self
            && catch_up.advance(true, log, cx)
        {
            *self = Self::Syncing;
        }
        if matches!(self, Self::Syncing) && log.writer.is_order_synced() {
            *self = Self::Voting(Box::new(Voter::new(log, cx)));
        }
    }

    pub(crate) fn is_recovering(&self) -> bool {
        matches!(self, Self::Recovering(..))
    }

    /// Whether it is a voter that has been found trusted in the newest epoch.
    pub(crate) fn is_trusted(&self) -> bool {
        !self.is_recovering() && self.observer().is_none()
    }

    /// Whether the replica is trusted, and no snapshot is about to take the place of its log.
    pub(crate) fn may_sign(&self) -> bool {
        !self.is_recovering() && !self.is_fetching() && self.observer().is_none()
    }

    pub(crate) fn is_fetching(&self) -> bool {
        matches!(self, Self::Recovering(_, it) | Self::CatchingUp(it) | Self::Observing(_, it) if it.is_fetching())
    }

    pub(crate) fn recovery_mut(&mut self) -> Option<&mut Recovery> {
        if let Self::Recovering(recovery, _) = self { Some(recovery) } else { None }
    }

    pub(crate) fn catch_up_mut(&mut self) -> Option<&mut CatchUp> {
        match self {
            Self::Recovering(_, catch_up)
            | Self::CatchingUp(catch_up)
            | Self::Observing(_, catch_up) => Some(catch_up),
            Self::Syncing | Self::Voting(_) => None,
        }
    }

    pub(crate) fn observer(&self) -> Option<&Observer> {
        if let Self::Observing(observer, _) = self { Some(observer) } else { None }
    }

    pub(crate) fn voter(&self) -> Option<&Voter> {
        if let Self::Voting(voter) = self { Some(voter) } else { None }
    }

    pub(crate) fn voter_mut(&mut self) -> Option<&mut Voter> {
        if let Self::Voting(voter) = self { Some(voter) } else { None }
    }
}

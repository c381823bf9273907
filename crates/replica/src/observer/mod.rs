//! An observer executes the final blocks and serves reads. It signs nothing and counts in no quorum.
//!
//! It is a [catch-up](crate::catch_up) that never ends. It asks for everything that it gets, so one that
//! is slow or dead asks for less, and nobody waits for it or queues anything for it.
//!
//! It learns what there is to ask for by [`Survey`]s, each of which a peer answers with a heartbeat. The
//! same exchange tells it how [recent](crate::recency) it is. A peer *confirms* a survey once it knows that
//! it had itself missed nothing when the survey arrived. All that was acknowledged before the survey was
//! sent then lies at or below that peer's final height. A voter knows that from a majority, with all its
//! checks on their disks and memories, and an observer from such a confirmation. Another observer may have been
//! stolen, so its word counts only while no voter confirms.

mod surveyors;

use std::{collections::VecDeque, time::Duration};

use kestrel_types::{Height, ReplicaId};

pub(crate) use self::surveyors::Surveyors;
use crate::{
    context::Context,
    interface::{Clock, WriteId},
    log::Chain,
    message::{Heartbeat, Survey},
};

/// An observer answers nothing once it has not been current for this long. So a key that has been revoked
/// reads no longer there than at a voter that is cut off.
const RECENT_FOR: Duration = Duration::from_secs(10);
/// After this long it tells its clients to go elsewhere.
const SERVING_FOR: Duration = Duration::from_secs(2);
/// A linearizable read has a block made if there has been none for this long, so that its date is recent.
const BLOCK_AGE_MAX: Duration = Duration::from_secs(1);
/// Once no voter has confirmed a survey for this long, observers' confirmations count. Once it has not been current
/// for as long, it no longer waits for its source.
const PATIENCE: Duration = Duration::from_secs(1);
/// The source is surveyed this often in each heartbeat interval, since new blocks wait for that.
pub(crate) const SURVEYS_PER_HEARTBEAT: u32 = 3;
/// The other peers need only stay live.
const SURVEYS_PER_ROUND: u32 = 2 * SURVEYS_PER_HEARTBEAT;

#[derive(Default)]
pub(crate) struct Observer {
    /// When each open survey was sent, in order, with the least final height that has confirmed it.
    surveys: VecDeque<(Duration, Option<Height>)>,
    /// The final state includes all that was acknowledged to anyone before this.
    current_at: Option<Duration>,
    /// When the last survey was sent that a voter has confirmed.
    voter_confirmed: Option<Duration>,
    /// The last final height, and a moment after which that block became final.
    last_block: (Height, Option<Duration>),
    /// Reads wait for a block above this height, which somebody must cause.
    wants_block_above: Option<Height>,
    /// The next survey asks for a seal at this height or above. Whoever wants it asks until it is there.
    wants_seal: Option<Height>,
    /// How many surveys go to the source alone before the next goes to all.
    until_round: u32,
    /// The write from which on its disk has a boot marker.
    pub(crate) marked: Option<WriteId>,
}

impl Observer {
    pub(crate) fn current_at(&self) -> Option<Duration> {
        self.current_at
    }

    /// Whether it may answer reads.
    pub(crate) fn is_recent(&self, now: Duration) -> bool {
        self.current_at.is_some_and(|at| now < at + RECENT_FOR)
    }

    /// Whether members should send them here.
    pub(crate) fn is_abreast(&self, now: Duration) -> bool {
        self.current_at.is_some_and(|at| now < at + SERVING_FOR)
    }

    /// Whether voters have long told of blocks that it lacks, whatever its source says.
    pub(crate) fn is_held_back(&self) -> bool {
        self.voter_confirmed
            .zip(self.current_at)
            .is_some_and(|(told, current)| told >= current + PATIENCE)
    }

    /// Begins a survey, and says whether every peer gets it or only the source.
    pub(crate) fn survey(&mut self, Clock { monotonic: now, raw, .. }: Clock) -> (Survey, bool) {
        while self.surveys.pop_front_if(|(sent, _)| *sent + RECENT_FOR <= now).is_some() {}
        self.surveys.push_back((now, None));
        let is_round = self.until_round == 0;
        self.until_round = if is_round { SURVEYS_PER_ROUND } else { self.until_round } - 1;
        let (wants_block_above, wants_seal) = (self.wants_block_above, self.wants_seal.take());
        (
            Survey {
                sent: now,
                raw_ms: raw.as_millis() as u64,
                wants_block_above,
                wants_seal,
                ready: None,
                supported_rules: None,
            },
            is_round,
        )
    }

    /// Takes note of the survey that a heartbeat confirms. Returns when that was sent, and how far a read
    /// from before then must find the state.
    pub(crate) fn on_heartbeat(
        &mut self,
        heartbeat: &Heartbeat,
        is_voter: bool,
    ) -> Option<(Duration, Height)> {
        // A machine that was restored with its memory may hear of surveys that it has yet to send.
        let place =
            self.surveys.binary_search_by_key(&heartbeat.answers?, |(sent, _)| *sent).ok()?;
        let (sent, confirmed) = &mut self.surveys[place];
        if is_voter {
            self.voter_confirmed = self.voter_confirmed.max(Some(*sent));
        } else if self.voter_confirmed.is_some_and(|at| *sent < at + PATIENCE) {
            return None;
        }
        let height = confirmed.map_or(heartbeat.final_height, |it| it.min(heartbeat.final_height));
        *confirmed = Some(height);
        Some((*sent, height.max(self.wants_block_above.map_or(height, Height::next))))
    }

    /// Runs whenever the height that reads find may have risen, or a survey may have been confirmed.
    pub(crate) fn review(&mut self, readable: Height) {
        if readable > self.last_block.0 {
            self.last_block = (readable, self.current_at);
        }
        self.wants_block_above.take_if(|above| *above < readable);
        let is_reached =
            |(_, height): &(_, Option<Height>)| height.is_some_and(|it| it <= readable);
        if let Some(last) = self.surveys.iter().rposition(is_reached) {
            self.current_at = self.surveys.drain(..=last).next_back().map(|(sent, _)| sent);
        }
    }

    /// A linearizable read has arrived, here or at an observer that follows this one.
    pub(crate) fn want_recent_block(&mut self, now: Duration) {
        let (height, made_after) = self.last_block;
        if made_after.is_none_or(|at| at + BLOCK_AGE_MAX <= now) {
            self.want_block_above(height);
        }
    }

    pub(crate) fn want_seal(&mut self, at_least: Height) {
        self.wants_seal = self.wants_seal.max(Some(at_least));
    }

    /// Has a block made, unless there is one above this height already.
    pub(crate) fn want_block_above(&mut self, height: Height) {
        if height >= self.last_block.0 {
            self.wants_block_above = Some(self.last_block.0);
        }
    }
}

/// The peer to take new blocks from: the one that the settings name, or else the nearest that serves.
/// The leader comes last.
pub(crate) fn choose_source(cx: &Context<'_>) -> Option<ReplicaId> {
    let serving = cx.peers.live(cx.now).filter(|(_, heartbeat)| heartbeat.is_serving);
    let rank = |(id, heartbeat): &(ReplicaId, &Heartbeat)| {
        (Some(*id) != cx.tuning.source, heartbeat.leads.is_some(), cx.peers.round_trip_or_far(*id))
    };
    serving.min_by_key(rank).map(|(id, _)| id)
}

/// Whether to ask for blocks now. Farther peers often have the newest first, but the source soon will.
pub(crate) fn should_pull(chain: &Chain, certified: Height, cx: &Context<'_>) -> bool {
    let source = cx.peers.source().and_then(|id| cx.peers.last_heartbeat(id));
    source.is_none_or(|source| source.final_height > chain.end().height.min(certified))
}

//! The moment as of which a replica claims to have missed nothing. Linearizable reads rest on that claim.

use std::{collections::BTreeMap, time::Duration};

use kestrel_replica::Status;
use kestrel_types::{Epoch, Height, Incarnation, ReplicaId, ReplicaRole};

use crate::{
    event_queue::Moment,
    violation::{Checked, ensure},
    world::World,
};

#[derive(Default)]
pub(crate) struct Recency {
    /// When each height first became final at any replica, which may have answered for it at once.
    finalized: Vec<(Moment, Height)>,
    /// What each process claimed when it learnt that an epoch had begun.
    at_handover: BTreeMap<(Incarnation, Epoch), Option<Duration>>,
}

impl Recency {
    pub(super) fn on_final(&mut self, height: Height, now: Moment) {
        if self.finalized.last().is_none_or(|(_, last)| *last < height) {
            self.finalized.push((now, height));
        }
    }

    fn final_before(&self, moment: Moment) -> Height {
        let earlier = &self.finalized[..self.finalized.partition_point(|(at, _)| *at < moment)];
        earlier.last().map_or(Height(0), |(_, height)| *height)
    }
}

impl World {
    pub(super) fn note_recency_at_handover(&mut self, replica: ReplicaId, begun: Epoch) {
        let status = self.status(replica).expect("it is running");
        self.recency.at_handover.insert((status.incarnation, begun), status.current_at);
    }

    pub(crate) fn check_recency(&mut self, status: &Status) -> Checked {
        let (replica, epoch) = (status.id, status.newest_epoch);
        let Some(at) = status.current_at.map(|at| self.process(replica).moment_of(at)) else {
            return Ok(());
        };
        let finalized = self.recency.final_before(at);
        let (has, out) =
            (status.final_header.height, self.answers.revealed_before(at).max(finalized));
        ensure!(has >= out, OnlyFinal, "{replica} is at {has}, and not current: {out} is out");

        // A stale read takes a race that few runs meet, so this checks its cause. Once a voter knows of new
        // voters, only a majority of those can make it more current. An observer may still take an old
        // voter's word, which is for a moment before the closing block was final.
        let voters = self.chain.voters_of(epoch);
        let trusted = voters.iter().filter(|id| self.machine(*id).word.trusted_in >= epoch);
        let before = self.recency.at_handover.get(&(status.incarnation, epoch));
        let is_unfounded =
            before.is_some_and(|it| status.current_at > *it) && trusted.count() < voters.quorum();
        ensure!(
            !is_unfounded || status.role == ReplicaRole::Observer,
            OnlyFinal,
            "{replica} takes the old voters' word that it is current in {epoch:?}"
        );
        Ok(())
    }
}

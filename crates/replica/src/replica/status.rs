//! Gathers a [`Status`] from the stages.

use std::time::Duration;

use kestrel_types::{BlockId, Height, Readiness, ReplicaRole};

use super::{Replica, epochs::ready_replicas};
use crate::{
    interface::Clock,
    message::Standing,
    recovery::is_majority_lost,
    status::{PeerStatus, Status},
    voter::Voter,
};

/// A replica that has shared a peer's stalls has a longer lag than this.
const PROMPT_LAG_MAX: Duration = Duration::from_millis(6);

impl Replica {
    /// The last block of its log. This is far cheaper than the whole [`status`](Self::status).
    pub fn log_end(&self) -> BlockId {
        self.log.chain().end()
    }

    /// The replica's view of itself and its peers.
    pub fn status(&self, clock: Clock) -> Status {
        let (now, peers, chain) = (clock.monotonic, &self.shell.peers, self.log.chain());
        let (id, voter, serving) = (peers.me().replica, self.mode.voter(), self.is_serving(now));
        let peer = |id| PeerStatus {
            id,
            standing: peers.standing(id, now),
            final_height: peers.last_heartbeat(id).map_or(Height(0), |it| it.final_height),
            round_trip: peers.round_trip(id),
            lag: peers.live_heartbeat(id, now).map(|it| it.lag),
        };
        // A starved gateway is late in telling its members, so their spares do, unless those lag too.
        let is_starved = |id| peers.keeps_stalling(id) && self.health.lag() <= PROMPT_LAG_MAX;
        // If a majority seems silent, it is more likely this replica that is cut off.
        let silent = peers.others().filter(|it| peers.is_suspected(*it, now)).count();
        let is_silent = |id| silent < peers.voters().quorum() && peers.is_seen_silent(id, now);
        let serves = |gateway| match peers.live_heartbeat(gateway, now) {
            Some(heartbeat) => heartbeat.is_serving && !is_silent(gateway) && !is_starved(gateway),
            None => gateway == id && serving,
        };
        let floor = |gateway| self.floors.get(gateway).copied().filter(|_| serves(gateway));
        let (leader, latencies) = (voter.and_then(Voter::leader), chain.latencies(now));
        let is_irreplaceable = peers.trusted(now) < peers.voters().quorum();
        let is_succeeded = leader.is_some_and(|leader| leader != id);
        let disk = Some(self.disks.disk_state()).filter(|_| self.mode.is_recovering());
        let (certified, latest_generation) =
            (self.certifier.certified(), self.disks.generations().latest());
        let Readiness { ready, .. } =
            ready_replicas(self.ready(), (&self.log, &self.epochs), &self.surveyors, peers, now);

        self.in_role(Status {
            id,
            role: ReplicaRole::Voter,
            source: None,
            epoch: self.log.epoch(),
            newest_epoch: self.epochs.newest(),
            voters: peers.voters(),
            ready: ready.ids().map(|id| ready[id].next_key.clone()),
            at: now,
            standing: self.standing(),
            incarnation: peers.me().incarnation,
            disk_state: self.disks.disk_state(),
            timeline: peers.timeline().clone(),
            serving,
            is_in_doubt: self.memory.lasting_doubt().is_some(),
            drained: self.health.is_draining()
                && self.gateway.is_idle()
                && (is_succeeded || is_irreplaceable || voter.is_none()),
            term: self.log.term(),
            term_max: self.log.term().max(certified.term).max(latest_generation.term),
            leader,
            leader_placed: voter
                .and_then(Voter::as_leader)
                .is_some_and(|it| it.handover.is_placed()),
            ordered: chain.end().height,
            ordered_term: self.epochs.branch_point(chain.end()).term,
            executed: chain.executed(),
            durable: chain.durable(),
            certified: certified.height,
            certified_term: certified.term,
            stalled_blocks: self.stalled_blocks(now),
            final_header: *chain.final_header(),
            date: self.ledger_clock.status(clock),
            current_at: self.recency.current_at(),
            archived: self.gateway.archived(),
            execute_wait: latencies.executed.get(),
            durable_wait: latencies.durable.get(),
            final_wait: latencies.finalized.get(),
            sync_wait: self.log.writer.lag(now),
            admission: self.admission(),
            leaderless: self.health.is_leaderless(now),
            gateways: peers.voters().iter().map(floor).collect(),
            holds_batches: self.gateway.holds_batches(),
            window_bytes: chain.bytes(),
            waiting_for: (peers.absent(now).filter(|_| disk.is_some()))
                .chain(self.inquiry.silent(self.log.announcement.candidates(), now))
                .collect(),
            support: peers.support(now),
            supported_rules: peers.supported_rules(),
            bootstrapped: self.disks.is_bootstrapped() || self.is_between_epochs(),
            is_blank: self.is_blank(),
            stranded: self.disks.stranded(&self.log),
            disputed: self.log.disputed(),
            majority_lost: is_majority_lost(disk, peers, now),
            storage: self.storage,
            peers: peers.others().map(peer).collect(),
        })
    }

    /// Whether members should use this replica.
    pub(super) fn is_serving(&self, now: Duration) -> bool {
        let peers = &self.shell.peers;
        if let Some(observer) = self.mode.observer() {
            return self.standing() == Standing::Active
                && !self.is_halted
                && (observer.is_abreast(now) || self.serves_while_entering(now));
        }
        self.standing() == Standing::Active
            && !self.is_halted
            && self.memory.lasting_doubt().is_none()
            && peers.trusted(now) + 1 >= peers.voters().quorum()
            && self.recency.current_at().is_some()
            && !self.health.is_leaderless(now)
            && !self.health.is_hung()
            && !self.health.link.is_thin(now)
            && !self.health.is_behind(self.log.chain().final_height())
            && !self.gateway.is_stalled(now)
    }
}

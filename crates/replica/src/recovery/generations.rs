//! Generations: how a replica's peers remember which of its disks is the current one.
//!
//! A boot marker shows that a disk is as this host last left it. It cannot show that the replica
//! has not run on another host since, so the peers are asked. Each replica keeps the newest
//! generation that it knows of every replica on its disk, and repeats them in its heartbeats. These
//! are the crash vectors of Michael, Ports, Sharma and Szekeres, "Recovering Shared Objects Without
//! Stable Storage" (2017). With 2f + 1 replicas:
//!
//! - a replica that recovers takes a new generation, and is trusted only once f + 1 trusted peers,
//!   or all its peers, have that on disk;
//! - a replica with a boot marker is trusted once f peers know of no later generation than its own.
//!
//! Any f of the 2f peers include one of those f + 1, so a disk that was left behind is found out.

use std::collections::VecDeque;

use kestrel_types::{BlockId, Generations, Provenance, Record, ReplicaId, quorum};

use crate::{
    interface::WriteId,
    log::Writer,
    message::{Pulse, Standing},
    peers::Peers,
};

pub(crate) struct GenerationTracker {
    me: ReplicaId,
    /// All that has been given to the writer.
    known: Generations,
    /// What is on disk. Only this is told to peers, who take it for an acknowledgement.
    durable: Generations,
    unsynced: VecDeque<(WriteId, Generations)>,
    /// Whether this incarnation has taken a generation. It takes one at most.
    renewed: bool,
}

impl GenerationTracker {
    pub(crate) fn new(me: ReplicaId, on_disk: Generations) -> Self {
        Self { me, known: on_disk, durable: on_disk, unsynced: VecDeque::new(), renewed: false }
    }

    pub(crate) fn durable(&self) -> Generations {
        self.durable
    }

    /// Whether any replica is known to have joined the cluster.
    pub(crate) fn is_bootstrapped(&self) -> bool {
        self.known != Generations::default()
    }

    /// Whether a peer knows a generation of this replica that this disk does not. A generation is
    /// synced before it is told to anyone, so this disk has then gone back.
    pub(crate) fn is_superseded_by(&self, theirs: &Generations) -> bool {
        theirs[self.me] > self.known[self.me]
    }

    pub(crate) fn learn(&mut self, theirs: &Generations, writer: &mut Writer) {
        let merged = self.known.merged(theirs);
        if merged != self.known {
            self.known = merged;
            self.unsynced.push_back((writer.write(Record::Generations(merged)), merged));
        }
    }

    /// Takes this incarnation's generation. `position` must be one that the cluster reached after
    /// the incarnation began, which puts it above those of all earlier ones.
    pub(crate) fn renew(&mut self, position: BlockId, writer: &mut Writer) {
        if !std::mem::replace(&mut self.renewed, true) {
            let mut own = Generations::default();
            own[self.me] = position;
            self.learn(&own, writer);
        }
    }

    pub(crate) fn on_synced(&mut self, synced: WriteId) {
        while let Some((_, written)) = self.unsynced.pop_front_if(|(write, _)| *write <= synced) {
            self.durable = written;
        }
    }

    /// Whether enough peers have spoken for a boot marker to be believed, given that none of them
    /// [superseded](Self::is_superseded_by) it.
    ///
    /// Peers that wait for the same count too, or processes that all restart could not confirm each
    /// other. If several of them are on disks that were left behind, the one that moved first is
    /// known to another of the group, and does not count.
    pub(crate) fn is_confirmed(&self, peers: &Peers) -> bool {
        let remembers = |it: &&Pulse| is_trusted(it) || it.provenance == Provenance::Witnessed;
        self.current_heartbeats(peers).filter(remembers).count() + 1 >= quorum(peers.replicas())
    }

    /// Whether this replica's generation is on so many disks that it cannot be overlooked.
    ///
    /// A trusted peer that loses its disk learns the generation again as it recovers. One that is
    /// still recovering gives no such assurance, so those count only if every peer has it: more
    /// than f of them then keep it, as at most f - 1 other disks go back.
    pub(crate) fn is_announced(&self, peers: &Peers) -> bool {
        let has_it = |it: &&Pulse| it.generations[self.me] == self.known[self.me];
        let holders = || self.current_heartbeats(peers).filter(has_it);
        holders().filter(|it| is_trusted(it)).count() >= quorum(peers.replicas())
            || holders().count() == peers.others().count()
    }

    /// Each peer's last heartbeat, unless the peer has since taken a later generation: its next
    /// incarnation may have recovered without learning what that heartbeat acknowledged.
    fn current_heartbeats<'a>(&'a self, peers: &'a Peers) -> impl Iterator<Item = &'a Pulse> {
        let current =
            |id| peers.last_heartbeat(id).filter(|it| it.generations[id] == self.known[id]);
        peers.others().filter_map(current)
    }
}

fn is_trusted(heartbeat: &Pulse) -> bool {
    heartbeat.standing != Standing::Suspect
}

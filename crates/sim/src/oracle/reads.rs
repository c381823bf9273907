//! What clients read, from the final state and from the history, as the server's API reads them.

use kestrel_node::{ExecutionWork, Work};
use kestrel_store::history::Unavailable;
use kestrel_types::{ClientId, Finality, Header, Height, MemberId, ReplicaId, Seq};

use super::chain::{self, Accounts};
use crate::{
    violation::{Checked, Promise, ensure},
    workload::MEMBERS,
    world::World,
};

/// What one look at a replica's final state found.
pub(crate) struct Sighting {
    /// The height that the replica had called readable.
    floor: Height,
    header: Header,
    accounts: Accounts,
    finality: Option<Finality>,
}

impl World {
    /// Does the reads of a client whose replica has said that it is recent enough.
    pub(crate) fn read_at(
        &mut self,
        replica: ReplicaId,
        floor: Height,
        client: ClientId,
    ) -> Checked {
        let report = self.process(replica).sightings.0.clone();
        let look = ExecutionWork::Inspect(Box::new(move |state, finality| {
            let (header, accounts) = (*state.header(), chain::accounts(state));
            let sighting = Sighting { floor, header, accounts, finality: finality.cloned() };
            report.send(sighting).expect("the process outlives its workers");
        }));
        self.enqueue(replica, Work::Execution(look));

        let newest = self.process(replica).node.history.newest();
        ensure!(
            newest >= floor,
            OnlyFinal,
            "{floor} is readable, but the history ends at {newest}"
        );
        self.follow_feed(replica, client.member, floor)?;
        let earlier = Height(self.rng.within(0..=floor.0));
        let height = self.rng.pick(&[floor, earlier]);
        self.check_receipt(replica, height)?;
        let seq = Seq(self.rng.within(0..=self.clients.last_seq(client).0));
        self.check_status_read(replica, floor, client, seq)
    }

    /// Checks the looks that a replica's execution worker has just taken.
    pub(crate) fn check_sightings(&mut self, replica: ReplicaId) -> Checked {
        while let Ok(sighting) = self.process(replica).sightings.1.try_recv() {
            let Sighting { floor, header, accounts, finality } = sighting;
            let height = header.height;
            ensure!(
                height >= floor,
                OnlyFinal,
                "{floor} is readable, but the state is at {height}"
            );
            ensure!(
                self.chain.accounts_at(height) == Some(&accounts),
                OnlyFinal,
                "replica {replica} showed balances that are not the final ones at {height}"
            );
            self.chain.check_final(replica, &header)?;
            let proven =
                finality.map_or(height == self.chain.genesis(), |it| self.proves(&it, &header));
            ensure!(proven, OnlyFinal, "replica {replica} cannot prove its state at {height}");
            self.answers.reveal(height);
        }
        Ok(())
    }

    /// Checks the whole history of a replica. It may lack blocks only where retention or damage
    /// excuses it, or where the cluster is swamped and was not made to fill its gaps.
    pub(crate) fn check_history(&mut self, replica: ReplicaId) -> Checked {
        let history = self.process(replica).node.history.clone();
        let damaged = self.machine(replica).taint.damaged;
        let mut staying = history.gaps();
        staying.retain(|_| self.scenario.is_swamped());
        // A block that came from a peer may be proven there by later ones, which a swamped replica
        // need not have archived yet.
        let (newest, next) = (history.newest(), history.newest().next());
        // Only an observer copies from observers.
        let is_observer = self.observers.machine(replica).is_some();
        let peers = self.replicas().chain(self.observers.ids().filter(|_| is_observer));
        let processes = peers.flat_map(|peer| &self.machine(peer).process);
        let mut proofs = processes.flat_map(|it| it.node.history.finality(newest));
        // Below the floor, peers show no proof, and nobody owes one. The archive has then yet to follow a snapshot.
        let is_overtaken = self.status(replica).is_some_and(|it| it.final_header.height > newest);
        let may_be_proven_later = newest < self.chain.floor() && is_overtaken
            || proofs.any(|proof| !proof.descendants.is_empty());
        if self.scenario.is_swamped() && may_be_proven_later {
            staying.push(next..=next);
        }
        for height in (1..=history.newest().0).map(Height) {
            match history.finality(height) {
                Ok(finality) => {
                    self.chain.check_final(replica, &finality.header)?;
                    let proven = finality.header.height == height
                        && (self.scenario.real_signatures
                            || self.proves(&finality, &finality.header));
                    ensure!(proven, Durable, "replica {replica} cannot prove block {height}");
                }
                Err(why @ Unavailable::Expired { .. }) => {
                    self.check_excuse(replica, height, &why)?
                }
                Err(Unavailable::Missing(at))
                    if damaged || staying.iter().any(|it| it.contains(&at)) => {}
                Err(error) => {
                    return Promise::Durable.broken(format!("replica {replica}: {error}"));
                }
            }
        }
        let member = MemberId(self.rng.within(0..=MEMBERS));
        self.check_whole_feed(replica, member)?;
        self.check_days(replica)?;
        let numbers: Vec<_> = self.chain.fates().map(|(client, seq, _)| (client, seq)).collect();
        for (client, seq) in self.rng.shuffled(numbers).into_iter().take(20) {
            self.check_status_read(replica, history.newest(), client, seq)?;
        }
        Ok(())
    }

    /// The history may say that it cannot tell, if it has a reason, but never anything false.
    fn check_status_read(
        &mut self,
        replica: ReplicaId,
        floor: Height,
        client: ClientId,
        seq: Seq,
    ) -> Checked {
        let found = self.process(replica).node.history.find(client, seq);
        let first = self.chain.fate(client, seq).and_then(|fate| fate.first.as_ref());
        let found = match found {
            Ok(found) => found,
            Err(why) => {
                let held = first.map(|(.., place)| place.height).filter(|height| *height <= floor);
                return self.check_excuse(replica, held.unwrap_or(Height(0)), &why);
            }
        };
        let found = found.map(|attempt| (attempt.operation, attempt.outcome, attempt.place));
        let too_new = found.is_none() && first.is_some_and(|(.., place)| place.height > floor);
        ensure!(
            found.as_ref() == first || too_new,
            OnlyFinal,
            "replica {replica} found {found:?} for {seq} of {client:?}; the log has {first:?}"
        );
        Ok(())
    }

    fn proves(&self, finality: &Finality, header: &Header) -> bool {
        finality.header == *header && finality.verify(self.chain.keys()).is_ok()
    }
}

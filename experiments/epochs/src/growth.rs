//! A growth is announced before it happens, and a voter that holds the announcement answers no roll call until
//! every candidate has said that it knows of no later epoch.

use kestrel_replica::recovery_protocol::Stage;
use kestrel_types::DiskState;

use crate::{
    log::TERMS,
    protocol::{Error, Model},
    state::{Disk, Set, State},
};

/// Whether an announcement or a withdrawal is final that this disk does not hold as such. Once the epoch is
/// closed, a further witness could only make the run safer.
pub(crate) fn may_witness<const N: usize>(state: &State<N>, id: usize) -> bool {
    let Disk { epoch, log, announcements, .. } = state.at[id].disk;
    let next = state.settled.announcements(epoch).nth(announcements.into());
    state.settled.closing(epoch).is_none()
        && next.is_some_and(|height| log.extends(state.settled.through(height)))
}

impl Model {
    /// The newcomers of the growths that may end this epoch.
    pub(crate) fn candidates(&self, epoch: u8, voters: Set) -> Set {
        let proposed = self.rosters.get(usize::from(epoch) + 1).into_iter().flatten();
        let larger = proposed.filter(|it| it.count_ones() > voters.count_ones());
        larger.fold(0, |all, it| all | it) & !voters
    }

    pub(crate) fn witness<const N: usize>(&self, state: &mut State<N>, id: usize) {
        let disk = &mut state.at[id].disk;
        disk.announcements += 1;
        let is_last =
            usize::from(disk.announcements) == state.settled.announcements(disk.epoch).count();
        state.witnesses |= Set::from(is_last) << id;
    }

    /// Whether the leader may cut a block that hands over to `next`.
    pub(crate) fn may_close<const N: usize>(
        &self,
        state: &State<N>,
        leader: usize,
        next: Set,
    ) -> bool {
        let Disk { epoch, roster, log, .. } = state.at[leader].disk;
        if next.count_ones() <= roster.count_ones() || self.has(Error::GrowUnannounced) {
            return true;
        }
        let count = log.announcements(epoch).count();
        let witnesses = if self.has(Error::UnsyncedWitness) { roster } else { state.witnesses };
        let sized_by = if self.has(Error::MajorityOfWitnesses) { roster } else { next };
        count % 2 == 1
            && count == state.settled.announcements(epoch).count()
            && witnesses.count_ones() >= (sized_by.count_ones() / 2 + 1).min(roster.count_ones())
    }

    /// A candidate's answer counts if it was given at any time in the second phase of that roll call.
    pub(crate) fn poll_candidates<const N: usize>(&self, state: &mut State<N>) {
        for id in 0..N {
            let Disk { epoch, roster, .. } = state.at[id].disk;
            let unaware = state.those(|it| it.disk.epoch <= epoch) & !state.down;
            let it = &mut state.at[id];
            it.unaware = match it.recovery().map(|it| it.stage) {
                Some(Stage::Raising { .. }) => {
                    (it.unaware | unaware) & self.candidates(epoch, roster)
                }
                _ => 0,
            };
        }
    }

    /// Whether `peer` withholds its answer to the second phase of the roll call of `caller`.
    pub(crate) fn awaits_candidates<const N: usize>(
        &self,
        state: &State<N>,
        caller: usize,
        peer: usize,
    ) -> bool {
        let (caller, peer) = (&state.at[caller], &state.at[peer]);
        let Disk { epoch, roster, announcements, disk_state, .. } = peer.disk;
        let has_heard = match self.error {
            Some(Error::OnlySuspectsAsk) if peer.is_trusted() => true,
            Some(Error::OneCandidateSuffices) => caller.unaware != 0,
            // Each was once unaware.
            Some(Error::EarlierAnswerCounts) => true,
            _ => caller.unaware == self.candidates(epoch, roster),
        };
        caller.recovery().is_some_and(|it| matches!(it.stage, Stage::Raising { .. }))
            && announcements % 2 == 1
            && disk_state != DiskState::Stale
            && !has_heard
    }

    /// Whether a later epoch has certified a block, and these are fewer than a majority of each roster since.
    pub(crate) fn has_outgrown<const N: usize>(&self, state: &State<N>, victims: Set) -> bool {
        let since = self.rosters.iter().skip((state.settled.end().0 / TERMS).into());
        since.flatten().all(|it| 2 * victims.count_ones() < it.count_ones())
    }
}

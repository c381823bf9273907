//! Which changes of the voters are safe, and above all which growths.
//!
//! Replicas that all start on disks from an earlier epoch see an ordinary blackout of that epoch, and go on as
//! its cluster. None of them can detect that. So the voters of an earlier epoch must not all remain once they are
//! few enough to be a minority, whose disks may go back.
//!
//! Nor may those that know of a growth be that few. So its newcomers are first announced as
//! [candidates](ReplicaRole::Candidate), which [enough](witnesses_needed) of the old voters store.

use serde::{Deserialize, Serialize};

use crate::{ClusterKeys, Epoch, Height, ReplicaId, ReplicaRole, ReplicaSet, Roster, RulesVersion};

/// A change of the voters that the ledger's rules allow, and that could lose acknowledged payments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnsafeChange {
    /// It keeps these replicas, which are all the voters of one epoch, as a minority of the voters.
    #[error(
        "that would keep all the voters of one epoch ({}) as a minority of the next. On old copies of their \
         disks they would be a whole cluster again, and fork the ledger. Promote one more replica and \
         --release one of those in the same change, and then --drop it",
        listed(*.0)
    )]
    Growth(ReplicaSet),
    /// It shuts out a majority of the present voters.
    #[error(
        "a majority of the voters cannot be dropped at once, since the last blocks may be on their \
         disks alone: use --release for those that run"
    )]
    MajorityDropped,
    /// It adds voters under rules that cannot announce that.
    #[error(
        "before rules 4, a minority of old disks could undo a growth of the voters: upgrade every \
         replica, and run `kestrel rules activate 4`"
    )]
    Unannounced,
}

/// A growth that is safe only while enough of one epoch's voters are ready.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "a growth that drops none of an epoch's voters ({}) needs {needed} of them to be ready, or a minority of \
     old disks could undo it",
    listed(*.voters)
)]
pub struct TooFewAwake {
    voters: ReplicaSet,
    needed: usize,
}

/// An epoch whose end more of its voters must store than it took to close it, because a growth has followed under
/// rules that could not announce it. Otherwise a minority of old disks could undo all that followed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Growth {
    /// That epoch's voters, of which none has been dropped.
    pub voters: ReplicaSet,
    /// How many of them must store it.
    pub needed: usize,
    /// The height of the block that closed the epoch.
    pub closing_height: Height,
}

/// How many of the `old` voters must store a change, so that no minority of the `new` covers them all.
pub fn witnesses_needed(old: ReplicaSet, new: ReplicaSet) -> usize {
    new.quorum().min(old.len())
}

fn listed(ids: ReplicaSet) -> String {
    Vec::from_iter(ids.iter().map(|id| id.to_string())).join(", ")
}

impl ClusterKeys {
    /// The voters of an epoch that `roster` still lists in full, although they are fewer than its majority.
    pub fn outgrown_voters(&self, roster: &Roster) -> Option<ReplicaSet> {
        self.outgrown(roster, roster.replicas.ids()).next()
    }

    /// Checks the roster of the next epoch, under the `rules` in force. A cluster whose outgrown voters all vote
    /// already may still change.
    pub fn check_change(&self, next: &Roster, rules: RulesVersion) -> Result<(), UnsafeChange> {
        let (present, voters) = (self.roster(), self.roster().voters());
        let dropped = voters.iter().filter(|id| !is_same_replica(*id, present, next));
        if dropped.count() >= voters.quorum() {
            return Err(UnsafeChange::MajorityDropped);
        }
        if rules < RulesVersion::V4 && next.voters().len() > voters.len() {
            return Err(UnsafeChange::Unannounced);
        }
        let known = Vec::from_iter(self.outgrown(present, voters));
        let new = self.outgrown(next, next.voters()).find(|it| !known.contains(it));
        new.map_or(Ok(()), |voters| Err(UnsafeChange::Growth(voters)))
    }

    /// A voter that sleeps through a growth is as good as a disk that has gone back, even if it is released.
    /// One that is `ready` has stored the announcement, or else the end of its own epoch.
    pub fn check_awake(&self, next: &Roster, ready: ReplicaSet) -> Result<(), TooFewAwake> {
        let new = next.voters();
        if new.len() <= self.roster().voters().len() {
            return Ok(());
        }
        self.intact(next, next.replicas.ids()).try_for_each(|(_, old)| {
            let needed = witnesses_needed(old, new);
            let awake = old.iter().filter(|id| ready.contains(*id)).count();
            if awake < needed { Err(TooFewAwake { voters: old, needed }) } else { Ok(()) }
        })
    }

    /// The growths before rules 4 that have led to `roster`, and that no drop has made safe.
    pub fn unannounced_growths(&self, roster: &Roster) -> Vec<Growth> {
        let earlier = self.handovers().iter().filter(|it| it.header.rules < RulesVersion::V4);
        let growth = |(epoch, voters): (Epoch, ReplicaSet)| {
            let mut since = earlier.clone().filter(|it| it.header.epoch >= epoch);
            let closing_height = since.clone().next()?.header.height;
            let needed = witnesses_needed(voters, since.next_back()?.roster.voters());
            (needed > voters.quorum()).then_some(Growth { voters, needed, closing_height })
        };
        self.intact(roster, roster.replicas.ids()).filter_map(growth).collect()
    }

    /// The [intact](Self::intact) sets of voters that are fewer than a majority in `last`.
    fn outgrown<'a>(
        &'a self,
        last: &'a Roster,
        kept: ReplicaSet,
    ) -> impl Iterator<Item = ReplicaSet> + 'a {
        self.intact(last, kept)
            .map(|(_, voters)| voters)
            .filter(|voters| voters.len() < last.voters().quorum())
    }

    /// Each epoch's voters, if they are all among the replicas `kept` of `last`.
    fn intact<'a>(
        &'a self,
        last: &'a Roster,
        mut kept: ReplicaSet,
    ) -> impl Iterator<Item = (Epoch, ReplicaSet)> + 'a {
        let mut later = last;
        let epochs = (0..=self.roster().epoch.0).rev().map(Epoch);
        epochs.filter_map(move |epoch| {
            let roster = self.roster_of(epoch)?;
            kept = kept.iter().filter(|id| is_same_replica(*id, roster, later)).collect();
            later = roster;
            let voters = roster.voters();
            voters.iter().all(|id| kept.contains(id)).then_some((epoch, voters))
        })
    }
}

/// A voter keeps its disk when it rotates its key. Any other new key is that of a new machine.
fn is_same_replica(id: ReplicaId, before: &Roster, after: &Roster) -> bool {
    before.replicas.get(id).zip(after.replicas.get(id)).is_some_and(|(before, after)| {
        before.key == after.key || [before.role, after.role] == [ReplicaRole::Voter; 2]
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Certificate, Claim, ClusterId, Handover, Header, RosterEntry};

    /// Each letter is the key of one id: a capital votes, a small one observes, and a dot is absent.
    fn roster(epoch: usize, sketch: &str) -> Roster {
        let entry = |letter: u8| RosterEntry {
            role: if letter.is_ascii_uppercase() {
                ReplicaRole::Voter
            } else {
                ReplicaRole::Observer
            },
            key: [letter.to_ascii_uppercase(); 32].into(),
            peer_address: String::new(),
            client_address: String::new(),
        };
        let listed = (0..).map(ReplicaId).zip(sketch.bytes()).filter(|(_, it)| *it != b'.');
        let replicas = listed.map(|(id, letter)| (id, entry(letter))).collect();
        Roster { epoch: Epoch(epoch as u64), replicas, ..Roster::default() }
    }

    fn handover(roster: Roster) -> Handover {
        let (header, balances, remainder): (Header, _, _) = Default::default();
        let certificate = Certificate { claim: Claim::of(&header), signatures: Vec::new() };
        Handover { header, certificate, roster, balances, remainder }
    }

    #[test]
    fn no_change_drops_a_majority_or_newly_keeps_a_whole_epoch_as_a_minority() {
        for (story, is_allowed, is_outgrown) in [
            ("A ABC", false, true),
            ("A aBCD", true, true),
            ("A aBCD .BCD", true, false),
            ("ABC ABCDE", true, false),
            ("ABC abcDEF", true, false),
            ("ABC .bcDEF", true, false),
            ("ABC ..cDEF", false, false),
            ("ABC xyzDEF", false, false),
            ("ABC ABCDEFG", false, true),
            ("ABC ABCDE ABCDEFG", false, true),
            ("ABC XYZDE XYZDEFG", false, true),
            ("ABC aBCDEFGH", true, true),
            ("ABC aBCDEFGH ABCDEFGh", false, true),
            ("ABC aBCDEFGH XBCDEFGh", true, false),
            ("ABCDEFG ABCdefg ABCDEFG", false, true),
            ("ABC ABCDEFG XBCDEF.H", true, true),
            ("ABC ABCDEFG .BCDEFGH", true, false),
        ] {
            let mut rosters =
                Vec::from_iter(story.split(' ').enumerate().map(|(n, it)| roster(n, it)));
            let (founding, next) = (rosters.remove(0), rosters.pop().unwrap());
            let keys = ClusterKeys::new(ClusterId::default(), founding)
                .trusting(rosters.into_iter().map(handover).collect());
            assert_eq!(keys.check_change(&next, RulesVersion::V4).is_ok(), is_allowed, "{story}");
            assert_eq!(keys.outgrown_voters(&next).is_some(), is_outgrown, "{story}");
        }
    }
}

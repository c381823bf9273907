//! What each machine holds, and what only the checker knows.

use kestrel_replica::recovery_protocol::Protocol;
use kestrel_types::DiskState;

use crate::log::{Id, Log};

/// Some machines, a bit for each.
pub(crate) type Set = u16;

pub(crate) fn members(set: Set) -> impl Iterator<Item = usize> + Clone {
    let rests = std::iter::successors(Some(set), |it| Some(it & it.wrapping_sub(1)));
    rests.take_while(|it| *it != 0).map(|it| it.trailing_zeros() as usize)
}

pub(crate) fn subsets(set: Set) -> impl Iterator<Item = Set> {
    std::iter::successors(Some(set), move |it| Some(it.checked_sub(1)? & set))
}

pub(crate) fn has(set: Set, id: usize) -> bool {
    set >> id & 1 == 1
}

pub(crate) fn is_majority(set: Set, roster: Set) -> bool {
    2 * (set & roster).count_ones() > roster.count_ones()
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct Disk {
    pub(crate) epoch: u8,
    pub(crate) roster: Set,
    pub(crate) term: u8,
    pub(crate) has_voted: bool,
    pub(crate) log: Log,
    /// By place in the roster.
    pub(crate) generations: [[u8; 2]; 7],
    pub(crate) disk_state: DiskState,
    /// By term, the closing blocks that name a tenure whose stamp is in this log.
    pub(crate) stamped: u16,
    /// Those that name the tenure of the boot marker beside this disk.
    pub(crate) marked: u16,
    /// How many of this epoch's announcements and withdrawals it holds as final.
    pub(crate) announcements: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) enum Role {
    #[default]
    Observer,
    Recovering(Protocol),
    Follower,
    Leader,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct Ballots {
    pub(crate) term: u8,
    pub(crate) end: Id,
    pub(crate) voters: Set,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct Machine {
    pub(crate) disk: Disk,
    pub(crate) role: Role,
    /// Those that were sent to this process.
    pub(crate) ballots: Ballots,
    /// By term, the closing blocks that name this incarnation.
    pub(crate) named: u16,
    pub(crate) has_generation: bool,
    /// The blocks that may hold its barrier.
    pub(crate) fresh: u128,
    /// Its votes that are in no certificate yet. They outlive it, in the network.
    pub(crate) signed: u128,
    /// Whether an honest operator would refuse to vouch for it.
    pub(crate) has_forgotten: bool,
    /// The candidates that have known of no later epoch at some time in the second phase of its roll call.
    pub(crate) unaware: Set,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct State<const N: usize> {
    pub(crate) at: [Machine; N],
    /// An old copy of one machine's disk, or the disk on a host that it has left.
    pub(crate) spare: Option<(u8, Disk)>,
    pub(crate) faults_left: u8,
    /// Those whose disks have ever gone back.
    pub(crate) victims: Set,
    /// The voters that have ever said that they hold the last final announcement on disk.
    pub(crate) witnesses: Set,
    /// Only the check of progress uses this. Otherwise a machine is down by taking no steps.
    pub(crate) down: Set,
    /// The claims that a majority has signed. Any gateway may have seen that, or none.
    pub(crate) certified: u128,
    /// All that a member may have been told.
    pub(crate) settled: Log,
    /// By epoch, the highest term that a majority has reached.
    pub(crate) reached: [u8; 3],
    pub(crate) terms_led: u32,
    pub(crate) forked: bool,
    pub(crate) led_twice: bool,
}

impl Disk {
    pub(crate) fn rebooted(self) -> Self {
        let is_lost = self.disk_state == DiskState::Stale;
        let disk_state = if is_lost { self.disk_state } else { DiskState::Unknown };
        Self { disk_state, marked: 0, ..self }
    }
}

impl Machine {
    pub(crate) fn is_trusted(&self) -> bool {
        matches!(self.role, Role::Follower | Role::Leader)
    }

    pub(crate) fn recovery(&self) -> Option<Protocol> {
        if let Role::Recovering(it) = self.role { Some(it) } else { None }
    }

    pub(crate) fn raise(&mut self, term: u8) {
        if term > self.disk.term {
            (self.disk.term, self.disk.has_voted) = (term, false);
            if self.role == Role::Leader {
                self.role = Role::Follower;
            }
        }
        if self.ballots.term < term {
            self.ballots = Ballots::default();
        }
    }

    /// Takes blocks by another way than Raft's. Their term's election is over.
    pub(crate) fn pull(&mut self, log: Log) {
        if log.end().0 > self.disk.term {
            self.raise(log.end().0);
            self.disk.has_voted = true;
        }
        self.disk.log.adopt(log);
    }
}

impl<const N: usize> State<N> {
    pub(crate) fn those(&self, test: impl Fn(&Machine) -> bool) -> Set {
        (0..N).filter(|id| test(&self.at[*id])).fold(0, |set, id| set | 1 << id)
    }

    /// The other voters whose messages this machine does not drop.
    pub(crate) fn peers(&self, id: usize) -> Set {
        let Disk { epoch, roster, .. } = self.at[id].disk;
        let same = self.those(|it| (it.disk.epoch, it.disk.roster) == (epoch, roster));
        same & roster & !(1 << id) & !self.down
    }
}

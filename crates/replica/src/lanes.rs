//! Where parcels wait at the leader. Under overload this is the cluster's only long queue.
//!
//! The shared lane always goes first. The members' own lanes share what is left equally, in bytes,
//! by self-clocked fair queueing: a parcel is stamped with how far its lane will have been served
//! once it has left, and the lowest stamp leaves next. A lane that was empty starts level with the
//! one that is being served, so a member that wants less than its share hardly waits.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use kestrel_types::{MemberId, Parcel, Ticket};

use crate::Lane;

/// A parcel's stamp, and its lane.
type Turn = (u64, MemberId);

#[derive(Default)]
pub(crate) struct Lanes {
    shared: VecDeque<Parcel>,
    /// Each with when it came.
    own: BTreeMap<Turn, (Parcel, Duration)>,
    /// The same, oldest first.
    arrivals: BTreeSet<(Duration, Turn)>,
    /// The highest stamp in each lane that is not empty.
    last_stamps: BTreeMap<MemberId, u64>,
    /// The stamp of the parcel that left last.
    served: u64,
    shared_bytes: usize,
    own_bytes: usize,
}

impl Lanes {
    /// A lane may be as long as what is left of `bytes_max`, so the longest is the first to be full.
    pub(crate) fn has_room(&self, lane: Lane, bytes_max: usize) -> bool {
        let length = match lane {
            Lane::Shared => self.shared_bytes,
            Lane::Own(member) => {
                self.last_stamps.get(&member).map_or(0, |last| last - self.served) as usize
            }
        };
        length + self.bytes() < bytes_max
    }

    pub(crate) fn push(&mut self, now: Duration, lane: Lane, parcel: Parcel) {
        match lane {
            Lane::Shared => {
                self.shared_bytes += size(&parcel);
                self.shared.push_back(parcel);
            }
            Lane::Own(member) => {
                self.own_bytes += size(&parcel);
                let stamp = self.last_stamps.entry(member).or_insert(self.served);
                *stamp += size(&parcel) as u64;
                self.own.insert((*stamp, member), (parcel, now));
                self.arrivals.insert((now, (*stamp, member)));
            }
        }
    }

    /// Takes parcels until they reach `bytes_max`, or those of own lanes reach `own_bytes_max`.
    pub(crate) fn take(&mut self, bytes_max: usize, own_bytes_max: usize) -> Vec<Parcel> {
        let (bytes_left, own_bytes_left) =
            (self.bytes().saturating_sub(bytes_max), self.own_bytes.saturating_sub(own_bytes_max));
        let mut parcels = Vec::new();
        while self.bytes() > bytes_left
            && let Some(parcel) = self.shared.pop_front()
        {
            self.shared_bytes -= size(&parcel);
            parcels.push(parcel);
        }
        while self.bytes() > bytes_left
            && self.own_bytes > own_bytes_left
            && let Some(((stamp, member), (parcel, came_at))) = self.own.pop_first()
        {
            self.own_bytes -= size(&parcel);
            self.arrivals.remove(&(came_at, (stamp, member)));
            self.served = stamp;
            if self.last_stamps[&member] == stamp {
                self.last_stamps.remove(&member);
            }
            parcels.push(parcel);
        }
        parcels
    }

    fn bytes(&self) -> usize {
        self.shared_bytes + self.own_bytes
    }

    pub(crate) fn shared_bytes(&self) -> usize {
        self.shared_bytes
    }

    pub(crate) fn own_bytes(&self) -> usize {
        self.own_bytes
    }

    /// How many members have a parcel in their own lanes that came before `time`, up to `count_max`.
    pub(crate) fn members_waiting_since(&self, time: Duration, count_max: usize) -> usize {
        let mut members = BTreeSet::new();
        for (_, (_, member)) in self.arrivals.iter().take_while(|(came_at, _)| *came_at < time) {
            if members.insert(member) && members.len() == count_max {
                break;
            }
        }
        members.len()
    }

    /// How long the oldest parcel of any member's own lane has waited.
    pub(crate) fn longest_wait(&self, now: Duration) -> Duration {
        self.arrivals.first().map_or(Duration::ZERO, |(came_at, _)| now - *came_at)
    }
}

fn size(parcel: &Parcel) -> usize {
    size_of::<Ticket>() + parcel.bytes.len()
}

#[cfg(test)]
mod tests {
    use kestrel_types::{Incarnation, ReplicaId};

    use super::*;

    fn push(lanes: &mut Lanes, lane: Lane, number: u64, bytes: usize) {
        let ticket = Ticket { replica: ReplicaId(0), incarnation: Incarnation(0), number };
        let bytes = vec![0; bytes - size_of::<Ticket>()].into();
        lanes.push(Duration::ZERO, lane, Parcel { ticket, bytes });
    }

    fn take(lanes: &mut Lanes, own_bytes_max: usize) -> Vec<u64> {
        lanes.take(usize::MAX, own_bytes_max).iter().map(|parcel| parcel.ticket.number).collect()
    }

    #[test]
    fn the_shared_lane_goes_first_and_the_others_share_by_bytes() {
        let (mut lanes, [flood, bank]) = (Lanes::default(), [1, 2].map(MemberId).map(Lane::Own));
        (10..14).for_each(|number| push(&mut lanes, flood, number, 1000));
        assert_eq!(take(&mut lanes, 1), [10]);

        (20..24).for_each(|number| push(&mut lanes, bank, number, 400));
        push(&mut lanes, Lane::Shared, 0, 5000);
        assert_eq!(take(&mut lanes, 0), [0]);
        assert_eq!(take(&mut lanes, usize::MAX), [20, 21, 11, 22, 23, 12, 13]);
        assert_eq!((lanes.bytes(), lanes.last_stamps.len()), (0, 0));
    }
}

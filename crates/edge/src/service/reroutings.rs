//! Has `Submit` streams told when the replicas that serve have changed.
//!
//! A member leaves a silent gateway on its spare's word, so it must hear of that gateway at once. But one replica may be
//! the spare of thousands, and a response to each would hold up the answers of those who have just come to it. So in a
//! crowd the news goes first to the members whose batches came through a replica that it concerns, and to the others at
//! a steady pace. Any response on a stream carries it sooner.

use std::{collections::HashMap, sync::Arc, task::Waker, time::Duration};

use kestrel_replica::Status;
use kestrel_types::{Epoch, MemberId, ReplicaId};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::gateway::Gateway;

/// With fewer streams, all are told at once.
const CROWD_STREAMS: usize = 1000;
/// So many of the others are woken in each step, which takes about a tenth of a core.
const STEP_STREAMS: usize = 40;
const STEP: Duration = Duration::from_millis(10);

/// What a stream has been told, or is to be told.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Routing {
    epoch: Epoch,
    serving_set: u16,
}

impl Routing {
    pub(super) fn of(status: &Status) -> Self {
        Self { epoch: status.newest_epoch, serving_set: status.serving_set() }
    }
}

/// The open streams. Clones share them.
#[derive(Clone, Default)]
pub(super) struct Reroutings(Arc<Mutex<Streams>>);

#[derive(Default)]
struct Streams {
    opened: u64,
    /// Each with the waker of its lane.
    by_number: HashMap<u64, (MemberId, Waker), foldhash::fast::RandomState>,
}

/// Has a stream's lane woken for each change, until it is dropped.
pub(super) struct Subscription(Reroutings, u64);

impl Drop for Subscription {
    fn drop(&mut self) {
        self.0.0.lock().by_number.remove(&self.1);
    }
}

impl Reroutings {
    pub(super) fn start(gateway: &Gateway) -> Self {
        let reroutings = Self::default();
        tokio::spawn(reroutings.clone().keep_waking(gateway.clone()));
        reroutings
    }

    pub(super) fn subscribe(&self, member: MemberId, lane: Waker) -> Subscription {
        let streams = &mut *self.0.lock();
        streams.opened += 1;
        streams.by_number.insert(streams.opened, (member, lane));
        Subscription(self.clone(), streams.opened)
    }

    /// Ends when the replica stops.
    async fn keep_waking(self, gateway: Gateway) -> Option<()> {
        let mut statuses = gateway.status();
        let (mut before, mut later) = (statuses.borrow().clone(), Vec::<Waker>::new());
        loop {
            tokio::select! {
                changed = statuses.changed() => changed.ok()?,
                () = sleep(STEP), if !later.is_empty() => {
                    later.drain(later.len().saturating_sub(STEP_STREAMS)..).for_each(Waker::wake);
                    continue;
                }
            }
            let now = statuses.borrow_and_update().clone();
            if Routing::of(&now) != Routing::of(&before) {
                let changed = changed_gateways(&before, &now);
                let may_use = |member, them: &[_]| gateway.admission().may_use(member, them);
                later = self.wake_concerned(changed.as_deref(), may_use);
            }
            before = now;
        }
    }

    /// Wakes the streams whose members `may_use` any of the gateways that have `changed`, and returns the others.
    fn wake_concerned(
        &self,
        changed: Option<&[ReplicaId]>,
        may_use: impl Fn(MemberId, &[ReplicaId]) -> bool,
    ) -> Vec<Waker> {
        let all = Vec::from_iter(self.0.lock().by_number.values().cloned());
        let mut later = Vec::new();
        let changed = changed.filter(|_| all.len() >= CROWD_STREAMS);
        for (member, lane) in all {
            if changed.is_none_or(|it| may_use(member, it)) {
                lane.wake();
            } else {
                later.push(lane);
            }
        }
        later
    }
}

/// The other replicas that have begun or ceased to serve. `None` if the change concerns every member.
fn changed_gateways(before: &Status, now: &Status) -> Option<Vec<ReplicaId>> {
    let own = |it: &Status| (it.newest_epoch, it.voters, it.serving);
    let flipped = before.serving_set() ^ now.serving_set();
    let changed = (0..).zip(now.voters.iter()).filter(|(place, _)| flipped >> place & 1 == 1);
    (own(before) == own(now)).then(|| changed.map(|(_, id)| id).collect())
}

#[cfg(test)]
mod tests {
    use std::{
        sync::atomic::{AtomicUsize, Ordering::SeqCst},
        task::Wake,
    };

    use super::*;

    #[derive(Default)]
    struct Count(AtomicUsize);

    impl Wake for Count {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, SeqCst);
        }
    }

    #[test]
    fn a_crowd_is_told_at_once_only_of_its_own_gateway_and_of_this_one() {
        let may_use =
            |member: MemberId, them: &[_]| them.contains(&ReplicaId((member.0 % 7) as u8));
        let lost = Some(&[ReplicaId(1)][..]);
        for (streams, changed, at_once) in
            [(7000, lost, 1000), (7000, None, 7000), (700, lost, 700)]
        {
            let (reroutings, woken) = (Reroutings::default(), Arc::new(Count::default()));
            let subscribe = |member| reroutings.subscribe(MemberId(member), woken.clone().into());
            let _open = Vec::from_iter((0..streams as u64).map(subscribe));
            drop(subscribe(1));
            let later = reroutings.wake_concerned(changed, may_use);
            assert_eq!((woken.0.load(SeqCst), later.len()), (at_once, streams - at_once));
        }
    }
}

//! Checks the signatures of many streams together, which takes a third of the time of checking each alone.
//!
//! The first stream to bring one opens a group. The group is checked as soon as the other tasks that were ready on
//! that thread have run, so no signature waits for one that has yet to arrive.

use std::{cell::RefCell, sync::Arc, time::Duration};

use kestrel_admission::{Refusal, Unverified};
use kestrel_net::{arrival::go_to_back_of_queue, budget::Stopwatch};
use parking_lot::Mutex;
use tokio::sync::oneshot;

/// Enough to fill the processor's vectors several times, and few enough to keep the poll short.
const GROUP_MAX: usize = 32;

/// With the stream's share of the group's CPU time.
type Verdict = (Result<(), Refusal>, Duration);
/// `None` once its check has begun.
type Group = Arc<Mutex<Option<Vec<(Arc<Unverified>, oneshot::Sender<Verdict>)>>>>;

thread_local!(static NEWEST: RefCell<Group> = RefCell::default());

/// Fails only if the runtime is shutting down.
pub(super) fn verify(unverified: Arc<Unverified>) -> oneshot::Receiver<Verdict> {
    let (sender, verdict) = oneshot::channel();
    NEWEST.with_borrow_mut(|group| {
        if let Some(open) = group.lock().as_mut().filter(|open| open.len() < GROUP_MAX) {
            return open.push((unverified, sender));
        }
        *group = Arc::new(Mutex::new(Some(vec![(unverified, sender)])));
        tokio::spawn(check(group.clone()));
    });
    verdict
}

async fn check(group: Group) {
    go_to_back_of_queue().await;
    let (all, senders): (Vec<_>, Vec<_>) = group.lock().take().into_iter().flatten().unzip();
    let watch = Stopwatch::start();
    let verdicts = Unverified::verify_all(&all);
    let share = watch.cpu_time() / all.len() as u32;
    for (sender, verdict) in senders.into_iter().zip(verdicts) {
        _ = sender.send((verdict, share));
    }
}

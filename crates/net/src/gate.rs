//! Polls a part of a task only when that part has been woken.
//!
//! A task that waits for several things polls them all whenever one of them wakes it. Many take a lock for that,
//! and some a lock that every stream shares.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    task::{Context, Poll, Wake, Waker},
};

use futures_util::task::AtomicWaker;

/// Stands before one future or stream. It is open at first, and after each poll that was ready.
pub struct Gate {
    bell: Arc<Bell>,
    waker: Waker,
}

struct Bell {
    has_rung: AtomicBool,
    task: AtomicWaker,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.has_rung.store(true, SeqCst);
        self.task.wake();
    }
}

impl Default for Gate {
    fn default() -> Self {
        let bell = Arc::new(Bell { has_rung: AtomicBool::new(true), task: AtomicWaker::new() });
        Self { waker: bell.clone().into(), bell }
    }
}

impl Gate {
    /// Calls `poll`, unless it was pending the last time and has not been woken since.
    pub fn poll<T>(
        &self,
        context: &Context<'_>,
        poll: impl FnOnce(&mut Context<'_>) -> Poll<T>,
    ) -> Poll<T> {
        self.bell.task.register(context.waker());
        if !self.bell.has_rung.swap(false, SeqCst) {
            return Poll::Pending;
        }
        let polled = poll(&mut Context::from_waker(&self.waker));
        if polled.is_ready() {
            self.open();
        }
        polled
    }

    /// Lets the next poll through, and wakes whoever made the last.
    pub fn waker(&self) -> &Waker {
        &self.waker
    }

    /// Lets the next poll through, and wakes nobody.
    pub fn open(&self) {
        self.bell.has_rung.store(true, SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_was_woken_or_ready_is_polled_again_and_a_wake_reaches_the_task() {
        let (gate, task) = (Gate::default(), Gate::default());
        let poll = |answer| {
            let mut waker = None;
            _ = task.poll(&Context::from_waker(Waker::noop()), |context| {
                gate.poll(context, |context| (waker = Some(context.waker().clone()), answer).1)
            });
            waker
        };
        let waker = poll(Poll::Pending).expect("it is open at first");
        task.open();
        assert!(poll(Poll::Pending).is_none());
        waker.wake();
        assert!(poll(Poll::Ready(())).is_some() && poll(Poll::Pending).is_some());
        assert!(poll(Poll::Pending).is_none());
    }
}

//! The replica's own mailbox, which knows what is worth waking it for.

use std::{
    sync::atomic::{AtomicU64, Ordering},
    time::{Duration, Instant},
};

use kestrel_replica::Event;
use kestrel_types::Height;

use crate::mailbox::{Charge, Mailbox};

/// An event from outside holds its charge until it has been handled.
type Letter = (Event, Option<Charge>);

#[derive(Default)]
pub(crate) struct Inbox {
    mailbox: Mailbox<Letter>,
    /// The time between the gateway's parcels. Under load the replica wakes that often anyway.
    patience: Duration,
    /// As of when the replica last went to sleep.
    certified: AtomicU64,
}

impl Inbox {
    pub(crate) fn new(patience: Duration) -> Self {
        Self { patience, ..Self::default() }
    }

    pub(crate) fn post(&self, event: Event, charge: Option<Charge>) {
        if event.can_wait(Height(self.certified.load(Ordering::Relaxed))) {
            self.mailbox.post_by((event, charge), Instant::now() + self.patience);
        } else {
            self.mailbox.post((event, charge));
        }
    }

    /// See [`Mailbox::collect`].
    pub(crate) fn collect(&self, deadline: Option<Instant>, certified: Height) -> Vec<Letter> {
        self.certified.store(certified.0, Ordering::Relaxed);
        self.mailbox.collect(deadline)
    }

    #[cfg(test)]
    pub(crate) fn len(&self) -> usize {
        self.mailbox.len()
    }
}

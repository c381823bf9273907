//! The mailbox of the protocol's thread, which sleeps through events that can wait.

use kestrel_replica::{Event, WakeFilter};

use crate::net::mailbox::{Charge, Mailbox};

/// An event from outside holds its charge until it has been handled.
pub(crate) type Inbox = Mailbox<(Event, Option<Charge>), WakeFilter>;

impl Inbox {
    pub(crate) fn tell(&self, event: Event, charge: Option<Charge>) {
        self.post_unless((event, charge), |wake_filter, (event, _)| wake_filter.covers(event));
    }
}

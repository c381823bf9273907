//! The mailbox of the protocol's thread, which sleeps through events that can wait.

use kestrel_replica::{Event, Patience};

use crate::mailbox::{Charge, Mailbox};

/// An event from outside holds its charge until it has been handled.
pub(crate) type Inbox = Mailbox<(Event, Option<Charge>), Patience>;

impl Inbox {
    pub(crate) fn tell(&self, event: Event, charge: Option<Charge>) {
        self.post_unless((event, charge), |patience, (event, _)| patience.covers(event));
    }
}

//! Whether a member's connection is read at once, or on the [beat](kestrel_net::beat).
//!
//! Only a batch loses nothing by waiting for the beat. So a connection goes on the beat only while it does
//! nothing but submit small messages and follow feeds, for which it sends nothing that is urgent.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A client measures its round trips within this time of connecting. One that lives no longer is not worth moving.
const AFTER_CONNECTING: Duration = Duration::from_secs(2);
/// So only a read that follows this long a pause can wait for a beat.
const AFTER_READ: Duration = Duration::from_secs(60);
const AFTER_BULK: Duration = Duration::from_secs(1);
/// A caller that sends this much without a pause might fill its socket between two beats.
const BULK_BYTES: usize = 32 << 10;

pub(super) struct Urgency(Mutex<State>);

struct State {
    open_reads: usize,
    urgent_until: Instant,
    /// Since the socket was last empty.
    bytes: usize,
}

impl Urgency {
    pub(super) fn new(now: Instant) -> Self {
        Self(Mutex::new(State { open_reads: 0, urgent_until: now + AFTER_CONNECTING, bytes: 0 }))
    }

    /// A call has begun that neither submits nor follows a feed.
    pub(super) fn begin_read(&self) {
        self.0.lock().open_reads += 1;
    }

    pub(super) fn end_read(&self, now: Instant) {
        let mut state = self.0.lock();
        (state.open_reads, state.urgent_until) = (state.open_reads - 1, now + AFTER_READ);
    }

    pub(super) fn note_input(&self, bytes: usize) {
        self.0.lock().bytes += bytes;
    }

    /// The socket is empty. Says whether its next input can wait for the beat.
    pub(super) fn can_wait(&self, now: Instant) -> bool {
        let mut state = self.0.lock();
        if std::mem::take(&mut state.bytes) >= BULK_BYTES {
            state.urgent_until = state.urgent_until.max(now + AFTER_BULK);
        }
        state.open_reads == 0 && now >= state.urgent_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_connection_that_has_lately_sent_nothing_but_small_batches_can_wait() {
        let began = Instant::now();
        let (urgency, now) = (Urgency::new(began), began + AFTER_CONNECTING);
        assert!(!urgency.can_wait(began));
        for _ in 0..3 {
            urgency.note_input(BULK_BYTES - 1);
            assert!(urgency.can_wait(now));
        }
        urgency.note_input(BULK_BYTES);
        assert!(!urgency.can_wait(now) && urgency.can_wait(now + AFTER_BULK));
        urgency.begin_read();
        let later = now + 9 * AFTER_READ;
        assert!(!urgency.can_wait(later), "a read is open");
        urgency.end_read(later);
        assert!(!urgency.can_wait(later + AFTER_READ / 2) && urgency.can_wait(later + AFTER_READ));
    }
}

//! The limit on the TCP segments of one link.
//!
//! A link that breaks may be behind a path that drops large packets without a word (a path-MTU black hole), so it is
//! reopened with smaller segments. But congestion and a hung peer break links too. So full segments are tried again,
//! as in RFC 4821, and ever more seldom, since a trial in a black hole stalls the link until it breaks.

use std::time::Duration;

/// Segments of this size fit the packets of 1,280 bytes that IPv6 guarantees, and so nearly any tunnel.
const SMALL_BYTES: u32 = 1200;
/// These fit the 576 bytes that IPv4 guarantees.
const LEAST_BYTES: u32 = 536;
const TRIAL_WAIT_MIN: Duration = Duration::from_secs(60);
const TRIAL_WAIT_MAX: Duration = Duration::from_secs(60 * 60);
const TRIAL_WAIT_FACTOR: u32 = 8;

pub(super) struct Segments {
    /// That of the link, or of the next one if it is down.
    pub(super) bytes_max: Option<u32>,
    /// How long a limited link lasts before full segments are tried.
    pub(super) trial_wait: Duration,
}

impl Default for Segments {
    fn default() -> Self {
        Self { bytes_max: None, trial_wait: TRIAL_WAIT_MIN }
    }
}

impl Segments {
    /// A link has broken, or its handshake has stalled. A wrong guess costs little at first. The least size costs
    /// more. It is for a handshake that stalls all the same, and for a limited link that breaks while another lane
    /// shows that the peer is there.
    pub(super) fn shrink(&mut self, is_least_due: bool) {
        self.bytes_max = Some(if is_least_due { LEAST_BYTES } else { SMALL_BYTES });
    }

    pub(super) fn on_trial(&mut self) {
        self.trial_wait = TRIAL_WAIT_MAX.min(self.trial_wait * TRIAL_WAIT_FACTOR);
    }

    /// A link has ended after this long. One with full segments that has lasted has settled the last doubt.
    pub(super) fn on_link_ended(&mut self, lasted: Duration) {
        if self.bytes_max.is_none() && lasted >= TRIAL_WAIT_MIN {
            self.trial_wait = TRIAL_WAIT_MIN;
        }
    }
}

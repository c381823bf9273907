//! Makes a lost packet between replicas cost milliseconds, where TCP would take a round trip.
//!
//! A replica reaches each peer in two ways, which the caller provides:
//!
//! - a *stream* for each [`Class`], which is reliable and ordered (TLS over TCP);
//! - a *path* for datagrams, which is neither and may be missing (QUIC's datagrams).
//!
//! Messages are numbered, so that the first copy to arrive counts, whichever way it came. While the
//! network loses nothing they take the stream, and only signals go as datagrams too. Gaps among
//! those show when it begins to lose packets. From then on each message is cut into fragments, and
//! each fragment is sent four times:
//!
//! ```text
//!            now, and twice more a little later
//!   sender ----------------------------------------> receiver
//!       \                                            ^
//!        `-----------> a third replica -------------'
//! ```
//!
//! If packets are lost singly, the repeats leave with the next datagram and the one after it. If they
//! are lost in outages, the repeats are spread over the length of one. The relayed copy covers an
//! outage that is longer, but costs a detour, which between some sites takes as long as a repair.
//!
//! The stream then carries only what is not acknowledged in time, so the load does not depend on
//! what TCP's congestion control makes of the loss. As a path's [`Window`] or the site's uplink
//! fills, the copies are left out first, and then the messages return to the stream.
//!
//! This crate does no IO and reads no clock. Encryption and the peers' identities are the
//! carriers' business, but for the tag that keeps a relay from speaking for another replica.

mod congestion;
mod losses;
mod packet;
mod path;
mod receiver;
mod sender;
mod transport;

pub use self::{
    congestion::Window,
    packet::{Class, DATAGRAM_BYTES_MAX, LinkKey},
    path::Estimate,
    receiver::{Delivery, OutOfOrder},
    transport::{Output, Transport},
};

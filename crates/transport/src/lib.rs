//! Makes a lost packet between replicas cost milliseconds, where TCP would take a round trip.
//!
//! A replica reaches each peer in two ways, which the caller provides:
//!
//! - a *stream* for each [`Class`], which is reliable and ordered (TLS over TCP);
//! - a *path* for datagrams, which is neither and may be missing (QUIC's datagrams).
//!
//! Messages are numbered, so that the first copy to arrive counts, whichever way it came. While the
//! network loses nothing they take the stream, and only signals go as datagrams too. Gaps among
//! those show when it begins to lose packets. From then on messages on the paths that lose go as datagrams, in fragments,
//! and each group of datagrams is followed by Reed-Solomon parity, from which the receiver restores
//! those that are lost.
//!
//! | The site's uplink | A group is | It is lost, at 1% loss | Parity for 1, 9 and 64 datagrams |
//! |---|---|---|---|
//! | is under half full | what leaves at one moment | once in 10^10 | 5, 6, 11 |
//! | is fuller | what leaves in about 8 ms | once in 10^5 at most | from 2, 3, 7 |
//!
//! An outage takes a whole group. So once outages have been seen, there is parity enough to restore a
//! group by itself, three times from half an outage to a whole one later. A copy through a third replica
//! covers an outage that is longer, at the cost of a detour. A path that carries little always has one.
//!
//! The stream then carries only what is not acknowledged in time, so the load does not depend on
//! what TCP's congestion control makes of the loss. As a path's [`Window`] fills, the copies and the
//! parity are left out first, and then the messages return to the stream.
//!
//! This crate does no IO and reads no clock. Encryption and the peers' identities are the
//! carriers' business, but for the tag that keeps a relay from speaking for another replica.

mod congestion;
mod losses;
mod packet;
mod parity;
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

//! Spreading: blocks reach the followers without every byte passing through the leader's link.
//!
//! A busy gateway sends the followers a *copy* of each message that it forwards, and tells the leader who
//! has one. The leader leaves those bytes out of its appends, as in Bitcoin's compact blocks.
//!
//! | Module | Where | What happens |
//! |---|---|---|
//! | `spreader` | gateway | decides whether a message is worth spreading, and sends its copies |
//! | `plan` | gateway | chooses whose link takes the bytes to each follower |
//! | `layout` | leader | remembers where the copies' bytes lie in its blocks, and cuts them out |
//! | `copies` | follower | keeps the copies for a while |
//! | `assembler` | follower | makes appends whole again, and asks the leader for what is missing |
//!
//! This is only compression. An append enters the replica whole or not at all, so to every other module
//! one that waits for a copy is a late message, and one that is given up is a lost one. A vote still means
//! that the whole block is on that disk.
//!
//! A copy is named by the hash of its bytes, which the leader and each follower compute for themselves.
//! So a gateway that uses a number twice, or sends them different bytes, cannot make their blocks differ.

mod assembler;
mod copies;
mod layout;
mod plan;
mod spreader;
#[cfg(test)]
mod tests;

use std::time::Duration;

use kestrel_types::Digest;

pub(crate) use self::{
    assembler::Assembler,
    layout::{Followers, Layout, Layouts, Source, Stretch},
    spreader::Spreader,
};

/// A copy may be this much later than its gateway has planned. While every peer is heard it is most likely
/// in a queue, and asking would load the leader's link just when links are full.
const COPY_WAIT: Duration = Duration::from_millis(250);
/// The lateness of a copy that is not worth waiting for, because nobody has sent it or it is long overdue.
const NEVER_MS: u8 = u8::MAX;

fn name(copy: &[u8]) -> Digest {
    Digest(blake3::hash(copy).into())
}

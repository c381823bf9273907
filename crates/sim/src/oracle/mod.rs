//! Knows what no replica can: every signature, every disk and every answer. It holds each thing
//! that a replica does against that knowledge, at the moment it is done.
//!
//! - [`chain`] is the truth: the blocks that a majority has signed for, executed one by one.
//! - [`conduct`] checks what replicas sign, promise and finalise, and [`coming_back`] what they
//!   remember of it. [`custody`] checks that they keep the blocks that they signed.
//! - [`answers`], [`reads`] and [`feeds`] check what clients are told, and [`retention`] when they
//!   may be told that something is forgotten. [`unrecorded`] checks why they are turned away.
//! - [`recency`] checks how current replicas claim to be.
//! - [`time`] checks the blocks' times and the holds' lifetimes, and [`succession`] what a new leader counts.

mod answers;
mod chain;
mod coming_back;
mod conduct;
mod custody;
mod days;
mod epochs;
mod feeds;
mod lateness;
mod memory;
mod offers;
pub(crate) mod payment_ids;
mod reads;
mod recency;
mod retention;
mod returns;
mod succession;
mod time;
mod unrecorded;

pub(crate) use answers::Answers;
pub(crate) use chain::Chain;
pub(crate) use conduct::Word;
pub(crate) use custody::Custody;
pub(crate) use lateness::Excuses;
pub(crate) use memory::Unexecuted;
pub(crate) use reads::Sighting;
pub(crate) use recency::Recency;
pub(crate) use succession::Appended;
pub(crate) use time::Lifetimes;

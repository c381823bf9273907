//! One replica as a pure state machine: [`Event`]s in, [`Command`]s out. It does no IO, reads no
//! clock and draws no randomness, so the simulator runs exactly what production runs.
//!
//! A transfer passes through these modules, in this order:
//!
//! | Module | Where | What happens |
//! |---|---|---|
//! | `admit` | gateway | its batch is let in or refused, fairly among members |
//! | `forward` | gateway | it goes to the leader in a parcel, again and again until it is final |
//! | `cut` | leader | parcels become a block |
//! | `order` | all | Raft appends the block to every log |
//! | `speculate` | all | the block is executed at once, and undone if Raft replaces it |
//! | `certify` | all | votes on its header meet in a certificate |
//! | `answer` | gateway | the client hears the outcome |
//!
//! The rest keeps that path open: `peers` (who is there), `persist` (what is on disk), `lanes`
//! and `throttle` (who waits under overload), `backlog` (when to take no more blocks), `beat` (how often to batch), `elect`
//! and `placement` (who leads), `catch_up`, `brake`, `rejoin` and `generations` (coming back),
//! `recency` (how old the state may be), `ledger_time` (what time it is).
//! `replica` holds the parts and calls them in turn.

mod admit;
mod answer;
mod backlog;
mod beat;
mod brake;
mod catch_up;
mod certify;
mod config;
mod cut;
mod elect;
mod forward;
mod generations;
mod interface;
mod lanes;
mod ledger_time;
mod message;
mod order;
mod peers;
mod persist;
mod placement;
mod recency;
mod rejoin;
mod replica;
mod speculate;
mod status;
mod throttle;

pub use config::*;
pub use interface::*;
pub use ledger_time::{TimeBounds, TimeReport};
pub use message::*;
pub use replica::Replica;
pub use status::{PeerStatus, Standing, Status};

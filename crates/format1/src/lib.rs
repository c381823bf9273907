//! Format 1: the files and the rules of release 0.1.0, for `kestrel migrate` and for old backups.
//!
//! No running replica uses this crate. It holds its own frozen copy of the rows, the rules and the
//! digest, so the current ledger and store can change without it.
//!
//! | Module | |
//! |---|---|
//! | [`files`] | reads an old snapshot, log and history, and changes none of them |
//! | `ledger` | rules version 1, executed one block at a time with no undo |
//! | `convert` | the migration block, which turns an old state into a current one |
//! | `any` | a ledger of either format, for whoever replays a backup |
//!
//! Old blocks stay in every history. So their decoder, `Block::open`, and the tree of their
//! requests are in `kestrel-types`, and this crate shares them.

mod any;
mod convert;
pub mod files;
mod ledger;

pub use any::AnyLedger;
pub use convert::Migration;
pub use ledger::OldLedger;

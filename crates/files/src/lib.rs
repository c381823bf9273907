//! Payment files: CSV and ISO 20022. All of this runs at a member's own end, and no replica depends on it.
//!
//! [`PaymentFile::read`] checks a whole file and gives each of its payments an id that follows from the file
//! alone. [`send`] binds the file's name to its content in the ledger, so it keeps no state of its own, and can be
//! run again from anywhere. [`Express`] does the same for a steady flow of messages. [`write`] has the reports, the
//! statements and the messages of a member's feed. `docs/files.md` describes the formats.

mod details;
mod directory;
mod file;
mod ids;
mod known;
mod labels;
mod late;
mod lookup;
mod read;
mod send;
mod text;
pub mod write;

pub use directory::Directory;
pub use file::{Action, Due, FileError, Item, Names, Original, PaymentFile, Terms};
pub use known::KnownPayments;
pub use read::{INSTRUCTIONS_MAX, Input, Unreadable, earliest_time};
pub use send::{Doubt, Express, SendError, Sent, Shortfall, Status, send};
pub use text::in_charset;

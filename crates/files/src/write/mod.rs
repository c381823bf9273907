//! Reports on a file that was sent, incoming payments and statements.

mod draft;
mod incoming;
mod report;
mod schema;
mod statement;
mod xml;

pub use incoming::Incoming;
pub use report::{csv_report, pacs_002};
pub use statement::{AccountDay, camt_053, camt_054};

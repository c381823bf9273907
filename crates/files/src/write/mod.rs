//! Reports on a file that was sent, and statements.

mod report;
mod statement;
mod xml;

pub use report::{csv_report, pacs_002};
pub use statement::{AccountDay, camt_053};

//! Reports on a file that was sent, incoming payments and statements.

mod calendar;
mod currencies;
mod draft;
mod inbox;
mod incoming;
mod json;
mod notice;
mod originals;
mod outcome;
mod report;
mod schema;
mod statement;
mod xml;

pub use inbox::{Inbox, Message};
pub use incoming::Incoming;
pub use json::{json_invalid, json_status};
pub use report::{csv_report, pacs_002};
pub use statement::{AccountDay, camt_053, camt_054};
pub(crate) use xml::{identifier, uetr, unhyphenated};

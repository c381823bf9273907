//! Lookups in the history: blocks, requests, statements and feeds.

pub(super) mod by_member;
pub(super) mod cache;
pub(super) mod closes;
mod days;
pub(super) mod feed;
pub(super) mod find;
pub(super) mod live;
pub(super) mod lookups;
pub(super) mod movement;
mod originals;
pub(super) mod page;
pub(super) mod payments;
pub(super) mod presented;
pub(super) mod question;
mod reaching_back;
pub(super) mod reader;
pub(super) mod rivals;
mod search;
pub(super) mod statement;
pub(super) mod visit;

//! What snapshot workers say to each other. Any of it may be lost, repeated or overtaken.

use bytes::Bytes;
use kestrel_replica::Route;
use kestrel_store::snapshot::Summary;
use kestrel_types::{Height, codec};
use serde::{Deserialize, Serialize};

use crate::Work;

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Message {
    Request(Request),
    Reply(Reply),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Request {
    /// Which snapshots do you hold?
    Survey { above: Height },
    /// Send this chunk of that one.
    Chunk { height: Height, index: u32 },
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Reply {
    /// The heights of all, and the summary of the newest if it is above the height asked about.
    Offer { heights: Vec<Height>, newest: Option<Box<Summary>> },
    /// What was asked for.
    Chunk { height: Height, index: u32, bytes: Bytes },
    /// That snapshot is no longer here.
    Gone { height: Height },
}

impl Message {
    pub(super) fn send(&self, route: Route) -> Work {
        Work::Send(route.carry(kestrel_replica::Message::Snapshot(codec::encode(self).into())))
    }
}

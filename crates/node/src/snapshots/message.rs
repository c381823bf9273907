//! What snapshot workers say to each other. Any of it may be lost, repeated or overtaken.

use bytes::Bytes;
use kestrel_replica::Route;
use kestrel_store::snapshot::{SealProof, Summary};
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
    /// Which snapshots do you hold, and which is the best of this kind above that height?
    Survey { above: Height, kind: Kind },
    /// Send this chunk of that one.
    Chunk { height: Height, index: u32 },
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Reply {
    /// Answers a survey.
    Offer(Box<Offer>),
    /// What was asked for.
    Chunk { height: Height, index: u32, bytes: Bytes },
    /// That snapshot is no longer here.
    Gone { height: Height },
}

/// What a survey is after.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Kind {
    /// One whose seal is pending, or a certified one above this height. A peer that has neither asks for a seal.
    Fresh(Height),
    /// No snapshot, but the proof of the pending seal at the survey's height.
    ProofOnly,
    /// One whose seal is certified.
    Sealed,
    /// The newest, with or without a seal.
    Any,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Offer {
    /// What the survey asked, since the answer may come after the next survey has gone out.
    pub(super) asked: (Height, Kind),
    /// Those of all the snapshots that it can send.
    pub(super) heights: Vec<Height>,
    pub(super) best: Option<Summary>,
    /// The proof of that one's seal, or else of the seal at the survey's height.
    pub(super) proof: Option<SealProof>,
    /// Whether it will soon have a sealed snapshot to offer.
    pub(super) is_writing: bool,
}

impl Message {
    pub(super) fn send(&self, route: Route) -> Work {
        Work::Send(route.carry(kestrel_replica::Message::Snapshot(codec::encode(self).into())))
    }
}

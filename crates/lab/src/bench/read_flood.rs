//! One member that reads as fast as its nearest replica lets it, and heeds no request to wait.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result};
use kestrel_api::pb;
use kestrel_types::{HoldId, MemberId, Operation, ReplicaId, Request, Seq};
use serde::Serialize;
use tokio::task::JoinSet;

use super::{args::LoadArgs, venue::Venue};
use crate::cluster::{Direct, site_of};

/// The client whose numbers the flooder leaves gaps in. Its requests are no part of the traffic.
pub(super) const GAPPED_CLIENT: u64 = u64::MAX;
/// As many as one connection carries.
const CALLS_A_LINE: usize = 1024;

/// What to read.
#[derive(Clone, Copy, clap::ValueEnum)]
pub(super) enum Subject {
    /// What became of a number that was never used
    Request,
    /// Its own keys and positions
    Member,
    /// The used numbers of a client with a thousand gaps, which is the dearest
    Client,
}

/// What the flooder got.
#[derive(Clone, Debug, Serialize)]
pub(super) struct Flooded {
    pub(super) site: usize,
    pub(super) answered_per_second: f64,
    pub(super) refused_per_second: f64,
}

pub(super) struct ReadFlood {
    site: usize,
    /// Calls that were refused, and calls that were answered.
    counts: Arc<[AtomicU64; 2]>,
    _callers: JoinSet<()>,
}

impl ReadFlood {
    /// Floods until it is finished.
    pub(super) async fn start(args: &LoadArgs, subject: Subject, venue: &Venue) -> Result<Self> {
        let cluster = venue.cluster.as_ref().context("a read flood needs the lab's own cluster")?;
        let member = MemberId(args.members);
        let site = site_of(member, venue.sites());
        let connect = || cluster.direct(ReplicaId(site as u8), &venue.key(member)?);
        let refused =
            |nth: u64| Request { seq: Seq(2 * nth), operation: Operation::Release(HoldId(0)) };
        connect()?.submit(GAPPED_CLIENT, &Vec::from_iter((1..1024).map(refused))).await?;

        let (counts, mut callers) = (Arc::<[AtomicU64; 2]>::default(), JoinSet::new());
        for first in (0..args.read_flood_calls).step_by(CALLS_A_LINE) {
            let line = connect()?;
            for _ in first..args.read_flood_calls.min(first + CALLS_A_LINE) {
                let (line, counts) = (line.clone(), counts.clone());
                callers.spawn(async move {
                    loop {
                        counts[usize::from(read(&line, subject).await)].fetch_add(1, Relaxed);
                    }
                });
            }
        }
        Ok(Self { site, counts, _callers: callers })
    }

    pub(super) fn finish(self, after: Duration) -> Flooded {
        let [refused_per_second, answered_per_second] =
            self.counts.each_ref().map(|count| count.load(Relaxed) as f64 / after.as_secs_f64());
        Flooded { site: self.site, answered_per_second, refused_per_second }
    }
}

/// Whether it was answered.
async fn read(line: &Direct, subject: Subject) -> bool {
    let (mut ledger, member, token) = (line.ledger(), None, Some(0));
    match subject {
        Subject::Request => {
            let request = pb::GetRequestRequest { client: 0, seq: 0, member, token };
            ledger.get_request(line.sign(request)).await.is_ok()
        }
        Subject::Member => {
            ledger.get_member(line.sign(pb::GetMemberRequest { member, token })).await.is_ok()
        }
        Subject::Client => {
            let request = pb::GetClientRequest {
                client: GAPPED_CLIENT,
                member,
                token,
                even_if_retired: None,
                below: None,
            };
            ledger.get_client(line.sign(request)).await.is_ok()
        }
    }
}

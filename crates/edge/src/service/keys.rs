//! Checks the keys that no earlier call has shown to be good.
//!
//! Anyone can make up a key, so a check must cost next to nothing. All that wait are checked in one
//! look at the state, and no check writes to the log.

use std::time::{Duration, Instant};

use kestrel_api::{Problem, ProblemCode};
use kestrel_net::listener::Revocation;
use kestrel_replica::{Retry, Standing};
use kestrel_types::MemberKey;
use tokio::{
    sync::{mpsc, oneshot},
    time::sleep,
};

use super::{access::bad_key, retryable, stream_watcher::KeysInUse, turned_away};
use crate::gateway::Gateway;

/// More than the strangers' connections. A connection has one key checked at a time.
const QUEUED_MAX: usize = 4096;
/// A look at this many keeps the execution worker from its blocks for about 100 µs.
const KEYS_PER_LOOK_MAX: usize = 256;
/// A replica that is in touch with a majority is current within a round trip and a block.
const CURRENT_WITHIN: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Which state a key is checked against.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Against {
    /// The newest final state here, however old that is.
    Local,
    /// One that includes all that was acknowledged anywhere before the check was asked for.
    Current,
}

type Check = (MemberKey, oneshot::Sender<Result<Option<Revocation>, Retry>>);

/// A queue of keys, and the task that checks them. The task is on no caller's CPU budget, so a
/// caller that must wait for CPU time holds up no other.
pub(super) struct KeyChecker(mpsc::Sender<Check>);

impl KeyChecker {
    pub(super) fn start(gateway: Gateway, in_use: KeysInUse, against: Against) -> Self {
        let (sender, mut receiver) = mpsc::channel(QUEUED_MAX);
        tokio::spawn(async move {
            let mut round = Vec::new();
            while receiver.recv_many(&mut round, QUEUED_MAX).await > 0 {
                let ready = if against == Against::Current {
                    until_current(&gateway).await
                } else {
                    Ok(())
                };
                while !round.is_empty() {
                    let checks = round.split_off(round.len().saturating_sub(KEYS_PER_LOOK_MAX));
                    check(&gateway, in_use.clone(), checks, ready).await;
                }
            }
        });
        Self(sender)
    }

    pub(super) async fn check(&self, key: &MemberKey) -> Result<Revocation, Problem> {
        let (sender, verdict) = oneshot::channel();
        self.0.try_send((key.clone(), sender)).map_err(|_| {
            retryable(ProblemCode::Overloaded, "too many unknown keys are being checked")
        })?;
        verdict.await.unwrap_or(Err(Retry::Draining)).map_err(turned_away)?.ok_or_else(bad_key)
    }
}

async fn check(gateway: &Gateway, in_use: KeysInUse, checks: Vec<Check>, ready: Result<(), Retry>) {
    let (keys, senders): (Vec<_>, Vec<_>) = checks.into_iter().unzip();
    let verdicts = match ready {
        Ok(()) => {
            let look = gateway.inspect(move |state, _| {
                Vec::from_iter(keys.iter().map(|key| in_use.check(state, key)))
            });
            look.await
        }
        Err(retry) => Err(retry),
    };
    for (nth, sender) in senders.into_iter().enumerate() {
        _ = sender.send(verdicts.as_ref().map(|all| all[nth].clone()).map_err(|retry| *retry));
    }
}

/// Waits until the final state includes all that was acknowledged before now. The heartbeats tell
/// that for free. A linearizable read would be sooner, but adds a block to the history.
async fn until_current(gateway: &Gateway) -> Result<(), Retry> {
    let asked = Instant::now();
    while gateway.current_at() < Some(asked) {
        match gateway.status().borrow().standing {
            Standing::Active if asked.elapsed() < CURRENT_WITHIN => {}
            Standing::Active => return Err(Retry::Stalled),
            Standing::Draining => return Err(Retry::Draining),
            Standing::Recovering | Standing::CatchingUp => return Err(Retry::CatchingUp),
        }
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

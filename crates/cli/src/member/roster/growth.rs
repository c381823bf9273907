//! Proof that the earlier voters' disks take part in a growth. A replica whose disk hangs still says that it is ready.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};
use kestrel_server::name_replicas;
use kestrel_types::{ClusterKeys, Epoch, Growth, Height, ReplicaId, ReplicaSet, Roster};
use tokio::time::{Instant, sleep, timeout};

use super::{ANSWER_MAX, POLL_INTERVAL, Session};

/// How long the earlier voters have to store a growth that has settled.
const STORING_MAX: Duration = Duration::from_secs(30);
/// By then a replica's status shows a write that it has begun.
const STATUS_AGE_MAX: Duration = Duration::from_millis(300);

/// Why a growth must not begin: too few of the earlier voters have synced a block that was made just now.
pub(super) async fn hanging_disks(
    session: &Session,
    keys: &ClusterKeys,
    next: &Roster,
    ready: ReplicaSet,
) -> Result<Option<String>> {
    if keys.check_awake(next, ReplicaSet::default()).is_ok() {
        return Ok(None);
    }
    let (newest, _) = session.wait("a new block", session.client.header(None)).await?;
    let hangs = async |id| {
        let replica = session.client.pinned(id);
        let synced = async {
            while !replica.log_progress().await.is_ok_and(|(end, _)| end >= newest.height) {
                sleep(POLL_INTERVAL).await;
            }
            sleep(STATUS_AGE_MAX).await;
            // The block is synced once no write that waits is as old as its own.
            let (written, mut age) = (Instant::now(), Duration::ZERO);
            while !replica.log_progress().await.is_ok_and(|(_, wait)| wait <= age) {
                sleep(POLL_INTERVAL).await;
                age = written.elapsed();
            }
        };
        timeout(ANSWER_MAX, synced).await.is_err().then_some(id)
    };
    // A voter that was released earlier is ready only once it has stored the end of its epoch.
    let asked = keys.roster().voters().iter().filter(|id| ready.contains(*id));
    let hanging = Vec::from_iter(join_all(asked.map(hangs)).await.into_iter().flatten());
    let sound = ready.iter().filter(|id| !hanging.contains(id)).collect();
    let refusal = keys.check_awake(next, sound).err();
    Ok(refusal.map(|why| {
        format!("no new block is known to be synced by {}, whose disk hangs or which this machine cannot dial, and {why}", name_replicas(&hanging))
    }))
}

/// Whether this roster's epoch has more voters than the one before it.
pub(in crate::member) fn is_growth(keys: &ClusterKeys, roster: &Roster) -> bool {
    let before = roster.epoch.0.checked_sub(1).and_then(|it| keys.roster_of(Epoch(it)));
    before.is_some_and(|it| it.voters().len() < roster.voters().len())
}

/// If the last change of the voters was a growth, waits until no minority of old disks can undo it.
pub(in crate::member) async fn await_stored(session: &Session, roster: &Roster) -> Result<()> {
    let keys = session.client.profile().keys();
    if !is_growth(&keys, roster) {
        return Ok(());
    }
    let (deadline, mut heights) = (Instant::now() + STORING_MAX, Vec::new());
    let unstored = |heights: &[_]| keys.growths(roster).find_map(|it| awaited(it, heights));
    let earlier = keys.growths(roster).flat_map(|it| it.voters.iter());
    let asked = ReplicaSet::from_iter(roster.voters().iter().chain(earlier));
    // A voter of release 0.2.0 tells only its own height, so those that were released are asked too.
    let ask = async |id| match roster.voters().contains(id) {
        true => session.client.pinned(id).final_heights().await.ok(),
        false => session.client.final_height_of_released(id).await.map(|it| vec![(id, it)]),
    };
    while let Some(others) = unstored(&heights) {
        ensure!(
            Instant::now() < deadline,
            "the voters have changed, but a minority of old disks could undo that, since it has not been seen \
             on the disk of {}. Start those, mend any disk that hangs, and run this command again. If one is \
             gone for good, drop it with `kestrel roster change --drop`, and destroy its signing key",
            name_replicas(&others)
        );
        sleep(POLL_INTERVAL).await;
        let mut answers =
            FuturesUnordered::from_iter(asked.iter().map(|id| timeout(ANSWER_MAX, ask(id))));
        while unstored(&heights).is_some()
            && let Some(answer) = answers.next().await
        {
            heights.extend(answer.into_iter().flatten().flatten());
        }
    }
    Ok(())
}

/// The earlier voters that have not been final through a growth, if it needs more of them.
fn awaited(growth: Growth, heights: &[(ReplicaId, Height)]) -> Option<Vec<ReplicaId>> {
    let has_stored = |id: &ReplicaId| {
        heights.iter().any(|(of, height)| of == id && *height >= growth.closing_height)
    };
    let (stored, others): (Vec<_>, Vec<_>) = growth.voters.iter().partition(has_stored);
    (stored.len() < growth.needed).then_some(others)
}

//! The checks that a roster must pass just before it is sent, whether by `roster change` or as an order.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use kestrel_client::Profile;
use kestrel_server::name_replicas;
use kestrel_types::{ReplicaId, ReplicaKey, ReplicaMap, Roster};
use tokio::time::{Instant, sleep, timeout};

use super::{ANSWER_MAX, Holders, POLL_INTERVAL, Session, is_released, ready, rules};

/// A voter that was heard is not dropped until it has been silent this long. A running one has short gaps.
const SILENCE_MIN: Duration = Duration::from_secs(2);

/// What the operator allows a change of the roster.
#[derive(clap::Args)]
pub(crate) struct Leeway {
    /// Change the voters although these, which stay, are down. They catch up when they return.
    #[arg(long, value_name = "REPLICA", value_delimiter = ',')]
    without: Vec<ReplicaId>,
    /// Drop a replica although the voters lack some of the history.
    #[arg(long)]
    accept_missing: bool,
    /// How long to wait for the replicas to be ready for a change of the roster, in seconds.
    #[arg(long, default_value_t = 10, value_name = "SECONDS")]
    timeout: u32,
}

/// A roster that is about to be sent, and the one in force.
pub(super) struct Plan<'a> {
    pub(super) session: &'a Session,
    pub(super) profile: &'a Profile,
    pub(super) before: &'a Roster,
    pub(super) next: &'a Roster,
}

impl Plan<'_> {
    /// Waits until nothing is in the way, or fails and says what is.
    pub(super) async fn await_safe(&self, leeway: &Leeway) -> Result<()> {
        let Self { session, profile, before, next } = *self;
        let (keys, closes) = (profile.keys(), next.epoch > before.epoch);
        if closes {
            keys.check_change(next, rules(session).await?)?;
        }
        let deadline = Instant::now() + Duration::from_secs(leeway.timeout.into());
        let mut heard = None;
        loop {
            let mut obstacles = Vec::new();
            if !leeway.accept_missing {
                obstacles.extend(lacking_history(session, profile, before, next).await);
            }
            if closes {
                let ready = ready(session).await?;
                obstacles.extend(unready(keys.roster(), next, &ready, &leeway.without));
                obstacles
                    .extend(keys.check_awake(next, ready.ids()).err().map(|it| it.to_string()));
                heard = still_heard(keys.roster(), next, &ready)
                    .map(|why| (why, Instant::now()))
                    .or(heard.filter(|(_, at): &(_, Instant)| at.elapsed() < SILENCE_MIN));
                obstacles.extend(heard.iter().map(|(why, _)| why.clone()));
                if obstacles.is_empty() && !self.promoted().is_empty() {
                    // A released voter sends clients elsewhere. It has kept a voter's addresses and links.
                    let asked = next.voters().iter().filter(|id| {
                        ready.get(*id).is_some() && !is_released(profile, before, *id)
                    });
                    let answers = join_all(asked.map(|id| self.out_of_reach(id))).await;
                    obstacles.extend(answers.into_iter().flatten());
                }
            }
            if obstacles.is_empty() {
                return Ok(());
            }
            ensure!(Instant::now() < deadline, "{}", obstacles.join(". Also, "));
            sleep(POLL_INTERVAL).await;
        }
    }

    fn promoted(&self) -> Vec<ReplicaId> {
        self.before.observers().iter().filter(|id| self.next.voters().contains(*id)).collect()
    }

    /// What keeps one of the next voters from the new ones. An observer has only ever dialed out.
    async fn out_of_reach(&self, from: ReplicaId) -> Option<String> {
        let (replica, promoted) = (self.session.client.pinned(from), self.promoted());
        let Ok(Ok(mut unreachable)) = timeout(ANSWER_MAX, replica.unreachable_observers()).await
        else {
            return promoted.contains(&from).then(|| {
                let address = &self.before.replicas[from].client_address;
                format!("replica {from} does not answer at {address}, where members would dial it")
            });
        };
        unreachable.retain(|id| promoted.contains(id));
        (!unreachable.is_empty()).then(|| {
            format!(
                "replica {from} cannot connect to the peer port of {}: check the firewalls",
                name_replicas(&unreachable)
            )
        })
    }
}

/// Why the voters that `next` leaves out cannot be dropped yet.
fn still_heard(before: &Roster, next: &Roster, ready: &ReplicaMap<ReplicaKey>) -> Option<String> {
    let dropped = before.voters().iter().filter(|id| next.replicas.get(*id).is_none());
    let live = Vec::from_iter(dropped.filter(|id| ready.get(*id).is_some()));
    (!live.is_empty()).then(|| {
        format!(
            "the cluster still hears {}: use --release, or cut that off first",
            name_replicas(&live)
        )
    })
}

/// Why the epoch cannot be closed now. The ledger checks again, when the order is executed.
fn unready(
    before: &Roster,
    next: &Roster,
    ready: &ReplicaMap<ReplicaKey>,
    without: &[ReplicaId],
) -> Vec<String> {
    let mut obstacles = Vec::new();
    for id in next.voters().iter() {
        let stays = before.voting_key(id) == next.voting_key(id);
        obstacles.push(match ready.get(id) {
            Some(key) if stays || *key == next.replicas[id].key => continue,
            None if stays && without.contains(&id) => continue,
            Some(_) => format!(
                "replica {id} does not offer that key: put it beside its signing key as \
                     next-signing.key, and restart it"
            ),
            None if stays => {
                format!("replica {id} is not ready: start it, or add --without {id}")
            }
            None => format!("replica {id} is not ready: start it, and let it catch up"),
        });
    }
    let (count, needed) = (
        next.voters().iter().filter(|id| ready.get(*id).is_some()).count(),
        next.voters().quorum(),
    );
    if count < needed {
        obstacles
            .push(format!("only {count} of the next voters are ready, and they need {needed}"));
    }
    obstacles
}

/// Why the voters, present or released, that `next` leaves out cannot be dropped yet.
async fn lacking_history(
    session: &Session,
    profile: &Profile,
    before: &Roster,
    next: &Roster,
) -> Option<String> {
    let is_dropped = |id: &ReplicaId| next.replicas.get(*id).is_none();
    let released = before.observers().iter().filter(|id| is_released(profile, before, *id));
    let (released, voters) = (Vec::from_iter(released.filter(is_dropped)), profile.voters().ids());
    if !released.is_empty() && !Holders::among(session, voters).await.are_enough() {
        return Some(format!(
            "the voters may still need the history of {}: wait until `kestrel status` says that \
             it may be erased. If that history is lost for good, add --accept-missing",
            name_replicas(&released)
        ));
    }
    // A dead voter must be replaced soon, so one copy from which the others can fill theirs will do.
    let dropped = Vec::from_iter(voters.iter().filter(is_dropped));
    let sources = voters.iter().chain(next.voters().iter()).filter(|id| !is_dropped(id));
    let may_be_last = next.epoch > before.epoch
        && !dropped.is_empty()
        && Holders::among(session, sources.collect()).await.whole == 0;
    may_be_last.then(|| {
        format!(
            "no voter that stays has shown the whole history, so the last copy may be that of {}: \
             start that and use --release. If that history is lost for good, add --accept-missing",
            name_replicas(&dropped)
        )
    })
}

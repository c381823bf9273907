//! Sending reads to observers, and reading the roster that lists them.

use std::{sync::Arc, time::Duration};

use kestrel_api::{Invalid, pb};
use kestrel_types::{Digest, REPLICAS_MAX, ReplicaId, Roster};
use tokio::time::{Instant, sleep, timeout_at};
use tonic::{Request, Response, Status, transport::Channel};

use crate::{
    Client, Delay, Error, Obstacle, Trouble,
    call::{Round, operator},
    driver::Routes,
    grace::RecentGrace,
};

/// A new client's reads wait this long for its first connection to an observer.
const FIRST_CONNECTION_MAX: Duration = Duration::from_secs(1);

/// The pause before the observers are asked again for what only the archive can have.
const ARCHIVE_PAUSE: Duration = Duration::from_millis(250);

/// How far back the answer to a read must reach.
pub(crate) enum Reach<'a, R> {
    /// As far as the history of whichever replica answers. A read on a payment's way must not depend on an observer.
    Retained,
    /// Through the archive. The function says whether an answer may lack something that lies further back.
    Archived(&'a (dyn Fn(&R) -> bool + Sync)),
}

impl<R> Reach<'_, R> {
    /// For a read whose answers are always whole.
    pub(crate) fn archived() -> Self {
        Self::Archived(&|_| false)
    }
}

impl Client {
    /// For the operator: the roster in force, made ready to be changed and sent as its own successor.
    pub async fn next_roster(&self) -> Result<Roster, Error> {
        let request = pb::GetRosterRequest {};
        let found =
            self.call(request, |to, it| async { operator(to).get_roster(it).await }).await?;
        let previous = found.hash.try_into().map_err(|_| Invalid("a digest is 32 bytes"))?;
        let roster = Roster::try_from(found.roster.ok_or(Invalid("it has no roster"))?)?;
        Ok(Roster { previous: Digest(previous), ..roster })
    }

    /// The observer that reads go to now, if the client [prefers](crate::Options::prefer_observers) them.
    pub fn observer(&self) -> Option<ReplicaId> {
        self.0.observers.as_ref()?.stats().replica
    }

    /// Asks each observer that serves, the nearest first. `None` leaves the call to the voters.
    pub(crate) async fn ask_observers<M: Clone + 'static, R, F>(
        &self,
        message: &M,
        method: &impl Fn(Channel, Request<M>) -> F,
        obstacle: &mut Obstacle,
    ) -> Result<Option<R>, Error>
    where
        F: Future<Output = Result<Response<R>, Status>>,
    {
        let Some(observers) = &self.0.observers else { return Ok(None) };
        let mut round = Round::default();
        observers.await_first_connection().await;
        while let Some(route) = observers.untried(&mut round) {
            // Any number of observers may hang, so none gets a grace, or earns one for the next.
            let none = RecentGrace::default();
            match observers
                .attempt(route, (message, method), &mut round, obstacle, &none.begin::<M>())
                .await
            {
                Ok(None) if round.needs_voter => break,
                Ok(None) => {}
                ended => return ended,
            }
        }
        Ok(None)
    }

    /// As [`call`](Self::call). But a voter knows nothing of the archive, and nor does every observer. So a *too old*,
    /// or an answer that stops short, counts only from an observer that has the archive, or once all have given one.
    pub(crate) async fn call_with<M: Clone + 'static, R, F>(
        &self,
        message: M,
        method: impl Fn(Channel, Request<M>) -> F,
        reach: &Reach<'_, R>,
    ) -> Result<R, Error>
    where
        F: Future<Output = Result<Response<R>, Status>>,
    {
        let (Some(observers), Reach::Archived(is_cut)) = (&self.0.observers, reach) else {
            return self.call(message, method).await;
        };
        let is_short =
            |it: &Result<R, Error>| it.as_ref().map_or_else(|it| *it == Error::TooOld, is_cut);
        let (begun, call) = (Instant::now(), (&message, &method));
        let (mut obstacle, mut short) = (Obstacle::NoReplica, None);
        let attempts = async {
            let (grace, archive_grace) =
                (self.0.grace.begin::<M>(), observers.0.grace.begin::<M>());
            let (mut voters, mut without_archive) = (Round::default(), Vec::new());
            observers.await_first_connection().await;
            loop {
                let mut round = Round::default();
                round.tried.clone_from(&without_archive);
                while voters.tried.is_empty()
                    && let Some(route @ (id, _)) = observers.untried(&mut round)
                {
                    // An observer gets a grace only once no voter is left to ask instead.
                    let none = RecentGrace::default();
                    let none = none.begin::<M>();
                    let grace = if short.is_some() { &archive_grace } else { &none };
                    let attempt = observers.attempt(route, call, &mut round, &mut obstacle, grace);
                    let Some(result) = attempt.await.transpose() else { continue };
                    if !is_short(&result) || round.has_met_archive {
                        return result;
                    }
                    without_archive.push(id);
                    (short, obstacle) = (Some(result), Obstacle::ArchiveOutOfReach);
                }
                let listed = self.0.directory.known().profile.observers.ids().iter().count();
                if let Some(result) =
                    short.take_if(|_| without_archive.len() >= listed.min(REPLICAS_MAX))
                {
                    return result;
                } else if short.is_some() {
                    sleep(ARCHIVE_PAUSE).await;
                } else if let Some(route) = self.pick(&mut voters).await? {
                    let attempt = self.attempt(route, call, &mut voters, &mut obstacle, &grace);
                    let Some(result) = attempt.await.transpose() else { continue };
                    if !is_short(&result) {
                        return result;
                    }
                    (short, obstacle) = (Some(result), Obstacle::ArchiveOutOfReach);
                    voters.tried.clear();
                }
            }
        };
        let result = timeout_at(begun + self.0.shared.options.deadline, Box::pin(attempts)).await;
        result.unwrap_or_else(|_| {
            let view =
                if short.is_some() { observers } else { self }.0.routes.borrow().view.clone();
            Err(match (short, &obstacle) {
                (Some(_), Obstacle::TurnedAway(..)) | (None, _) => {
                    view.unknown(begun.elapsed(), obstacle)
                }
                _ => Error::Unknown(Arc::new(Delay {
                    waited: begun.elapsed(),
                    obstacle: Obstacle::ArchiveOutOfReach,
                    troubles: view.troubles,
                })),
            })
        })
    }

    /// Gives a new client of the observers a moment to connect to one.
    async fn await_first_connection(&self) {
        let mut routes = self.0.routes.clone();
        let is_known = |Routes { view, channels, .. }: &Routes| {
            let is_dialing = view.troubles.0.iter().any(|(_, it)| *it == Trouble::Connecting);
            !channels.is_empty() || !(view.troubles.0.is_empty() || is_dialing)
        };
        self.hurry();
        let patience = self.0.started + FIRST_CONNECTION_MAX;
        drop(timeout_at(patience.into(), routes.wait_for(is_known)).await);
    }
}

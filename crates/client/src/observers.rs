//! Sending reads to observers, and reading the roster that lists them.

use std::time::Duration;

use kestrel_api::{Invalid, pb};
use kestrel_types::{Digest, ReplicaId, Roster};
use tokio::time::timeout_at;
use tonic::{Request, Response, Status, transport::Channel};

use crate::{
    Client, Error, Obstacle, Trouble,
    call::{Round, operator},
    driver::Routes,
    grace::RecentGrace,
};

/// A new client's reads wait this long for its first connection to an observer.
const FIRST_CONNECTION_MAX: Duration = Duration::from_secs(1);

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
        let (mut round, mut routes) = (Round::default(), observers.0.routes.clone());
        let is_known = |Routes { view, channels, .. }: &Routes| {
            let is_dialing = view.troubles.0.iter().any(|(_, it)| *it == Trouble::Connecting);
            !channels.is_empty() || !(view.troubles.0.is_empty() || is_dialing)
        };
        observers.hurry();
        let patience = observers.0.started + FIRST_CONNECTION_MAX;
        drop(timeout_at(patience.into(), routes.wait_for(is_known)).await);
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
}

//! How any read finds a replica, moves to another, and gives up.

use std::{pin::pin, sync::atomic::Ordering, time::Duration};

use kestrel_api::{
    ARCHIVE_HEADER, Invalid, Problem, ProblemCode, TOKEN_HEADER, TOKEN_PAST_RETENTION,
    pb::operator_client::OperatorClient,
};
use kestrel_types::{Height, ReadToken, ReplicaId, ReplicaSet};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tonic::{Request, Response, Status, transport::Channel};

pub(crate) use crate::tls::ledger;
use crate::{
    Client, Error, Obstacle, Trouble, driver::Routes, grace::Grace, link, observers::Reach,
    protocol::KEPT, session::ReadStart,
};

/// A replica that has taken this long over a read is pinged, which shows whether it is still there.
const DOUBT_AFTER: Duration = Duration::from_millis(250);
/// A replica that answers pings but not the read is left after this long, or after the read's [`Grace`].
const ATTEMPT_MAX: Duration = Duration::from_secs(8);
/// The pause once every usable replica has been tried.
const ROUND_PAUSE: Duration = Duration::from_millis(50);

/// How recent the state behind a read must be. Whichever is chosen, it is final.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Freshness {
    /// It includes everything that this client has been told: its own acknowledged transfers and
    /// its earlier reads. The nearest replica answers alone. But the first such read is linearizable,
    /// so that it includes what earlier runs were told, and so is the first after an error that
    /// tells of the ledger, such as a conflict. After a recovery it includes what was kept.
    /// If the ledger has lost blocks in any other way, the read is [`Error::Forked`]. If it can no longer tell,
    /// [`Client::take_unchecked_token`] says so.
    #[default]
    Session,
    /// It includes everything acknowledged to anyone before the read began. It takes as long as a
    /// transfer.
    Linearizable,
    /// It is final at least this far. See [`Client::token`].
    AtLeast(Height),
    /// It includes the very block that this [checked token](Client::checked_token) names. If the ledger
    /// lacks that block, the read is [`Error::Forked`]. If the block is past retention, it is [`Error::TooOld`].
    Includes(ReadToken),
}

/// One pass of a read over the usable replicas.
#[derive(Default)]
pub(crate) struct Round {
    pub(crate) tried: Vec<ReplicaId>,
    /// Then waiting may help, and more connections would only add to the load.
    met_overload: bool,
    /// An observer has said that the call goes through the log.
    pub(crate) needs_voter: bool,
    /// The last replica to give an answer or a problem takes the archive into account.
    pub(crate) has_met_archive: bool,
    /// Those of this pass and of all before it.
    pub(crate) refusals: Refusals,
}

/// The replicas that have turned a read away.
#[derive(Clone, Copy, Default)]
pub(crate) struct Refusals {
    all: ReplicaSet,
    /// Those whose last reason was that they lack a block.
    lacking: ReplicaSet,
}

impl Refusals {
    fn note(&mut self, id: ReplicaId, code: ProblemCode) {
        self.all.set(id, true);
        self.lacking.set(id, code == ProblemCode::HistoryMissing);
    }

    /// Whether a majority of the voters lack a block, and none that has answered may hold it. Fewer may only be
    /// rebuilding.
    pub(crate) fn show_a_loss(self, voters: ReplicaSet) -> bool {
        let count = |some: ReplicaSet| some.iter().filter(|id| voters.contains(*id)).count();
        count(self.lacking) == count(self.all) && count(self.lacking) >= voters.quorum()
    }
}

pub(crate) fn operator(channel: Channel) -> OperatorClient<Channel> {
    OperatorClient::new(channel).max_decoding_message_size(kestrel_api::RESPONSE_BYTES_MAX)
}

fn token_of<R>(response: &Response<R>) -> Option<ReadToken> {
    response.metadata().get(TOKEN_HEADER)?.to_str().ok()?.parse().ok().map(ReadToken)
}

fn is_past_retention(error: &Error) -> bool {
    matches!(error, Error::Invalid(why) if **why == *TOKEN_PAST_RETENTION)
}

impl From<Invalid> for Error {
    fn from(invalid: Invalid) -> Self {
        Self::Malformed(invalid.0)
    }
}

impl Client {
    /// Finds the token that a read with this freshness carries.
    pub(crate) fn begin_read(&self, freshness: Freshness) -> ReadStart {
        let coverage = &self.0.shared.coverage;
        coverage.begin(match freshness {
            Freshness::Session => {
                let token = coverage.is_complete().then(|| self.checked_token().0);
                // A new timeline may have dropped the token meanwhile.
                token.filter(|_| coverage.is_complete())
            }
            Freshness::Linearizable => None,
            Freshness::AtLeast(height) => Some(height.0),
            Freshness::Includes(token) => Some(token.0),
        })
    }

    /// Makes a read, whose request `message` builds from a token. A recovery can leave the session's
    /// token above the ledger's height. The read is then made again, linearizably.
    pub(crate) async fn read<M: Clone + 'static, R, F>(
        &self,
        freshness: Freshness,
        message: impl Fn(Option<u64>) -> M,
        method: impl Fn(Channel, Request<M>) -> F,
    ) -> Result<(ReadStart, R), Error>
    where
        F: Future<Output = Result<Response<R>, Status>>,
    {
        self.read_with(freshness, message, method, Reach::Retained).await
    }

    /// Likewise, for a read that may reach back into the archive.
    pub(crate) async fn read_with<M: Clone + 'static, R, F>(
        &self,
        freshness: Freshness,
        message: impl Fn(Option<u64>) -> M,
        method: impl Fn(Channel, Request<M>) -> F,
        reach: Reach<'_, R>,
    ) -> Result<(ReadStart, R), Error>
    where
        F: Future<Output = Result<Response<R>, Status>>,
    {
        let session = &self.0.shared.token;
        let (timeline, read) = (session.timeline(), self.begin_read(freshness));
        // A linearizable read carries no token, so the session presents its own in a read before it.
        let checked = session.checked();
        if freshness == Freshness::Session {
            let own = (read.token.is_none() && checked.is_checked()).then_some(checked);
            let replaced = session.replaced();
            for &token in replaced.iter().chain(&own) {
                match self.call(message(Some(token.0)), &method).await {
                    Err(error @ Error::Forked(_)) if session.note_fork(timeline, token) => {
                        return Err(error);
                    }
                    Err(error @ Error::Unknown(_)) => return Err(error),
                    Err(error) if is_past_retention(&error) => session.note_unchecked(token),
                    _ => {}
                }
            }
            session.confirm(&replaced);
        }
        let response = self.call_with(message(read.token), &method, &reach).await;
        if response.as_ref().is_err_and(is_past_retention) {
            match read.token.filter(|_| freshness == Freshness::Session) {
                Some(token) => session.note_unchecked(ReadToken(token)),
                None => return Err(Error::TooOld),
            }
        }
        if let Freshness::Includes(token) = freshness
            && token.is_checked()
            && response.is_ok()
        {
            // A replica that lacks this header has checked only the height.
            Box::pin(self.header(Some(token.height()))).await?;
        }
        let is_void = match (&response, read.token.filter(|_| freshness == Freshness::Session)) {
            (Err(Error::Invalid(_)), Some(_)) => true,
            (Err(Error::Forked(_)), Some(token)) => !session.note_fork(timeline, ReadToken(token)),
            _ => false,
        };
        if !is_void {
            return Ok((read, response?));
        }
        let mut again = self.begin_read(Freshness::Linearizable);
        again.doubt = Some(session.doubt());
        Ok((again, self.call_with(message(None), &method, &reach).await?))
    }

    /// Notes that a read has found the state at `height`.
    pub(crate) fn finish_read(&self, read: ReadStart, height: u64) -> Height {
        if let Some(doubt) = read.doubt {
            self.0.shared.token.settle(doubt, height);
        }
        let height = self.observe(height);
        self.0.shared.coverage.finish(read);
        height
    }

    /// Notes that the application is about to see the state at `height`.
    pub(crate) fn observe(&self, height: u64) -> Height {
        self.0.shared.acknowledge(Height(height));
        Height(height)
    }

    /// Makes a call that changes nothing, on one replica after another until the deadline.
    pub(crate) async fn call<M: Clone + 'static, R, F>(
        &self,
        message: M,
        method: impl Fn(Channel, Request<M>) -> F,
    ) -> Result<R, Error>
    where
        F: Future<Output = Result<Response<R>, Status>>,
    {
        self.call_that_waits(Duration::ZERO, &self.0.grace.begin::<M>(), message, method).await
    }

    /// Likewise, for a call that a healthy replica holds for up to `wait`. That is added to the
    /// deadline.
    pub(crate) async fn call_that_waits<M: Clone + 'static, R, F>(
        &self,
        wait: Duration,
        grace: &Grace<'_>,
        message: M,
        method: impl Fn(Channel, Request<M>) -> F,
    ) -> Result<R, Error>
    where
        F: Future<Output = Result<Response<R>, Status>>,
    {
        self.call_in(&mut Round::default(), wait, grace, message, method).await
    }

    /// Likewise, and leaves in `round` what the voters said.
    pub(crate) async fn call_in<M: Clone + 'static, R, F>(
        &self,
        round: &mut Round,
        wait: Duration,
        grace: &Grace<'_>,
        message: M,
        method: impl Fn(Channel, Request<M>) -> F,
    ) -> Result<R, Error>
    where
        F: Future<Output = Result<Response<R>, Status>>,
    {
        let (begun, shared) = (Instant::now(), &self.0.shared);
        let mut obstacle = Obstacle::NoReplica;
        let attempts = async {
            loop {
                if round.tried.is_empty()
                    && let Some(response) =
                        self.ask_observers(&message, &method, &mut obstacle).await?
                {
                    return Ok(response);
                }
                let Some(route) = self.pick(round).await? else { continue };
                let attempt = self.attempt(route, (&message, &method), round, &mut obstacle, grace);
                if let Some(response) = attempt.await? {
                    return Ok(response);
                }
            }
        };
        let result = timeout_at(begun + wait + shared.options.deadline, attempts).await;
        result
            .unwrap_or_else(|_| Err(self.0.routes.borrow().view.unknown(begun.elapsed(), obstacle)))
    }

    /// Makes the call on one replica. `None` means that another may do better.
    pub(crate) async fn attempt<M: Clone + 'static, R, F>(
        &self,
        (id, channel): (ReplicaId, Channel),
        (message, method): (&M, &impl Fn(Channel, Request<M>) -> F),
        round: &mut Round,
        obstacle: &mut Obstacle,
        grace: &Grace<'_>,
    ) -> Result<Option<R>, Error>
    where
        F: Future<Output = Result<Response<R>, Status>>,
    {
        let shared = &self.0.shared;
        // What a replica said tells more than an attempt that the deadline cuts short.
        if !matches!(obstacle, Obstacle::TurnedAway(..)) {
            *obstacle = Obstacle::Unanswered(id);
        }
        let timeline = shared.token.timeline();
        let attempt = method(channel, self.0.bearer.sign(message.clone()));
        let begun = Instant::now();
        let status = match self.watch_over(id, attempt, grace).await {
            Some(Ok(response)) => {
                grace.on_answered(begun.elapsed());
                shared.token.raise_checked(timeline, token_of(&response).unwrap_or_default());
                round.has_met_archive = response.metadata().contains_key(ARCHIVE_HEADER);
                return Ok(Some(response.into_inner()));
            }
            Some(Err(status)) => status,
            None => return Ok(None),
        };
        *obstacle = Obstacle::TurnedAway(id, link::describe(&status));
        round.has_met_archive = status.metadata().contains_key(ARCHIVE_HEADER);
        let Some(problem) = Problem::from_status(&status) else { return Ok(None) };
        if let Some(error) = Error::lasting(&problem) {
            shared.coverage.miss();
            return Err(error);
        }
        round.refusals.note(id, problem.code);
        round.needs_voter |= problem.code == ProblemCode::NotVoter;
        if problem.code == ProblemCode::Overloaded {
            shared.overloads.fetch_add(1, Ordering::Relaxed);
            round.met_overload = true;
            sleep(problem.retry_after).await;
        }
        Ok(None)
    }

    /// The best usable replica that has not been tried in this round. When none is left, it asks
    /// for a connection to one more, and begins a new round.
    pub(crate) async fn pick(
        &self,
        round: &mut Round,
    ) -> Result<Option<(ReplicaId, Channel)>, Error> {
        let mut routes = self.0.routes.clone();
        self.hurry();
        // An observer may come to serve while no voter can be reached.
        let known = |it: &Routes| {
            !it.channels.is_empty() || it.view.denial().is_some() || self.0.observers.is_some()
        };
        let denial =
            routes.wait_for(known).await.expect("the driver outlives its client").view.denial();
        denial.map_or(Ok(()), Err)?;
        let untried = self.untried(round);
        if untried.is_none() {
            *round = Round { refusals: round.refusals, ..Round::default() };
            sleep(ROUND_PAUSE).await;
        }
        Ok(untried)
    }

    /// A read is about to wait for a first replica, so a client that dials only one must dial them all.
    pub(crate) fn hurry(&self) {
        if self.0.routes.borrow().channels.is_empty() {
            self.need_replicas(1);
        }
    }

    fn need_replicas(&self, count: usize) {
        self.0.shared.replicas_needed.fetch_max(count, Ordering::Relaxed);
        self.nudge();
    }

    /// The next replica of this round, if any is usable now.
    pub(crate) fn untried(&self, round: &mut Round) -> Option<(ReplicaId, Channel)> {
        let untried = self
            .0
            .routes
            .borrow()
            .channels
            .iter()
            .find(|(id, _)| !round.tried.contains(id))
            .cloned();
        let needed = round.tried.len() + 1;
        if needed > KEPT && (untried.is_some() || !round.met_overload) {
            self.need_replicas(needed);
        }
        untried.inspect(|(id, _)| round.tried.push(*id))
    }

    /// Waits for `attempt`, unless replica `id` is given up first.
    async fn watch_over<T>(
        &self,
        id: ReplicaId,
        attempt: impl Future<Output = T>,
        grace: &Grace<'_>,
    ) -> Option<T> {
        let (mut attempt, mut routes) = (pin!(attempt), self.0.routes.clone());
        let declines = |it: &Routes| it.view.troubles.0.contains(&(id, Trouble::NotServing));
        let mut waited = Duration::ZERO;
        while waited < ATTEMPT_MAX.max(grace.get()) {
            let has_grace = waited < grace.get();
            let gone = |it: &Routes| !it.view.usable.contains(&id) && (!has_grace || declines(it));
            tokio::select! {
                biased;
                result = &mut attempt => return Some(result),
                _ = routes.wait_for(gone) => break,
                () = sleep(DOUBT_AFTER) => waited += DOUBT_AFTER,
            }
            self.doubt(id);
        }
        if !waited.is_zero() && !declines(&routes.borrow()) {
            grace.on_lost();
        }
        None
    }

    /// Ends once the client prefers another to `replica`. Meanwhile it has that one pinged now and then.
    pub(crate) async fn until_left(&self, replica: Option<ReplicaId>, doubt_after: Duration) {
        let Some(id) = replica else { return std::future::pending().await };
        let mut routes = self.0.routes.clone();
        let has_left = |it: &Routes| it.view.usable.first().is_some_and(|best| *best != id);
        while timeout(doubt_after, routes.wait_for(has_left)).await.is_err() {
            self.doubt(id);
        }
    }

    fn doubt(&self, id: ReplicaId) {
        self.0.shared.doubt(id);
        self.nudge();
    }
}

#[cfg(test)]
mod tests {
    use ProblemCode::{HistoryMissing as Lacks, Overloaded as Busy};

    use super::*;

    #[test]
    fn a_block_is_lost_only_if_a_majority_lacks_it_and_no_voter_says_otherwise() {
        for (answers, is_lost) in [
            (&[][..], false),
            (&[(0, Lacks), (0, Lacks), (0, Lacks)], false),
            (&[(0, Lacks), (7, Lacks)], false),
            (&[(0, Lacks), (1, Lacks)], true),
            (&[(2, Busy), (0, Lacks), (1, Lacks)], false),
            (&[(0, Lacks), (1, Lacks), (2, Lacks), (2, Busy)], false),
            (&[(2, Busy), (0, Lacks), (1, Lacks), (2, Lacks)], true),
        ] {
            let mut refusals = Refusals::default();
            answers.iter().for_each(|(id, code)| refusals.note(ReplicaId(*id), *code));
            assert_eq!(refusals.show_a_loss(ReplicaSet::first(3)), is_lost, "{answers:?}");
        }
    }
}

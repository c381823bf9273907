//! Who is calling, and the one way to look at the state on their behalf.
//!
//! A key is checked in the same look at the final state that serves the read, so a read can never
//! reflect a height at which its key was already revoked. Nor is an older state shown for long to
//! a key whose revocation the replica has missed: see [`KEY_CHECK_AGE_MAX`].

use std::time::{Duration, Instant};

use axum::http::{HeaderMap, header::AUTHORIZATION};
use kestrel_api::{Invalid, Problem, ProblemCode};
use kestrel_ledger::FinalState;
use kestrel_net::{budget::MEMBER_CORES, listener::Revocation, suspension::UNNOTICED_MAX};
use kestrel_replica::{Freshness, Retry, Standing};
use kestrel_types::{Finality, Height, MemberId, MemberKey, ReadToken};
use tokio::time::sleep;

use super::{Service, continuity::forked, turned_away};

/// The oldest state that a key may be checked against, and so the longest that a revoked key can
/// still read at a replica that is cut off. It outlasts any failover many times.
const KEY_CHECK_AGE_MAX: Duration = Duration::from_secs(10);

/// Blocks wait while the execution worker looks at the state, so its time counts this many times in
/// a member's budget for reads. That leaves one member a twentieth of the worker.
const LOOK_WEIGHT: u32 = 10;
const _: () = assert!(MEMBER_CORES / LOOK_WEIGHT as f64 <= 0.05);

/// A read that waits for the heartbeats fails once no block has become final for this long, as one
/// that waits for a barrier does, and in any case after the second figure.
pub(super) const STANDSTILL_MAX: Duration = Duration::from_secs(2);
const HEARTBEATS_WAIT_MAX: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// How long an observer waits for a token's block before it doubts the token.
const OBSERVER_LAG_MAX: Duration = Duration::from_millis(200);

pub(super) const UNREACHED: Invalid = Invalid("no replica has reached that height");

/// The key that a call presents. It has not been checked.
pub(crate) fn bearer(headers: &HeaderMap) -> Result<MemberKey, Problem> {
    let problem = |detail: String| Problem::new(ProblemCode::Unauthenticated, detail);
    let (_, key) = (headers.get(AUTHORIZATION))
        .and_then(|value| value.to_str().ok()?.split_once(' '))
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
        .ok_or_else(|| problem("send the header `authorization: Bearer <member key>`".into()))?;
    if key.trim().starts_with("kestrel-signing_") {
        let detail = "that is a signing key, which no replica may see: replace it. Send the bearer key that \
                      `kestrel key bearer` prints";
        return Err(problem(detail.into()));
    }
    key.trim().parse().map_err(|invalid| problem(format!("{invalid}")))
}

pub(super) fn bad_key() -> Problem {
    Problem::new(ProblemCode::Unauthenticated, "the key is unknown or has been revoked")
}

/// A member whose key is in force.
#[derive(Clone, Copy)]
pub(super) struct Caller(pub(super) MemberId);

impl Caller {
    /// Whether it may read what belongs to `owner`.
    pub(super) fn may_read(self, owner: MemberId) -> bool {
        self.0 == owner || self.0 == MemberId::OPERATOR
    }

    /// The member that a call is about: the one that it names, or else the caller.
    pub(super) fn subject(self, named: Option<u64>) -> Result<MemberId, Problem> {
        let member = named.map_or(self.0, MemberId);
        let detail = "only the operator may read about another member";
        self.may_read(member).then_some(member).ok_or_else(|| forbidden(detail))
    }

    pub(super) fn must_be_operator(self) -> Result<(), Problem> {
        let detail = "only the operator may make this call";
        (self.0 == MemberId::OPERATOR).then_some(()).ok_or_else(|| forbidden(detail))
    }
}

/// Turns an archiver key away from a call that an archive does not need.
pub(super) fn refuse_archiver(key: &MemberKey) -> Result<(), Problem> {
    if key.identity.is_archiver() { Err(beyond_an_archiver()) } else { Ok(()) }
}

pub(super) fn beyond_an_archiver() -> Problem {
    forbidden(
        "an archiver key may only read what an archive holds, and send `set_floor` with its id as the client number",
    )
}

fn forbidden(detail: &str) -> Problem {
    Problem::new(ProblemCode::Forbidden, detail)
}

/// The final state, as far as a caller is let near it.
pub(super) struct View<'a> {
    pub(super) caller: Caller,
    pub(super) state: &'a FinalState<'a>,
    /// The proof of its header. `None` at genesis.
    pub(super) finality: Option<&'a Finality>,
}

impl View<'_> {
    pub(super) fn height(&self) -> Height {
        self.state.header().height
    }
}

impl Service {
    /// Whether a check against a state that was current at this moment still counts.
    pub(super) fn is_recent(&self, current_at: Instant) -> bool {
        current_at.elapsed() + UNNOTICED_MAX < KEY_CHECK_AGE_MAX
            && current_at >= self.gateway.replica().awake_since()
    }

    /// Checks `key` against the newest final state here, however old that is.
    pub(super) async fn authenticate_locally(&self, key: &MemberKey) -> Result<Caller, Problem> {
        self.screen_locally(key).await?;
        self.inspect(key, LOOK_WEIGHT, |view| Ok(view.caller)).await
    }

    /// Checks `key`. A replica that lags never calls a good key bad.
    ///
    /// It is free to the budget for reads. Transfers do not wait for that, so its debt would have no bound.
    /// So it looks at the state only if the operator has revoked a key or changed limits since the
    /// stream watcher's last tick. That look also waits until admission control has the new limits.
    pub(super) async fn authenticate(&self, key: &MemberKey) -> Result<(), Problem> {
        let revoked = self.screen(key).await?;
        // A tick marks the revoked before it clears a height, so `revoked` must come second.
        if self.stream_watcher.has_cleared(self.gateway.replica().access_changed_at())
            && !*revoked.borrow()
        {
            return self.gateway.lockout().admit(key.identity);
        }
        self.inspect(key, 0, |_| Ok(())).await
    }

    /// Turns strangers away before they can take up anything that members need. A key that is
    /// unknown here may be brand new, so it gets a second look once the replica is current.
    pub(crate) async fn screen(&self, key: &MemberKey) -> Result<Revocation, Problem> {
        match self.screen_locally(key).await {
            Err(problem) if problem.code == ProblemCode::Unauthenticated => {
                self.current_checks.check(key).await
            }
            decided => decided,
        }
    }

    /// Likewise, with no second look, and so with no wait for any other replica.
    pub(crate) async fn screen_locally(&self, key: &MemberKey) -> Result<Revocation, Problem> {
        self.gateway.lockout().admit(key.identity)?;
        match self.keys_in_use.find(key) {
            Some(revocation) => Ok(revocation),
            None => self.local_checks.check(key).await,
        }
    }

    /// Runs `look` on a final state that reaches `token`, or linearizably if there is none. It
    /// runs on the execution worker, so it must take microseconds.
    pub(super) async fn view<T: Send + 'static>(
        &self,
        key: &MemberKey,
        token: Option<u64>,
        look: impl FnOnce(View<'_>) -> Result<T, Problem> + Send + 'static,
    ) -> Result<T, Problem> {
        refuse_archiver(key)?;
        self.view_with_any_key(key, token, look).await
    }

    /// Likewise, for a height that the caller has named as such. A checked token is no height.
    pub(super) async fn view_from<T: Send + 'static>(
        &self,
        key: &MemberKey,
        height: Option<u64>,
        look: impl FnOnce(View<'_>) -> Result<T, Problem> + Send + 'static,
    ) -> Result<T, Problem> {
        refuse_archiver(key)?;
        self.view_for_archive(key, height, look).await
    }

    /// As [`Self::view_from`], for the few calls that an archiver key may make too.
    pub(super) async fn view_for_archive<T: Send + 'static>(
        &self,
        key: &MemberKey,
        height: Option<u64>,
        look: impl FnOnce(View<'_>) -> Result<T, Problem> + Send + 'static,
    ) -> Result<T, Problem> {
        if height.is_some_and(|height| ReadToken(height).is_checked()) {
            self.screen(key).await?;
            return Err(UNREACHED.into());
        }
        self.view_with_any_key(key, height, look).await
    }

    /// As [`Self::view`], and an archiver key may make the call too.
    pub(super) async fn view_with_any_key<T: Send + 'static>(
        &self,
        key: &MemberKey,
        token: Option<u64>,
        look: impl FnOnce(View<'_>) -> Result<T, Problem> + Send + 'static,
    ) -> Result<T, Problem> {
        let token = token.map(ReadToken);
        self.screen(key).await?;
        if let Some(token) = token {
            self.let_observer_reach(token.height()).await;
        }
        let may_answer_alone = self.gateway.current_at().is_some_and(|at| self.is_recent(at));
        match token {
            Some(token) if may_answer_alone && self.is_near(token.height()) => {
                self.reach(token.height()).await?
            }
            // A token that no replica gave would wait for ever. Catching up tells which it is,
            // and brings any revocation that the replica has missed.
            token => {
                let newest = self.catch_up(key.identity.member).await.map_err(turned_away)?;
                if let Some(token) = token.filter(|token| token.height() > newest) {
                    return Err(if token.is_checked() { forked(token) } else { UNREACHED.into() });
                }
            }
        }
        self.check_token(key.identity.member, token.unwrap_or_default()).await?;
        self.inspect(key, LOOK_WEIGHT, look).await
    }

    /// Waits until the final state and the history include all that was acknowledged before now, and
    /// says how far they reach.
    ///
    /// A barrier is the quickest way, but adds to the history. A member that cannot pay for one waits
    /// until the heartbeats show the same, which writes nothing. At an observer, both ways wait for a survey.
    async fn catch_up(&self, member: MemberId) -> Result<Height, Retry> {
        let gateway = &self.gateway;
        let asked = gateway.monotonic();
        if gateway.admission().admit_barrier(asked, member) {
            return gateway.read(Freshness::Linearizable).await;
        }
        let (mut height, mut moved_at) = (gateway.current_status().final_header.height, asked);
        let turn = self.budgets.of(member).polls.charge(0).await;
        let freshness = loop {
            let (status, now) = (gateway.current_status(), gateway.monotonic());
            match status.standing {
                Standing::Active => {}
                Standing::Draining => return Err(Retry::Draining),
                Standing::Recovering | Standing::CatchingUp => return Err(Retry::CatchingUp),
            }
            if status.final_header.height > height {
                (height, moved_at) = (status.final_header.height, now);
            }
            if status.current_at > Some(asked) && !gateway.admission().is_stale(asked) {
                break Freshness::AtLeast(height);
            }
            if now >= (moved_at + STANDSTILL_MAX).min(asked + HEARTBEATS_WAIT_MAX) {
                return Err(Retry::Stalled);
            }
            if gateway.admission().admit_free_barrier(now, asked) {
                break Freshness::Linearizable;
            }
            sleep(POLL_INTERVAL).await;
        };
        drop(turn);
        gateway.read(freshness).await
    }

    /// Checks `key` against a recent state, and returns when that state was current.
    pub(super) async fn confirm(&self, key: &MemberKey) -> Result<Instant, Problem> {
        let recent = self.gateway.current_at().filter(|at| self.is_recent(*at));
        let current_at = recent.unwrap_or_else(Instant::now);
        self.view(key, recent.map(|_| 0), move |_| Ok(current_at)).await
    }

    /// A client often has a token before an observer has its block, which still comes sooner than a survey.
    async fn let_observer_reach(&self, height: Height) {
        let is_observer = self.gateway.must_vote().is_err();
        let mut waited = Duration::ZERO;
        while is_observer && waited < OBSERVER_LAG_MAX && !self.is_near(height) {
            sleep(POLL_INTERVAL).await;
            waited += POLL_INTERVAL;
        }
    }

    /// Whether this replica holds a block at `height`, final or not.
    fn is_near(&self, height: Height) -> bool {
        self.stream_watcher.archived() >= height || self.gateway.status().borrow().ordered >= height
    }

    /// Waits until the final state and the history reach `height`.
    ///
    /// The archive reports a height only after the execution worker was told to make it final, so
    /// any look at the state that is queued afterwards finds it there too.
    pub(super) async fn reach(&self, height: Height) -> Result<(), Problem> {
        if self.stream_watcher.is_serving() && self.stream_watcher.archived() >= height {
            return Ok(());
        }
        self.gateway.read(Freshness::AtLeast(height)).await.map(drop).map_err(turned_away)
    }

    /// The key must have been screened, or a stranger could take the turns of any member.
    async fn inspect<T: Send + 'static>(
        &self,
        key: &MemberKey,
        weight: u32,
        look: impl FnOnce(View<'_>) -> Result<T, Problem> + Send + 'static,
    ) -> Result<T, Problem> {
        // The replica may have been closed, and recovered, while the call waited.
        self.gateway.lockout().admit(key.identity)?;
        let (presented, budget) = (key.clone(), self.budgets.of(key.identity.member));
        let turn = budget.looks.charge(0).await;
        let seen = self.gateway.inspect(move |state, finality| {
            let _turn = turn;
            budget.reading.spend_weighted(weight, || {
                let caller = Caller(state.authenticate(&presented)?.member);
                Some(look(View { caller, state, finality }))
            })
        });
        seen.await.map_err(turned_away)?.unwrap_or_else(|| Err(bad_key()))
    }
}

//! When to hold an election, and for whom to vote.
//!
//! As in Viewstamped Replication, nobody asks for anything, so an election takes two one-way hops:
//!
//! 1. A follower that has given up on its leader says so in its heartbeats, with the end of its log.
//!    That is its *pre-vote*. It promises nothing, and is taken back if the leader speaks again. So a
//!    minority that is cut off or too impatient disturbs nobody.
//! 2. Whoever sees a majority's pre-votes votes in the next term, for the first of the leader's
//!    designated successors that can win. Every replica that hears of the vote does likewise.
//!
//! If that fails, or there was no leader, a replica that sees a majority's pre-votes stands itself,
//! the later the lower it ranks. That takes one hop more. If their logs are too good for its own, and none
//! of them is elected, it stands for a [copy](super::better_log) of one.
//!
//! One rule here bears on safety: the first vote in a term takes a majority's pre-votes from the term
//! before, each given with that term on disk. So no vote is more than one term ahead of every majority,
//! which is as far as a recovery round voids the votes that a lost disk has forgotten.

use std::time::Duration;

use kestrel_types::{BlockId, ReplicaId, Term};

use crate::{
    context::Context,
    health::Health,
    log::Log,
    message::{ElectionVote, PreVote, Standing},
    placement::Map,
};

/// The wait for an election's outcome doubles with each that fails, this many times at most.
const DOUBLINGS_MAX: u32 = 3;
/// The replicas with better logs get this long to be elected, before one of those logs is copied.
const COPY_AFTER: Duration = Duration::from_secs(1);
/// A replica that has lately given up the lead for its own fault waits this much longer before it stands.
/// That leaves another the time to catch up, or to copy its log.
const ASIDE_WAIT: Duration = Duration::from_secs(2);

pub(super) struct Election {
    awaited: Awaited,
    /// How many elections it has waited for since it last heard a leader.
    attempts: u32,
    /// Added to its wait before it stands.
    backoff: Duration,
    /// Since when a majority's pre-votes would have elected this replica.
    electable_since: Option<Duration>,
    /// Since when they would have elected it only with a better log.
    outranked_since: Option<Duration>,
}

/// What a replica waits for before it gives its pre-vote.
enum Awaited {
    /// The leader of `term`, whose next message is `due` then.
    Leader {
        id: ReplicaId,
        term: Term,
        due: Duration,
    },
    /// The outcome of the election in `term`, in which it gave this `election_vote`.
    Outcome {
        term: Term,
        election_vote: Option<ElectionVote>,
        since: Duration,
        timeout: Duration,
    },
    Nothing,
}

pub(super) enum Step {
    /// Join the replicas that have no leader in this later term.
    Enter(Term),
    /// In the next term.
    Vote(ElectionVote),
    /// With the log of any of these replicas, this one could be elected.
    Copy(Vec<(ReplicaId, BlockId)>),
}

impl Election {
    /// A replica that has just begun to vote first listens for a leader.
    pub(super) fn new(term: Term, cx: &Context<'_>) -> Self {
        let (awaited, backoff) = (Awaited::Nothing, Duration::ZERO);
        let (electable_since, outranked_since) = (None, None);
        let mut election = Self { awaited, attempts: 0, backoff, electable_since, outranked_since };
        election.await_outcome(term, None, cx);
        election
    }

    /// The leader of `term` has spoken. Only a heartbeat says when the next is due.
    pub(super) fn on_leader(
        &mut self,
        (term, id): (Term, ReplicaId),
        is_heartbeat: bool,
        cx: &Context<'_>,
    ) {
        let due = match self.awaited {
            Awaited::Leader { term: known, due, .. } if known == term && !is_heartbeat => {
                due.max(cx.now)
            }
            _ => cx.now + cx.tuning.heartbeat_interval,
        };
        self.reset(Awaited::Leader { id, term, due });
    }

    /// This replica has voted. Two whose maps differ may both rank first, and would split the vote for
    /// ever, so each election that fails lengthens a random wait too.
    pub(super) fn await_outcome(
        &mut self,
        term: Term,
        election_vote: Option<ElectionVote>,
        cx: &Context<'_>,
    ) {
        let usual = match cx.peers.voters().len() {
            1 => cx.tuning.heartbeat_interval,
            _ => cx.tuning.election_timeout + cx.peers.longest_round_trip(cx.now),
        };
        let seed = [cx.peers.me().incarnation.0, cx.now.as_micros() as u64];
        let draw = blake3::hash(seed.map(u64::to_le_bytes).as_flattened()).as_bytes()[0];
        let timeout = usual * (1 << self.attempts.min(DOUBLINGS_MAX));
        self.backoff = (timeout - usual) * u32::from(draw) / 256;
        self.attempts += u32::from(election_vote.is_some());
        self.awaited = Awaited::Outcome { term, election_vote, since: cx.now, timeout };
    }

    /// This replica leads, and so will have nobody to wait for once it stops.
    pub(super) fn on_won(&mut self) {
        self.reset(Awaited::Nothing);
    }

    fn reset(&mut self, awaited: Awaited) {
        (self.awaited, self.attempts, self.backoff) = (awaited, 0, Duration::ZERO);
    }

    /// Whether it has voted in `term` for a log that is at least as good. It votes again only for the
    /// same candidate's better log, or two election votes would echo each other for ever.
    pub(super) fn has_given(&self, term: Term, election_vote: ElectionVote) -> bool {
        matches!(self.awaited, Awaited::Outcome { term: at, election_vote: Some(given), .. }
            if at == term && given.end >= election_vote.end)
    }

    /// From when this replica gives its pre-vote.
    pub(super) fn gives_up_at(&self, log: &Log, health: &Health, cx: &Context<'_>) -> Duration {
        match self.awaited {
            // Even a leader that has stepped down is waited for, since its last blocks may be on their way. Pre-votes
            // that those outdate would each make the others' logs seem worse, and all would stand at once.
            Awaited::Leader { id, term, due } if term == log.term() => {
                cx.peers.suspected_from(id, due + health.slack())
            }
            Awaited::Outcome { term, election_vote, since, timeout }
                if term == log.term() && election_vote.is_none_or(|it| may_win(it, log, cx)) =>
            {
                (since + timeout + cx.peers.stretch()).max(health.awaits_round_until(cx))
            }
            _ => Duration::ZERO,
        }
    }

    /// None is given while the last vote is on its way to the disk. Terms therefore follow each other
    /// no faster than a majority can write, however slow that is.
    pub(super) fn pre_vote(&self, log: &Log, health: &Health, cx: &Context<'_>) -> Option<PreVote> {
        (self.gives_up_at(log, health, cx) <= cx.now && log.writer.is_hard_state_synced())
            .then(|| PreVote { term: log.term(), end: log.chain().end() })
    }

    /// What the pre-votes call for now. `copy` is the end of a better log that this replica has fetched.
    pub(super) fn advance(
        &mut self,
        copy: Option<BlockId>,
        log: &Log,
        health: &Health,
        cx: &Context<'_>,
    ) -> Option<Step> {
        if let Awaited::Outcome { since, .. } = &mut self.awaited
            && !log.writer.is_hard_state_synced()
        {
            *since = cx.now;
        }
        let was_electable_since = self.electable_since.take();
        let was_outranked_since = self.outranked_since.take();
        let (me, own) = (cx.id(), self.pre_vote(log, health, cx)?);
        let theirs = cx.peers.live(cx.now).filter_map(|(id, it)| Some((id, it.pre_vote?)));
        // Those of earlier terms may be from replicas that have voted since.
        let mut pre_votes = Vec::from_iter(theirs.filter(|(_, it)| it.term >= own.term));
        if let Some(term) =
            pre_votes.iter().map(|(_, it)| it.term).max().filter(|it| *it > own.term)
        {
            return Some(Step::Enter(term));
        }
        pre_votes.push((me, own));
        if pre_votes.len() < cx.quorum() {
            return None;
        }

        let election_vote_for = |candidate| {
            let (_, pre_vote) = pre_votes.iter().find(|(id, _)| *id == candidate)?;
            Some(ElectionVote { candidate, end: pre_vote.end })
        };
        let is_electable = |election_vote: &ElectionVote| {
            let supporters = pre_votes.iter().filter(|(_, it)| it.end <= election_vote.end);
            own.end <= election_vote.end && supporters.count() >= cx.quorum()
        };
        let designated = self.designated(cx);
        let others = health.successors(&Map::new(cx.peers, cx.now), cx);
        let others = others.into_iter().filter(|id| !designated.contains(id));
        let is_hopeful = |id: &ReplicaId| {
            election_vote_for(*id).map_or(!is_gone(*id, cx), |it| may_win(it, log, cx))
        };
        let candidates =
            Vec::from_iter(designated.iter().copied().chain(others).filter(is_hopeful));
        let first = candidates.first().filter(|id| designated.contains(id));
        if let Some(election_vote) =
            first.and_then(|id| election_vote_for(*id)).filter(is_electable)
        {
            return Some(Step::Vote(election_vote));
        }

        let ends = [own.end].into_iter().chain(copy.filter(|end| end.term <= own.term));
        let Some(election_vote) =
            ends.map(|end| ElectionVote { candidate: me, end }).find(is_electable)
        else {
            let since = *self.outranked_since.insert(was_outranked_since.unwrap_or(cx.now));
            let election_votes = pre_votes.iter().filter_map(|(id, _)| election_vote_for(*id));
            let owners = election_votes.filter(is_electable).map(|it| (it.candidate, it.end));
            return (since + COPY_AFTER <= cx.now).then(|| Step::Copy(owners.collect()));
        };
        let since = *self.electable_since.insert(was_electable_since.unwrap_or(cx.now));
        let rank = candidates.iter().position(|id| *id == me).unwrap_or(candidates.len());
        let wait = cx.tuning.heartbeat_interval + cx.peers.longest_round_trip(cx.now);
        let aside = ASIDE_WAIT * u32::from(health.exits.stands_aside(me, cx.now));
        (since + wait * rank as u32 + self.backoff + aside <= cx.now)
            .then_some(Step::Vote(election_vote))
    }

    /// The successors that the lost leader named. All its followers have the same list, and it serves
    /// for one election only, since a vote that nobody asked for may go to a replica that cannot use it.
    fn designated<'a>(&self, cx: &Context<'a>) -> &'a [ReplicaId] {
        let Awaited::Leader { id, .. } = self.awaited else { return &[] };
        let leads = cx.peers.last_heartbeat(id).and_then(|it| it.leads.as_ref());
        leads.map_or(&[], |it| &it.successors)
    }
}

/// Whether nothing is known yet that would keep the election vote's candidate from a majority.
fn may_win(ElectionVote { candidate, end }: ElectionVote, log: &Log, cx: &Context<'_>) -> bool {
    let may_vote = |id: &ReplicaId| {
        let pre_vote = cx.peers.last_heartbeat(*id).and_then(|it| it.pre_vote);
        !is_gone(*id, cx) && pre_vote.is_none_or(|it| it.end <= end)
    };
    let votes = cx.peers.others().filter(may_vote).count() + usize::from(log.chain().end() <= end);
    !is_gone(candidate, cx) && votes >= cx.quorum()
}

/// Whether a replica seems to take no part in elections.
fn is_gone(id: ReplicaId, cx: &Context<'_>) -> bool {
    let standing = cx.peers.live(cx.now).find(|(it, _)| *it == id).map(|(_, it)| it.standing);
    let votes = matches!(standing, Some(Standing::Active | Standing::Draining));
    id != cx.id() && (!votes || cx.peers.is_suspected(id, cx.now))
}

//! Lets votes that no gateway is waiting for share a write, and so a wake-up at both ends.
//!
//! A gateway waits only for the vote that completes its majority. The map of delays shows how much earlier
//! or later each other vote arrives, and so how long it may be held: its *slack*. Raft's acknowledgements
//! go with the votes, since it is the votes that make a block final.
//!
//! To the protocol this is only a slower network, so it has no bearing on safety.

use std::{collections::BTreeMap, time::Duration};

use kestrel_types::ReplicaId;

use crate::{
    config::Pipeline,
    context::Context,
    interface::Command,
    message::{Envelope, Message, RaftKind, RaftMessage},
    placement::Map,
};

/// It is also the most that a stall grows by when two voters that a gateway needs fail at once.
const SLACK_MAX: Duration = Duration::from_millis(14);
/// A vote that is held still arrives this long before it is needed, to allow for jitter.
const MARGIN: Duration = Duration::from_millis(3);
/// The messages that may be held for one peer. Each is under 300 bytes.
const HELD_MAX: usize = 32;

#[derive(Default)]
pub(crate) struct Coalescer {
    links: BTreeMap<ReplicaId, Link>,
    voted_at: Duration,
    /// The times between the last three rounds of votes.
    gaps: [Duration; 2],
}

#[derive(Default)]
struct Link {
    slack: Duration,
    held: Vec<Envelope>,
    /// When the first of those runs out of slack.
    until: Duration,
}

impl Coalescer {
    /// Runs at every heartbeat. This replica takes `latency` from a block's arrival to its vote.
    pub(crate) fn review(
        &mut self,
        map: &Map,
        leader: Option<ReplicaId>,
        latency: Duration,
        cx: &Context<'_>,
    ) {
        let slow = cx.peers.live(cx.now).filter(|(_, heartbeat)| heartbeat.is_slow);
        let map = slow.map(|(id, _)| id).fold(map.clone(), Map::without);
        // The other pipelines wait for Raft's acknowledgements.
        let leader = leader.filter(|_| cx.tuning.pipeline == Pipeline::Speculative);
        for gateway in cx.peers.others() {
            let slack = leader.and_then(|leader| {
                slack(&map.votes(gateway, leader), cx.id(), cx.quorum())?.checked_sub(latency)
            });
            let link = self.links.entry(gateway).or_default();
            link.slack = slack.unwrap_or_default();
            link.until = link.until.min(cx.now + link.slack);
        }
    }

    /// Takes from `commands` the messages that can wait, and adds those that can wait no longer.
    pub(crate) fn pass(&mut self, commands: Vec<Command>, now: Duration) -> Vec<Command> {
        let is_vote =
            |it: &Command| matches!(it, Command::Send(Envelope { message: Message::Vote(_), .. }));
        if commands.iter().any(is_vote) {
            (self.gaps, self.voted_at) = ([self.gaps[1], now - self.voted_at], now);
        }
        let (mut passed, mut written) = (Vec::with_capacity(commands.len()), Vec::new());
        for command in commands {
            match command {
                Command::Send(envelope) if shares_link_with_votes(&envelope.message) => {
                    let to = envelope.route.to.replica;
                    let link = self.links.entry(to).or_default();
                    let is_urgent = !can_wait(&envelope.message) || link.slack.is_zero();
                    link.hold(envelope, now);
                    if is_urgent || written.contains(&to) || link.held.len() >= HELD_MAX {
                        passed.extend(link.held.drain(..).map(Command::Send));
                        written.extend(Some(to).filter(|to| !written.contains(to)));
                    }
                }
                other => passed.push(other),
            }
        }
        // Nothing is held unless the next vote is expected in time to join it.
        let next_vote_at = now.max(self.voted_at + self.gaps[0].max(self.gaps[1]));
        for link in self.links.values_mut().filter(|link| link.until <= next_vote_at) {
            passed.extend(link.held.drain(..).map(Command::Send));
        }
        passed
    }

    /// When something that is held must go.
    pub(crate) fn due(&self) -> Option<Duration> {
        self.links.values().filter(|link| !link.held.is_empty()).map(|link| link.until).min()
    }
}

impl Link {
    fn hold(&mut self, envelope: Envelope, now: Duration) {
        if self.held.is_empty() {
            self.until = now + self.slack;
        }
        self.held.push(envelope);
    }
}

/// How long `voter` may hold its votes for a gateway at which they arrive like this, in order.
fn slack(votes: &[(Duration, ReplicaId)], voter: ReplicaId, quorum: usize) -> Option<Duration> {
    let rank = votes.iter().position(|(_, id)| *id == voter)?;
    let (own, needed) = (votes[rank].0, votes.get(quorum - 1)?.0);
    // The first spare vote is never held, so that the failure of one voter costs no more than it must.
    let slack = if rank > quorum { SLACK_MAX } else { needed.checked_sub(own + MARGIN)? };
    Some(slack.min(SLACK_MAX))
}

fn shares_link_with_votes(message: &Message) -> bool {
    !message.is_signal() && !message.is_bulk()
}

fn can_wait(message: &Message) -> bool {
    matches!(
        message,
        Message::Vote(_) | Message::Raft(RaftMessage { kind: RaftKind::Appended { .. }, .. })
    )
}

#[cfg(test)]
mod tests {
    use kestrel_types::{Claim, Header, Height, Incarnation, Signature, Vote};

    use super::*;
    use crate::message::{Endpoint, Route};

    const MS: Duration = Duration::from_millis(1);

    fn send(message: Message) -> Command {
        let [from, to] =
            [0, 1].map(|id| Endpoint { replica: ReplicaId(id), incarnation: Incarnation(1) });
        Command::Send(
            Route { from, to, timeline: Default::default(), epoch: Default::default() }
                .carry(message),
        )
    }

    fn vote() -> Command {
        let (claim, signature) = (Claim::of(&Header::default()), Signature::from_bytes(&[0; 64]));
        send(Message::Vote(Vote { claim, signature }))
    }

    /// How many messages leave with each of the votes that come at these times.
    fn writes(times_ms: &[u32]) -> (Coalescer, Vec<usize>) {
        let mut coalescer = Coalescer::default();
        coalescer.links.entry(ReplicaId(1)).or_default().slack = 10 * MS;
        let sent = times_ms.iter().map(|at| coalescer.pass(vec![vote()], *at * MS).len()).collect();
        (coalescer, sent)
    }

    #[test]
    fn only_dense_votes_are_held_and_none_beyond_its_slack() {
        assert_eq!(writes(&[100, 120, 121, 140, 160]).1, [1; 5]);
        let (mut coalescer, sent) = writes(&[100, 104, 108, 112, 116, 120]);
        assert_eq!(sent, [1, 1, 0, 0, 3, 0]);
        assert_eq!(coalescer.due(), Some(130 * MS));
        assert!(coalescer.pass(Vec::new(), 129 * MS).is_empty());
        assert_eq!(coalescer.pass(Vec::new(), 130 * MS).len(), 1);
        assert_eq!(coalescer.due(), None);
    }

    #[test]
    fn any_other_write_to_the_peer_takes_the_votes_along_and_few_are_ever_held() {
        let (mut coalescer, _) = writes(&[100, 104, 108]);
        let round = vec![send(Message::Pull(Height(0), None)), vote()];
        assert_eq!(coalescer.pass(round, 109 * MS).len(), 3);
        let burst = Vec::from_iter((0..1000).map(|_| vote()));
        assert!(coalescer.pass(burst, 110 * MS).len() > 1000 - HELD_MAX);
    }

    #[test]
    fn neither_the_deciding_vote_nor_the_first_spare_has_slack() {
        let times = [37, 37, 72, 78, 92, 93, 126].map(|ms| ms * MS);
        let votes = Vec::from_iter(times.into_iter().zip((0..).map(ReplicaId)));
        let slack_ms = |(_, id): &(_, _)| slack(&votes, *id, 4).unwrap_or_default().as_millis();
        assert_eq!(Vec::from_iter(votes.iter().map(slack_ms)), [14, 14, 3, 0, 0, 14, 14]);
        assert_eq!(slack(&votes[..3], ReplicaId(0), 4), None);
    }
}

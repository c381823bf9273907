//! Votes and certificates that nobody signed.
//!
//! The protocol does not tolerate replicas that lie. But a certificate is what members rely on, so a
//! replica must never make or believe one without checking each signature.

use kestrel_replica::{Endpoint, Envelope, Message, Route};
use kestrel_types::{Certificate, Vote};

use crate::{
    Mark,
    rng::us,
    world::{Happening, World},
};

impl World {
    /// Now and then makes one replica's vote pass for a majority's, ahead of the true votes.
    pub(super) fn forge(&mut self, Envelope { route, message, .. }: &Envelope) {
        self.nemesis.senders.insert(route.from.replica, route.from.incarnation);
        let forgeries = match message {
            _ if self.nemesis.retired => return,
            Message::Vote(vote) if self.rng.chance(0.02) => self.impersonate(*route, *vote),
            Message::Heartbeat(heartbeat) if heartbeat.vote.is_some() && self.rng.chance(0.02) => {
                let mut heartbeat = heartbeat.clone();
                heartbeat.certificate = heartbeat.vote.map(|vote| self.pad(route.from, vote));
                vec![route.carry(Message::Heartbeat(heartbeat))]
            }
            _ => return,
        };
        self.marks.hit(Mark::Forgery);
        for forgery in forgeries {
            self.event_queue.after(us(1), Happening::Deliver(Box::new(forgery)));
        }
    }

    /// The same vote from every replica, of which all but one have not signed it.
    fn impersonate(&self, Route { to, epoch, .. }: Route, vote: Vote) -> Vec<Envelope> {
        let senders = self.nemesis.senders.iter();
        let senders = senders.map(|(&replica, &incarnation)| Endpoint { replica, incarnation });
        senders
            .map(|from| {
                Route { from, to, timeline: Default::default(), epoch }.carry(Message::Vote(vote))
            })
            .collect()
    }

    /// A certificate with one true signature: alone, repeated, or under every replica's name.
    fn pad(&mut self, voter: Endpoint, Vote { claim, signature }: Vote) -> Certificate {
        let signers = match self.rng.index(3) {
            0 => vec![voter.replica],
            1 => vec![voter.replica; self.voters().quorum()],
            _ => self.band_around(voter.replica, self.voters().quorum()),
        };
        Certificate { claim, signatures: signers.into_iter().map(|id| (id, signature)).collect() }
    }
}

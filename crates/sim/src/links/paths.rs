//! QUIC connections, one for each pair of replicas. Their datagrams are lost, repeated, reordered
//! and seconds late, as the network's weather has it.

use bytes::Bytes;
use kestrel_transport::{Class, DATAGRAM_BYTES_MAX, Estimate};
use kestrel_types::ReplicaId;

use super::{Host, LinkStep, Links, SILENCE_MAX, Surroundings, streams::StreamId};
use crate::{
    Mark,
    event_queue::Moment,
    violation::{Checked, ensure},
    world::Happening,
};

/// One replica's end of a connection.
#[derive(Clone, Copy)]
pub(super) struct PathEnd {
    connection: u64,
    /// It lasts only as long as this ordered stream from the lower id to the higher.
    invitation: StreamId,
    heard_at: Moment,
    estimate: Estimate,
}

#[derive(Clone)]
pub(crate) struct Datagram {
    from: ReplicaId,
    to: ReplicaId,
    /// No other can decrypt it.
    connection: u64,
    bytes: Bytes,
}

impl Host {
    fn invitation(&self, id: ReplicaId, peer: ReplicaId) -> Option<StreamId> {
        let streams = if id < peer { &self.outbound } else { &self.inbound };
        streams[peer.index()][Class::Ordered as usize]
    }

    fn close_path(&mut self, peer: ReplicaId) {
        self.paths[peer.index()] = None;
        self.transport.set_path(peer, None);
    }
}

impl Links {
    /// Closes, measures or dials the end that `id` has of its path to `peer`.
    pub(super) fn review_path(
        &mut self,
        id: ReplicaId,
        peer: ReplicaId,
        around: &mut Surroundings<'_>,
    ) {
        if let Some(until) = self.draw_fault(around) {
            let blocked_until = &mut self.udp_blocked_until[id.index()][peer.index()];
            *blocked_until = until.max(*blocked_until);
        }
        let estimate = self.rng.chance(0.1).then(|| self.draw_estimate(id, peer, around));
        let Some(host) = self.awake(id, around.now) else { return };
        let invitation = host.invitation(id, peer);
        match &mut host.paths[peer.index()] {
            None if id < peer => self.dial_path(id, peer, around),
            None => {}
            Some(end) if Some(end.invitation) == invitation => {
                end.estimate = estimate.unwrap_or(end.estimate);
                if end.heard_at + SILENCE_MAX <= around.now {
                    around.marks.hit(Mark::PathTimedOut);
                    host.close_path(peer);
                }
            }
            Some(_) => host.close_path(peer),
        }
    }

    /// The higher id's transport learns of the path with the first datagram on it.
    fn dial_path(&mut self, low: ReplicaId, high: ReplicaId, around: &mut Surroundings<'_>) {
        let ends = [(low, high), (high, low)];
        let [Some(invitation), shown] = ends.map(|(id, peer)| {
            let host = self.hosts[id.index()].as_ref()?;
            let is_blocked = around.now < self.udp_blocked_until[id.index()][peer.index()];
            host.invitation(id, peer).filter(|_| !is_blocked && host.paths[peer.index()].is_none())
        }) else {
            return;
        };
        if shown != Some(invitation) || !self.can_talk(low, high, around) {
            return;
        }
        self.opened += 1;
        for (id, peer) in ends {
            let (connection, estimate) = (self.opened, self.draw_estimate(id, peer, around));
            let host = self.awake(id, around.now).expect("it can talk");
            host.paths[peer.index()] =
                Some(PathEnd { connection, invitation, heard_at: around.now, estimate });
            host.transport.set_path(peer, (id == low).then_some(estimate));
        }
    }

    /// It may be far off, and its window may be the least that there is.
    fn draw_estimate(
        &mut self,
        id: ReplicaId,
        peer: ReplicaId,
        around: &Surroundings<'_>,
    ) -> Estimate {
        Estimate {
            round_trip: around.network.round_trip(id, peer) * self.rng.pick(&[1, 2, 2, 2, 6]) / 2,
            window_bytes: self.rng.pick(&[16 << 10, 128 << 10, 2 << 20]),
        }
    }

    pub(super) fn transmit(
        &mut self,
        from: ReplicaId,
        to: ReplicaId,
        bytes: Bytes,
        around: &mut Surroundings<'_>,
    ) {
        assert!(bytes.len() <= DATAGRAM_BYTES_MAX, "no path carries {} bytes", bytes.len());
        let host = self.hosts[from.index()].as_ref().expect("it has just been polled");
        let PathEnd { connection, .. } = host.paths[to.index()].expect("output is for a path");
        if around.now < self.udp_blocked_until[from.index()][to.index()] {
            return;
        }
        let datagram = Datagram { from, to, connection, bytes };
        let arrivals = around.network.arrivals((from, to), around.now, &mut self.rng);
        for arrival in arrivals.into_iter().flatten() {
            around
                .event_queue
                .at(arrival, Happening::Links(LinkStep::Datagram(datagram.clone().into())));
        }
    }

    pub(super) fn receive(
        &mut self,
        datagram: Box<Datagram>,
        around: &mut Surroundings<'_>,
    ) -> Checked {
        let (&Datagram { from, to, connection, .. }, now) = (&*datagram, around.now);
        let Some(host) = &mut self.hosts[to.index()] else { return Ok(()) };
        let end = host.paths[from.index()].as_mut().filter(|end| end.connection == connection);
        let Some(end) = end.filter(|_| !around.network.is_cut(from, to, now)) else {
            return Ok(());
        };
        if now < host.paused_until {
            // It waits in the socket.
            around
                .event_queue
                .at(host.paused_until, Happening::Links(LinkStep::Datagram(datagram)));
            return Ok(());
        }
        end.heard_at = now;
        host.transport.set_path(from, Some(end.estimate));
        let (time, has_room, mut deliveries) = (now - host.started, host.full_until <= now, vec![]);
        host.transport.on_datagram(time, from, &datagram.bytes, |_| has_room, &mut deliveries);
        ensure!(has_room || deliveries.is_empty(), NeverLost, "{to} got messages with no room");
        if !has_room && host.transport.is_redundant(time) {
            around.marks.hit(Mark::DatagramWithoutRoom);
        }
        for delivery in deliveries.iter().filter(|it| it.class == Class::Ordered) {
            let is_relayed = delivery.from != from;
            around.marks.hit(if is_relayed { Mark::RelayWasFirst } else { Mark::DatagramWasFirst });
            if delivery.message.len() > DATAGRAM_BYTES_MAX {
                around.marks.hit(Mark::Reassembled);
            }
        }
        self.deliver(to, deliveries, around)?;
        self.poll(to, around);
        Ok(())
    }
}

//! TCP connections. Each carries one class of messages one way, whole and in order, and waits out a
//! short cut. Its two ends open and close each in their own time.

use std::collections::VecDeque;

use bytes::Bytes;
use kestrel_replica::{Envelope, Event};
use kestrel_transport::{Class, Delivery, LinkKey};
use kestrel_types::ReplicaId;

use super::{LinkStep, Links, SILENCE_MAX, Surroundings, audit::Audit};
use crate::{
    Mark,
    event_queue::Moment,
    violation::{Checked, ensure},
    world::Happening,
};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct StreamId(u64);

pub(super) struct Stream {
    from: ReplicaId,
    to: ReplicaId,
    class: Class,
    key: LinkKey,
    is_written: bool,
    is_read: bool,
    /// Whether an end that dies resets the connection, as a process does and a machine does not.
    resets: bool,
    /// When the two ends were last in touch.
    heard_at: Moment,
    /// What is on its way, with its earliest arrival.
    frames: VecDeque<(Moment, Frame)>,
    pub(super) audit: Audit,
}

enum Frame {
    /// The end of the handshake. Datagrams may overtake it.
    Greeting,
    Message(u64, Bytes),
}

impl Stream {
    /// The process of `replica` has died.
    pub(super) fn abandon(&mut self, replica: ReplicaId) {
        self.is_written &= self.from != replica;
        self.is_read &= self.to != replica;
    }
}

impl Links {
    /// Perhaps opens the streams that `from` lacks to `to`.
    pub(super) fn dial(&mut self, from: ReplicaId, to: ReplicaId, around: &mut Surroundings<'_>) {
        for class in [Class::Ordered, Class::Signal] {
            let host = self.hosts[from.index()].as_ref();
            let is_lacking =
                host.is_some_and(|it| it.outbound[to.index()][class as usize].is_none());
            if !is_lacking || !self.can_talk(from, to, around) || self.rng.chance(0.4) {
                continue;
            }
            self.opened += 1;
            let (id, key) = (StreamId(self.opened), LinkKey::new(self.rng.bytes()));
            let stream = Stream {
                from,
                to,
                class,
                key,
                is_written: true,
                is_read: true,
                resets: self.rng.chance(0.5),
                heard_at: around.now,
                frames: VecDeque::new(),
                audit: Audit::default(),
            };
            self.streams.insert(id, stream);
            self.put(id, Frame::Greeting, around);
            let host = self.awake(from, around.now).expect("it can talk");
            host.outbound[to.index()][class as usize] = Some(id);
            host.transport.set_outbound(to, class, Some(key));
            if class == Class::Ordered {
                around.events.push((from, Event::Reconnected(to)));
            }
        }
    }

    pub(super) fn write(
        &mut self,
        (from, to, class): (ReplicaId, ReplicaId, Class),
        (number, message): (u64, Bytes),
        around: &mut Surroundings<'_>,
    ) {
        let host = self.hosts[from.index()].as_ref().expect("it has just been polled");
        let id = host.outbound[to.index()][class as usize].expect("output is for an open stream");
        if self.streams[&id].audit.was_sent_before(&message, around.now) {
            around.marks.hit(Mark::RepairedByStream);
        }
        self.put(id, Frame::Message(number, message), around);
    }

    fn put(&mut self, id: StreamId, frame: Frame, around: &mut Surroundings<'_>) {
        let stream = self.streams.get_mut(&id).expect("it is written to");
        let link = (stream.from, stream.to);
        let arrival = around.network.arrival_with_repair(link, around.now, &mut self.rng);
        stream.frames.push_back((arrival, frame));
        around.event_queue.at(arrival, Happening::Links(LinkStep::Read(id)));
    }

    /// Gives the receiver what has arrived. What it cannot take now, it takes at a later review.
    pub(super) fn read(&mut self, id: StreamId, around: &mut Surroundings<'_>) -> Checked {
        let now = around.now;
        while let Some(stream) = self.streams.get_mut(&id).filter(|stream| stream.is_read)
            && let Some(host) = &mut self.hosts[stream.to.index()]
            && host.paused_until.max(host.full_until) <= now
            && !around.network.is_cut(stream.from, stream.to, now)
            && let Some((_, frame)) = stream.frames.pop_front_if(|(arrival, _)| *arrival <= now)
        {
            let Stream { from, to, class, key, .. } = *stream;
            let Frame::Message(number, message) = frame else {
                around.events.push((to, Event::Accepted(from)));
                host.transport.open_inbound(from, class, key);
                let earlier = host.inbound[from.index()][class as usize].replace(id);
                // The server stops reading it, and does not tell the transport.
                let earlier = earlier.and_then(|id| self.streams.get_mut(&id));
                if earlier.is_some_and(|earlier| std::mem::take(&mut earlier.is_read)) {
                    around.marks.hit(Mark::StreamReplaced);
                }
                continue;
            };
            let mut deliveries = Vec::new();
            let taken =
                host.transport.on_stream((from, class, &key), number, message, &mut deliveries);
            ensure!(taken.is_ok(), NeverLost, "the stream {from}>{to} skips to message {number}");
            match (class, deliveries.len()) {
                (Class::Ordered, 0) => around.marks.hit(Mark::NeedlessRepair),
                (_, 2..) => around.marks.hit(Mark::ReleasedBehindGap),
                _ => {}
            }
            self.deliver(to, deliveries, around)?;
        }
        Ok(())
    }

    /// Checks what a transport has delivered, by either carrier, and gives it to the replica.
    pub(super) fn deliver(
        &mut self,
        to: ReplicaId,
        deliveries: Vec<Delivery>,
        around: &mut Surroundings<'_>,
    ) -> Checked {
        let host = self.hosts[to.index()].as_ref().expect("it has just received them");
        for delivery in deliveries {
            let Delivery { from, class, message } = &delivery;
            let id = host.inbound[from.index()][*class as usize];
            let stream = id.and_then(|id| self.streams.get_mut(&id)).filter(|it| it.is_read);
            ensure!(stream.is_some(), OneOrder, "a stream {from}>{to} delivers after its end");
            stream.expect("it has been checked").audit.delivered(to, &delivery)?;
            let envelope = Envelope::decode(message).expect("it is as it was sent");
            around.events.push((to, Event::Message(envelope)));
        }
        Ok(())
    }

    /// Closes the ends that notice a failure, and checks that a sound stream leaves nothing behind.
    pub(super) fn review_stream(&mut self, id: StreamId, around: &mut Surroundings<'_>) -> Checked {
        self.read(id, around)?;
        let Stream { from, to, class, key, is_written, is_read, resets, .. } = self.streams[&id];
        let (now, is_reset) = (around.now, self.draw_fault(around).is_some());
        let can_talk = self.can_talk(from, to, around);
        let stream = self.streams.get_mut(&id).expect("it is under review");
        let is_whole = is_written && is_read;
        if is_whole && can_talk {
            stream.heard_at = now;
            if stream.frames.is_empty() {
                stream.audit.check_none_left_behind(from, to, now)?;
            }
        }
        let is_silent = stream.heard_at + SILENCE_MAX <= now;
        let is_broken = is_reset || is_silent || (!is_whole && (can_talk || resets));
        let mut notices = |end: ReplicaId| {
            let host = self.hosts[end.index()].as_ref();
            is_broken && host.is_some_and(|it| it.paused_until <= now) && self.rng.chance(0.5)
        };
        let (writer_notices, reader_notices) = (notices(from), notices(to));
        if let Some(host) =
            self.hosts[from.index()].as_mut().filter(|_| is_written && writer_notices)
        {
            stream.is_written = false;
            host.outbound[to.index()][class as usize] = None;
            host.transport.set_outbound(to, class, None);
        }
        if let Some(host) = self.hosts[to.index()].as_mut().filter(|_| is_read && reader_notices) {
            stream.is_read = false;
            host.transport.close_inbound(from, class, &key);
        }
        if !stream.is_written && !stream.is_read {
            if stream.audit.owes() {
                around.marks.hit(Mark::LostWithStream);
            }
            self.streams.remove(&id);
        }
        Ok(())
    }
}

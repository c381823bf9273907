//! The datagrams to and from one peer.

use std::{collections::VecDeque, mem, time::Duration};

use kestrel_types::ReplicaId;

use kestrel_types::TokenBucket;

use crate::{
    losses::Gap,
    packet::{Ack, DATAGRAM_BYTES_MAX, Fragment, HEADER_BYTES_MAX, Packet, Report},
};

/// A copy or an acknowledgement waits this long for a datagram that leaves anyway. Under load one
/// does for every block, so that redundancy adds bytes but few system calls.
const PIGGYBACK_WAIT: Duration = Duration::from_millis(3);
/// What an acknowledgement may take beyond the round trip: that wait, and late threads.
const ACK_SLACK: Duration = Duration::from_millis(15);
/// A peer whose datagrams have stopped for this long is reached by the streams alone.
const SILENCE_MAX: Duration = Duration::from_millis(500);
/// A datagram takes a system call, and above this rate a stream is far cheaper.
const BYTES_PER_SECOND_MAX: f64 = 16e6;
/// The rest of the window is left for headers and for acknowledgements that come late.
const WINDOW_SHARE: f64 = 0.7;

/// What the carrier of the datagrams has measured.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Estimate {
    /// Smoothed.
    pub round_trip: Duration,
    /// The congestion window.
    pub window_bytes: u64,
}

/// A fragment that is to be sent again on the path that its original took.
struct Repeat {
    /// When it is next sent, or was last.
    time: Duration,
    interval: Duration,
    times_left: u32,
    fragment: Fragment,
}

#[derive(Default)]
pub(crate) struct Path {
    round_trip: Duration,
    /// Keeps what is sent within the congestion window, so that it need not queue for that.
    pub(crate) allowance: TokenBucket,
    /// These leave at the next poll.
    originals: Vec<Fragment>,
    /// These leave with the next originals, or else when `due`.
    copies: Vec<Fragment>,
    /// Of what is about to leave. They are put off at the next poll, so that none shares its packets.
    repeats: Vec<Repeat>,
    /// In order of time, at which each becomes a copy.
    put_off: VecDeque<Repeat>,
    due: Option<Duration>,
    packets_sent: u64,
    /// The newest packet from the peer: when it came, its number and its report.
    heard: Option<(Duration, u64, Report)>,
}

impl Path {
    pub(crate) fn set_estimate(&mut self, Estimate { round_trip, window_bytes }: Estimate) {
        let window = WINDOW_SHARE * window_bytes as f64;
        let rate = (window / round_trip.as_secs_f64()).min(BYTES_PER_SECOND_MAX);
        self.allowance.resize(rate, window / 2.0);
        self.round_trip = round_trip;
    }

    /// Notes a packet from the peer, and says what is missing before it.
    pub(crate) fn hear(&mut self, now: Duration, number: u64, report: Report) -> Gap {
        let gap = match self.heard {
            Some((_, newest, _)) if number <= newest => return Gap::default(),
            Some((at, newest, _)) => Gap { packets: number - newest - 1, time: now - at },
            None => Gap::default(),
        };
        self.heard = Some((now, number, report));
        gap
    }

    /// What the peer has said of its own paths, if it is being heard.
    pub(crate) fn report(&self, now: Duration) -> Option<&Report> {
        self.heard.as_ref().filter(|(at, ..)| now < *at + SILENCE_MAX).map(|(.., report)| report)
    }

    /// The round trip from the peer to `other`, if datagrams are passing from there to the peer and
    /// from the peer to here.
    pub(crate) fn onward_ms(&self, now: Duration, other: ReplicaId) -> Option<u16> {
        *self.report(now)?.round_trips_ms.get(other.index())?
    }

    pub(crate) fn round_trip_ms(&self) -> u16 {
        self.round_trip.as_millis().try_into().unwrap_or(u16::MAX)
    }

    /// After this long a message that is not acknowledged is taken for lost.
    pub(crate) fn ack_timeout(&self) -> Duration {
        self.round_trip * 9 / 8 + ACK_SLACK
    }

    pub(crate) fn push_original(&mut self, fragment: Fragment) {
        self.originals.push(fragment);
    }

    /// The repeats are spread evenly over the length of an outage, so that the last is clear of it.
    pub(crate) fn push_repeats(
        &mut self,
        now: Duration,
        outage: Duration,
        times: u32,
        fragment: Fragment,
    ) {
        let interval = outage / times;
        self.repeats.push(Repeat { time: now, interval, times_left: times, fragment });
    }

    /// A relayed copy is what arrives first in an outage, and so then waits for nothing.
    pub(crate) fn push_copy(&mut self, now: Duration, outage: Duration, fragment: Fragment) {
        self.copies.push(fragment);
        match outage.is_zero() {
            true => self.send_soon(now),
            false => self.due = Some(now),
        }
    }

    /// Makes sure that a packet leaves soon, if only with an acknowledgement.
    pub(crate) fn send_soon(&mut self, now: Duration) {
        self.due.get_or_insert(now + PIGGYBACK_WAIT);
    }

    pub(crate) fn due(&self) -> Option<Duration> {
        let repeat = self.put_off.front().map(|repeat| repeat.time + PIGGYBACK_WAIT);
        let original = self.originals.first().map(|_| Duration::ZERO);
        [original, self.due, repeat].into_iter().flatten().min()
    }

    /// Packs all that waits into at least one packet.
    pub(crate) fn pack(&mut self, now: Duration, report: &Report, ack: Option<Ack>) -> Vec<Packet> {
        let mut copies = mem::take(&mut self.copies);
        while let Some(repeat) = self.put_off.pop_front_if(|repeat| repeat.time <= now) {
            copies.push(repeat.fragment.clone());
            self.repeats.push(Repeat { times_left: repeat.times_left - 1, ..repeat });
        }
        for repeat in self.repeats.drain(..).filter(|repeat| repeat.times_left > 0) {
            let time = now.max(repeat.time + repeat.interval);
            let index = self.put_off.partition_point(|earlier| earlier.time <= time);
            self.put_off.insert(index, Repeat { time, ..repeat });
        }
        self.due = None;

        // First fit: a block's last fragment leaves room for the small ones.
        let mut loads = vec![(HEADER_BYTES_MAX, Vec::new())];
        for fragment in self.originals.drain(..).chain(copies) {
            let fits = |(bytes, _): &(usize, _)| bytes + fragment.size() <= DATAGRAM_BYTES_MAX;
            let index = loads.iter().position(fits).unwrap_or_else(|| {
                loads.push((HEADER_BYTES_MAX, Vec::new()));
                loads.len() - 1
            });
            loads[index].0 += fragment.size();
            loads[index].1.push(fragment);
        }
        let packet = |(_, fragments)| {
            self.packets_sent += 1;
            Packet {
                number: self.packets_sent,
                report: report.clone(),
                ack: ack.clone(),
                fragments,
            }
        };
        loads.into_iter().map(packet).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Class, LinkKey, sender::Sender};

    const MS: Duration = Duration::from_millis(1);

    /// When one fragment leaves, in ms, on a path that has a packet to send every 2 ms.
    fn departures_ms(outage: Duration, repeats: u32) -> Vec<u32> {
        let (mut path, mut sender) = (Path::default(), Sender::new(LinkKey::new([0; 32])));
        let (route, message) = ((ReplicaId(0), ReplicaId(1), Class::Ordered), vec![0; 10].into());
        let message = sender.number(message);
        let fragment = sender.fragments(route, &message).remove(0);
        path.push_repeats(Duration::ZERO, outage, repeats, fragment.clone());
        path.push_original(fragment);
        let mut departures = Vec::new();
        for ms in (0..50).step_by(2) {
            let packets = path.pack(ms * MS, &Report::default(), None);
            departures.extend(packets.iter().flat_map(|packet| &packet.fragments).map(|_| ms));
        }
        assert_eq!(path.due(), None);
        departures
    }

    #[test]
    fn repeats_share_no_packet_and_the_last_is_clear_of_an_outage() {
        assert_eq!(departures_ms(Duration::ZERO, 2), [0, 2, 4]);
        assert_eq!(departures_ms(20 * MS, 2), [0, 10, 20]);
        assert_eq!(departures_ms(20 * MS, 1), [0, 20]);
    }
}

//! The datagrams to and from one peer.

use std::{collections::VecDeque, mem, time::Duration};

use bytes::Bytes;
use kestrel_types::{ReplicaId, TokenBucket, codec};

use crate::{
    losses::Gap,
    packet::{
        Ack, DATAGRAM_BYTES_MAX, FRAGMENTS_BYTES_MAX, Fragment, HEADER_BYTES_MAX, Packet, Report,
        SHARD_BYTES_MAX, Shard,
    },
    parity::{Decoder, Encoder},
};

/// Small parity, a copy or an acknowledgement waits this long for a datagram that leaves anyway. Under
/// load one does for every block, so that redundancy adds bytes but few system calls.
const PIGGYBACK_WAIT: Duration = Duration::from_millis(5);
/// A group that has been open for this long is closed with the next datagram.
pub(crate) const GROUP_TIME_MAX: Duration = Duration::from_millis(7);
/// A path that carries less is light, and its copies cost next to nothing. Votes and heartbeats fit.
const LIGHT_BYTES_PER_SECOND: f64 = 256e3;
const LIGHT_BURST_BYTES: f64 = 16e3;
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

#[derive(Default)]
pub(crate) struct Path {
    round_trip: Duration,
    /// Keeps what is sent within the congestion window, so that it need not queue for that.
    pub(crate) allowance: TokenBucket,
    /// It is in debt unless the path is light.
    pub(crate) light: TokenBucket,
    pub(crate) encoder: Encoder,
    decoder: Decoder,
    /// These become shards at the next poll.
    originals: Vec<Fragment>,
    /// These leave at this poll.
    shards: Vec<Shard>,
    /// These leave with the next originals, or else when `due`.
    copies: Vec<Fragment>,
    /// By group, small parity of which one shard leaves each time that anything does.
    trailing: Vec<Vec<Shard>>,
    /// Parity that waits for the end of an outage, in order of time.
    put_off: VecDeque<(Duration, Shard)>,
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
        self.light.resize(LIGHT_BYTES_PER_SECOND, LIGHT_BURST_BYTES);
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
        let report = self.report(now)?;
        report.round_trips_ms.get(report.heard.place(other)?).copied()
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

    /// Packs the waiting fragments into the bytes of original shards.
    pub(crate) fn take_originals(&mut self) -> Vec<Bytes> {
        let mut loads = Loads::<Vec<Fragment>>::new(FRAGMENTS_BYTES_MAX);
        for fragment in self.originals.drain(..) {
            loads.first_fit(fragment.size(), |_| true).push(fragment);
        }
        loads.into_iter().map(|fragments| codec::encode(&fragments).into()).collect()
    }

    pub(crate) fn push_shard(&mut self, now: Duration, bytes: Bytes) {
        self.shards.push(self.encoder.add(now, bytes));
    }

    /// Closes the open group with this much parity. If there are outages, the last of it can restore
    /// the group by itself after a whole one, and any more after half or three quarters of one.
    pub(crate) fn close_group(&mut self, now: Duration, outage: Duration, parity: usize) {
        let (originals, size) = (self.encoder.originals(), self.encoder.shard_bytes());
        let mut shards = self.encoder.close(parity);
        for time in [now + outage, now + outage / 2, now + outage * 3 / 4] {
            if let Some(rest) = shards.len().checked_sub(originals).filter(|_| time > now) {
                let index = self.put_off.partition_point(|(earlier, _)| *earlier <= time);
                shards.drain(rest..).for_each(|shard| self.put_off.insert(index, (time, shard)));
            }
        }
        // A large shard needs a datagram of its own in any case.
        if size > SHARD_BYTES_MAX / 2 {
            self.shards.append(&mut shards);
        } else {
            self.trailing.push(shards);
        }
    }

    /// The fragments that these shards from the peer bring or restore.
    pub(crate) fn unpack(&mut self, shards: Vec<Shard>) -> Vec<Fragment> {
        let originals = shards.into_iter().flat_map(|shard| self.decoder.take(shard));
        let open = |bytes: Bytes| Some(codec::decode_prefix::<Vec<Fragment>>(&bytes).ok()?.0);
        originals.filter_map(open).flatten().collect()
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
        let parity = self.put_off.front().map(|(time, _)| *time + PIGGYBACK_WAIT / 2);
        let group = self.encoder.opened_at().map(|time| time + GROUP_TIME_MAX + PIGGYBACK_WAIT);
        let original = self.originals.first().map(|_| Duration::ZERO);
        [original, self.due, parity, group].into_iter().flatten().min()
    }

    /// Packs all that waits into at least one packet.
    pub(crate) fn pack(&mut self, now: Duration, report: &Report, ack: Option<Ack>) -> Vec<Packet> {
        let mut shards = mem::take(&mut self.shards);
        shards.extend(self.trailing.iter_mut().filter_map(Vec::pop));
        while let Some((_, shard)) = self.put_off.pop_front_if(|(time, _)| *time <= now) {
            shards.push(shard);
        }
        self.trailing.retain(|shards| !shards.is_empty());
        self.due = self.trailing.first().map(|_| now + PIGGYBACK_WAIT);

        let mut loads =
            Loads::<(Vec<Shard>, Vec<Fragment>)>::new(DATAGRAM_BYTES_MAX - HEADER_BYTES_MAX);
        loads.first_fit(0, |_| true);
        for shard in shards {
            let (others, _) = loads.first_fit(shard.size(), |(others, _)| {
                others.iter().all(|other| other.group != shard.group)
            });
            others.push(shard);
        }
        for copy in self.copies.drain(..) {
            let (_, others) = loads.first_fit(copy.size(), |_| true);
            others.push(copy);
        }
        let packet = |(shards, relayed)| {
            self.packets_sent += 1;
            let (number, report, ack) = (self.packets_sent, report.clone(), ack.clone());
            Packet { number, report, ack, shards, relayed }
        };
        loads.into_iter().map(packet).collect()
    }
}

/// Bins of one size, each with the bytes that it holds.
struct Loads<T> {
    bytes_max: usize,
    bins: Vec<(usize, T)>,
}

impl<T: Default> Loads<T> {
    fn new(bytes_max: usize) -> Self {
        Self { bytes_max, bins: Vec::new() }
    }

    /// Takes room in the first bin that has it and is suitable, or else in a new one.
    fn first_fit(&mut self, bytes: usize, suits: impl Fn(&T) -> bool) -> &mut T {
        let fits = |(held, bin): &(usize, T)| held + bytes <= self.bytes_max && suits(bin);
        let index = self.bins.iter().position(fits).unwrap_or_else(|| {
            self.bins.push(Default::default());
            self.bins.len() - 1
        });
        let (held, bin) = &mut self.bins[index];
        *held += bytes;
        bin
    }

    fn into_iter(self) -> impl Iterator<Item = T> {
        self.bins.into_iter().map(|(_, bin)| bin)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// When one small original and its parity leave, in ms, on a path that has a packet to send every 2 ms.
    fn departures_ms(outage: Duration, parity: usize) -> Vec<u32> {
        let (mut path, mut departures) = (Path::default(), Vec::new());
        path.push_shard(Duration::ZERO, vec![0; 10].into());
        path.close_group(Duration::ZERO, outage, parity);
        for ms in (0..50).step_by(2) {
            let packets = path.pack(ms * MS, &Report::default(), None);
            assert!(packets.iter().all(|packet| packet.shards.len() <= 1));
            departures.extend(packets.iter().flat_map(|packet| &packet.shards).map(|_| ms));
        }
        assert_eq!(path.due(), None);
        departures
    }

    #[test]
    fn shards_share_no_packet_and_the_last_is_clear_of_an_outage() {
        assert_eq!(departures_ms(Duration::ZERO, 3), [0, 0, 2, 4]);
        assert_eq!(departures_ms(20 * MS, 4), [0, 0, 10, 16, 20]);
        assert_eq!(departures_ms(20 * MS, 2), [0, 10, 20]);
        assert_eq!(departures_ms(20 * MS, 1), [0, 20]);
    }
}

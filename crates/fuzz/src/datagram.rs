//! The datagrams between replicas, once QUIC has opened them.

use std::time::Duration;

use kestrel_transport::{Class, DATAGRAM_BYTES_MAX, Estimate, LinkKey, Output, Transport};
use kestrel_types::{ReplicaId, ReplicaSet};

const MS: Duration = Duration::from_millis(1);
const MESSAGES: [(Class, usize); 4] =
    [(Class::Signal, 20), (Class::Ordered, 30), (Class::Ordered, 1200), (Class::Ordered, 40)];

/// One of three replicas, all of whose links and paths are up.
fn transport(id: u8) -> Transport {
    let mut transport = Transport::new(ReplicaId(id), ReplicaSet::first(3), u64::MAX);
    for peer in (0..3).filter(|&peer| peer != id).map(ReplicaId) {
        transport.set_path(peer, Some(Estimate { round_trip: 10 * MS, window_bytes: 1 << 20 }));
        for class in [Class::Ordered, Class::Signal] {
            transport.set_outbound(peer, class, Some(LinkKey::new([0; 32])));
            transport.open_inbound(peer, class, LinkKey::new([0; 32]));
        }
    }
    transport
}

/// Datagrams for replica 0, each after a `u16` of its length, while that sends messages of its own.
/// Their tags are not repaired: only a message that was really sent may be delivered.
pub(crate) fn receive(mut bytes: &[u8]) {
    let (mut transport, mut now, mut deliveries) = (transport(0), Duration::ZERO, Vec::new());
    while let Some((length, rest)) = bytes.split_first_chunk() {
        let (length, peer) = (usize::from(u16::from_le_bytes(*length)), ReplicaId(1));
        let datagram;
        (datagram, bytes) = rest.split_at(length.min(rest.len()));
        transport.on_datagram(now, peer, datagram, |_| true, &mut deliveries);
        transport.send(now, peer, Class::Ordered, vec![1; length + 1].into());
        for output in transport.poll(now) {
            if let Output::Datagram { bytes, .. } = output {
                assert!(bytes.len() <= DATAGRAM_BYTES_MAX);
            }
        }
        now += 5 * MS;
    }
    assert!(deliveries.iter().all(|it| it.message.iter().all(|&byte| byte == 7)));
}

/// What replica 1 sends to replica 0 as all three talk and each fifth datagram is lost.
pub(crate) fn conversations() -> Vec<Vec<u8>> {
    let (mut transports, mut heard, mut count) = ([0, 1, 2].map(transport), Vec::new(), 0);
    for (now, (class, size)) in (0..24).map(|step| step * 2 * MS).zip(MESSAGES.iter().cycle()) {
        for from in (0..3).map(ReplicaId) {
            let sender = &mut transports[from.index()];
            (0..3).for_each(|to| sender.send(now, ReplicaId(to), *class, vec![7; *size].into()));
            for output in sender.poll(now) {
                let Output::Datagram { to, bytes } = output else { continue };
                count += 1;
                if count % 5 != 0 {
                    transports[to.index()].on_datagram(
                        now,
                        from,
                        &bytes,
                        |_| true,
                        &mut Vec::new(),
                    );
                    let framed = [&(bytes.len() as u16).to_le_bytes()[..], &bytes].concat();
                    heard.extend(((from.0, to.0) == (1, 0)).then_some(framed));
                }
            }
        }
    }
    heard.chunks(6).map(<[_]>::concat).collect()
}

//! What the proxy does to real connections. Only lower bounds on time are checked.

use std::{
    io::{self, Read, Write},
    net::{Shutdown, TcpListener, TcpStream, UdpSocket},
    num::NonZeroU64,
    thread,
    time::{Duration, Instant},
};

use kestrel_wan::{Conditions, Direction, Link, Wan};

const MS: Duration = Duration::from_millis(1);

fn conditions() -> Conditions {
    Conditions::from("0,10\n15,0".parse::<kestrel_wan::Delays>().unwrap())
}

fn listen() -> TcpListener {
    TcpListener::bind("127.0.0.1:0").unwrap()
}

/// A proxy, its one link, and both ends of a connection over it.
fn connect(conditions: Conditions) -> (Wan, Link, TcpStream, TcpStream) {
    let server = listen();
    let mut wan = Wan::start(conditions).unwrap();
    let link = wan.link(0, 1, listen(), server.local_addr().unwrap()).unwrap();
    let near = TcpStream::connect(link.address()).unwrap();
    (wan, link, near, server.accept().unwrap().0)
}

#[test]
fn datagrams_are_delayed_each_way_and_lost_in_a_cut() {
    let [near, far] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let mut wan = Wan::start(conditions()).unwrap();
    let link = wan.link_with_udp(0, 1, far.local_addr().unwrap()).unwrap();
    let carry = |from: &UdpSocket, address, to: &UdpSocket, delay| {
        let (sent, mut bytes) = (Instant::now(), [0; 8]);
        from.send_to(b"new", address).unwrap();
        let (length, sender) = to.recv_from(&mut bytes).unwrap();
        assert!(&bytes[..length] == b"new" && sent.elapsed() >= delay);
        sender
    };
    // The proxy learns of the port on its own thread, and the kernel queues until then.
    let exit = carry(&near, link.address(), &far, 10 * MS);
    link.cut(Direction::Out);
    near.send_to(b"lost", link.address()).unwrap();
    assert_eq!(carry(&far, exit, &near, 15 * MS), link.address());
    link.heal();
    carry(&near, link.address(), &far, 10 * MS);
}

#[test]
fn no_byte_is_early() {
    let (_wan, _link, near, far) = connect(conditions());
    for _ in 0..10 {
        for (mut from, mut to, delay) in [(&near, &far, 10 * MS), (&far, &near, 15 * MS)] {
            let sent = Instant::now();
            from.write_all(b"x").unwrap();
            to.read_exact(&mut [0]).unwrap();
            assert!(sent.elapsed() >= delay);
        }
    }
}

#[test]
fn jitter_keeps_order_and_the_close_comes_last() {
    let (_wan, _link, mut near, mut far) = connect(Conditions { jitter: 20 * MS, ..conditions() });
    let sent: Vec<u8> = (0..10_000_000u32).flat_map(u32::to_le_bytes).collect();
    let mut received = Vec::new();
    thread::scope(|scope| {
        scope.spawn(|| {
            sent.chunks(7919).for_each(|piece| near.write_all(piece).unwrap());
            near.shutdown(Shutdown::Write).unwrap();
        });
        far.read_to_end(&mut received).unwrap();
    });
    assert!(received == sent);
}

#[test]
fn a_cut_is_silent_one_way_and_bounded_until_it_heals() {
    let (_wan, link, mut near, mut far) = connect(conditions());
    link.cut(Direction::Out);
    far.write_all(b"x").unwrap();
    near.read_exact(&mut [0]).unwrap();

    near.set_write_timeout(Some(200 * MS)).unwrap();
    let mut sent = 0;
    while let Ok(length) = near.write(&[0; 1 << 16]) {
        sent += length as u64;
        assert!(sent < 256 << 20, "the sender was never held back");
    }
    drop(near);
    far.set_read_timeout(Some(100 * MS)).unwrap();
    assert!(far.read(&mut [0]).is_err());

    link.heal();
    far.set_read_timeout(None).unwrap();
    assert_eq!(io::copy(&mut far, &mut io::sink()).unwrap(), sent);
}

#[test]
fn an_uplink_caps_the_rate() {
    let capped = Conditions { uplink_bits_per_second: NonZeroU64::new(8_000_000), ..conditions() };
    let (_wan, _link, mut near, mut far) = connect(capped);
    let sent = Instant::now();
    near.write_all(&[0; 200_000]).unwrap();
    far.read_exact(&mut [0; 200_000]).unwrap();
    assert!(sent.elapsed() >= 210 * MS);
}

#[test]
fn a_dead_target_closes_the_connection() {
    let mut wan = Wan::start(conditions()).unwrap();
    let link = wan.link(0, 1, listen(), "127.0.0.1:1".parse().unwrap()).unwrap();
    let mut near = TcpStream::connect(link.address()).unwrap();
    assert!(matches!(near.read(&mut [0]), Ok(0) | Err(_)));
}

//! How late, and how costly, is a delay proxy?
//!
//! `proxy-experiment wan|tokio WRITES_PER_SECOND BYTES_PER_WRITE` sends timestamps over 42
//! connections, as many as seven replicas have, through `kestrel-wan` or through the obvious proxy
//! on Tokio's timer. Lateness includes the wake-up of the thread that receives.

use std::{
    fs,
    io::{Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    thread,
    time::{Duration, Instant},
};

use kestrel_wan::{Delays, THREAD_NAME, Wan};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const CONNECTIONS: usize = 42;
const SECONDS: u64 = 4;

fn main() {
    let args: Vec<_> = std::env::args().collect();
    let (rate, bytes): (u64, usize) = (args[2].parse().unwrap(), args[3].parse().unwrap());
    let delays = Delays::reference();
    let mut wan = Wan::start(delays.clone().into()).unwrap();
    let mut tokio = tokio::runtime::Builder::new_multi_thread();
    let tokio = tokio.worker_threads(4).thread_name(THREAD_NAME).enable_all().build().unwrap();
    let start = Instant::now();

    let (mut senders, mut receivers) = (Vec::new(), Vec::new());
    for (from, to) in (0..49).map(|way| (way / 7, way % 7)).filter(|(from, to)| from != to) {
        let [entrance, server] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let (target, delay) = (server.local_addr().unwrap(), delays.one_way(from, to));
        let sender = TcpStream::connect(entrance.local_addr().unwrap()).unwrap();
        sender.set_nodelay(true).unwrap();
        senders.push(sender);
        match args[1].as_str() {
            "wan" => drop(wan.link(from, to, entrance, target).unwrap()),
            _ => drop(tokio.spawn(relay(entrance.accept().unwrap().0, target, delay))),
        }
        receivers.push(thread::spawn(move || receive(&server, bytes, start, delay)));
    }

    thread::sleep(Duration::from_millis(300));
    let (begun, mut message) = (Instant::now(), vec![0; bytes]);
    for nth in 0..rate * SECONDS {
        while begun.elapsed() < Duration::from_nanos(nth * 1_000_000_000 / rate) {}
        message[..8].copy_from_slice(&(start.elapsed().as_micros() as u64).to_le_bytes());
        senders[nth as usize * 11 % CONNECTIONS].write_all(&message).unwrap();
    }
    let cores = proxy_cpu_s() / begun.elapsed().as_secs_f64();
    drop(senders);
    let mut late: Vec<_> = receivers.into_iter().flat_map(|one| one.join().unwrap()).collect();
    late.sort_unstable();
    let [least, p50, p90, p99] = [0, 50, 90, 99].map(|percent| late[late.len() * percent / 100]);
    println!("late by {least} us at least, p50 {p50}, p90 {p90}, p99 {p99}; {cores:.2} cores");
}

fn receive(server: &TcpListener, bytes: usize, start: Instant, delay: Duration) -> Vec<i64> {
    let (mut socket, mut message, mut late) = (server.accept().unwrap().0, vec![0; bytes], vec![]);
    while socket.read_exact(&mut message).is_ok() {
        let sent_us = i64::from_le_bytes(message[..8].try_into().unwrap());
        late.push((start.elapsed() - delay).as_micros() as i64 - sent_us);
    }
    late
}

async fn relay(source: TcpStream, target: SocketAddr, delay: Duration) {
    source.set_nonblocking(true).unwrap();
    let mut source = tokio::net::TcpStream::from_std(source).unwrap();
    let mut sink = tokio::net::TcpStream::connect(target).await.unwrap();
    sink.set_nodelay(true).unwrap();
    let (queue, mut queued) = tokio::sync::mpsc::channel::<(_, Vec<u8>)>(4096);
    tokio::spawn(async move {
        while let Some((due, bytes)) = queued.recv().await {
            tokio::time::sleep_until(due).await;
            sink.write_all(&bytes).await.unwrap();
        }
    });
    let mut scratch = vec![0; 128 << 10];
    while let Ok(length @ 1..) = source.read(&mut scratch).await {
        queue.send((tokio::time::Instant::now() + delay, scratch[..length].into())).await.unwrap();
    }
}

fn proxy_cpu_s() -> f64 {
    let cpu_s = |task: fs::DirEntry| {
        let name = fs::read_to_string(task.path().join("comm")).ok()?;
        let times = fs::read_to_string(task.path().join("schedstat")).ok()?;
        let ns: f64 = times.split(' ').next()?.parse().ok()?;
        (name.trim() == THREAD_NAME).then_some(ns / 1e9)
    };
    fs::read_dir("/proc/self/task").unwrap().flatten().filter_map(cpu_s).sum()
}

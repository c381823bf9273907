//! How should the replica's thread wait? It must wake for each event, and every 2 ms for a block.
//!
//! Events come at random, as they do from peers and workers. Each design is judged by the CPU of
//! both ends, by how late an event is seen, and by how late a deadline is met. See
//! `journal/decisions/threads.md`.

#[expect(dead_code, reason = "only the waiting is under test")]
#[path = "../../../crates/server/src/mailbox.rs"]
mod mailbox;

use std::{
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use rustix::time::{ClockId, clock_gettime};

const BLOCK_INTERVAL: Duration = Duration::from_millis(2);
const RUN: Duration = Duration::from_secs(2);

/// An event is the moment at which it was sent.
type Post = Box<dyn Fn(Instant) + Send>;
/// Waits for events until a deadline, and takes all that there are.
type Collect = Box<dyn FnMut(Instant) -> Vec<Instant>>;
type Design = fn() -> (Post, Collect);

fn mailbox() -> (Post, Collect) {
    let sender = Arc::new(mailbox::Mailbox::default());
    let receiver = sender.clone();
    (Box::new(move |event| sender.post(event)), Box::new(move |due| receiver.collect(Some(due))))
}

fn crossbeam() -> (Post, Collect) {
    let (sender, receiver) = crossbeam_channel::unbounded();
    let collect =
        move |due| receiver.recv_deadline(due).into_iter().chain(receiver.try_iter()).collect();
    (Box::new(move |event| _ = sender.send(event)), Box::new(collect))
}

fn tokio_task() -> (Post, Collect) {
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let collect = move |due: Instant| {
        let mut events = Vec::new();
        let receive = receiver.recv_many(&mut events, usize::MAX);
        _ = runtime.block_on(async { tokio::time::timeout_at(due.into(), receive).await });
        events
    };
    (Box::new(move |event| _ = sender.send(event)), Box::new(collect))
}

fn cpu(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap()
}

fn measure(name: &str, design: Design, events_per_second: f64) {
    let (post, mut collect) = design();
    let (end, cpu_before) = (Instant::now() + RUN, cpu(ClockId::ProcessCPUTime));
    let sender = thread::spawn(move || {
        while Instant::now() < end {
            thread::sleep(Duration::from_secs_f64(
                -(1.0 - rand::random::<f64>()).ln() / events_per_second,
            ));
            post(Instant::now());
        }
    });
    let (mut hops, mut lateness, mut due) = (Vec::new(), Vec::new(), Instant::now());
    while due < end {
        hops.extend(collect(due).iter().map(Instant::elapsed));
        let now = Instant::now();
        if now >= due {
            lateness.push(now - due);
            due = now + BLOCK_INTERVAL;
        }
    }
    sender.join().unwrap();
    let cores = (cpu(ClockId::ProcessCPUTime) - cpu_before).as_secs_f64() / RUN.as_secs_f64();
    let spread = |mut times: Vec<Duration>| {
        times.sort();
        let at = |percent: usize| times[times.len() * percent / 100].as_micros();
        format!("{} / {}", at(50), at(99))
    };
    let (hops, lateness) = (spread(hops), spread(lateness));
    println!("| {events_per_second} | {name} | {:.1}% | {hops} | {lateness} |", cores * 100.0);
}

fn main() {
    println!(
        "| Events/s | Design | CPU | Event seen, µs (p50 / p99) | Deadline met, µs (p50 / p99) |"
    );
    for rate in [200.0, 6000.0] {
        let designs: [(_, Design); 3] =
            [("mailbox", mailbox), ("crossbeam", crossbeam), ("Tokio", tokio_task)];
        designs.into_iter().for_each(|(name, design)| measure(name, design, rate));
    }
}

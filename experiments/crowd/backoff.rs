//! The latency of 10,000 members under a backoff, in virtual time.

use std::time::Duration;

use kestrel_sim::timed::{Cluster, Costs, Setup};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let (ms, ns) = (Duration::from_millis, Duration::from_nanos);
    let case = std::env::args().nth(1).unwrap();
    // The rate, the cost of a batch and of a request, and what a request costs more at each millisecond.
    let (rate, batch_ns, request_ns, extra_ns): (u64, u64, u64, fn(u64) -> u64) = match &*case {
        "cliff" => (500_000, 12_500, 0, |_| 0),
        "cliff2" => (300_000, 9_000, 0, |_| 0),
        "cold" => (300_000, 5_000, 1500, |at| if at < 1200 { 1200 } else { 0 }),
        "dips" => (300_000, 4_000, 1900, |at| if at % 1700 < 400 { 1200 } else { 0 }),
        "rare" => (300_000, 4_000, 1700, |at| if (3500..4200).contains(&at) { 1500 } else { 0 }),
        _ => panic!(),
    };
    let costs = Costs { handshake: ms(1) / 20, execute_batch: ns(batch_ns), ..Costs::RELEASE };
    let mut cluster = Cluster::with(Setup { costs, cores: 8, members: 10_000, ..Setup::default() });
    let (began, mut at) = (cluster.now, 0);
    cluster.run(ms(13_000), |it| {
        at += 1;
        it.sites.iter_mut().for_each(|site| site.request_time = ns(request_ns + extra_ns(at)));
        it.offer(rate);
    });
    let p99 = |from, to| {
        cluster.worst_p99(|it| (began + ms(from)..began + ms(to)).contains(&it.due_at)).as_millis().min(99999)
    };
    let each = Vec::from_iter((0..12).map(|s| p99(1000 * s, 1000 * s + 1000)));
    println!("{case}: {} {each:?}", p99(3000, 12_000));
}

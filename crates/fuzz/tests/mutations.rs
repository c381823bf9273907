//! Every target, on seeded mutations of its seeds. It is no match for `fuzz/`, but runs everywhere.

use std::sync::RwLock;

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

/// The longest varint: as a length it asks for all memory, and as a number it overflows.
const HUGE: [u8; 10] = [0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01];

fn mutate(bytes: &mut Vec<u8>, rng: &mut ChaCha8Rng) {
    let Some(at) = rng.random::<u32>().checked_rem(bytes.len() as u32) else { return };
    let at = at as usize;
    let end = bytes.len().min(at + HUGE.len());
    match rng.random_range(0..8) {
        0 => bytes.truncate(at),
        1 => _ = bytes.remove(at),
        2 => _ = bytes.splice(at..=at, HUGE),
        3 => _ = bytes.splice(at..end, HUGE),
        4 => bytes[at] = rng.random_range(0..8),
        5 => bytes[at] = rng.random(),
        _ => bytes[at] ^= 1 << rng.random_range(0..8),
    }
}

fn survives(name: &str, rounds: u64) {
    // `port` watches the whole process's memory and panics, so it runs alone.
    static PROCESS: RwLock<()> = RwLock::new(());
    let _turn = if name == "port" { Ok(PROCESS.write()) } else { Err(PROCESS.read()) };
    let target = kestrel_fuzz::target(name);
    let seeds = (target.seeds)();
    seeds.iter().for_each(|seed| (target.run)(seed));
    for round in 0..rounds {
        let mut rng = ChaCha8Rng::seed_from_u64(round);
        let mut bytes = seeds.choose(&mut rng).unwrap().clone();
        (0..rng.random_range(1..=3)).for_each(|_| mutate(&mut bytes, &mut rng));
        let outcome = std::panic::catch_unwind(|| (target.run)(&bytes));
        assert!(outcome.is_ok(), "round {round} of {name}");
    }
}

macro_rules! targets {
    ($($name:ident: $rounds:literal,)*) => {
        $(#[test] fn $name() { survives(stringify!($name), $rounds) })*

        #[test]
        fn none_is_left_out() {
            assert_eq!(kestrel_fuzz::TARGETS.map(|it| it.name), [$(stringify!($name)),*]);
        }
    };
}

targets! {
    link: 20_000,
    datagram: 20_000,
    envelope: 100_000,
    block: 10_000,
    chunk: 10_000,
    workers: 3_000,
    replica: 5_000,
    disk: 5_000,
    backup: 3_000,
    api: 5_000,
    port: 1_500,
    submit: 20_000,
    response: 100_000,
    text: 50_000,
    iso20022: 20_000,
    csv: 20_000,
    json: 20_000,
    config: 5_000,
    ed25519: 1_000,
}

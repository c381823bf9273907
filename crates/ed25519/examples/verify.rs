//! Times the tables against the library, with each engine that the processor has.
//!
//!     cargo run --release --example verify

use std::time::Instant;

use ed25519_dalek::{Signer, SigningKey};
use kestrel_ed25519::{Engine, Rule, Signed, Verifier};

const KEYS: usize = 10_000;

fn main() {
    let hash = |nth: usize| *blake3::hash(&nth.to_le_bytes()).as_bytes();
    let keys = Vec::from_iter((0..KEYS).map(|nth| SigningKey::from_bytes(&hash(nth))));
    let public = Vec::from_iter(keys.iter().map(|it| it.verifying_key().to_bytes()));
    let messages = Vec::from_iter((0..KEYS).map(|nth| [&[0; 15][..], &hash(nth)].concat()));
    println!("Microseconds for each, in the best of five rounds of {KEYS} on one thread.");
    for in_use in [16, KEYS] {
        let signer = |nth: usize| nth * 7919 % in_use;
        let sign = || Vec::from_iter((0..KEYS).map(|nth| keys[signer(nth)].sign(&messages[nth])));
        let signatures = sign();
        let signed = |nth| Signed { key: &public[signer(nth)], message: &messages[nth], signature: &signatures[nth] };
        let all = Vec::from_iter((0..KEYS).map(signed));
        let strict = |nth| keys[signer(nth)].verify_strict(&messages[nth], &signatures[nth]).unwrap();
        let times = [best(|| drop(sign())), best(|| (0..KEYS).for_each(strict))];
        println!("{in_use} keys. The library signs in {:.1}, and verifies in {:.1}.", times[0], times[1]);
        for engine in Engine::available() {
            let verifier = Verifier::new(engine, KEYS);
            print!("  {engine:?}:");
            for group in [1, 8, 64, 256] {
                let verify = |some| assert!(!verifier.verify(Rule::Strict, some).contains(&false));
                print!(" {:.2} in groups of {group},", best(|| all.chunks(group).for_each(verify)));
            }
            let table = best(|| Verifier::new(engine, KEYS).prepare(public.iter().copied()));
            println!(" {table:.1} for a table");
        }
    }
}

fn best(mut work: impl FnMut()) -> f64 {
    let round = |_| {
        let begun = Instant::now();
        work();
        begun.elapsed()
    };
    (0..5).map(round).min().unwrap_or_default().as_secs_f64() * 1e6 / KEYS as f64
}

//! Times the tables against the library, with each engine that the processor has.
//!
//!     cargo run --release --example verify

use std::{hint::black_box, time::Instant};

use ed25519_dalek::{Signer, SigningKey};
use kestrel_ed25519::{Engine, Rule, Signed, Verifier};

const KEYS: usize = 10_240;
const RUN: usize = 512;

fn main() {
    let hash = |nth: usize| *blake3::hash(&nth.to_le_bytes()).as_bytes();
    let keys = Vec::from_iter((0..KEYS).map(|nth| SigningKey::from_bytes(&hash(nth))));
    let public = Vec::from_iter(keys.iter().map(|it| it.verifying_key().to_bytes()));
    let messages = Vec::from_iter((0..KEYS).map(|nth| [&[0; 15][..], &hash(nth)].concat()));
    let sign = |nth: usize| keys[nth].sign(&messages[nth]);
    let signatures = Vec::from_iter((0..KEYS).map(sign));
    let signed = |nth: usize| Signed {
        key: &public[nth],
        message: &messages[nth],
        signature: &signatures[nth],
    };
    let all = Vec::from_iter((0..KEYS).map(|nth| signed(nth * 7919 % KEYS)));
    println!(
        "Microseconds for each, with {KEYS} keys in turn, in the best run of {RUN} on one thread."
    );
    let signing = best(1, |nth| _ = black_box(sign(nth)));
    let strict = best(1, |nth| keys[nth].verify_strict(&messages[nth], &signatures[nth]).unwrap());
    println!("The library signs in {signing:.1}, and verifies in {strict:.1}.");
    for engine in Engine::available() {
        let verifier = Verifier::new(engine, KEYS);
        verifier.prepare(public.iter().copied());
        print!("{engine:?}:");
        for group in [1, 8, 64, 256] {
            let verify = |nth| verifier.verify(Rule::Strict, &all[nth..nth + group]);
            print!(
                " {:.2} in groups of {group},",
                best(group, |nth| assert!(!verify(nth).contains(&false)))
            );
        }
        println!(
            " {:.1} for a table",
            best(1, |nth| Verifier::new(engine, 1).prepare([public[nth]]))
        );
    }
}

/// `work` does this many, from the one that it is given.
fn best(group: usize, mut work: impl FnMut(usize)) -> f64 {
    let run = |first| {
        let begun = Instant::now();
        (first..first + RUN).step_by(group).for_each(|nth| work(nth % KEYS));
        begun.elapsed()
    };
    (0..3 * KEYS).step_by(RUN).map(run).min().unwrap_or_default().as_secs_f64() * 1e6 / RUN as f64
}

//! Times each library's Ed25519 signer on a message of 47 bytes: `cargo run --release`.

use std::{hint::black_box, time::Instant};

use ed25519_dalek::Signer;

fn time(name: &str, sign: impl Fn(&[u8]) -> Vec<u8>) {
    let round = |nth| {
        let begun = Instant::now();
        (0..100).for_each(|_| drop(black_box(sign(&[nth; 47]))));
        begun.elapsed() / 100
    };
    println!("{name}: {:?} {:02x?}", (0..200).map(round).min().unwrap(), &sign(&[0; 47])[60..]);
}

fn main() {
    let seed = [7; 32];
    let key = ed25519_dalek::SigningKey::from_bytes(&seed);
    time("ed25519-dalek", |it| key.sign(it).to_bytes().into());
    let key = ring::signature::Ed25519KeyPair::from_seed_unchecked(&seed).unwrap();
    time("ring", |it| key.sign(it).as_ref().into());
    let key = aws_lc_rs::signature::Ed25519KeyPair::from_seed_unchecked(&seed).unwrap();
    time("aws-lc-rs", |it| key.sign(it).as_ref().into());
    let key = graviola::signing::eddsa::Ed25519SigningKey::from_bytes(&seed).unwrap();
    time("graviola", |it| key.sign(it).into());
}

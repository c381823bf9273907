//! Keeps free memory faulted in, so that a step in the load need not wait for the kernel.
//!
//! A virtual machine's host provides each page when it is first touched, and one huge page can then take
//! 20 ms. A step to a million transfers a second needs dozens, on threads that every transfer waits for.
//! See `journal/decisions/spare-time.md`.

use std::{
    hint::black_box,
    thread,
    time::{Duration, Instant},
};

use kestrel_ledger::fault_in;
use kestrel_net::memory_size;

/// A little more than such a step takes.
const BYTES_MAX: usize = 160 << 20;
/// A small ledger, as in development, stays small.
const BYTES_PER_ACCOUNT: usize = 64;
/// The allocator gives all its free memory back every ten minutes. It is faulted in again within this time.
const INTERVAL: Duration = Duration::from_secs(20);
/// A rising load uses it up, so it is also made good after this many requests. Each adds up to 300 bytes.
const REQUESTS_BETWEEN: u64 = 100_000;
const LOOK_INTERVAL: Duration = Duration::from_millis(250);
/// The allocator would give a very large allocation back at once.
const PIECE_BYTES: usize = 1 << 20;

/// Faults in the memory that the allocator would give out next. That is free again beforehand, or other threads would have
/// to fault in their own meanwhile.
fn prefault(bytes: usize) {
    let piece = |_| black_box(Vec::<u8>::with_capacity(PIECE_BYTES));
    let pieces = Vec::from_iter((0..bytes / PIECE_BYTES).map(piece));
    let starts = Vec::from_iter(pieces.iter().map(|piece| piece.as_ptr().addr()));
    drop(pieces);
    starts.into_iter().for_each(|start| fault_in(start..start + PIECE_BYTES));
}

/// Runs for ever, for a replica that has booted with so many `accounts`. `requests` counts the final ones.
pub(crate) fn keep_prefaulted(accounts: usize, limit_bytes: usize, requests: impl Fn() -> u64) {
    loop {
        let (began, first) = (Instant::now(), requests());
        prefault(reserve_bytes(accounts, memory_size::resident_bytes(), limit_bytes));
        while began.elapsed() < INTERVAL && requests() < first + REQUESTS_BETWEEN {
            thread::sleep(LOOK_INTERVAL);
        }
    }
}

/// It takes at most half of the room below the limit, past which the replica would close connections.
fn reserve_bytes(accounts: usize, resident_bytes: usize, limit_bytes: usize) -> usize {
    let room = limit_bytes.saturating_sub(resident_bytes);
    accounts.saturating_mul(BYTES_PER_ACCOUNT).min(BYTES_MAX).min(room / 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_reserve_is_small_for_a_small_ledger_and_never_reaches_the_limit() {
        for (accounts, resident_mib, reserve_mib) in
            [(1000, 50, 0), (3_000_000, 400, 160), (3_000_000, 960, 20), (3_000_000, 1200, 0)]
        {
            assert_eq!(reserve_bytes(accounts, resident_mib << 20, 1000 << 20) >> 20, reserve_mib);
        }
    }
}

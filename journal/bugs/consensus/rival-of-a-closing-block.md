# A restored leader with a rival of a closing block never catches up

**Status:** fixed.

## How it showed

Seed 312 of the simulator's `epochs` family made no progress. Replica 0 had led when its machine was saved, and was restored after its own block 310 had closed the epoch.
It cut another block 310 in the same term, found out that it was restored, and started again. It then learned every handover, and stayed at block 305 for good.

## Cause

Between epochs a replica pulled blocks only if its log lacked the closing block's term and height. The rival has both. The certificate waited for a peer's bytes, which alone tell a rival from a wrong result, and nothing asked for them.
Release 0.3.0 has the same lines. That the replica was released, and that one voter was left, played no part.

## Fix

It also pulls if its header at that height is not the handover's. The peer's block then exposes the rival, and the replica gives it up and starts again. If the bytes are equal, it has miscomputed, and stops as diverged.

## Test

`a_leader_that_starts_with_a_rival_of_a_closing_block_finds_that_out`, in `crates/replica/src/recovery/tests/restored.rs`.

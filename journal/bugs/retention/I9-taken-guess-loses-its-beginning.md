# I9: A guess that was taken above the floor passes for a sound clock after damage

**Status:** fixed.

## How it showed

The ledger's time had jumped, and the wall clocks were still ahead. A replica with a short retention took a peer's guess from after the jump, and saved it. It could not yet delete its older blocks,
since their segment held the newest block too. Its file `history-clock` then lost its second frame. After a restart it gave its clock to a peer with no clock and a retention of a day, which deleted blocks that were seconds old.
This was shown on `History` alone. By reading, a rollback to an older release drops that frame too.

## Cause

A saved clock without that frame counts as begun at the floor. That was safe while no clock began above its holder's floor. Since [I6](I6-rebuild-fetches-past-retention.md) one can,
until retention has raised the floor. That usually follows at once.

## Fix

A clock that began above the floor is not saved. A start would ignore it anyway.

## Test

`a_guess_that_was_taken_above_the_floor_ages_no_peer_after_damage` in `crates/node/tests/workers/ages.rs`.

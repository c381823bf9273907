# K33: A member that went on paying was never told of a fork

**Status:** fixed. A token below the floor that a caller gives is too old. A client's own session token is checked there only by its height.

## How it showed

An independent test of the known bugs put two disks of three back. A member that had been told of 20 lost payments paid on, and then read a balance without them and with no error.

## Cause

Any higher checked token replaced the client's own, even one from the forked ledger.

## Fix

When a replica's stream ends, or it stops serving, both clients set their token aside. Once a higher one has replaced it, the next session read presents it first.

## What was tried or ruled out

Checking at every replacement would add a read to every answer.

## Test

[`paying_member_is_never_told_of_a_fork.py`](../../../check/cases/paying_member_is_never_told_of_a_fork.py) and, for Rust, `a_token_that_is_replaced_across_streams_is_presented_until_it_is_accepted`.
[`lost_token_passes_below_the_floor.py`](../../../check/cases/lost_token_passes_below_the_floor.py) gives a token below the floor.

## Cost

A session read takes one more round trip for each replica that was lost since the last, up to 64.

## What remains

Beyond 64 such tokens, a new one takes the place of the last. A replica that lacks a token's header still checks only its height, which the script shows with `--floor`.

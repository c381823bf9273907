# A batch with a recent `since` was refused within its credit

**Status:** fixed.

## How it showed

An idle cluster refused 180 of 400 single payments as `overloaded`, if each named the time of its instruction. A bank with a small limit on history could not pay at all after 155.

## Cause

A time after the newest block needs a barrier, which came out of the member's allowance for reads and out of its history.

## Fix

An admitted batch gets its barrier for nothing once the gateway's own clock has passed its time, since it is about to make a block anyway. It first waits for a time that is up to 5 s ahead. One that is further ahead still pays, or it would be a free block for an attacker.

A search needs no barrier for a time that is not far ahead. A member that cannot pay for the barrier of an unknown token waits for that height.

## Test

`batch_with_a_recent_since_is_refused_within_its_credit.py`.

## Cost

On an idle ledger such a batch makes two blocks, as before, and the first is no longer charged.

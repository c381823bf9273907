# A released voter stayed closed after `kestrel open`

**Status:** fixed.

## How it showed

An independent test of the guards recovered and opened a cluster. A released voter went on refusing reads, even after a restart.

## Cause

A released voter closes itself when most voters are closed, and `open` tells only the voters.

## Fix

A released voter also opens, once recent reports show that most voters serve and are open. Orders that it obeyed as a voter no longer keep it from following them.

## Test

[`released_voter_stays_closed_after_open.py`](../../../check/cases/released_voter_stays_closed_after_open.py) fails on 0.2.0, and holds now.

## Cost

There is none.

# Z1: Two processes of one replica took the same generation

**Status:** fixed.

## How it showed

A replica was replaced while its old process still ran, and their recovery rounds overlapped. Both became trusted, and a partition then made two blocks final at one height. It was seen with five replicas in one process.

## Cause

A round's generation is made of the highest term that its first phase finds. One process finished that phase and was cut off, the other ran a whole round with the same term, and the first then went on.

## Fix

A peer believes one process of a replica at a time, and goes back to another only when that answers a new challenge. So a process that is challenged now gives up a round that still needs that peer, as it does when the
peer restarts. At each peer, one process's two phases then lie wholly before the other's, and the later finds a higher term.

## Test

`two_processes_whose_rounds_overlap_do_not_take_the_same_generation`.

## Cost

A late challenge can make a round begin again. The wire is unchanged. The model checker has one process for each replica, and so does not cover this.

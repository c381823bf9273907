# A page never arrived over a thin line

**Status:** fixed.

## How it showed

An independent test of the clients read a feed of 1,000 payments over a line of 256 kbit/s. The page takes 4 s of that line. Both clients pulled 1.9 MB in a minute, gave no entry, and called every replica silent.
So did Python's `log()` at 4 Mbit/s, and `kestrel backup` at 1 Mbit/s.

## Cause

A client pings a replica that has taken 250 ms over a read. The pong waited behind the page, so the client dropped the read and asked the next replica for the same page.
The limits of 8 s on an attempt and 3 s on a page of a feed were fixed too.

## Fix

A read that has lost three voters gives the next a grace of 12 s, which doubles with each further loss. Within it, silence does not end the attempt, and neither do the two limits.
A broken connection, a replica that says it does not serve, and the caller's deadline still do. If a read with a grace takes over 2 s, the client's reads of the next minute begin with twice that time.

Counting received bytes as a sign of life would waste less. It was not built, because gRPC does not show them to Python.

## Test

[`thin_line_never_carries_a_page.py`](../../../check/cases/thin_line_never_carries_a_page.py) holds, also with `--python`, `--log` and `--backup`.

## Cost

The first large page is still asked for four times. For a minute after a slow page, any read waits twice that long for each replica that hangs: a balance took 15 s to pass two. `a_slow_page_does_not_keep_other_reads_at_a_replica_that_hangs` is expected to fail.

A first fix gave the grace after two losses, and counted observers. An independent test of it had a read on a fast line end as unknown beside five sound voters (`read_waits_for_a_dead_voter_after_two_dead_observers.py`).
A client on a thin line leaves a silent replica later, for reads only. A page must still fit within the caller's deadline.

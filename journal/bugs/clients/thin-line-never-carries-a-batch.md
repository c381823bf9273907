# A full batch never left over a thin line

**Status:** partly fixed. It takes a deadline of over 10 s.

## How it showed

An independent test of the clients paid 1,024 names over a line of 128 kbit/s. Python's client filled the line for its whole deadline, and nothing was paid.
`kestrel file send` did the same at 256 kbit/s: it sent 1.9 MB in a minute, and paid none of 3,000 rows.

## Cause

Silence was counted from when a message was queued, but a gateway owes no keep-alive until all of it has come. So the client sent the batch to one replica after another, over the same line.
[Pages that came down](thin-line-never-carries-a-page.md) had the like.

## Fix

A client that has left three gateways in a row for silence, with no reply between, suspects its line. It then allows 2 s of silence for each 8,000 bytes of a message, up to 12 s, and doubles that with each of four further departures.
It also closes a message at 256 requests. The first reply ends the suspicion, unless a large message has been slow within the last minute.

## Test

[`thin_line_never_carries_a_batch.py`](../../../check/cases/thin_line_never_carries_a_batch.py) for Python, and [`thin_line_never_carries_a_file.py`](../../../check/cases/thin_line_never_carries_a_file.py) for Rust. Each pays all in about 20 s.

## Cost

The first batch is still begun four times. After three silent gateways, a client with a large batch leaves a fourth later. The Rust client still leaves at once if another replica reports it down, and so does Python's.

At first the doubling outlasted a reply, and an independent test had failovers at 1 Mbit/s take 13 s, then 25 s (`each_failover_on_a_slow_line_takes_twice_as_long.py`). A reply now ends it, and a client that has timed its uploads allows three times the longest.

## What remains

A later independent test kept the default deadline of 10 s. The three abandoned copies then fill the line until the run ends, so a run seldom pays a row. `thin_line_carries_no_file_in_the_default_deadline.py` is expected to fail.
`file send` could begin with a few rows, and send more as answers come. That was not attempted.

That case first counted the bug as fixed if two runs paid any row, and so it held once in CI. Three copies of a batch take 10.5 s of the line, which is only 5% over the deadline.
Side by side on five busy cores it held 2 times in 20, both at aebb9ef3 and at e98f2fa7, and a lucky run paid about 1,024 rows of 3,000.
It now demands that one run pay all of that file, and then of four more whose batch alone takes 19 s. It failed 20 times in 20, and so did those four files without the first. With `--control` it holds.

# A review of timelines in requests, checked tokens and cuts

Someone who did not write them read these changes, and then tried them on three real replicas.

## What broke

| What happened | Cause | Now | Test |
|---|---|---|---|
| A first run of `kestrel transfer --timeline` said "Nothing was recorded now" of a payment that it had made. Both clients documented the same, and Python's error was an `Invalid`. | The recovery kept the first send, and the client's own retry was told `recovered`. | `recovered` says that the request may have settled, and is no `Invalid`. | `recovered_command_has_paid.py` |
| With the new profile, a logbook paid one invoice in both of two ledgers. | Only a call that named no timeline was kept out of an ended one. A logbook names whichever the cluster reports. | The clients neither accept nor send an ended timeline. | `logbook_pays_in_the_second_ledger.py` |
| `recover --keep` would finish a cut that an earlier run had begun, although other disks still held the blocks. This was only read. | The unfinished cut took precedence over the flag. | It refuses. | `an_order_to_keep_does_not_finish_an_interrupted_cut` |
| A program that replays its logbook after a recovery pays a refused name and its replacement. | A logbook keeps no answers. | Fixed. Both logbooks sync a refusal to their file before they report it, and afterwards only look that number up. | `replayed_logbook_pays_a_refused_name.py` |

The first could also have ended as unknown whenever the client had sent the batch twice. That was not chosen: the caller must look the number up either way,
and "unknown" would tell it to repeat a call that can never succeed.

## What held

- Through two recoveries: an open session, an open logbook, the first profile, kept tokens at every replica, and the command line of 0.1.0 in turn with the new one on one directory of leases.
- After a restore of that ledger: kept tokens, also at the backup's own height, a retry, the logbook, and `verify --online`.
- Two replicas in turn lost their log and both files of their timeline, and served again (Y7).
- By reading only: a cut spares every block that a disk knows to be certified, and a lagging replica catches up before it says `forked`.
  A cut does drop acknowledged payments that only the lost disks had certified, as the command warns.

A migrated ledger was not tried. `bootstrap`, `recover` and `open` count a replica that has served once, even if it restarts while they wait for another.

## The steps of CI

Every test command, seed, rate and duration of the old `.ci/run` is in `.ci/steps.toml`, and the four profiles of nextest cover the whole suite.
Two things are gone on purpose: the check that four experiments compile, and seven planted bugs of the old retention and the old clock.

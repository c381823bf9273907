# A review of the logbook's marks

It attacked the last repairs of [W3](../bugs/clients/W3-two-holders.md), [J3](../bugs/clients/J3-token-too-low.md) and [E6](../bugs/clients/E6-dial-outlives-a-power-cut.md), and found C1 to C8 in the [index](../bugs/README.md).

## What held

- Random histories were run with the Python logbook and a stand-in ledger, with crashes between requests, recoveries in the middle of calls, restores, retention and retirements.
  With three copies of one file, and losses that keep a first part of the log, 50,000 gave no double payment and no false "settled".
- Without retention or retirements, 10,000 such histories never refused a logbook that had no copy.
- Three Python clients whose dials stalled or were refused left no thread and no descriptor behind when they were closed. Without gevent, the search for gRPC's socket neither closed a descriptor nor changed its blocking mode.
- One file went from the Python client to the Rust client and back, on three real replicas. Each name was paid once, and neither client sent a mark.
- The Python repairs of W3 and J3 were undone in turn, and their tests failed. Two parts had no test: that a star over a payment counts only under a current stamp, and that lost stars
  are synced away before the stamp is written. Both now have one in `test_marks.py`.

The Rust repairs were not undone. No power cut or torn write was simulated.

## A later attack on M3 and C13

It found no name that was paid twice, and no false "settled", `Conflict` or `Retired`. It did find a needless refusal, [C14](../bugs/clients/C14-child-keeps-the-lock.md). Its scripts are not in the repository.

- **On three real replicas,** 20 runs each followed 36 pairs of copies through four recoveries or restores from a `--recent` backup. Each began with a leader that had really been cut off, and whose log held the losing copy's binding.
  Retention differed between the replicas, and some client numbers were retired. Each opening took the Rust or the Python client and a replica at random, and a quarter of the calls could be killed part way.
  With the pledge taken out of the Python client, the one run that was repeated gave a false "settled".
- **On a stand-in ledger,** 467,000 histories ran the Python logbook, the Rust logbook's own code, or both in turn on the same files. Any request could be delayed, lost or overtaken by a recovery, and files were copied, emptied or lost a star.
  Faults were planted in the Python client, with about 10,000 histories for each. Undoing the pledge was noticed 21 times, and undoing C13 or the reading of the feed once each.
  Undoing [C12](../bugs/clients/C12-repeated-opening-takes-a-sum-back.md) or the second look for pledges was not noticed, so such rare faults may have been missed.

On the real replicas, no recovery came in the middle of a call. No write was torn, and no file was copied while it was being written.

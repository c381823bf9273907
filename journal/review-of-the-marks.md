# A review of the logbook's marks

It attacked the last repairs of [W3](bug-W3-two-holders.md), [J3](bug-J3-token-too-low.md) and [E6](bug-E6-dial-outlives-a-power-cut.md), and found C1 to C8 in the [index](README.md).

## What held

- Random histories were run with the Python logbook and a stand-in ledger, with crashes between requests, recoveries in the middle of calls, restores, retention and retirements.
  With three copies of one file, and losses that keep a first part of the log, 50,000 gave no double payment and no false "settled".
- Without retention or retirements, 10,000 such histories never refused a logbook that had no copy.
- Three Python clients whose dials stalled or were refused left no thread and no descriptor behind when they were closed. Without gevent, the search for gRPC's socket neither closed a descriptor nor changed its blocking mode.
- One file went from the Python client to the Rust client and back, on three real replicas. Each name was paid once, and neither client sent a mark.
- The Python repairs of W3 and J3 were undone in turn, and their tests failed. Two parts had no test: that a star over a payment counts only under a current stamp, and that lost stars
  are synced away before the stamp is written. Both now have one in `test_marks.py`.

The Rust repairs were not undone. No power cut or torn write was simulated.

# The outside check no longer accepts `invalid` for a mistimed transfer

**Status:** a second reader found these as strict or stricter, except the simulator's oracle under rules 2. That now allows an undated request to be mistimed only under rules 3.

**Summary:** The outside check now holds every `INVALID_ARGUMENT` to its promise, and expects the rest of a batch to be mistimed under rules 3.

It used to excuse that code if its detail named `created_s`. Such a detail now comes with `UNAVAILABLE`, and the log must still show a mistimed attempt.

Under rules 3, a request behind a mistimed one must be mistimed unless it is a repeat. The reference model has the same rule, and holds back the rest of a retired client's batch too. Nothing changes for rules 2.

The simulator used to demand that every mistimed request be dated. It now demands that of the first in each batch, under any rules.

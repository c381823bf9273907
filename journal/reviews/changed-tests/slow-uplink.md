# The case of a slow uplink waits for its load

| Test | Change |
|---|---|
| `leader_with_a_slow_uplink_stays.py` | Before its fault, it demanded 90% of the load in the first five seconds. It now waits up to 30 s for five seconds that carry as much. The fault, its duration and the verdict are unchanged. |

The change was written during a hunt for racy cases, and read against the old case when it was merged. The load lasts 120 s, so it still outlasts the wait, the fault and the control.

An independent check found it as strict. The threshold is the same, and the longest wait, the fault and the control take 105 s together.

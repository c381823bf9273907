# The restart that a storm excuses

| Test | Change |
|---|---|
| The storm's rule "no replica mistakes a fault for a restore" | It forbade every line `the replica restarts`. It now excuses two reasons, and only after a wrong wall clock and enough reboots ([T21](../../bugs/tests/T21-storm-forbids-a-documented-restart.md)). |

## The verdict of an independent check

**The old rule was wrong, and the new one is as strict as the promise.** The runbook has said since the rule of doubt, commit `6cd2b7c4`, that wrong wall clocks cause a restart "only if no peer that has stayed up can answer".
The new rule demands the logged reason, a clock that was stepped in that round or the one before, and a reboot of the replica or of four others. Every other reason still fails the storm, and so does a panic.

The restart is harmless. The replica gives up its boot marker and recovers as after a reboot, which can only make it count for less. It does so only while it hears four peers, and all other rules still judge the answers and the stalls of that round.

The rule is wider than the runbook in two small ways. It adds up the reboots of two rounds, and it does not ask whose clock was wrong. So it would miss a needless restart in such a round, but in no other.

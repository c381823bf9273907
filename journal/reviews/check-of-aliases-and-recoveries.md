# A check of aliases, tokens and instructions from before a recovery

**Summary:** Two independent tests on real processes found ten faults in these fixes. Eight are fixed, and two are known issues.

| Finding | Now |
|---|---|
| Python paid again what a connector of 0.4.0 had paid below the floor | [Fixed](../bugs/clients/python-aliases.md) |
| Python sent a recall with a text twice, in a long batch or a race | Fixed likewise |
| A long batch from Python never paid under a low limit on its rate | Fixed likewise |
| Python refused an id that was derived from an earlier payment's UUID | Fixed likewise |
| A connector of 0.4.0 pays again what a short call from Python has paid | Open. A claim would stop it, but would [put a refusal in the feed](../decisions/aliases.md) for each payment |
| A process that ended during a login left no note of a refused PIN | [Fixed](../bugs/clients/stale-pin.md) |
| What was refused before a restore settled after it | [Fixed](../decisions/instructions-from-before-a-recovery.md) |
| An acceptance that was refused before a recovery settled after it | Fixed likewise |
| After a recovery, new messages with a local time were refused for 14 hours | Fixed likewise |
| JSON from a clock that is up to a minute fast passes for new after a recovery within that minute | Open. Allowing for that would refuse every new instruction for a minute |

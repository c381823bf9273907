# One clock that jumped ahead made three sound replicas give up their boot markers

**Status:** fixed.

An independent test of the core stopped three of seven replicas, and moved a fourth's clocks 3 s ahead. That one accused the other three of having lost time. They could not find a majority that agreed with them within a second,
so each restarted as if it had been restored. With two more replicas back, six settled nothing.

An accused replica now goes on waiting if its accusers were in touch when the doubt began, and are outnumbered by those that were in touch and agree. It takes no part meanwhile. A fifth replica then decides the matter either way.
One that comes without its boot marker does not count, because it has no reading from before the doubt and would agree with any clock.

The finder proposed that the accuser withdraw once its peers have refuted its gap. The four would then not stall at all. But the accuser sees just the same if it was stopped and cut off, and the three were restored
from snapshots of that moment. They may then have forgotten a payment, so we chose the stall.

The cost is that three machines which were paused together, while three others are down, must be restarted before the operator can vouch for them.

The tests are `one_clock_that_jumps_ahead_unseats_three_sound_replicas.py` and `within_a_bare_majority_those_that_one_clock_accuses_wait_for_a_fifth_replica`.

## Why the stall has no fix

J is the accuser, and X, Y and Z are the accused. None of the four has heard A, B or C for a while. Take two runs that agree up to some moment.

- **The jump.** A, B and C are down. All of J's clocks jump 3 s ahead, as they do when their common counter jumps. The four should go on.
- **The restore.** Snapshots of X, Y and Z are taken, and J's process is stopped for 3 s. A returns, acknowledges a payment with the three, and crashes. The three are restored, and all messages since are lost.
  Three restores are tolerated, so the four must not go on.

Each of the four has the same memory, disk, clocks and messages in both. `one_jumping_clock_stalls_a_bare_majority.py` is therefore expected to fail.
It moves only the raw clock, which J could tell from its other clocks. That was not attempted, since Linux derives all of them from one counter.

## A second reading of the argument

It proves a stall only until the wall clocks are corrected. J's then steps back in one run, and the other three step ahead in the other. Using that was not attempted.

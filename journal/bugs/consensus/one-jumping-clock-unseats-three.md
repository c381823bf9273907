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

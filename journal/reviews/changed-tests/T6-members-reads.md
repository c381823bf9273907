# Changed tests: the review of T6's test

The same runs, on a crowded machine, were judged by both rules. The honest load took 0.03 to 0.09 cores.

| A look is charged | The attacker's share | The old rule fails | The new rule fails |
|---|---|---|---|
| As it is now | 0.022 to 0.038 | 0 of 5 | 0 of 5 |
| Without the 10 µs | 0.020 to 0.044 | 0 of 5 | 0 of 5 |
| Five times, without the 10 µs | 0.056 to 0.071 | 0 of 5 | 0 of 5 |
| Once, without the 10 µs | 0.124 to 0.137 | 1 of 5 | 5 of 5 |
| Not at all | 0.133 to 0.176 | 4 of 5 | 5 of 5 |

The old rule missed a defence that was gone, and the new one did not. But the old one once caught the third row, with a dearer honest load, and the new one cannot: its limit is twice the promised twentieth.
The test of the 10 µs passes a weight of its own, so nothing now holds `LOOK_WEIGHT` to that promise. A unit test that `MEMBER_CORES / LOOK_WEIGHT` is at most 0.05 would, on any machine.

The new rule also subtracts any work that reads make every replica do, such as a block for each. To be as strict there, the test should check that the attack's reads write nothing.
Neither rule checks that the attacker was served at all. The new one no longer notices that execution as a whole has become dearer, which was never its claim.

All three were then added: the build fails if `MEMBER_CORES / LOOK_WEIGHT` is over 0.05, `reads_with_a_token_add_no_blocks` makes the attack's read on an idle replica, and the test demands that the attacker was served.

# Changed tests: since 66949ec

**Summary:** No limit was loosened without a record, but one recorded change had left a scenario unable to fail.

A second engineer read the changes to the tests of `sim`, `transport`, `replica`, `server`, `lab` and `cli`, and to the simulator's oracles. Of the tests inside source files, and of `after_recovery.rs`,
only the deleted assertions and constants were read.

[Cheaper blocks](keyed-sums.md) in `Costs::LEDGER` took the point out of `the_stages_of_full_blocks_overlap`. It offers 1,750,000 transfers a second, and demands 1,300,000.

| Cost of 1,000 transfers | The stages overlap | They do not |
|---|---|---|
| 0.5 ms | 1,747,500 | **1,748,000** |
| 0.9 ms | 1,615,500 | 1,085,000 |

The test now sets 0.9 ms itself, which makes its comment true again. Its limit and load are unchanged, and it passes on the seeds 0 to 20. The other scenarios that use `large()` were not measured in this way.

The oracles' new exemptions are for new answers. `Denied` and `Mistimed` must match a final block, and requests without a number go to the oracles for payment ids and offers.

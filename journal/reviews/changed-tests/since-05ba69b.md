# Changed tests: since 05ba69b

Every change to an existing test, to the simulator and to chaos, up to 26d5e15, judged by someone who made none of them.

| Change | Verdict |
|---|---|
| e533839: `light_members_pass_a_full_window_but_not_without_bound` went with the gateway's queue | **Not as strict; replaced.** Its turns and its light members have successors, but nothing tested its bound on them together, and the system had lost that bound. The bound is back, and `an_outage_does_not_let_light_members_pile_up_without_bound` counts exactly what is held. |
| 686736d: `a_crash_during_a_fetch_leaves_the_old_state_or_the_new` lets a draft survive the boot | The old demand contradicts resuming, and the new ones go further: each crash is followed by a save and by a fetch. **But it excused any draft after any crash; tightened.** Only the fetch's own may survive, and only beside the old state. |
| 645db59: the simulator starts each monotonic clock anywhere in a day | It finds times that leak from an old life. **But no life began near zero any more, as every real one does; tightened.** Half do again. |
| aef0bd0, 645db59: the oracle checks `current_at` and spent ballots; a planted bug that is missed always fails the run | Stricter. |
| e533839: the simulator draws `gateway_requests` for `burst_requests` | As strict. The same odds and the same small value, for the setting that took the old one's place. No deadline or bound moved. |
| 535c612: chaos cuts the power | Stricter. No check or limit moved. It is one more kind to draw from, so a seed of the default mix no longer means what it did. |
| cd41971: the model releases only so many expired holds in a block, and reads hide the rest | Right. It follows a deliberate change of [the rules](../../../docs/rules.md). Headers, effects and reads must still be equal. |
| e533839: the pace's test expects `CROWD_PAUSE_MAX` | The same 30 ms under a new name. |
| 9cafbff: the greeting is of version 3, and the unknown one is 99 | Right. The wire changed, and the bytes are still pinned. |
| 3c32c87: the replica's tests take their delays from `wan7.csv` | The same 49 numbers. |
| 055143a: `dev_keeps_its_data_revives_a_killed_replica_and_leaves_no_process_behind` | Stricter. It kills the same process, and also tries a second `dev`. |
| abe8ea1, 273640f: the history's model chain and the fuzz target `disk` share code with new tests | As strict. They make the same draws and the same replacements. |
| 130491a: `it_leaves_a_paused_replica_within_200_ms_and_warms_another_spare` waits 2,020 ms for the new spare, not 20 | **Looser, and the test was not wrong: the client changed on purpose**, so that thousands do not shake hands at once. Leaving within 200 ms is still demanded. The wait is a number again, so that it cannot drift with the client's constant. What the 20 ms guarded has its own test, `a_second_failure_before_the_spare_is_replaced_costs_only_a_connection_more`. That connection is a real cost, for up to 4 s after a failure. **Undone since:** the test has its 20 ms back, and the client waits only in proportion to the crowd that its replica reports. |
| e533839 and after: three new scenarios of floods were reshaped before they landed | Their first limits were guesses. For a slow majority the worst wait was first bounded at 500 ms, then 300, 700 and in the end 350, with 250 added for after 1.5 s; two faults of the system were mended meanwhile. The shares of two flooders were first compared over the whole run, in which one has a head start, and are now each held to 23,500 a second over the last 4 s. Told by their author, and judged below. |
| c8e10d2: the log's crash test also runs on files that grow in strides | Stricter. The old run is kept whole. |
| 9f4497f, bee4238, 26d5e15: the stage can jam a link; tests of links and of the route follow new signatures | As strict. No assertion or time moved. |

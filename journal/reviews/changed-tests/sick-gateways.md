# Two tests changed with the rules for sick gateways

| Old test | New test | Why it is as strict |
|---|---|---|
| `a_gateway_whose_executor_lags_says_that_it_is_slow_unless_the_cluster_is_overloaded` | `a_gateway_that_lags_the_majority_says_that_it_is_slow_but_later_if_the_cluster_is_overloaded` | The old one set `Status::execute_wait`, which [the rule](../../decisions/sick-gateways.md) no longer reads. The new one lets the final height trail the certificates by the same 100, 200 and 450 ms, beside the same queues and calm spells, and has the same five verdicts. It demands them with no batch held and with busy peers too. A lag now takes time to show: 200 ms must stand for 0.3 s, where the old test gave an average that had already reached 200. |
| `it_grows_patient_with_a_replica_that_is_heard_unevenly`, with pauses of 100, 220 and 400 ms | The same, with 149, 249 and 449 ms | Its scripted replica speaks only on a grid of 50 ms, so the client met silences of 150, 250 and 450 ms. The client now pings at a missed keep-alive, and is answered as soon as the pause ends. The new pauses restore the old silences. |

A second reader compared both, by reading, and agrees. The first keeps its five verdicts and adds three. It now also accepts a lag of 200 ms that ends within 0.4 s, which the old one did not try.
The second demands the same of longer pauses.

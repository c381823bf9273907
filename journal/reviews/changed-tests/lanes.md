# Tests that changed with the lanes and the framer

These changes, from `9c899c88` to `1dc33868`, had no page. An independent check read each against the test that it replaced.

| Test | Change | Verdict |
|---|---|---|
| Two tests of signatures in `admission` | They fetch the next signature, check it and report the result, as a gateway now does. | As strict. |
| `a_task_moves_to_the_pool_while_it_fills_its_thread_and_back_once_it_rests` | It went with the pool. Its successor demands the same moves between lanes. | As strict. |
| The test of urgency | Only a message changed. An open feed no longer counts as a read, by design. | As strict. |
| `random_frames_cut_anywhere_mean_the_same_as_to_h2_alone` | The first bytes of a frame that is too long are no longer sent with the frame before it. | Narrower, and rightly: the reference itself then drops a reset. The frame is still cut anywhere. |
| The framer's other tests | Only hot streams are framed, so they run hot and cold streams side by side. One seed in eight repeats its calls 60 times on one connection. | Stricter, since a window that is lost with a stream now adds up. |

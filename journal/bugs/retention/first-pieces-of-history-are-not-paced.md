# The first requests for history were not paced, and their answers held up final blocks

**Status:** fixed.

An independent test of the core found this. Two new voters on links of 2 Mbit/s were copying the history when the third crashed, and nothing settled for over 100 s.

A request was charged to the pace by the size of the blocks that had come so far, and so cost nothing until one had come. Its answer can hold 1 MiB, which takes 8 s on such a link.
It was asked for again each second, and the copies queued at the source, ahead of the few final blocks that the other voter lacked.

A request of unknown size is now charged as a full answer. At the default rate that is 17 ms, once. On a link of 2 Mbit/s, a first request that is lost is repeated after 8 s.

Final blocks still share one lane with the history. Four newcomers that copied from one source at 8 Mbit/s therefore stopped serving, since each paced itself as if it were alone (`newcomers_on_a_thin_link_delay_final_blocks.py`).
A source now puts into one answer what it copies in a twentieth of a second, and an answer that takes over half a second halves the requests that its source may owe.
Asking for small pieces was not enough: their size is judged by the last blocks, and the newest are nearly empty.

The tests are `copying_history_on_a_thin_link_stalls_a_majority.py` and, in `crates/node`, `requests_of_unknown_size_are_repeated_no_faster_than_a_thin_link_carries_their_answers`.

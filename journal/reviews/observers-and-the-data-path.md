# A review of observers and the data path

**Summary:** Three defects were fixed: no observer could start in a restored cluster, one went on trusting a removed source, and one message could take about a hundred megabytes.

## Findings

Each was reproduced on real processes.

| What happened | Why | The fix, and its test |
|---|---|---|
| In a restored cluster, every new observer exited with 78. | It shares the voters' genesis, and so demanded the history that `kestrel restore` writes only for them. | It fetches that from its peers: `an_observer_joins_a_restored_cluster_and_serves_the_history_from_before`. |
| An observer kept its links to a source that had been removed, and so went on taking that one's word for surveys. | Only the end that accepts a link consulted the roster. | The end that dials does too: `an_observer_hangs_up_on_a_source_that_has_been_removed`. |
| A member's message of 2 MiB took 95 MiB before it was refused, on a build without columns. By the sizes of the types, columns double that. | Batches were counted after decoding, and signatures and columns had made an empty one much larger. | They are counted first, and it takes 6 MiB: `a_message_with_too_many_batches_is_refused_before_they_take_memory`. |

## What stays

These come from reading the code.

- A source that has been taken over can confirm surveys while it withholds blocks, and that of its own removal among them. Its followers then give stale reads until it is stopped or cut off. `SECURITY.md` now says so.
  To close that, an observer would have to pull from a voter that has long been ahead of its source.
- Requests within a batch are still counted after decoding. Empty ones take about the fifty times their size that `LARGE_DECODES_MAX` allows for.
- Whoever has recorded the tokens of a thousand members can fill the slots for handshakes from one address. Each slot then turns over in five seconds, and not in one.

## What held

- **Surveys.** A read waits for a survey that was sent after it arrived. A peer confirms only surveys that arrived before it was current, and each round reads its clock after it has collected its events.
  `let_observer_reach` only waits, and the check of recency follows it.
- **Observers do not count.** A voter takes only greetings, surveys, pulls and the two workers' messages from one.
- **Wake-ups.** No interleaving of the inbox, the mailboxes and the shared executor was found that loses one. The `unsafe` block in `beat.rs` owns its descriptor.
- **Columns** check every length before they index.
- **Parity.** A new test gives the decoder 30,000 shards that contradict each other. None panics or spoils the next group.
- **Spreading.** Both ends name a piece by the hash of its copy, its offset and its size, and only the sender of an append can fill it otherwise.

Only the point on parity was run. The others were read.

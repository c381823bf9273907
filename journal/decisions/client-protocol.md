# A client protocol that a bank can implement

**Status:** partly replaced by [a required core](contract.md), which makes most of the rules optional.

**Summary:** The gateway decides and the client obeys: a credit, one `Retry`, and rules for failing over that are all in the .proto.

**Chosen:** the gateway decides and the client obeys. Every response carries a credit, every retry is one `Retry`, and the rules for
failing over are in the comment on `Submit` in [ledger.proto](../../proto/kestrel/v1/ledger.proto).

The rules were later [split into a core and options](contract.md), and a client now cancels the stream that it leaves.

## The problem

A third party that wrote a client for the old stream needed 300 lines and this journal. The contract named signals and left out what to
do with them. Our own two clients showed it: they shared no rule for overload, and none for choosing a replica.

| | At `a5b02d1` | Now |
|---|---|---|
| How much to send | Not in the contract. Rust kept a window that shrank at each refusal and grew by a quarter of what was answered. Python held every call for the longest wait that it had been told. | `credit` |
| Whether to retry | Five codes of `Problem` that meant another replica, one that meant a wait, and two verdicts, with pauses of the client's choosing | `retry`: when, which requests, and whether elsewhere |
| How often to send | `pace_us`, up to 250 ms, for a busy thread or a long queue. It stretched the keep-alives too. | `send_interval_us`, up to 30 ms, for a busy thread alone |
| A slow gateway | The client guessed from `settling` whether it was stuck or only queued | Never a reason to move. The gateway says `not_serving`. |
| A silent gateway | "A longer silence means that it is paused", with no timeout. Rust waited 170 ms to 4 s by rules of its own. | The timeout and its backoff are stated, and the spare's `gateways` confirms a silence early |
| Which replica | The nearest | The least sum of the round trip and `Gateway.latency_us`, which differs once replicas are down |
| A new spare | `crowd`, and "a millisecond or two each" | `reconnect_spread_ms` |

## The test of the contract

The Python client was rewritten for the stream, and each question that the comments could not answer became a sentence in them. There were many:

- how to connect at all: the name in the certificate, and what a replica's id is;
- whether a ping counts as owed, and from when a silence runs;
- what to do with a `problem` that has no `retry`, and with the other answers of a reply that has one;
- whether a batch that waits for its retry counts against the credit. It must, or each refusal makes room for the next;
- whether the old stream is closed at a failover. If it is, a client never learns that its alarm was false;
- what to do with no usable replica, and when a bad key is final.

`SubmitBatch` had no `retry`, so its callers still had to know which verdicts are final. It has one now. The author had read the Rust
client, so this is weaker evidence than a stranger's attempt would be. The rules take 380 lines of Python with their comments, which is no
less than before: the gain is that they are written down, and that only the rule on numbers is needed to be safe.

## Python on the stream, or on single calls

The old Python client made one `SubmitBatch` call for each batch and had no thread. It could have been given `credit` and `gateways` in
those responses. But a call has no keep-alive, so it would have needed rules of its own for failing over, which was the problem. Both clients, twice each, on three replicas of
a busy machine, one payment a call:

| | Single calls | The stream |
|---|---|---|
| Payments a second from 1, 32 and 256 threads | 224 to 259; 1,670 to 1,707; 759 to 976 | 364 to 377; 1,904 to 2,186; 1,130 to 1,389 |
| Leaving a paused gateway | 308 to 310 ms | 198 to 200 ms |
| CPU in the first 2 s of idleness | 0.4% | 1.1 to 1.2% |
| Lines | 289 | 630 |

The stream won, at the price of threads. It looks at the time every 5 ms while a batch is unanswered, where the Rust client works out its next
deadline. Each call stays one batch, so one thread's malformed request cannot fail another's. The loser is in the history, at `a5b02d1`.

## The real client in the fault simulation

The simulator's own clients are told which replicas are healed, and try the next one whenever they lose patience. So they could not show that a real
client finds its way. Now two clients of each seed (or the only one) also send through the production `Protocol`, to the production `Session`.
The old ones stay, since they do what the real one never would: they leave calls open everywhere, and read the moment that they are answered.

**It found a bug in 2 of its first 400 seeds.** A client whose replicas had all said `not_serving` waited for their word that they served
again. If their machines then lost power, that word never came, and the client found out at its next ping, 20 s later. Such a replica
is now pinged every 2 s, as often as a dead one is dialled. Python had the same gap, and so had the contract.

**It found a second in 2 of the next 10,000** (2949 and 6935 at `a3eda22`). A gateway whose archive or resolver had hung went on settling new transfers, but never answered a
batch that held a repeat, and a client does not leave for slowness. A deadline for each batch would have brought back the [storm of repeats](lanes.md), and
"no batch finished lately" would let one member's replay of old traffic take a gateway from everybody. So the resolver reports each turn that it takes, and a
gateway stops serving when repeats wait and it has heard of none for 5 s.

## Wrong guesses

- That a Python process could flood a replica past its credit by sending fast. The cluster kept up with it. The test now pauses the majority until the flood is in.
- That the credit is the first bound that a flood meets. A member may have in flight at one gateway only its share of its own
  [burst](member-limits.md), which by default is 533,000 transfers on three replicas and 229,000 on seven. So a client that obeys can still be refused, and the contract says so.

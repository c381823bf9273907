# What a request costs the client

**Status:** current.

**Summary:** A request goes straight into the batch that it travels in, with no task or timer of its own.

**The problem.** The benchmark drives 900 clients in one process at up to 1,000,000 requests a second, on the machine that
also runs the replicas. A task, a channel or a timer for each request would take a core or more, and a fixed wait to fill a
batch would add to a p99 that has 10 ms to spare.

**The choice.** `submit` takes a lock and pushes the request straight into the batch that it will travel in. One task for each
client sends, listens and keeps all the timers, and gives a whole batch's completions to one callback. The futures of
`Client::submit` are built on that, not the other way round. A request that finds the client quiet leaves at once; those that
follow within `linger` share the next message. One client sending 1,000,000/s to one replica for 5 s used **334 ns of CPU a
request**, TLS and system calls included (one run, on a shared machine).

**The limit.** That figure is for full batches. Most of 900 members send too seldom to fill one, and then the cost is that of
a message. A client cannot see this from its own rate: a member at 150/s looks the same whether the cluster takes 60,000/s or
a million. So the gateway tells it. That, and why a sparse sender no longer lingers at all, is in [edge.md](edge.md).

**Overload.** A retry time holds back all of a client's sends. Were it then to send the whole window again, the same part would
be refused again, so an overload also cuts the window to what the gateway did take, and answers grow it back by a quarter each
round trip.

**In Python** there is no stream and no thread of the client's own, so a caller's batch leaves at once, and `SubmitBatch` carries
the pace in its response. Merely sleeping through the pause would have capped a client at 33 calls a second, however many threads
it had, so what they submit during a pause shares one call: the first to come sends it, and hands the others their answers. A
retry goes alone, because it must keep away from the replicas that it has asked. So does each part of a shared batch that was
refused as malformed, so that one thread's mistake is not another's error.

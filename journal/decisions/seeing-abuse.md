# What the operator sees of an attack

**Status:** current.

**Summary:** Latency dated back by the thread's lag; late members are counted; a Misra-Gries sketch names the heaviest.

**The problem.** Under an attack members waited 5.8 s. The latency histogram showed nothing over 25 ms, `kestrel status` said
"healthy", and no line of the log named a member or an address. The options below were weighed by argument; only the chosen were built.

## When a request arrives

The clock started when a handler had decoded a batch. The 5.8 s were spent before that, in the socket and the run queue.

| Option | Why not |
|---|---|
| Start at the read from the socket | It misses the same wait: a busy thread does not read. |
| Start when the task is woken | The thread that is busy is also the one that polls the sockets. |
| The kernel's receive timestamps | Exact for one message. But TCP merges queued segments and keeps the newest time, so a backlog looks fresh. |
| The client sends its own time | It needs agreeing clocks, and a member could set off the operator's alarms at will. |
| **Date input back by the thread's lag** | An estimate, on the long side. It costs a timer every 20 ms, and a clock and two uncontended locks for each read. |

A replica that is stopped for two seconds, with a request in its socket, used to record that request under one second. It now records two
(`latency_includes_the_time_that_a_request_waited_to_be_read`). The time that a new connection spends in its handshake is still not counted.

## When members suffer

A limit on the p99 was the first thought, and is wrong twice. A bank that sends a file of a million has nearly all the requests, and
waits only behind itself. And any fixed number of milliseconds suits one network. So each gateway counts *members* that had a late answer,
and derives "late" from its own round trips: to the leader, plus to its nearest majority, plus 200 ms. It speaks up when over a tenth of its
members are late for over a second, which one change of leader does not cause.

## Who is named

| Option | Why not |
|---|---|
| A series for each member and address | A stranger chooses how many there are. |
| Count-min sketch | It overestimates, so it can name a member for another's traffic. It also needs a heap of names beside it. |
| Space-Saving | It overestimates too: each new address inherits the count of the one that it replaces. |
| **Misra-Gries, subtracting the median** | It only underestimates, is exact up to 1,024 names, and costs one hash lookup. It is forty lines, so we took no library. |

Members and addresses have a sketch each, so that a spray of addresses cannot hide a member. Against such a spray no address stands out,
so the totals by reason are exact counters with an alert of their own. Only a key that has been checked names a member.

The admin port used to say nothing about any member. Its metrics now name the busiest, because an alert that cannot say who is of little
use at night. [SECURITY.md](../../SECURITY.md) says so.

# Each member's share of a gateway

**Status:** current.

**Summary:** A gateway's memory and its readers of the history are each shared by weighted fair queueing. Light members have a reserve, and a read ends by its cost.

## The problem

Two queues were shared with no share for each member. [A crowd's batches took all the memory](../bugs/server/large-batches-shut-light-members-out.md), and [feeds or old statements took all the readers](../bugs/server/resumed-feeds-stop-every-read.md).
Details had made a batch or a block fifty times larger, while both bounds assumed that one is small beside the whole.

The figures are single runs of the scripts that showed the bugs, on four cores of a busy machine. Options with no figure were only reasoned about.

## Memory

| Option | Result |
|---|---|
| Before: no member gets more than it leaves free, not counting the batch itself | A light member waits 7 to 13 s. Equal heavy members make 512 to 8,448 payments. |
| A trial: 8 MiB more, for members that hold under 16 KiB | A light member waits 0.15 s. Heavy members still make 512 to 8,192, and the bound on memory is exceeded. 512 members can fill that reserve. |
| Freed memory goes to the waiting member that holds least | In a crowd all hold nothing. Counting the next batch too would let smaller batches starve larger ones. |
| First in, first out | It is fair in batches, so a member with batches of 20 KiB would get a 26th of another's bytes. |
| Wake the next member's stream when memory is freed | It needs a waker across lanes under the lock on admission. Streams already try again every 50 ms. |
| **Chosen:** a reserve within the bound, and claims in the order of weighted fair queueing | A light member waits 0.09 s, and none of 134 single calls is refused. Heavy members make 4,864 to 5,632 payments. |

- The reserve lets a member in only if it has room for 512 that hold as much. So the threshold falls as it fills, and only a crowd of still lighter members can shut one out.
- The pools are counted apart. If light members could push the total up, they could starve the heavy ones.
- The dynamic threshold stays, on the common part. Fair queueing shares what passes, so batches that stay for seconds would otherwise come to hold everything.
- A refused single batch leaves a claim too, or it would never meet free memory.

**A wrong guess.** The operator at first had half the reserve for batches of any size, so that nothing could delay a suspension. In the test with 100 busy members it then got twenty times its share. Now only its small batches ignore what it holds.

## Reads

| Option | A bystander's statement behind 900 feeds |
|---|---|
| Before | fails after 10 s |
| A trial: drop the reads of callers that have gone | fails after 10 s |
| A trial: end a page at 4 MiB | 1.5 to 2.7 s |
| More threads, or longer timeouts | They only move the threshold. |
| **Chosen:** both trials, turns by fair queueing, and empty pages while a feed waits | 0.03 to 0.15 s |

- A member is charged for the time that it holds a thread. A feed's page is expected to take 5 ms and a lookup nothing, so a lookup also passes a crowd that has yet to have its first turn.
- A feed sends an empty page only if some read has ended meanwhile. On a disk that hangs it stays silent, and its client leaves.
- Short reads would have cut a statement of large blocks into pages of a few entries. So a page joins up to eight reads, each with its own turn.
- A read that may reach the archive is known beforehand by its first height, and goes to 16 other threads. Handing a thread over in the middle of a read would have needed a second queue with no turns.

## What remains

- A read that has begun runs to its end. That is one page, but a copy of the archive that hangs can make it long.
- With more slow members than the common memory has batches, a member whose batch is too large for the reserve waits for one of theirs to end.
- Messages that wait on streams are charged to the connections, whose common bound of 512 MiB some hundreds of heavy members can reach.

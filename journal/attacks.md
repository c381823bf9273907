# The attacks

**The problem.** An audit killed every replica without a key, and again with one member's key and 1.3 MB. A defence that is not
measured against the attack is a guess, so the attacks came first: [`kestrel-lab bench --attack`](../docs/measuring.md#attacks).

## How they are built

- **Attackers are processes of their own,** one for each replica. In the load generator's process, their 8,000 sockets each would have
  passed its limit on files, and their CPU time would have counted as honest members' latency.
- **They write HTTP/2 by hand.** With a library a call costs the attacker as much as the replica, which flatters the replica.
- **They share the honest members' address** unless told otherwise, so that no defence can pass by telling addresses apart.
- **The restart comes after the measured time.** With one replica down the floor is up to 156 ms, attack or none.
- **The attack goes on until the newcomers are in and the replica has rejoined.** So the short forms need no limit on time, and nothing passes by
  outlasting the attacker.

## Wrong guesses

- The first `unread-feed` asked for its thousand pages at once. Nearly all were refused, the refusals kept the replica busy, and it grew by only 200 MiB.
  Asking politely, one page after another, took it past 2.5 GiB in seven seconds. A patient attacker is worse.
- Two of the first seven short forms passed on the code without defences, because their attacks diluted each other. They were regrouped.
- The first budgets bounded memory everywhere, and still kept newcomers out for 15 s and more: accepting took its turn behind the handshakes,
  so the queue stood in the kernel. Our first fix let one handshake through at a time, and that one was always the oldest, and was evicted while it waited.
  Our second accepted faster than evicted sockets were closed, and ran the replica out of files. [The budgets' page](budgets.md) has what was kept.

# Bounding the times of a leader that lies

**Status:** current.

**Summary:** While a majority of the clocks agree, voters refuse blocks whose date or elapsed time has run over 90 s ahead of them, and no peer's report counts for more than they allow.

## The problem

Signatures expire by the date, and holds by the [elapsed time](elapsed-time.md). A stolen leader could set either to anything, and only a restore takes a date back.
Reading the code showed that it need not even lead. Every replica took the highest date and the highest age that any peer reported, and a leader took the date in any gateway's message.

## The options

These were weighed by argument.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Whose clock judges? | The interval on which a majority agrees. Without one, nothing is judged. | The voter's own clock or its holdover: with three replicas down, one wrong or paused clock would stall the ledger. It looks just like three liars. |
| What does a voter do? | It refuses the append and ignores that leader for 2 s, so an election follows. It also withholds its vote from times that reach its log in another way. | Only withholding the vote leaves the block in every log, where the next leader inherits it. Only refusing misses early appends, copied logs and catching up. |
| How is elapsed time bounded? | A leaky bucket over all blocks, filled by the claims and drained by the dates as far as the clocks have reached them. | A limit for each block adds up over thousands a second. A bucket on the voter's own clock refuses honest blocks after a restart or a pause. The stateless rule that it is at most twice the date's advance would halve every hold. |
| A date that is behind? | It is accepted, but a leader that sends nothing fresher for 30 s is replaced. | Refusing or not signing it deadlocks after an outage, when the window is full of old blocks. |
| A peer that reports a later date than the clocks allow? | The replica stamps nothing for a second, and then goes by the clocks. | Ignoring it at once: a machine that was paused sees four stale clocks agree for that second, and would backdate payments again. |

The tolerance is 90 s and not a minute. While the date is ahead of the clocks, a voter that has just started cannot account for the minute between two idle blocks.
Ending an offer three minutes early is no more than a stolen leader can do by dropping its acceptance.

An honest leader applies the same bucket to itself, with 10 s. Otherwise a stolen follower could have had each honest leader refused in turn. That also makes it give back what a thief has claimed.

The bucket allows 1% beyond what the dates show. An honest leader follows a peer's report of the date by at most 5 s.
A voter that has seen four clocks agree on a later date accepts blocks up to that date, until the ledger has run for five minutes after their correction. A restart makes it forget that date.

## What we got wrong

- The rule that lets replicas overrule clocks which step by over a day could be started by one liar, who reported both the false date and the one clock that must back it. A later date now needs the log's support.
- The first design judged appends alone. Raft keeps appends that come ahead of their parents, so a run of them, sent last first, passed one by one.

## What remains

A thief that regains the lead every 30 s can keep the date back. One that waits until no four honest clocks are in touch is not bounded at all, and neither are blocks that a voter finds in its log when it starts.
If most clocks step back by over 90 s while a block is on its way, voters refuse an honest block, and need a leader that lacks it.

The simulator has no liar. It checks the other direction: no block is refused unless most clocks have been wrong. The tests with a liar run three whole replicas.

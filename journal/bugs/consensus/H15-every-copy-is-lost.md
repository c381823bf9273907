# H15: a site waits a round trip when every copy of a fragment is lost

**Status:** fixed. [Parity](../../decisions/parity.md) replaced the copies, and seed 6 then gave 2.5 ms.

On seed 6, `loss::single_losses_cost_next_to_nothing` finds the worst site's p99.9 86.5 ms above the floor, where it allows 35. The other 19 seeds give 3.5 ms on that network.
The p99 is unchanged, and every transfer is answered.

## The cause

A trace of the packets shows four losses, each of a full datagram, at the times when one fragment of a block was on its way from the leader, 3, to replica 0.
The trace names no fragments, so that they were one fragment is inferred from their times and sizes.

| Copy | Path | Lost at |
|---|---|---|
| The original | 3 to 0 | 9.77301 s |
| The first repeat | 3 to 0 | 9.77326 s |
| The second repeat | 3 to 0 | 9.77501 s |
| The relayed copy | 1 to 0 | 9.80230 s |

The stream repaired the block at 9.89152 s, so about 400 transfers of site 0 waited up to 99 ms longer. The first guess was that the new greetings had held messages back, and that was wrong.

The transport's logic is that of `bf15cd4`. At 1% loss all four copies are lost for one fragment in 50 million. By a rough count of the fragments that can delay a site,
that meets one of CI's 20 seeds after about one change of the protocol in ten, since each such change redraws them.

## The options

The test keeps its limits and its seeds. Until the fix, a file of CI listed this failure as expected.
A second reader found that the first form of that check would have passed any failure of the test on that seed. It then demanded the exact message and exit code.

| Option | By arithmetic |
|---|---|
| A fifth copy | A hundred times rarer, for a quarter more bytes under loss. |
| Sending again as soon as an acknowledgement shows the gap | It saves about 20 ms of the 99, which is not enough. |
| Parity within each link, in place of copies | It is also what thin links need, so decide this together with them. |

## The fix

Any change redraws the seeds, so a passing seed proves little. A small message now has five parity shards and a relayed copy, and is lost twice in 10^14 times.
A block's group of datagrams is lost less than once in 10^10, where one of its three fragments was six times in 10^8.
`small_messages_outlive_heavy_loss` shows the difference at 10% loss, where it is large enough to count.

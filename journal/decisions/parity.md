# Parity in place of copies

**Status:** partly replaced by [thin links](thin-links.md), which confines it to the paths that lose packets.

**Summary:** While packets are being lost, each path's datagrams are followed by Reed-Solomon parity. Groups are as short as the uplink can afford, and a relay covers outages.

**The problem.** [Four copies](packet-loss.md) of each fragment failed at both ends of the scale. On a link of 100 Mbit/s they did not fit, so at 1% loss the p99 was 115 ms above
the floor. And where they did fit, all four were lost for one fragment in 50 million, which one of twenty seeds met ([H15](../bugs/consensus/H15-every-copy-is-lost.md)).

## The limit

A group of *k* datagrams with *r* parity shards is lost when more than *r* of them are. No code does better. At 1% loss:

| Datagrams in a group | 1 | 4 | 9 | 64 |
|---|---|---|---|---|
| Parity for one loss in 10^5 groups | 2 | 3 | 3 | 7 (11%) |
| For one in 10^10 | 5 | 5 | 6 | 11 (17%) |

So 15% more bytes buys safety only for groups of 50 datagrams or more. At the peak a path carries one datagram a millisecond, and such a group would hold a loss up for 50 ms.
We had hoped for 15% everywhere, and that cannot be had without that wait. Bytes matter only on a link that is filling, so the transport spends them where they are free:

- While the site sends under half of `tuning.link_mbit`, each burst of datagrams is a group, with parity for 10^-10.
- Otherwise the group grows until that much parity is affordable, or for 7 ms and up to the next datagram. It then gets what is affordable, and at least the parity for 10^-5.
- That least parity ignores the uplink's budget. Without it the stream would send whole messages again, which takes more bytes.

## The options

| Option | Judgement |
|---|---|
| A fifth copy | H15 becomes a hundred times rarer, and thin links get worse. Not built. |
| Parity for each message | A vote is a message, so most groups would have one shard. Not built. |
| **Parity for each path, over all its datagrams** | Votes, heartbeats and blocks share a group. It needs no tag, because QUIC authenticates the path and restored fragments still bear theirs. |
| A sliding-window code (RFC 8681) | It would restore sooner for the same bytes. We know of no well-kept library. Not built. |

The library is `reed-solomon-simd`. Its README gives 10 GiB/s for encoding and about 250 µs for decoding a small group, which is paid only for a loss. A group of one uses plain repeats, and so is never decoded.

Small parity rides on later datagrams, one shard on each. The first leaves at once, so that the usual loss costs no time at all.

**Outages** take a whole group, which no small share of parity survives. Once one has been seen, a group gets three times its size in parity, after a half, three quarters and the whole of an outage, and the relayed copy as before.
With blocks every 4 ms, the third share took the worst p99 of eight seeds from 22.4 ms above the floor to 19.5. The table below is from before that.
Without outages only signals and light paths are relayed, so the first outage on a busy path now costs a round trip. Outages are therefore remembered twenty times as long as before.

## Results

In the timed simulation at 60,000/s, before batches were spread: the worst site's latency above the floor in ms. The copies' figures are the median and the worst of twenty seeds.
Parity's are the range of seeds 1, 2 and 6, or seed 6 alone.

| Network and loss | p99, copies | p99, parity | p99.9, copies | p99.9, parity |
|---|---|---|---|---|
| Reference, 1% | 3, 3 | 2.5 | 4, **87** | 2.5 |
| Oceans, 1% | 7, 7 | 6.6 to 6.8 | 8, 8 | 7.5 |
| Continent, 1% | 3, 4 | 2.4 to 2.6 | 4, 4 | 2.4 to 2.6 |
| Reference, in outages of 20 ms | 13, 20 | 4 to 16 | 21, 23 | 18 to 21 |
| Oceans, in outages | 17, 22 | 14 to 15 | 26, 29 | 25 to **35** |
| Continent, in outages | 6, 7 | 6 to 7 | 13, 26 | 7 to 13 |
| Reference at 100 Mbit/s, 1% | **115, 165** | 7 | 186, 199 | 10 |
| Reference at 125 Mbit/s, the replicas being told 1,000 | 64, 98 | **104** | 98, 190 | 111 |

The bytes of datagrams for each byte of messages, from the transport's own tests, with its headers:

| A path that carries | Copies | Parity |
|---|---|---|
| 2 MB/s on a gigabit link | 4.0 to 4.6 | 3.0 |
| 2 MB/s on a link of 3 MB/s | 1.0 to 1.3, unprotected | 1.34 |
| 7.8 MB/s on a link of 12.5 MB/s | unprotected | under 1.2 |

## What is left

- Outages on a thin link still cost up to 200 ms, since parity for a whole group does not fit.
- Parity is sized for 1% loss, and the loss is not measured.
- Each datagram is still a system call, so a path that carries over 16 MB/s stays on TCP, as does a site that sends over 32 MB/s. At a million a second a loss still costs a round trip.

# The second check of the promises of release 0.2.0

**Summary:** No promise was broken in four runs under faults, with ids, offers, observers, spreading and signatures. The judge could crash on a false record, and lacked tests of its new rules.

[The list of promises](../../check/promise-list.md) grew from 132 rows to 170. The runs used a build of 395a327b with the test profile, **and none of the later fixes.**
Every replica was its own process, and all shared two cores with the clients. Nothing ran near 1,000,000 a second, or with a large ledger or many members.

## Runs

| Run | Size | Result |
|---|---|---|
| `check/run --observers --seed 9301 --seconds 0 --rate 800 --workers 2` | 80,008 calls | Held, once the judge was corrected as below. The observers had 12 faults, and gave 4,093 answers. |
| `check/run --link-mbit 15 --seed 9302 --seconds 0 --rate 4000 --workers 2` | 198,265 calls | Held. Sampled across restarts, `spread_bytes_total` had 46.6 MB filled, 2.3 MB carried and 0.5 MB requested. |
| A script with the Python client on a signed cluster, under six of the check's faults | 313 payments, 599 offers and 276 withdrawals, each sent by two clients | Both were told the same. Every offer had one end, and the balances and the operator's feed were exact. Roles, an order, a receipt and an audit were then tried once each. |
| `check/run --storm --seed 9304 --seconds 90 --rate 600 --workers 1 --disasters 0.3 --retaining 3 --retention-mib 12` | 47,770 calls | Held, with two recoveries. A first attempt was stopped unjudged, to free the cores for the judge's own tests. |

## Faults of the check

- The judge objected to one answer of the first run: an observer called a balance proof `forbidden`. The documents say that it does. The judge now accepts that from an observer alone, and the same record was judged again.
  With a stale read, a missed token and a gap in a feed planted among the observers' answers, it objected to each.
- It crashed, where it should object, if the log lacked the place of an answer to an offer, or the event of a receipt.
- Three of its rules had no doctored record. Three doctors failed if they picked an offer's answer or an event's receipt, so they now pick a request's. Seven doctors are new.
- The first run had 1.5 MB spread without `--link-mbit`. So that option's demand that some bytes are spread shows little, and the check now prints how many.

## Rows that were weakened

Each has a line in the changelog. Those of P80 and E16 were missing, and that of P54 did not say what it means for a member.

| Row | How |
|---|---|
| P51 | Withdrawals destroy money, and an overdraft can be cut below what is drawn. |
| P54 | A block releases at most 16,384 holds, so many members can lengthen each other's wait. |
| P58 | A member changes its own keys. |
| P70 | Its words stand, but a balance proof now needs a majority. |
| P75 | An emptied or old logbook is refused only once the ledger has a payment that it lacks. |
| P80 | The approvers' keys outlast a restore. |
| E16 | A restored leader may stop as diverged. The known issues said so already. |

# Logbooks on payment ids

**Status:** current.

**Summary:** Each name is sent with a number and an id, and the ledger keeps a checksum of the ids for each range of numbers. That replaces claims, bindings, marks, pledges and stars.

## The problem

Two copies of a logbook can give one name two numbers, or two names one number. The old design bound names to numbers with refused transfers, and then needed stars for retention,
marks for recoveries, and pledges for recoveries that keep a deposed leader's log. It had 23 bugs. The last was that a replay paid a refused name once a recovery had lost the refusal.
That one was fixed first, by a line in the file, and the fix is kept.

## Options

| Option | Why not |
|---|---|
| Ids alone | An emptied file or an old copy pays again once the first payment is past retention. The old logbook refused it for ever. |
| Ids, with the file's first height as `since` | The logbook stops for good when the floor passes that height. |
| A number and an id, and the file records which numbers it has seen answered | This was my first design, and reading the old tests ended it. A recovery can keep another name's payment under a number that the file has confirmed. Past retention nothing shows that, so it needs marks and pledges again. |
| One hash link for each client, moved by each batch | It is exact, but it is a second mechanism in the ledger, and batches must carry their links. It was not built. |
| **A number and an id, and a checksum of the ids in each range's row** | Chosen. It takes 8 bytes a range. One read shows whether every used number has this file's name, with no history and no reasoning about timelines. |

The read also gives the height that the payments name as `since`. Below it the checksum shows that no name has another number, and above it the gateway's search does.

## Figures

[`docs/figures/logbook`](../../docs/figures/logbook) ran once for each row, with three replicas and the client on four cores of a loaded machine, and no added delay.

| Python, payments a second | Bearer key | Signing key |
|---|---|---|
| `submit`, one after another | 48 | 42 |
| `submit_many` of 100,000 | 15,126 | 10,556 |
| The same names again | 14,822 | 14,082 |

So all of the gain comes from sharing a sync and a check among many names. A single call gains nothing that this run could show, although it has two round trips in place of four.

## What it costs

- Two copies that send different names within one round trip can each win a number, and both then stop. Bindings always left one winner.
- The operator's commands other than `issue` take no id, because several layers look for them in a block. Copies cannot tell two of those apart.
- The names of an old file add nothing to the checksum. They are judged once, by the old rules, when the file is converted. A later restore of another backup, in which a copy won those numbers, is not noticed.

## Wrong guesses

- I expected `since` to matter only past retention. But the case of U4 demands that a logbook pays while an old segment is missing everywhere, so a gap below `since` is now excused too.
- A retry after `too_old` that a recovery overtook ended as `Recovered` in Python. The random stories found that in their first run.

# Who may choose a number

**Status:** partly replaced by [logbooks on payment ids](logbooks-on-ids.md), which send no claims.

**Summary:** Only somebody who remembers every number given out. The ledger may veto, and never offers. A restore signs the history again.

**The problem.** An audit backed up, paid, restored, and made an equal new payment from the command line. It got the lost
payment's number. When the lost one was sent again, both were told "settled" and one was made. An emptied logbook paid every
invoice again. And a new `Sender` or logbook could take a number that was still in flight. Each became a test that failed
(`crates/cli/tests/client/numbering.rs`, `crates/cli/tests/backup.rs`).

All three asked the ledger for the next free number. [The first design](client-numbers.md) knew that this was unsafe between two
live processes, and still took it for safe after the first had ended. But the ledger knows only a lower bound: it has not seen what
is in flight, and a restore makes it forget. A payment is known by its number alone, so **only somebody who remembers every number
given out under a client number may choose the next.** The ledger may veto, and never offers.

| Option | |
|---|---|
| A nonce in every request, so that two equal payments under one number conflict | 8 to 16 more bytes on a transfer of 14, and a retry must remember the nonce too. It is a second number. |
| Name the command line's files after the cluster, whose id a restore changes | Cures one of the four cases. We do it, but only to keep clusters apart. |
| A new random client number for every process | Safe with no state at all. But each takes one of a member's 4,096 ranges until the operator retires it. Chosen for `sender()`. |
| **A random client number, handed on in a locked file with its next sequence number** | Chosen for the command line and `leased_sender`. The file is empty while it is held, so a crash costs one client number. The next holder goes on only if the ledger gives the same next number. |

Random client numbers were uniform at first. Then the only span that the operator could retire was all of them. They now begin with
the day, above 37 random bits.

## The logbook

| Option | |
|---|---|
| Separate `create` and `open` | Every application would write "open, or else create", which is the bug. |
| Always start at 1, and refuse if the ledger is further | Misses a file that is lost while all its payments are in flight. |
| A random first number | Takes no number that is in flight, and pays that invoice twice. |
| **Also claim the client number in the ledger, with the file's random id** | Chosen. It costs one refused request for each file and one more round trip for each opening. |

The claim is a transfer of nothing, like the prenotification of an ACH entry, so the ledger needed no new operation.

**What is left.** An old copy of a logbook is accepted if every later payment is still in flight or was lost in a restore, and a copy
of a lease if its twin is sending at that very moment. [W3](../bugs/clients/W3-two-holders.md) has since closed most of that, and says what is left.

## Receipts across a restore

The new cluster served old blocks with the old signatures, which the client rightly called false.

| Option | |
|---|---|
| List the old cluster's keys and last height in the new profile | Saved receipts would verify. But one reason to restore is that those keys have leaked, and then they prove anything. |
| The chain of headers up to the new cluster's first certificate | 43 million headers for a receipt that is a day old. |
| **`restore` signs the history again with the new keys** | Chosen. It has just checked each certificate, and signing is cheaper than that. No verifier changes, and `audit` lost its exception for inherited blocks. |

A receipt that was saved before the restore is now said to be another cluster's, and perhaps of a lost payment.

## What we got wrong on the way

- The new test of emptied logbooks failed in 11 runs of 12 with `Locked`. A child process that another thread is just starting
  shares the lock of a file that has been closed. The Rust client now unlocks before it closes.
- Nothing noticed a logbook without its fsync, since a killed process loses no write. The Rust test gives it a pipe, which takes a
  write and fails a sync. The Python test cuts the file back to its size at the last sync.

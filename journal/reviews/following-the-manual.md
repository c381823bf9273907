# Following the manual from a fresh clone

**Summary:** The guides and the runbook for a lost site work, and no slip lost or doubled money. Copied `curl` lines could give a signing key away, and three pieces of advice in an emergency were wrong. All are fixed.

A model that had not seen the project followed the documents at `a1bfd422`, with an empty home directory, and read code only where they failed it. Each "machine" was a directory and a loopback address.
The binaries were of the test profile, so `cargo install` was not run.

## Findings

| | What happened | Now |
|---|---|---|
| 1 | `kestrel dev --signed` and three guides showed a `curl` line that sends the key file's text. With a signing key, that gives the key to the gateway. | They use `kestrel key bearer`. |
| 2 | The runbooks said that voting keys cannot be replaced, and advised a restore, which loses payments. | They advise a rotation. |
| 3 | `recover` printed its next command without `--order` and `--key`. That failed, or without approvals would have left the default key in charge. | It repeats both. |
| 4 | `roster admit` wrote no `approvers.toml`, so a machine rebuilt from that directory refused the order to recover. | It copies another replica's. Asking the ledger would let one stolen replica choose the approvers. |
| 5 | `status` at a dropped voter called the healthy cluster stalled. | It says that the replica was dropped. |
| 6 | After the README's `kestrel dev`, the `kestrel dev --signed` of the guide to languages silently ran on bearer keys. | It refuses, and so does `--member-certificates`. |
| 7 | `roster show --json` called the roster's own hash `previous`, which over HTTP is its predecessor's. `floor` wrote 64-bit numbers unquoted. | The field is `hash`, and the numbers are strings. |
| 8 | The steps from a hand installation to the package deleted the program first, and restarted a cluster of 0.1.0 that must be migrated. | They are rewritten, from reading the package's scripts. |
| 9 | The runbook for a lost site left out the ports, the spare key and the profile of `order submit`. Errors about a new machine's key pointed to `init`, and its public key could not be shown again. | All are corrected. |
| 10 | The architecture had `decide` set files aside, though it writes nothing, and did not say what calls a transfer's steps. | It names `boot`, the round and the dispatcher. |
| 11 | The changelog spread its upgrade steps over twenty sections, and missed new fields of the Rust client. | They are grouped by who must act. |

Three assertions changed, and demand the same values. The floor is compared as a string, an order shows each replica on a line of its own, and a test of certificates reads `account.balance`.

## What held

- **Operators, with signatures and approvals:** deploying, also with keys made apart; three sites lost at once; a release; an observer; a key's rotation; a new authority; members' certificates; vouching; a lost majority after a change of voters;
  backups, increments, an archive in directories with `scrub`, audits, a restore, and a rehearsed upgrade. Steps that were repeated or taken too early did no harm, though an early `rules activate` uses up its order.
- **A migration** on separate machines, with too few surveys, a plan cut short and `apply` killed, and then the change to signatures.
- **Members:** transfers, ids, returns, funding, a close, files out of order and receipts. The examples in Java, Go and TypeScript built and paid.
- **161 spreadsheet variants** of a payroll, a directory and a genesis. None gave another count or total. A genesis with only a header makes an empty ledger.
- **`--json` has HTTP's form** for a payment with a return, a statement, a day, holds and offers.
- **Compose's `init`,** killed at 40 moments without its `sync` calls, always finished at its next run.
- **Every flag, setting, metric and alert** that the documents of 0.1.0 name is still in the help or the manual. That was a comparison of names.

## Not followed

systemd, the Debian packages, containers, S3, an `archive fill` with blocks to give, `salvage`, full disks, most alarms, and writing a verifier from the receipts' format.
A key with a byte-order mark and a receipt in UTF-16 are refused with an error.

# Instructions from before a recovery

**Status:** current.

**Summary:** The connector and `file send` pay no unrecorded instruction that is older than the last recovery, until its sender names that recovery.

## The problem

A recovery may lose a refusal. A hub is told to repeat freely, so the refused instruction could settle beside its replacement.

## The options

| Option | Result |
|---|---|
| Have the hub store and name the first attempt's timeline | Every hub would have to change before it is safe |
| Remember refusals in the connector | It keeps no state, and the disaster may have restarted it |
| Go by the claims | They are lost with the refusal, and JSON with a UUID has none |
| **Compare the instruction's date with the timeline's first date** | Chosen. The block is found by bisecting the headers, once for each timeline |
| `--late` as the way out | It takes a range for ever, and also waives retention |
| A plain flag as the way out | A hub would leave it on. The option names one timeline, so it ends with the next recovery |

A lost refusal, a lost payment and an instruction that waited out the outage leave equal ledgers, so all three need the option. That breaks a hub which relied on repeats alone after a disaster, and [two tests](../reviews/changed-tests/after-a-recovery.md) did.
An acceptance has no date, so it is held back if its offer has been open since before the recovery.

One wrong guess was that the timeline's first block shows when the recovery was. After a restore that block keeps the backup's date, and taking the first with a term was not enough either, so the search now finds the first later date.
A `CreDtTm` with no offset was first read as the earliest that it can mean, which refused every new message for 14 hours. It was then read in the sender's zone, which let a [refused instruction settle](../bugs/recovery/fast-date-outlives-a-recovery.md), so it is the earliest again.

Undated CSV may be of any age. The file's time on disk was ruled out as evidence, since a copy renews it.

# W8: a repeated command acted again

**Status:** fixed.

## How it showed

`kestrel member release-holds`, repeated under its number, released holds that had been made since. Tests confirmed two more findings.
`retire-clients` with several spans printed a number whose repeat was told `conflict`. And a repeated `member keys add` was told
`conflict` once the key's file had been handed over and deleted.

## Cause

One request frees only 256 rows, so these commands send requests until none is left. Only the first took the command's number. The others
took fresh ones, so a repeat sent new requests, and the number that was printed was the last one's.

A repeated `member keys add` took the key's id from its first request, but made a new secret if the file was gone. It also looked its
number up before it read the member's keys, so a first run that settled between the two reads gave it the next id.

## Fix

A command has one number, and always prints that. Its later requests go under a client number that is a hash of it, and count from 1.
So a repeat sends the very same requests under the very same numbers. If the first run had finished, the repeat meets the recorded
refusal that ended it, and moves nothing. If the first run was cut short, the repeat finishes it. `member add` gives the first key in the same way.

`member keys add` looks its number up last, and a repeat sends the recorded request itself.

## Test

The four tests in `crates/cli/tests/client/repeats.rs`. No test forces a request to settle between the two reads.

## Cost

Each command of several requests leaves one more range of numbers to the operator, who has no limit on them. Its client number lies between
2^52 and 2^53, so `retire-clients` refuses that span of the operator's own clients. A review had found that retiring it broke these commands for good.

[N2](N2-confirmation-under-a-used-number.md) is a sibling in `hold confirm`.

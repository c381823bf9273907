# W13: `kestrel request` called the operator's number unused

**Status:** fixed.

## How it showed

`kestrel account issue` printed its number. `kestrel request` with that number then said "unused so far", although the money had been issued.

## Cause

Each member has numbers of its own. With no key named, the first command took the operator's key and the second member 1's, and the answer did not say whose number it was about.

## Fix

With no key named, `kestrel request` looks among member 1's numbers and then, if the operator's key is at hand, among the operator's. Every
answer and error names the member that it is about.

## Test

`a_number_is_found_with_the_key_that_its_command_took_by_default`, in `crates/cli/tests/client/reading.rs`.

## Cost

A second read when no key is named and member 1 has not used the number. The JSON has a new field, `member`.

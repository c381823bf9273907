# A command with a key in a token crashed as it ended

**Status:** fixed.

## How it showed

An independent test against the PKCS#11 standard found it. One command in 30 crashed as it gave up, and one in 1,000 after it had paid.

## Cause

The module's exit handlers ran while the signing thread was in the module, or was ending.

## Fix

`kestrel_pkcs11::exit` ends the process without those handlers. Joining the thread was ruled out, since a token can hang.

## Test

[`command_crashes_as_it_gives_up_on_a_token`](../../../check/cases/command_crashes_as_it_gives_up_on_a_token.py).

## Cost

A network HSM still keeps a command's session until that times out. A Rust program must call that function itself.

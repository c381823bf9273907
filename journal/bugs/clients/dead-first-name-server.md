# A dead first name server shuts the command line out

**Status:** fixed.

## How it showed

A test of faults from public reports found it. With the first of two name servers down, a lookup takes 5 s, and every command with the default deadline of 10 s fails.

## Cause

The Rust client gives up each dial while it looks the name up, and then begins the lookup again.

## Fix

A [lookup](../../../crates/client/src/lookup.rs) now outlives its dial, and the next dial takes it up. Its addresses hold for as long again as it took, because a dial can also be given up just after its lookup has ended.
A prompt lookup is therefore still made anew for each dial, and a changed address is noticed as soon as before.

## Test

[`dead_first_name_server_shuts_the_command_line_out`](../../../check/cases/dead_first_name_server_shuts_the_command_line_out.py) holds.

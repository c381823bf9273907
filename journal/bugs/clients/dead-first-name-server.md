# A dead first name server shuts the command line out

**Status:** open.

## How it showed

A test of faults from public reports found it. With the first of two name servers down, a lookup takes 5 s, and every command with the default deadline of 10 s fails.

## Cause

The Rust client gives up each dial while it looks the name up, and then begins the lookup again.

## Fix

None yet. A lookup should outlive its dial.

## Test

[`dead_first_name_server_shuts_the_command_line_out`](../../../check/cases/dead_first_name_server_shuts_the_command_line_out.py) is expected to fail.

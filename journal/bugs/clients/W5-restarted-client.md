# W5: a restarted client's read missed its own transfer

**Status:** fixed.

## How it showed

A Python client paid, and started again. It fetched an old receipt, and then read its balance at a replica that was 300 ms behind. The payment was not in it.
Tests showed the same of the Rust client, of a resumed feed, and of a repeated request. They also showed that after `Conflict`, `Retired` or `NotFound`, a
default read could show a state from before what the client had just been told.

## Cause

A default read was linearizable only while the client had no token, and any old height gave it one. An error carries no height, so it did not raise the token.

## Fix

Both clients count what the application has been told without a height. All that earlier runs were told counts as one, and so does each error that
comes from the ledger. A default read carries the token only once a linearizable read has succeeded that began after the last of those. Until then it
is linearizable itself.

## Test

`crates/cli/tests/client/sessions.rs`, on a replica that is cut off, and `clients/python/tests/test_session.py`.

## Cost

A client's first default read takes as long as a transfer, even if the client has just paid. So does the first after each such error. These reads need a majority.

# H3: No broken link came back while the first name server was down

**Status:** fixed.

## How it showed

The replicas knew each other by name, and the first of two name servers was silent. A partition of three seconds then stopped the cluster until that
server was mended.

## Cause

The resolver waits 5 s before it asks the second server. The lookup shared the handshake's limit of 2 s, and no earlier answer was kept, so every attempt
was given up. All the addresses of a name shared that limit too, so one that did not answer hid the rest.

## Fix

A replica keeps the last answer for each peer, and dials those addresses, each with a limit of its own. A separate task looks the name up again whenever
a link or an attempt fails, with no limit but the resolver's. So only the first link after a start waits for a name server.

QUIC looks nothing up: it uses the address that the urgent link reached. The Rust client doubles its limit for a connection from 5 s up to 30 s, so it gets
through at its second attempt (`it_connects_in_the_end_however_slow_a_crowd_makes_the_handshake`).

## Test

`a_slow_name_server_only_delays_the_first_link_and_a_dead_one_delays_no_later_link` in `crates/server/src/peers/tests.rs`.

## Cost

When a peer has moved, one more attempt may go to its old address, which takes up to 2 s.

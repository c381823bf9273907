# K2: Strangers left closed sockets with the kernel at the peer port

**Status:** fixed.

## How it showed

[A review](../../reviews/review-of-balance-proofs.md) of the fix for [Z2](Z2-closed-sockets.md) had a stranger begin handshakes and acknowledge nothing. After 12 s the kernel held 9,105 closed sockets with 22.5 MiB. Only its own `tcp_max_orphans` bounded them.

## Cause

The peer port closed a socket while its half of the handshake was unacknowledged.

## Fix

Until a peer has proved who it is, the kernel gives up on bytes that stay unacknowledged for two seconds. A reset, as at the client port, could cost a misconfigured peer the alert that says what is wrong.

## Test

`check/cases/strangers_leave_sockets_at_the_peer_port.py`.

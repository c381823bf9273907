# C8: Under gevent, a stalled dial made the process's other sockets non-blocking

**Status:** fixed.

## How it showed

After gevent's `monkey.patch_all()`, the [search for gRPC's socket](E6-dial-outlives-a-power-cut.md) set `O_NONBLOCK` on sockets that were not Python's to change, such as a C library would hold. The search was run by itself, with gevent.

## Cause

It wraps every descriptor in `socket.socket`, which gevent replaces with a class that makes its socket non-blocking.

## Fix

It uses `_socket.socket`, which gevent leaves alone.

## Test

`test_a_stalled_dial_leaves_other_sockets_alone_under_gevent`. The Python tests are in `clients/python/tests/test_marks.py`.

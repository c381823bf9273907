# T13: a test's replica got a port that was taken for UDP

**Status:** fixed.

## How it showed

`a_path_takes_both_an_invitation_and_the_invited_replicas_certificate` failed in one run of 15, on a machine with some 2,000 UDP sockets. Its replica never answered.

## Cause

The test was wrong. It asked the kernel for a free TCP port, and a replica listens for UDP on the same number. If another socket has that, the replica rightly warns and goes on without paths.

## Fix

The tests of links take only ports that are free for UDP too.

## Test

The test itself. With half of the ephemeral UDP ports taken, it failed in that way in 4 runs of 12 before the change, and in none after.

## Cost

None.

# Each pause in the input made the kernel walk every member's socket

**Status:** fixed.

## How it showed

In a profile of 10,000 members, `ep_loop_check_proc`, `reverse_path_check_proc` and their lock took 3% of the lanes' time, all on each gateway's first lane.

## Cause

After a beat that found nothing, the beat's poller was added to the runtime's, and removed at the next input. To rule out a loop, Linux goes through all that the added poller watches, under a lock that the whole machine shares.
That takes 145 µs with 1,400 sockets and 950 µs with 8,500.

## Fix

The beat's poller is added once, to a third one, and only the interest in it changes. That takes 2 µs with any number of sockets.

## Test

`a_message_after_each_last_beat_starts_the_next_sweep` shows that no input is missed. No test counts the kernel's work.
A benchmark of 8 s at 600 operations a second showed no difference, since a socket joins the beat only with its first message.

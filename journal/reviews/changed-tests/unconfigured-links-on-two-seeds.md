# The scenario of unconfigured links also runs seed 0

`an_overload_of_unconfigured_links_moves_the_lead_once_although_heartbeats_queue` is expected to fail. Since the fixes to overload, it passes on seed 7 and on no other of CI's 21, so the bug is still open.
It now runs its own seed as before, and then seed 0, with the same limit.

A second reader, who did not run it, found it acceptable. It passes if either seed fails, but it excuses no new fault, and a whole fix still makes it fail.

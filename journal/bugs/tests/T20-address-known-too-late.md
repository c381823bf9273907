# T20: a member's address became known only after its first answer

**Status:** fixed.

`a_stranger_at_a_members_former_address_does_not_evict_it_elsewhere` failed once, at a load of about 200: strangers evicted the member's second connection.

The task that served the first connection wrote the answer, and only then added the address to the known ones. If its thread was preempted in between, another thread accepted the second connection as a stranger's.
That one stays silent in this test, so it was evicted first. The address is now added when the key is checked, before anything is answered.

We found this by reading. The failure was not reproduced, so it is the likely cause and not a proven one.

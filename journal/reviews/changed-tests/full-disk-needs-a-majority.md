# A full disk is freed only as far as a majority has come

`a_full_disk_is_freed_without_a_new_seal` gives the archive worker the commands that the replica would. Since [the fix for stranded peers](../../bugs/retention/full-disk-strands-a-peer.md), those include how far a majority is final.
The test now sends that too. It still expects every block up to the unsealed snapshot to go, and also checks that none goes sooner. The tests of full disks on real processes are unchanged.

A second reading found it stricter on what is kept. It no longer shows that a full replica frees itself, which that reader saw on real processes.

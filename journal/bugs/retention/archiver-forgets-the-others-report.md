# An archiver forgot the other's report at a snapshot

**Status:** fixed.

An independent test of [the second archiver](../../decisions/second-archiver.md) found this. An archiver knew only the reports in the blocks that it had executed since its last snapshot. If it started while the other's last report lay below that, it freed nothing until the other reported again, although the gateway would have allowed the rise.

The gateway now tells an archiver's key the reported height, in the status that the archiver already reads for the retention. It is the same lookup that checks the floor, and the archiver's own record of reports is deleted. That costs one lookup by number a minute.

`archiver_forgets_the_others_report_at_a_snapshot.py` shows it.

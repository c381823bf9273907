# An archiver forgets the other's report at a snapshot

**Status:** open.

An independent test of [the second archiver](../../decisions/second-archiver.md) found this. An archiver knows only the reports in the blocks that it has executed since its last snapshot. If it starts while the other's last report lies below that, it frees nothing until the other reports again, and says that there is no report. The gateway would have allowed the rise. It affects a second archiver that runs less often than daily, and loses nothing.

Asking anyway would reread up to 256 packs each minute for as long as the other is down, only to be refused. The gateway should tell the archiver the reported height instead.

`archiver_forgets_the_others_report_at_a_snapshot.py` is expected to fail.

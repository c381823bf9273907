# `export --follow` gave up on a bucket that answered 503

**Status:** fixed.

[A check of 0.4.0](../../reviews/check-of-release-0-4-under-retention.md) left this as a lead. With `--follow`, the export waited for replicas that did not answer, but exited with 1 at the first failed call to the archive.

It now says so, and tries again every second. A block that the archive lacks or has wrong still ends it.

The test is [`export_gives_up_on_a_busy_bucket`](../../../check/cases/export_gives_up_on_a_busy_bucket.py).

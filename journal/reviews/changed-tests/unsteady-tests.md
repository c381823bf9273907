# Changed tests: tests that failed now and then

| Change | Why the old test had to change | Why the new one is as strict | Review |
|---|---|---|---|
| The HTTP/2 client of `hard_bounds.rs` answers pings | [It broke the protocol](../../bugs/tests/T1-unanswered-pings.md), and was rightly closed | No limit, time or load moved | A second engineer, by reading: the old client was wrong, and the new one is as strict |
| `lose_disks` waits until no survivor leads, if a majority is lost | [It raced a refusal that is right](../../bugs/tests/T2-recover-races-the-leader.md) | The demands are the same, and the race has a test of its own | A second engineer, by reading: the old harness was wrong. It is as strict, since it only waits, and the race's own test accepts no failure but the one that says to run the command again |
| The backup of `copies_and_backups_survive…` is timed only while a majority serves | [It demanded an answer without a majority](../../bugs/tests/T3-backup-without-a-majority.md) | The 10 s now cover the whole backup, and not each call | A second engineer, by reading: the old demand was wrong, since three replicas are empty while a fourth is killed. The new one is stricter about the backup, but **looser in one thing:** the old deadline also bounded an outage during a backup to 10 s, and now only the harness's 120 s do. The failure itself was never reproduced |
| `on_a_quiet_ledger_a_neighbour_sees…` became `…cannot_see…`, an expected failure | It passed by showing a bug | It looks for the same pattern | A second engineer, by reading: as strict. It is the same comparison, and the expected panic is named |

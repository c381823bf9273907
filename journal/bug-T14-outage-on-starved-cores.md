# T14: the test of churn saw a long outage on starved cores

## How it showed

`copies_and_backups_survive_the_death_of_their_sources_under_load` failed once, when no majority had served for 10 s. Its eight cores were shared with four other runs of the test suites, at a load average of 330 to 750.

## Cause

Starvation is the likely cause, but the replicas' logs were not kept, so it is not proved. In 18 rounds on four to 24 shared cores, the longest outage was 1.6 s, and the longest backup took 1 s. The limit for each is 10 s.

## Fix

None. No limit, time or load of the test was changed.

## Test

The test itself. It passes on a machine that is not starved, so it cannot be marked as expected to fail.

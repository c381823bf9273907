# H12: four small ways in which a replica stayed down or hung

**Status:** fixed.

## How it showed

A machine booted with its clock three years ahead. Its replica exited with 78, which systemd does not retry, and advised new certificates.
A replica whose standard error nobody read hung once the pipe was full. SIGHUP killed a replica, and systemd takes that for a clean exit.
`retire-authorities` went ahead while members still had certificates from the old authority, and so shut them out.

## Cause

The start took a certificate that was not valid by its own clock for an error of the settings. Every thread wrote its own log lines, and blocked.
Nothing caught SIGHUP. The command looked only at the replicas' certificates, and the members' are deleted once they have been handed over.

## Fix

- A certificate that is not valid by the clock, early or late, exits with 75, and the message gives the dates. The unit also starts after `time-sync.target`.
- A thread of its own writes the log. Others wait for it for 20 ms at most, or 2 s for an error, and not at all once it is further behind. Beyond 4,096 waiting lines, new ones are dropped.
- SIGHUP is logged and ignored. The unit restarts a replica that it kills during the boot.
- Each member's last certificate is kept, without its key, in `authority/issued/`. `retire-authorities` refuses while one of those is from an older authority.

## Test

In `crates/cli/tests/operating`: `a_clock_that_is_past_the_certificate_at_boot_gives_an_exit_that_systemd_retries`, `a_replica_outlives_sighup`,
`a_replica_settles_and_stops_although_nobody_reads_its_log` and `an_authority_is_not_retired_while_a_member_has_only_its_certificate`.

## Cost

systemd starts a replica whose certificate really has ended once a second, until it is renewed. A line of the log costs two thread switches.

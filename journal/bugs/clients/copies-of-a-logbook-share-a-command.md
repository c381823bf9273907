# K12: Two copies of a logbook were both told of one command

**Status:** fixed. A ledger of rules 4 still has it.

**Found by:** a review of the stated limits.

**How it showed:** A standby's suspension was delayed after its checks, and the active copy's equal one took its number. The member had since been resumed, but the standby was told settled.

**Cause:** A command had no id, so equal commands under one number were one request. Two earlier fixes had only narrowed the time between the check and the sending.

**Fix:** Under rules 5, a command that can take effect twice may have an id, and both logbooks give it that of its name. The copy then gets a conflict, or finds that the ledger's checksum differs.
The check before sending says which rules are in force, so it takes no further trip. A command such as opening an account or closing a day happens once, so a shared outcome is true of both.
A confirmation of the date takes no id, since a signed id needs the date that is in doubt.

Claiming each number with a transfer of nothing would need no new rules, but the operator's daily key cannot send one.

**Test:** `copies_of_a_logbook_are_both_told_of_one_command.py`, `logbook_settings_have_ids_wherever_they_are_read.py` and `a_standby_that_crashed_before_sending_is_not_told_of_its_copys_equal_setting`.

**Cost:** A logbook's signed setting [at first needed](../rules/logbooks-setting-waits-for-the-date.md) a sound date. The Rust client of 0.4.0 cannot read such a command in a feed or a receipt.

# Tests that relied on a logbook writing a name at once

**Status:** a second reader found these as strict as before.

**Summary:** A logbook now writes a new name only after its check, so tests that need the name in the file write it explicitly.

The unit tests of `crates/client/src/logbook/file.rs` call `write_names` after `add_name`. They assert all that they did.

`an_old_copy_of_a_logbook_takes_no_number_that_may_be_in_flight` copies the file after the first name is sent, and not before. The copy has the same bytes as it had.

`logbook_with_many_gaps_is_too_old_at_the_previous_release.py` made its gaps by an outage, which no longer leaves any in the file. It now writes the names first, as a logbook of 0.2.0 does, and still fails.

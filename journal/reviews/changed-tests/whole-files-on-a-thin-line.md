# Whole files on a thin line

| Test | Change |
|---|---|
| `thin_line_carries_no_file_in_the_default_deadline.py`, an expected failure | It counted the bug as fixed if two runs paid any row, which a lucky run did. It now holds only if one run pays all of the same file, and then of four with larger rows. |

## The verdict of an independent check

**Stricter.** The line, the deadline and the first file's size are unchanged, and whatever makes the new case hold would have made the old one hold too. The failure no longer rests on a margin of 5%.
It would also fail for a reason other than the line, and only `--control` rules that out, which CI does not run. This was read, and not run.

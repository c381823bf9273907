# The archive's name is removed five times

As found, `floor_rises_over_an_archive_that_lost_its_name.py` removed the object until it stayed away for two seconds. That never ends once [the archiver writes it again](../../bugs/retention/archive-loses-its-name.md).
It now removes the object five times, two seconds apart. Its checks are unchanged.

A second reading found the same checks, and a slightly weaker trigger: it no longer confirms that the name stayed away.

# The outside check names the timeline when it reads the log

A page that names no timeline is [now refused](../../bugs/recovery/log-without-a-timeline.md) above the height that a recovery has kept. So the storm's archivist, the final reading and the comparison after a restore name the present one.
They read the same pages as before. The judge accepts `recovered` for a page only if a recovery had begun and the page named an earlier timeline than the run's last.

A second reading found those three as strict as before, and the judge looser than it need be. It now also demands the problem's text, or for a page without a timeline a height above what was kept. The load's random pages name no timeline, so after a recovery those above that height are no longer compared.

# Verdict: holds (found)
"""The first snapshot of a timeline that a recovery ended vanishes, although `first-snapshot/` records it.

Promised (docs/archive.md): "a scrub notices if that vanishes", and "the objects of earlier timelines are scrubbed too".
With --control it only decays.
"""

import runpy
import sys

sys.argv.append("--vanish")
runpy.run_module("sound_earlier_timeline_fails_its_audit")

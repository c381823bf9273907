# Verdict: holds (known)
"""The copying of an archive stops before its last object. Nothing is left but that copy, the profile, and the last
height that the archiver reported.

Promised: data that was confirmed as saved is never given up in silence. What happened: `restore` exited with 0.
"""

import shutil

from known_kit import Site, verdict

site, heights = Site(replicas=1).open(), []
for seq in 1, 2:
    assert site.pay(0, seq, 777)["verdict"] == "settled"
    heights.append(site.ask(f"archive --once --key {site.keys}/archiver.key --to archive")["archived_height"])
    shutil.copytree("archive", f"copy-{seq}")
site.stop(0)
site.empty(0)
shutil.rmtree("archive")
(site.dir / "archive-locations").unlink()
for option in "", f"--ends-at {heights[1]}":
    if site.attempt(f"restore copy-1 --dir new --replicas 1 --lost 0 {option}")[0] == 0:
        verdict("the restore gave up a payment that was archived")
site.run(f"restore copy-1 --dir new --replicas 1 --give-up-after {heights[0]}")
site.run(f"restore copy-2 --dir whole --replicas 1 --lost 0 --ends-at {heights[1]}")
verdict()

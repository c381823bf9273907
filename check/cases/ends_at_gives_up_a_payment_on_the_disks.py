# Verdict: holds (found)
"""An archive is restored as docs/archive.md shows, with the archiver's last height. A disk beside the profile holds a
later payment.

What happened: `--ends-at` skipped every comparison, so `restore` exited with 0 and did not name the payment.
"""

from known_kit import Site, verdict

site = Site(replicas=1).open()
assert site.pay(0, 1, 1)["verdict"] == "settled"
end = site.ask(f"archive --once --key {site.keys}/archiver.key --to archive")["archived_height"]
site.run(f"restore archive --ends-at {end} --dir whole --replicas 1")
assert (later := site.pay(0, 2, 777))["verdict"] == "settled"
site.stop(0)
code, said = site.attempt(restore := f"restore archive --ends-at {end} --dir new --replicas 1")
if code:
    named = f"holds later requests, in block {later['height']}"
    assert named in said and named in site.run(f"{restore} --give-up-after {end}")
verdict(code == 0 and f"the restore gave up the payment at height {later['height']}")

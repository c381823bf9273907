# Verdict: holds (found)
"""The operator types `withdraw` for `account issue`, is refused, and then proposes the issue under the same id.

Promised: the note of a funding says whether it was decided before. What happens: both the proposal and its submission
say that it "was already decided", "moves no more money" and needs another id. Yet it pays, so whoever follows that
advice issues the money twice. With --control the withdrawal has another id.
"""

from known_kit import IS_CONTROL, Site, new_id, verdict

site, id = Site(replicas=1, signed=True).open(), new_id()
site.ask(f"withdraw 101 --amount 5000 --id {new_id() if IS_CONTROL else id}", exits=3)
answer = site.ask(f"order submit {site.approved(f'account issue 101 --amount 5000 --id {id}')}")
gained = site.gained(101)
verdict(
    "moves no more money" in answer.get("note", "") and gained and f"it issued {gained}, and said: {answer['note']}"
)

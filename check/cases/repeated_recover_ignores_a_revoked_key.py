# Verdict: holds (found)
"""After step 5 of a recovery, a member names a key that it has revoked. The operator repeats the step with --revoked.

Promised (`kestrel recover --help`): "`kestrel open` revokes it again". docs/runbooks.md: "Step 5 adds each named key
to the list". What happens: the repeat exits with 0 and says nothing of the key. It pays after `open`.
Cause: `run` (cli/src/recover/mod.rs) lists `uncertified.named` only under `Plan::Branch`. With --control the first run
names the key.
"""

from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=3).open()
site.ask("member keys add 1 --out leaked.key")
assert all(site.balance(i) for i in range(3))
site.stop(0, 1)
site.empty(0, 1)
site.start(0, 1)
step = f"recover --dir {site.dir} --continue-from {site.offered_height()}"
if not IS_CONTROL:
    site.run(step)
is_accepted = site.attempt(f"{step} --revoked leaked.key")[0] == 0
site.run(f"open --dir {site.dir}")
pays = site.attempt("transfer --from 101 --to 201 --amount 777 --key leaked.key --deadline-ms 60000")[0] == 0
verdict(is_accepted and pays and "a key that `recover --revoked` has accepted pays after the opening")

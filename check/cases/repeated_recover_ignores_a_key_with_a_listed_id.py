# Verdict: holds (found)
"""One recovery has lost a listed key, and another key has got its id. That is revoked elsewhere, and a second recovery
loses the revocation. The operator repeats step 5 with `--revoked 1:2`.

Promised (`kestrel recover --help`): "`kestrel open` revokes it again".
What happens: the repeat exits with 0 and says nothing of the key. It pays after `open`.
Cause: `ensure_named_are_listed` (cli/src/recover/uncertified.rs) passes over a key if any listed one has its id. With
--control the first run names the key.
"""

import shutil

from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=3).open()


def lose(*lines):
    assert all(site.balance(i) for i in range(3))
    site.stop(2)
    for line, member in lines:
        site.ask(line, member)
    site.stop(0, 1)
    site.empty(0, 1)
    site.start(0, 1, 2)
    return f"recover --dir {site.dir} --continue-from {site.offered_height()}"


site.run(lose(("member keys add 1 --out first.key", 0), ("member keys revoke 1 2", 0)))
site.run(f"open --dir {site.dir}")
site.ask("member keys add 1 --out leaked.key")
(site.home / "bank").mkdir()
shutil.copy(site.dir / "cluster.toml", "bank")
step = lose(("member keys revoke 1 2 --profile bank/cluster.toml", 0))
if not IS_CONTROL:
    site.run(step)
code, said = site.attempt(f"{step} --revoked 1:2")
site.run(f"open --dir {site.dir}")
pays = site.attempt("transfer --from 101 --to 201 --amount 777 --key leaked.key --deadline-ms 60000")[0] == 0
verdict(code == 0 and pays and "a key that `recover --revoked` has accepted pays after the opening")

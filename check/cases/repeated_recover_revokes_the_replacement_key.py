# Verdict: holds (found)
"""Step 5 names a leaked key by its id, and the recovery loses that key. It is replaced, and the step is run again as
typed.

Promised (docs/runbooks.md): `recover` "can be run again to wait longer", and the list "does not apply to a new key that
has got a lost one's id". What happens: the repeat lists the replacement, and `open` revokes it.
Cause: `list_named` (cli/src/recover/uncertified.rs) looks the id up in the present state, and not in the state that the
recovery kept. With --control the step is not repeated.
"""

from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=3).open()
site.pay(2, 1, 1)
site.stop(2)
site.ask("member keys add 1 --out leaked.key")
site.ask("member keys revoke 1 2")
site.stop(0, 1)
site.empty(0, 1)
site.start(0, 1, 2)
site.run(step := f"recover --dir {site.dir} --continue-from {site.offered_height()} --revoked 1:2")
site.ask("member keys add 1 --out sound.key")
if not IS_CONTROL:
    site.attempt(step)
site.run(f"open --dir {site.dir}")
code, said = site.attempt("transfer --from 101 --to 201 --amount 1 --key sound.key --deadline-ms 60000")
verdict(code != 0 and f"`open` has revoked a key that was made after the recovery: {' '.join(said.split())}")

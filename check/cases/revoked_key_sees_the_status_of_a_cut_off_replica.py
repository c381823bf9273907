# Verdict: fails (K72)
"""K72. An operator's key is revoked while one replica is down. That replica then runs alone.

Promised (SECURITY.md): a revoked key "reads for ten seconds at most". What happens: the replica shows the key its
status for as long as it is cut off. With --control the key asks for an account.
"""

import time

from known_kit import IS_CONTROL, Site, until, verdict

site = Site(replicas=3).open()
site.ask("member keys add 0 --out new.key")
site.stop(2)
site.ask("member keys revoke 0 1 --key new.key")
site.stop(0, 1)
site.start(2)
time.sleep(10)


def answer():
    try:
        if IS_CONTROL:
            return site.call(2, "/v1/accounts/101?token=0", None, 0)
        return site.api(2, "/v1/operator/status", member=0)
    except OSError:
        return None


print(said := until("an answer", answer))
verdict("code" not in said and "a key is answered more than ten seconds after its revocation")

"""A client that prefers observers reads there, and at the voters while none serves."""

import os
import subprocess
import time

from cluster import KESTREL, PATIENCE_S, Dev, _ports

from kestrel import Client, Profile, Transfer


def test_reads_go_to_an_observer_and_outlast_it(cluster: Dev) -> None:
    with _ports() as port:
        add = [str(KESTREL), "observer", "add", "--port", str(port)]
        state = os.environ | {"XDG_STATE_HOME": str(cluster.home)}
        subprocess.run(add, cwd=cluster.home, env=state, check=True)
        profile = Profile.load(cluster.home / "kestrel-dev/cluster.toml")
        start = [str(KESTREL), "start", "--config", "kestrel-dev/replica-7/replica.toml"]
        start += ["--set", f"witness_dir={cluster.home / 'witness'}"]
        with (
            subprocess.Popen(start, cwd=cluster.home) as observer,
            Client(profile, cluster.key(1), PATIENCE_S, prefer_observers=True) as client,
        ):
            try:
                give_up_at = time.monotonic() + PATIENCE_S
                while client.observer != 7:
                    assert time.monotonic() < give_up_at
                    time.sleep(0.05)
                before = client.balance(101).balance
                first = client.submit(7, 1, Transfer(101, 201, 5))
                assert client.balance(101).balance == before - 5
                assert client.receipt(first.place).place == first.place
                assert client.balance_proof(101).account.balance == before - 5

                # With no voter to fall back on, only the observer can have answered.
                alone = Profile(
                    profile.cluster, profile.ca_certificate, (), None, profile.observers
                )
                with Client(alone, cluster.key(1), PATIENCE_S, prefer_observers=True) as reader:
                    assert reader.balance(101, "linearizable").balance == before - 5
            finally:
                observer.kill()
            client.submit(7, 2, Transfer(101, 201, 5))
            assert client.balance(101).balance == before - 10

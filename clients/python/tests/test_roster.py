"""A client with an old profile follows a change of the voters."""

import json
import os
import signal
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest
from cluster import KESTREL, PATIENCE_S, _ports, dev

from kestrel import Client, InvalidProof, Profile, Receipt, Transfer


def test_a_client_moves_to_the_new_voter_and_its_next_run_finds_that(tmp_path: Path) -> None:
    def run(words: str) -> None:
        state = os.environ | {"XDG_STATE_HOME": str(tmp_path)}
        subprocess.run([KESTREL, *words.split()], cwd=tmp_path, env=state, check=True)

    with dev(tmp_path, 1) as cluster, _ports() as port, ExitStack() as stack:
        old = tmp_path / "old.toml"
        old.write_bytes((tmp_path / "kestrel-dev/cluster.toml").read_bytes())
        client = stack.enter_context(Client(Profile.load(old), cluster.key(1), PATIENCE_S))
        first = client.submit(7, 1, Transfer(101, 201, 5))
        run(f"observer add --port {port}")
        start = [str(KESTREL), "start", "--config", "kestrel-dev/replica-7/replica.toml"]
        start += ["--set", f"witness_dir={tmp_path / 'witness'}"]
        stack.callback(stack.enter_context(subprocess.Popen(start, cwd=tmp_path)).kill)
        run(f"roster change --promote 7 --release 0 --timeout {PATIENCE_S}")

        second = client.submit(7, 2, Transfer(101, 201, 5))
        assert (client.profile.epoch, list(client.profile.voters())) == (1, [7])
        before, after = (client.receipt(it.place).to_json() for it in (first, second))
        assert json.loads(after)["finality"]["header"]["epoch"] == "1"
        assert Receipt.from_json(before, cluster.profile).signers == [0]
        with pytest.raises(InvalidProof, match="not known"):
            Receipt.from_json(after, cluster.profile)

        os.kill(cluster.pids[0], signal.SIGSTOP)
        stack.callback(os.kill, cluster.pids[0], signal.SIGCONT)
        with Client(Profile.load(old), cluster.key(1), PATIENCE_S) as later:
            assert later.submit(7, 2, Transfer(101, 201, 5)).place == second.place
        # The command line reads the file that this client has written.
        (tmp_path / "receipt.json").write_text(after)
        run("verify receipt.json --profile old.toml")

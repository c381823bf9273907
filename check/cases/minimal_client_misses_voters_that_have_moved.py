# Verdict: holds (found)
"""Two of three later voters are recovered at new addresses, which the runbook gives in `[[observer]]` tables.

The third is then down. ledger.proto: the five rules are enough "to get past failed replicas". What happens: rule 4 and
clients/minimal/pay.py take only the handover's addresses, so they never reach the majority, as `kestrel transfer` does
with the same profile. With --control the two keep their addresses.
"""

import shutil
import subprocess
import sys
from pathlib import Path

from core_kit import IS_CONTROL, admit, change, verdict
from operator_kit import Operator

WITH_STUB = """
import runpy, sys, types, kestrel.v1
from kestrel.v1.ledger_pb2 import SubmitRequest, SubmitResponse
coding = "/kestrel.v1.Ledger/Submit", SubmitRequest.SerializeToString, SubmitResponse.FromString
stub = lambda channel: types.SimpleNamespace(Submit=channel.stream_stream(*coding))
kestrel.v1.ledger_pb2_grpc = types.SimpleNamespace(LedgerStub=stub)
del sys.argv[0]
runpy.run_path(sys.argv[0], run_name="__main__")
"""
MOVED, SHIFT, program = (7, 8), 0 if IS_CONTROL else 300, Path("clients/minimal/pay.py").resolve()
desk = Operator(replicas=3).open()
admit(desk, *MOVED)
change(desk, "--promote", "7,8", "--release", "0,1")
change(desk, "--drop", "0,1")
desk.stop(*desk.running, how=15)
desk.reboot(*MOVED)
profile = desk.dir / "cluster.toml"
for i in MOVED:
    shutil.rmtree(desk.data(i))
    settings, port = desk.dir / f"replica-{i}/replica.toml", desk.port + 3 * i
    for old in range(port, port + 3):
        settings.write_text(settings.read_text().replace(f':{old}"', f':{old + SHIFT}"'))
    key = desk.run(f"key show {desk.dir}/replica-{i}/signing.key")
    table = f'\n[[observer]]\nid = {i}\naddress = "127.0.0.1:{port + SHIFT + 1}"\npublic_key = "{key}"\n'
    profile.write_text(profile.read_text() + table)
desk.start(2, *MOVED, sets=[f'peer_addresses.{i}="127.0.0.1:{desk.port + 3 * i + SHIFT}"' for i in MOVED])
desk.recover(stay_closed=True)
desk.run(f"open --dir {desk.dir}")
desk.stop(2)
desk.next_height()

command = [sys.executable, "-c", WITH_STUB, program, profile, desk.key(1), "7"]
try:
    subprocess.run(command, input=b"1 101 201 500\n", capture_output=True, timeout=30, check=True)
except subprocess.TimeoutExpired as late:
    print(f"It left a replica {late.stderr.count(b'leaving replica')} times.")
verdict(not desk.gained(201) and "with the newest profile of a serving cluster, the minimal client paid nothing")

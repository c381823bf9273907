#!/usr/bin/env python3
"""Upgrades seven replicas from one real build to another, under load: run.py OLD NEW.

OLD is `kestrel` at cb06436, and NEW the same with rules-2.patch. Later commits need `bootstrap`.
"""

import collections
import http.client
import json
import os
import pathlib
import ssl
import subprocess
import sys
import tempfile
import threading
import time

OLD, NEW = map(os.path.abspath, sys.argv[1:])
PORT, running, told, stop = 29100, {}, collections.Counter(), threading.Event()
home = tempfile.TemporaryDirectory()
os.chdir(home.name)
pathlib.Path("a.csv").write_text("account,member,balance\n1,1,1000000000\n2,1,0\n")
subprocess.run([OLD, *f"init --dir c --genesis a.csv --base-port {PORT}".split()], check=True, capture_output=True)
os.chdir("c")
TLS = ssl.create_default_context(cafile="authority/ca.pem")
TLS.verify_flags &= ~ssl.VERIFY_X509_STRICT


def cli(binary, words):
    done = subprocess.run([binary, *words.split(), "--profile", "cluster.toml"], capture_output=True, text=True)
    return done.returncode, " ".join((done.stderr + done.stdout).split())[:230]


def call(line, key, path, body=None):
    headers = {"Authorization": "Bearer " + pathlib.Path(f"keys/{key}.key").read_text().strip()}
    line.request("POST" if body else "GET", path, body and json.dumps(body), headers)
    response = line.getresponse()
    return response.status, json.loads(response.read())


def dial(replica):
    return http.client.HTTPSConnection("127.0.0.1", PORT + 3 * replica + 1, context=TLS, timeout=5)


def start(replica, binary, **env):
    if replica in running:
        running[replica].terminate()
        running[replica].wait()
    command = [binary, "start", "--config", f"replica-{replica}/replica.toml", "--set", "witness_dir='w'"]
    running[replica] = subprocess.Popen(command, stderr=open(f"{replica}.log", "a"), env=os.environ | env)


def ready(replica):
    url = f"http://127.0.0.1:{PORT + 3 * replica + 2}/readyz"
    subprocess.run(
        ["curl", "-fs", "--retry", "30", "--retry-delay", "1", "--retry-all-errors", url],
        check=True,
        capture_output=True,
    )


def pay(client):
    """Batches of fifty payments of 7, which rules 2 refuse. Each is sent until it is answered."""
    replica, seq = client % 7, 0
    line = dial(replica)
    while not stop.is_set():
        requests = [{"seq": str(seq + n), "transfer": {"from": "1", "to": "2", "amount": "7"}} for n in range(50)]
        while True:
            try:
                status, body = call(line, "member-1", "/v1/batches", {"client": str(client), "requests": requests})
                if status == 200:
                    break
            except (OSError, http.client.HTTPException):
                pass
            replica = (replica + 1) % 7
            line = dial(replica)
            time.sleep(0.02)
        told.update(answer["verdict"] for answer in body["answers"])
        seq += 50
        time.sleep(0.02)


def ping(replica):
    batch = {"client": "9", "requests": [{"seq": "1", "admin": {"ping": {"note": "1"}}}]}
    return call(dial(replica), "operator", "/v1/batches", batch)


def last_words(replica):
    return running[replica].wait(30), pathlib.Path(f"{replica}.log").read_text().splitlines()[-1][28:]


try:
    for replica in range(7):
        start(replica, OLD)
    for replica in range(7):
        ready(replica)
    load = [threading.Thread(target=pay, args=[client], daemon=True) for client in range(1, 8)]
    for thread in load:
        thread.start()
    for replica in range(6):
        start(replica, NEW, **({"BUGGY_GATEWAY": "1"} if replica == 5 else {}))
        ready(replica)
    print("new operation, old gateway:", ping(6))
    print("new operation, new gateway:", ping(0))
    print("new operation, a gateway that forwards it all the same:", ping(5))
    time.sleep(1)
    print("replicas that logged it:", sum("unreadable" in pathlib.Path(f"{n}.log").read_text() for n in range(7)))
    print("activation with one old:", cli(NEW, "rules activate 2"))
    print("old backup:", cli(OLD, "backup --out before"))
    for binary in NEW, OLD:
        start(6, binary)
        ready(6)
    print("activation without it, by the old program:", cli(OLD, "rules activate 2 --without 6"))
    print("the old replica:", last_words(6))
    print("new operation:", ping(0))
    time.sleep(2)
    start(4, OLD)
    print("rolled back too late:", last_words(4))
    for replica in 4, 6:
        start(replica, NEW)
        ready(replica)
    stop.set()
    for thread in load:
        thread.join()
    balances = {call(dial(n), "member-1", "/v1/accounts/2")[1]["account"]["balance"] for n in range(7)}
    print(told, "balances", balances)
    assert balances == {str(7 * told["settled"])}
    print("new backup:", cli(NEW, "backup --out after"))
    for binary, backup in (NEW, "before"), (NEW, "after"), (OLD, "after"):
        print("audit by", os.path.basename(binary), "of", backup, cli(binary, f"audit {backup}"))
    print("diverged:", list(pathlib.Path().glob("*/data/diverged")))
finally:
    for process in running.values():
        process.kill()

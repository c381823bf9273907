"""Real `kestrel` processes on loopback, driven through HTTP and the command line. Run from the project's root.

`run` gives each case a network of its own. For a case that is run by hand, $PORT moves the ports (21 of them, from
11000 by default), and KEEP=1 keeps the files. Other tests take ports at random from 12000 up.
"""

import atexit
import contextlib
import itertools
import json
import multiprocessing
import os
import re
import select
import shutil
import signal
import socket
import ssl
import subprocess
import tempfile
import threading
import time
import urllib.request
import uuid
from pathlib import Path

KESTREL = THIS_BUILD = Path("target/release/kestrel").resolve()
HERE = Path(__file__).parent
PORT = int(os.environ.get("PORT", 11000))
ALL_LOST = "--lost " + ",".join(map(str, range(32)))  # It does not excuse a voter whose disk or process is found.
RULES = os.environ.get("RULES")  # Those of a new ledger, if they are not to be the newest.
TRIAL_RULES = "9999"  # They refuse an amount of 1, and their table of ids is small enough to fill.
TRIAL_ID_ROWS = 1024
PAYMENT_LEAD_S = 15
PATIENCE_S = 60
PASSING = ("overloaded", "catching_up", "stalled")
signal.signal(signal.SIGTERM, lambda *_: exit(143))


class Cluster:
    def __init__(self, replicas=7, port=PORT, sets=(), accounts=5, init=(), signed: bool = False):
        self.home = Path(tempfile.mkdtemp())
        self.dir, self.port, self.replicas, self.running = self.home / "cluster", port, replicas, {}
        self.sets = list(sets) + ["execution.trial_rules=true"] * (RULES == TRIAL_RULES)
        self.token = 0  # The checked token of the last answer.
        self.memory = Path(tempfile.mkdtemp(dir="/dev/shm"))  # A boot marker is believed only on a tmpfs.
        atexit.register(self.end)
        rows = "".join(f"{m}0{a},{m},100000000\n" for m in range(1, 10) for a in range(1, accounts + 1))
        (self.home / "accounts.csv").write_text("account,member,balance\n" + rows)
        init = ["init", "--dir", self.dir, "--genesis", self.home / "accounts.csv", *init]
        founder = os.environ["KESTREL_0_2"] if RULES == "2" else KESTREL  # This release founds none under rules 2.
        knows_totals = str(founder) in (str(THIS_BUILD), os.environ.get("KESTREL_0_4"))
        init += ["--no-total"] if knows_totals and "--total" not in init else []
        init += [] if signed else ["--bearer-only"]
        init += ["--rules", RULES] if RULES and RULES not in ("2", TRIAL_RULES) else []
        subprocess.run(
            [founder, *init, "--base-port", str(port), "--replicas", str(replicas)], check=True, capture_output=True
        )
        self.keys = self.dir / "keys"

    def found(self, is_restored=False):
        """The first start. A build that has no `bootstrap` needs none."""
        self.start(*range(self.replicas))
        try:
            subprocess.run([KESTREL, "bootstrap", "--dir", self.dir], capture_output=True, timeout=60)
        except subprocess.TimeoutExpired:
            # It waits for every replica, and one whose port is taken has exited.
            for i, process in self.running.items():
                lines = (self.home / f"{i}.log").read_text().splitlines()
                print(f"Replica {i} has the exit code {process.poll()}. Its log ends:", *lines[-10:], sep="\n")
            raise
        assert not is_restored or self.cli("open", "--dir", self.dir)[0] == 0
        assert self.ready(*range(self.replicas)), "the new cluster does not serve"
        if RULES == TRIAL_RULES and not is_restored:
            self.activate_the_trial_rules()
        return self

    def activate_the_trial_rules(self):
        """A replica whose heartbeat is late counts as down, so the operator may have to ask again."""
        deadline = time.time() + PATIENCE_S
        while True:
            command, order = ["rules", "activate", TRIAL_RULES], self.home / f"{uuid.uuid4()}.order"
            if approvers := sorted(self.dir.glob("approvers/approver-*.key")):
                assert self.cli(*command, "--propose", order)[0] == 0
                for key in approvers:
                    self.cli("order", "approve", order, "--key", key)
                command = ["order", "submit", order]
            code, said = self.cli(*command)
            if code == 0:
                return
            assert time.time() < deadline, said

    def fill_the_table_of_ids(self):
        """Has a ledger of the trial rules forget every id so far. Member 9 pays from 901 to 902.

        A signed payment is mistimed unless it is 15 s younger than all that the table forgets, so those cost time.
        """
        from kestrel import Client, Profile, Transfer, Unknown  # Some cases load another release's client, or fork.

        key, deadline = self.key(9).read_text(), time.time() + PATIENCE_S
        payments = [(uuid.uuid4(), Transfer(901, 902, 2)) for _ in range(TRIAL_ID_ROWS)]
        with Client(Profile.load(self.dir / "cluster.toml"), key, deadline_s=PATIENCE_S) as bank:
            since = self.newest_height()
            while payments:
                ends = bank.pay_batch(payments, since=since)
                assert all(isinstance(it, Unknown) or it.settled for it in ends) and time.time() < deadline, ends
                payments = [it for it, end in zip(payments, ends, strict=True) if isinstance(end, Unknown)]
                time.sleep(bool(payments))
        if RULES == TRIAL_RULES and key.startswith("kestrel-signing_"):
            time.sleep(PAYMENT_LEAD_S + 2)

    def newest_height(self):
        return int(json.loads(self.cli("floor", "show", "--json")[1])["newest"])

    def recover(self, *options, stay_closed=False):
        """Runs `kestrel recover` as it advises, and then `kestrel open` unless the cluster is to stay closed."""
        for _ in range(300):
            said = self.cli("recover", "--dir", self.dir)[1]
            if found := re.search(r"--continue-from (\d+)", said):
                break
            time.sleep(0.1)
        assert found, said
        code, said = self.cli("recover", "--dir", self.dir, "--continue-from", found[1], *options)
        assert code == 0, said
        if not stay_closed:
            code, said = self.cli("open", "--dir", self.dir)
            assert code == 0 and self.ready(*range(self.replicas)), said

    def library(self, name):
        library = self.home / f"{name}.so"
        if not library.exists():
            subprocess.run(["cc", "-shared", "-fPIC", "-o", library, HERE / f"{name}.c", "-ldl"], check=True)
        return str(library)

    def start(self, *ids, host="a", skew_s=0, sets=(), program=KESTREL, env=None):
        """`host` names a machine: each has its own disk and its own memory."""
        env = dict(os.environ) | (env or {})
        if skew_s:
            env |= {"LD_PRELOAD": self.library("skew"), "SKEW_S": str(skew_s)}
        for i in ids:
            own = [f'witness_dir="{self.memory}/{host}{i}"'] + [f'data_dir="data-{host}"'] * (host != "a")
            command = [program, "start", "--config", self.dir / f"replica-{i}/replica.toml"]
            with open(self.home / f"{i}.log", "a") as log:
                words = [w for s in (*own, *self.sets, *sets) for w in ("--set", s)]
                self.running[i] = subprocess.Popen(command + words, stderr=log, env=env)

    def stop(self, *ids, how=signal.SIGKILL):
        for i in ids:
            self.running[i].send_signal(how)
        for i in ids:
            self.running.pop(i).wait()

    def reboot(self, *ids, host="a"):
        """The machines of these stopped replicas lose their memory."""
        for i in ids:
            shutil.rmtree(self.memory / f"{host}{i}", ignore_errors=True)

    def exits(self, *ids, seconds=10):
        """Each one's exit code, or None if it still runs after that long."""
        deadline = time.time() + seconds
        while time.time() < deadline and any(self.running[i].poll() is None for i in ids):
            time.sleep(0.1)
        return [self.running[i].poll() for i in ids]

    def end(self):
        self.stop(*self.running)
        shutil.rmtree(self.memory, ignore_errors=True)
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.home, ignore_errors=True)

    def ready(self, *ids, seconds=PATIENCE_S):
        deadline = time.time() + seconds
        for i in ids:
            while True:
                try:
                    urllib.request.urlopen(f"http://127.0.0.1:{self.client_port(i) + 1}/readyz", timeout=2)
                    break
                except OSError:
                    if time.time() > deadline or self.running[i].poll() is not None:
                        return False
                    time.sleep(0.1)
        return True

    def await_leader(self) -> None:
        """For a cluster that may not become ready without the operator."""
        deadline = time.time() + PATIENCE_S
        while f" leads, {len(self.running)} of" not in (summary := self.status().get("summary", "")):
            assert time.time() < deadline, summary
            time.sleep(0.1)

    def client_port(self, i):
        return self.port + 3 * i + 1

    def data(self, i, host="a"):
        return self.dir / f"replica-{i}" / ("data" if host == "a" else f"data-{host}")

    def key(self, member):
        return self.keys / (f"member-{member}.key" if member else "operator.key")

    def bearer(self, member: int) -> str:
        """What a gateway is shown, which is never a signing key itself."""
        key = self.key(member).read_text().strip()
        return self.cli("key", "bearer", self.key(member))[1] if key.startswith("kestrel-signing_") else key

    def last_words(self, i):
        lines = [line for line in (self.home / f"{i}.log").read_text().splitlines() if "the replica stops" in line]
        return lines[-1].split("the replica stops: ")[-1] if lines else ""

    def rss_mb(self, i):
        return int(Path(f"/proc/{self.running[i].pid}/statm").read_text().split()[1]) * 4096 >> 20

    def cli(self, *words, member=0, seconds=60, program=KESTREL):
        """Runs a command of a member's or the operator's. Returns its exit code and all that it printed."""
        env = os.environ | {
            "KESTREL_PROFILE": str(self.dir / "cluster.toml"),
            "KESTREL_KEY_FILE": str(self.key(member)),
            "XDG_STATE_HOME": str(self.home / "state"),
        }
        done = subprocess.run([program, *map(str, words)], env=env, capture_output=True, text=True, timeout=seconds)
        return done.returncode, (done.stdout + done.stderr).strip()

    def status(self):
        try:
            return json.loads(
                subprocess.run([KESTREL, "status", "--json", "--dir", self.dir], capture_output=True, timeout=60).stdout
            )
        except ValueError:
            return {}

    def api(self, i, path, body=None, member=1):
        """Calls again, as a client would, while the replica says that it cannot serve for the moment."""
        deadline = time.time() + PATIENCE_S
        while (answer := self.call(i, path, body, member)).get("code") in PASSING and time.time() < deadline:
            time.sleep(0.1)
        return answer

    def call(self, i, path, body, member):
        headers = {
            "Authorization": "Bearer " + self.bearer(member),
            "Content-Type": "application/json",
        }
        request = urllib.request.Request(
            f"https://127.0.0.1:{self.client_port(i)}{path}", body and json.dumps(body).encode(), headers
        )
        context = ssl.create_default_context(cafile=self.dir / "authority/ca.pem")
        context.verify_flags = 0
        try:
            response = urllib.request.urlopen(request, context=context, timeout=PATIENCE_S)
            self.token = int(response.headers.get("kestrel-token", 0))
            return json.load(response)
        except urllib.error.HTTPError as error:
            return json.load(error)

    def pay(self, i, seq, amount):
        return self.api(
            i, "/v1/transfers", {"client": "1", "seq": str(seq), "from": "101", "to": "205", "amount": str(amount)}
        )

    def key_for_archiver(self, options):
        """No replica lets an archiver's key free blocks that are seconds old, so that takes the operator's."""
        return self.keys / ("operator.key" if "--keep-days 0" in options else "archiver.key")

    def raising_floor(self, height=None):
        """The command that gives up every block below this height, or else all but the newest."""
        height = int(height or json.loads(self.cli("floor", "show", "--json", program=KESTREL)[1])["newest"])
        return f"floor raise --to {height} --give-up 0-{height - 1}"

    def authorise(self, *command: object) -> tuple[int, str]:
        """Runs a command of the operator's, and then as an order if it says that it takes one."""
        code, said = self.cli(*command, program=KESTREL)
        if code == 0 or "--propose FILE" not in said:
            return code, said
        code, said = self.cli(*command, "--propose", order := self.home / f"{uuid.uuid4()}.order", program=KESTREL)
        assert code == 0, said
        for key in self.dir.glob("approvers/approver-*.key"):
            self.cli("order", "approve", order, "--key", key, program=KESTREL)
        return self.cli("order", "submit", order, program=KESTREL)

    def raise_floor(self, height=None):
        code, said = self.authorise(*self.raising_floor(height).split())
        assert code == 0, said

    def _naming_the_end(self, line, option):
        """A source that cannot be opened has no end to name, and its `restore` fails just as it would with one."""
        said = self.cli(*line.split(), "--ends-at", 2**64 - 1, seconds=3 * PATIENCE_S)[1]
        return f"{line} {option} {end[1]}" if (end := re.search(r"ends at block (\d+)", said)) else line

    def ending(self, line):
        """This `restore`, with `--ends-at` its source's last block, and every voter that cannot be found named as lost.
        It is still refused if anything holds more."""
        return self._naming_the_end(f"{line} {ALL_LOST}", "--ends-at")

    def giving_up(self, line):
        """This `restore`, with all that came after its source given up."""
        return self._naming_the_end(line, "--give-up-after")

    def balance(self, i):
        return int(self.api(i, "/v1/accounts/101")["account"]["balance"])


class Proxy:
    """An HTTP proxy for this process's gRPC. It holds the nth dial, counted from 0, for `delay_s(nth)`.

    It is a process of its own, or the Python client would find its sockets.
    """

    def __init__(self, delay_s):
        listener, context = socket.create_server(("127.0.0.1", 0)), multiprocessing.get_context("fork")
        os.environ |= {"grpc_proxy": f"http://127.0.0.1:{listener.getsockname()[1]}", "no_grpc_proxy": "none.invalid"}
        # When each dial came.
        self.dials = context.Queue()
        context.Process(target=self._serve, args=(listener, delay_s), daemon=True).start()

    def _serve(self, listener, delay_s):
        for nth in itertools.count():
            threading.Thread(target=self._tunnel, args=(listener.accept()[0], delay_s(nth)), daemon=True).start()
            self.dials.put(time.monotonic())

    def _tunnel(self, near, delay_s):
        request = b""
        with near, contextlib.suppress(OSError, IndexError):
            while not request.endswith(b"\r\n\r\n") and (byte := near.recv(1)):
                request += byte
            host, _, port = request.split()[1].decode().rpartition(":")
            near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
            time.sleep(delay_s)
            with socket.create_connection((host, int(port))) as far:
                while True:
                    source = select.select([near, far], [], [])[0][0]
                    if not (data := source.recv(1 << 16)):
                        return
                    (far if source is near else near).sendall(data)

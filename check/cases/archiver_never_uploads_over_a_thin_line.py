# Verdict: holds (found)
"""The archiver has a backlog of one full pack, and its line to the bucket carries that in 40 s.

Promised (docs/archive.md): "it may be killed at any time", and goes on where it was. What happens: the S3 library gives
up each request after 30 s, so the pack is sent again and again, and the archiver never moves. It sends five packs at
once, so a backlog of 80 MiB does the same on any line under 22 Mbit/s. With --control the line takes 15 s.
"""

import contextlib
import os
import socket
import sys
import threading
import time

from operator_kit import Archiver, Bucket, Operator, verdict

BYTES_PER_S = (16 << 20) / (15 if "--control" in sys.argv else 40)
bucket, desk = Bucket(), Operator(replicas=1).open()
store, listener = int(os.environ["AWS_ENDPOINT"].split(":")[-1]), socket.create_server(("127.0.0.1", 0))
os.environ["AWS_ENDPOINT"] = f"http://127.0.0.1:{listener.getsockname()[1]}"
line, sent = threading.Lock(), []


def carry(source, target, is_upward):
    with contextlib.suppress(OSError):
        while piece := source.recv(1 << 16):
            if is_upward:
                with line:
                    time.sleep(len(piece) / BYTES_PER_S)
                sent.append(len(piece))
            target.sendall(piece)
        target.shutdown(socket.SHUT_WR)


def serve():
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", store))
        for way in (near, far, True), (far, near, False):
            threading.Thread(target=carry, args=way, daemon=True).start()


threading.Thread(target=serve, daemon=True).start()
for client in range(1, 230):
    member = 1 + client % 9
    transfer = {"from": f"{member}01", "to": f"{member}02", "amount": "1", "reference": "x" * 64}
    requests = [{"seq": str(seq), "transfer": transfer} for seq in range(1, 1025)]
    assert "answers" in desk.api(0, "/v1/batches", {"client": str(client), "requests": requests}, member)

archiver, deadline = Archiver(desk, "--to s3://b/a"), time.time() + 85
while not (height := archiver.report().get("archived_height")) and time.time() < deadline:
    time.sleep(1)
print(archiver.log.read_text()[-600:])
verdict(not height and f"nothing is archived, although the line has carried {sum(sent) >> 20} MiB for a pack of 16")

# Verdict: holds (known)
"""A ledger's only disk goes back to an older copy, and the floor of the forked ledger passes a member's checked token.
The member presents that token in a bare gRPC call, as a client does with its own session's.

Promised (ledger.proto): the read "fails with FORKED if this ledger has another block at that height, or none".
What happens: only the height is checked, and the caller is not told so. With --control the floor stays.
"""

import shutil

import grpc
from kestrel.v1 import ledger_pb2
from known_kit import IS_CONTROL, Site, until, verdict

site = Site(replicas=1).open()
site.stop(0)
shutil.copytree(site.data(0), site.home / "image")
shutil.copytree(site.memory, site.home / "memory")
site.start(0)
assert site.ready(0)
height = int([site.pay(0, seq, 777) for seq in range(1, 21)][-1]["height"])
saved = site.token
site.stop(0)
site.empty(0)
shutil.copytree(site.home / "image", site.data(0))
shutil.copytree(site.home / "memory", site.memory, dirs_exist_ok=True)
site.start(0)
assert site.ready(0)

last = int([site.pay(0, seq, 1) for seq in range(1, height + 10)][-1]["height"])
if not IS_CONTROL:
    site.raise_floor(last)
    snapshots = site.data(0).glob
    until("its snapshot", lambda: any(int(it.name.split("-")[-1]) >= last for it in snapshots("snapshot-*[0-9]")))
# A replica remembers recent tokens until it restarts, or has seen many more.
site.stop(0)
site.start(0)
assert site.ready(0)
until("the floor", lambda: IS_CONTROL or site.api(0, f"/v1/header?height={height}").get("code") == "too_old")


def read():
    """The balance, or the code of a refusal."""
    authority = grpc.ssl_channel_credentials((site.dir / "authority/ca.pem").read_bytes())
    with grpc.secure_channel(f"127.0.0.1:{site.client_port(0)}", authority) as channel:
        request, key = ledger_pb2.GetAccountRequest(account=101, token=saved), f"Bearer {site.bearer(1)}"
        call = channel.unary_unary("/kestrel.v1.Ledger/GetAccount")
        try:
            return call(request.SerializeToString(), metadata=[("authorization", key)])
        except grpc.RpcError as error:
            print(error.code(), error.details())
            return error.code() != grpc.StatusCode.UNAVAILABLE and error.code()


answer = until("an answer", read)
verdict(not isinstance(answer, grpc.StatusCode) and "the checked token of a lost block passes, with no sign")

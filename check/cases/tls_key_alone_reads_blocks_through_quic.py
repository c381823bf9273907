# Verdict: holds (S2)
"""One replica's tls.key and tls.pem must not be enough to read members' payments on the path for datagrams.

Promised (SECURITY.md): the network can "read, drop, delay, repeat and alter packets", and is trusted with nothing. The
certificate is one that `kestrel certificate renew` has replaced, and the attacker has no signing key.

Fragments are tagged and not encrypted. The attacker sits before replica 2. It passes TCP on untouched, answers UDP
itself, and reports packet loss. If QUIC asks only for a certificate, the others then send it their blocks as datagrams.
"""

import asyncio
import contextlib
import shutil
import ssl
import sys
import threading
import time

from aioquic.asyncio import QuicConnectionProtocol, serve
from aioquic.quic.configuration import QuicConfiguration
from aioquic.quic.events import DatagramFrameReceived, HandshakeCompleted
from cluster import Cluster

SECRET = "payroll of member one"
cluster = Cluster(replicas=3)
public, hidden, overheard = cluster.port + 6, cluster.port + 15, bytearray()
stolen = [shutil.copy(cluster.dir / f"replica-2/{name}", cluster.home) for name in ("tls.pem", "tls.key")]
assert cluster.cli("certificate", "renew", "--dir", cluster.dir, "--replica", 2)[0] == 0


def varint(number):
    return bytes([number & 127 | 128]) + varint(number >> 7) if number > 127 else bytes([number])


class Impostor(QuicConnectionProtocol):
    def quic_event_received(self, event):
        if isinstance(event, HandshakeCompleted):
            self.reports = asyncio.ensure_future(self.report_losses())
        elif isinstance(event, DatagramFrameReceived):
            overheard.extend(event.data)

    async def report_losses(self):
        for number in range(3000):
            self._quic.send_datagram_frame(varint(number) + bytes([1, 0, 3, 1, 1, 1, 1, 1, 1, 0, 0]))
            self.transmit()
            await asyncio.sleep(0.02)


async def pipe(reader, writer):
    with contextlib.suppress(OSError), contextlib.closing(writer):
        while data := await reader.read(1 << 16):
            writer.write(data)


async def pass_on(reader, writer):
    with contextlib.suppress(OSError), contextlib.closing(writer):
        back, onward = await asyncio.open_connection("127.0.0.1", hidden)
        await asyncio.gather(pipe(reader, onward), pipe(back, writer))


async def attack():
    config = QuicConfiguration(is_client=False, max_datagram_frame_size=1500, verify_mode=ssl.CERT_NONE)
    config.load_cert_chain(*stolen)
    _servers = (
        await serve("127.0.0.1", public, configuration=config, create_protocol=Impostor),
        await asyncio.start_server(pass_on, "127.0.0.1", public),
    )
    await asyncio.sleep(90)


threading.Thread(target=lambda: asyncio.run(attack()), daemon=True).start()
cluster.start = lambda *ids, start=cluster.start: [
    start(i, sets=[f'listen.peers="127.0.0.1:{hidden}"'] * (i == 2)) for i in ids
]
cluster.found()
time.sleep(3)
for seq in range(1, 21):
    transfer = {
        "client": "1",
        "seq": str(seq),
        "from": "101",
        "to": "205",
        "amount": "1",
        "reference": f"{SECRET} {seq:02}",
    }
    assert cluster.api(0, "/v1/transfers", transfer)["verdict"] == "settled"
time.sleep(1)
seen = sum(f"{SECRET} {seq:02}".encode() in overheard for seq in range(1, 21))
print(f"{'BUG' if seen else 'HOLDS'}: the impostor got {len(overheard)} bytes, and read {seen} of 20 payments")
sys.exit(seen > 0)

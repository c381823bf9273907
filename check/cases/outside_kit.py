"""What these cases share. They mount over system files, so they need the namespaces that `check/cases/run` gives."""

import os
import socket
import struct
import subprocess
import sys
import tempfile
import threading
from pathlib import Path

CONTROL = "--control" in sys.argv
assert os.getpid() == 1, "run this in its own network, mount and process namespaces"


def sh(line: str) -> None:
    subprocess.run(line, shell=True, check=True)


def cover(path: str, text: str) -> Path:
    """Gives a system file this text, for this case only."""
    file = Path(tempfile.mkstemp(dir="/dev/shm")[1])
    file.write_text(text)
    sh(f"mount --bind {file} {path}")
    return file


def profile_by_name(desk, name: str) -> Path:
    """A member's profile that names the replicas' host, and not its address."""
    profile = desk.home / "named.toml"
    profile.write_text((desk.dir / "cluster.toml").read_text().replace("127.0.0.1:", f"{name}:"))
    return profile


def name_server(address: str, *records: str) -> None:
    """Gives every name these addresses. With none, it takes queries and never answers."""
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind((address, 53))
    packed = {
        28 if ":" in it else 1: socket.inet_pton(socket.AF_INET6 if ":" in it else socket.AF_INET, it) for it in records
    }

    def serve() -> None:
        while True:
            query, asker = server.recvfrom(512)
            end = query.index(0, 12) + 5
            data = packed.get(kind := query[end - 3], b"")
            record = data and b"\xc0\x0c" + struct.pack(">HHIH", kind, 1, 0, len(data)) + data
            if records:
                server.sendto(
                    query[:2] + struct.pack(">5H", 0x8180, 1, bool(data), 0, 0) + query[12:end] + record, asker
                )

    threading.Thread(target=serve, daemon=True).start()

# Verdict: holds (found)
"""Each replica's name has an IPv6 and an IPv4 address, and the member's firewall drops IPv6 without a word.

Expected: the client goes on to the second address, as the Python client and curl do here. It used to give all of a
name's addresses 5 s together, so every dial of the Rust client ended at the first. With --control the name has only
the IPv4 address.
"""

import socket
import time

from kestrel import Client, Profile, Transfer
from operator_kit import Operator, verdict
from outside_kit import CONTROL, cover, name_server, profile_by_name, sh

sh("ip link add near type veth peer name far && ip link set near up && ip link set far up")
sh("ip -6 address add 2001:db8::1/64 dev near nodad")
sh("ip -6 neighbour add 2001:db8::2 lladdr 02:00:00:00:00:02 dev near")
sh("ip address add 192.0.2.1/24 dev near")
name_server("127.0.0.51", "127.0.0.1", *["2001:db8::2"] * (not CONTROL))
cover("/etc/resolv.conf", "nameserver 127.0.0.51\n")
print("The name has", [it[4][0] for it in socket.getaddrinfo("ledger.example", 1, type=socket.SOCK_STREAM)])
desk = Operator(replicas=3).open()
sh(
    f"curl -fsk -o /dev/null -w 'curl: %{{http_code}} after %{{time_total}} s\\n' https://ledger.example:{desk.client_port(0)}/v1/ping"
)
profile, begun = profile_by_name(desk, "ledger.example"), time.time()
with Client(Profile.load(profile), desk.key(2).read_text(), deadline_s=30) as bank:
    print("Python:", bank.submit(1, 1, Transfer(201, 301, 5)).settled, f"after {time.time() - begun:.1f} s")
code, _ = desk.attempt(f"transfer --from 101 --to 201 --amount 5 --profile {profile} --deadline-ms 60000", 1)
verdict(
    code
    and "in 60 s the command line reached none of three healthy replicas, although each name's second address answers"
)

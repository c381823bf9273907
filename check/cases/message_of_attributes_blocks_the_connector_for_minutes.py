# Verdict: holds (found)
"""A hub passes on a file of 16 MiB, whose 21 elements have 65,000 attributes each. It gets no answer in time,
and so sends the same bytes again, as the manual says, four times in all. It then sends a plain payment.

Promised (docs/connector.md): a message may have 16 MiB, bad input gets 400, and "503, or nothing" means "Send the same
bytes again".
What happens: the parser compares each attribute with all before it, so each element takes some 9 s. The work goes on
after its caller has left, and keeps its share of the 64 MiB, so every other message gets 503 for minutes.
With --control the file has as many empty elements instead.
"""

import time
import urllib.request
from contextlib import suppress

from connector_kit import Connector
from files_kit import CONTROL, Office, now, verdict

hub = Connector(Office(replicas=1).open(), 1)
parts = "".join(f"<a{it:07x}/> " if CONTROL else f'a{it:07x}="" ' for it in range(65_000))
file = f"<Document>{(parts if CONTROL else f'<Note {parts}/>') * 21}</Document>".ljust(16 << 20).encode()
for _ in range(4):
    request = urllib.request.Request(f"{hub.url}/v1/messages", file, {"Authorization": f"Bearer {hub.token}"})
    with suppress(OSError):
        urllib.request.urlopen(request, timeout=3)

plain = {"type": "transfer", "id": "PLAIN-1", "instructed": now(), "amount": "1.00", "currency": "EUR"}
plain |= {"debtor": {"account": "101"}, "creditor": {"account": "201"}}
begun = time.time()
while (code := hub.send(plain)[0]) == 503 and time.time() < begun + 20:
    time.sleep(5)
verdict(code != 200 and f"20 s after the file's last sender has left, the connector answers a payment with {code}")

# Verdict: holds (connector)
"""A hub posts a pacs.008 in ISO-8859-2 with no XML declaration, and states that charset in its Content-Type.

Promised (docs/files-parties.md): the payee's bank "learns whom to credit and whom to screen". By RFC 7303 the header's
charset is the encoding of such a body.
What happens: the connector reads it as Windows-1252 and pays, and the payee gets a garbled name, with no warning.
With --control the XML declaration states the encoding.
"""

import json
import urllib.request

from files_kit import CONTROL, program_of, verdict
from hub_kit import Hub, between_customers, credit_transfer, two_banks

NAME = "Młyn Przykładowy Łódź"
office, payer, payee = two_banks()


def send(hub: Hub, text: str) -> list[dict]:
    headers = {"Authorization": f"Bearer {hub.token}", "Content-Type": 'text/plain; Charset="ISO-8859-2"'}
    query = "settle&format=json" if text.startswith("<") else ""
    request = urllib.request.Request(f"{hub.url}/v1/messages?{query}", text.encode("iso-8859-2"), headers)
    with urllib.request.urlopen(request) as answer:
        return json.load(answer)


def in_iso(name: str) -> str:
    declaration, _, document = credit_transfer(name).replace("Example Mill", NAME).partition("\n")
    return declaration.replace("UTF-8", "ISO-8859-2") * CONTROL + document


def in_json(*ids: str) -> str:
    return json.dumps([between_customers("transfer", it, text=NAME) for it in ids], ensure_ascii=False)


for message in [in_iso("1"), in_json("Ł-2")][: 2 - CONTROL]:
    assert send(payer, message) == send(payer, message)
    event = payee.last("incoming.settled")
    if NAME != (told := event.get("text", event["creditor"]["name"])):
        verdict(f"{NAME!r} is paid as {told!r}")

# Release 0.4.0 read those bytes otherwise, and so made other details and ids. Its payments get their first outcomes.
earlier, before = Hub(office, 1, program_of("0.4.0")), office.gained(201)
messages = in_iso("3"), in_iso("Ł"), in_json("T-4", "Ł-5")
first = [send(earlier, it) for it in messages]
verdict(
    [send(payer, it) for it in messages] != first and "a repeat of what 0.4.0 paid has another outcome",
    office.gained(201) != before + 4000 and "what 0.4.0 paid was paid again",
)

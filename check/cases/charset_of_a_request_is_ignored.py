# Verdict: fails (connector)
"""A hub posts a pacs.008 in ISO-8859-2 with no XML declaration, and states that charset in its Content-Type.

Promised (docs/files-parties.md): the payee's bank "learns whom to credit and whom to screen". By RFC 7303 the header's
charset is the encoding of such a body.
What happens: the connector reads it as Windows-1252 and pays, and the payee gets a garbled name, with no warning.
A refusal would pass. With --control the XML declaration states the encoding.
"""

import urllib.error
import urllib.request

from files_kit import CONTROL, verdict
from hub_kit import credit_transfer, two_banks

NAME = "Młyn Przykładowy Łódź"
office, payer, payee = two_banks()
declaration, _, document = credit_transfer("1").replace("Example Mill", NAME).partition("\n")
message = declaration.replace("UTF-8", "ISO-8859-2") * CONTROL + document
headers = {"Authorization": f"Bearer {payer.token}", "Content-Type": "application/xml; charset=ISO-8859-2"}
try:
    urllib.request.urlopen(
        urllib.request.Request(f"{payer.url}/v1/messages?settle=true", message.encode("iso-8859-2"), headers)
    )
except urllib.error.HTTPError as error:
    assert error.status in (400, 415) and not CONTROL, error.read()
    verdict()
name = payee.last("incoming.settled")["creditor"]["name"]
verdict(name != NAME and f"{NAME!r} is paid as {name!r}")

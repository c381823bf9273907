# Verdict: holds (connector)
"""A JSON payment's text has a line break as a browser's form sends it, and its debtor's name has a tab. The payee
reads JSON too.

Promised (docs/connector.md): `debtor` and `text` are "the payer's word". JSON and XML can both hold these characters.
What happens: the payee's strings hold the six characters of an escape, such as a backslash and `u000d`, so the name
that it screens is `Example\\u0009Bakery`.
With --control there are spaces instead.
"""

from files_kit import CONTROL, parse, verdict
from hub_kit import between_customers, two_banks

office, payer, payee = two_banks()
name, text = ("Example Bakery", "Rent March") if CONTROL else ("Example\tBakery", "Rent\r\nMarch")
instruction = between_customers("transfer", "T-1", text=text)
instruction["debtor"]["name"] = name
payer.sent(instruction)
event, message = payee.last("incoming.settled"), parse(payee.last("incoming.settled", ""))
pairs = [(name, event["debtor"]["name"]), (text, event["text"])]
pairs += [(name, message.findtext(".//Dbtr/Nm")), (text, message.findtext(".//Ustrd"))]
verdict(*(sent != read and f"{sent!r} arrives as {read!r}" for sent, read in pairs))

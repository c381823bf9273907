# Verdict: holds (whole-answers)
"""A long statement over HTTP/1.1 is whole, and one that fails part way is an error with no `closing` row."""

import http.client
import ssl

from bank import Ledger, transfer

BATCHES, LINKS, LEGS = 40, 200, 16
ledger = Ledger()
for _ in range(BATCHES):
    ledger.send(1, *[{"linked": {"transfers": [transfer(101, 201, 1, "x" * 64)] * LEGS}}] * LINKS)


def download():
    context = ssl.create_default_context(cafile=ledger.dir / "authority/ca.pem")
    context.verify_flags = 0
    connection = http.client.HTTPSConnection("127.0.0.1", ledger.client_port(0), context=context, timeout=60)
    key = ledger.key(1).read_text().strip()
    connection.request("GET", "/v1/accounts/101/statement.csv", headers={"Authorization": f"Bearer {key}"})
    return connection.getresponse()


rows = download().read().decode().splitlines()
assert len(rows) == 3 + BATCHES * LINKS * LEGS and rows[-1] == f"closing,,,,,,,{ledger.balance(0)},EUR,"

# The statement is far larger than the sockets' buffers, so most of it has yet to be read from the history.
response = download()
[key] = ledger.api(0, "/v1/member")["member"]["keys"]
assert ledger.send(0, {"admin": {"revoke_key": {"member": "1", "key": key}}})["verdict"] == "settled"
try:
    text, has_failed = response.read(), False
except http.client.IncompleteRead as error:
    text, has_failed = error.partial, True
except ConnectionResetError:
    text, has_failed = b"", True
is_wrong = not has_failed or b"closing" in text
print(f"{'BUG' if is_wrong else 'OK'}: the download {'failed' if has_failed else 'ended'} after {len(text)} bytes")
exit(is_wrong)

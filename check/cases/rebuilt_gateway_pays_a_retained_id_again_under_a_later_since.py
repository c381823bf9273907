# Verdict under rules 9999: holds (K5)
"""A bank pays 1,000 ids. Later one replica gets a new disk, and the bank repeats an id there with a newer height as its
`since`. The first attempt is retained, and the other two replicas hold it. The ledger has the trial rules, whose table
of ids is small. A real one forgets after 37 minutes at the average load.

Promised (docs/guarantees.md): a payment id is applied at most once "while the history retains its first attempt".
What happens: a gateway that has yet to copy that block believes the `since`, and pays again, although it knows that
it has a gap and that its peers have none. `history_missing` would pass. With --control the `since` is the first one.
"""

import http.client
import json
import ssl
import time

from kestrel import Client, Profile, Transfer
from known_kit import IS_CONTROL, Site, new_id, transfer, verdict

COUNT = 1000
site = Site(replicas=3, sets=["tuning.link_mbit=20", "storage.retention_mib=4"]).open()
with Client(Profile.load(site.dir / "cluster.toml"), site.key(1).read_text(), deadline_s=60) as bank:

    def pay(ids, payment):
        assert all(it.settled for it in bank.pay_batch([(id, payment) for id in ids], since=first))

    def fill(batches):
        for _ in range(batches):
            pay([new_id() for _ in range(1000)], Transfer(102, 202, 2))

    first = 0
    fill(50)
    first, ids = int(site.next_height()), [new_id() for _ in range(COUNT)]
    fill(50)
    pay(ids, Transfer(101, 201, 2))
    fill(100)
site.raise_floor(first)  # With the first blocks gone, a rebuild begins with a snapshot of the present.
time.sleep(5)

context = ssl.create_default_context(cafile=site.dir / "authority/ca.pem")
context.verify_flags = 0
headers, answers = {"Authorization": "Bearer " + site.bearer(1)}, {}
since = {"since": first if IS_CONTROL else site.next_height()}
for _ in range(3):
    gateway = site.followers()[0]
    site.stop(gateway)
    site.empty(gateway)
    site.start(gateway)
    deadline, id = time.time() + 90, ids.pop()
    link = http.client.HTTPSConnection("127.0.0.1", site.client_port(gateway), context=context, timeout=30)
    while True:
        assert time.time() < deadline, answers
        try:
            link.request("POST", "/v1/transfers", json.dumps(transfer(101, 201, 2, payment_id=id, **since)), headers)
            answer = json.load(link.getresponse())
        except (OSError, http.client.HTTPException):
            link.close()
            answer = {"code": "no connection"}
        word = answer.get("verdict") or answer["code"]
        answers[word] = answers.get(word, 0) + 1
        if word in ("settled", "invalid"):
            break
        time.sleep(0.005)
    print(answer, answers)
    assert site.ready(gateway)
    if (paid := site.gained(201) // 2) != COUNT:
        break
verdict(paid != COUNT and f"{COUNT} retained ids were paid {paid} times")

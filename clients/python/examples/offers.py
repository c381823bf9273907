"""Makes two offers on `kestrel dev`, and answers them from the payee's feed."""

from datetime import UTC, datetime
from pathlib import Path

from kestrel import Accept, Client, Event, Profile, Reject, Settled, Transfer, payment_id_of


def answer(offer: Event) -> Accept | Reject:
    assert offer.payment_id is not None
    if offer.transfer.reference == "Alice":
        return Accept(offer.payer, offer.payment_id)
    return Reject(offer.payer, offer.payment_id, "AC01")


profile = Profile.load("kestrel-dev/cluster.toml")
payer = Client(profile, Path("kestrel-dev/keys/member-3.key").read_text())
payee = Client(profile, Path("kestrel-dev/keys/member-4.key").read_text())
instructed = datetime.now(UTC)  # Keep it with the payments: a repeat must give the same.
with payer, payee:
    outgoing, incoming = payer.feed(only_events=True), payee.feed(only_events=True)
    for name in "Alice", "Nobody":
        transfer = Transfer(301, 401, 700, name)
        assert payer.offer(payment_id_of(name), transfer, 20_000, since=instructed).settled

    answered = 0
    while answered < 2:
        events = incoming.next_page().events
        answered += len(payee.answer_batch([answer(it) for it in events if it.kind == "offered"]))

    ends: list[Event] = []
    while len(ends) < 2:
        ends += outgoing.next_page().events
    for end in ends:
        print(end.kind, end.reason)
    assert isinstance(payer.receipt(ends[0].place).fact, Settled)

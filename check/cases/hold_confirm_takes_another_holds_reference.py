# Verdict: holds (whole-answers)
"""`kestrel hold confirm` takes the reference of its own hold unless it is given one, and can be repeated."""

from bank import Ledger, transfer

ledger = Ledger()


def reserve(reference):
    words = ["--from", 101, "--to", 201, "--amount", 500, "--reference", reference]
    return ledger.cli("hold", "reserve", 1, *words, member=1)[0]


def confirm(seq, *options):
    return ledger.cli("hold", "confirm", 1, *options, "--client", 9, "--seq", seq, member=1)[0]


assert (reserve("first"), reserve("refused")) == (0, 3)
for _ in range(20):
    ledger.send(1, *[{"transfer": transfer(102, 301, 1)}] * 200)
assert confirm(1) == 0
assert (reserve("second"), confirm(1), confirm(2, "--amount", 5), confirm(2, "--amount", 5)) == (0, 0, 0, 0)
assert (reserve("third"), confirm(3, "--reference", "own"), confirm(3, "--reference", "own")) == (0, 0, 0)
assert confirm(3) == 4, "the hold's reference would make another request"
assert (reserve("fourth"), confirm(4, "--reference", ""), confirm(4, "--reference", "")) == (0, 0, 0)
entries = ledger.api(0, "/v1/accounts/201/statement", member=2)["entries"]
references = [entry.get("reference", "") for entry in entries]
is_wrong = references != ["first", "second", "own", ""]
print(f"{'BUG' if is_wrong else 'OK'}: the payee's statement shows {references}")
exit(is_wrong)

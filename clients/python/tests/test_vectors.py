"""This client's verifier agrees with docs/receipts.vectors.json, which the ledger produced."""

import json
from typing import Any

import pytest
from cluster import ROOT

from kestrel import BalanceProof, InvalidProof, Profile, Receipt, Unpaid, jsonform
from kestrel.finality import _is_kept
from kestrel.profile import Replica, Timeline
from kestrel.v1.proof_pb2 import Handover, Header

FILE = json.loads((ROOT / "docs/receipts.vectors.json").read_text(encoding="utf-8"))
REPLICAS = tuple(Replica("", bytes.fromhex(key)) for key in FILE["public_keys"])
FOUNDING = Profile(bytes.fromhex(FILE["cluster"]), "", REPLICAS)
PROFILE = FOUNDING.extended(jsonform.loads(Handover, json.dumps(it)) for it in FILE["handovers"])


@pytest.mark.parametrize("vector", FILE["vectors"], ids=lambda vector: vector["name"])
def test_a_vector_verifies_or_fails_as_it_says(vector: dict[str, Any]) -> None:
    kind = BalanceProof if "account" in vector["proof"] else Receipt
    if vector["valid"]:
        proof = kind.from_json(json.dumps(vector["proof"]), PROFILE)
        name = type(proof.fact).__name__ if isinstance(proof, Receipt) else "balance"
        if isinstance(proof, Receipt) and isinstance(proof.fact, Unpaid):
            name = proof.fact.event.kind.replace("_", "")
        assert name.lower() == vector["proves"].replace("_", "")
    else:
        with pytest.raises(InvalidProof):
            kind.from_json(json.dumps(vector["proof"]), PROFILE)


def test_a_handover_to_another_roster_is_refused() -> None:
    forged = jsonform.loads(Handover, json.dumps(FILE["handovers"][0]))
    forged.roster.replicas[0].client_address = "elsewhere.example:7401"
    with pytest.raises(InvalidProof, match="does not hand over"):
        FOUNDING.extended([forged])


def test_a_receipt_cannot_show_a_second_amount() -> None:
    sound = (json.dumps(vector["proof"]) for vector in FILE["vectors"] if vector["valid"])
    text = next(text for text in sound if '"amount"' in text)
    with pytest.raises(InvalidProof, match="repeated"):
        Receipt.from_json(text.replace('"amount"', '"amount": "999999", "amount"'), PROFILE)


@pytest.mark.parametrize(
    ("header", "signed", "is_kept"),
    [
        ((2, 58), (3, b"own"), True),
        ((2, 61), (3, b"own"), False),
        ((1, 15), (3, b"own"), False),
        ((9, 15), (9, b"own"), False),
        ((9, 15), (9, b"restored from"), True),
    ],
)
def test_a_timeline_keeps_what_leads_to_its_branch_point_and_what_was_restored(
    header: tuple[int, int], signed: tuple[int, bytes], is_kept: bool
) -> None:
    profile = Profile(b"own", "", (), Timeline(1 << 28, ((2, 60),)))
    first = Header(term=header[0], height=header[1])
    assert _is_kept(first, Header(term=signed[0], cluster=signed[1]), profile) == is_kept

"""The client signs with the key file of a ledger that requires it, and receipts show that."""

import json
import uuid
from collections.abc import Iterator
from typing import Any

import pytest
from cluster import Dev, dev
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from kestrel import (
    Accept,
    Client,
    Confirm,
    Decision,
    Forbidden,
    Hold,
    Invalid,
    InvalidProof,
    Linked,
    Offer,
    Receipt,
    Release,
    Transfer,
)
from kestrel.model import Operation
from kestrel.signing import MemberKey
from kestrel.v1.operation_pb2 import Admin, Issue, Policy, RegisterKey

CENT = Transfer(101, 201, 1, "é")


@pytest.fixture(scope="module")
def signed(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Dev]:
    with dev(tmp_path_factory.mktemp("signed"), 1, "--signed") as cluster:
        yield cluster


def test_every_operation_is_signed_and_its_receipt_names_the_key(signed: Dev) -> None:
    reader = RegisterKey(member=1, key=2, hash=bytes(32), role="ROLE_READ")
    operations: list[Operation] = [
        *[CENT] * 40,
        Linked((CENT, Transfer(101, 301, 2))),
        Hold(1, CENT, 60_000),
        Confirm(1, CENT),
        Release(1),
        Admin(register_key=reader),
        Admin(set_policy=Policy(requires_signatures=True, approvals=1)),
    ]
    secret = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(signed.key(1)[-64:]))
    with signed.client(1) as bank:
        refusals = []
        for decision in bank.submit_batch(1, list(enumerate(operations, 1))):
            assert isinstance(decision, Decision)
            signer = bank.receipt(decision.place).signed_by
            assert signer and signer.public_key == secret.public_key().public_bytes_raw()
            refusals += [decision.refusal] if decision.refusal else []
    assert refusals == ["unknown_hold", "not_operator"]


def test_no_part_of_a_payees_authorisation_can_be_changed(signed: Dev) -> None:
    operations: list[Operation] = [*[CENT] * 33, Linked((Transfer(101, 301, 2), CENT))]
    with signed.client(1) as payer, signed.client(2) as payee:
        decision = payer.submit_batch(2, list(enumerate(operations, 1)))[-1]
        assert isinstance(decision, Decision)
        receipt = json.loads(payee.receipt(decision.place).to_json())
    true, zero = receipt["authorisation"], "00" * 32
    changes: dict[str, Any] = {
        "key": 2,
        "public_key": signed.profile.replicas[0].public_key.hex(),
        "approvers": [4],
        "signature": true["signature"] | {"expires_s": "1"},
        "timeline": "1",
        "position": 32,
        "stamp": zero,
        "legs": [zero, true["legs"][1]],
        "leaves": [zero],
        "groups": [],
        "path": receipt["path"],
    }
    assert changes.keys() == true.keys()
    for name, value in changes.items():
        with pytest.raises(InvalidProof):
            changed = receipt | {"authorisation": true | {name: value}}
            Receipt.from_json(json.dumps(changed), signed.profile)


def test_what_lacks_authority_or_cannot_be_signed_fails_alone(signed: Dev) -> None:
    bearer = MemberKey(signed.key(1), signed.profile.cluster, 1).bearer
    with Client(signed.profile, bearer) as thief, pytest.raises(Forbidden, match="must sign"):
        thief.submit(3, 1, CENT)
    with signed.client(0) as operator, pytest.raises(Forbidden, match="approvals"):
        operator.submit(3, 1, Admin(issue=Issue(account=101, amount=1)))
    with signed.client(1) as bank:
        for operation in (Admin(), Linked((CENT,) * 300)):
            with pytest.raises(Invalid):
                bank.submit(3, 1, operation)
        assert bank.submit(3, 1, CENT).refusal is None


def test_both_sides_of_an_offer_are_signed(signed: Dev) -> None:
    name = str(uuid.uuid4())
    with signed.client(1) as payer, signed.client(2) as payee:
        offered = payer.pay(name, Offer(CENT, 60_000))
        accepted = payee.submit(4, 0, Accept(1, name))
        signers = [payer.receipt(it.place).signed_by for it in (offered, accepted)]
    assert None not in signers and signers[0] != signers[1]

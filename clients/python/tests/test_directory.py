"""The directory and presence, with a bearer key and with a signing key."""

from pathlib import Path

import pytest
from cluster import dev

from kestrel import Administered, Transfer, payment_id_of, set_bic, set_presence


@pytest.mark.parametrize("flags", [[], ["--signed"]])
def test_a_member_signs_off_and_insists_on_offers(tmp_path: Path, flags: list[str]) -> None:
    with dev(tmp_path, 1, *flags) as cluster, cluster.client(1) as bank, cluster.client(2) as payee:
        feed, transfer = payee.feed(), Transfer(101, 201, 5)
        changed = payee.submit(1, 1, set_presence(2, signed_off=True, offers_only=True))
        assert isinstance(payee.receipt(changed.place).fact, Administered)
        while not (entries := feed.next()):
            pass
        assert entries[0].place == changed.place
        [entry] = [it for it in bank.directory("linearizable") if it.member == 2]
        assert (entry.bic, entry.signed_off, entry.offers_only) == (None, True, True)
        assert bank.offer(payment_id_of("early"), transfer, 9000).refusal == "unknown_payee"

        assert payee.submit(1, 2, set_presence(2, signed_off=False)).settled
        assert bank.offer(payment_id_of("later"), transfer, 9000).settled
        assert bank.submit(1, 1, transfer).refusal == "unknown_payee"
        for seq, bic in enumerate(["BETAFRPP", "BETAFRPP123", None], 3):
            refused = payee.submit(1, seq, set_bic(2, bic, 201 if seq == 3 else None))
            assert refused.refusal == "not_operator"
            payee.receipt(refused.place)

#!/usr/bin/env python3
"""The reference for the signed bytes, and for a payee's check of them. It needs `cryptography`.

It prints the signature of the test batch. With `--vectors` it prints vectors.json, and with a key, a
message and a signature in hex it also says whether this language's library accepts them.
"""

import hashlib
import json
import struct
import sys

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey


def S(tag, *parts):
    return hashlib.sha256(bytes([tag]) + b"".join(parts)).digest()


def u64(*numbers):
    return struct.pack(f"<{len(numbers)}Q", *numbers)


def transfer(payer, payee, amount, reference=""):
    text = reference.encode()
    return u64(payer, payee, amount) + (b"\1" + u64(len(text)) + text if text else b"\0")


def stamp(salt, client, seq, part=0):
    return S(0, salt, u64(client, seq), bytes([part]))


def link(salt, client, seq, transfers):
    legs = [S(2, stamp(salt, client, seq, nth), it) for nth, it in enumerate(transfers, 1)]
    return b"\1" + u64(len(legs)) + b"".join(legs)


def groups(leaves):
    return [S(3, *leaves[at : at + 32]) for at in range(0, len(leaves), 32)]


def message(cluster, timeline, member, key, expires, groups):
    return b"kestrel batch 1" + S(4, cluster, u64(timeline, member, key, expires), *groups)


def accepts(public_key, message, signature):
    try:
        Ed25519PublicKey.from_public_bytes(public_key).verify(signature, message)
        return True
    except InvalidSignature:
        return False


def others(hashes, index):
    return hashes[:index] + hashes[index + 1 :]


def is_authorised(heading, operation, proof):
    """The payee's check. The cluster, the member and the operation come from the receipt."""
    leaves, tops, (group, place) = proof["leaves"], proof["groups"], divmod(proof["index"], 32)
    if any(len(it) != 32 for it in [proof["stamp"], *leaves, *tops]):
        return False
    if not (place <= len(leaves) < 32 and 0 <= group <= len(tops) < 32):
        return False
    own = S(3, *leaves[:place], S(1, proof["stamp"], operation), *leaves[place:])
    return accepts(proof["public_key"], message(*heading, [*tops[:group], own, *tops[group:]]), proof["signature"])


if __name__ == "__main__":
    heading, salt, client, seed = (b"\1" * 32, 0, 17, 2, 1_800_000_000), b"\2" * 32, 5, b"\3" * 32
    secret = Ed25519PrivateKey.from_private_bytes(seed)

    def signed(operations, index):
        leaves = [S(1, stamp(salt, client, seq), it) for seq, it in enumerate(operations)]
        text = message(*heading, groups(leaves))
        proof = dict(
            public_key=secret.public_key().public_bytes_raw(),
            signature=secret.sign(text),
            index=index,
            stamp=stamp(salt, client, index),
            leaves=others(leaves[index // 32 * 32 :][:32], index % 32),
            groups=others(groups(leaves), index // 32),
        )
        assert is_authorised(heading, operations[index], proof)
        return dict(operations_by_seq=operations, message=text, authorisation=proof)

    forty = [b"\0" + transfer(100, 200 + seq, 1000, "é") for seq in range(40)]
    linked = link(salt, client, 0, [transfer(100, 200, 1), transfer(100, 201, 2)])
    cases = [signed(forty, 35), signed([b"\0" + transfer(100, 200, 1)], 0), signed([linked], 0)]
    proof = cases[0]["authorisation"]
    assert not is_authorised(heading, b"\0" + transfer(100, 235, 1001, "é"), proof)
    assert not is_authorised(heading, forty[35], proof | dict(stamp=stamp(salt, client, 99)))
    assert not is_authorised(heading, forty[35], proof | dict(index=34))
    assert not is_authorised(heading, forty[35], proof | dict(leaves=proof["leaves"][:-1]))
    for nth in range(5):
        changed = [*heading[:nth], heading[nth] + 1 if nth else bytes(32), *heading[nth + 1 :]]
        assert not is_authorised(changed, forty[35], proof)

    if sys.argv[1:] == ["--vectors"]:
        fixed = dict(
            zip(["cluster", "timeline", "member", "key", "expires"], heading, strict=True),
            salt=salt,
            client=client,
            seed=seed,
        )
        print(json.dumps(fixed | dict(cases=cases), default=bytes.hex, indent=1))
    else:
        print(proof["signature"].hex())
        if sys.argv[1:]:
            print(str(accepts(*map(bytes.fromhex, sys.argv[1:]))).lower())

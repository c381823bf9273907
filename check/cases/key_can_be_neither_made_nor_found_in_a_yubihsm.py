# Verdict: holds (tokens)
"""A member makes a key in a token that behaves as YubiHSM 2's module does, and pays with one that the token has
already.

That module (yubihsm-shell 2.8.0) makes Ed25519 keys and signs with them. But `parse_edparams` takes the curve only by
its name, and `C_FindObjectsInit` answers a search for the type CKK_EC_EDWARDS with nothing. A wrapper of SoftHSM does
just that. docs/signing.md promises that a key can stay in a PKCS#11 token that has Ed25519. The control behaves as
SoftHSM does.
"""

import os

from files_kit import CONTROL, Office, verdict
from token_kit import make_tokens, quirky_module, register_token_key

ledger = Office(replicas=1, signed=True).open()
make_tokens(ledger.home, "bank")
register_token_key(ledger, module := quirky_module(ledger.home))
if not CONTROL:
    os.environ["QUIRK_YUBIHSM"] = "1"
made, _ = ledger.attempt(f"key new 1 --id 3 --out new.key --module {module} --token bank --pin-file pin", 1)
paid, _ = ledger.attempt("transfer --from 101 --to 201 --amount 7 --key hsm.key --deadline-ms 60000", 1)
verdict(made and f"`key new` exits with {made}", paid and f"a payment with a key that the token has exits with {paid}")

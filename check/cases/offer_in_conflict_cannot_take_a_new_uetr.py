# Verdict: holds (found)
"""An offer has by mistake the UETR of a quite different payment, and is a conflict. It is sent again with a new one.

Promised (docs/files.md): a message with its own ids "pays the unused ids". Release 0.2.0 makes the offer.
What happens: the row has claimed the wrong UETR, and `has_failed` (crates/files/src/send/id_claims.rs) takes the other
payment for its own. That holds for offers too, so no row is sent.
Now the corrected message needs a new MsgId.
"""

import uuid

from files_kit import Office, interbank, pacs_008, tag, verdict

office, used = Office(replicas=1).open(), uuid.uuid4()
office.ask(f"transfer --from 102 --to 301 --amount 5 --id {used}", 1)
codes = []
for name, uetr in ("BILLS", used), ("BILLS-2", uuid.uuid4()):
    ids = tag("EndToEndId", "INV-1") + tag("UETR", uetr)
    codes.append(office.send("file", pacs_008(name, [interbank(ids, "700.00", 101, 1, 201, 2)]), 1)[0])
verdict(codes != [4, 0] and f"an offer that was never made is refused, with the exit codes {codes}")

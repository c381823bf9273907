# Verdict: holds (files)
"""A pain.001 has two payers. A copy has only the second one's rows, with new UETRs, and is given a name of its own.

It must not pass for another customer's message with the same MsgId. One that really is another's must be paid.
"""

import uuid

from files_kit import Office, credit, pain_001, tag, verdict

office = Office(replicas=1).open()


def message(*payers: int) -> str:
    first, *others = (pain_001("M-1", it, None, [credit("7.00", 201, end_to_end=f"E-{it}")]) for it in payers)
    groups = "".join(it[it.index("<PmtInf>") : it.index("</CstmrCdtTrfInitn>")] for it in others)
    text = first.replace("</PmtInf>", f"</PmtInf>{groups}").replace("<NbOfTxs>1", f"<NbOfTxs>{len(payers)}")
    for _ in payers:
        text = text.replace("</EndToEndId></PmtId>", f"</EndToEndId>{tag('UETR', uuid.uuid4())}</PmtId>", 1)
    return text


office.sent("original.xml", message(101, 102), 1)
office.sent("another.xml", message(103, 104), 1, "--message-id another")
codes = [office.send("copy.xml", message(it), 1, f"--message-id copy-{it}")[0] for it in (102, 104)]
verdict((codes, office.gained(201)) != ([4, 4], 2800) and f"the copies exit with {codes}")

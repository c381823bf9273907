# Verdict: holds (connector)
"""Two banks use ISO 20022. The payer recalls a payment, and the payee returns it. Each quotes as OrgnlMsgId the
MsgId of the pacs.008 that it has: the payer the one that it sent, and the payee the one from its stream.

Promised (docs/files-parties.md): the ledger supplies the `MsgId` of the payee's pacs.008. The stream's pacs.002
accordingly gives each bank the MsgId that this bank knows.
What happens: a camt.056 and a pacs.004 pass OrgnlMsgId on as it was written. So each bank is referred to a message that
it never had, and a hub that matches on it finds nothing. None at all would pass. With --control each quotes the
other's.
"""

from files_kit import CONTROL, agent, euros, now, pacs_004, parse, tag, verdict
from hub_kit import credit_transfer, originals, two_banks

office, payer, payee = two_banks()
payer.sent(credit_transfer("1"), "settle=true")
sent, received = "M-1", parse(payee.last("incoming.settled", "")).findtext(".//GrpHdr/MsgId")


def quoting(id: str) -> str:
    return tag("OrgnlGrpInf", tag("OrgnlMsgId", id) + tag("OrgnlMsgNmId", "pacs.008.001.08")) + originals("1")


banks = tag("Assgnr", agent("Agt", "ALPHDEFF")) + tag("Assgne", agent("Agt", "BETANL2A"))
recall = tag("Assgnmt", tag("Id", "C-1") + banks + tag("CreDtTm", now()))
recall += tag(
    "Undrlyg/TxInf", tag("CxlId", "C-1") + quoting(received if CONTROL else sent) + tag("CxlRsnInf/Rsn/Cd", "DUPL")
)
payer.sent(
    f'<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.056.001.08">{tag("FIToFIPmtCxlReq", recall)}</Document>'
)
back = tag("RtrId", "R-1") + quoting(sent if CONTROL else received) + euros("RtrdIntrBkSttlmAmt", "10.00")
payee.sent(pacs_004("R-1", [back + tag("RtrRsnInf/Rsn/Cd", "FOCR")]))

faults = []
for hub, name, known in (payee, "incoming.recall", received), (payer, "incoming.returned", sent):
    stated = parse(hub.last(name, "")).findtext(".//OrgnlMsgId")
    faults.append(stated not in (None, known) and f"{name} names the message {stated}, but its reader had {known}")
verdict(*faults)

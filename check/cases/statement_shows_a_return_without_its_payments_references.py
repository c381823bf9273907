# Verdict: holds (connector)
"""A payment is returned by a pacs.004 as in SEPA, which repeats its EndToEndId, its TxId and, in OrgnlTxRef, its
parties. The payer then reconciles its camt.053.

Promised (docs/files-parties.md): a pacs.004 goes into its details, and "A camt.053 or camt.054 has the parties too."
docs/returns.md: "both statements show a return with the payment's id".
What happens: the return's entry has no EndToEndId, no TxId and no name. Its only link to the payment is the ledger's
hash of the TxId, as a line of free text. The rest is in SplmtryData, as JSON, which no reader of statements opens.
With --control the case reads the payment's own entry.
"""

from files_kit import CONTROL, account, euros, pacs_004, parse, tag, verdict
from hub_kit import PAYEES_IBAN, PAYERS_IBAN, credit_transfer, originals, two_banks

office, payer, payee = two_banks()
payer.sent(credit_transfer("1"), "settle=true")
parties = tag("Dbtr/Pty/Nm", "Example Bakery") + account("DbtrAcct", PAYERS_IBAN)
parties += tag("Cdtr/Pty/Nm", "Example Mill") + account("CdtrAcct", PAYEES_IBAN)
back = tag("RtrId", "R-1") + originals("1") + euros("RtrdIntrBkSttlmAmt", "10.00") + tag("RtrRsnInf/Rsn/Cd", "AC04")
payee.sent(pacs_004("R-1", [back + tag("OrgnlTxRef", parties)]))

entry = parse(payer.call("/v1/statement?account=101").read().decode()).findall(".//TxDtls")[0 if CONTROL else 1]
references = {it.tag: it.text for it in entry.find("Refs").iter() if not len(it)}
names = [it.text for it in entry.findall("RltdPties//Nm")]
print(references, names)
verdict(
    not {"E-1", "T-1"} & set(references.values()) and "the entry has neither the payment's EndToEndId nor its TxId",
    not names and "it names no party",
)

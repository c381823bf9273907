"""SEPA Instant's messages, and a ledger at a chosen time of day."""

import os
import re
from datetime import UTC, datetime, timedelta

from files_kit import Office, agent, euros, message, tag
from hub_kit import PAYEES_IBAN, PAYERS_IBAN


def sct_inst(id: str, accepted: datetime) -> str:
    """A pacs.008 of 10.00 as SEPA Instant has it between banks, made in the zone of `accepted`."""
    stamp = accepted.isoformat(timespec="milliseconds")
    header = tag("NbOfTxs", 1) + euros("TtlIntrBkSttlmAmt", "10.00") + tag("IntrBkSttlmDt", accepted.date())
    header += tag("SttlmInf/SttlmMtd", "CLRG")
    header += tag("PmtTpInf", tag("SvcLvl/Cd", "SEPA") + tag("LclInstrm/Cd", "INST"))
    parts = tag("PmtId", tag("EndToEndId", f"E-{id}") + tag("TxId", id)) + euros("IntrBkSttlmAmt", "10.00")
    parts += tag("AccptncDtTm", stamp) + tag("ChrgBr", "SLEV") + tag("Dbtr/Nm", "Example Bakery")
    parts += tag("DbtrAcct/Id/IBAN", PAYERS_IBAN) + agent("DbtrAgt", "ALPHDEFF") + agent("CdtrAgt", "BETANL2A")
    parts += tag("Cdtr/Nm", "Example Mill") + tag("CdtrAcct/Id/IBAN", PAYEES_IBAN)
    text = message("pacs.008.001.08", "FIToFICstmrCdtTrf", f"M-{id}", header, tag("CdtTrfTxInf", parts))
    return re.sub("<CreDtTm>[^<]*", f"<CreDtTm>{stamp}", text)


def office_at(hour: int, minute: int) -> tuple[Office, timedelta]:
    """The ledger of the `two_banks`, within half an hour after this time in UTC. Gives its clocks' lead."""
    present = datetime.now(UTC)
    skew = timedelta(seconds=(present.replace(hour=hour, minute=minute) - present).seconds)
    if skew > timedelta(hours=23.5):  # After a day, the operator would have to confirm the date.
        skew = timedelta()
    office = Office(replicas=1)
    os.environ |= {"LD_PRELOAD": office.library("skew"), "SKEW_S": str(skew.seconds)}
    office.open().directory("1,101,,ALPHDEFF", "2,201,,BETANL2A")
    return office, skew

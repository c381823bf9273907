# Verdict: holds (connector)
"""Three banks pay a fourth with random details, whose ids, references and agents collide, are padded, or are false.
Each hub then repeats just what its own connector has written, in ISO 20022 or in JSON: to answer an offer, to ask for a
status, to recall a payment, to refuse that, and to return it. Connectors restart at random, and so forget all.

The property: each of those reaches the payment that the message was about, and its reader is given the names that it
knows. Only where a message names no payer may it be refused instead. SEED chooses another run.
"""

import json
import os
import random
import re
import uuid
from functools import partial

from files_kit import Office, agent, euros, message, now, pacs_002, pacs_004, redated, tag, verdict
from hub_kit import Hub, text_of
from kestrel import Client, Notice, Offer, Profile, Transfer, payment_id_of

PAYMENTS, draw = 150, random.Random(int(os.environ.get("SEED", 1)))
office = Office(replicas=1).open()
office.directory("1,101,,ALPHDEFF", "2,201,,BETANL2A", "3,301,,GAMMFRPP")
hubs, profile = {it: Hub(office, it) for it in (1, 2, 3, 4)}, Profile.load(office.dir / "cluster.toml")
banks = {it: Client(profile, office.key(it).read_text(), deadline_s=60) for it in (1, 3, 4)}
BLANKS = ["", "", "", " ", "\t", "\n", "\r", "\xa0", "\u2003", "\u200e", "\0"]


def padded(text: object) -> str:
    return draw.choice(BLANKS[:6]) + str(text) + draw.choice(BLANKS)


def some_name() -> str:
    return padded(draw.choice([f"T-{draw.randrange(12)}"] * 6 + ["", "NOTPROVIDED", "<&>", "x" * 35, "7" * 32]))


def some_agent() -> object:
    number = {"MmbId": draw.choice([padded(draw.randint(1, 4)), "1", "3", "+1", "01", "ABC"])}
    scheme = {"ClrSysId": {draw.choice(["Cd", "Prtry"]): draw.choice([" ", "\xa0", "\n", "USABA"])}}
    names = [
        {"BICFI": draw.choice(["ALPHDEFF", "GAMMFRPP", "alph deff", "ALPHDEFF123", "NONEDEFF"])},
        {"ClrSysMmbId": number | draw.choice([{}, scheme])},
        {"Nm": draw.choice(["A bank", " "])},
        {"Othr": {"Id": padded(draw.randint(1, 4)), "SchmeNm": {"Prtry": padded("KestrelMember")}}},
    ]
    bank = {"FinInstnId": {name: it for part in draw.sample(names, draw.randint(1, 2)) for name, it in part.items()}}
    return draw.choice([bank] * 5 + [[bank, bank]])


def encoded(**elements: object) -> bytes:
    text = json.dumps({"$iso20022": 1} | {name: it for name, it in elements.items() if draw.random() < 0.85})
    return draw.choice([text] * 9 + ['{"PmtId":{"TxId":"T-1"},' + text[1:]]).encode()


def names_in(told: str) -> dict[str, str]:
    """The names of the payment that a message makes, or is about."""
    prefix = "" if "<CdtTrfTxInf>" in told else "Orgnl"
    names = {it: text_of(told, prefix + it) for it in ("InstrId", "EndToEndId", "TxId", "UETR", "MsgId")}
    return {name: it for name, it in names.items() if it and it != "NOTPROVIDED"}


def repeat(told: str, *agents: str) -> str:
    names = "".join(tag(f"Orgnl{name}", it) for name, it in names_in(told).items() if name != "MsgId")
    names += "".join(re.findall("<OrgnlIntrBkSttlmAmt.*?</OrgnlIntrBkSttlmAmt>", told))
    amount = "".join(re.findall("<IntrBkSttlmAmt.*?</IntrBkSttlmAmt>", told)) * draw.randrange(2)
    return names + tag("OrgnlTxRef", amount + "".join(re.findall(f"<{it}>.*?</{it}>", told)[-1] for it in agents))


def told_to(member: int, *kinds: str) -> list[tuple[dict, str]]:
    """Those events, each in both forms."""
    if draw.random() < 0.7:
        hubs[member].restart()
    both = zip(hubs[member].events(), hubs[member].events("format=iso"), strict=True)
    return [(plain[1], iso[1]) for plain, iso in both if plain[0] in kinds]


def check(holds: object, *about: object) -> None:
    if not holds:
        print(*about, sep="\n")
        verdict("a message does not lead back to its payment")


def reply(member: int, told: str, instruction: dict, wrap, status: str, *agents: str) -> dict:
    """Sends the `instruction`, or a message that repeats what was `told`. One with no payer is tried first."""
    attempts = draw.choice([[instruction], [wrap(repeat(told, *agents))], [wrap(repeat(told)), instruction]])
    for attempt in attempts:
        code, said, text = hubs[member].post(attempt, "format=json", quiet=True)
        if not (code == 422 and attempt is not attempts[-1] and re.search("both used|name that bank", text)):
            break
    check((code, said) == (200, status), told, attempt, text)
    answer = json.loads(text)
    return answer[0] if isinstance(answer, list) else answer


def notice(element: str, body: str) -> str:
    return tag(f"Document/{element}", tag("Assgnmt", tag("Id", uuid.uuid4().hex) + tag("CreDtTm", now())) + body)


def acceptance(names: str) -> str:
    return pacs_002(uuid.uuid4().hex, [names + tag("TxSts", "ACCP")])


def enquiry(names: str) -> str:
    return message("pacs.028.001.03", "FIToFIPmtStsReq", "ASK", "", tag("TxInf", names))


def recall(names: str) -> str:
    names = names.replace("</OrgnlTxRef>", agent("CdtrAgt", 2) + "</OrgnlTxRef>")
    return notice("FIToFIPmtCxlReq", tag("Undrlyg/TxInf", names))


def refusal(names: str) -> str:
    return notice("RsltnOfInvstgtn", tag("Sts/Conf", "RJCR") + tag("CxlDtls/TxInfAndSts", names))


def payment_return(amount: str, names: str) -> str:
    transaction = tag("RtrId", uuid.uuid4().hex) + names + euros("RtrdIntrBkSttlmAmt", amount)
    return redated(pacs_004(uuid.uuid4().hex, [transaction]))


def new(kind: str, event: dict, **more: object) -> dict:
    return {"type": kind, "id": uuid.uuid4().hex[:20], "instructed": now(), "payment": event["id"]} | more


used = set()
for nth in range(1, PAYMENTS + 1):
    payer, name = draw.choice(list(banks)), some_name()
    ids = [payment_id_of(f"transaction\0{it}") for it in (name, name.strip(), some_name().strip())]
    id = draw.choice([*ids, uuid.UUID(int=draw.getrandbits(128), version=4)])
    stated = {"TxId": name, "EndToEndId": some_name(), "InstrId": some_name(), "UETR": str(uuid.uuid4())}
    details = encoded(MsgId=some_name(), DbtrAgt=some_agent(), PmtId=dict(draw.sample(list(stated.items()), 3)))
    transfer = Transfer(payer * 100 + 1, 201, nth * 100, reference=some_name(), details=details)
    if (payer, id) in used:
        assert banks[payer].submit(5, nth, transfer).settled
    else:
        assert banks[payer].pay(id, draw.choice([transfer, Offer(transfer, 3_600_000)])).settled
        used.add((payer, id))

known = {}
for event, told in told_to(2, "incoming.offered", "incoming.settled"):
    if "id" not in event:
        check(not {"TxId", "UETR"} & set(names_in(told)) and "transaction_id" not in event, told)
        continue
    known[event["payer"], event["id"]] = event, told
    if event["type"] == "incoming.offered":
        accept = {"type": "accept", "id": event["id"], "payer": event["payer"]}
        assert reply(2, told, accept, acceptance, "settled", "DbtrAgt")["id"] == event["id"]
assert len(known) == len(used) > PAYMENTS / 2
ends = told_to(2, "incoming.accepted")
offered = [key for key, (event, _) in known.items() if event["type"] == "incoming.offered"]
check([(it["payer"], it["id"]) for it, _ in ends] == offered, ends)
for event, told in ends:
    check(names_in(told) == names_in(known[event["payer"], event["id"]][1]), told)

own = {}
for payer, bank in banks.items():
    for event, told in told_to(payer, "outgoing.accepted", "outgoing.settled"):
        own[event["payer"], event["id"]] = names_in(told)
        answer = reply(payer, told, {"type": "status", "id": event["id"]}, enquiry, "settled", "DbtrAgt")
        check((answer["payer"], answer["place"]) == (event["payer"], event["place"]), told, answer)
        if draw.random() < 0.5:
            false = {f"Orgnl{it}": some_name() for it in ("TxId", "EndToEndId", "InstrId")}
            group = {"OrgnlMsgId": "M-1", "OrgnlMsgNmId": "pacs.008"}
            sums = [{"@Ccy": "EUR", "#text": draw.choice([event["amount"], "0.01", "0.001"])} for _ in range(2)]
            original = {"DbtrAgt": some_agent(), "IntrBkSttlmAmt": sums[0]}
            details = encoded(**false, OrgnlGrpInf=group, OrgnlIntrBkSttlmAmt=sums[1], OrgnlTxRef=original)
            assert bank.pay(uuid.uuid4(), Notice(2, payer, event["id"], "recall", details=details)).settled
        else:
            reply(payer, told, new("recall", event, payee=2), recall, "notified")

recalls = told_to(2, "incoming.recall")
check([(it["payer"], it["payment"]) for it, _ in recalls] == list(own), recalls)
for asked, told in recalls:
    event, first = known[asked["payer"], asked["payment"]]
    check(names_in(told) == names_in(first), told, first)
    reply(2, told, new("refuse_recall", event, payer=event["payer"]), refusal, "notified", "DbtrAgt")
    back = partial(payment_return, event["amount"])
    instruction = new("return", event, payer=event["payer"], amount=event["amount"], currency="EUR")
    reply(2, draw.choice([told, first]), instruction, back, "settled", "DbtrAgt")

for kind in "incoming.returned", "outgoing.recall_refusal":
    told = [((str(payer), it["payment"]), names_in(iso)) for payer in banks for it, iso in told_to(payer, kind)]
    check(told == list(own.items()), kind, *(it for it in zip(told, own.items(), strict=False) if it[0] != it[1]))
verdict()

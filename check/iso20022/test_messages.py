"""Holds the messages that Kestrel writes to their schemas, and to an independent library.

The library keeps only what its model of the schema has, and writes that in the schema's order. So a message that comes
back the same has no unknown, misplaced or mistyped element.
"""

import json
import subprocess
from datetime import UTC, datetime
from decimal import Decimal
from pathlib import Path
from xml.etree import ElementTree

from cluster import KESTREL, ROOT, dev
from schema import validate

MARKUP = "</Ustrd><&\"']]>\x1b\uffff Zoë"
# Details that no file would give: a payer may write anything.
FORGED = {
    "$iso20022": 1,
    "IntrBkSttlmAmt": {"@Ccy": "EUR", "#text": "999.00"},
    "PmtId": {"UETR": "7f0c1a52-3b1e-4c7d-9a55-0d2f6e8b4c11", "TxId": 7, "EndToEndId": ["a", "b"]},
    "InstgAgt": {"FinInstnId": {"BICFI": "GAMMFRPP"}},
    "Dbtr": {"Nm": "n" * 141, "CtryOfRes": "DE", "<b>": MARKUP},
    "CdtrAcct": "none",
    "RtrChain": [],
    "RtrRsnInf": {"Rsn": {"Cd": "AM09"}, "AddtlInf": [{}]},
}


def content(element: ElementTree.Element) -> object:
    text = (element.text or "").strip()
    value = datetime.fromisoformat(text) if element.tag.endswith("DtTm") else text
    # An envelope may hold anything, of which the library keeps nothing.
    children = [] if element.tag.endswith("}Envlp") else element
    return element.tag, element.attrib, value, [content(child) for child in children]


def signed(element: ElementTree.Element) -> Decimal:
    amount = Decimal(element.findtext("{*}Amt", ""))
    return -amount if element.findtext("{*}CdtDbtInd") == "DBIT" else amount


def test_an_independent_library_keeps_all_that_is_written(tmp_path: Path) -> None:
    def run(command: str, *more: str, code: int = 0) -> bytes:
        environment = {"KESTREL_DIRECTORY": "files/directory.csv", "XDG_STATE_HOME": str(tmp_path)}
        done = subprocess.run([KESTREL, *command.split(), *more], cwd=tmp_path, env=environment, stdout=subprocess.PIPE)
        assert done.returncode == code, command
        return done.stdout

    (tmp_path / "files").symlink_to(ROOT / "docs/files")
    (tmp_path / "mixed.csv").write_text("id,from,to,amount,reference\na,101,201,1,<&>\nb,101,999999,1,\n")
    today = datetime.now(UTC).date()
    with dev(tmp_path, 1):
        run("file send files/pain.001.xml --report paid.xml")
        run("file send mixed.csv --message-id mixed --total 2.00 --report mixed.xml", code=3)
        run("file send files/pacs.008.xml --report offered.xml")
        run("file send files/pacs.002.xml --as 2")
        run("file send files/pacs.004.xml --as 2 --report returned.xml")
        run("file send files/instant.xml --lifetime-ms 3600000")
        run("transfer --from 101 --to 201 --amount 1 --reference", MARKUP)
        (tmp_path / "bytes").write_bytes(bytes(range(256)))
        run("transfer --from 301 --to 202 --amount 1 --as 3 --details-file bytes --reference", "\x7f")
        forged = "0b0e7f4c-2c5e-4f0a-9a55-3d1f6f1c2a10"
        run(f"transfer --from 301 --to 202 --amount 1 --as 3 --id {forged} --details", json.dumps(FORGED))
        run(f"return {forged} --reason AC04 --as 2 --details", json.dumps(FORGED))
        for member in 1, 2, 3:
            run(f"file incoming --into . --as {member}")
        (tmp_path / "forged.xml").write_bytes(run(f"file incoming {forged} --as 2"))
        (tmp_path / "notification.xml").write_bytes(run("file statement 202 --notification"))
        run("account issue 101 --amount 7 --client 909 --seq 1")
        (tmp_path / "interim.xml").write_bytes(run("file statement 101"))
        run(f"day close {today}")
        run("withdraw 101 --amount 9 --client 909 --seq 1")
        (tmp_path / "closed.xml").write_bytes(run(f"file statement 101 --date {today} --as 1"))

    files = sorted(tmp_path.glob("*.xml"))
    reader = Path(__file__).with_name("RoundTrip.java")
    subprocess.run(["java", "-cp", f"{ROOT}/target/iso20022/*", reader, *files], check=True)
    kept = {file.stem: ElementTree.parse(f"{file}.kept").getroot() for file in files}
    for file in files:
        validate(file.read_bytes())
        assert content(kept[file.stem]) == content(ElementTree.parse(file).getroot()), file.name

    assert [it.text for it in kept["mixed"].iterfind(".//{*}TxSts")] == ["ACSC", "RJCT"]
    assert kept["offered"].findtext(".//{*}TxSts") == "PDNG"
    assert {it.stem.rpartition(".")[2] for it in files} >= {"offered", "settled", "returned"}
    message, notification = (ElementTree.parse(tmp_path / f"{it}.xml") for it in ("forged", "notification"))
    stated = [message.findtext(f".//{{*}}{it}") for it in ("IntrBkSttlmAmt", "UETR", "MmbId", "Text")]
    assert stated == ["0.01", forged, "3", json.dumps(FORGED)]
    assert notification.findtext(".//{*}Hex") == bytes(range(256)).hex()
    statement = kept["closed"]
    opening, closing = map(signed, statement.iterfind(".//{*}Bal"))
    assert closing - opening == sum(map(signed, statement.iterfind(".//{*}Ntry"))) == Decimal("-33.94")
    assert statement.findtext(".//{*}ElctrncSeqNb") == "1"
    assert statement.findtext(".//{*}RtrInf/{*}Rsn/{*}Cd") == "FOCR"
    assert statement.findall(".//{*}Ustrd")[-1].text == MARKUP.replace("\x1b\uffff", r"\u001b\uffff")

"""Keys that stay in SoftHSM, for the connector, the command line and approvers."""

import json
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from banks import Connector, balance, connector, eventually, kestrel, payment
from cluster import FUNDS

MODULE, PIN = "/usr/lib/softhsm/libsofthsm2.so", "a PIN of 1234"


@pytest.fixture
def tokens(home: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    """The directory in which SoftHSM keeps the token `bank`, whose PIN is in the file `pin`."""
    (tokens := home / "tokens").mkdir()
    (home / "softhsm2.conf").write_text(f"directories.tokendir = {tokens}\n")
    monkeypatch.setenv("SOFTHSM2_CONF", str(home / "softhsm2.conf"))
    init = ["softhsm2-util", "--init-token", "--free", "--label", "bank", "--so-pin", "4321", "--pin", PIN]
    subprocess.run(init, check=True)
    (home / "pin").touch(0o600)
    (home / "pin").write_text(f"{PIN}\n")
    return tokens


def new_key(home: Path, member: int, number: int, options: str = "--pin-file pin") -> str:
    command = f"key new {member} --id {number} --out hsm-{number}.key --module {MODULE} --token bank --json {options}"
    return str(json.loads(kestrel(home, command).splitlines()[0])["registration"])


def register(home: Path) -> None:
    kestrel(home, f"member keys add 1 --as 1 --role daily --registration {new_key(home, 1, 2)}")


def test_the_command_line_pays_with_it(home: Path, tokens: Path) -> None:
    register(home)
    assert PIN not in (home / "hsm-2.key").read_text()
    kestrel(home, "transfer --from 101 --to 201 --amount 7 --key hsm-2.key")
    assert balance(home, 201) == FUNDS + 7
    again = new_key(home, 1, 3, "--pin-file pin --label kestrel-1-2")
    assert again.rpartition("_")[2] in kestrel(home, "key show hsm-2.key")

    new_key(home, 1, 4)
    (home / "other.key").write_text((home / "hsm-2.key").read_text().replace("kestrel-1-2", "kestrel-1-4"))
    assert "not the one that was registered" in kestrel(
        home, "offer accept 0b0e7f4c2c5e4f0a9a553d1f6f1c2a10 --payer 2 --key other.key", code=1
    )
    (home / "pin").chmod(0o644)
    assert "chmod" in kestrel(home, "transfer --from 101 --to 201 --amount 8 --key hsm-2.key", code=1)
    shutil.rmtree(tokens)
    assert "999999" in kestrel(home, "balance 101 --key hsm-2.key").replace(",", "")


def test_an_approver_signs_with_it(home: Path, tokens: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    def order(command: str, *keys: str) -> None:
        kestrel(home, f"{command} --propose order.json")
        for key in keys:
            kestrel(home, f"order approve order.json --key {key}")
        kestrel(home, "order submit order.json")
        (home / "order.json").unlink()

    monkeypatch.setenv("KESTREL_PIN_FILE", str(home / "pin"))
    first, second = (f"kestrel-dev/approvers/approver-{it}.key" for it in (1, 2))
    order(f"member keys add 0 --role approver --registration {new_key(home, 0, 50, '')}", first, second)
    order("account issue 201 --amount 9 --reference RTGS-1", first, "hsm-50.key")
    assert balance(home, 201) == FUNDS + 9
    monkeypatch.delenv("KESTREL_PIN_FILE")
    kestrel(home, "account issue 201 --amount 9 --reference RTGS-2 --propose order.json")
    assert "KESTREL_PIN_FILE" in kestrel(home, "order approve order.json --key hsm-50.key", code=1)


def test_a_connector_reads_without_its_token_and_pays_once_that_is_back(
    home: Path, tokens: Path, payee: Connector
) -> None:
    register(home)
    with connector(home, 1, "--key", "hsm-2.key") as payer, ThreadPoolExecutor(16) as pool:
        assert set(pool.map(lambda _: payer.send(payment("transfer")).status, range(200))) == {"settled"}
        [token] = tokens.iterdir()
        token.rename(home / "pulled")
        eventually(lambda: payer.ask("GET", "/readyz").code == 503)
        waiting = pool.submit(payer.send, payment("transfer"))
        back = payment("transfer", debtor={"account": "201"}, creditor={"account": "101"})
        assert payee.send(back).status == "settled"
        payer.wait_for("incoming.settled", back["id"])
        assert not waiting.done()
        (home / "pulled").rename(token)
        assert waiting.result().status == "settled"
        eventually(lambda: payer.ask("GET", "/readyz").code == 200)
    assert balance(home, 201) == FUNDS + 200 * 100


def test_a_wrong_pin_is_named_and_never_shown(home: Path, tokens: Path, capfd: pytest.CaptureFixture[str]) -> None:
    register(home)
    (home / "pin").write_text("not the PIN")
    with connector(home, 1, "--key", "hsm-2.key") as payer:
        instruction = payment("transfer")
        answer = payer.send(instruction)
        assert (answer.code, "refused the PIN" in answer.text) == (503, True)
        eventually(lambda: "refused the PIN" in payer.ask("GET", "/readyz").text)
        (home / "pin").write_text(PIN)
        assert payer.send(instruction).status == "settled"
    logged = capfd.readouterr().err
    assert "refused the PIN" in logged and "not the PIN" not in logged and PIN not in logged

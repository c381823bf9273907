"""Runs the examples of the README and the guides, in order, against `kestrel dev`.

    ```sh         must succeed, in one shell that lasts the whole document
    ```console    likewise each line after `$ `, and it must print what follows that line
    ```python     must succeed as a script
    ```rust       must be an excerpt of one of crates/client/examples

Places, heights, times and signers may differ from what the document shows, and so may whatever it
writes as `...`. A block is passed over if it would start a cluster, install, test or benchmark, or
if the line before it is `<!-- not run: why -->`.
"""

import os
import re
import shlex
import subprocess
import sys
import textwrap
from pathlib import Path

import pytest
from cluster import KESTREL, ROOT, dev

DOCUMENTS = [
    *ROOT.glob("README.md"),
    ROOT / "docs/integrating.md",
    ROOT / "docs/offers.md",
    ROOT / "docs/clearing.md",
]
DOCUMENTS += [ROOT / "docs/notices.md", ROOT / "docs/first-payment.md"]
DOCUMENTS += [ROOT / "docs/returns.md", ROOT / "docs/files.md", ROOT / "docs/files-parties.md"]
DOCUMENTS += [ROOT / "docs/sequence-numbers.md", Path(__file__).with_name("outputs.md")]
BLOCK = re.compile(r"^(<!-- not run.*\n)?```(\w+)\n((?s:.*?))^```$", re.MULTILINE)
NOT_AN_EXAMPLE = re.compile(r"(--|kestrel) dev\b|pip install|cargo (test|build)|kestrel-lab|\.ci/")
VARYING = re.compile(
    r"\d{4}-\d\d-\d\dT[\d:.]+Z|\b\d+:\d+\b|height \d+|replicas \[[\d, ]+\]"
    r"|--client \d{10,} --seq \d+"
)
DOCUMENTED_ADDRESS = "127.0.0.1:7401"
CONNECTORS = "127.0.0.1:7380", "127.0.0.1:7381"
MARK = "--- next example ---"
# The documents run cargo in the repository; here the working directory is the cluster's.
PRELUDE = f"""set -eu
trap 'kill $(jobs -p) 2> /dev/null || true' EXIT
cargo() {{ command cargo "$1" --manifest-path {shlex.quote(str(ROOT / "Cargo.toml"))} "${{@:2}}"; }}
"""


def steps(document: str) -> list[tuple[str, str | None]]:
    """Each shell command of the document, with what it must print if that is shown."""
    found: list[tuple[str, str | None]] = []
    for not_run, language, text in BLOCK.findall(document):
        if not_run or NOT_AN_EXAMPLE.search(text):
            continue
        if language in ("sh", "bash"):
            found.append((text, None))
        elif language == "python":
            found.append((f"{shlex.quote(sys.executable)} -c {shlex.quote(text)}", None))
        elif language == "console":
            for step in re.split(r"^\$ ", text, flags=re.MULTILINE)[1:]:
                command, output = re.split(r"(?<![\\|])\n", step, maxsplit=1)
                found.append((command, output))
        elif language == "rust":
            examples = (ROOT / "crates/client/examples").glob("*.rs")
            assert any(textwrap.indent(text, "    ") in path.read_text() for path in examples), text
    return found


def matches(shown: str, printed: str) -> bool:
    parts = VARYING.sub("<varies>", shown.strip()).split("...")
    pattern = "(?s:.*)".join(map(re.escape, parts))
    return bool(re.fullmatch(pattern, VARYING.sub("<varies>", printed.strip())))


@pytest.mark.parametrize("document", DOCUMENTS, ids=lambda path: path.name)
def test_the_examples_do_what_the_document_says(document: Path, tmp_path: Path) -> None:
    examples = steps(document.read_text())
    assert examples, "no example was found"
    (tmp_path / "target").symlink_to(KESTREL.parent.parent)
    for name in "clients", "docs", "proto":
        (tmp_path / name).symlink_to(ROOT / name)
    path = f"{KESTREL.parent}:{Path(sys.executable).parent}:{os.environ['PATH']}"
    environment = os.environ | {"XDG_STATE_HOME": str(tmp_path), "PATH": path}
    with dev(tmp_path, replicas=7) as cluster:
        script = PRELUDE + "".join(f"{command}\necho '{MARK}'\n" for command, _ in examples)
        script = script.replace(DOCUMENTED_ADDRESS, cluster.profile.replicas[0].address)
        # Other loopback addresses, at a port that only this cluster has.
        port = cluster.profile.replicas[0].address.rpartition(":")[2]
        for nth, address in enumerate(CONNECTORS):
            script = script.replace(address, f"127.0.0.{nth + 2}:{port}")
        shell = subprocess.run(
            ["bash", "-c", script], cwd=tmp_path, env=environment, stdout=subprocess.PIPE, text=True
        )
    *outputs, rest = shell.stdout.split(f"{MARK}\n")
    for (command, shown), printed in zip(examples, outputs, strict=False):
        assert shown is None or matches(shown, printed), f"$ {command}\n{printed}"
    assert shell.returncode == 0, f"$ {examples[len(outputs)][0]}\n{rest}"


def test_a_wrong_balance_is_not_taken_for_a_varying_detail() -> None:
    assert matches("settled at 7:0 ... 5 left", "settled at 91:2 and then 5 left")
    assert not matches("settled at 7:0, 5 left", "settled at 7:0, 6 left")

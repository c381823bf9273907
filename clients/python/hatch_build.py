"""Generates `kestrel.v1` from the repository's proto/ at install time, so it cannot go stale."""

from pathlib import Path

from grpc_tools import protoc
from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class GenerateMessages(BuildHookInterface):
    def initialize(self, version, build_data):
        proto, out = Path(self.root, "../../proto").resolve(), Path(self.root, "src")
        files = map(str, proto.glob("kestrel/v1/*.proto"))
        if protoc.main(["protoc", f"-I{proto}", f"--python_out={out}", f"--pyi_out={out}", *files]):
            raise RuntimeError(f"cannot compile the contract in {proto}")
        (out / "kestrel/v1/__init__.py").touch()

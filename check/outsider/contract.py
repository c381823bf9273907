"""The public contract: the messages of proto/, compiled when this is imported, and a cluster's profile."""

import tempfile
import tomllib
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from types import SimpleNamespace
from typing import Any

from google.protobuf import descriptor_pb2, descriptor_pool, message_factory
from grpc_tools import protoc

ROOT = Path(__file__).resolve().parents[2]
OPERATOR = 0
FIRST_OBSERVER = 7
DETAILS_RULES, NEWEST_RULES, TRIAL_RULES = 4, 5, 9999


def _compile():
    with tempfile.NamedTemporaryFile() as out:
        protoc.main(["protoc", f"-I{ROOT / 'proto'}", "--include_imports", f"-o{out.name}", "kestrel/v1/ledger.proto"])
        files = descriptor_pb2.FileDescriptorSet.FromString(out.read()).file
    pool, names, methods = descriptor_pool.DescriptorPool(), {}, {}
    for source in files:
        file = pool.AddSerializedFile(source.SerializeToString())
        names |= {name: message_factory.GetMessageClass(kind) for name, kind in file.message_types_by_name.items()}
        names |= {value.name: value.number for enum in file.enum_types_by_name.values() for value in enum.values}
        for service in file.services_by_name.values():
            for method in service.methods:
                path = f"/{service.full_name}/{method.name}"
                methods[method.name] = (path, names[method.input_type.name], names[method.output_type.name])
    return SimpleNamespace(**names), methods


# Every message and enum value by name, and each method's path, request type and response type.
pb, METHODS = _compile()


@dataclass(frozen=True)
class Profile:
    """What `cluster.toml` tells a member."""

    cluster: bytes
    authority: str
    addresses: list[str]
    public_keys: list[bytes]
    observers: dict[int, str]  # each one's address, by its id
    handovers: tuple[bytes, ...] = ()  # each an encoded `Handover`

    @staticmethod
    def load(path: Path) -> "Profile":
        text = tomllib.loads(path.read_text())
        return Profile(
            bytes.fromhex(text["cluster"]),
            text["ca_certificate"],
            [replica["address"] for replica in text["replica"]],
            [bytes.fromhex(replica["public_key"]) for replica in text["replica"]],
            {observer["id"]: observer["address"] for observer in text.get("observer", ())},
            tuple(map(bytes.fromhex, text.get("handovers", ()))),
        )


def optional(message, field, default=None):
    return getattr(message, field) if message.HasField(field) else default


def guards(submission: Any) -> dict[str, int | None]:
    """What every form of a submission must say alike, beside its requests."""
    return {name: optional(submission, name) for name in ("timeline", "since")}


def transfer(payer, payee, amount, reference=""):
    return pb.Transfer(**{"from": payer}, to=payee, amount=amount, reference=reference)


def payer(message):
    return getattr(message, "from")


def requests_in(submission: Any) -> Sequence[Any]:
    if not isinstance(submission, pb.SubmitTransferRequest):
        return submission.requests
    payment = transfer(payer(submission), submission.to, submission.amount, submission.reference)
    named = {name: optional(submission, name) for name in ("payment_id", "created_s", "details")}
    return [pb.Request(seq=submission.seq, transfer=payment, **named)]

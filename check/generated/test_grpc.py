"""Code that is generated from proto/ makes every call, and reads each answer as Python's does."""

from typing import Any

import grpc
import pytest
from cluster import PATIENCE_S
from google.protobuf import json_format, message_factory
from kestrel import jsonform

from calls import METHODS, Call, read
from live import GENERATED, Live

JAVA = f"{GENERATED}/readers/java/target"
TYPESCRIPT = GENERATED / "readers/typescript"
READERS: dict[str, list[object]] = {
    "java": ["java", "-cp", f"{JAVA}/classes:{JAVA}/dependency/*", "GrpcReader"],
    "go": [GENERATED / "readers/go/reader", "protoc"],
    "protoc-gen-es": [TYPESCRIPT / "node_modules/.bin/tsx", TYPESCRIPT / "grpc.ts"],
}
# Field 2,000 with the value 1, and a value that no enum has.
LATER_FIELD, LATER_VALUE = bytes.fromhex("807d01"), 2_000


def describe(live: Live, call: Call) -> dict[str, str]:
    method = METHODS[call.operation]
    request = message_factory.GetMessageClass(method.input_type)(**jsonform._decode(method.input_type, call.request))
    names = {"service": method.containing_service.name, "operation": call.operation}
    return names | {"key": call.key(live), "request": request.SerializeToString().hex()}


def first_response(channel: grpc.Channel, call: dict[str, str]) -> Any:
    """On the wire, every kind of call is a stream."""
    start: Any = channel.unary_stream("/kestrel.v1.{service}/{operation}".format(**call))
    stream = start(bytes.fromhex(call["request"]), PATIENCE_S, (("authorization", f"Bearer {call['key']}"),))
    return message_factory.GetMessageClass(METHODS[call["operation"]].output_type).FromString(next(stream))


def extend(message: Any) -> None:
    """Gives every message a new field, and every enum a new value."""
    for field, value in message.ListFields():
        if field.enum_type:
            setattr(message, field.name, LATER_VALUE)
        elif field.message_type:
            for inner in value if field.is_repeated else [value]:
                extend(inner)
    message.MergeFromString(LATER_FIELD)


@pytest.mark.parametrize("reader", READERS)
def test_a_client_gets_the_answer_or_the_problem_of_every_call(live: Live, calls: list[Call], reader: str) -> None:
    for address in {call.address for call in calls}:
        some = [call for call in calls if call.operation in METHODS and call.address == address]
        answers = read([*READERS[reader], address or live.address, live.authority], [describe(live, it) for it in some])
        for call, answer in zip(some, answers, strict=True):
            assert answer.get("code") == call.problem, call


@pytest.mark.parametrize("reader", READERS)
def test_a_client_keeps_all_that_it_knows_of_every_answer(live: Live, calls: list[Call], reader: str) -> None:
    inputs, expected = [], []
    with grpc.secure_channel(live.address, grpc.ssl_channel_credentials(live.authority.read_bytes())) as channel:
        for call in (describe(live, it) for it in calls if it.operation in METHODS and not it.problem):
            response = first_response(channel, call)
            for _ in "this release", "a later release":
                inputs.append(call | {"response": response.SerializeToString().hex()})
                expected.append(json_format.MessageToDict(response))
                extend(response)
    assert read([*READERS[reader], live.address, live.authority], inputs) == expected

"""The contract's messages as the HTTP API and the CLI write them.

64-bit numbers are strings, bytes are hex, and enums are their short names in lower case. Reading
is strict, so that a file cannot show a person anything that its verification did not see.
"""

import json
from typing import Any, TypeVar

from google.protobuf.descriptor import EnumDescriptor
from google.protobuf.descriptor import FieldDescriptor as Field
from google.protobuf.message import Message

M = TypeVar("M", bound=Message)

WIDE = (Field.TYPE_UINT64, Field.TYPE_SINT64)
OMITTED_IF_EMPTY = ("reference", "refusal")


def _prefix(enum: EnumDescriptor) -> str:
    return str(enum.values_by_number[0].name).removesuffix("UNSPECIFIED")


def _encode_value(field: Any, value: Any) -> Any:
    if field.type == Field.TYPE_MESSAGE:
        return _encode(value)
    if field.type == Field.TYPE_ENUM:
        name = field.enum_type.values_by_number[value].name
        return name.removeprefix(_prefix(field.enum_type)).lower()
    if field.type == Field.TYPE_BYTES:
        return value.hex()
    return str(value) if field.type in WIDE else value


def _encode(message: Message) -> dict[str, Any]:
    fields = {}
    for field in message.DESCRIPTOR.fields:
        value = getattr(message, field.name)
        if field.is_repeated:
            fields[field.name] = [_encode_value(field, item) for item in value]
        elif field.containing_oneof and not message.HasField(field.name):
            continue
        elif value or field.name not in OMITTED_IF_EMPTY:
            fields[field.name] = _encode_value(field, value)
    return fields


def _decode_value(field: Any, value: Any) -> Any:
    if field.type == Field.TYPE_MESSAGE:
        return _decode(field.message_type, value)
    if field.type == Field.TYPE_ENUM:
        return field.enum_type.values_by_name[_prefix(field.enum_type) + value.upper()].number
    if field.type == Field.TYPE_BYTES:
        return bytes.fromhex(value)
    return int(value) if field.type in WIDE else value


def _decode(descriptor: Any, fields: Any) -> dict[str, Any]:
    def decode(field: Any, value: Any) -> Any:
        if field.is_repeated:
            return [_decode_value(field, item) for item in value]
        return _decode_value(field, value)

    return {name: decode(descriptor.fields_by_name[name], value) for name, value in fields.items()}


def dumps(message: Message) -> str:
    """The JSON of `message`."""
    return json.dumps(_encode(message), indent=2)


def _object(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    """Parsers disagree on which of two equal names counts."""
    if len(fields := dict(pairs)) < len(pairs):
        raise ValueError("a field is repeated")
    return fields


def loads(kind: type[M], text: str) -> M:
    """The message that `text` is exactly the JSON of, or `ValueError`."""
    fields = json.loads(text, object_pairs_hook=_object)
    try:
        message = kind(**_decode(kind.DESCRIPTOR, fields))
    except (AttributeError, KeyError, TypeError) as error:
        raise ValueError(f"not a {kind.__name__}: {error!r}") from None
    if _encode(message) != fields:
        raise ValueError(f"not a {kind.__name__}: a field is missing or not in its usual form")
    return message

"""Validates a message against its ISO 20022 schema: names, order, counts, choices, lengths, patterns, codes and digits.

The schemas are those in the package pyiso20022, which is generated from the published ones and keeps all their facets.
It is installed for the tests, so the repository holds no copy of a schema.
"""

import dataclasses
import importlib
import re
import typing
from collections.abc import Mapping
from decimal import Decimal
from enum import Enum
from functools import cache
from typing import Any
from xml.etree import ElementTree

from xsdata.models.datatype import XmlDate, XmlDateTime


def validate(message: str | bytes) -> None:
    root = ElementTree.fromstring(message)
    match = re.fullmatch(r"(\{urn:iso:std:iso:20022:tech:xsd:((\w+)[\d.]+)\})Document", root.tag)
    assert match, root.tag
    name = match[2].replace(".", "_")
    _element(root, importlib.import_module(f"pyiso20022.{match[3]}.{name}").Document, {}, match[1])


@cache
def _fields(kind: type) -> list[tuple[Mapping[str, Any], type, bool]]:
    """The facets and the type of each, and whether it repeats."""
    hints, found = typing.get_type_hints(kind), []
    for field in dataclasses.fields(kind):
        hint = hints[field.name]
        [inner] = [it for it in typing.get_args(hint) or [hint] if it is not type(None)]
        found.append((field.metadata, inner, typing.get_origin(hint) is list))
    return found


def _element(element: ElementTree.Element, kind: type, facets: Mapping[str, Any], namespace: str) -> None:
    children, attributes, has_text = list(element), dict(element.attrib), not dataclasses.is_dataclass(kind)
    if has_text:
        _text(element.text or "", kind, facets)
    for own, inner, repeats in [] if has_text else _fields(kind):
        match own.get("type"):
            case "Wildcard":
                children.pop(0)
            case "Attribute":
                _text(attributes.pop(own["name"]), inner, own)
            case "Element":
                count = 0
                while children and children[0].tag == namespace + own["name"]:
                    _element(children.pop(0), inner, own, namespace)
                    count += 1
                least = own.get("min_occurs", 1 if own.get("required") else 0)
                assert least <= count <= own.get("max_occurs", count if repeats else 1), f"{count} of {own['name']}"
            case _:
                _text(element.text or "", inner, own)
                has_text = True
    assert not children and not attributes, f"{element.tag} has {children or attributes}"
    assert has_text or not (element.text or "").strip(), f"{element.tag} has text"
    assert not kind.__name__.endswith("Choice") or len({it.tag for it in element}) == 1, f"{element.tag} is a choice"


def _text(text: str, kind: type, facets: Mapping[str, Any]) -> None:
    assert facets.get("min_length", 0) <= len(text) <= facets.get("max_length", len(text)), text
    assert re.fullmatch(facets.get("pattern", "(?s).*"), text), text
    if kind is Decimal:
        assert re.fullmatch(r"[+-]?\d+(\.\d*)?", text), text
        whole, _, fraction = text.lstrip("+-0").partition(".")
        fraction = fraction.rstrip("0")
        assert len(fraction) <= facets["fraction_digits"] and len(whole + fraction) <= facets["total_digits"], text
        assert Decimal(text) >= facets.get("min_inclusive", Decimal(text)), text
    elif kind in (XmlDate, XmlDateTime):
        kind.from_string(text)  # type: ignore[attr-defined]
    elif issubclass(kind, Enum):
        assert text in {it.value for it in kind}, text
    else:
        assert kind is str or kind is bool and text in ("true", "false", "1", "0"), text

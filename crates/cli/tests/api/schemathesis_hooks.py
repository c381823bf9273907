"""Adapts Schemathesis to Kestrel's document, and to Python 3.11."""

import ast
import threading
from typing import Any

import schemathesis


@schemathesis.hook
def before_load_schema(_context: object, document: dict[str, Any]) -> None:
    """The document lets a later release add to its answers. This release must send only what is listed."""
    for schema in document["components"]["schemas"].values():
        if "additionalProperties" in schema:
            schema["additionalProperties"] = False
        if "x-extensible-enum" in schema:
            schema["enum"] = schema["x-extensible-enum"]
        if "x-extensible-one-of" in schema:
            schema["oneOf"] = [{"required": [name]} for name in schema["x-extensible-one-of"]]


_parse, _lock = ast.parse, threading.RLock()


def _parse_alone(*args: Any, **kwargs: Any) -> Any:
    """Hypothesis calls `ast.parse`, which can fail in Python 3.11 when several threads are in it at once."""
    with _lock:
        return _parse(*args, **kwargs)


ast.parse = _parse_alone

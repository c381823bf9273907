"""Hypothesis calls `ast.parse`, which can fail in Python 3.11 when several threads are in it at once."""

import ast
import threading

_parse, _lock = ast.parse, threading.RLock()


def _parse_alone(*args, **kwargs):
    with _lock:
        return _parse(*args, **kwargs)


ast.parse = _parse_alone

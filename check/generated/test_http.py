"""Clients that are generated from the OpenAPI document make every call, and lose nothing of any answer.

They reach the replica through a proxy, which keeps each answer and can make it look like one of a later release.
"""

import json
import re
import subprocess
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, HTTPServer
from typing import Any

import pytest

from calls import Call, read
from live import GENERATED, Live

JAVA = f"{GENERATED}/examples/java/target"
TYPESCRIPT = GENERATED / "readers/typescript"
READERS: dict[str, list[object]] = {
    "java": [
        "java",
        "-cp",
        f"{GENERATED}/readers/java/target/classes:{JAVA}/classes:{JAVA}/dependency/*",
        "HttpReader",
    ],
    "go": [GENERATED / "readers/go/reader", "openapi-generator"],
    "oapi-codegen": [GENERATED / "readers/go/reader", "oapi-codegen"],
    "typescript-fetch": [TYPESCRIPT / "node_modules/.bin/tsx", TYPESCRIPT / "http.ts"],
}


class Proxy(HTTPServer):
    def __init__(self, live: Live, calls: list[Call], is_later: bool) -> None:
        super().__init__(("127.0.0.1", 0), Forwarder)
        document = json.loads(live.http("/openapi.json").body)
        self.live, self.is_later, self.schemas = live, is_later, document["components"]["schemas"]
        self.operations = {it["operationId"]: it for path in document["paths"].values() for it in path.values()}
        self.calls = [call for call in calls if call.operation in self.operations]
        assert {call.operation for call in self.calls if not call.problem} == set(self.operations)
        self.answers: list[Any] = []

    def schema(self, call: Call) -> str | None:
        """The name of its answer's schema, unless that is CSV."""
        content = self.operations[call.operation]["responses"]["200"]["content"].get("application/json")
        return "Problem" if call.problem else content and content["schema"]["$ref"].split("/")[-1]

    def describe(self, call: Call) -> dict[str, Any]:
        """What a reader needs to make the call. The arguments are in the generators' order, the required ones first."""
        operation, arguments = self.operations[call.operation], []
        values = dict(call.request)
        if isinstance(cursor := values.get("cursor"), dict):
            values |= {f"cursor.{name}": it for name, it in cursor.items()}
        for it in sorted(operation.get("parameters", []), key=lambda it: not it["required"]):
            arguments.append(
                it | {"identifier": re.sub("[._]", "", it["name"].title()), "value": values.get(it["name"])}
            )
        if "requestBody" in operation:
            arguments.append({"identifier": f"{call.operation}Request", "in": "body", "value": call.request})
        address = {"url": f"http://127.0.0.1:{self.server_port}", "key": call.key(self.live)}
        return address | {"operation": call.operation, "arguments": arguments, "schema": self.schema(call)}

    def extend(self, value: Any, schema: dict[str, Any]) -> Any:
        """Gives every object a new field, every enum a new value, and each of the operator's commands a new name."""
        name = schema.get("$ref", "").split("/")[-1]
        schema = self.schemas.get(name, schema)
        if isinstance(value, list):
            return [self.extend(it, schema["items"]) for it in value]
        if isinstance(value, dict):
            known = {field: self.extend(it, schema["properties"][field]) for field, it in value.items()}
            return ({} if name.endswith("Admin") else known) | {"later": {"fields": ["1", True]}}
        return "later" if {"enum", "x-extensible-enum"} & set(schema) else value


class Forwarder(BaseHTTPRequestHandler):
    server: Proxy

    def do_GET(self) -> None:
        proxy, sent = self.server, self.rfile.read(int(self.headers.get("Content-Length", 0)))
        call = proxy.calls[len(proxy.answers)]
        status, headers, body = proxy.live.http(self.path, self.headers.get("Authorization", ""), sent, call.address)
        answer: Any = json.loads(body) if "json" in headers["Content-Type"] else body.decode()
        assert (None if status == 200 else answer["code"]) == call.problem, (call, self.path, sent, answer)
        if proxy.is_later and (schema := proxy.schema(call)):
            answer = proxy.extend(answer, {"$ref": schema})
            body = json.dumps(answer).encode()
        proxy.answers.append(answer)
        self.send_response_only(status)
        for name in {"content-type", "retry-after"} & set(headers):
            self.send_header(name, headers[name])
        self.send_header("Connection", "close")
        self.end_headers()
        self.wfile.write(body)

    do_POST = do_GET


@pytest.fixture(params=["this release", "a later release"])
def proxy(live: Live, calls: list[Call], request: pytest.FixtureRequest) -> Iterator[Proxy]:
    with Proxy(live, calls, is_later=request.param != "this release") as server:
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


@pytest.mark.parametrize("reader", READERS)
def test_a_client_keeps_all_of_every_answer(proxy: Proxy, reader: str) -> None:
    kept = read(READERS[reader], [proxy.describe(call) for call in proxy.calls])
    for call, answer, model in zip(proxy.calls, proxy.answers, kept, strict=True):
        # Java's generator gives an empty list for one that was left out.
        added = (
            {name for name in ("notices", "closes") if name in model and name not in answer}
            if isinstance(model, dict)
            else set()
        )
        assert [model.pop(name) for name in added] == [[]] * len(added), call
        assert model == answer, call


def test_every_answer_has_the_type_that_openapi_typescript_gives_it(proxy: Proxy) -> None:
    read(READERS["go"], [proxy.describe(call) for call in proxy.calls])
    lines = ['import type { components } from "./kestrel.js";']
    for call, answer in zip(proxy.calls, proxy.answers, strict=True):
        if schema := proxy.schema(call):
            lines.append(f'({json.dumps(answer)}) satisfies components["schemas"]["{schema}"];')
    project = GENERATED / "examples/typescript"
    (project / "answers.ts").write_text("\n".join(lines))
    subprocess.run("npx tsc --strict --noEmit --module nodenext answers.ts".split(), cwd=project, check=True)

// Makes the calls of test_grpc.py with the code of protoc-gen-es, and Connect's gRPC transport.

import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";

import { type DescMessage, type DescService, fromBinary, toJson } from "@bufbuild/protobuf";
import { ConnectError, createClient } from "@connectrpc/connect";
import { createAsyncIterable } from "@connectrpc/connect/protocol";
import { createGrpcTransport } from "@connectrpc/connect-node";

import { Ledger, Operator } from "./kestrel/v1/ledger_pb";

type Call = { service: "Ledger" | "Operator"; operation: string; key: string; request: string; response?: string };

const [address, authority] = process.argv.slice(2);
const transport = createGrpcTransport({ baseUrl: `https://${address}`, nodeOptions: { ca: readFileSync(authority) } });
const parse = (type: DescMessage, text: string) => fromBinary(type, Buffer.from(text, "hex"));

async function answer(call: Call): Promise<unknown> {
  const service: DescService = { Ledger, Operator }[call.service];
  const { input, output, localName, methodKind } = service.methods.find((it) => it.name === call.operation)!;
  if (call.response !== undefined) return toJson(output, parse(output, call.response));
  const method: Function = createClient(service, transport)[localName];
  const request = parse(input, call.request);
  const headers = { authorization: `Bearer ${call.key}` };
  try {
    const reply = await method(methodKind === "bidi_streaming" ? createAsyncIterable([request]) : request, { headers });
    if (methodKind === "unary") return toJson(output, reply);
    for await (const first of reply) return toJson(output, first);
  } catch (error) {
    return { code: ConnectError.from(error).metadata.get("kestrel-problem") ?? String(error) };
  }
}

async function main(): Promise<void> {
  for await (const line of createInterface({ input: process.stdin })) {
    console.log(JSON.stringify(await answer(JSON.parse(line))));
  }
  // The open connection would keep it running, but an exit at once would lose what a full pipe has not taken.
  process.stdout.write("", () => process.exit());
}

main();

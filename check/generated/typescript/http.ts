// Makes the calls of test_http.py with OpenAPI Generator's typescript-fetch.

import { createInterface } from "node:readline";

import * as generated from "./openapi";

type Argument = { identifier: string; in: string; value: unknown };
type Call = { url: string; key: string; operation: string; arguments: Argument[]; schema: string | null };

const uncapitalise = (name: string) => name[0].toLowerCase() + name.slice(1);

async function answer(call: Call): Promise<unknown> {
  const api = new generated.DefaultApi(new generated.Configuration({ basePath: call.url, accessToken: call.key }));
  const entries = call.arguments.map((it) => [
    uncapitalise(it.identifier),
    it.in === "body" ? Reflect.get(generated, `${it.identifier}FromJSON`)(it.value) : it.value,
  ]);
  try {
    const model = await Reflect.get(api, uncapitalise(call.operation)).call(api, Object.fromEntries(entries));
    return call.schema ? Reflect.get(generated, `${call.schema}ToJSON`)(model) : model;
  } catch (error) {
    if (!(error instanceof generated.ResponseError)) throw error;
    return generated.ProblemToJSON(generated.ProblemFromJSON(await error.response.json()));
  }
}

async function main(): Promise<void> {
  // A model keeps unknown fields by copying all of them, so it writes its own camel-case ones back too.
  const withoutCopies = (name: string, value: unknown) => (/[A-Z]/.test(name) ? undefined : value);
  for await (const line of createInterface({ input: process.stdin })) {
    console.log(JSON.stringify(await answer(JSON.parse(line)), withoutCopies));
  }
}

main();

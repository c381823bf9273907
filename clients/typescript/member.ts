// A member bank that speaks HTTP, with the types that openapi-typescript generates. See docs/languages.md.

import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

import createClient, { type Client } from "openapi-fetch";
import { parse } from "smol-toml";
import { Agent, setGlobalDispatcher } from "undici";

import type { components, paths } from "./kestrel.js";
import { type Request, Signer } from "./signer.js";

type Schemas = components["schemas"];
type Reply<T> = { data?: T; error?: Schemas["Problem"] };
type Profile = { cluster: string; ca_certificate: string; replica: { address: string }[] };

const ATTEMPT_TIMEOUT_MS = 3_000;
const PAUSE_MS_MAX = 2_000;
/** The ledger records a payment only within 45 s of its `created_s`. */
const CALL_TIMEOUT_MS = 40_000;

// `since` is a checked token from before any of the payments was first sent.
const [profilePath, keyPath, command, since] = process.argv.slice(2);
const commands: Record<string, () => Promise<void>> = { pay, accept, recall };
if (!Object.hasOwn(commands, command)) throw new Error("usage: member PROFILE KEY_FILE accept | pay|recall [SINCE]");
const profile = parse(readFileSync(profilePath, "utf8"), { integersAsBigInt: true }) as Profile;
const signer = new Signer(readFileSync(keyPath, "utf8"), profile.cluster);
setGlobalDispatcher(new Agent({ connect: { ca: profile.ca_certificate } }));
const replicas = profile.replica.map(({ address }) =>
  createClient<paths>({
    baseUrl: `https://${address}`,
    headers: { Authorization: `Bearer ${signer.bearer}` },
    fetch: (request) => fetch(request, { signal: AbortSignal.timeout(ATTEMPT_TIMEOUT_MS) }),
  }),
);
let gateway = 0;

/** Repeats an attempt at one replica after another, until one gives an answer. */
async function call<T>(attempt: (api: Client<paths>) => Promise<Reply<T>>): Promise<T> {
  const deadline = performance.now() + CALL_TIMEOUT_MS;
  for (let pauseMs = 50; ; pauseMs = Math.min(2 * pauseMs, PAUSE_MS_MAX)) {
    const noReply = (error: Error) => ({ data: undefined, error: { status: 503, detail: `${error.cause ?? error}` } });
    const { data, error } = await attempt(replicas[gateway]).catch(noReply);
    if (data) return data;
    const isRetryable = error?.status === 429 || error?.status === 503;
    if (!isRetryable || performance.now() > deadline) throw new Error(error?.detail);
    console.error(`leaving replica ${gateway}: ${error.detail}`);
    gateway = (gateway + 1) % replicas.length;
    await sleep(pauseMs);
  }
}

/** Prints the request's verdict. Every attempt sends the same batch, so at most one is applied. */
async function submit(id: string, request: Request): Promise<void> {
  const unknown = (why: unknown): never => {
    throw new Error(`${id} may or may not be paid: ${why}`);
  };
  const body = { ...signer.batch(request, timeline), since };
  const { answers } = await call(async (api) => {
    const reply = await api.POST("/v1/batches", { body });
    if (!reply.data?.retry) return reply;
    await sleep(reply.data.retry.after_ms);
    throw new Error("it asks for a retry");
  }).catch(unknown);
  const { verdict, refusal, height, index } = answers[0];
  if (verdict === "settled") console.log(id, verdict, `${height}:${index}`);
  else if (verdict === "refused") console.log(id, verdict, refusal);
  else if (verdict === "conflict") console.log(id, verdict);
  else unknown(verdict);
}

async function pay(): Promise<void> {
  for await (const line of createInterface({ input: process.stdin })) {
    if (!line.trim()) continue;
    const [payment, text] = line.split(/\t(.*)/s);
    const words = /^(\S+) (\d+) (\d+) (\d+)(?: (.*))?$/s.exec(payment.trim());
    if (!words) throw new Error(`expected UUID FROM TO AMOUNT [REFERENCE], and any details after a tab: ${payment}`);
    const [, payment_id, from, to, amount, reference] = words;
    const details = text ? Buffer.from(text).toString("hex") : undefined;
    const created_s = Math.floor(Date.now() / 1000);
    await submit(payment_id, { payment_id, created_s, details, transfer: { from, to, amount, reference } });
  }
}

async function recall(): Promise<void> {
  for await (const line of createInterface({ input: process.stdin })) {
    if (!line.trim()) continue;
    const words = /^(\S+) (\S+) (\d+) (\w{4})$/.exec(line.trim());
    if (!words) throw new Error(`expected UUID PAYMENT_UUID PAYEE_MEMBER REASON: ${line}`);
    const [, id, payment_id, to, reason] = words;
    const notify = { to, payer: signer.member, payment_id, kind: "recall", reason } as const;
    await submit(id, { payment_id: id, created_s: Math.floor(Date.now() / 1000), notify });
  }
}

async function accept(): Promise<void> {
  // A bank would save the cursor after each page, and resume from it. Without one the feed starts now.
  let cursor: Schemas["Cursor"] | undefined;
  for (;;) {
    const place = { "cursor.height": cursor?.height, "cursor.index": cursor?.index };
    const query = { only_events: true, with_notices: true, ...place };
    const page: Schemas["FeedPage"] = await call((api) => api.GET("/v1/feed", { params: { query } }));
    if (!cursor) console.log("waiting for offers");
    for (const { event, details } of page.events ?? []) {
      const { kind, payer, payment_id } = event;
      if (kind !== "offered" || !payment_id) continue;
      // A bank would screen the parties here. They are the payer's own bytes, and must not command a terminal.
      if (details)
        console.error(payment_id, "details", Buffer.from(details, "hex").toString().replace(/\p{C}/gu, "\ufffd"));
      await submit(payment_id, { accept: { payer, payment_id } });
    }
    for (const { from, notice } of page.notices ?? [])
      console.log(notice.payment_id, notice.kind, `from member ${from}`, notice.reason ?? "");
    cursor = page.next;
  }
}

const { timeline = "0" } = await call((api) =>
  api.GET("/v1/clients/{client}", { params: { path: { client: "0" }, query: { even_if_retired: true } } }),
);
await commands[command]();

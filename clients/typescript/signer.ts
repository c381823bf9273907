import { createHash, createPrivateKey, type KeyObject, sign } from "node:crypto";

import { blake3 } from "@noble/hashes/blake3.js";

import type { components } from "./kestrel.js";

export type Request = components["schemas"]["Request"];

/** What precedes an Ed25519 private key in PKCS #8. */
const PKCS8_PREFIX = "302e020100300506032b657004220420";
const NOTICE_KINDS = ["recall", "recall_refusal", "inquiry", "information"];

/** Signs batches of one request that has no number, as docs/signing.md describes. */
export class Signer {
  /** The only form of the key that a replica may see. */
  readonly bearer: string;
  readonly member: string;
  readonly #identity: Uint8Array;
  readonly #key: KeyObject;
  readonly #cluster: Uint8Array;
  readonly #salt: Uint8Array;

  constructor(keyText: string, cluster: string) {
    const parts = /^kestrel-signing_(\d+)_(\d+)_([0-9a-f]{64})$/.exec(keyText.trim());
    if (!parts) throw new Error("a signing key looks like kestrel-signing_MEMBER_ID_SECRET");
    const [, member, keyId, seed] = parts;
    const secret = deriveKey("kestrel bearer secret v1", hex(seed));
    this.bearer = `kestrel_${member}_${keyId}_${Buffer.from(secret).toString("hex")}`;
    this.member = member;
    this.#identity = u64(member, keyId);
    this.#key = createPrivateKey({ key: hex(PKCS8_PREFIX + seed), format: "der", type: "pkcs8" });
    this.#cluster = hex(cluster);
    this.#salt = deriveKey("kestrel member key v1", secret);
  }

  batch(request: Request, timeline: string): components["schemas"]["SubmitBatchRequest"] {
    const [client, seq] = ["0", "0"];
    const expires_s = String(Math.floor(Date.now() / 1000) + 300);
    const stamp = this.#stamp(request, u64(client, seq));
    const group = hash(3, hash(1, stamp, ...encode(request)));
    const root = hash(4, this.#cluster, u64(timeline), this.#identity, u64(expires_s), group);
    const ed25519 = sign(null, Buffer.concat([Buffer.from("kestrel batch 1"), root]), this.#key).toString("hex");
    return { client, requests: [request], timeline, signature: { expires_s, ed25519 } };
  }

  /** Details are signed through the stamp, so that a receipt can leave them out. */
  #stamp({ details, payment_id }: Request, numbers: Uint8Array): Uint8Array {
    if (!details) return hash(0, this.#salt, numbers, u8(0));
    const salt = hash(5, this.#salt, numbers, payment_id ? uuid(payment_id) : new Uint8Array(16));
    return hash(6, salt, createHash("sha256").update(hex(details)).digest());
  }
}

/** Covers an acceptance, and a transfer or a notice with a payment id. docs/receipts.md has the others. */
function encode({ accept, transfer, notify, payment_id, created_s }: Request): Uint8Array[] {
  if (accept) return [u8(57), u64(accept.payer), uuid(accept.payment_id)];
  if (!payment_id || !created_s) throw new Error("this operation needs a payment id and its creation time");
  const id = [u8(45), uuid(payment_id), u64(created_s)];
  if (notify) {
    const kind = u8(1 + NOTICE_KINDS.indexOf(notify.kind));
    const reason = notify.reason ? Buffer.from(notify.reason) : new Uint8Array(4);
    return [...id, u8(113), u64(notify.to, notify.payer), uuid(notify.payment_id), kind, reason];
  }
  if (!transfer) throw new Error("this operation has no encoding here");
  const text = Buffer.from(transfer.reference ?? "");
  const reference = text.length ? [u8(1), u64(text.length), text] : [u8(0)];
  return [...id, u8(0), u64(transfer.from, transfer.to, transfer.amount), ...reference];
}

function hash(tag: number, ...parts: Uint8Array[]): Uint8Array {
  return createHash("sha256").update(u8(tag)).update(Buffer.concat(parts)).digest();
}

/** The API gives 64-bit numbers as strings. A `number` would round those above 2^53. */
function u64(...numbers: (string | number)[]): Uint8Array {
  const bytes = Buffer.alloc(8 * numbers.length);
  numbers.forEach((number, nth) => bytes.writeBigUInt64LE(BigInt(number), 8 * nth));
  return bytes;
}

const u8 = (number: number) => Uint8Array.of(number);
const hex = (text: string) => Buffer.from(text, "hex");
const uuid = (text: string) => hex(text.replaceAll("-", ""));
const deriveKey = (context: string, material: Uint8Array) => blake3(material, { context: Buffer.from(context) });

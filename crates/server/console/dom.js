// What the console's parts share: making elements, and asking the replica.

export const byId = (id) => document.getElementById(id);

/** Children are nodes or text, never HTML: a transfer's reference is a member's own words. */
export function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children);
  return made;
}

/** Takes a number, or a 64-bit integer as a string. */
export const count = (value) =>
  (typeof value === "string" ? BigInt(value) : Math.round(value)).toLocaleString("en");

export const millis = (ms) => (ms < 10 ? ms.toFixed(1) : count(ms));

export const clock = (micros) => new Date(micros / 1000).toLocaleTimeString("en-GB");

/** A GET with the operator's key. A failure carries the HTTP status and the replica's words. */
export async function ask(path) {
  const headers = { authorization: `Bearer ${sessionStorage.operatorKey}` };
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(5000) });
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.detail), { status: response.status });
  return body;
}

/** JSON, with invisible characters spelt out: some of them turn the text around them backwards. */
export const quote = (value) =>
  JSON.stringify(value).replace(/[\p{C}\u2028\u2029]/gu, (it) => `\\u{${it.codePointAt(0).toString(16)}}`);

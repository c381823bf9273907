// Looks a transfer up through the public API, and shows its receipt.

import { ask, clock, count, element, quote } from "./dom.js";

const PAYMENT_ID = /^[0-9a-f]{8}(-?[0-9a-f]{4}){3}-?[0-9a-f]{12}$/i;
const RECEIPTS_MAX = 20;

/** The element that answers `query`. `newest` is the final height. */
export async function lookUp(query, newest) {
  try {
    if (PAYMENT_ID.test(query.trim())) return await showPayments(query.trim());
    return await showAt(await find(query, newest));
  } catch (error) {
    return element("p", "bad", error.message);
  }
}

const showAt = async ({ height, index }) =>
  show(await ask(`v1/receipts/${height}/${index}?with_details=true`), height, index);

/** Each member has ids of its own, and an offer has its end too, so an id can have several receipts. */
async function showPayments(id) {
  const { entries, events = [], notices = [], next, truncated_before } = await ask(`v1/payments?payment_id=${id}&with_notices=true`);
  const byPlace = new Map([...entries, ...events, ...notices].map((it) => [`${it.height}/${it.index}`, it]));
  const places = [...byPlace.values()].sort((a, b) => a.height - b.height || a.index - b.index);
  if (places.length === 0) throw new Error("No payment has that id.");
  const shown = element("div", "");
  for (const place of places.slice(0, RECEIPTS_MAX)) shown.append(await showAt(place));
  if (next || places.length > RECEIPTS_MAX) {
    shown.append(element("p", "degraded", "There are more. kestrel payment lists them all."));
  }
  if (truncated_before) {
    shown.append(element("p", "dim", `The history before height ${count(truncated_before)} is past retention.`));
  }
  return shown;
}

async function find(query, newest) {
  // The digits of a mistyped id must not find another payment.
  const numbers = (/[a-z-]/i.test(query) ? null : query.match(/\d+/g)) ?? [];
  if (query.trim() === "") return latest(newest);
  if (numbers.length === 2) return { height: numbers[0], index: numbers[1] };
  if (numbers.length !== 3) throw new Error("Write a payment id, height/index, or member/client/seq.");
  const [member, client, seq] = numbers;
  const { answer } = await ask(`v1/clients/${client}/requests/${seq}?member=${member}`);
  if (!answer) throw new Error("That number has not been used.");
  return answer;
}

/** Looks further and further back, since a block may hold nothing but a read's barrier. */
async function latest(newest) {
  const hasReceipt = ({ verdict }) => verdict === "settled" || verdict === "refused";
  const { timeline } = await ask(`v1/operator/log?from_height=${newest}&to_height=0`);
  for (const span of [0, 16, 256, 4000]) {
    const from = Math.max(newest - span, 1);
    const { blocks = [] } = await ask(`v1/operator/log?from_height=${from}&to_height=${newest}&timeline=${timeline}`);
    for (const block of blocks.reverse()) {
      const index = (block.entries ?? []).findLastIndex(hasReceipt);
      if (index >= 0) return { height: block.height, index };
    }
  }
  throw new Error("There has been no transfer lately.");
}

function show(receipt, height, index) {
  const { request, finality } = receipt;
  const [tone, outcome] = proven(receipt);
  const signers = finality.votes.map((vote) => vote.replica).sort();
  const place = ` at ${clock(Number(finality.header.time_us))}, place ${height}/${index}`;
  const rows = {
    Outcome: [element("b", tone, outcome), place],
    Request: describe(receipt).map((line) => element("div", "", line)),
    ...(request?.details && { Details: [element("span", "mono", detailsText(request.details))] }),
    "Sent by": [request ? `member ${receipt.member}, client ${receipt.client}, number ${request.seq}` : `an event of member ${receipt.member}`],
    "Signed by": [`replicas ${signers.join(", ")}, in term ${finality.header.term} (not checked here)`],
    "Merkle root": [element("span", "mono", finality.header.requests_root.slice(0, 48), "…")],
  };
  const cells = Object.entries(rows).flatMap(([name, parts]) => [
    element("dt", "", name),
    element("dd", "", ...parts),
  ]);
  const whole = element(
    "details",
    "",
    element("summary", "", `The receipt${request?.details ? " with its details" : ""}, for kestrel verify`),
    element("pre", "mono", wholeText(receipt)),
  );
  return element("div", "", element("dl", "", ...cells), whole);
}

/** Only a payment is called "settled". The operator's receipts hide no transfer of a link. */
function proven({ request, event, verdict, refusal }) {
  if (event?.kind === "accepted") return ["good", "accepted and settled"];
  if (event) return ["warn", `${event.kind.replace("_", " ")}${event.reason ? ` for ${event.reason}` : ""}; nothing paid`];
  if (verdict !== "settled") return ["bad", `refused: ${refusal}; nothing paid`];
  if (request.hold) return ["warn", "held; nothing paid, and it may have ended since"];
  if (request.offer) return ["warn", "offered; nothing paid, and it may have ended since"];
  if (request.notify) return ["dim", "notified; nothing paid"];
  if (request.withdraw) return ["dim", "withdrawn"];
  if (request.release) return ["warn", "released; nothing paid"];
  return request.admin ? ["dim", "administered"] : ["good", "settled"];
}

/** A line for each transfer. A reference is its sender's own text, so it is quoted. */
function describe({ request, event, legs, currency }) {
  const units = (code) => (code ? ` minor units of ${code}` : "");
  const payment = ({ amount, from, to, reference }, code) =>
    `${count(amount)}${units(code)} from account ${from} to account ${to}${reference ? ` ${quote(reference)}` : ""}`;
  if (event) return [payment(event.transfer, event.currency)];
  const { transfer, linked, hold, confirm, release, admin } = request;
  if (request.withdraw) {
    const { amount, account, reference = "" } = request.withdraw;
    return [`${count(amount)}${units(currency)} from account ${account} ${quote(reference)}`];
  }
  if (transfer) return [payment(transfer, currency)];
  if (request.return_payment) {
    const { payment_id, reason, transfer } = request.return_payment;
    return [`return of ${payment_id} for ${reason}: ${payment(transfer, currency)}`];
  }
  if (request.notify) {
    const { to, payer, payment_id, kind, reason } = request.notify;
    return [`${kind.replace("_", " ")}${reason ? ` for ${reason}` : ""} to member ${to}, about payment ${payment_id} of member ${payer}`];
  }
  if (request.offer) return [`offer for ${count(request.offer.lifetime_ms)} ms: ${payment(request.offer.transfer, currency)}`];
  if (linked) return linked.transfers.map((one, leg) => payment(one, legs[leg].currency));
  if (hold) return [`hold ${hold.id}, for ${count(hold.lifetime_ms)} ms: ${payment(hold.transfer, currency)}`];
  if (confirm) return [`confirm hold ${confirm.id}: ${payment(confirm.transfer, currency)}`];
  return [release ? `release hold ${release.id}` : `${quote(admin)}${currency ? `, in${units(currency)}` : ""}`];
}

/** Details are their payer's own bytes: quoted if they are text, and else in hexadecimal. */
function detailsText(digits) {
  const bytes = Uint8Array.from(digits.match(/../g), (pair) => parseInt(pair, 16));
  try {
    return quote(new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(bytes));
  } catch {
    return digits;
  }
}

/** Still JSON, but with no character of a payer's that could hide or reorder the text around it. */
function wholeText(receipt) {
  const escape = (unit) => `\\u${unit.charCodeAt(0).toString(16).padStart(4, "0")}`;
  return JSON.stringify(receipt, null, 2).replace(/[^\P{C}\n]|[\u2028\u2029]/gu, (it) => it.split("").map(escape).join(""));
}

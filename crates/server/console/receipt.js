// Looks a transfer up through the public API, and shows its receipt.

import { ask, clock, count, element } from "./dom.js";

/** The element that answers `query`. `newest` is the final height. */
export async function lookUp(query, newest) {
  try {
    const { height, index } = await find(query, newest);
    return show(await ask(`v1/receipts/${height}/${index}`), height, index);
  } catch (error) {
    return element("p", "bad", error.message);
  }
}

async function find(query, newest) {
  const numbers = query.match(/\d+/g) ?? [];
  if (query.trim() === "") return latest(newest);
  if (numbers.length === 2) return { height: numbers[0], index: numbers[1] };
  if (numbers.length !== 3) throw new Error("Write height/index, or member/client/seq.");
  const [member, client, seq] = numbers;
  const { answer } = await ask(`v1/clients/${client}/requests/${seq}?member=${member}`);
  if (!answer) throw new Error("That number has not been used.");
  return answer;
}

/** Looks further and further back, since a block may hold nothing but a read's barrier. */
async function latest(newest) {
  const hasReceipt = ({ verdict }) => verdict === "settled" || verdict === "refused";
  for (const span of [0, 16, 256, 4000]) {
    const from = Math.max(newest - span, 1);
    const { blocks = [] } = await ask(`v1/operator/log?from_height=${from}&to_height=${newest}`);
    for (const block of blocks.reverse()) {
      const index = (block.entries ?? []).findLastIndex(hasReceipt);
      if (index >= 0) return { height: block.height, index };
    }
  }
  throw new Error("There has been no transfer lately.");
}

function show(receipt, height, index) {
  const { request, finality } = receipt;
  const outcome =
    receipt.verdict === "settled"
      ? element("b", "good", "settled")
      : element("b", "bad", `refused: ${receipt.refusal}`);
  const signers = finality.votes.map((vote) => vote.replica).sort();
  const rows = {
    Outcome: [outcome, ` at ${clock(Number(finality.header.time_us))}, place ${height}/${index}`],
    Request: [describe(request)],
    "Sent by": [`member ${receipt.member}, client ${receipt.client}, number ${request.seq}`],
    "Signed by": [`replicas ${signers.join(", ")}, in term ${finality.header.term}`],
    "Merkle root": [element("span", "mono", finality.header.requests_root.slice(0, 48), "…")],
  };
  const cells = Object.entries(rows).flatMap(([name, parts]) => [
    element("dt", "", name),
    element("dd", "", ...parts),
  ]);
  const whole = element(
    "details",
    "",
    element("summary", "", "The receipt, for kestrel verify"),
    element("pre", "mono", JSON.stringify(receipt, null, 2)),
  );
  return element("div", "", element("dl", "", ...cells), whole);
}

function describe(request) {
  const payment = ({ amount, from, to, reference }) =>
    `${count(amount)} from account ${from} to account ${to}${reference ? ` (${reference})` : ""}`;
  const transfers = request.linked?.transfers ?? (request.transfer && [request.transfer]);
  return transfers?.map(payment).join("; ") ?? Object.keys(request).find((key) => key !== "seq");
}

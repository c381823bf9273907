// The members' positions, a page at a time.

import { ask, byId, count, element, quote } from "./dom.js";

/** The cursor of each page up to the one that is shown. The first has none. */
const cursors = [undefined];
let next;
let asked = 0;

/** With a token the replica answers from its own final state, and adds no block to the log. */
export async function showPositions() {
  const [cursor, own] = [cursors.at(-1), ++asked];
  try {
    const page = await ask(`v1/operator/members?limit=100&token=0${cursor ? `&cursor=${cursor}` : ""}`);
    if (own !== asked) return;
    next = page.next;
    byId("positions").replaceChildren(...page.members.flatMap(rows));
    const part = next ? `page ${cursors.length}, and more follow` : cursor ? `page ${cursors.length}, the last` : "all members";
    byId("positions-note").textContent = `${part}; minor units at height ${count(page.height)}`;
  } catch (error) {
    if (own !== asked) return;
    byId("positions").replaceChildren();
    byId("positions-note").textContent = error.message;
  }
  turnsPage("positions-back", cursor, () => cursors.pop());
  turnsPage("positions-on", next, () => cursors.push(next));
}

function turnsPage(id, isPossible, turn) {
  byId(id).hidden = !isPossible;
  byId(id).onclick = () => {
    byId("positions-back").hidden = byId("positions-on").hidden = true;
    turn();
    next = undefined;
    showPositions();
  };
}

function rows({ id, name, suspended, positions }) {
  const number = (text, tone = "") => element("td", `number ${tone}`, text);
  const figures = ({ currency, balance, net_debit, held, cap }) => {
    const room = cap === undefined ? undefined : BigInt(cap) - BigInt(net_debit) - BigInt(held);
    return [
      element("td", "", currency),
      ...[balance, net_debit, held].map((sum) => number(count(sum))),
      number(cap === undefined ? "none" : count(cap)),
      number(room === undefined ? "" : count(`${room}`), room <= 0n ? "bad" : ""),
    ];
  };
  const row = (cells) =>
    element(
      "tr",
      "",
      element("td", "", id),
      element("td", "name", ...(suspended ? [element("b", "bad", "suspended ")] : []), element("bdi", "", quote(name))),
      ...cells,
    );
  return positions.length > 0 ? positions.map((it) => row(figures(it))) : [row([])];
}

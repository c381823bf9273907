// Asks the replica for an overview of the cluster twice a second, and shows it.

import { chart } from "./charts.js";
import { ask, byId, clock, count, element, millis } from "./dom.js";
import { showPositions } from "./positions.js";
import { lookUp } from "./receipt.js";

const INTERVAL_MS = 500;
const POSITIONS_INTERVAL_MS = 2000;
const HAPPENINGS_MAX = 200;
const NAMED_MAX = 3;

/** The report that had got furthest, last time. */
let furthest;
let charts;
/** By replica, time and text, because each report repeats its replica's last few. */
const happenings = new Map();

async function poll() {
  try {
    if (sessionStorage.operatorKey) show(await ask("console/overview"));
  } catch (error) {
    if (error.status === 401) {
      delete sessionStorage.operatorKey;
      byId("refusal").textContent = error.message;
    } else {
      showHealth("unreachable", "The replica that serves this page does not answer.");
    }
  }
  byId("sign-in").hidden = Boolean(sessionStorage.operatorKey);
  setTimeout(poll, INTERVAL_MS);
}

function show({ cluster, replica, diagnosis, epoch, voters: ids, reports, observers = [], agreement }) {
  document.querySelector("main").hidden = false;
  byId("cluster").textContent = `cluster ${cluster.slice(0, 12)}, epoch ${epoch}, seen from replica ${replica}`;
  showHealth(diagnosis.health, diagnosis.summary);
  byId("advice").replaceChildren(...diagnosis.advice.map((text) => element("li", "", text)));
  const reached = reports.filter(Boolean);
  const scale = Math.max(8, ...reached.map((report) => report.ordered - report.final_height));
  const voters = reports.map((report, nth) => ({ id: ids[nth], report, votes: true }));
  const rows = [...voters, ...observers].map((one, nth) => row(one, agreement[nth], scale));
  byId("replicas").replaceChildren(...rows);
  showLoad(reached);
  showRanking("heaviest", reached.flatMap((report) => report.usage.heaviest));
  showRanking("most-refused", reached.flatMap((report) => report.usage.most_refused));
  showHappenings(reached);
}

function showHealth(health, summary) {
  Object.assign(byId("health"), { hidden: false, className: `pill ${health}`, textContent: health });
  byId("summary").textContent = summary;
}

function row({ id, report, votes, is_released: isReleased }, agrees, scale) {
  const cell = (className, ...children) => element("td", className, ...children);
  const voting = report?.leader === id ? "leader" : "follower";
  const observing = isReleased ? "released" : "observer";
  const active = votes ? voting : observing;
  const role = report?.standing === "active" ? active : (report?.standing ?? "unreachable");
  const pill = element("span", `pill ${role}`, role.replace("_", " "));
  const head = [cell("", String(id)), cell("", pill)];
  if (!report) return element("tr", "", ...head, Object.assign(cell(""), { colSpan: 7 }));

  const { ordered, executed, final_height: final, counters } = report;
  const segment = (stage, blocks) => {
    const made = element("i", stage);
    made.style.width = `${(85 * blocks) / scale}%`;
    return made;
  };
  const segments = [segment("executed", executed - final), segment("ordered", ordered - executed)];
  const verdict = { true: ["good", " agrees"], false: ["bad", " DIFFERS"], null: ["dim", " …"] };
  return element(
    "tr",
    "",
    ...head,
    ...[ordered, executed, final].map((height) => cell("number", count(height))),
    cell("flight", element("div", "bar", ...segments, element("span", "", count(ordered - final)))),
    cell("number", report.wait_ms ? `${millis(report.wait_ms[1])} ms` : "–"),
    cell("number", count(counters.rollbacks)),
    cell(
      "",
      element("span", "mono", report.final_digest.slice(0, 12)),
      element("span", ...verdict[agrees]),
    ),
  );
}

function showLoad(reports) {
  charts ??= {
    rate: chart(byId("rate-chart"), ["blue"]),
    wait: chart(byId("wait-chart"), ["rust", "blue"]),
  };
  const before = furthest;
  [furthest] = reports.toSorted((a, b) => b.requests_total - a.requests_total || b.at - a.at);
  const seconds = (furthest.at - before?.at) / 1e6;
  if (seconds > 0) {
    const rate = Math.max(furthest.requests_total - before.requests_total, 0) / seconds;
    charts.rate(rate);
    byId("rate").textContent = count(rate);
  }
  byId("total").textContent = count(furthest.requests_total);

  const waits = reports.map((report) => report.wait_ms).filter(Boolean);
  const [p50, p99] = waits.toSorted((a, b) => b[1] - a[1])[0] ?? [];
  charts.wait(p99, p50);
  byId("p50").textContent = waits.length ? millis(p50) : "–";
  byId("p99").textContent = waits.length ? millis(p99) : "–";
}

/** The first few members and addresses for each resource or reason. */
function showRanking(id, rates) {
  const party = ({ member, address }) => (address ? `address ${address}` : `member ${member}`);
  const total = (some) => some.reduce((sum, rate) => sum + rate.per_second, 0);
  const line = ([what, some]) => {
    const sums = [...Map.groupBy(some, party)].map(([name, own]) => [name, total(own)]);
    const first = sums.sort(([, a], [, b]) => b - a).slice(0, NAMED_MAX);
    const words = first.map(([name, sum]) => `${name}: ${count(Math.ceil(sum))}`).join(" · ");
    return [element("dt", "", what.replaceAll("_", " ")), element("dd", "", words)];
  };
  const groups = [...Map.groupBy(rates, (rate) => rate.what)];
  byId(id).replaceChildren(...groups.sort(([a], [b]) => a.localeCompare(b)).flatMap(line));
}

function showHappenings(reports) {
  const known = happenings.size;
  for (const { id, happenings: recent } of reports) {
    // Every replica notices a new leader. Its own word is enough.
    const isNews = ({ kind, text }) => kind !== "leader" || text.startsWith(`replica ${id} `);
    for (const one of recent.filter(isNews)) {
      happenings.set(`${id} ${one.at} ${one.text}`, { id, ...one });
    }
  }
  if (happenings.size === known) return;
  const newestFirst = [...happenings].sort(([, a], [, b]) => b.at - a.at);
  newestFirst.splice(HAPPENINGS_MAX).forEach(([key]) => happenings.delete(key));
  const tones = { leader: "leader", rollback: "degraded", catching_up: "degraded" };
  const item = ([, { id, at, kind, text }]) =>
    element(
      "li",
      "",
      element("span", "dim", clock(at)),
      element("span", "dim", `replica ${id}`),
      element("span", tones[kind] ?? "", text),
    );
  byId("happenings").replaceChildren(...newestFirst.map(item));
}

async function pollPositions() {
  if (furthest && sessionStorage.operatorKey) await showPositions();
  setTimeout(pollPositions, furthest ? POSITIONS_INTERVAL_MS : INTERVAL_MS);
}

byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.operatorKey = event.target.elements.key.value.trim();
  event.target.reset();
};

byId("look-up").onsubmit = async (event) => {
  event.preventDefault();
  const query = event.target.elements.query.value;
  byId("receipt").replaceChildren(await lookUp(query, furthest.final_height));
};

// `kestrel dev` passes the key in the fragment, which a browser sends to no server.
if (location.hash) {
  sessionStorage.operatorKey = location.hash.slice(1);
  history.replaceState(null, "", location.pathname);
}
poll();
pollPositions();

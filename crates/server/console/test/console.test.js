// Drives the console in headless Chromium, against `kestrel dev`, through the death of its leader.
//
//     cargo build --release && npm install && npm test
//
// CHROMIUM names the browser, if it is not `chromium` on the PATH. With SCREENSHOT=<file>, the run
// is at peak load and long enough to fill the charts: that is how docs/console.png is made.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { connect, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";

const KESTREL = fileURLToPath(new URL("../../../../target/release/kestrel", import.meta.url));
const { SCREENSHOT, CHROMIUM } = process.env;
const pose = (seconds) => SCREENSHOT && sleep(seconds * 1000);

/** Below the range from which the system draws the ports of outgoing connections. */
async function freePorts(count) {
  const ports = [];
  for (let port = 2000 + Math.floor(Math.random() * 3000); ports.length < count; port++) {
    const server = createServer().listen(port, "127.0.0.1");
    await once(server, "listening").then(() => ports.push(port), () => {});
    server.close();
  }
  return ports;
}

async function startCluster(t) {
  const home = mkdtempSync(join(tmpdir(), "kestrel-console-"));
  const flags = ["--json", "--wan", `--traffic=${SCREENSHOT ? 60000 : 500}`, "--console-port=0"];
  const ports = await freePorts(21);
  const dev = spawn(KESTREL, ["dev", ...flags, `--ports=${ports}`], {
    cwd: home,
    stdio: ["ignore", "pipe", "inherit"],
  });
  const ended = once(dev, "exit");
  t.after(async () => {
    dev.kill("SIGINT");
    await ended;
    rmSync(home, { recursive: true });
  });
  const [welcome] = await once(createInterface(dev.stdout), "line");
  const kestrel = (...words) => execFileSync(KESTREL, [...words, "--json"], { cwd: home });
  return { home, kestrel, peerPort: ports[0], ...JSON.parse(welcome) };
}

async function openPage(t, origin) {
  const browser = await chromium.launch({
    executablePath: CHROMIUM ?? execFileSync("which", ["chromium"]).toString().trim(),
  });
  t.after(() => browser.close());
  const page = await browser.newPage({ viewport: { width: 1320, height: 900 }, deviceScaleFactor: 1.5 });
  page.setDefaultTimeout(60_000);
  const faults = [];
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("console", (line) => /Security Policy/.test(line.text()) && faults.push(line.text()));
  page.on("request", (sent) => sent.url().startsWith(origin) || faults.push(sent.url()));
  return { page, faults };
}

test("the console", { timeout: 600_000 }, async (t) => {
  const { home, kestrel, peerPort, pids, console: address } = await startCluster(t);
  const { origin } = new URL(address);
  const { page, faults } = await openPage(t, origin);
  const shows = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
  const lookUp = async (query) => {
    await page.fill("#look-up input", query);
    await page.click("#look-up button");
  };

  await t.test("shows a member nothing", async () => {
    await page.goto(origin);
    await page.fill("#sign-in input", readFileSync(join(home, "kestrel-dev/keys/member-1.key"), "utf8"));
    await page.click("#sign-in button");
    await shows("#refusal", "not a key of the operator's");
    assert.equal(await page.isVisible("main"), false);
  });

  await t.test("shows the operator seven replicas that agree, and their traffic", async () => {
    await page.goto("about:blank");
    await page.goto(address);
    await shows("#health", "healthy");
    assert.equal(page.url(), `${origin}/`, "the key must not stay in the address bar");
    for (const id of pids.keys()) await shows(`#replicas tr:nth-child(${id + 1})`, "agrees");
    await shows("#rate", /^[1-9]/);
    await shows("#p99", /^[1-9]/);
    assert.equal(await page.locator(".chart canvas").count(), 2);
    await pose(40);
  });

  await t.test("names the heaviest members, and a stranger that is refused", async () => {
    await shows("#heaviest", /member 10\d: [1-9]/);
    const knocking = setInterval(() => connect(peerPort, "127.0.0.1").on("error", () => {}).end(), 100);
    await shows("#most-refused", /address 127\.0\.0\.1: [1-9]/).finally(() => clearInterval(knocking));
  });

  await t.test("carries on when the leader is killed", async () => {
    const leader = await page.locator("#replicas tr:has(.leader) td").first().textContent();
    process.kill(pids[leader], "SIGKILL");
    const row = `#replicas tr:nth-child(${Number(leader) + 1})`;
    await shows(row, "unreachable");
    await shows("#health", "degraded");
    await shows("#replicas .leader");
    await shows(row, "agrees");
    await shows("#health", "healthy");
    await shows("#happenings", "its witness shows");
  });

  await t.test("finds a transfer, and its receipt verifies", async () => {
    const reference = "<img src=x>";
    kestrel("transfer", "--from=101", "--to=201", "--amount=2500", `--reference=${reference}`, "--client=7", "--seq=1");
    await lookUp("1/7/1");
    await shows("#receipt", `2,500 minor units of EUR from account 101 to account 201 "${reference}"`);
    writeFileSync(join(home, "receipt.json"), await page.textContent("#receipt pre"));
    kestrel("verify", "receipt.json");
    kestrel("hold", "reserve", "1", "--from=101", "--to=201", "--amount=9", "--lifetime-ms=1", "--client=8", "--seq=1");
    await lookUp("1/8/1");
    await shows("#receipt dd", "held; nothing paid");
    await lookUp("1/7/2");
    await shows("#receipt", "has not been used");
    await pose(9);
    await lookUp("");
    await shows("#receipt", /member 10\d, client \d/);
  });

  await t.test("finds an offer and its end by their payment id", async () => {
    const id = "eb6305c9-1f7f-49de-aed0-16487c27b42d";
    await lookUp(id);
    await shows("#receipt", "No payment has that id");
    kestrel("offer", "make", "--from=101", "--to=201", "--amount=77", "--reference=<img src=x>", `--id=${id}`, "--details=<img src=y>\u202e");
    kestrel("offer", "accept", id, "--payer=1", "--as=2");
    await lookUp("ab12cd0");
    await shows("#receipt", "Write a payment id");
    await lookUp(id.toUpperCase());
    await shows("#receipt", /offered; nothing paid.*accepted and settled.*77 minor units .* "<img src=x>"/s);
    await shows("#receipt dd", '"<img src=y>\\u{202e}"');
  });

  await t.test("shows the members' positions, and their names as text", async () => {
    kestrel("member", "add", "5000", "--name=<img src=x>\u202e");
    kestrel("member", "cap", "1", "--limit=3000");
    await shows("#positions tr", /^1".*2,57703,000423$/);
    while (await page.isVisible("#positions-on")) {
      const first = await page.textContent("#positions td");
      await page.click("#positions-on");
      await page.waitForFunction((id) => document.querySelector("#positions td").textContent !== id, first);
    }
    await shows("#positions tr", '5000"<img src=x>\\u{202e}"');
    assert.equal(await page.locator("main img").count(), 0);
  });

  if (SCREENSHOT) await page.screenshot({ path: SCREENSHOT, fullPage: true });
  assert.deepEqual(faults, []);
});

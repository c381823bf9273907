# Verdict: holds (A8)
"""The console passes on a payer's right-to-left override where it shows the whole receipt. Needs `node`.

Promised (SECURITY.md): a payment's reference "is escaped for terminals, spreadsheets and the console".

What happens: the summary spells such characters out, but the JSON below it does not. So a browser shows the rest of
that line backwards. This runs the replica's own scripts, with a document that only collects their text.
"""

import subprocess
import sys
import urllib.request

from cluster import Cluster

PAGE = """
import { lookUp } from "./receipt.js";
const [base, key, place] = process.argv.slice(2), fetchFrom = fetch;
globalThis.sessionStorage = { operatorKey: key };
globalThis.fetch = (path, { headers }) => fetchFrom(base + path, { headers });
const append = function (...parts) { this.text = parts.map((it) => it.text ?? it).join(" "); };
globalThis.document = { createElement: () => ({ append }) };
console.log((await lookUp(place, 0)).text);
"""
OVERRIDE = "\u202e"

cluster = Cluster(replicas=1).found()
body = {"client": "1", "seq": "1", "from": "101", "to": "205", "amount": "1", "reference": f"invoice {OVERRIDE}4321"}
answer = cluster.api(0, "/v1/transfers", body)
base = f"http://127.0.0.1:{cluster.client_port(0) + 1}/"
for name in "dom.js", "receipt.js":
    (cluster.home / name).write_bytes(urllib.request.urlopen(f"{base}console/{name}", timeout=60).read())
(cluster.home / "package.json").write_text('{"type": "module"}')
(cluster.home / "page.js").write_text(PAGE)
command = ["node", cluster.home / "page.js", base, cluster.key(0).read_text().strip(), f"{answer['height']}/0"]
shown = subprocess.run(command, stdout=subprocess.PIPE, encoding="utf-8", check=True, timeout=60).stdout
assert "invoice" in shown, shown
print("BUG: the page holds the payer's override as it is" if OVERRIDE in shown else "OK: the override is spelt out")
sys.exit(OVERRIDE in shown)

# Verdict: holds (S7)
"""The guide's way to call the API gives `curl` the member's key as an argument, which any user of the machine can read.

Promised (SECURITY.md): "Only its owner's key takes funds out of an account", so the key must stay a secret.
The guide's shell function is run here with a stand-in for `curl` that prints its arguments.
"""

import re
import subprocess
import sys
import tempfile
from pathlib import Path

KEY = "the-members-secret-key"
function = re.search(r"^api\(\) \{.*?^\}", Path("docs/integrating.md").read_text(), re.M | re.S)[0]
with tempfile.TemporaryDirectory() as home:
    Path(home, "kestrel-dev/keys").mkdir(parents=True)
    Path(home, "kestrel-dev/keys/member-1.key").write_text(KEY)
    script = f'curl() {{ echo "$@"; }}\n{function}\napi /v1/accounts/101'
    arguments = subprocess.run(["bash", "-c", script], cwd=home, capture_output=True, text=True, check=True).stdout
assert "/v1/accounts/101" in arguments
print("BUG: the key is among the arguments" if KEY in arguments else "holds")
sys.exit(KEY in arguments)

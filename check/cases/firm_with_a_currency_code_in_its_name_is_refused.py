# Verdict: holds (files)
"""A file's title is the name of its firm, `SOS Plumbing Ltd`, and the command says `--currency EUR`.

Promised (docs/files.md, N29): a file may have a title. Release 0.2.0 pays it. What happens: `other_currency`
(crates/sheet/src/title.rs) takes any code in capitals for a currency, wherever it stands. The control has another name.
"""

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()
text = f"{'ABC' if CONTROL else 'SOS'} Plumbing Ltd\nto,amount\n201,700.00\n"
code, said = office.send("file", text, 1, "--from 101 --message-id bills --currency EUR --total 700.00")
verdict(code != 0 and f"a sound file is refused: {said}")

# Verdict: holds (found)
"""Invoice `12` has been paid. A later file pays the same firm another amount for `12а`, whose letter is Cyrillic.

Promised (docs/files.md): an id is "any text that you never use for another payment". Release 0.2.0 pays it.
What happens: that letter is 0xA0 in cp866, a no-break space in Windows-1252, which `in_other_alphabets`
(crates/files/src/text.rs) trims. So the id passes for `12`, and no row is sent. The control has `12б`.
"""

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()
office.sent("file", "id,from,to,amount\n12,101,201,5.00\n", 1)
code, said = office.send("later", f"id,from,to,amount\n12{'б' if CONTROL else 'а'},101,201,7.00\n", 1)
verdict(code != 0 and f"a new invoice is not paid, with exit code {code}")

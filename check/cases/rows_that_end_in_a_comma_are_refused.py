# Verdict: holds (files)
"""Sound files that 0.2.0 reads are refused for a false reason: one whose rows all end in a comma and have whole
amounts and creditor's references, and one under a title with a date and a page number.

Promised (docs/files.md): a file may have "any usual delimiter and a title above its header". N29.
"""

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()
end = "" if CONTROL else ","
rows = f"from,to,amount,reference\n101,201,50,RF18539007547034{end}\n101,202,75,PO123{end}\n"
titled = ("Wages" if CONTROL else "Date;09.01.2027;Page;1") + "\nfrom,to,amount\n101,201,50.00\n"
ends = [office.send("a", rows, 1, "--total 125.00"), office.send("b", titled, 1, "--total 50.00 --currency EUR")]
verdict(*(code != 0 and said for code, said in ends))

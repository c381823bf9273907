# Verdict: holds (files)
"""Files that were misread although --total was right: francs as euros, shifted payees, and a cut in the last account.

Promised (docs/files.md): what the total cannot show refuses the file. Each has a sound twin, which must be paid.
"""

from pathlib import Path

from files_kit import Office, verdict

office = Office(replicas=1).open()
office.means_copies = True
office.directory("2,201,,BETANL2A")
titled, named = (
    "Valuta: Schweizer Franken\nfrom;to;amount\n101;202;12.50\n",
    "from;to;amount;currency\n101;202;12.50;EUR\n",
)
shifted = "from;amount;name;to;reference\n101;7.00;{};305;\n"
last_account, last_bank = "from,amount,to\n101,5.00,203\n", "from,amount,to,bic\n101,5.00,304,BETANL2A\n"
faults = [
    office.misread(titled, f"Wages\n{named}", {202: 1_250}),
    office.misread(shifted.format("Mill;203"), shifted.format('"Mill;203"'), {305: 700}),
    office.misread(last_account[:-2], last_account, {203: 500}),
    *(office.misread(last_bank.split(cut)[0], last_bank[:-1], {201: 500}) for cut in ("BETA", ",BETA")),
]
Path("genesis.csv").write_text("account,member,balance\n101,1,100000\n201,2,250")
for total in [], ["--total", "EUR=350000"]:
    code, _ = office.cli("init", "--dir", "cut", "--genesis", "genesis.csv", "--replicas", 1, *total)
    faults.append(code == 0 and "a genesis that is cut inside a balance is founded")
verdict(*faults)

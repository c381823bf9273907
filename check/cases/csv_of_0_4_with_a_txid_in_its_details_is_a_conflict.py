# Verdict: holds (aliases)
# Verdict under rules 4: holds (aliases)
"""Release 0.4.0 sends CSV whose `details` are a pacs.008's, in the documented encoding. The row is refused for lack of
funds. As that release's manual says, it is retried in a new file with a new id. Its details are unchanged.
"""

from files_kit import Office, program_of, verdict

office = Office(replicas=1).open()
office.previous = program_of("0.4.0")
details = '"{""$iso20022"":1,""PmtId"":{""TxId"":""T-1""}}"'


def send(id: str) -> int:
    rows = f"id,from,to,amount,details\n{id},101,201,1000001.00,{details}\n"
    return office.send_by_previous(rows, f"--message-id {id} --total 1000001.00")


assert send("try-1") == 3
office.run("transfer --from 102 --to 101 --amount 100", 1)
verdict((code := send("try-2")) != 0 and f"the retry under a new id exits with {code}")

# Verdict: holds (files)
"""The rows of a file leave out their last cell, which is empty. One reference has a comma and no quotation marks, so
its second half stands in the column `to`. No cell is surplus, and the total is right.

Promised (P187): a file is checked whole, and a cell that the delimiter has split refuses it.
"""

from files_kit import Office, verdict

office = Office(replicas=1).open()
table = "from,amount,reference,to,name\n101,1.00,Invoice 300,201\n101,2.00,{},202\n"
verdict(office.misread(table.format("Invoices 301,302"), table.format('"Invoices 301,302"'), {201: 100, 202: 200}))

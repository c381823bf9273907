# What a client may conclude

**Status:** current.

**Summary:** A name that a retired logbook lacks is unknown, and never unpaid. A read connects to more replicas until one can answer.

An audit found two defects in both clients. In each, the client drew a conclusion from less than it needed.

## A retired logbook called a paid invoice unpaid

**The problem.** `Retired` tells a member that a payment was never made and may be sent under another number. A logbook also said it of
any name that its file lacked. But once a client number is retired, the ledger no longer knows how far its numbers went, so an old copy
of the file looks current. The logbook asked about the number after its last one, and that proves nothing if that number was given out
and never sent, or if the history begins at a restore. The member then paid twice.

| Option | |
|---|---|
| Ask about more numbers | Any count can be too few, and a history that begins at a restore answers none of them. |
| Keep each retired client's highest number in the ledger | Retiring exists to free that state. |
| **Say *unknown* of a name that the file lacks** | A member who has a truly new name must look in its feed once, or start a new logbook, which it must do anyway. |

So `Retired` and `Conflict` now speak only of one number, and never of a payment. The test cuts a logbook at every length, and demands of each
paid name either its first answer or an error that says "may have been made".

The same mistake was in the command line. A repeated `hold confirm` or `member keys add` reads the ledger first, and said "nothing was sent" if
it could not, although its first run may have settled. It now reports *unknown*.

## Reads never left the two nearest replicas

**The problem.** A client keeps connections to its gateway and one spare, and reads asked only those. While both lacked history, reads
and backups failed, although five other replicas could have answered.

| Option | |
|---|---|
| Keep connections to all seven | Three and a half times the connections, for a rare case. |
| Move the gateway, as for a repeat | Transfers would be slower for as long as somebody reads old history. |
| **Connect to one more replica at a time** | A read waits for one handshake more for each. They close 10 s after their last use. |

A read that met overload asks for no more connections, since they would only add to the load.

Repeats had the same defect in another form. A replica that asked for a retry elsewhere was avoided for one second, which on a wide network
ended before the client had reached the far replicas. Each such answer now extends the avoidance of all that gave it before
(`a_repeat_finds_the_one_replica_that_has_the_history`).

"""The consistency levels of a read."""

from typing import Literal

Freshness = Literal["session", "linearizable"] | int
"""How recent the state behind a read must be. Whichever is chosen, it is final.

`"session"` includes everything that this client has been told, and its gateway answers
alone. But the first such read is linearizable, so that it includes what earlier runs were
told, and so is the first after an error that tells of the ledger, such as a conflict. After
a recovery it includes what was kept. If the ledger has lost blocks in any other way, it
raises `Forked`.
`"linearizable"` includes everything acknowledged to anyone, and takes as long as a
transfer. A number is a height to reach at least, such as another client's `token`. It may
also be a `checked_token`, which raises `Forked` if the ledger lacks that very block.
"""

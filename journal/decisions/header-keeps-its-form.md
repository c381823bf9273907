# The header keeps its form

**Status:** current.

**Summary:** New values of the whole ledger go into `Globals`, under the header's `state`, so that existing verifiers keep working.

**The problem.** Rules version 2 needs values that belong to no row: elapsed time, the confirmed date and the first retained height. A seal and a
roster are planned. The designs put them in the header. But `docs/receipts.md` of 0.1.0 gives the header's hash byte for byte, and tells verifiers not
to refuse a rules version that they do not know. A bank's verifier that follows it would hash a longer header wrongly, and call every new receipt forged.

| Option | Old verifiers | Cost | |
|---|---|---|---|
| New fields in the header | reject every new receipt and balance proof | two forms of header for ever, since old headers stay in the history | rejected |
| Reuse a field, such as `epoch` | are told to refuse any other epoch | room for one number only | rejected |
| A ninth table with one row | keep working | a tree, a chunk and an index for three numbers, and no proof without the secret | rejected |
| `rest = H(H(globals), tables)` | keep working, since a proof carries `rest` as opaque bytes | two short hashes a block, and a copy of the struct for each speculative block | **chosen** |

Only the last was built. The others were rejected by reading, and the two hashes were not timed.

**Why two levels.** The secret enters only the digest of the tables. So the globals can be opened in public: whoever is given them, the tables' digest and
the groups' root can check them against a certified header, and learns no row. A roster will need that.

**What it costs.** A header alone does not show the globals. Whoever needs them reads the final state or a snapshot's manifest.

**Where they live.** The ledger keeps one copy for the final state and one for each speculative block. They could not follow the tables' undo records,
because a replay merges a run of blocks into one record.

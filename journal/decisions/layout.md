# Folders and names

**Status:** current.

**Summary:** The server and the history are folders that import only downwards, and code uses the field's own words. Names that users see stay.

## The problem

The server had 32 modules side by side and the history 31 files, with 11 import cycles among the crates' files. Half of an earlier
renaming was done, so one thing had two names, as in `heartbeat: Pulse`.

## What was done

A script renamed identifiers token by token, leaving string literals alone, and a second one rewrote the imports for the moves. Where a
renamed field or variant reaches JSON, `serde(rename)` keeps the old word. Each cycle was broken by moving a type below its users.

`kestrel-lab sim --from 0 --seeds 200` gave the `trace_hash` `04c2791972d72110` at `bf15cd4`, and the same at `f5051d5d`, after the renames and moves.

A blind rename can shadow a variable and still compile, so every function that held both an old word and its new one was listed first.
That found two real clashes: `lane` to `class` among the peers' links, and `keeper` to `owner` in the boot. They became `traffic_class` and `history_owner`.

## What was not done

| Option | Why not |
|---|---|
| Splitting `ledger.proto` | Generators name their output after the file, as in Python's `ledger_pb2` and Java's outer class. Members' programs would stop compiling, and gain nothing. This is argued, and was not tried. |
| Renaming `token` | It is a field of the API and of both clients, so a second word inside would only add a translation. |
| Nesting the heartbeat's fields | Three changes to it were under way, and its fields about slow leaders are about to be replaced. |
| Breaking the cycles in the simulator | Its `World` has methods in 22 files. It is no part of the product, and only a redesign would help. |

# U5: a replica started with a `tls.key` that had no sealed line

**Status:** fixed.

## How it showed

A tool that rewrites PEM files dropped the line. Every replica restarted as healthy, and the Python client could then reach none.

## Cause

The file passed for one of the older format, with which a replica started after a warning. That also left [S2](S2-tls-key-alone.md) open for such files.

## Fix

A start refuses a `tls.key` without a sealed line, by name, and leaves it as it is. The error gives both causes, and the remedy: `kestrel certificate renew`, and for a file of the older format a new
authority afterwards. No document offers certificates from another tool, so nothing else depended on unsealed files. `renew` needs no running replica.

## Test

`check/cases/key_without_its_sealed_line_shuts_clients_out.py`, and `a_tls_key_of_the_older_format_is_refused_by_name` in `crates/server/src/config/tests.rs`.

## Cost

A cluster that an earlier build made must renew each replica's certificate before it starts this one. Only `kestrel` can issue a replica's certificate.

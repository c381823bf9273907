# Verdict: holds (found)
"""Buckets that differ from Amazon's default each take an archive, mend it, and give a receipt from it.

Promised (docs/archive.md): "The archiver needs to list, get and put". It once sent no checksum, which Object Lock
demands, and put its first record again at each start, which a write-once bucket refuses.
"""

import re

from operator_kit import Bucket, Operator, verdict


class OddBucket(Bucket):
    """Each prefix behaves as one kind of bucket."""

    def answer(self, method, name, query, headers, body):
        kind, is_put = name.split("/")[0], method == "PUT"
        has_sum = any(it == "content-md5" or it.startswith("x-amz-checksum-") for it in map(str.lower, headers))
        if is_put and (kind, has_sum) in [("locked", False), ("no-checksums", True)]:
            return 400, b"<Error><Code>InvalidRequest</Code></Error>"
        is_replaced = kind == "write-once" and is_put and name in self.objects
        # Amazon answers so to whoever may list only a prefix.
        is_hidden = kind == "one-prefix" and method == "GET" and name not in self.objects
        if is_replaced or is_hidden:
            return 403, b"<Error><Code>AccessDenied</Code></Error>"
        status, page = super().answer(method, name, query, headers, body)
        is_paged = query.get("prefix", "").startswith("short-pages/")
        return status, one_row(page.decode(), query).encode() if is_paged else page


def one_row(page, query):
    """The next row of a listing, as a page of its own."""
    after = query.get("continuation-token") or query.get("start-after", "")
    rows = re.findall("(<(Contents|CommonPrefixes)><(?:Key|Prefix)>(.*?)<.*?</\\2>)", page)
    rows = sorted((name, row) for row, _, name in rows if name > after)
    more = f"<NextContinuationToken>{rows[0][0]}</NextContinuationToken>" if len(rows) > 1 else ""
    return f"<ListBucketResult>{more}{rows[0][1] if rows else ''}</ListBucketResult>"


bucket, desk, failed = OddBucket(), Operator(replicas=1).open(), []
for seq, kind in enumerate(["locked", "no-checksums", "write-once", "one-prefix", "short-pages"], 1):
    paid, place = desk.pay(0, seq, 5), f"s3://b/{kind}"
    once = f"archive --once --key {desk.keys}/archiver.key --to {place} --snapshot-seconds 0"
    codes = [desk.attempt(once)[0]]
    bucket.remove(f"{kind}/blocks/")
    codes += [desk.attempt(line)[0] for line in (once, f"archive receipt {paid['height']}:0 --from {place}")]
    bucket.remove(f"{kind}/state/")
    is_loss_named = "has lost the snapshot" in desk.attempt(f"archive scrub --from {place}")[1]
    failed += [kind] * (any(codes) or not is_loss_named)
verdict(failed and "the archive does not work in these buckets: " + ", ".join(failed))

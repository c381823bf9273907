# Verdict: holds (found)
"""The first listing of `snapshots/` has 33 pages, and the bucket answers each in a second.

Nothing deletes a snapshot, and S3 lists 1,000 a page. The mock pads its pages with names that Kestrel passes over.
A store that answers each page promptly can be used, however many there are. All pages once shared 30 s, so an old
archive could be neither read nor restored.
"""

import time

from operator_kit import Bucket, Operator, verdict

ROW = "<Contents><Key>a/snapshots/0-{}</Key><Size>1</Size><LastModified>2020-01-01T00:00:00Z</LastModified></Contents>"


class OldBucket(Bucket):
    pages = 1

    def answer(self, method, name, query, headers, body):
        if query.get("prefix") != "a/snapshots/" or self.pages == 1:
            return super().answer(method, name, query, headers, body)
        time.sleep(1)
        self.pages -= 1
        rows = "".join(ROW.format(1000 * self.pages + it) for it in range(1000))
        more = f"<IsTruncated>true</IsTruncated><NextContinuationToken>{self.pages}</NextContinuationToken>"
        return 200, f"<ListBucketResult>{more}{rows}</ListBucketResult>".encode()


bucket, desk = OldBucket(), Operator(replicas=1).open()
paid = desk.pay(0, 1, 5)
desk.archive_once("--to s3://b/a")
bucket.pages = 33
code, _ = desk.attempt(f"archive receipt {paid['height']}:0 --from s3://b/a")
assert code or bucket.pages == 1
verdict(code and "an archive whose snapshots take 32 s to list gives no receipt")

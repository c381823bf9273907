# Changed tests: harnesses

| Change | Verdict |
|---|---|
| 8227060: a pause waits until the process has stopped | Right. The test assumes four stopped replicas, and a signal that has only been sent does not give it that. No limit or assertion moved, and copying a disk lost its second attempt. |
| 4874db6: no pooled connection to the admin port | Right. The failure was that of a connection to a process that the harness had killed. A replica that fails a fresh connection still fails the test. |
| 1889203: chaos ends a failed run sooner | As strict. The patience is shortened only once the run has already failed. |
| 3f67866: `a_client_that_never_reads_stops_being_read` | Right, and stricter. The test's own HTTP/2 client hung up, and failed sends were counted as read. A failed send now fails the test. |
| 1691afe: the outside check keeps a cancelled stream | Right, and stricter. The call had been sent, so it belongs in the record as unknown, and any other cancellation now fails the run. |
| 1691afe: a receipt's parties are judged by height | Right. It admits only views that some height between the request and the call's end explains. |
| bbc3c5f: the outside check reserves its ports | Right. It only keeps another process from taking the port of a replica that is down. |
| 03b79f3: `amnesia` always breaks its links | Right, and stricter. No run had failed: a link that is only held delivers the forgotten blocks when it heals, so half of these episodes could lose nothing. Other episodes still hold links. The commit also asks for more receipts. |
| `?cursor=0` in the outside check's probe of `/v1/operator/balances` | Right. Without that required parameter the request was turned away as malformed before its key was looked at. The statuses that pass are the same, and 400 is not among them. |
| 31bb8d0: the outside check fetches 16 headers at a time | As strict. The same heights are asked of the same replicas, after the faults have ended. |
| 0a32451: `GetStatus` may call a member's key unknown | Right: the contract says that this call looks at the local state alone. Either answer refuses the member, and the operator is not excused. |
| 0a32451: a link of 17 is `INVALID` | The documents were wrong, and were corrected. The excuse covers only a batch with such a link, which counts as having recorded nothing. |

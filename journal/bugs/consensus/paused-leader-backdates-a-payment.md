# A leader that was paused with its clocks backdates a payment

**Status:** open.

A test of the known issues paused the leader's machine for 20 s while one of three replicas was down. The leader took a payment as it woke, and dated it before the pause. It then restarted and withdrew that block, but the operator's vouch took it back.

| Option | Outcome |
|---|---|
| Voters refuse an old date | Not built. Honest blocks are old after any outage, so the ledger would deadlock. |
| The leader drops a withdrawn block that no peer in touch holds | Not built. It cannot tell which blocks it cut before the pause. A replica that has since gone down may have made one of those final. |
| With a bare majority up, each batch waits until a majority has answered a later heartbeat | Not built. That adds a round trip, and with three down the worst site must stay within 10 ms of its floor. |
| The same, for the leader's own gateway and only while all blocks are final | Built. The script and its control held. It does not cover a leader that was paused with blocks in flight. |

The last option changes the course of the simulator's seeds. Three that show open bugs of restored memory stopped failing, and others must be found before it can land.

The test, which is expected to fail, is `paused_leader_backdates_a_payment.py`.

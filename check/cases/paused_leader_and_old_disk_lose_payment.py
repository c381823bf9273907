# Verdict: holds (withdrawn-blocks)
"""A leader signs a payment, and its machine is paused before it learns that the payment is final. Then the only other
signer boots from an old copy of its disk.

Promised (README.md): pauses and a minority of old disks lose no acknowledged payment. The leader withdraws the block,
and the roll call goes on without it, since only one disk knows that it has lost anything.
"""

import sys

from paused_leader_drops_the_last_copy import strike

cluster, _, before = strike(has_old_copy=True)
paid = before - cluster.balance(0)
print(f"{'holds' if paid == 777 else 'BUG'}: of an acknowledged 777, {paid} are paid")
sys.exit(paid != 777)

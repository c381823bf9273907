# A rebuilt replica takes the operator's copy

**Status:** a second reading found it as strict, going by this page.

As it was found, `replica_rebuilt_before_the_opening_needs_the_dismissed_approvers.py` used one directory for both the replica and the operator's copy. It deleted `closed-without-approvers` to stand for a copy that lacks the file, so [the fix](../../bugs/recovery/replica-rebuilt-before-the-opening-needs-the-dismissed-approvers.md) could not show. It now runs `recover` and `open` in real copies, and gives the rebuilt replica the marks that its copy has. Its verdict is unchanged.

"""A check of Kestrel's promises from the outside, written from its documents alone. See PROMISES.md."""

# The doctor of a search by id

It took the last entry out of the last search that had one. The judge compares places, and a payee's own answer shares its place with the event that it causes, in 0.4.0 too.
So the doctored record passed whenever that search was such a payee's, as 36 of 171 were in three records. The doctor now takes out all that stands at that place.

The judge is unchanged. It would not notice a search that has only one of the two.

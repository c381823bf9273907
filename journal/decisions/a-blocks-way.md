# A block's way through a replica's threads

**Status:** current.

**Summary:** The applying thread keeps its core, finds its blocks prepared and its pages faulted in, and no longer keeps a list of offers for each payer.

## The question for separate machines

On seven machines the applying thread ran for 0.55 to 0.68 of a core and still fell behind. Where does the rest of its time go: to waiting for a core, for the pool, for the state's lock or for the hasher?
And do priorities, time slices or a core of its own shorten that? One machine cannot say, since its cores are never idle and its host withholds none.

A second run, as shipped, asks what each change gains by itself there, what a replica's memory holds under overload, and what seven replicas then carry.

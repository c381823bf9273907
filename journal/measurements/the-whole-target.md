# The whole target on separate machines

**Summary:** What seven machines with 8 cores and 32 GiB carry with 250 million accounts and 10,000 members, and how a killed or emptied replica comes back under that load.

## The question

Seven ledgers of 250 million accounts take 140 GiB, and seven replicas at the target are allowed 56 cores. Our one machine has 125 GiB and 32 cores, so it cannot answer these:

1. Does the ledger fit in 32 GiB under load, through a restart and a rebuild?
2. Which thread or link binds first when each replica has its own 8 cores, and the traffic crosses real TCP?
3. Does a killed or an emptied replica catch up under that load, and how soon?

The smallest cluster that answers them has the seven replicas, and one load machine at each site. Each load machine replays the whole log over all accounts, which takes about 20 GiB.

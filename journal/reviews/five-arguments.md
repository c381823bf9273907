# Five arguments that a loss cannot be ended

**Summary:** The core of each argument stands. But several known issues that were filed under them are costs that could be paid, and not impossibilities, so they must not be stated as such.

Each argument names two histories that look the same to whoever must decide. An independent review tried to refute each by reading alone. It asked two questions.
Do the histories really look the same? And is there no choice that is safe in both? Refusing is often such a choice, so an argument holds only if a promise forbids the refusal.

## 1. A rollback that nobody saw

A replica and three others acknowledge a payment. Those three crash, and the replica is restored to before it. In the twin history they crashed earlier, and nothing was paid.

**It stands.** The four that are left have the same memory, disks and messages in both. The twin has only three crashes, so it must serve.

| Attempt | Why it fails |
|---|---|
| Acknowledge on five of seven | Three crashes would stop the ledger. |
| A counter that no snapshot restores | That is the generation counter, which is used where it exists. The argument is about machines without one. |
| Ask the member, an observer or the archiver | If one of them saw the block, the histories do differ. But the twin must serve while they are down too. They can detect the loss, and cannot prevent it. |

The first history has four faults. It is outside the promises even where it is detected.

A checked token below the floor is a different matter. The gateway knows that it cannot check the token, so it can refuse.

## 2. What only the lost majority knew

The disks that are left are the same whether the lost ones acknowledged a block, refused its repeat, or revoked its key.

**It stands for an uncertified request, and for the end of an archive.** To execute the request is wrong in one history, and to drop it is wrong in the other. Only a list for the operator helps.

**It does not stand for two other rows,** since there one choice is safe in both histories.

- A logbook that has lost its last refusal still shows that the name was sent in a timeline that has ended. It can stop and ask. No promise makes it pay that name unasked.
- A recovery could honour no member's key until that member has confirmed it. That would keep 900 members out for hours, so it is a poor default. But it is a cost.

## 3. A new identity

Equal rows under a new name and new ids are the very bytes of next month's payroll.

**It stands for a new name with new ids,** and for the messages of 0.2.0, which recorded nothing that could tell two customers apart.

**It does not stand for a late `since`, or for a file that is given a later date.** There the id or the name is the same, so the two histories differ in what the ledger was told. The ledger has chosen to forget it.

| To end it | Would cost |
|---|---|
| Keep every id, or search the archive for it | 16 bytes an id, which is 7.6 TB a year at 15,000 a second |
| Search the retained history whatever `since` says | a dozen reads for each id once the filters are full. This ends only the part within retention |
| Put the time into the id, as Pix and UUID version 7 do | UETRs are of version 4, so banks could not use theirs |
| Use up a sequence number for each file's name, as `--late` does | one of the member's ranges for each file, for ever |

These are sound reasons for a limit of the design. The manual should give the cost as the reason.

## 4. Clocks

Two clocks that part cannot show whether one jumped or the other stood still.

**It stands for late holds.** The true ages differ in the two histories, and a hold must never end early, so it ends late in one of them. A third clock decides only while it is in touch and has run through the event.

**It stands for a gain within the allowed drift,** which no observer may call a fault.

**For four clocks that step together, it stands only with a promise to restart unattended.** The twin is a blackout of that length, or a pause of every machine. A ledger could ask the operator after every such gap, and the bound of a day is a choice.

Backdating by machines that pause together is bounded for a dated payment, since its `created_s` comes from a clock that did not pause. One that is over 15 s ahead of the block is mistimed.

## 5. Malice, and a bug that all share

A thief sends what the honest holder of the key sends, and replicas that all compute a wrong result agree.

**It stands for a stolen key within its role, for a lying voter, and for a bug in every program that executes the block.** Seven replicas that tolerate three crashes have majorities that share one replica.

**It does not stand for these rows.** In each, somebody honest could check and does not.

| Row | Who could check | Cost |
|---|---|---|
| A stolen gateway lets a return exceed its payment | Execution, if the gateway attached the payment's receipt | A proof in the block for each return. That an id is *absent* has no such proof |
| A stolen observer keeps its followers on an old state | The follower, by asking a voter | Observers would need a path to the voters |
| A recovery takes a forged snapshot | The command, by refusing one without a seal | The last disk could not be used |
| Wrong results below a snapshot | A later, sound release, since the blocks are retained | That is `kestrel audit`, which nothing runs unasked |

## What follows

Only the cases that stand belong under "What no replica can detect". The others are open bugs, or limits that follow from the design and name their cost.

# How links, clients and proofs follow a change of the voters

**Status:** current.

**Summary:** A handover is a public proof that needs no decoding of the state. Links, clients, backups and archives each verify the chain of handovers from the founding keys, so no settings file and no profile has to change when the voters do.

## The problem

[Closing an epoch](roster.md) changes the voters, but everything around the protocol took them from a file that `init` wrote once. Moving three lost sites to new addresses took a restart of each of the other four, and so four outages.
`Finality::verify` checked only hashes and an epoch's number. Had keys retired, they could have signed any height in their old epoch, or put a header of any height under an old descendant.

## Decisions

| Question | Choice | The options that lost |
|---|---|---|
| How does a header commit to the next roster? | After the first epoch, the roster's hash is hashed in last, above the globals. A handover carries two digests. | A `GlobalsProof` would make every verifier decode the globals, whose form changes with the rules. A field in the header would change its hash for all verifiers. |
| What is a closing vote? | An ordinary vote with a later term. `Finality` states the term only then. | A second kind of certificate would have reached every file format. |
| What do retired keys still prove? | Consecutive headers within their epoch's heights, and no later than its closing time. | Refusing them all would void every old receipt. |
| Who links to whom? | Voters and released voters form the mesh. Each link ends once the roster lists no key that its other end has proved. | Putting released voters on observers' links would have bounded their frames, and they must send history. |
| How does a link outlive a rotation? | Both ends send a proof by each of their two keys, and keep those. | Dialling again takes three round trips on every link at once, which exceeds the whole target for the stall. |
| How does a replica that has slept meet voters whose keys it lacks? | The handshake names the epoch. If they differ, the end that is ahead sends handovers, and both hang up. | Going on within that connection needs a second rule for which kind of link it is. |
| Where are the founders' addresses? | They stay in the settings and the profile, and the roster leaves them empty. | Copying them in would override what each site has set for its own network. |
| How does a client learn? | Each response names the epoch. A client also asks a replica that proves another key, or that takes no stream. It keeps the handovers beside its profile. | Polling costs 10,000 clients something all the time. Rewriting the profile would change a file that the member owns. |
| How is an observer's disk used in a recovery? | `salvage --from` copies its snapshots and history, but not its log, to a voter. That disk still counts as lost. | Letting observers answer a roll call would change the protocol that the model has checked. |

## The stall

These are three runs each of `kestrel-lab bench --rate 60000 --seconds 10 --measure-from 4` at `bae28eab`, on 32 shared cores and without link-time optimisation. No answer was wrong or missing.
By arithmetic the network allows 115 to 163 ms.

| Faults | Target | Stall | Longest wait of any payment |
|---|--:|--:|--:|
| The leader is replaced: `--fault 5:replace:3` | 250 ms | 124, 173, 184 ms | 1.2 to 1.5 s |
| Replicas 0 to 2 are killed at 1 s, and then `--fault 5:replace:0,1,2` | 350 ms | 134, 143, 193 ms | 1.1 to 1.2 s |

The stall is the longest time in which a site got no answer. It hides a tail: fewer than one payment in a thousand waited about a second. [A review](../reviews/changing-voters.md#the-wait-of-a-second) points to lost forwards, and not to the client's probation.

## What went wrong at first

- **A released voter refused a payment for good.** For up to 5 ms the gateway still took the replica for a voter, and the replica answered as an observer does, with `forbidden`. Two of seven tests on real processes met that. It now answers as retryable.
  The first guess was the opposite case, a new voter that has yet to hear of its epoch. That is possible too, so clients now keep away from such a voter, but it was not the cause.
- **The command asked any replica who was ready, and the ledger then refused.** It is the leader's view that counts, and a refusal uses up an approved order. The command and `order submit` now wait until the leader would name every next voter.
- **A ready observer may still be unreachable.** It has only ever dialled out. A majority of such voters would stall the cluster, so the command has the next voters dial each newcomer first.
- **One second was too short for a new voter's old links.** On a loaded machine its links in the mesh took up to 1.4 s to come up. The old ones now last 5 s.

# Keys in PKCS#11 tokens

**Status:** current.

**Summary:** The client signs through one trait. A key that may block signs on a thread of its own, one batch at a time, and a key's file says where in which token it is.

## The problem

The command line held all the code for ISO 20022, and took only a key file. Java's own PKCS#11 provider has no Ed25519, so a trial bank used the JDK's internal classes, and wrote its registration by hand.

## The options

These were compared by reasoning. Only SoftHSM was run, and no real HSM.

| Question | Chosen | Not chosen |
|---|---|---|
| Where does it sign? | On a thread, while the batch stays first in the outbox | On the client's task, as a key in memory does. A token that hangs would stop pings, reads and failover |
| How many signatures at once? | One. The requests that gather meanwhile share the next, so a slow token costs latency and no throughput | A pool of sessions, which would let batches overtake each other |
| Where is the bearer secret? | In the key's file, drawn at random. It can only read | Derived from a signature. Every read would then need the token |
| Where is the PIN? | In a file that is read at each login, or typed | An option, a variable or a `pin-value` in a URI, which process lists and logs show |
| What follows a wrong PIN? | Each request fails, and the process goes on until the file changes | Exiting. A service manager would start it again until the token was locked |
| What follows any other failure? | The module is finalized and initialized again, since some look for tokens only then | Keeping the session |

Each signature is verified before it is sent. The wrong key under the right label would else count against the member at its gateway.

## What is left

The key that holds a recovery's order signs through another path, and must be in a file. So must replicas' keys, and the Python client's.

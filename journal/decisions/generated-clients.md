# Definitions that the standard generators can use

**Status:** current.

**Summary:** The OpenAPI document has strict schemas for requests and open ones for answers, in forms that generators get right at their default settings. Nothing changed on the wire.

**The problem.** The document was exact, and Schemathesis agreed with it, but nobody had generated a client from it. OpenAPI Generator's Java client threw on receipts, look-ups and the feed,
and would have thrown on any field that a later release adds, which turns a settled payment into an exception. Go's generators failed on both definitions.

| What failed | Options | Chosen |
|---|---|---|
| A `oneOf` that only lists required fields is taken for a union of types | Dropping the rule would let validators pass requests that get 400. With `if: RULES, else: false` the generators' types were right, but Schemathesis reported a schema error for batches. With `if: {type: object}, then: RULES`, OpenAPI Generator made the field `admin` an untyped `Object`, though bodies and lists' items kept their types | `if` and `then` for `Request` and `SubmitTransferRequest`, and `minProperties` and `maxProperties` of 1 for `Admin`. An answer has no such rule, since a later release may add an operation |
| A new field in an answer | One open schema for both directions would promise that a replica takes unknown fields. `typescript-fetch` also writes an open model's camel-case fields out beside the real ones, so its requests would get 400 | Two schemas for a message that goes both ways. Those of requests keep their names |
| A new value of an enum | `enumUnknownDefaultCase` is not a default | A string with `x-extensible-enum`. Members lose the generated constants |
| An integer with no format becomes a signed one of 32 bits, and archivers' key ids begin at 4,000,000,000 | | `format: int64` |
| oapi-codegen's `GetAccountResponse` collides with the schema | Renaming the schemas would rename every other generator's types | `x-go-name` |
| protoc-gen-go needs `go_package` | The project has no module path | `kestrel/v1`, which works in any module, because all the files are one package |

A generator's warning also showed that the bounds of a batch's `requests` had been put on `Retry.requests`, which may be empty.

**What we left alone.** The protos have no Java options, since they compile without them, and any would rename members' classes. Nor do they have `jstype`: protoc-gen-es would turn
`bigint` into `string`, and ts-proto ignores it by default. So ts-proto needs `forceLong=bigint`.

**The check.** [`check/generated`](../../check/generated/build) has one list of calls, and a small reader for each generator that makes them by reflection. A reader writes each answer back
from its generated model, and that must equal what the replica sent. A new call of the API joins the list by itself. Schemathesis closes the answers' schemas again when it loads the document,
so an unlisted field or value still fails it.

We put four of the old forms back into the document, one at a time, and generated the Go clients. With closed answers the reader failed at the new field.
With `enum`, without `format` and without `x-go-name`, the generated code did not compile.

**Wrong guesses.** We expected generators to ignore `if` and `then` everywhere. The untyped field showed only because its code needed a library that the example lacked, so the build now looks for such fields.
We also expected the Java client to report every broken connection as an `ApiException`. It parses an answer as that arrives, so a gateway that dies in the middle of one gives a `JsonParseException`.
Killing a gateway under load did not hit that, so a test now cuts a page of the feed short.

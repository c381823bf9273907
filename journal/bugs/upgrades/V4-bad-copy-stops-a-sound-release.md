# V4: A bad copy of an old block stops a sound release

**Status:** fixed.

A start no longer reads old blocks, and [the archiver](../../decisions/archive.md) asks the other replicas when one sends a bad copy.

## How it showed

[A review](../../reviews/review-of-store-fixes.md) altered a request in one replica's copy of an old block, before its checksum was computed. The first start of a new, sound build then exited with 65.
Nothing is lost, and the way out is to rebuild that replica.

## Cause

Since the fix for [W11](W11-rollback-past-a-snapshot.md), a build checks the blocks that it has not seen. Alone it cannot tell a bad copy from a faulty release, and to go on would undo that fix.

## Still open

No start can pass the test below safely. A header commits to its block only through the hash of the parsed requests and the digest of the state, and a build computes both. So a release that misread one amount
leaves exactly the disk of that test: sound checksums, a whole chain of headers, and one block that gives neither digest. A start that set the block aside would then do so on every replica, delete the evidence, and serve.
Only a peer's different copy tells the two apart, and a start has no peers. A hash of the raw bytes in each header would do too, but changes every receipt and verifier. To have the running build hash its blocks
as it rereads them was rejected, since a faulty build would then set sound blocks aside everywhere.

The plainest fix was built and undone: a start took a block that does not match its own header for a bad copy, and went on. The test below then passed, but three tests in `crates/cli/tests/operating/bad_release.rs` failed,
one of them with "it serves on a result that it cannot reproduce". That trades a refusal for a wrong answer.

## Test

`a_bad_copy_of_an_old_block_does_not_stop_an_upgrade` in `crates/node/tests/workers/builds.rs`, which is expected to fail.

# S5: No header covered the balances and owners that statements show

**Status:** fixed.

## How it showed

A backup that was changed with no key passed `audit --from-snapshot` and `restore`, and then showed a credit to the wrong member. A wrong opening balance on
one replica spread to a rebuilt one, and into a backup that was called verified.

## Cause

A stored block lists its *openings*: each account that it changed, with its owner and its balance before the block. Only executing the block again could check those.

## Fix

The tree of a block's requests has one more leaf, the salted hash of its openings. So everything that checks a block against its header now checks them too: a replica that
sends or receives history, a backup, an audit and a restore.

A replica does not check its own block again for each statement. If its memory flips a bit between hashing a block and writing it, that replica shows the wrong
balance until a peer asks for the block. It then drops the block and fetches it again.

## Test

`a_header_commits_to_its_blocks_openings`. `a_forged_backup_is_refused` and the fuzzer's check of backups now demand the same without executing the block.

## Cost

`requests_root` changes for every block that has a request, and a backup's format is version 2. The form of headers and receipts is unchanged, and so are their verifiers.
A receipt's path is one level longer if its block has exactly 1, 4, 16 or another power of four requests. Each block's openings are sorted and hashed, which was not measured.

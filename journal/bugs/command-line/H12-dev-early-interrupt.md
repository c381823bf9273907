# H12: an early Ctrl-C left `kestrel dev` refusing its directory

**Status:** fixed.

## How it showed

After a Ctrl-C in the first moments of its first run, every later `kestrel dev` said that its directory was not empty.

## Cause

The command caught signals only after it had made the cluster's files. Killed before that, it left keys and no profile, and it never founds a cluster over keys.

## Fix

It catches SIGINT and SIGTERM first. It then finishes the files, and stops as usual.

## Test

`dev::a_ctrl_c_while_dev_makes_its_directory_leaves_one_that_it_takes`, in `crates/cli/tests/operating`.

## Cost

None. After SIGKILL or a power cut at that moment, the directory must still be deleted by hand.

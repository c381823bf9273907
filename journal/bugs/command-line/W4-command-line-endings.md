# W4: the command line moved money, and then exited as a failure or without its number

**Status:** fixed.

## How it showed

With its output on a full disk or a closed pipe, a transfer that had settled exited with 1, or panicked with 101. One that was stopped with
Ctrl-C in its first two seconds printed nothing, and settled all the same. A script that repeats a failed command then paid twice.
A command of several requests said "nothing was sent" after its first request had settled.

## Cause

The error from writing the result replaced the request's exit code, and `eprintln!` panics if it cannot write. No signal was handled.
Each later request of a command took a fresh number, and reported a failure to get one as if it were the first.

## Fix

- The exit code speaks of the request alone. A result that cannot be written goes to standard error, and nothing panics if that fails too.
- From just before the first request is sent, SIGINT, SIGTERM and SIGQUIT end the command as *unknown*, with exit code 5 and its number.
  Nothing more is sent after such a signal. SIGHUP is ignored.
- Later requests take no fresh number: see [W8](W8-repeated-commands.md). If one of them is in doubt, the command ends as *unknown* under the
  number that repeats it. If it fails for good, as when a key file cannot be written, the error names the request that has settled.

SIGKILL and a power cut leave a process no chance to print. The request and its number are then in the member's feed, if it was recorded.
A script that must survive those gives `--client` and `--seq` itself.

## Test

The four tests in `crates/cli/tests/client/endings.rs`.

## Cost

None.

#!/usr/bin/env python3
"""Plants each bug of this directory in a scratch copy of HEAD, and reports which tests catch it.

The bugs exist only as patches, so no binary built from the repository can contain one. The simulator must catch each,
unless the text above its diff has a line "Caught by: " with the arguments for a `cargo test --workspace` that must,
or with a `pytest` command for the Python client.
Exits non-zero if a bug is missed, or if anything fails with none planted.
"""

import argparse
import collections
import json
import pathlib
import re
import subprocess
import sys
import tempfile

HERE = pathlib.Path(__file__).resolve().parent
CARGO_TEST = ["cargo", "test", "--workspace", "--target-dir", "target", "--no-fail-fast"]
# Those of the whole suite are the simulator's column.
WHOLE_SUITE = ["--", "--skip", "two_thousand_seeds"]
NAMES_SHOWN = 4


def run(*command, cwd):
    subprocess.run(command, cwd=cwd, check=True)


def cargo_test(scratch, *arguments):
    """The names of the tests that fail. A patch that does not compile is an error, and no catch."""
    done = subprocess.run([*CARGO_TEST, *arguments], cwd=scratch, capture_output=True, text=True)
    failed = re.findall(r"^test (\S+) \.\.\. FAILED$", done.stdout, re.MULTILINE)
    if done.returncode and not failed:
        sys.exit(done.stderr)
    return failed


def pytest(scratch, *arguments):
    """The names of the Python client's tests that fail. They must need no cluster."""
    venv, client = scratch / "target/venv", scratch / "clients/python"
    run(sys.executable, "-m", "venv", venv, cwd=scratch)
    run(venv / "bin/pip", "install", "--quiet", f"{client}[test]", cwd=scratch)
    done = subprocess.run([venv / "bin/pytest", *arguments], cwd=client, capture_output=True, text=True)
    return re.findall(r"^FAILED \S+::(\w+)", done.stdout, re.MULTILINE)


def lab(scratch, *arguments):
    """What `kestrel-lab --json` reports, or None if it ended without a report."""
    command = [scratch / "target/debug/kestrel-lab", "--json", *map(str, arguments)]
    output = subprocess.run(command, cwd=scratch, capture_output=True, text=True).stdout
    return json.loads(output) if output else None


def simulate(scratch, seeds):
    """How many seeds fail, and a table cell that says how."""
    failures = lab(scratch, "sim", "--from", 0, "--seeds", seeds)["failures"]
    if not failures:
        return 0, "-"
    promise, _ = collections.Counter(one["promise"] for one in failures).most_common(1)[0]
    first = next(one for one in failures if one["promise"] == promise)
    return len(failures), f"seed {first['seed']}: {first['evidence'][:130]}"


def chaos(scratch, runs, seconds):
    """A table cell that says how many runs on real processes found a violation."""
    reports = [lab(scratch, "chaos", "--seed", seed, "--seconds", seconds) for seed in range(runs)]
    caught = sum(bool(report and report["violations"]) for report in reports)
    unfinished = reports.count(None)
    return f"{caught} of {runs}" + (f" ({unfinished} gave no report)" if unfinished else "")


def named_tests(patch):
    """The arguments on the patch's "Caught by" line, if it has one."""
    found = re.search(r"^Caught by: (.+)$", patch.read_text().split("diff --git")[0], re.MULTILINE)
    return found and found[1].split()


def judge(scratch, patch, options):
    """Whether the bug is caught by what should catch it, and the cells of its row."""
    # Integration tests make Cargo build the two binaries, with the features that the other tests use.
    cargo_test(scratch, "--no-run", "--test", "commands", "--test", "backup")
    seeds, evidence = simulate(scratch, options.seeds)
    named = patch and named_tests(patch)
    arguments = WHOLE_SUITE if options.all_tests else named
    if named and named[0] == "pytest":
        failed = pytest(scratch, *named[1:])
    else:
        failed = cargo_test(scratch, *arguments) if arguments else []
    shown = ", ".join(f"`{name}`" for name in failed[:NAMES_SHOWN]) or ("-" if arguments else "not run")
    if len(failed) > NAMES_SHOWN:
        shown += f" and {len(failed) - NAMES_SHOWN} more"
    real = chaos(scratch, options.chaos_runs, options.chaos_seconds) if options.chaos_runs else "not run"
    return bool(failed or (seeds and not named)), [seeds, evidence, shown, real]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bugs", nargs="*", help="names of patches here, or paths of others (default: none, then all)")
    parser.add_argument("--seeds", type=int, default=2000, help="(default: those of the test suite)")
    parser.add_argument("--all-tests", action="store_true", help="run every Rust test, and list those that fail")
    parser.add_argument("--chaos-runs", type=int, default=0)
    parser.add_argument("--chaos-seconds", type=int, default=30)
    parser.add_argument("--outcomes-only", action="store_true", help="count only harm done: see outcomes-only.diff")
    parser.add_argument("--scratch", type=pathlib.Path, help="keep the copy and its build here")
    options = parser.parse_args()
    here = {str(patch.relative_to(HERE).with_suffix("")): patch for patch in sorted(HERE.rglob("*.patch"))}
    patches = {"none": None} | here

    print(f"| Bug | Seeds that fail, of {options.seeds} | Typical evidence | Tests that fail | Chaos runs that fail |")
    print("|---|---|---|---|---|", flush=True)
    surprises = []
    with tempfile.TemporaryDirectory(prefix="kestrel-planted-") as directory:
        scratch = (options.scratch or pathlib.Path(directory)).resolve()
        run("git", "init", "--quiet", scratch, cwd=HERE)
        run("git", "fetch", "--quiet", HERE.parents[1], "HEAD", cwd=scratch)
        for bug in options.bugs or patches:
            patch = patches[bug] if bug in patches else pathlib.Path(bug).resolve()
            run("git", "checkout", "--quiet", "--force", "FETCH_HEAD", cwd=scratch)
            for change in filter(None, [options.outcomes_only and HERE / "outcomes-only.diff", patch]):
                run("git", "apply", change, cwd=scratch)
            is_caught, cells = judge(scratch, patch, options)
            print("|", " | ".join(map(str, [bug, *cells])), "|", flush=True)
            if is_caught != bool(patch):
                surprises.append(bug)
    return f"Not as expected: {', '.join(surprises)}" if surprises else 0


if __name__ == "__main__":
    sys.exit(main())

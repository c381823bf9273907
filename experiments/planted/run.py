#!/usr/bin/env python3
"""Plants each bug of this directory in a scratch copy of HEAD, and reports who catches it.

The bugs exist only as patches, so no binary built from the repository can contain one.
Exits non-zero if the simulator misses one that it should catch, or fails with none planted.
"""

import argparse
import collections
import json
import os
import pathlib
import subprocess
import sys
import tempfile

HERE = pathlib.Path(__file__).resolve().parent
# Each bug is a build of its own, so none waits for link-time optimisation.
QUIET = os.environ | {
    "RUSTFLAGS": "-A warnings",
    "CARGO_PROFILE_RELEASE_LTO": "off",
    "CARGO_PROFILE_RELEASE_CODEGEN_UNITS": "16",
}


def run(*command, cwd, **options):
    return subprocess.run(command, cwd=cwd, check=True, **options)


def lab(scratch, *arguments):
    """What `kestrel-lab --json` reports, or None if it ended without a report."""
    command = [scratch / "target/release/kestrel-lab", "--json", *map(str, arguments)]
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


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bugs", nargs="*", help="names of patches (default: all, and none)")
    parser.add_argument("--seeds", type=int, default=200)
    parser.add_argument("--chaos-runs", type=int, default=0)
    parser.add_argument("--chaos-seconds", type=int, default=30)
    parser.add_argument(
        "--outcomes-only", action="store_true", help="count only harm done: see outcomes-only.diff"
    )
    parser.add_argument("--scratch", type=pathlib.Path, help="keep the copy and its build here")
    options = parser.parse_args()
    names = sorted(str(patch.relative_to(HERE).with_suffix("")) for patch in HERE.rglob("*.patch"))
    bugs = [name for name in ["none", *names] if not options.bugs or name in options.bugs]

    print(f"| Bug | Seeds that fail, of {options.seeds} | Typical evidence | Chaos runs that fail |")
    print("|---|---|---|---|", flush=True)
    surprises = 0
    with tempfile.TemporaryDirectory(prefix="kestrel-planted-") as directory:
        scratch = (options.scratch or pathlib.Path(directory)).resolve()
        run("git", "init", "--quiet", scratch, cwd=HERE)
        run("git", "fetch", "--quiet", HERE.parents[1], "HEAD", cwd=scratch)
        for bug in bugs:
            run("git", "checkout", "--quiet", "--force", "FETCH_HEAD", cwd=scratch)
            if options.outcomes_only:
                run("git", "apply", HERE / "outcomes-only.diff", cwd=scratch)
            if bug != "none":
                run("git", "apply", HERE / f"{bug}.patch", cwd=scratch)
            packages = ["kestrel-lab", "kestrel-cli"] if options.chaos_runs else ["kestrel-lab"]
            build = ["cargo", "build", "--quiet", "--release", "--target-dir", "target"]
            run(*build, *(f"--package={name}" for name in packages), cwd=scratch, env=QUIET)
            failed, evidence = simulate(scratch, options.seeds)
            runs = options.chaos_runs
            real = chaos(scratch, runs, options.chaos_seconds) if runs else "not run"
            print(f"| {bug} | {failed} | {evidence} | {real} |", flush=True)
            surprises += failed > 0 if bug == "none" else failed == 0
    return min(surprises, 1)


if __name__ == "__main__":
    sys.exit(main())

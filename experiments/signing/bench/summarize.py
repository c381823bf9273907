#!/usr/bin/env python3
"""Prints, for each row of the results, the median of its runs and then each run."""

import collections
import csv
import pathlib
import statistics
import sys

runs = collections.defaultdict(list)
for path in sorted(pathlib.Path(sys.argv[1]).glob("*-[0-9].tsv")):
    for row in csv.DictReader(path.open(), delimiter="\t"):
        for unit in {"median_us", "cores", "block_p50_ms", "block_p99_ms"} & row.keys():
            runs[(path.stem[:-2], *list(row.values())[:2], unit)].append(float(row[unit]))
for name, values in runs.items():
    print(*name, statistics.median(values), values, sep="\t")

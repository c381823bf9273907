#!/usr/bin/env python3
"""Seven logs on one disk, each synced every 2 ms: by way of writing, and while files are freed."""

import mmap
import multiprocessing
import os
import tempfile
import time

WRITE, STRIDE, LARGE = 2500, 128 << 10, 40 << 20


def log(home, way, number, seconds):
    flags = (os.O_DIRECT if "direct" in way else 0) | (os.O_DSYNC if "dsync" in way else 0)
    file = os.open(f"{home}/log-{number}", os.O_CREAT | os.O_RDWR | flags)
    aligned = memoryview(mmap.mmap(-1, 1 << 20))
    aligned[:8192] = os.urandom(8192)
    waits, zeroed, first = [], 0, time.time() + number * 0.0003
    for nth in range(int(seconds * 500)):
        time.sleep(max(0, first + nth * 0.002 - time.time()))
        began, start, end = time.time(), nth * WRITE, (nth + 1) * WRITE
        if "direct" in way:
            start, end = start & ~511, (end + 511) & ~511
        if "zeros" in way and end > zeroed:
            end = zeroed = zeroed + STRIDE
        os.pwrite(file, aligned[: end - start], start)
        if "dsync" not in way:
            os.fdatasync(file)
        waits.append(time.time() - began)
    os.close(file)
    return waits


def free(path, step):
    time.sleep(0.3)
    for size in range(LARGE, 0, -step) if step else ():
        os.truncate(path, size)
        time.sleep(step / (32 << 20))
    os.unlink(path)


def measure(pool, name, home, way, seconds):
    waits = sorted(sum(pool.starmap(log, [(home, way, number, seconds) for number in range(7)], 1), []))
    print(name, *(f"{waits[int((len(waits) - 1) * share)] * 1e3:.2f}" for share in (0.5, 0.99, 1)))


with multiprocessing.get_context("fork").Pool(14) as pool:
    print("ms: p50 p99 max")
    for way in ["append", "zeros", "zeros direct", "zeros direct dsync"] * 2:
        with tempfile.TemporaryDirectory() as home:
            measure(pool, way, home, way, 1.5)
    for step in (0, 4 << 20, 1 << 20, 256 << 10):
        with tempfile.TemporaryDirectory() as home:
            for number in range(7):
                with open(f"{home}/large-{number}", "wb") as file:
                    file.write(os.urandom(LARGE))
            os.sync()
            freeing = pool.starmap_async(free, [(f"{home}/large-{number}", step) for number in range(7)], 1)
            measure(pool, f"free by {step >> 10} KiB" if step else "free at once", home, "append", 2)
            freeing.get()

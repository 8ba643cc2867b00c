"""Runs the tests that `scripts/test` has built, from two queues, with the longest first.

Tests of real processes have time limits, and mostly wait. The others only compute. On a large machine each
kind has cores of its own. On a small one, the others get what the first leave idle of half the cores.
"""

import argparse
import os
import re
import sys
from pathlib import Path

import plan
import times
from job import Job, Kind, Result
from queues import Queue, drain

#: With fewer cores than this, tests of real processes need all of them for their bursts.
CORES_FOR_BOTH = 24
#: The share of a large machine's cores that tests of real processes get.
SHARE_OF_PROCESSES = 20 / 32
#: `--quick` leaves out what has taken longer.
QUICK_S = 2


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/test", description=__doc__)
    parser.add_argument("folder", type=Path, help="where the builds and suites have listed their tests")
    parser.add_argument("--quick", action="store_true", help=f"only what computes, and for under {QUICK_S} s")
    parser.add_argument("--only", type=re.compile, default="", help="only tests whose names match this")
    parser.add_argument("--save-times", action="store_true", help="rewrite tests/times.tsv from this run")
    return parser.parse_args()


def run(jobs: list[Job]) -> list[Result]:
    cores = sorted(os.sched_getaffinity(0))
    computing, processes = ([job for job in jobs if job.kind is kind] for kind in Kind)
    if not processes:
        return drain([Queue(computing, cores)])
    if len(cores) < CORES_FOR_BOTH:
        return drain([Queue(processes, cores), Queue(computing, cores[len(cores) // 2 :], os.SCHED_IDLE)])
    split = round(len(cores) * SHARE_OF_PROCESSES)
    return drain([Queue(processes, cores[:split]), Queue(computing, cores[split:])])


def report(results: list[Result]) -> int:
    """Returns how many failed. Their output was shown as they did."""
    print("\nThe longest:")
    for it in sorted(results, key=lambda it: -it.took.seconds)[:12]:
        print(f"{it.took.seconds:6.0f} s  {it.job.title}")
    for line in sorted({line for it in results for line in it.output.splitlines() if "SKIPPED" in line}):
        print(line)
    failed = [it for it in results if not it.has_passed]
    for it in failed:
        print(f"FAILED: {it.job.title}")
    print(f"{len(results) - len(failed)} passed, {len(failed)} failed")
    return len(failed)


def main() -> int:
    options = parse_arguments()
    saved = times.read(times.SAVED)
    jobs = [job for job in plan.jobs(options.folder, saved) if options.only.search(job.name)]
    if options.quick:
        jobs = [job for job in jobs if job.kind is Kind.COMPUTING and job.expected.seconds < QUICK_S]
    if not jobs:
        sys.exit("error: there is no such test")
    results = run(jobs)
    times.write(options.folder / "times.tsv", results)
    if options.save_times:
        times.write(times.SAVED, results)
    return 1 if report(results) else 0


sys.exit(main())

#!/usr/bin/env python3
"""Runs a test of nextest's on its own share of the cores. Usage: lane.py LEAST_CORES COMMAND..."""

import os
import sys

cores = sorted(os.sched_getaffinity(0))
size = len(cores) // max(1, len(cores) // int(sys.argv[1]))
lane = int(os.environ["NEXTEST_TEST_GLOBAL_SLOT"])
os.sched_setaffinity(0, cores[lane * size :][:size])
os.execv(sys.argv[2], sys.argv[2:])

#!/usr/bin/env python3
"""plot.py SAMPLES.csv RECORD.json PLOT.svg: draws a long drill, and prints it in ten-minute rows."""

import csv
import json
import sys
from collections import defaultdict
from statistics import median

WIDTH, HEIGHT, LEFT = 760, 130, 50


def nearest_rank(values, percent):
    return sorted(values)[-(-len(values) * percent // 100) - 1]


def panel(nth, title, lines):
    top, most = 30 + nth * (HEIGHT + 50), 1.1 * max(y for _, line in lines for _, y in line)
    yield f'<g transform="translate({LEFT} {top})"><text y="-8" font-weight="bold">{title}</text>'
    yield f'<path d="M0 0V{HEIGHT}H{WIDTH}" fill="none" stroke="#888"/>'
    for share in 0, 0.5, 1:
        y = HEIGHT * (1 - share) + 4
        yield f'<text x="-6" y="{y}" text-anchor="end">{most * share:.3g}</text>'
    for second in range(0, end_s + 1, 600):
        x = WIDTH * second / end_s
        yield f'<text x="{x:.0f}" y="{HEIGHT + 15}" text-anchor="middle">{second // 60} min</text>'
    for colour, line in lines:
        points = " ".join(f"{WIDTH * x / end_s:.0f},{HEIGHT * (1 - y / most):.0f}" for x, y in line)
        yield f'<polyline points="{points}" fill="none" stroke="{colour}" stroke-opacity=".6"/>'
    yield "</g>"


samples = [{key: int(value) for key, value in row.items()} for row in csv.DictReader(open(sys.argv[1]))]
record = json.load(open(sys.argv[2]))
end_s = int(record["scenario"]["duration_s"])
samples = [sample for sample in samples if 0 < sample["second"] < end_s]
lives, waits = defaultdict(list), defaultdict(list)
for sample in samples:
    lives[sample["validator"], sample["pid"]].append(sample)
for sent in record["sent"]:
    if sent["chain"].startswith("toy"):
        waits[sent["due_ms"] // 60_000].append((sent["final_ms"] - sent["due_ms"]) / 1000)


def each_process(key, unit):
    line = lambda life: [(sample["second"], sample[key] / unit) for sample in life[::3]]
    return [("#26a", line(life)) for life in lives.values()]


def each_minute(percent):
    return [(60 * minute + 30, nearest_rank(waits[minute], percent)) for minute in sorted(waits)]


panels = [
    ("Memory of each process, MB", each_process("rss_kb", 1000)),
    ("File handles of each process", each_process("handles", 1)),
    ("Disk of each validator, MB", each_process("disk_kb", 1000)),
    ("Wait in each minute, s: p50 and p99", [("#26a", each_minute(50)), ("#c42", each_minute(99))]),
]
with open(sys.argv[3], "w") as svg:
    size = f'width="{WIDTH + 2 * LEFT}" height="{len(panels) * (HEIGHT + 50) + 10}"'
    print(f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="12">', file=svg)
    print('<rect width="100%" height="100%" fill="#fff"/>', file=svg)
    for nth, (title, lines) in enumerate(panels):
        print(*panel(nth, title, lines), sep="\n", file=svg)
    print("</svg>", file=svg)

whole = {life for life, run in lives.items() if run[-1]["second"] - run[0]["second"] > end_s - 60}
print(f"{len(lives)} processes, of which {len(whole)} ran throughout\n")
print("| minutes | MB, median | most | those never restarted | handles, median | most | wait, p50 | p99 |")
print("|---" * 8 + "|")
for first in range(0, end_s // 60, 10):
    now = [sample for sample in samples if first <= sample["second"] // 60 < first + 10]
    memory, handles = [s["rss_kb"] / 1000 for s in now], [s["handles"] for s in now]
    old = median(s["rss_kb"] / 1000 for s in now if (s["validator"], s["pid"]) in whole)
    waited = [wait for minute in range(first, first + 10) for wait in waits[minute]]
    cells = [f"{n:.0f}" for n in (median(memory), max(memory), old, median(handles), max(handles))]
    cells += [f"{nearest_rank(waited, percent):.2f} s" for percent in (50, 99)]
    print(f"| {first} to {first + 10} |", " | ".join(cells), "|")

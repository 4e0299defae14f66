"""Judges the files that a drill left. It shares no code with flexgate."""

import argparse
import sys
from collections import Counter
from pathlib import Path

import conduct
import faults
import formats
import stores
from promises import PROMISES
from record import Record

CHECKS = (
    formats.history_form,
    *PROMISES,
    formats.report_and_summaries,
    conduct.events_are_played,
    conduct.ready_gates_are_clean,
    conduct.plans_match_inputs,
    conduct.fallbacks_hold_the_exchange,
    conduct.first_fallbacks_are_the_plan,
    conduct.results_have_causes,
    conduct.timings_match_history,
    faults.stopped_areas_are_silent,
    faults.writes_need_a_majority,
    stores.payloads_are_on_a_majority,
    stores.payloads_come_before_answers,
    stores.outputs_match_schedules,
)


def judge(fleet: Path, run: Path) -> bool:
    record = Record.read(fleet, run)
    findings = [f"{check.__name__}: {finding}" for check in CHECKS for finding in check(record)]
    if record.report["promises_broken"]:
        findings.append(f"the drill itself found {record.report['violations']}")
    for finding in findings:
        print(f"  {finding}")
    parts = Counter(
        f"{'fallback' if part['version'] is None else 'named'} {part['result']}"
        for _, _, part in record.parts()
    )
    calls = sum("op" in line for line in record.lines)
    print(f"{run}: {len(findings)} findings in {calls} calls and {len(record.schedules)} schedules")
    print("  " + ", ".join(f"{count} {kind}" for kind, count in sorted(parts.items())))
    return not findings


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fleet", type=Path, help="a fleet that play.py built")
    parser.add_argument("run", type=Path, help="the drill's --out folder, with --export")
    args = parser.parse_args()
    sys.exit(0 if judge(args.fleet, args.run) else 1)

"""How the checks read a drill's events."""

from pathlib import Path

import faults
import stores
from record import Record

S = 10**9


def record_of(*events):
    lines = []
    for call, (at_s, event, target, value, hit) in enumerate(events):
        request = {"op": "event", "event": event, "target": target, "value": value}
        answer = {"outcome": "ok"} | ({"hit": hit} if hit else {})
        lines += [{"call": call, "at_ns": at_s * S} | fields for fields in (request, answer)]
    return Record(Path(), Path(), lines, {}, {}, [])


def test_a_heal_ends_only_the_faults_before_it():
    record = record_of(
        (1, "kill", "a", "9", "a"), (2, "heal", "", "", None), (3, "kill", "b", "9", "b")
    )
    assert list(faults.outages(record)) == [("a", S, 2 * S), ("b", 3 * S, 12 * S - faults.SLACK_NS)]


def test_a_clock_jumps_only_on_the_replica_that_was_hit():
    record = record_of((1, "clock", "leader", "100", "registry-1"))
    assert stores.true_time(record, "registry-1", 105 * S) == 5 * S
    assert stores.true_time(record, "registry-2", 105 * S) == 105 * S

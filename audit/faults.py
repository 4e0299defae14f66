"""Checks that faults really happened, and that nothing was saved without a majority."""

from collections.abc import Iterator

from record import Call, Record
from script import FAULTS

WRITES = ("submit", "withdraw", "switch", "close", "publish", "report")
# A fault's length counts from its row's time, which a busy machine may have passed.
SLACK_NS = 2e8


def outages(record: Record) -> Iterator[tuple[str, float, float]]:
    """Each process that a fault stopped, with when it surely was stopped."""
    heals = [call.sent for call in record.calls("event", event="heal")]
    for call in record.calls("event"):
        if call["event"] in FAULTS and "hit" in call.answer:
            due = call.sent + 1e9 * float(call["value"]) - SLACK_NS
            yield call.answer["hit"], call.done, min([due, *(at for at in heals if at > call.sent)])


def within(call: Call, start: float, end: float) -> bool:
    return start < call.sent and call.done < end


def stopped_areas_are_silent(record: Record) -> Iterator[str]:
    for process, start, end in outages(record):
        for op in ("submit", "withdraw", "receive", "report"):
            if any(within(call, start, end) for call in record.calls(op, process)):
                yield f"{process} completed a {op} while it was stopped"


def writes_need_a_majority(record: Record) -> Iterator[str]:
    replicas = {probe["replica"] for probe in record.probes}
    down = [outage for outage in outages(record) if outage[0] in replicas]
    for op in WRITES:
        for call in record.calls(op):
            missing = {replica for replica, start, end in down if within(call, start, end)}
            if 2 * len(missing) > len(replicas):
                yield f"call {call['call']} was acknowledged without {sorted(missing)}"

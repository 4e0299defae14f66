"""Each check passes a real drill's record, and catches that record once it is falsified.

The record differs from run to run. A falsification may rely only on what holds in all of them:
a ready gate names an acknowledged summary of every area, and each has followed the cycle before.
Cycle 3's gate is not ready, and the drill's end may cut any call short.

Run with `pytest`, after `cargo build`. FLEXGATE names another binary.
"""

import json
import os
import shutil
import subprocess
from dataclasses import replace
from pathlib import Path

import conduct
import faults
import formats
import promises
import pytest
import stores
from check import CHECKS
from fleet import TIE_LOAD, build
from record import Record

FLEXGATE = os.environ.get("FLEXGATE", Path(__file__).parents[1] / "target/debug/flexgate")
# The tie moves from n001 to n002 before cycle 2. In cycle 3, n002's forecast is impossible.
EVENTS = """at_s,event,target,value
0,gate,,ready
0,wait,,results
0,switch,t0,n002
0,kill,registry-1,0
0,wait,,healed
0,gate,,ready
0,wait,,results
0,kill,n002,3
0,weather,n002,weather/n002-impossible.csv
0,wait,,healed
0,gate,,
0,wait,,results
0,weather,n002,weather/n002-0.csv
0,gate,,ready
0,gate,,ready
"""


@pytest.fixture(scope="module")
def folders(tmp_path_factory):
    root = tmp_path_factory.mktemp("audit")
    fleet, run = build(root / "fleet", 4, 1, [], None).folder, root / "run"
    (fleet / "events.csv").write_text(EVENTS)
    command = [FLEXGATE, "drill", fleet, "--out", run, "--replicas", "3", "--export"]
    subprocess.run(command, check=True)
    return fleet, run


@pytest.fixture
def record(folders):
    return Record.read(*folders)


def part(record, cycle, area):
    return record.schedules[cycle - 1]["areas"][area]


def named_submit(record, cycle, area):
    return record.calls("submit", area, version=part(record, cycle, area)["version"])[0]


def add_call(record, at_ns, answer=None, **request):
    call = f"added-{len(record.lines)}"
    record.lines.append({"call": call, "at_ns": at_ns, **request})
    record.lines.append({"call": call, "at_ns": at_ns + 1, "outcome": "ok", **(answer or {})})


def lose_a_version(record):
    last = [call for call in record.calls("submit", "n001") if call.ok][-1]
    record.final["versions"]["n001"].remove([last["version"], last["digest"]])


def invent_a_version(record):
    record.final["versions"]["n001"].append([999, "digest"])


def supersede_a_named_version(record):
    invent_a_version(record)
    fields = {"area": "n001", "version": 999, "cycle": 4, "digest": "digest", "ties": {}}
    add_call(record, record.closing(4) - 9, op="submit", **fields)


def leave_the_set(record):
    part(record, 1, "n001")["setpoints"][50][0] += 50


def withdraw_before_the_gate(record):
    add_call(record, named_submit(record, 1, "n003").done + 1, op="withdraw", area="n003")


def name_the_last_cycles_version(record):
    part(record, 2, "n003")["version"] = part(record, 1, "n003")["version"]


def fall_back_without_cause(record):
    part(record, 1, "n003").update(version=None, reason="none", setpoints=[[0.0, 0.0]] * 96)


def deliver_other_setpoints(record):
    next(call for call in record.calls("receive") if call.ok).answer["setpoints"][95][1] += 1e-12


def lose_a_schedule(record):
    record.schedules.pop()


def lose_a_result(record):
    part(record, 2, "n001")["result"] = None


def fail_without_cause(record):
    part(record, 1, "n003")["result"] = "failed"


def mix_tie_states(record):
    named_submit(record, 2, "n001").request["ties"]["t0"] = "n001"


def serve_with_an_empty_log(record):
    last = max(record.probes, key=lambda probe: (probe["serving"], probe["started_ns"]))
    last["last_index"] = 0


def count_a_section_twice(record):
    """n002 isn't on fallback in cycle 3 if it saved a summary before it was killed."""
    held = complex(*part(record, 2, "n002")["setpoints"][0][:2]) + TIE_LOAD
    part(record, 3, "n002").update(version=None, setpoints=[[held.real, held.imag]] * 96)


def count_it_twice_after_a_settled_switch(record):
    """A switch that was saved before the area got its schedule leaves no doubt about the tie."""
    add_call(record, record.closing(2) + 1, op="switch", tie="t0", feeder="n002")
    count_a_section_twice(record)


def hold_after_a_restart_with_no_new_input(record):
    """Only a failed second verification excuses an area from following its pass."""
    id_ = record.schedules[0]["id"]
    at_ns = record.calls("report", "n003", schedule_id=id_)[-1].done
    add_call(record, at_ns + 1, {"schedule_id": id_}, op="receive", area="n003")
    add_call(record, at_ns + 3, {"result": "passed"}, op="report", area="n003", schedule_id=id_)
    p_mw, q_mvar = part(record, 1, "n003")["setpoints"][0][:2]
    part(record, 2, "n003").update(version=None, setpoints=[[p_mw + 0.02, q_mvar]] * 96)
    record.schedules[2:] = []


def start_on_another_exchange(record):
    submit = named_submit(record, 1, "n001")
    p_mw, q_mvar = record.summary("n001", submit["version"])["periods"][0]["plan"]
    part(record, 1, "n001").update(version=None, setpoints=[[p_mw - TIE_LOAD.real, q_mvar]] * 96)


def fail_on_the_weather_that_was_proved(record):
    part(record, 4, "n002")["result"] = "failed"


def serve_before_the_payloads_are_back(record):
    first = record.probes[0] | {"serving": True, "started_ns": record.closing(4)}
    record.probes.append(first | {"answered_ns": 0})


def follow_other_setpoints(record):
    for cycle in (4, 5):
        part(record, cycle, "n001")["setpoints"][7][0] += 1e-3


def omit_a_field(record):
    del record.calls("submit")[0].request["ties"]


def miscount_fallbacks(record):
    record.report["cycles"][-1]["on_fallback"] += 1


def shorten_a_timing(record):
    record.report["cycles"][0]["gate_to_verified_s"] -= 1


def work_while_stopped(record):
    kill = record.calls("event", event="kill", target="n002")[0]
    kill.request["value"] = "600"


def save_with_a_minority(record):
    for replica in ("registry-1", "registry-2"):
        at_ns = record.closing(1) - 9
        add_call(record, at_ns, {"hit": replica}, op="event", event="cut", value="600")


@pytest.mark.parametrize("check", CHECKS)
def test_a_true_record_passes(record, check):
    assert list(check(record)) == []


@pytest.mark.parametrize(
    ("falsify", "check"),
    [
        (lose_a_version, promises.versions_are_kept),
        (invent_a_version, promises.versions_are_kept),
        (supersede_a_named_version, promises.named_versions_are_sound),
        (leave_the_set, promises.named_versions_are_sound),
        (withdraw_before_the_gate, promises.staleness_means_fallback),
        (name_the_last_cycles_version, promises.staleness_means_fallback),
        (fall_back_without_cause, promises.staleness_means_fallback),
        (deliver_other_setpoints, promises.schedules_never_change),
        (lose_a_schedule, promises.schedules_never_change),
        (lose_a_result, promises.results_are_reported),
        (fail_without_cause, promises.results_are_reported),
        (mix_tie_states, promises.ties_agree),
        (serve_with_an_empty_log, promises.replicas_catch_up),
        (omit_a_field, formats.history_form),
        (miscount_fallbacks, formats.report_and_summaries),
        (lose_a_schedule, conduct.events_are_played),
        (miscount_fallbacks, conduct.ready_gates_are_clean),
        (mix_tie_states, conduct.plans_match_inputs),
        (count_a_section_twice, conduct.fallbacks_hold_the_exchange),
        (count_it_twice_after_a_settled_switch, conduct.fallbacks_hold_the_exchange),
        (fail_without_cause, conduct.results_have_causes),
        (fail_on_the_weather_that_was_proved, conduct.results_have_causes),
        (hold_after_a_restart_with_no_new_input, conduct.fallbacks_hold_the_exchange),
        (start_on_another_exchange, conduct.first_fallbacks_are_the_plan),
        (invent_a_version, stores.payloads_are_on_a_majority),
        (serve_before_the_payloads_are_back, stores.payloads_come_before_answers),
        (follow_other_setpoints, stores.outputs_match_schedules),
        (shorten_a_timing, conduct.timings_match_history),
        (work_while_stopped, faults.stopped_areas_are_silent),
        (save_with_a_minority, faults.writes_need_a_majority),
    ],
)
def test_a_false_record_is_caught(record, falsify, check):
    falsify(record)
    assert list(check(replace(record)))


@pytest.mark.parametrize("periods", [0, 5])
def test_outputs_that_end_early_for_no_stated_cause_are_caught(record, tmp_path, periods):
    record.run = shutil.copytree(record.run, tmp_path / "run")
    path = record.run / "cluster/area-n003/outputs/schedule.json"
    output = json.loads(path.read_text())
    output |= {key: output[key][:periods] for key in ("setpoints", "outputs")}
    if periods:
        add_call(record, record.closing(5) + 1, op="event", event="weather", target="n003")
    else:
        output |= {"schedule_id": None, "cycle": 5}
    path.write_text(json.dumps(output))
    cause = "other setpoints" if periods else "on unchanged input"
    assert any(cause in finding for finding in stores.outputs_match_schedules(record))


NINE = "2027-06-01T09:00:00Z"
PLANS = f"the schedule for {NINE} failed, and the plans would break a limit"
NO_ROOM = "reported cycle=1 failed: no room for the stated forecast error"
REPLACED = f"the outputs for {NINE} are withdrawn: a limit. The safest outputs stand"
STOPPED = REPLACED.replace(". The", ", unless the stores hold what was recorded. The")


def unscheduled_faults(
    tmp_path, result, is_fallback=False, periods=1, mark="1", *, log="", settings="", changed=True
):
    folder, start = tmp_path / "outputs", NINE
    for path, text in {
        folder / "now.csv": f"time,id,p_mw,q_mvar,unscheduled\n{start},store,1,0,{mark}",
        folder / "devices.csv": f"time,id,p_mw,q_mvar\n{start},store,1,0",
        tmp_path / "input/kept/0_area.toml": settings,
        tmp_path / "log": log,
    }.items():
        path.parent.mkdir(exist_ok=True, parents=True)
        path.write_text(text)
    output = {"cycle": 1, "start": start, "schedule_id": None, "setpoints": []}
    output["outputs"] = [[[1, 0]]] * periods
    named = {"result": result, "version": None if is_fallback else 1}
    return list(stores.output_faults(folder, output, {}, named, changed))


@pytest.mark.parametrize(
    ("result", "log", "settings", "changed", "is_allowed"),
    [
        ("failed", PLANS, "", False, True),
        ("failed", PLANS.replace("09:00", "09:15"), "", False, False),
        ("failed", NO_ROOM, "forecast_error", False, True),
        ("failed", NO_ROOM, "", False, False),
        ("passed", REPLACED, "", True, True),
        ("passed", REPLACED, "", False, False),
        ("passed", STOPPED, "", False, True),
        ("unverifiable", STOPPED, "", True, False),
    ],
)
def test_a_logged_cause_excuses_only_the_outputs_that_it_fits(
    tmp_path, result, log, settings, changed, is_allowed
):
    found = unscheduled_faults(tmp_path, result, log=log, settings=settings, changed=changed)
    assert found == ([] if is_allowed else ["hold the exchange, but have outputs"])


@pytest.mark.parametrize(
    ("result", "is_fallback", "periods", "mark", "cause"),
    [
        ("failed", True, 1, "1", None),
        ("failed", True, 1, "0", "not marked"),
        ("failed", True, 2, "1", "but have outputs"),
        ("failed", False, 1, "1", "but have outputs"),
        ("passed", True, 1, "1", "but have outputs"),
        ("passed", False, 1, "1", "but have outputs"),
        ("unverifiable", True, 1, "1", "but have outputs"),
    ],
)
def test_outputs_with_no_schedule_need_their_cause_and_their_mark(
    tmp_path, result, is_fallback, periods, mark, cause
):
    found = unscheduled_faults(tmp_path, result, is_fallback, periods, mark)
    assert [cause in it for it in found] == [True] if cause else not found


def test_a_switch_that_is_saved_again_moves_no_section(tmp_path):
    fleet, run = build(tmp_path / "fleet", 4, 1, [], None).folder, tmp_path / "run"
    (fleet / "events.csv").write_text(
        "at_s,event,target,value\n0,switch,t0,n002\n0,gate,,ready\n0,wait,,results\n"
        "2,pause,n001,1\n2,switch,t0,n002\n2,gate,,\n2,wait,,results\n2,gate,,ready\n"
    )
    command = [FLEXGATE, "drill", fleet, "--out", run, "--replicas", "3", "--export"]
    subprocess.run(command, check=True)
    assert not list(conduct.fallbacks_hold_the_exchange(Record.read(fleet, run)))

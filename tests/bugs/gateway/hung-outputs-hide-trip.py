"""Only the share with the area's `outputs` hangs. A breaker then trips, and the gateway, which is healthy, must still tell the area.

With `--control` the share works. It needs the right to mount, and `fsfreeze`.
"""

import subprocess

from harness import CLEANUP, CONTROL, TOP, main, mounts, records, until
from harness.room import BREAKER, Gateway, Room


def check():
    room = Room()
    source = room.source()
    (share := TOP / "share").mkdir()
    mounts.Disk("share")
    config = TOP / "t/config.toml"
    config.write_text(f'outputs = "{share}"\n' + config.read_text())
    room.start("t")
    gateway = Gateway(room, "gateway", "t", "t", source, BREAKER)
    room.run_first_period(gateway)
    if not CONTROL:
        CLEANUP.callback(subprocess.run, ["fsfreeze", "--unfreeze", share])
        subprocess.run(["fsfreeze", "--freeze", share], check=True)
    room.wait_for_summaries()
    room.gate()  # Its outputs are the write that hangs.
    until(lambda: gateway.shown("mode") is None, 6)
    room.wait_for_summaries()
    before = room.view("t").status.last_version.number
    source.set(10, False)
    knows = until(lambda: room.switched("t") == {"bus:2-3": "0"}, 45)
    room.wait_for_summaries()
    is_stale = room.view("t").status.last_version.number == before
    cycle = room.gate()
    result = until(lambda: room.results("t").get(cycle), 20)
    setpoint = room.admin.setpoints("t", cycle)
    return bool(knows) and not is_stale, (
        f"the area has {room.switched('t')}; the summary from before the trip is current: {is_stale}, and scheduled:"
        f" {setpoint.basis.HasField('summary')}; result {result and records.Verdict.Name(result.verdict)}"
    )


main(check)

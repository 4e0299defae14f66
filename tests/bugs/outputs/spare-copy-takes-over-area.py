"""`flexgate areas` runs a spare copy of an area's folder, which then answers for the area on old files.

Step 6 of the changelog's upgrade says "Copy each area's folder". The operator makes `a001.old` beside `a001`.
Later every battery and charger goes out of service, and the service is restarted a few times.
In the control, the copy is kept outside the folder that `flexgate areas` runs.
"""

import subprocess
import time

from harness import (
    CLEANUP,
    CONTROL,
    FLEXGATE,
    TOP,
    Cluster,
    Stuck,
    main,
    records,
    rows_in,
    say,
    until,
)
from harness.formats import rows_if_any


def check():
    x = Cluster(areas=1, with_ties=False)
    x.feed()
    x.start(*x.schedulers)
    (TOP / "areas").mkdir()
    (TOP / "a001").rename(real := TOP / "areas/a001")
    (TOP / "a001").symlink_to(real)
    spare = (TOP if CONTROL else TOP / "areas") / "a001.old"

    def serve():
        service = subprocess.Popen(
            [FLEXGATE, "areas", TOP / "areas"], stderr=(TOP / "areas.log").open("a")
        )
        CLEANUP.callback(service.kill)
        return service

    def stop(service):
        service.terminate()
        service.wait()
        time.sleep(10)  # As a quick reboot takes.

    service = serve()
    x.wait_for_summaries()
    stop(service)
    subprocess.run(["cp", "-a", real, spare], check=True)
    out = [
        it["id"]
        for it in rows_in(x.held("a001", "devices.csv"))
        if it["kind"] in ("battery", "charger")
    ]
    x.deliver("a001", "outages.csv", "\n".join(["id", *out, ""]))
    for start in range(1, 7):
        before = x.view("a001").status.basis.summary.version
        service = serve()
        x.expect("a new summary", lambda: x.view("a001").status.basis.summary.version > before)
        time.sleep(2)
        if not until(lambda: not x.status("a001")["waiting"], 20):
            break
        say(f"start {start}: a001 itself is active")
        stop(service)
    else:
        return True, "the area's own folder was the active one after each of 6 starts"
    result = x.result("a001", x.gate())
    if not result:
        raise Stuck("no result")
    time.sleep(3)
    told = [it for it in rows_if_any(spare / "state/outputs/now.csv") if it["id"] in out]
    return False, (
        f"after start {start}, a001 says {x.status('a001')['waiting']!r} and has {len(x.now_rows('a001'))} rows of outputs. "
        f"The spare copy saved the summary that was scheduled, and reported {records.Verdict.Name(result.verification.verdict)} "
        f"by using {len(told)} stores that are out of service, for {sum(abs(float(it['p_mw'])) for it in told):.2f} MW. "
        f"Alarms: {list(x.view('a001').status.alarms.values())}"
    )


main(check)

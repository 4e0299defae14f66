"""An area's outages.csv is a symbolic link into a shared folder, which goes out of reach as an unmounted share does."""

from lib import *

A = "a001"


def check():
    c = Cluster(areas=2, with_ties=False)
    share = TOP / "share"
    share.mkdir()
    (share / "outages.csv").write_text("id\nbattery2\n")
    (TOP / A / "input/outages.csv").symlink_to(share / "outages.csv")
    c.go_live(["scheduler-1"])

    def told(cycle):
        report = c.result(A, cycle)
        if not report:
            raise Stuck("the area reported nothing")
        time.sleep(1.5)
        table = rows(TOP / A / "state/outputs/devices.csv")
        most = max((abs(float(row["p_mw"])) for row in table if row["id"] == "battery2"), default=0)
        return most, records.Verdict.Name(report.verification.verdict)

    if told(c.gate())[0] > 1e-6:
        raise Stuck("the outage was not in force to begin with")
    if not CONTROL:
        share.rename(TOP / "away")
    c.feed()
    time.sleep(2)
    until(lambda: c.has_summary(A), 10)
    mw, verdict = told(c.gate())
    return (
        mw <= 1e-6,
        f"battery2, which is out of service, is told up to {mw:.2f} MW; {verdict}; /health is {c.health(A)}",
    )


main(check)

"""The scheduler's input folder is out of reach over a gate, as when its share is unmounted or it is being replaced."""

from lib import *

S = "scheduler-1"


def check():
    c = Cluster(areas=2, with_ties=False)
    c.deliver(S, "outages.csv", "element,row,from,until\ngenerator,3,,\n")
    c.go_live([S])

    def made(cycle):
        if not c.outputs(S, cycle):
            raise Stuck("the scheduler wrote no outputs")
        table = rows(TOP / S / "outputs/generators.csv")
        return max((abs(float(row["p_mw"])) for row in table if row["generator"] == "3"), default=0)

    if made(c.gate()) > 1e-3:
        raise Stuck("the outage was not in force to begin with")
    folder, away = TOP / S / "input", TOP / S / "away"
    if not CONTROL:
        folder.rename(away)
        if "--empty" in sys.argv:  # What an unmounted share leaves.
            folder.mkdir()
    c.feed()
    c.wait_for_summaries()
    cycle = c.close()
    ended = until(lambda: c.ended(cycle), 15)
    if not ended or not ended.HasField("schedule"):
        return True, "no schedule was published without the inputs"
    mw = made(cycle)
    return (
        mw <= 1e-3,
        f"generator 3, which outages.csv has out, is scheduled for {mw:.2f} MW; /health says {c.health(S)}",
    )


main(check)

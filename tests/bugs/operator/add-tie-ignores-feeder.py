"""A tie is added with its two areas the wrong way round, and the command is then given correctly."""

from lib import CONTROL, Exchange, calls, main, records


def trial():
    x = Exchange(ties=False)
    first = ("a001", "a002") if CONTROL else ("a002", "a001")
    x.must("admin", "add-tie", "t001", "--feeder", first[0], "--neighbour", first[1], quiet=False)
    code, _ = x.run(
        "admin", "add-tie", "t001", "--feeder", "a001", "--neighbour", "a002", quiet=False
    )
    feeder = (
        x.admin.call("Watch", calls.WatchRequest(area="a001"), records.AreaView).ties["t001"].feeder
    )
    if code or feeder == "a001":
        return True, f"the command exited {code}, and the feeder is {feeder}"
    return (
        False,
        f"`add-tie t001 --feeder a001` exited 0, and the registry has {feeder} as the feeder",
    )


main(trial)

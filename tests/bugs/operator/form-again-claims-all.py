"""`admin form` is given a config file with one replica, and then again with all three."""

from lib import CONTROL, Exchange, iso, main, say, until


def trial():
    x = Exchange()
    x.stop_all()
    for n in (1, 2, 3):
        x.wipe(n)
    x.start("r1", "r2", "r3")
    start = ["--start", iso(x.first_start)]
    first = x.only(1, 2, 3) if CONTROL else x.only(1)
    x.run("admin", "form", *start, "--config", first, quiet=False)
    code, text = x.run("admin", "form", *start, quiet=False)
    if code:
        return True, "form says that the cluster is not the one in the config file"
    whole = until(
        lambda: len(x.ping(1).members) == 3 and all(x.ping(n).serving for n in (1, 2, 3)), 10
    )
    say(x.run("status")[1])
    if whole:
        return True, "three replicas serve"
    members = [it.id for it in x.ping(1).members]
    return False, f"form exited 0 with {text.split(';')[0]!r}, but the members are {members}"


main(trial)

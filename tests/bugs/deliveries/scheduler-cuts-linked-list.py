"""An upgrade must not silently cut a scheduler's input that is a symbolic link, which 0.5.0 followed.

`input/outages.csv` links to a list that people keep elsewhere. All is upgraded, and a line is then listed there.
The scheduler must take that in, or have an alarm. With `--control` it restarts on 0.5.0.
"""

from signal import SIGTERM

from harness import CONTROL, FLEXGATE, TOP, main, processes, until
from harness.last_release import last_release
from harness.two_lines import NO_OUTAGES, TwoLines


def write_list(text):
    (TOP / "draft").write_text(text)
    (TOP / "draft").rename(TOP / "outages.csv")


def check():
    processes.FLEXGATE = last_release("0.5")
    x, name = TwoLines(), "scheduler-1"
    write_list(NO_OUTAGES)
    (x.folder(name) / "input/outages.csv").symlink_to(TOP / "outages.csv")
    first = x.expect("the list", lambda: (it := x.inputs()).files.get("outages.csv") and it.version)

    x.stop_all(SIGTERM)
    if not CONTROL:
        processes.FLEXGATE = FLEXGATE
    x.start(*x.members, *x.schedulers)
    x.leader()
    case = x.folder(name) / "input/transmission.m"
    x.expect("its start", lambda: x.health(name)[0] == 200 and (CONTROL or not case.exists()))

    write_list(NO_OUTAGES + "branch,1,,\n")
    is_seen = until(lambda: x.inputs().version > first or "outages.csv" in x.health(name)[1], 30)
    return (
        bool(is_seen),
        f"the inputs went from version {first} to {x.inputs().version}, and /health is {x.health(name)}",
    )


main(check)

"""A battery in a tie's section is drained by one neighbour. The section then moves to the other."""

import shutil
import time

import lib

TIE = '[[ties]]\ntie = "k"\nbranch = 2\n'
NETWORK = lib.NETWORK.replace(
    "];\nmpc.gen", " 3 1 0 0 0 0 1 1 0 20 1 1.1 0.9;\n];\nmpc.gen"
).replace("-360 360; ];", "-360 360; 2 3 0.00001 0.00002 0 0 0 0 0 0 1 -360 360; ];")


def check(exchange):
    def prepare(x):
        x.deliver("network.m", NETWORK)
        x.apply_flags = ["--section", "k=0,0"]
        x._configure("area-u", "area:u", f'folder = "input"\nstate = "state"\n{TIE}', x.ports)
        folder = x.top / "area-u/input"
        shutil.copytree(x.input, folder)
        (folder / "area.toml").write_text(
            (x.input / "area.toml").read_text().replace('id = "t"', 'id = "u"')
        )
        x.load[0] = 3.3
        (folder / "profiles.csv").write_text(x.forecast_text())
        del x.load[0]
        (x.top / "scheduler/input/interfaces.csv").write_text("area,bus\nt,2\nu,2\n")
        x.flexgate("admin", "apply", folder, "--base", "1,0", "--out", "u.toml", *x.apply_flags)
        x.flexgate("admin", "enrol", "u.toml", "--operator", "op")
        x.after_enrolment = lambda: x.flexgate(
            "admin", "add-tie", "k", "--feeder", "u", "--neighbour", "t"
        )

    x = exchange([lib.battery("s", 2, 2, 0.45) | {"bus": 3}], area_config=TIE, prepare=prepare)

    def read():
        """Both neighbours get the same true reading."""
        x.read()
        for name in ("meter.csv", "charge.csv"):
            shutil.copy(x.input / name, x.top / "area-u/input/.draft")
            (x.top / "area-u/input/.draft").rename(x.top / "area-u/input" / name)

    read()
    x.start("area-u")
    view = lambda: x.admin.call("Watch", lib.calls.WatchRequest(area="u"), lib.records.AreaView)
    lib.expect("u's summary", lambda: view().status.basis.HasField("summary"))
    x.pass_gate(0)
    given = float(
        lib.expect("u's outputs", lambda: lib.rows(x.top / "area-u/state/outputs/now.csv"))[0][
            "p_mw"
        ]
    )
    x.go_to(0, 0)
    read()  # Readings come every quarter-hour.
    x.go_to(0, 9)
    x.energy["s"] -= given * 9 / 60
    x.deliver("ties.csv", f"time,tie,feeder\n{lib.iso(x.now())},k,t\n")
    lib.expect("the switch", lambda: x.view().ties["k"].feeder == "t")
    x.say(f"u had it give {given:.3f} MW, and t now feeds it")
    time.sleep(1)
    read() if lib.CONTROL else x.read_meter()
    x.load[1] = 3.2
    x.forecast()
    return lib.judge_charge(x, 1)


lib.main(check)

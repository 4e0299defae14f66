"""An area that stays well within its stated forecast error gets the missed-setpoint alarm.

A works draws 10 MW beside its own 9 MW turbine, on a connection of 2 MW. It states a load
error of 5%, which is 0.5 MW. Its load runs 3% over the forecast, so the meter is 0.3 MW over each setpoint.
With --control its enrolment has the default limits, and not those of its connection.
"""

from harness import CONTROL, main
from harness.books import Paid, show


def check():
    site = Paid()
    devices = site.held("area", "devices.csv").replace("load,1,", "load,10,")
    site.deliver("area", "devices.csv", devices + "turbine,2,chp,9,,,,,,factory,,9\n")
    site.deliver("area", "area.toml", site.settings_text.replace("load = 0", "load = 0.05"))
    limits = [] if CONTROL else ["--p-mw=-2,2", "--q-mvar=-2,2"]
    site.flexgate("admin", "apply", "area/input", "--base", "1,0", *limits, "--out", "new.toml")
    site.flexgate("admin", "enrol", "new.toml", "--operator", "op")
    site.wait_for_summary()
    mean = (1.301, 0.002)
    for period in range(5):
        site.read_charge()
        p_mw, q_mvar = site.asked(site.pass_gate(period))
        site.go_to(period)
        site.send_rows([(site.at(period), *mean)])
        mean = (p_mw + 0.3, q_mvar)
    show(site.statement())
    alarms = [it for it in site.findings() if "missed its setpoint" in it]
    return (
        not alarms,
        f"it was off by 0.3 MW, and states an error of 0.5 MW. Its alarms are {alarms}",
    )


main(check)

"""An area whose charger stays on its plan keeps its summary, and its charger needs no reading until a warning asks.

Its loads follow the voltage, and a charger is its only store. No fault is made, and the voltage stays at the middle of
the band. The control reads the charger before each gate.
"""

from harness import yard
from harness.formats import charge_text, iso, meter_text, rows_if_any
from harness.script import CONTROL, main, say

DEVICES = """id,bus,kind,p_mw,q_mvar,e_mwh,profile,const_z_p
factory,2,load,3,0,,factory,0.6
cars,2,charger,1,,1,half,
roof,2,solar,0.001,0.5,,sun,
"""


def check():
    now = lambda x: iso(round(x.now(), 3))
    yard.Site.read_meter = lambda x: x.deliver("area", "meter.csv", meter_text(now(x), 3.5, 0))
    yard.Site.read_charge = lambda x: (
        CONTROL and x.deliver("area", "charge.csv", charge_text(now(x), {"cars": 0}))
    )
    x = yard.site(
        [],
        toml=yard.settings(band=(0.98, 1.02)),
        lines=[(1, 2, 0.001, 0.002, 8)],
        prepare=lambda x: x.deliver("area", "devices.csv", DEVICES),
    )
    for period in range(7):
        x.read()
        x.expect("a summary or none", lambda: x.has_summary("t") or x.status("area")["uncertified"])
        x.wait_for_summary(must=False)
        status = x.status("area")
        cycle = x.gate(period)
        x.verdict(cycle)
        say(
            period,
            *(
                list(it.values())[2:]
                for it in rows_if_any(x.plant.outputs / "now.csv")
                if it["id"] == "cars"
            ),
        )
        if not x.on_summary(cycle) and status["uncertified"]:
            asked = status["warnings"].get("charge.csv")
            return (
                False,
                f"period {period} is on fallback: {status['uncertified']}. Asked for a reading: {asked}",
            )
        x.go_to(period, 5)
    return True, "it had a summary in all seven cycles"


main(check)

"""A column that a file in force has at the upgrade goes on passing, with an alarm, and no other does.

An area of 0.6.0 has a label that no later release knows in its devices, its outages and its readings.
With `--control` that label starts with `note_`.
"""

from harness import CONTROL, FLEXGATE, Stuck, main, say, until
from harness.formats import iso
from harness.last_release import last_release
from harness.one_area import Site
from harness.plant import battery

COLUMN = "note_vorgang" if CONTROL else "vorgang"


class Upgraded(Site):
    program = None

    def launch(self, who):
        super().launch(who, (self.program if who == "area" else FLEXGATE,))

    def send_all(self, revision, column):
        at = iso(round(self.now(), 3))
        files = {
            "devices": self.plant.devices_text(),
            "outages": "id\nfar\n",
            "meter": f"time,p_mw,q_mvar\n{at},1,0\n",
            "charge": f"time,id,mwh\n{at},near,3\n",
        }
        codes = {}
        for name, text in files.items():
            head, *rows = text.splitlines()
            text = "\n".join([f"{head},{column}", *(f"{it},A{revision}" for it in rows), ""])
            codes[name], said = self.put("area", f"{name}@{revision}.csv", text, 20)
            say(name, revision, codes[name], said)
        return set(codes.values())


def check():
    Upgraded.program = last_release("0.6")
    x = Upgraded([battery("near", 1.2, 4, 3), battery("far", 1.2, 4, 3)])
    if x.send_all(500, COLUMN) != {200}:
        raise Stuck("0.6.0 refused a file")
    x.stop("area")
    x.program = FLEXGATE
    x.start("area")
    x.expect("its API", lambda: x.put("area", "switching@1.csv", "branch,closed\n", 20)[0] == 200)
    same = x.send_all(501, COLUMN)
    alarm = lambda: x.status("area")["refused"].get("misread", "")
    named = until(lambda: all(it in alarm() for it in ("outages", "meter", "charge")), 5)
    has_summary = until(lambda: x.has_summary("t"), 20)
    other = x.send_all(502, "anlage")
    line = f"the same column got {same}, and another {other}; the alarm is {alarm()!r}"
    return bool(has_summary) and (same, other) == ({200}, {422}) and bool(named) != CONTROL, line


main(check)

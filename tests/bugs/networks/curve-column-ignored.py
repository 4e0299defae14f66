"""I17, B4: a column of `devices.csv` that looks misspelt is refused.

The file has the manual's eleven columns, and one more with a plant's Q(U) curve. Its heading is the manual's own term,
or has the units after it. In the control it is `q_of_u`. The outputs are replayed by pandapower, with the plant on its curve.
"""

import time

import numpy as np
import pandapower as pp
from harness import CONTROL, Stuck, main, say
from harness.live_area import LiveArea, follow

HEADINGS = ["q_of_u"] if CONTROL else ["Q(U)", "q_of_u (pu:Mvar)", "q_of_u_pu", "q_u"]
VOLTAGES, MVAR = [1.0, 1.03], [0, -2]


def devices(heading):
    header = "id,bus,kind,p_mw,q_mvar,s_mva,e_mwh,soc,efficiency,profile,limit_profile"
    return f"{header},{heading}\npv,1,solar,5,,,,,,,,1.0:0 1.03:-2\nfarm,2,wind,0.5,2,,,,,,,\n"


def loading(net, p_mw):
    q = 0
    for _ in range(25):
        solved = follow(net, 1, (p_mw, q))
        q += 0.4 * (np.interp(solved.res_bus.vm_pu[1], VOLTAGES, MVAR) - q)
    return solved.res_line.loading_percent[0]


def check():
    net = pp.create_empty_network()
    pp.create_buses(net, 3, 20, min_vm_pu=0.94, max_vm_pu=1.06)
    pp.create_ext_grid(net, 0)
    pp.create_line_from_parameters(net, 0, 1, 8, 0.5, 0.1, 0, 0.1)
    pp.create_line_from_parameters(net, 0, 2, 1, 0.5, 0.1, 0, 0.1)
    area, wrong = LiveArea(net, devices("Q_of_U")), []
    for heading in HEADINGS:
        answer = area.send_file("devices.csv", devices(heading))
        if answer[0] == 422 and not CONTROL:
            continue
        if answer[0] != 200:
            raise Stuck(f"the file got {answer}")
        time.sleep(2)
        p_mw = area.orders()["pv"][0]
        line = f"{heading!r}: the plant is told {p_mw:.2f} MW, and its cable carries {loading(net, p_mw):.0f}%"
        say(line, area.status("area")["warnings"])
        if loading(net, p_mw) > 100.1:
            wrong.append(line)
    return not wrong, "; ".join(wrong) or "each heading was refused, or its curve was kept"


main(check)

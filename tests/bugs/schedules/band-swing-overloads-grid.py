"""A line that keeps room for an area's misses must keep its rating wherever the area's busbar is in its band.

The area has a town, a battery, and a solar park on the usual Q(U) curve, at night. There is no forecast error.
Its tap changer rests at the top of the band. In the control it rests at the middle.
"""

from harness.band_room import loading
from harness.script import CONTROL, main

DEVICES = """id,bus,kind,p_mw,q_mvar,s_mva,e_mwh,soc,efficiency,profile,q_of_u
town,2,load,2,0.5,,,,,factory,
park,2,solar,10,,10.6,,,,sun,1.03:0 1.07:-3.3
store,2,battery,2,2,2.1,8,0.5,0.95,,
"""


def drawn(voltage):
    return complex(2, 0.5 + 3.3 * min(max((voltage - 1.03) / 0.04, 0), 1))


main(lambda: loading(DEVICES, drawn, (1.03, 1.05), 0.05, "10 6", at_top=not CONTROL))

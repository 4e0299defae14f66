"""Appeals have a budget: about 2.4 CPU s for one period, and 30 for a whole day.

Twelve buses have plants with Q(U) and P(U). One bus's lower limit is just under what the stated errors may take it to.
With `--control` that limit is 0.97 pu.
"""

import resource

from harness import CONTROL, TOP, main
from harness import stored_day as stored
from harness.summaries import run

NETWORK = """function mpc = t
mpc.version = '2';
mpc.baseMVA = 1;
mpc.bus = [
1 3 0 0 0 0 1 1 0 20 1 1.15 0.85;
2 1 0 0 0 0 1 1 0 20 1 1.15 0.85;
3 1 0 0 0 0 1 1 0 20 1 1.15 0.85;
4 1 0 0 0 0 1 1 0 20 1 1.15 0.85;
5 1 0 0 0 0 1 1 0 20 1 1.15 LOW;
6 1 0 0 0 0 1 1 0 20 1 1.15 0.85;
7 1 0 0 0 0 1 1 0 20 1 1.15 0.85;
8 1 0 0 0 0 1 1 0 20 1 1.15 0.85;
9 1 0 0 0 0 1 1 0 20 1 1.15 0.85;
10 1 0 0 0 0 1 1 0 20 1 1.15 0.85;
11 1 0 0 0 0 1 1 0 20 1 1.15 0.85;
12 1 0 0 0 0 1 1 0 20 1 1.15 0.85;
];
mpc.gen = [1 0 0 Inf -Inf 1 1 1 Inf -Inf;];
mpc.branch = [
1 2 0.005999 0.004595 0 0 0 0 0 0 1 -360 360;
2 3 0.003622 0.000961 0 0 0 0 0 0 1 -360 360;
1 4 0.002674 0.000548 0 0 0 0 0 0 1 -360 360;
4 5 0.0053 0.003969 0 0 0 0 0 0 1 -360 360;
4 6 0.004251 0.001324 0 0 0 0 0 0 1 -360 360;
6 7 0.004575 0.006093 0 0 0 0 0 0 1 -360 360;
5 8 0.0036 0.003977 0 0 0 0 0 0 1 -360 360;
6 9 0.002403 0.00456 0 0 0 0 0 0 1 -360 360;
8 10 0.003521 0.004146 0 0 0 0 0 0 1 -360 360;
10 11 0.002748 0.002183 0 0 0 0 0 0 1 -360 360;
9 12 0.003877 0.004622 0 0 0 0 0 0 1 -360 360;
];
"""
DEVICES = """id,bus,kind,p_mw,q_mvar,e_mwh,soc,const_z_p,const_z_q,const_i_p,const_i_q,q_of_u,p_of_u
l1,2,load,-0.374569,0.055186,,,0.28,0.28,0,0,,
l2,3,load,-0.001525,0,,,0,0,0,0,1.00962:0 1.05596:0.000671,
l3,4,load,-0.181752,0,,,0,0,0,0,1.0189:0 1.0742:0.079971,
l4,5,load,-0.202854,0,,,0,0,0,0,,1.00426:-0.202854 1.08128:0
l5,6,load,0.065543,0.052933,,,0,0,0,0,,
l6,7,load,-0.355211,0,,,0,0,0,0,0.992006:0 1.04266:0.156293,
l7,8,load,-0.020752,-0.017584,,,0,0,0.14,0.14,,
l8,9,load,-0.384818,-0.108331,,,1,1,0,0,,
l9,10,load,0.507255,0.1126,,,0,0,0.95,0.95,,
l10,11,load,0.118263,-0.005946,,,0,0,0,0,,
l11,12,load,0.457185,0.040117,,,0.43,0.43,0,0,,
b0,10,battery,0.015197,0.009565,50,0.5,,,,,,
b1,1,battery,1,1,50,0.5,,,,,,
"""


def check():
    network = NETWORK.replace("LOW", "0.97" if CONTROL else "0.984842")
    area = stored.area("area", DEVICES, "forecast_error = { load = 0.2, solar = 0 }\n", network)
    code, said = run("summarize", area, "--out", TOP / "out", "--periods", 1, "--threads", 1)
    took = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
    return took < 10, f"one period took {took:.1f} CPU s, and exits {code}: {said}"


main(check)

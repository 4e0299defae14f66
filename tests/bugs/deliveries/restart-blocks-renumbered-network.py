"""To renumber by `PUT`, send the list with the new bus numbers first, and the network at once after it.

The area is restarted between the two. With `--control` it isn't.
"""

from signal import SIGTERM

from harness import CONTROL, Stuck, main, until
from harness.one_area import Site
from harness.plant import battery

NETWORK = """function mpc = t
mpc.version = '2';
mpc.baseMVA = 1;
mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; {0} 1 0 0 0 0 1 1 0 20 1 1.1 0.9; {1} 1 0 0 0 0 1 1 0 20 1 1.1 0.9];
mpc.gen = [1 0 0 999 -999 1 1 1 999 -999];
mpc.branch = [1 {0} 0.001 0.002 0 2 0 0 0 0 1 -360 360; 1 {1} 0.0002 0.0003 0 5 0 0 0 0 1 -360 360];
mpc.bus_name = {{'Grid'; 'Works'; 'Depot'}};
"""


def check():
    prepare = lambda it: it.deliver("area", "network.m", NETWORK.format(2, 3))
    x = Site([battery("x", 1.5, 4, 3)], {0: 2.5}, prepare=prepare)
    devices = x.plant.devices_text().replace("factory,2,", "factory,3,").replace("x,2,", "x,3,")
    if (answer := x.put("area", "devices@1.csv", devices, 20))[0] != 200:
        raise Stuck(f"devices@1.csv got {answer}")
    if not CONTROL:
        x.stop("area", how=SIGTERM)
        x.start("area")
    send = lambda: (
        (it := x.put("area", "network@1.m", NETWORK.format(3, 2), 20))[0] in (200, 422) and it
    )
    answer = x.expect("an answer", send)
    x.read()
    until(lambda: x.has_summary("t"), 10)
    verdict = x.verdict(x.gate(0))
    x.go_to(0, 1)
    return answer[0] == 200, (
        f"the network got {answer}; the result is {verdict}, with the line at {x.loading():.0%}, and /health {x.health('area')[0]}"
    )


main(check)

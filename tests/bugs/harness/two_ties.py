"""The area of `one_area` with the ties `t1` and `t2`, whose sections the neighbour `n` feeds at first."""

from .hand import enrol
from .one_area import Site
from .plant import battery

# The sections' branches are so short that the plant may count their loads at bus 2.
NETWORK = """function mpc = t
mpc.version = '2';
mpc.baseMVA = 1;
mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; 2 1 0 0 0 0 1 1 0 20 1 1.1 0.9; 3 1 {t1} 0 0 0 1 1 0 20 1 1.1 0.9; 4 1 {t2} 0 0 0 1 1 0 20 1 1.1 0.9];
mpc.gen = [1 0 0 999 -999 1 1 1 999 -999];
mpc.branch = [1 2 0.001 0.002 0 2 0 0 0 0 1 -360 360; 2 3 0.0001 0.0002 0 2 0 0 0 0 0 -360 360; 2 4 0.0001 0.0002 0 2 0 0 0 0 0 -360 360];
"""


class TwoTies(Site):
    def __init__(self, section_mw, load=None, prepare=None):
        def lay_out(x):
            x.deliver("area", "network.m", NETWORK.format(**section_mw))
            x.deliver("scheduler", "interfaces.csv", "area,bus\nt,2\nn,2\n")
            if prepare:
                prepare(x)

        self.section_mw = section_mw
        ties = 'ties = [{ tie = "t1", branch = 2 }, { tie = "t2", branch = 3 }]'
        super().__init__([battery("x", 1.5, 4, 3)], load, area_config=ties, prepare=lay_out)

    def flexgate(self, *words, **options):
        sections = [f"--section={tie}={mw},0" for tie, mw in self.section_mw.items()]
        done = super().flexgate(*words, *sections * ("apply" in words), **options)
        if "enrol" in words:
            enrol(self, "n", sum(self.section_mw.values()), 0, most=20)
            for tie in self.section_mw:
                self.flexgate("admin", "add-tie", tie, "--feeder", "n", "--neighbour", "t")
        return done

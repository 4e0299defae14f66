"""Small MATPOWER cases."""

# An area: a line of 2 MVA to one bus.
ONE_LINE = """function mpc = t
mpc.version = '2';
mpc.baseMVA = 1;
mpc.bus = [
 1 3 0 0 0 0 1 1 0 20 1 1.1 0.9;
 2 1 0 0 0 0 1 1 0 20 1 1.1 0.9;
];
mpc.gen = [ 1 0 0 999 -999 1 1 1 999 -999; ];
mpc.branch = [ 1 2 0.001 0.002 0 2 0 0 0 0 1 -360 360; ];
"""
# An area: a feeder of 8 MVA to one small load.
FEEDER = """function mpc = feeder
mpc.version = '2';
mpc.baseMVA = 10;
mpc.bus = [
  1 3 0    0     0 0 1 1 0 20 1 1.1 0.9;
  2 1 0.02 0.005 0 0 1 1 0 20 1 1.1 0.9;
];
mpc.gen = [1 0 0 50 -50 1.02 10 1 50 -50];
mpc.branch = [1 2 0.02 0.015 0.001 8 0 0 0 0 1 -360 360];
"""

# Transmission grids.
TWO_BUSES = """function mpc = transmission
mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [
 1 3 0 0 0 0 1 1 0 110 1 1.06 0.95;
 2 1 5 1 0 0 1 1 0 110 1 1.06 0.95;
];
mpc.gen = [ 1 0 0 100 -100 1.02 100 1 200 -100; ];
mpc.branch = [ 1 2 0.005 0.02 0 100 0 0 0 0 1 -360 360; ];
mpc.gencost = [ 2 0 0 3 0.01 40 0; ];
"""
THREE_BUSES = """function mpc = transmission
mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 220 1 1.06 0.94; 2 1 20 5 0 0 1 1 0 220 1 1.06 0.94; 3 1 20 5 0 0 1 1 0 220 1 1.06 0.94];
mpc.gen = [1 0 0 900 -900 1 100 1 3000 -500];
mpc.branch = [1 2 0.0005 0.005 0 0 0 0 0 0 1 -360 360; 2 3 0.0005 0.005 0 0 0 0 0 0 1 -360 360];
mpc.gencost = [2 0 0 3 0.01 80 0];
"""
FOUR_BUSES = """function mpc = grid
mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [
  1 3   0  0 0 0 1 1 0 220 1 1.06 0.94;
  2 2  40 12 0 0 1 1 0 220 1 1.06 0.94;
  3 1 130 40 0 0 1 1 0 220 1 1.06 0.94;
  4 1  90 25 0 0 1 1 0 220 1 1.06 0.94;
];
mpc.gen = [
  1 100 0 150 -150 1.02 100 1 320 0;
  2 100 0 120 -120 1.02 100 1 250 0;
];
mpc.branch = [
  1 2 0.010 0.08 0.05 250 0 0 0 0 1 -360 360;
  1 3 0.015 0.12 0.06 250 0 0 0 0 1 -360 360;
  2 4 0.012 0.09 0.05 250 0 0 0 0 1 -360 360;
  3 4 0.010 0.07 0.04 250 0 0 0 0 1 -360 360;
];
mpc.gencost = [
  2 0 0 3 0.01 18 0;
  2 0 0 3 0.02 42 0;
];
"""
LOADED_PAIR = """function mpc = grid
mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 110 1 1.06 0.95; 2 1 100 10 0 0 1 1 0 110 1 1.06 0.95];
mpc.gen = [1 0 0 300 -300 1.02 100 1 400 -100];
mpc.branch = [1 2 0.005 0.02 0 300 0 0 0 0 1 -360 360];
mpc.gencost = [2 0 0 3 0.01 40 0];
"""

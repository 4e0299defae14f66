function mpc = network
% The first release passed over the second generator, the first one's limits, and the last table.
mpc.version = '2';
mpc.baseMVA = 10;
mpc.bus = [
  1 3 0 0 0 0 1 1 0 20 1 1.1 0.9;
  2 1 1.5 0.5 0 0 1 1 0 20 1 1.1 0.9;
];
mpc.gen = [
  1 0 0 9 -9 1.03 10 1 9 0;
  1 0.4 0 0 0 1.03 10 1 0.4 0;
];
mpc.branch = [1 2 0.02 0.03 0 8 0 0 0 0 1 -360 360];
mpc.branch_currents = [4];

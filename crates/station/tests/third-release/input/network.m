function mpc = t
mpc.version = '2';
mpc.baseMVA = 1;
mpc.bus = [
 1 3 0 0 0 0 1 1 0 20 1 1.1 0.9;
 2 1 0 0 0 0 1 1 0 20 1 1.1 0.9;
];
mpc.gen = [ 1 0 0 999 -999 1 1 1 999 -999; ];
mpc.branch = [ 1 2 0.001 0.002 0 2 0 0 0 0 1 -360 360; ];

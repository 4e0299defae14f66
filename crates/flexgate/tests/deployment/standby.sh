# The trial's first area moves to two machines, as standby.md says.
stop ../a001/pid
stop ../a001/feed-pid
mkdir -p "$TOP"/machine-{6,7}/a001/input
for n in 6 7; do cp -a "$TOP"/a001/{config.toml,keys,meter.csv,charge.csv} "$TOP/machine-$n/a001"; done
cp -a "$TOP"/a001/{input,state,archive} "$TOP/machine-6/a001"

here='s|/var/lib/flexgate/areas|.|'
start_machine() { # NUMBER OTHER-NUMBER
  cd "$TOP/machine-$1"
  follow standby "Setting it up" "1!d; $here; s/b.example:7480/127.0.0.1:740$2 --listen 127.0.0.1:740$1/" 2>> "$TOP/a001/log" &
}
start_machine 6 7
start_machine 7 6
await compgen -G "$TOP/machine-7/a001/input/kept/*devices.csv"
await shows '1 with a standby'

for n in 6 7; do
  cd "$TOP/machine-$n/a001"
  feed
done
until proof=$(ls "$TOP/machine-7/a001/archive" | grep -m 1 'proof$'); do sleep 0.2; done

# The first machine dies, and comes back on an empty disk.
kill -KILL "$(< "$TOP/machine-6/pid")"
await test -e "$TOP/machine-7/a001/state/outputs/incarnation"
rm -r "$TOP"/machine-6/a001/{state,archive}
start_machine 6 7
await test -e "a001/archive/$proof"
flexgate reprove "a001/archive/$proof"

cd "$TOP/machine-7"
follow standby "Maintenance" "$here"

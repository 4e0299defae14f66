# Every procedure of operations.md, on the running trial.
follow operations "Orders" '/ hold /!d'
next_schedule; next_schedule
follow operations "Orders" '/ release /!d'

rotate() { follow operations "Rotating a certificate" "s/registry-2/$1/; s/replica:2/$2/"; }
rotate a001 area:a001
rotate registry-2 replica:2
rotate scheduler-1 scheduler:scheduler-1
next_schedule

for n in {1..5}; do
  stop ../registry-$n/pid
  start_replica $n
  caught_up $n
done

stop ../registry-5/pid
follow operations "Replacing a replica" '/add-replica/d'
follow deployment "The registry" 's/in 1 2 3 4 5/in 6/; /id = 5/s/5/6/g; /admin form/d'
follow operations "Replacing a replica" '/add-replica/!d'
sed -i "s/:${PORTS}5/:${PORTS}6/" flexgate.toml
next_schedule

next_schedule
ID=$(schedule)
next_schedule; next_schedule
follow operations "Auditing a schedule"
cd ../a001
CYCLE=$(flexgate audit "$ID" --config config.toml | awk 'NR == 1 { print $2 + 0 }')
follow operations "What the registry can't check"
cd ../northmark

follow operations "Backing up"
for process in ../*/*pid; do stop "$process"; done
for n in 1 2 3 4 6; do
  follow operations "Restoring" "s/registry-1/registry-$n/g"
  start_replica $n
done
for n in 1 2 3 4 6; do caught_up $n; done

# The same paths as a trial, with a gate every 2 s, and two operators that share a tie.
flexgate generate --areas 2 --buses 40 --cycles 200 --out own
follow deployment "The authority"
follow deployment "The registry" 's/admin form/& --start 2027-06-01T08:00:00Z/'

as_operator() { # NUMBER HEADING [EDIT]
  cd "$TOP/a00$1"
  follow connecting "$2" "s/a001/a00$1/g; s/op01/op0$1/; ${3-}"
}

# Stands in for the control system of the area in this folder.
feed() {
  while sleep 0.2; do
    now=$(flexgate status --config config.toml 2>> log | awk 'NR == 1 && $1 == "Cycle" { print $5 }' | tr -d ,)
    [ -n "$now" ] && [ "$now" != "${sent-}" ] || continue
    follow connecting "Deliver readings" '/^now=/d'
    sent=$now
  done &
  echo $! > feed-pid
}

for n in 1 2; do
  mkdir "$TOP/a00$n"
  cp -r "$TOP/own/areas/a00$n" "$TOP/a00$n/input"
  sed -i "s/^operator = .*/operator = 'op0$n'/" "$TOP/a00$n/input/area.toml"
  as_operator $n "Apply" 's/admin apply/& --section t001=0.1,0/'
  as_operator $n "Northmark enrols you"
done
cd "$TOP/northmark"
follow connecting "Ties"
for n in 1 2; do
  branch=$(grep "^t001,a00$n," "$TOP/own/ties.csv" | cut -d, -f3)
  as_operator $n "Start" "s/^now=.*/now=2027-06-01T08:00:00Z/; /^archive/a ties = [{ tie = 't001', branch = $branch }]"
  feed
done

cd "$TOP/northmark"
follow deployment "The schedulers" 's/^\[clock]/&\ncycle_s = 2\nmax_fallback_mw = 0\nmax_delay_s = 60/'
next_schedule
status

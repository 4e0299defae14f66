# Both paths, word for word and by the real clock.
follow deployment "Your files"
follow deployment "The authority"
follow deployment "The registry"
follow deployment "The schedulers"
follow deployment "Check it"

follow connecting "Your files"
follow connecting "Apply"
follow connecting "Northmark enrols you"
follow connecting "Start"
follow connecting "Deliver readings"
await shows "1 full"
follow connecting "The first schedule"
await grep -qs Z, state/outputs/now.csv
await grep -q passed state/status.json
status

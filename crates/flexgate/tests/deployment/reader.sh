# What a reader of the manual does besides typing its commands: waiting, and starting and stopping.
# DOCS is the manual's folder, and PORTS takes the place of the 740 in its port numbers.
TOP=$PWD

# Runs the commands under a heading, after any edits by sed.
follow() { # PAGE HEADING [EDIT]
  local commands
  commands=$(awk -v heading="$2" '
    /^ *```/ { is_code = $1 == "```sh"; next }
    !is_code && sub(/^#+ /, "") { is_wanted = $0 == heading }
    is_code && is_wanted' "$DOCS/$1.md" | sed -e "${3-}" -e "s/127.0.0.1:740/127.0.0.1:$PORTS/g")
  eval "${commands:?$1.md has no such commands under $2}"
}

# A process that is started in the background leaves its ID beside its config.
flexgate() {
  case $1 in
    area | registry | scheduler) echo $BASHPID > "$(dirname "$3")/pid" && exec flexgate "$@" ;;
    areas) echo $BASHPID > pid && exec flexgate "$@" ;;
    *) command flexgate "$@" ;;
  esac
}

start_replica() { # NUMBER
  flexgate registry --config "$TOP/registry-$1/config.toml" 2>> "$TOP/registry-$1/log" &
}

stop() { # FILE-WITH-ITS-ID
  local pid
  pid=$(< "$1")
  kill "$pid"
  wait "$pid" || true
  rm "$1"
}

await() { until "$@"; do sleep 0.2; done; }
status() { flexgate status --config "$TOP/northmark/flexgate.toml"; }
shows() { status | grep -Eq "$1"; }
caught_up() { await shows "replica $1 (leads|follows), at entry [0-9]+$"; }
schedule() { status | awk '$1 == "schedule" { print $2 }'; }

next_schedule() {
  was=$(schedule)
  while [ "$(schedule)" = "$was" ]; do sleep 0.2; done
}

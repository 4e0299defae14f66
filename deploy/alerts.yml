# Prometheus alert rules for an operator's pool, whose machines are scraped as the job `flexgate-pool`.
groups:
  - name: flexgate-pool
    rules:
      # A machine that hears only itself is the one that is lost, unless no two hear each other.
      - record: machine:flexgate_pool_machine_lost
        expr: |
          min by (machine) (
            flexgate_pool_machine_up and on (instance) sum by (instance) (flexgate_pool_machine_up) > 1
          ) == 0
          or (
            min by (machine) (flexgate_pool_machine_up) == 0
            unless on () sum by (instance) (flexgate_pool_machine_up) > 1
          )

      - alert: FlexgateMachineLost
        expr: |
          machine:flexgate_pool_machine_lost
          unless on (machine) max by (machine) (flexgate_pool_machine_drained) == 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.machine }} is down or cut off. Its areas' standbys take over."

      - alert: FlexgatePoolUnwatched
        expr: absent(up{job="flexgate-pool"} == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No machine of the pool can be scraped.

      - alert: FlexgateMachineLeftDrained
        expr: max by (machine) (flexgate_pool_machine_drained) == 1
        for: 6h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.machine }} is still drained. Resume it, or take it out of pool.toml."

      - alert: FlexgateMachineNeedsHelp
        expr: flexgate_pool_trouble == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.machine }} has invalid settings or can't write. See `flexgate pool status`."

      # An area whose two machines are both lost has no series left, so its earlier ones count.
      - alert: FlexgateAreaDown
        expr: |
          max by (area) (flexgate_pool_area_runs) == 0
          or (
            (
              max by (area) (max_over_time(flexgate_pool_area_runs[1h])) * 0
              unless on (area) flexgate_pool_area_runs
            )
            and on () count(machine:flexgate_pool_machine_lost) > 1
          )
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No machine runs {{ $labels.area }}."

      - alert: FlexgateAreaNeedsHelp
        expr: min by (area) (flexgate_pool_area_healthy) == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.area }} has an alarm, or can't certify or write. See `flexgate pool status`."

      - alert: FlexgateAreaFallsShort
        expr: max by (area) (flexgate_area_shortfall_mw) > 0
        labels: { severity: critical }
        annotations:
          summary: "The outputs of {{ $labels.area }} are withdrawn, {{ $value }} MW short."

      # A standby that has gone with its machine is that machine's alert.
      - alert: FlexgateAreaWithoutStandby
        expr: |
          max by (area, machine) (flexgate_pool_area_has_standby) == 0
          unless on (machine) machine:flexgate_pool_machine_lost
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.area }} has no standby that is up to date."

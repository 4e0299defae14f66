# Run with `promtool test rules deploy/alerts.test.yml`.
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: a lost machine is one alert
    interval: 1m
    input_series:
      - { series: 'up{job="flexgate-pool",instance="m1"}', values: 1x30 }
      - { series: 'up{job="flexgate-pool",instance="m2"}', values: 1 1 0x28 }
      - { series: 'flexgate_pool_machine_up{instance="m1",machine="m2"}', values: 1 1 0x28 }
      - { series: 'flexgate_pool_machine_up{instance="m3",machine="m2"}', values: 1 1 0x28 }
      - { series: 'flexgate_pool_machine_drained{instance="m1",machine="m2"}', values: 0x30 }
      - { series: 'flexgate_pool_area_runs{instance="m1",area="a"}', values: 1 1 0 1x27 }
      - { series: 'flexgate_pool_area_runs{instance="m2",area="a"}', values: 1 1 stale }
      - { series: 'flexgate_pool_area_has_standby{instance="m1",area="a",machine="m2"}', values: 1 1 0x28 }
      - { series: 'flexgate_pool_area_has_standby{instance="m3",area="b",machine="m2"}', values: 1 1 0x28 }
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 20m
        exp_samples:
          - labels: ALERTS{alertname="FlexgateMachineLost",alertstate="firing",machine="m2",severity="warning"}
            value: 1

  - name: a machine that is cut off is one alert too
    interval: 1m
    input_series:
      - { series: 'up{job="flexgate-pool",instance="m1"}', values: 1x30 }
      - { series: 'flexgate_pool_machine_up{instance="m1",machine="m1"}', values: 1x30 }
      - { series: 'flexgate_pool_machine_up{instance="m1",machine="m2"}', values: 1x30 }
      - { series: 'flexgate_pool_machine_up{instance="m1",machine="m3"}', values: 0x30 }
      - { series: 'flexgate_pool_machine_up{instance="m2",machine="m1"}', values: 1x30 }
      - { series: 'flexgate_pool_machine_up{instance="m2",machine="m2"}', values: 1x30 }
      - { series: 'flexgate_pool_machine_up{instance="m2",machine="m3"}', values: 0x30 }
      - { series: 'flexgate_pool_machine_up{instance="m3",machine="m1"}', values: 0x30 }
      - { series: 'flexgate_pool_machine_up{instance="m3",machine="m2"}', values: 0x30 }
      - { series: 'flexgate_pool_machine_up{instance="m3",machine="m3"}', values: 1x30 }
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 20m
        exp_samples:
          - labels: ALERTS{alertname="FlexgateMachineLost",alertstate="firing",machine="m3",severity="warning"}
            value: 1

  - name: a drained machine may be stopped
    interval: 1m
    input_series:
      - { series: 'up{job="flexgate-pool",instance="m1"}', values: 1x30 }
      - { series: 'flexgate_pool_machine_up{instance="m1",machine="m2"}', values: 1 1 0x28 }
      - { series: 'flexgate_pool_machine_drained{instance="m1",machine="m2"}', values: 1x30 }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 20m, exp_samples: [] }

  - name: an area is down with both of its machines, and a standby may fail by itself
    interval: 1m
    input_series:
      - { series: 'up{job="flexgate-pool",instance="m1"}', values: 1x30 }
      - { series: 'flexgate_pool_machine_up{instance="m1",machine="m2"}', values: 1 1 0x28 }
      - { series: 'flexgate_pool_machine_up{instance="m1",machine="m3"}', values: 1 1 0x28 }
      - { series: 'flexgate_pool_machine_up{instance="m1",machine="m4"}', values: 1x30 }
      - { series: 'flexgate_pool_area_runs{instance="m2",area="a"}', values: 1 1 stale }
      - { series: 'flexgate_pool_area_runs{instance="m1",area="b"}', values: 1x30 }
      - { series: 'flexgate_pool_area_has_standby{instance="m1",area="b",machine="m4"}', values: 1 1 0x28 }
    promql_expr_test:
      - expr: ALERTS{alertname=~"FlexgateArea.*"}
        eval_time: 20m
        exp_samples:
          - labels: ALERTS{alertname="FlexgateAreaDown",alertstate="firing",area="a",severity="critical"}
            value: 1
          - labels: ALERTS{alertname="FlexgateAreaWithoutStandby",alertstate="firing",area="b",machine="m4",severity="warning"}
            value: 1

# The known bugs

Each file says who found a bug, how it showed, its cause, the fix, its cost and its test. Testers and developers were all models.
The open ones come first, and [the known issues](../../docs/known-issues.md) say what users can do about them.

| rank | means |
| --- | --- |
| 1 | Lost data, an unsafe set or output, a false or wrong result, the whole exchange stopped, or a security hole |
| 2 | Other wrong answers, crashes and hangs |
| 3 | Other broken promises, whose outcome is safe |

| bug | rank | state |
| --- | --- | --- |
| [handover-revives-withdrawn-rows](handover-revives-withdrawn-rows.md) | 1 | open |
| [tripped-plant-comes-off-reading](tripped-plant-comes-off-reading.md) | 1 | open |
| [curves-alone-refuse-area](curves-alone-refuse-area.md) | 2 | open |
| [dense-lattice-too-slow](dense-lattice-too-slow.md) | 2 | open |
| [generous-ring-refused](generous-ring-refused.md) | 2 | open |
| [late-takeover-brings-edited-schedule](late-takeover-brings-edited-schedule.md) | 2 | open |
| [later-surplus-unsecures-first-period](later-surplus-unsecures-first-period.md) | 2 | open |
| [narrow-room-refused](narrow-room-refused.md) | 2 | open |
| [narrow-supplies-slow-solve](narrow-supplies-slow-solve.md) | 2 | open |
| [new-area-holds-and-is-doubted](new-area-holds-and-is-doubted.md) | 2 | open |
| [outage-waits-for-withdrawn-case](outage-waits-for-withdrawn-case.md) | 2 | open |
| [override-misses-absent-copy](override-misses-absent-copy.md) | 2 | open |
| [q-of-u-knee-refuses-area](q-of-u-knee-refuses-area.md) | 2 | open |
| [restart-in-outage-loses-to-older-list](restart-in-outage-loses-to-older-list.md) | 2 | open |
| [rooftops-refuse-area](rooftops-refuse-area.md) | 2 | open |
| [second-late-switch-is-dropped](second-late-switch-is-dropped.md) | 2 | open |
| [set-clock-ages-fresh-input](set-clock-ages-fresh-input.md) | 2 | open |
| [starved-scheduler-skips-cycle](starved-scheduler-skips-cycle.md) | 2 | open |
| [ties-in-disorder-falsify-fallback](ties-in-disorder-falsify-fallback.md) | 2 | open |
| [wrong-reading-pays-held-energy-again](wrong-reading-pays-held-energy-again.md) | 2 | open |
| [zigzag-curve-refuses-area](zigzag-curve-refuses-area.md) | 2 | open |
| [backup-of-ca-locks-out](backup-of-ca-locks-out.md) | 3 | open |
| [check-takes-an-hour](check-takes-an-hour.md) | 3 | open |
| [confirmed-leap-keeps-early-periods](confirmed-leap-keeps-early-periods.md) | 3 | open |
| [congested-day-solved-five-times](congested-day-solved-five-times.md) | 3 | open |
| [console-words-mislead](console-words-mislead.md) | 3 | open |
| [curve-bend-halves-range](curve-bend-halves-range.md) | 3 | open |
| [curves-shrink-weak-sets](curves-shrink-weak-sets.md) | 3 | open |
| [cycle-misses-speed-targets](cycle-misses-speed-targets.md) | 3 | open |
| [feasible-plan-left-out](feasible-plan-left-out.md) | 3 | open |
| [fetched-inputs-lack-used-forecast](fetched-inputs-lack-used-forecast.md) | 3 | open |
| [half-cut-follower-holds-up-writes](half-cut-follower-holds-up-writes.md) | 3 | open |
| [hung-copy-gets-opposite-orders](hung-copy-gets-opposite-orders.md) | 3 | open |
| [hung-follower-delays-results](hung-follower-delays-results.md) | 3 | open |
| [idle-areas-stay-with-limping-replica](idle-areas-stay-with-limping-replica.md) | 3 | open |
| [large-fleet-stays-on-hung-replica](large-fleet-stays-on-hung-replica.md) | 3 | open |
| [large-put-keeps-memory](large-put-keeps-memory.md) | 3 | open |
| [last-tap-ends-set](last-tap-ends-set.md) | 3 | open |
| [live-sets-trail-last-release](live-sets-trail-last-release.md) | 3 | open |
| [memory-passes-bound-on-five-replicas](memory-passes-bound-on-five-replicas.md) | 3 | open |
| [miss-overstates-q](miss-overstates-q.md) | 3 | open |
| [needless-tolerance](needless-tolerance.md) | 3 | open |
| [note-ahead-holds-successor](note-ahead-holds-successor.md) | 3 | open |
| [ordered-move-fails-now-and-then](ordered-move-fails-now-and-then.md) | 3 | open |
| [paced-feed-gaps-handover](paced-feed-gaps-handover.md) | 3 | open |
| [plain-sets-shrank](plain-sets-shrank.md) | 3 | open |
| [plan-curtails-curve-plant](plan-curtails-curve-plant.md) | 3 | open |
| [q-ramp-between-cycles-unsaid](q-ramp-between-cycles-unsaid.md) | 3 | open |
| [replay-blames-right-outputs](replay-blames-right-outputs.md) | 3 | open |
| [rerouted-replica-limps-for-ever](rerouted-replica-limps-for-ever.md) | 3 | open |
| [responses-overstate-error](responses-overstate-error.md) | 3 | open |
| [restart-proves-all-at-scale](restart-proves-all-at-scale.md) | 3 | open |
| [retired-areas-order-is-silent](retired-areas-order-is-silent.md) | 3 | open |
| [securable-trips-given-up](securable-trips-given-up.md) | 3 | open |
| [small-ring-refusal-takes-minute](small-ring-refusal-takes-minute.md) | 3 | open |
| [street-grids-overstate-miss](street-grids-overstate-miss.md) | 3 | open |
| [takeover-passes-15-s](takeover-passes-15-s.md) | 3 | open |
| [thin-leader-delays-gate](thin-leader-delays-gate.md) | 3 | open |
| [two-clocks-tie](two-clocks-tie.md) | 3 | open, and no fix is possible |
| [weak-network-wastes-stores](weak-network-wastes-stores.md) | 3 | open |
| [wipe-lets-stuck-gauge-idle-all](wipe-lets-stuck-gauge-idle-all.md) | 3 | open |
| [worst-area-too-cautious](worst-area-too-cautious.md) | 3 | open |
| [abandoned-put-by-fast-meter](abandoned-put-by-fast-meter.md) | 1 | fixed |
| [abandoned-put-undoes-charge-correction](abandoned-put-undoes-charge-correction.md) | 1 | fixed |
| [abandoned-put-undoes-later-delivery](abandoned-put-undoes-later-delivery.md) | 1 | fixed |
| [abandoned-put-undoes-meter-correction](abandoned-put-undoes-meter-correction.md) | 1 | fixed |
| [accept-as-root-locks-out](accept-as-root-locks-out.md) | 1 | fixed |
| [added-unit-hides-new-unit](added-unit-hides-new-unit.md) | 1 | fixed |
| [amended-schedule-claims-security](amended-schedule-claims-security.md) | 1 | fixed |
| [amendment-cancels-the-only-good-solve](amendment-cancels-the-only-good-solve.md) | 1 | fixed |
| [announced-switch-counts-at-once](announced-switch-counts-at-once.md) | 1 | fixed |
| [appeal-loses-bends](appeal-loses-bends.md) | 1 | fixed |
| [archive-failure-loses-proof](archive-failure-loses-proof.md) | 1 | fixed |
| [archive-in-state-is-pruned](archive-in-state-is-pruned.md) | 1 | fixed |
| [avoidable-overload](avoidable-overload.md) | 1 | fixed |
| [backfill-skips-edge-periods](backfill-skips-edge-periods.md) | 1 | fixed |
| [backlog-of-readings-blinds-area](backlog-of-readings-blinds-area.md) | 1 | fixed |
| [backlog-stalls-area](backlog-stalls-area.md) | 1 | fixed |
| [backup-goes-back](backup-goes-back.md) | 1 | fixed |
| [backup-keeps-damage](backup-keeps-damage.md) | 1 | fixed |
| [backup-open-to-all](backup-open-to-all.md) | 1 | fixed |
| [backup-seals-cut-list](backup-seals-cut-list.md) | 1 | fixed |
| [backup-strands-last-copy](backup-strands-last-copy.md) | 1 | fixed |
| [bad-forecast-freezes-fallback](bad-forecast-freezes-fallback.md) | 1 | fixed |
| [band-ends-pass-exchange-limit](band-ends-pass-exchange-limit.md) | 1 | fixed |
| [band-swing-overloads-grid](band-swing-overloads-grid.md) | 1 | fixed |
| [blocked-controller](blocked-controller.md) | 1 | fixed |
| [brief-outage-counts-as-held](brief-outage-counts-as-held.md) | 1 | fixed |
| [bus-number-follows-open-line](bus-number-follows-open-line.md) | 1 | fixed |
| [busy-feed-starves-solve](busy-feed-starves-solve.md) | 1 | fixed |
| [buyer-rewrites-sellers-payments](buyer-rewrites-sellers-payments.md) | 1 | fixed |
| [capacitor-widens-step](capacitor-widens-step.md) | 1 | fixed |
| [cgmes-seasonal-ratings-dropped](cgmes-seasonal-ratings-dropped.md) | 1 | fixed |
| [charger-past-leeway-forgiven](charger-past-leeway-forgiven.md) | 1 | fixed |
| [check-passes-changed-limits](check-passes-changed-limits.md) | 1 | fixed |
| [chmod-seals-cut-list](chmod-seals-cut-list.md) | 1 | fixed |
| [client-forgets-later-members](client-forgets-later-members.md) | 1 | fixed |
| [clients-drift-into-rehearsal](clients-drift-into-rehearsal.md) | 1 | fixed |
| [clipped-charger-forgiven](clipped-charger-forgiven.md) | 1 | fixed |
| [clock-blip-drops-running](clock-blip-drops-running.md) | 1 | fixed |
| [clock-blip-skips-a-day](clock-blip-skips-a-day.md) | 1 | fixed |
| [clock-jump-undoes-meter-correction](clock-jump-undoes-meter-correction.md) | 1 | fixed |
| [clock-jump-while-cut-off](clock-jump-while-cut-off.md) | 1 | fixed |
| [clock-set-right-keeps-wrong-booking](clock-set-right-keeps-wrong-booking.md) | 1 | fixed |
| [clock-step-revives-older-list](clock-step-revives-older-list.md) | 1 | fixed |
| [clock-step-revives-standbys-list](clock-step-revives-standbys-list.md) | 1 | fixed |
| [clone-shares-incarnation](clone-shares-incarnation.md) | 1 | fixed |
| [cloned-twin-is-forgotten](cloned-twin-is-forgotten.md) | 1 | fixed |
| [confirmed-leap-voids-earlier-periods](confirmed-leap-voids-earlier-periods.md) | 1 | fixed |
| [converted-capability-curve-lost](converted-capability-curve-lost.md) | 1 | fixed |
| [converted-dc-link-makes-power](converted-dc-link-makes-power.md) | 1 | fixed |
| [converted-link-follows-load](converted-link-follows-load.md) | 1 | fixed |
| [converted-plant-has-endless-q](converted-plant-has-endless-q.md) | 1 | fixed |
| [converted-rating-too-high](converted-rating-too-high.md) | 1 | fixed |
| [converted-ratings-cut-to-58-percent](converted-ratings-cut-to-58-percent.md) | 1 | fixed |
| [copied-export-drops-outage](copied-export-drops-outage.md) | 1 | fixed |
| [copied-state-displaces-running-area](copied-state-displaces-running-area.md) | 1 | fixed |
| [correction-from-gateways-file-ignored](correction-from-gateways-file-ignored.md) | 1 | fixed |
| [corrections-wipe-period-between](corrections-wipe-period-between.md) | 1 | fixed |
| [counted-names-hide-moved-branch](counted-names-hide-moved-branch.md) | 1 | fixed |
| [couplers-hide-renumbering](couplers-hide-renumbering.md) | 1 | fixed |
| [crash-loop-starves](crash-loop-starves.md) | 1 | fixed |
| [csv-broken-row-accepted](csv-broken-row-accepted.md) | 1 | fixed |
| [curve-column-ignored](curve-column-ignored.md) | 1 | fixed |
| [curve-ignores-scaling-series](curve-ignores-scaling-series.md) | 1 | fixed |
| [curve-lowers-least-output](curve-lowers-least-output.md) | 1 | fixed |
| [curve-peak-passes-unseen](curve-peak-passes-unseen.md) | 1 | fixed |
| [cut-off-standby-confirms-old-tie](cut-off-standby-confirms-old-tie.md) | 1 | fixed |
| [cut-settings-lose-limit](cut-settings-lose-limit.md) | 1 | fixed |
| [damaged-pack-replaces-archived](damaged-pack-replaces-archived.md) | 1 | fixed |
| [damaged-pages-replace-standbys](damaged-pages-replace-standbys.md) | 1 | fixed |
| [dangling-link-drops-input](dangling-link-drops-input.md) | 1 | fixed |
| [dated-switch-counts-now](dated-switch-counts-now.md) | 1 | fixed |
| [dead-bus-shown-live](dead-bus-shown-live.md) | 1 | fixed |
| [dead-link-overrules-later-row](dead-link-overrules-later-row.md) | 1 | fixed |
| [dead-station-never-fails-over](dead-station-never-fails-over.md) | 1 | fixed |
| [deaf-area-loses-switch](deaf-area-loses-switch.md) | 1 | fixed |
| [dear-area-spoils-all](dear-area-spoils-all.md) | 1 | fixed |
| [dear-generator-no-schedule](dear-generator-no-schedule.md) | 1 | fixed |
| [declare-repeat-acked](declare-repeat-acked.md) | 1 | fixed |
| [delayed-row-recloses-breaker](delayed-row-recloses-breaker.md) | 1 | fixed |
| [derated-farm-rescales-dropped-row](derated-farm-rescales-dropped-row.md) | 1 | fixed |
| [dispatch-misses-mixed-capacitors](dispatch-misses-mixed-capacitors.md) | 1 | fixed |
| [dispatch-refuses-inside](dispatch-refuses-inside.md) | 1 | fixed |
| [dispatchable-load-fakes-security](dispatchable-load-fakes-security.md) | 1 | fixed |
| [displaced-copy-trusts-its-account](displaced-copy-trusts-its-account.md) | 1 | fixed |
| [down-over-gate-drops-running](down-over-gate-drops-running.md) | 1 | fixed |
| [drill-deletes-users-files](drill-deletes-users-files.md) | 1 | fixed |
| [dropped-area-loses-declared-miss](dropped-area-loses-declared-miss.md) | 1 | fixed |
| [dropped-row-keeps-old-unit](dropped-row-keeps-old-unit.md) | 1 | fixed |
| [dropped-set-overloads-grid](dropped-set-overloads-grid.md) | 1 | fixed |
| [early-machine-sets-the-time](early-machine-sets-the-time.md) | 1 | fixed |
| [early-restore-undone](early-restore-undone.md) | 1 | fixed |
| [early-switch-is-dropped](early-switch-is-dropped.md) | 1 | fixed |
| [easier-stored-day-passes-check](easier-stored-day-passes-check.md) | 1 | fixed |
| [either-way-passes-one-way](either-way-passes-one-way.md) | 1 | fixed |
| [emptied-machine-keeps-only-copy](emptied-machine-keeps-only-copy.md) | 1 | fixed |
| [empty-battery-told-to-give](empty-battery-told-to-give.md) | 1 | fixed |
| [ended-period-rewritten](ended-period-rewritten.md) | 1 | fixed |
| [enrol-swaps-terms](enrol-swaps-terms.md) | 1 | fixed |
| [error-passes-exchange-limit](error-passes-exchange-limit.md) | 1 | fixed |
| [error-refuses-mesh](error-refuses-mesh.md) | 1 | fixed |
| [expired-master-resumes](expired-master-resumes.md) | 1 | fixed |
| [export-over-restart-drops-correction](export-over-restart-drops-correction.md) | 1 | fixed |
| [failed-log-line-blinds-area](failed-log-line-blinds-area.md) | 1 | fixed |
| [failed-read-never-retried](failed-read-never-retried.md) | 1 | fixed |
| [failed-revoke-leaves-note](failed-revoke-leaves-note.md) | 1 | fixed |
| [failed-sync-counts-as-saved](failed-sync-counts-as-saved.md) | 1 | fixed |
| [fallback-drops-room-for-curves](fallback-drops-room-for-curves.md) | 1 | fixed |
| [fallen-forecast-gets-200](fallen-forecast-gets-200.md) | 1 | fixed |
| [fan-in-starves-schedulers](fan-in-starves-schedulers.md) | 1 | fixed |
| [fast-clock-outranks-newer-input](fast-clock-outranks-newer-input.md) | 1 | fixed |
| [fast-clock-passes-without-outputs](fast-clock-passes-without-outputs.md) | 1 | fixed |
| [fast-clock-undoes-restore](fast-clock-undoes-restore.md) | 1 | fixed |
| [file-erases-last-good-state](file-erases-last-good-state.md) | 1 | fixed |
| [file-undoes-breaker-point](file-undoes-breaker-point.md) | 1 | fixed |
| [first-copy-needs-name-server](first-copy-needs-name-server.md) | 1 | fixed |
| [first-outputs-pass-miss](first-outputs-pass-miss.md) | 1 | fixed |
| [first-release-holds-plant-below-least](first-release-holds-plant-below-least.md) | 1 | fixed |
| [first-release-ignores-fixed-solar](first-release-ignores-fixed-solar.md) | 1 | fixed |
| [first-release-proofs-refused](first-release-proofs-refused.md) | 1 | fixed |
| [first-start-moves-outage](first-start-moves-outage.md) | 1 | fixed |
| [fixed-solar-has-no-error](fixed-solar-has-no-error.md) | 1 | fixed |
| [fixed-taps-band-not-kept](fixed-taps-band-not-kept.md) | 1 | fixed |
| [folder-gone-drops-outages](folder-gone-drops-outages.md) | 1 | fixed |
| [folder-swap-loses-put](folder-swap-loses-put.md) | 1 | fixed |
| [force-join-hangs-cluster](force-join-hangs-cluster.md) | 1 | fixed |
| [forced-removed-replica-forks](forced-removed-replica-forks.md) | 1 | fixed |
| [forecast-with-rising-load-stops-area](forecast-with-rising-load-stops-area.md) | 1 | fixed |
| [foreseen-move-hides-miss](foreseen-move-hides-miss.md) | 1 | fixed |
| [forged-day-proved](forged-day-proved.md) | 1 | fixed |
| [former-cluster-returns](former-cluster-returns.md) | 1 | fixed |
| [found-file-misordered](found-file-misordered.md) | 1 | fixed |
| [fresh-list-taken-for-restore](fresh-list-taken-for-restore.md) | 1 | fixed |
| [full-disk-locks-out-successor](full-disk-locks-out-successor.md) | 1 | fixed |
| [full-disk-log-crashes-area](full-disk-log-crashes-area.md) | 1 | fixed |
| [full-machine-starves-standbys](full-machine-starves-standbys.md) | 1 | fixed |
| [future-charge-while-down](future-charge-while-down.md) | 1 | fixed |
| [gate-starved-by-small-calls](gate-starved-by-small-calls.md) | 1 | fixed |
| [gate-waits-for-object-store](gate-waits-for-object-store.md) | 1 | fixed |
| [gateway-clock-misdates-readings](gateway-clock-misdates-readings.md) | 1 | fixed |
| [gateway-restart-drops-undated-readings](gateway-restart-drops-undated-readings.md) | 1 | fixed |
| [gateway-restart-ends-second-link](gateway-restart-ends-second-link.md) | 1 | fixed |
| [gateway-restart-forgets-trip](gateway-restart-forgets-trip.md) | 1 | fixed |
| [gateway-restart-takes-section-back](gateway-restart-takes-section-back.md) | 1 | fixed |
| [gateway-revives-missed-list](gateway-revives-missed-list.md) | 1 | fixed |
| [generator-out-no-schedule](generator-out-no-schedule.md) | 1 | fixed |
| [going-back-forgets-open-breaker](going-back-forgets-open-breaker.md) | 1 | fixed |
| [going-back-forgets-tie](going-back-forgets-tie.md) | 1 | fixed |
| [going-back-lets-replica-sign-admin](going-back-lets-replica-sign-admin.md) | 1 | ended |
| [grown-cluster-forks](grown-cluster-forks.md) | 1 | fixed |
| [grown-from-one-rolls-back](grown-from-one-rolls-back.md) | 1 | fixed |
| [grown-from-one-unlisted](grown-from-one-unlisted.md) | 1 | fixed, but for `former-cluster-returns` |
| [half-changed-members-forget](half-changed-members-forget.md) | 1 | fixed |
| [half-filled-store-passes-for-whole](half-filled-store-passes-for-whole.md) | 1 | fixed |
| [half-written-file-believed](half-written-file-believed.md) | 1 | fixed |
| [handover-forgets-rows](handover-forgets-rows.md) | 1 | fixed |
| [healed-cut-delivers-disbelieved-state](healed-cut-delivers-disbelieved-state.md) | 1 | fixed |
| [held-energy-is-paid-every-cycle](held-energy-is-paid-every-cycle.md) | 1 | fixed |
| [held-exchange-locks-area-out](held-exchange-locks-area-out.md) | 1 | fixed |
| [held-up-read-admits-late-order](held-up-read-admits-late-order.md) | 1 | fixed |
| [history-reads-stop-registry](history-reads-stop-registry.md) | 1 | fixed |
| [horizon-lets-backup-go-back](horizon-lets-backup-go-back.md) | 1 | fixed |
| [hung-disk-stream-keeps-unsafe-rows](hung-disk-stream-keeps-unsafe-rows.md) | 1 | fixed |
| [hung-half-cut-leader-stops-all](hung-half-cut-leader-stops-all.md) | 1 | fixed |
| [hung-machine-process-keeps-area](hung-machine-process-keeps-area.md) | 1 | fixed |
| [hung-outputs-freeze-area](hung-outputs-freeze-area.md) | 1 | fixed |
| [hung-outputs-hide-trip](hung-outputs-hide-trip.md) | 1 | fixed |
| [hung-outputs-raise-no-alarm](hung-outputs-raise-no-alarm.md) | 1 | fixed |
| [idle-battery-loses-its-curve](idle-battery-loses-its-curve.md) | 1 | fixed |
| [idle-connections-kill-replicas](idle-connections-kill-replicas.md) | 1 | fixed |
| [idle-high-side-ignored](idle-high-side-ignored.md) | 1 | fixed |
| [idle-tie-gets-no-room](idle-tie-gets-no-room.md) | 1 | fixed |
| [import-band-ignores-tap-control](import-band-ignores-tap-control.md) | 1 | fixed |
| [import-charge-offset](import-charge-offset.md) | 1 | fixed |
| [import-commands-fixed-plant](import-commands-fixed-plant.md) | 1 | fixed |
| [import-ignores-capability-curve](import-ignores-capability-curve.md) | 1 | fixed |
| [import-misdates-ranges-and-hours](import-misdates-ranges-and-hours.md) | 1 | fixed |
| [import-rescales-plant-forecast](import-rescales-plant-forecast.md) | 1 | fixed |
| [import-row-labels](import-row-labels.md) | 1 | fixed |
| [import-scale-factor](import-scale-factor.md) | 1 | fixed |
| [import-squeezes-hour-labels](import-squeezes-hour-labels.md) | 1 | fixed |
| [import-wind-loses-error](import-wind-loses-error.md) | 1 | fixed |
| [invalid-point-keeps-last-state](invalid-point-keeps-last-state.md) | 1 | fixed |
| [joined-lines-empty-list](joined-lines-empty-list.md) | 1 | fixed |
| [journal-less-standby-gives-way](journal-less-standby-gives-way.md) | 1 | fixed |
| [kwh-believed-for-empty-battery](kwh-believed-for-empty-battery.md) | 1 | fixed |
| [label-hides-open-breaker](label-hides-open-breaker.md) | 1 | fixed |
| [label-like-id-empties-list](label-like-id-empties-list.md) | 1 | fixed |
| [lagging-spare-link-undoes-trip](lagging-spare-link-undoes-trip.md) | 1 | fixed |
| [large-backup-keeps-damage](large-backup-keeps-damage.md) | 1 | fixed |
| [large-grid-skips-room-after-trip](large-grid-skips-room-after-trip.md) | 1 | fixed |
| [large-summaries-starve-small](large-summaries-starve-small.md) | 1 | fixed |
| [last-amendment-stops-schedulers](last-amendment-stops-schedulers.md) | 1 | fixed |
| [last-drain-forgets-stopped-area](last-drain-forgets-stopped-area.md) | 1 | fixed |
| [last-drain-leaves-archive-behind](last-drain-leaves-archive-behind.md) | 1 | fixed |
| [lasting-leap-never-goes-back](lasting-leap-never-goes-back.md) | 1 | fixed |
| [late-amendment-drops-ramps](late-amendment-drops-ramps.md) | 1 | fixed |
| [late-claim-keeps-outdated-summary](late-claim-keeps-outdated-summary.md) | 1 | fixed |
| [late-clock-of-two-stops-all](late-clock-of-two-stops-all.md) | 1 | fixed |
| [late-dated-mean-pays-wrong-period](late-dated-mean-pays-wrong-period.md) | 1 | fixed |
| [late-delivery-skips-cycle](late-delivery-skips-cycle.md) | 1 | fixed |
| [late-echo-flips-tie](late-echo-flips-tie.md) | 1 | fixed |
| [late-forecast-read-in-later-unit](late-forecast-read-in-later-unit.md) | 1 | fixed |
| [late-forecast-with-old-bytes-ignored](late-forecast-with-old-bytes-ignored.md) | 1 | fixed |
| [late-news-undoes-set-feeder](late-news-undoes-set-feeder.md) | 1 | fixed |
| [late-order](late-order.md) | 1 | fixed |
| [late-pass-counts-whole-period](late-pass-counts-whole-period.md) | 1 | fixed |
| [late-reading-overfills-account](late-reading-overfills-account.md) | 1 | fixed |
| [late-reading-unpays-own-period](late-reading-unpays-own-period.md) | 1 | fixed |
| [late-retry-outranks-newer](late-retry-outranks-newer.md) | 1 | fixed |
| [late-switch-hides-neighbours-orders](late-switch-hides-neighbours-orders.md) | 1 | fixed |
| [later-outputs-starve-summaries](later-outputs-starve-summaries.md) | 1 | fixed |
| [later-period-withdraws-first](later-period-withdraws-first.md) | 1 | fixed |
| [later-plain-file-loses-at-displaced-copy](later-plain-file-loses-at-displaced-copy.md) | 1 | fixed |
| [leader-clock-denies-all](leader-clock-denies-all.md) | 1 | fixed |
| [leap-readings-block-going-back](leap-readings-block-going-back.md) | 1 | fixed |
| [leap-schedule-outlives-skip](leap-schedule-outlives-skip.md) | 1 | fixed |
| [leaving-copy-drops-trip](leaving-copy-drops-trip.md) | 1 | fixed |
| [less-load-fails-schedule](less-load-fails-schedule.md) | 1 | fixed |
| [line-drop-compensation](line-drop-compensation.md) | 1 | fixed |
| [linked-switch-is-lost](linked-switch-is-lost.md) | 1 | fixed |
| [listed-regulator-loses-compensation](listed-regulator-loses-compensation.md) | 1 | fixed |
| [listed-trial-lets-empty-replica-vote](listed-trial-lets-empty-replica-vote.md) | 1 | fixed |
| [load-widens-substation-hunt](load-widens-substation-hunt.md) | 1 | fixed |
| [lone-trial-erases-live](lone-trial-erases-live.md) | 1 | fixed |
| [long-feeder-refused](long-feeder-refused.md) | 1 | fixed |
| [long-lead-no-outputs](long-lead-no-outputs.md) | 1 | fixed |
| [long-outage-drops-paid-readings](long-outage-drops-paid-readings.md) | 1 | fixed |
| [long-stop-forgives-charger](long-stop-forgives-charger.md) | 1 | fixed |
| [lost-curve-passes-without-room](lost-curve-passes-without-room.md) | 1 | fixed |
| [lost-ratings-go-unnoticed](lost-ratings-go-unnoticed.md) | 1 | fixed |
| [lost-section-follows-new-forecast](lost-section-follows-new-forecast.md) | 1 | fixed |
| [lost-share-hides-trip](lost-share-hides-trip.md) | 1 | fixed |
| [manual-parallel-taps](manual-parallel-taps.md) | 1 | fixed |
| [margin-causes-overload](margin-causes-overload.md) | 1 | fixed |
| [markless-backup-undoes-outage](markless-backup-undoes-outage.md) | 1 | fixed |
| [mask-rates-one-branch](mask-rates-one-branch.md) | 1 | fixed |
| [mat-drops-bus-names](mat-drops-bus-names.md) | 1 | fixed |
| [mean-hides-contradiction](mean-hides-contradiction.md) | 1 | fixed |
| [mended-plant-fails-schedule](mended-plant-fails-schedule.md) | 1 | fixed |
| [mended-store-still-damaged](mended-store-still-damaged.md) | 1 | fixed |
| [mended-tie-point-leaves-section-with-neighbour](mended-tie-point-leaves-section-with-neighbour.md) | 1 | fixed |
| [mended-units-block-their-case](mended-units-block-their-case.md) | 1 | fixed |
| [mending-misses-outputs](mending-misses-outputs.md) | 1 | fixed |
| [meter-alarm-drops-safest-outputs](meter-alarm-drops-safest-outputs.md) | 1 | fixed |
| [mid-period-change-smeared](mid-period-change-smeared.md) | 1 | fixed |
| [minute-late-mean-pays-next-period](minute-late-mean-pays-next-period.md) | 1 | fixed |
| [misnamed-devices-certified](misnamed-devices-certified.md) | 1 | fixed |
| [misnamed-list-goes-unseen](misnamed-list-goes-unseen.md) | 1 | fixed |
| [misnamed-network-goes-unseen](misnamed-network-goes-unseen.md) | 1 | fixed |
| [misnamed-ties-ignored](misnamed-ties-ignored.md) | 1 | fixed |
| [more-sun-fails-schedule](more-sun-fails-schedule.md) | 1 | fixed |
| [move-drops-only-sound-pages](move-drops-only-sound-pages.md) | 1 | fixed |
| [moved-gateway-keeps-dropped-point](moved-gateway-keeps-dropped-point.md) | 1 | fixed |
| [moved-replica-never-learnt](moved-replica-never-learnt.md) | 1 | fixed |
| [named-roof-counts-as-firm](named-roof-counts-as-firm.md) | 1 | fixed |
| [named-summary-not-archived](named-summary-not-archived.md) | 1 | fixed |
| [nameless-trial-outranks-live](nameless-trial-outranks-live.md) | 1 | fixed |
| [national-grid-no-schedule](national-grid-no-schedule.md) | 1 | fixed |
| [near-deliveries-swap](near-deliveries-swap.md) | 1 | fixed |
| [new-admin-locks-out-old-clients](new-admin-locks-out-old-clients.md) | 1 | fixed |
| [new-case-lifts-ramps](new-case-lifts-ramps.md) | 1 | fixed |
| [new-farm-rescales-dropped-row](new-farm-rescales-dropped-row.md) | 1 | fixed |
| [new-file-name-hides-renumbering](new-file-name-hides-renumbering.md) | 1 | fixed |
| [new-machine-joins-listed-trial](new-machine-joins-listed-trial.md) | 1 | fixed |
| [new-network-moves-breaker-point](new-network-moves-breaker-point.md) | 1 | fixed |
| [new-network-moves-lock](new-network-moves-lock.md) | 1 | fixed |
| [new-network-moves-output-points](new-network-moves-output-points.md) | 1 | fixed |
| [new-network-swaps-charges](new-network-swaps-charges.md) | 1 | fixed |
| [new-point-ends-wiped-hold](new-point-ends-wiped-hold.md) | 1 | fixed |
| [new-profile-never-verifies](new-profile-never-verifies.md) | 1 | fixed |
| [new-settings-hide-wrong-forecast](new-settings-hide-wrong-forecast.md) | 1 | fixed |
| [next-backup-ends-way-back](next-backup-ends-way-back.md) | 1 | fixed |
| [next-forecast-skips-closed-cycle](next-forecast-skips-closed-cycle.md) | 1 | fixed |
| [next-switch-erases-last](next-switch-erases-last.md) | 1 | fixed |
| [no-rate-a-hides-overload](no-rate-a-hides-overload.md) | 1 | fixed |
| [numbered-name-taken-for-row](numbered-name-taken-for-row.md) | 1 | fixed |
| [odd-rows-overload-others](odd-rows-overload-others.md) | 1 | fixed |
| [old-ack-confirms-other-bytes](old-ack-confirms-other-bytes.md) | 1 | fixed |
| [old-backup-outranks-newer-inputs](old-backup-outranks-newer-inputs.md) | 1 | fixed |
| [old-bad-row-hides-latest-charge](old-bad-row-hides-latest-charge.md) | 1 | fixed |
| [old-dated-delivery-lost-at-takeover](old-dated-delivery-lost-at-takeover.md) | 1 | fixed |
| [old-disk-overwrites-newer](old-disk-overwrites-newer.md) | 1 | fixed |
| [old-disk-stays-active](old-disk-stays-active.md) | 1 | fixed |
| [old-gateways-row-hides-opening](old-gateways-row-hides-opening.md) | 1 | fixed |
| [old-large-summary-refused](old-large-summary-refused.md) | 1 | fixed |
| [old-outputs-after-power-cut](old-outputs-after-power-cut.md) | 1 | fixed |
| [old-release-label-passes-audit](old-release-label-passes-audit.md) | 1 | fixed |
| [old-row-overrules-new-tie](old-row-overrules-new-tie.md) | 1 | fixed |
| [old-rows-excuse-wrong-forecast](old-rows-excuse-wrong-forecast.md) | 1 | fixed |
| [old-standby-forgets-outage](old-standby-forgets-outage.md) | 1 | fixed |
| [old-star-taps-overrated](old-star-taps-overrated.md) | 1 | fixed |
| [old-state-revives-old-forecast](old-state-revives-old-forecast.md) | 1 | fixed |
| [old-summary-refused](old-summary-refused.md) | 1 | fixed |
| [one-declared-drift-stops-all](one-declared-drift-stops-all.md) | 1 | fixed |
| [one-fast-replica-undoes-correction](one-fast-replica-undoes-correction.md) | 1 | fixed |
| [one-link-skips-all](one-link-skips-all.md) | 1 | fixed |
| [one-reading-over-restart-idles-stores](one-reading-over-restart-idles-stores.md) | 1 | fixed |
| [one-rehearsal-disk-erases-live](one-rehearsal-disk-erases-live.md) | 1 | fixed |
| [one-store-overloads-grid](one-store-overloads-grid.md) | 1 | fixed |
| [one-summary-stops-all](one-summary-stops-all.md) | 1 | fixed |
| [open-tertiary-drops-transformer](open-tertiary-drops-transformer.md) | 1 | fixed |
| [operator-reads-grid-figures](operator-reads-grid-figures.md) | 1 | fixed |
| [other-end-overrules-open-row](other-end-overrules-open-row.md) | 1 | fixed |
| [other-gateway-ends-wiped-hold](other-gateway-ends-wiped-hold.md) | 1 | fixed |
| [other-line-end-empties-list](other-line-end-empties-list.md) | 1 | fixed |
| [out-of-service-column-ignored](out-of-service-column-ignored.md) | 1 | fixed |
| [outage-before-gate-drops-security](outage-before-gate-drops-security.md) | 1 | fixed |
| [outage-counts-as-held-energy](outage-counts-as-held-energy.md) | 1 | fixed |
| [outage-day-gets-no-schedule](outage-day-gets-no-schedule.md) | 1 | fixed |
| [outage-hides-dead-area](outage-hides-dead-area.md) | 1 | fixed |
| [outputs-flip-at-reserve](outputs-flip-at-reserve.md) | 1 | fixed |
| [outputs-only-safe-mid-band](outputs-only-safe-mid-band.md) | 1 | fixed |
| [outputs-overwrite-devices](outputs-overwrite-devices.md) | 1 | fixed |
| [outputs-rewritten](outputs-rewritten.md) | 1 | fixed |
| [overdraw-paid-as-delivery](overdraw-paid-as-delivery.md) | 1 | fixed |
| [override-keeps-outputs-past-waiting-standby](override-keeps-outputs-past-waiting-standby.md) | 1 | fixed |
| [override-picks-trial](override-picks-trial.md) | 1 | fixed |
| [override-turns-running-area-back](override-turns-running-area-back.md) | 1 | fixed |
| [overruled-row-closes-breaker](overruled-row-closes-breaker.md) | 1 | fixed |
| [owed-move-overrules-later-row](owed-move-overrules-later-row.md) | 1 | fixed |
| [own-move-hides-missed-move](own-move-hides-missed-move.md) | 1 | fixed |
| [own-report-overrules-tripped-tie](own-report-overrules-tripped-tie.md) | 1 | fixed |
| [parallel-ratios-overload](parallel-ratios-overload.md) | 1 | fixed |
| [passes-on-replaced-forecast](passes-on-replaced-forecast.md) | 1 | fixed |
| [pause-brings-back-old-row](pause-brings-back-old-row.md) | 1 | fixed |
| [pause-merges-staged-forecasts](pause-merges-staged-forecasts.md) | 1 | fixed |
| [paused-gateway-recloses-breaker](paused-gateway-recloses-breaker.md) | 1 | fixed |
| [percent-share-clipped](percent-share-clipped.md) | 1 | fixed |
| [photovoltaic-taken-as-firm](photovoltaic-taken-as-firm.md) | 1 | fixed |
| [plan-burns-fuel-for-sun](plan-burns-fuel-for-sun.md) | 1 | fixed |
| [plant-below-least-fails-schedule](plant-below-least-fails-schedule.md) | 1 | fixed |
| [polishing-overstates-bound](polishing-overstates-bound.md) | 1 | fixed |
| [power-cut-blanks-saved-switches](power-cut-blanks-saved-switches.md) | 1 | fixed |
| [power-cut-loses-proof](power-cut-loses-proof.md) | 1 | fixed |
| [pp-store-gives-past-empty](pp-store-gives-past-empty.md) | 1 | fixed |
| [prepared-file-loses-to-standby](prepared-file-loses-to-standby.md) | 1 | fixed |
| [price-change-drops-outputs](price-change-drops-outputs.md) | 1 | fixed |
| [proof-in-neither-archive](proof-in-neither-archive.md) | 1 | fixed |
| [proxy-holds-back-withdrawal](proxy-holds-back-withdrawal.md) | 1 | fixed |
| [pruning-takes-new-proofs-pages](pruning-takes-new-proofs-pages.md) | 1 | fixed |
| [put-to-bad-disk-keeps-outputs](put-to-bad-disk-keeps-outputs.md) | 1 | fixed |
| [queued-forecast-takes-later-unit](queued-forecast-takes-later-unit.md) | 1 | fixed |
| [queued-forecasts-pass-for-one](queued-forecasts-pass-for-one.md) | 1 | fixed |
| [queued-outage-moves-to-another-branch](queued-outage-moves-to-another-branch.md) | 1 | fixed |
| [queued-readings-are-lost](queued-readings-are-lost.md) | 1 | fixed |
| [queued-switch-is-lost](queued-switch-is-lost.md) | 1 | fixed |
| [quick-forecasts-withdraw-outputs](quick-forecasts-withdraw-outputs.md) | 1 | fixed |
| [ragged-switch-is-forgotten](ragged-switch-is-forgotten.md) | 1 | fixed |
| [raw-admittance-load-turned-round](raw-admittance-load-turned-round.md) | 1 | fixed |
| [raw-classic-link-q-made-up](raw-classic-link-q-made-up.md) | 1 | fixed |
| [raw-idle-vsc-loses-all](raw-idle-vsc-loses-all.md) | 1 | fixed |
| [raw-plant-on-load-bus-runs](raw-plant-on-load-bus-runs.md) | 1 | fixed |
| [raw-rate-b-dropped](raw-rate-b-dropped.md) | 1 | fixed |
| [raw-records-dropped](raw-records-dropped.md) | 1 | fixed |
| [raw-switched-shunt-not-as-saved](raw-switched-shunt-not-as-saved.md) | 1 | fixed |
| [raw-voltage-limits-dropped](raw-voltage-limits-dropped.md) | 1 | fixed |
| [raw-vsc-current-limit-dropped](raw-vsc-current-limit-dropped.md) | 1 | fixed |
| [raw-vsc-end-off-still-carries](raw-vsc-end-off-still-carries.md) | 1 | fixed |
| [read-only-folder-forgets-tie](read-only-folder-forgets-tie.md) | 1 | fixed |
| [readded-tie-replays-switch](readded-tie-replays-switch.md) | 1 | fixed |
| [reboot-undoes-meter-correction](reboot-undoes-meter-correction.md) | 1 | fixed |
| [reconversion-moves-areas](reconversion-moves-areas.md) | 1 | fixed |
| [reconverted-case-called-lost-ratings](reconverted-case-called-lost-ratings.md) | 1 | fixed |
| [refill-passes-damaged-store](refill-passes-damaged-store.md) | 1 | fixed |
| [refused-breaker-still-passes](refused-breaker-still-passes.md) | 1 | fixed |
| [refused-forecast-fills-rows](refused-forecast-fills-rows.md) | 1 | fixed |
| [refused-plain-file-undoes-later](refused-plain-file-undoes-later.md) | 1 | fixed |
| [regulating-plant-gets-idle-target-q](regulating-plant-gets-idle-target-q.md) | 1 | fixed |
| [rehearsal-disk-erases-live](rehearsal-disk-erases-live.md) | 1 | fixed |
| [rehearsal-feeds-live-area](rehearsal-feeds-live-area.md) | 1 | fixed |
| [rehearsal-joins-live-pool](rehearsal-joins-live-pool.md) | 1 | fixed |
| [rehearsal-replaces-backup](rehearsal-replaces-backup.md) | 1 | fixed |
| [rehearsal-strands-all-clients](rehearsal-strands-all-clients.md) | 1 | fixed |
| [reimport-misleads-old-area](reimport-misleads-old-area.md) | 1 | fixed |
| [removal-undoes-later-delivery](removal-undoes-later-delivery.md) | 1 | fixed |
| [removed-machine-claims-lone-area](removed-machine-claims-lone-area.md) | 1 | fixed |
| [removed-replica-acks](removed-replica-acks.md) | 1 | fixed |
| [removed-replica-forks-grown](removed-replica-forks-grown.md) | 1 | fixed, but for `former-cluster-returns` |
| [renamed-draft-taken-for-cut](renamed-draft-taken-for-cut.md) | 1 | fixed |
| [renewal-cuts-off-old-gateway](renewal-cuts-off-old-gateway.md) | 1 | fixed |
| [renumbering-moves-areas](renumbering-moves-areas.md) | 1 | fixed |
| [renumbering-unnoticed](renumbering-unnoticed.md) | 1 | fixed |
| [repeated-order-settles-lost-tie](repeated-order-settles-lost-tie.md) | 1 | fixed |
| [repeated-period-erases-summary](repeated-period-erases-summary.md) | 1 | fixed |
| [repeated-row-corrects-nothing](repeated-row-corrects-nothing.md) | 1 | fixed |
| [repeated-row-dies-with-restart](repeated-row-dies-with-restart.md) | 1 | fixed |
| [repeated-row-dies-with-standby](repeated-row-dies-with-standby.md) | 1 | fixed |
| [replaced-cluster-strands-clients](replaced-cluster-strands-clients.md) | 1 | fixed |
| [replaced-folder-goes-unread](replaced-folder-goes-unread.md) | 1 | fixed |
| [replaced-replica-returns](replaced-replica-returns.md) | 1 | fixed |
| [replaced-twin-counts-again](replaced-twin-counts-again.md) | 1 | fixed |
| [replayed-closing-takes-section-back](replayed-closing-takes-section-back.md) | 1 | fixed |
| [replica-signs-into-pair](replica-signs-into-pair.md) | 1 | fixed |
| [restart-admits-refused-network](restart-admits-refused-network.md) | 1 | fixed |
| [restart-brings-back-old-row](restart-brings-back-old-row.md) | 1 | fixed |
| [restart-counts-removed-outputs](restart-counts-removed-outputs.md) | 1 | fixed |
| [restart-drops-outages](restart-drops-outages.md) | 1 | fixed |
| [restart-forgets-forecast-before](restart-forgets-forecast-before.md) | 1 | fixed |
| [restart-forgets-running-change](restart-forgets-running-change.md) | 1 | fixed |
| [restart-loses-accepted-readings](restart-loses-accepted-readings.md) | 1 | fixed |
| [restart-loses-reclosing](restart-loses-reclosing.md) | 1 | fixed |
| [restart-loses-tie-move-back](restart-loses-tie-move-back.md) | 1 | fixed |
| [restart-moves-right-outputs](restart-moves-right-outputs.md) | 1 | fixed |
| [restart-over-roll-holds](restart-over-roll-holds.md) | 1 | fixed |
| [restart-passes-on-stale-booking](restart-passes-on-stale-booking.md) | 1 | fixed |
| [restart-revives-older-charge](restart-revives-older-charge.md) | 1 | fixed |
| [restart-seals-cut-list](restart-seals-cut-list.md) | 1 | fixed |
| [restart-with-ties-unverifiable](restart-with-ties-unverifiable.md) | 1 | fixed |
| [restarted-majority-waits](restarted-majority-waits.md) | 1 | fixed |
| [restore-drops-outage-unseen](restore-drops-outage-unseen.md) | 1 | fixed |
| [restore-forgets-drained-battery](restore-forgets-drained-battery.md) | 1 | fixed |
| [restore-forgets-earlier-tie](restore-forgets-earlier-tie.md) | 1 | fixed |
| [restore-forgets-open-breaker](restore-forgets-open-breaker.md) | 1 | fixed |
| [restore-invents-amendment](restore-invents-amendment.md) | 1 | fixed |
| [restore-keeps-damaged-packs](restore-keeps-damaged-packs.md) | 1 | fixed |
| [restore-lets-older-plain-file-win](restore-lets-older-plain-file-win.md) | 1 | fixed |
| [restore-revives-replaced-list](restore-revives-replaced-list.md) | 1 | fixed |
| [restore-steps-lock-out-renewed](restore-steps-lock-out-renewed.md) | 1 | fixed |
| [restore-takes-abandoned-upgrade](restore-takes-abandoned-upgrade.md) | 1 | fixed |
| [restore-undoes-meter-correction](restore-undoes-meter-correction.md) | 1 | fixed |
| [restore-undone](restore-undone.md) | 1 | fixed |
| [restored-area-resumes-on-old-tie](restored-area-resumes-on-old-tie.md) | 1 | fixed |
| [restored-folder-undoes-forecast-while-cut-off](restored-folder-undoes-forecast-while-cut-off.md) | 1 | fixed |
| [restored-folder-undoes-meter-correction](restored-folder-undoes-meter-correction.md) | 1 | fixed |
| [restored-pair-forgets](restored-pair-forgets.md) | 1 | fixed |
| [restored-pair-ignores-landmark](restored-pair-ignores-landmark.md) | 1 | fixed |
| [restored-pair-runs-on-stale-list](restored-pair-runs-on-stale-list.md) | 1 | fixed |
| [restored-standby-confirms-old-tie](restored-standby-confirms-old-tie.md) | 1 | fixed |
| [restored-standby-drops-old-dated-list](restored-standby-drops-old-dated-list.md) | 1 | fixed |
| [restored-tie-misleads-neighbour](restored-tie-misleads-neighbour.md) | 1 | fixed |
| [retired-replica-signs-renewals](retired-replica-signs-renewals.md) | 1 | fixed |
| [retirement-drops-last-readings](retirement-drops-last-readings.md) | 1 | fixed |
| [retracted-switch-stands](retracted-switch-stands.md) | 1 | fixed |
| [retried-readings-stay-unpaid](retried-readings-stay-unpaid.md) | 1 | fixed |
| [retries-keep-registry-down](retries-keep-registry-down.md) | 1 | fixed |
| [retries-prolong-outage](retries-prolong-outage.md) | 1 | fixed |
| [returning-copy-drops-trip](returning-copy-drops-trip.md) | 1 | fixed |
| [returning-copy-keeps-proof](returning-copy-keeps-proof.md) | 1 | fixed |
| [revoke-misses-certificate](revoke-misses-certificate.md) | 1 | fixed |
| [revoke-padded-serial](revoke-padded-serial.md) | 1 | fixed |
| [revoke-unretires](revoke-unretires.md) | 1 | fixed |
| [revoked-area-keeps-outputs](revoked-area-keeps-outputs.md) | 1 | fixed |
| [revoked-key-locks-out](revoked-key-locks-out.md) | 1 | fixed |
| [roll-undoes-device-change](roll-undoes-device-change.md) | 1 | fixed |
| [rollback-in-place-stays-active](rollback-in-place-stays-active.md) | 1 | fixed |
| [rollback-overwrites-backup](rollback-overwrites-backup.md) | 1 | fixed |
| [rollback-undoes-meter-correction](rollback-undoes-meter-correction.md) | 1 | fixed |
| [rolled-back-list-lets-network-in](rolled-back-list-lets-network-in.md) | 1 | fixed |
| [rolled-forecast-unverifiable](rolled-forecast-unverifiable.md) | 1 | fixed |
| [room-counts-on-full-plant](room-counts-on-full-plant.md) | 1 | fixed |
| [room-counts-on-later-wind](room-counts-on-later-wind.md) | 1 | fixed |
| [room-counts-on-tripped-plant](room-counts-on-tripped-plant.md) | 1 | fixed |
| [room-ignores-phase-shift](room-ignores-phase-shift.md) | 1 | fixed |
| [rotation-or-sale-misses-certificate](rotation-or-sale-misses-certificate.md) | 1 | fixed |
| [row-changed-back-revives-point](row-changed-back-revives-point.md) | 1 | fixed |
| [rows-above-header-dropped](rows-above-header-dropped.md) | 1 | fixed |
| [run-alone-forgets-removal](run-alone-forgets-removal.md) | 1 | fixed |
| [same-numbers-outrank-live](same-numbers-outrank-live.md) | 1 | fixed |
| [saved-switch-replayed](saved-switch-replayed.md) | 1 | fixed |
| [saved-taps](saved-taps.md) | 1 | fixed |
| [schedule-denies-congestion](schedule-denies-congestion.md) | 1 | fixed |
| [scheduler-takes-percent-for-share](scheduler-takes-percent-for-share.md) | 1 | fixed |
| [scheduler-undoes-acknowledged-delivery](scheduler-undoes-acknowledged-delivery.md) | 1 | fixed |
| [search-afar-balances-old-setpoints](search-afar-balances-old-setpoints.md) | 1 | fixed |
| [second-gateway-taken-for-carrier](second-gateway-taken-for-carrier.md) | 1 | fixed |
| [second-mended-list-blocks-its-network](second-mended-list-blocks-its-network.md) | 1 | fixed |
| [second-restart-forgets-loss](second-restart-forgets-loss.md) | 1 | fixed |
| [second-start-trusts-restored-inputs](second-start-trusts-restored-inputs.md) | 1 | fixed |
| [seeded-store-is-never-read](seeded-store-is-never-read.md) | 1 | fixed |
| [self-formed-replica-erases](self-formed-replica-erases.md) | 1 | fixed |
| [series-hides-rising-load](series-hides-rising-load.md) | 1 | fixed |
| [set-feeder-keeps-old-charge](set-feeder-keeps-old-charge.md) | 1 | fixed |
| [shared-compensation-runs-taps-apart](shared-compensation-runs-taps-apart.md) | 1 | fixed |
| [shared-load-error-gets-no-room](shared-load-error-gets-no-room.md) | 1 | fixed |
| [shipment-overwrites-newer-delivery](shipment-overwrites-newer-delivery.md) | 1 | fixed |
| [shipment-undoes-removal](shipment-undoes-removal.md) | 1 | fixed |
| [short-downtime-overloads-line](short-downtime-overloads-line.md) | 1 | fixed |
| [shortage-passes-capability-curve](shortage-passes-capability-curve.md) | 1 | fixed |
| [silent-rollback-keeps-account](silent-rollback-keeps-account.md) | 1 | fixed |
| [sliding-file-erases-own-rows](sliding-file-erases-own-rows.md) | 1 | fixed |
| [slight-overload-unproven](slight-overload-unproven.md) | 1 | fixed |
| [slow-boot-undoes-later-delivery](slow-boot-undoes-later-delivery.md) | 1 | fixed |
| [slow-clock-restart-unbooks](slow-clock-restart-unbooks.md) | 1 | fixed |
| [slow-clock-revives-old-inputs](slow-clock-revives-old-inputs.md) | 1 | fixed |
| [small-edit-rescales-dropped-row](small-edit-rescales-dropped-row.md) | 1 | fixed |
| [snapshot-keeps-old-account](snapshot-keeps-old-account.md) | 1 | fixed |
| [solar-error-breaks-held-outputs](solar-error-breaks-held-outputs.md) | 1 | fixed |
| [solar-error-refuses-area](solar-error-refuses-area.md) | 1 | fixed |
| [solar-taken-for-chp](solar-taken-for-chp.md) | 1 | fixed |
| [sorted-switching-loses-row](sorted-switching-loses-row.md) | 1 | fixed |
| [sound-replica-called-rolled-back](sound-replica-called-rolled-back.md) | 1 | fixed |
| [sound-replica-joins-old-trial](sound-replica-joins-old-trial.md) | 1 | fixed |
| [span-in-one-cell-is-offset](span-in-one-cell-is-offset.md) | 1 | fixed |
| [spare-column-brings-back-old-model](spare-column-brings-back-old-model.md) | 1 | fixed |
| [spare-link-hides-trip](spare-link-hides-trip.md) | 1 | fixed |
| [spare-words-pass](spare-words-pass.md) | 1 | fixed |
| [spur-capacitor-taken-at-half](spur-capacitor-taken-at-half.md) | 1 | fixed |
| [spur-outage-no-schedule](spur-outage-no-schedule.md) | 1 | fixed |
| [stale-clock-hides-lost-outputs](stale-clock-hides-lost-outputs.md) | 1 | fixed |
| [stale-guard-keeps-schedule-dear](stale-guard-keeps-schedule-dear.md) | 1 | fixed |
| [stale-outputs-pass-for-valid](stale-outputs-pass-for-valid.md) | 1 | fixed |
| [stale-section-is-paid](stale-section-is-paid.md) | 1 | fixed |
| [stale-upload-list-erases](stale-upload-list-erases.md) | 1 | fixed |
| [stale-whole](stale-whole.md) | 1 | fixed |
| [stalled-log-freezes-gateway](stalled-log-freezes-gateway.md) | 1 | fixed |
| [stalled-log-freezes-outputs](stalled-log-freezes-outputs.md) | 1 | fixed |
| [standby-and-back](standby-and-back.md) | 1 | fixed |
| [standby-forgets-its-readings](standby-forgets-its-readings.md) | 1 | fixed |
| [standby-gateway-undoes-breaker](standby-gateway-undoes-breaker.md) | 1 | fixed |
| [standby-gateway-undoes-correction](standby-gateway-undoes-correction.md) | 1 | fixed |
| [standby-has-other-grid](standby-has-other-grid.md) | 1 | fixed |
| [standby-input-gives-way](standby-input-gives-way.md) | 1 | fixed |
| [standby-loses-newer-input](standby-loses-newer-input.md) | 1 | fixed |
| [standby-takes-cut-list](standby-takes-cut-list.md) | 1 | fixed |
| [started-chp-told-nothing](started-chp-told-nothing.md) | 1 | fixed |
| [stated-error-overloads-grid](stated-error-overloads-grid.md) | 1 | fixed |
| [stated-error-passes-voltage-limit](stated-error-passes-voltage-limit.md) | 1 | fixed |
| [status-code-passes-as-region](status-code-passes-as-region.md) | 1 | fixed |
| [status-id-passes-as-label](status-id-passes-as-label.md) | 1 | fixed |
| [step-back-undoes-meter-correction](step-back-undoes-meter-correction.md) | 1 | fixed |
| [stolen-key-renews-itself](stolen-key-renews-itself.md) | 1 | fixed |
| [stopped-area-switches-wrong-branch](stopped-area-switches-wrong-branch.md) | 1 | fixed |
| [stopped-chp-gives-reactive-power](stopped-chp-gives-reactive-power.md) | 1 | fixed |
| [stopped-copy-loses-old-dated-file](stopped-copy-loses-old-dated-file.md) | 1 | fixed |
| [stopped-pair-conflicts](stopped-pair-conflicts.md) | 1 | fixed |
| [stopped-scheduler-takes-half-a-delivery](stopped-scheduler-takes-half-a-delivery.md) | 1 | fixed |
| [storm-after-gate-skips-cycle](storm-after-gate-skips-cycle.md) | 1 | fixed |
| [stranded-replica-copies-outsider](stranded-replica-copies-outsider.md) | 1 | fixed |
| [stream-misses-revoked-withdrawal](stream-misses-revoked-withdrawal.md) | 1 | fixed |
| [stream-omits-stopped-area](stream-omits-stopped-area.md) | 1 | fixed |
| [street-grid-refused](street-grid-refused.md) | 1 | fixed |
| [subfolder-document-goes-unseen](subfolder-document-goes-unseen.md) | 1 | fixed |
| [substation-not-seen](substation-not-seen.md) | 1 | fixed |
| [successor-misses-point](successor-misses-point.md) | 1 | fixed |
| [successor-undoes-fallback-correction](successor-undoes-fallback-correction.md) | 1 | fixed |
| [successor-undoes-meter-correction](successor-undoes-meter-correction.md) | 1 | fixed |
| [sunnier-rooftops-overload](sunnier-rooftops-overload.md) | 1 | fixed |
| [surplus-day-skips-cycle](surplus-day-skips-cycle.md) | 1 | fixed |
| [survivor-serves-abandoned-history](survivor-serves-abandoned-history.md) | 1 | fixed |
| [switch-taken-for-known](switch-taken-for-known.md) | 1 | fixed |
| [switch-waits-for-verification](switch-waits-for-verification.md) | 1 | fixed |
| [switched-battery-keeps-old-charge](switched-battery-keeps-old-charge.md) | 1 | fixed |
| [switched-capacitor](switched-capacitor.md) | 1 | fixed |
| [switched-in-battery-keeps-old-charge](switched-in-battery-keeps-old-charge.md) | 1 | fixed |
| [switched-spare-counts-as-regulating](switched-spare-counts-as-regulating.md) | 1 | fixed |
| [switching-row-shifts](switching-row-shifts.md) | 1 | fixed |
| [takeover-brings-back-old-row](takeover-brings-back-old-row.md) | 1 | fixed |
| [takeover-forgets-lost-master](takeover-forgets-lost-master.md) | 1 | fixed |
| [takeover-forgets-moved-branch](takeover-forgets-moved-branch.md) | 1 | fixed |
| [takeover-loses-charge-reading](takeover-loses-charge-reading.md) | 1 | fixed |
| [takeover-loses-tie-switch](takeover-loses-tie-switch.md) | 1 | fixed |
| [takeover-misses-repeated-forecast](takeover-misses-repeated-forecast.md) | 1 | fixed |
| [takeover-overdraws-batteries](takeover-overdraws-batteries.md) | 1 | fixed |
| [taps-run-out](taps-run-out.md) | 1 | fixed |
| [tertiary-shunts-left-out](tertiary-shunts-left-out.md) | 1 | fixed |
| [thin-replica-skips-cycle](thin-replica-skips-cycle.md) | 1 | fixed |
| [third-change-ignores-hold](third-change-ignores-hold.md) | 1 | fixed |
| [third-late-change-ignored](third-late-change-ignored.md) | 1 | fixed |
| [tie-there-and-back-shifts-plan](tie-there-and-back-shifts-plan.md) | 1 | fixed |
| [torn-pack-joins-whole](torn-pack-joins-whole.md) | 1 | fixed |
| [traded-twins-pass-for-rerated](traded-twins-pass-for-rerated.md) | 1 | fixed |
| [transfer-by-api-keeps-sellers-keys](transfer-by-api-keeps-sellers-keys.md) | 1 | fixed |
| [trial-clock-undoes-meter-correction](trial-clock-undoes-meter-correction.md) | 1 | fixed |
| [trickle-of-inputs-skips-cycle](trickle-of-inputs-skips-cycle.md) | 1 | fixed |
| [tripped-converter-holds-voltage](tripped-converter-holds-voltage.md) | 1 | fixed |
| [tripped-tie-given-to-neighbour](tripped-tie-given-to-neighbour.md) | 1 | fixed |
| [two-names-close-open-breaker](two-names-close-open-breaker.md) | 1 | fixed |
| [two-rehearsal-disks-oust-live](two-rehearsal-disks-oust-live.md) | 1 | fixed |
| [two-stale-copies-forget](two-stale-copies-forget.md) | 1 | fixed |
| [type-column-empties-list](type-column-empties-list.md) | 1 | fixed |
| [undone-step-revives-older-list](undone-step-revives-older-list.md) | 1 | fixed |
| [unheld-island-called-secure](unheld-island-called-secure.md) | 1 | fixed |
| [unit-swap-called-lost-limit](unit-swap-called-lost-limit.md) | 1 | fixed |
| [unkeepable-supply-breaks-grid](unkeepable-supply-breaks-grid.md) | 1 | fixed |
| [unknown-charger-told-to-draw](unknown-charger-told-to-draw.md) | 1 | fixed |
| [unknown-plant-taken-for-chp](unknown-plant-taken-for-chp.md) | 1 | fixed |
| [unlike-controllers-run-apart](unlike-controllers-run-apart.md) | 1 | fixed |
| [unlisted-area-hides-overload](unlisted-area-hides-overload.md) | 1 | fixed |
| [unreachable-leader](unreachable-leader.md) | 1 | fixed |
| [unread-charger-stays-in-doubt](unread-charger-stays-in-doubt.md) | 1 | fixed |
| [unread-page-is-pruned](unread-page-is-pruned.md) | 1 | fixed |
| [unread-replies-fill-replica](unread-replies-fill-replica.md) | 1 | fixed |
| [unread-replies-kill-replicas](unread-replies-kill-replicas.md) | 1 | fixed |
| [unreadable-delivery-overwritten](unreadable-delivery-overwritten.md) | 1 | fixed |
| [unseen-charge-gives-way-to-older](unseen-charge-gives-way-to-older.md) | 1 | fixed |
| [unstated-supply-overloads](unstated-supply-overloads.md) | 1 | fixed |
| [unused-renewal-lets-copy-renew](unused-renewal-lets-copy-renew.md) | 1 | fixed |
| [unused-row-ends-wiped-hold](unused-row-ends-wiped-hold.md) | 1 | fixed |
| [unused-row-erases-others-point](unused-row-erases-others-point.md) | 1 | fixed |
| [unused-row-races-gateways-death](unused-row-races-gateways-death.md) | 1 | fixed |
| [unverifiable-period-gets-unbooked-outputs](unverifiable-period-gets-unbooked-outputs.md) | 1 | fixed |
| [unwritable-outputs-go-unbooked](unwritable-outputs-go-unbooked.md) | 1 | fixed |
| [upgrade-believes-cut-list](upgrade-believes-cut-list.md) | 1 | fixed |
| [upgrade-cuts-linked-list](upgrade-cuts-linked-list.md) | 1 | fixed |
| [upgrade-drops-outages](upgrade-drops-outages.md) | 1 | fixed |
| [upgrade-fills-gap-from-one-row](upgrade-fills-gap-from-one-row.md) | 1 | fixed |
| [upgrade-pause-changes-mean](upgrade-pause-changes-mean.md) | 1 | fixed |
| [upgraded-area-drops-late-rows](upgraded-area-drops-late-rows.md) | 1 | fixed |
| [upgraded-scheduler-revives-old-list](upgraded-scheduler-revives-old-list.md) | 1 | fixed |
| [upgraded-standby-revives-old-list](upgraded-standby-revives-old-list.md) | 1 | fixed |
| [void-leader](void-leader.md) | 1 | fixed |
| [volt-watt](volt-watt.md) | 1 | fixed |
| [waiting-standby-misses-deadline](waiting-standby-misses-deadline.md) | 1 | fixed |
| [watt-series-skews-responses](watt-series-skews-responses.md) | 1 | fixed |
| [whole-switch-files-stop-area](whole-switch-files-stop-area.md) | 1 | fixed |
| [wide-surplus-unproven](wide-surplus-unproven.md) | 1 | fixed |
| [wipe-forgets-open-breaker](wipe-forgets-open-breaker.md) | 1 | fixed |
| [wipe-forgets-removed-tie](wipe-forgets-removed-tie.md) | 1 | fixed |
| [wipe-lets-stale-point-overrule-row](wipe-lets-stale-point-overrule-row.md) | 1 | fixed |
| [wiped-replica-joins-trial](wiped-replica-joins-trial.md) | 1 | fixed |
| [wiped-state-forgets-charge](wiped-state-forgets-charge.md) | 1 | fixed |
| [wiped-while-running](wiped-while-running.md) | 1 | fixed |
| [withdrawn-outputs-count-as-held](withdrawn-outputs-count-as-held.md) | 1 | fixed |
| [withheld-outputs-booked-as-followed](withheld-outputs-booked-as-followed.md) | 1 | fixed |
| [written-out-line-end-empties-list](written-out-line-end-empties-list.md) | 1 | fixed |
| [wrong-clock-start-skips-cycles](wrong-clock-start-skips-cycles.md) | 1 | fixed |
| [zero-forecast-outranks-meter](zero-forecast-outranks-meter.md) | 1 | fixed |
| [zeroed-record-denied](zeroed-record-denied.md) | 1 | fixed |
| [zeroed-record-never-mended](zeroed-record-never-mended.md) | 1 | fixed |
| [abandoned-proof-displaces-right-one](abandoned-proof-displaces-right-one.md) | 2 | fixed |
| [abandoned-put-undoes-switch](abandoned-put-undoes-switch.md) | 2 | fixed |
| [add-tie-counts-twice](add-tie-counts-twice.md) | 2 | fixed |
| [add-tie-ignores-feeder](add-tie-ignores-feeder.md) | 2 | fixed |
| [aged-charge-file-idles-running-battery](aged-charge-file-idles-running-battery.md) | 2 | fixed |
| [agreeing-gateways-leave-tie-disputed](agreeing-gateways-leave-tie-disputed.md) | 2 | fixed |
| [alarms-vanish-when-silent](alarms-vanish-when-silent.md) | 2 | fixed |
| [answer-revives-old-reading](answer-revives-old-reading.md) | 2 | fixed |
| [api-hides-running-period](api-hides-running-period.md) | 2 | fixed |
| [appeal-outruns-budget](appeal-outruns-budget.md) | 2 | fixed |
| [appeal-takes-minutes](appeal-takes-minutes.md) | 2 | fixed |
| [appended-crl-is-ignored](appended-crl-is-ignored.md) | 2 | fixed |
| [archive-keeps-damage](archive-keeps-damage.md) | 2 | fixed |
| [archive-never-flows-back](archive-never-flows-back.md) | 2 | fixed |
| [area-page-loses-chosen-time](area-page-loses-chosen-time.md) | 2 | fixed |
| [area-runs-through-restore](area-runs-through-restore.md) | 2 | fixed |
| [areas-share-state](areas-share-state.md) | 2 | fixed |
| [audit-fails-during-upgrade](audit-fails-during-upgrade.md) | 2 | fixed |
| [audit-locks-out-old-area](audit-locks-out-old-area.md) | 2 | fixed |
| [backup-cannot-go-back](backup-cannot-go-back.md) | 2 | fixed |
| [backup-drops-last-meter-rows](backup-drops-last-meter-rows.md) | 2 | fixed |
| [backup-takes-other-cluster](backup-takes-other-cluster.md) | 2 | fixed |
| [bad-answer-floods-source](bad-answer-floods-source.md) | 2 | fixed |
| [bad-disk-keeps-area-from-standby](bad-disk-keeps-area-from-standby.md) | 2 | fixed |
| [bad-sector-stops-all](bad-sector-stops-all.md) | 2 | fixed |
| [bad-sector-stops-standbys-archive](bad-sector-stops-standbys-archive.md) | 2 | fixed |
| [balance-undoes-stop](balance-undoes-stop.md) | 2 | fixed |
| [band-ends-move-charge](band-ends-move-charge.md) | 2 | fixed |
| [bare-period-never-retried](bare-period-never-retried.md) | 2 | fixed |
| [bound-beaten](bound-beaten.md) | 2 | fixed |
| [bow-refuses-narrow-set](bow-refuses-narrow-set.md) | 2 | fixed |
| [broken-row-taken-for-title](broken-row-taken-for-title.md) | 2 | fixed |
| [bucket-keys-stay-behind](bucket-keys-stay-behind.md) | 2 | fixed |
| [busbar-change-called-renumbering](busbar-change-called-renumbering.md) | 2 | fixed |
| [busy-feed-blocks-handover](busy-feed-blocks-handover.md) | 2 | fixed |
| [buyer-reads-sellers-payments](buyer-reads-sellers-payments.md) | 2 | fixed |
| [calm-night-forces-full-q](calm-night-forces-full-q.md) | 2 | fixed |
| [capacitor-behind-pole-transformer](capacitor-behind-pole-transformer.md) | 2 | fixed |
| [capacitor-refused](capacitor-refused.md) | 2 | fixed |
| [certified-exchange-refused-for-tap-step](certified-exchange-refused-for-tap-step.md) | 2 | fixed |
| [charge-file-idles-read-battery](charge-file-idles-read-battery.md) | 2 | fixed |
| [charger-reading-forgotten](charger-reading-forgotten.md) | 2 | fixed |
| [chp-limit-outside-outer](chp-limit-outside-outer.md) | 2 | fixed |
| [chp-past-its-limit](chp-past-its-limit.md) | 2 | fixed |
| [clashing-supplies-drop-both](clashing-supplies-drop-both.md) | 2 | fixed |
| [clock-set-right-idles-batteries](clock-set-right-idles-batteries.md) | 2 | fixed |
| [commented-out-device-counts](commented-out-device-counts.md) | 2 | fixed |
| [console-misses-late-opening](console-misses-late-opening.md) | 2 | fixed |
| [console-revoked-false-alarms](console-revoked-false-alarms.md) | 2 | fixed |
| [converted-dc-line-runs-one-way](converted-dc-line-runs-one-way.md) | 2 | fixed |
| [correction-accepted-and-dropped](correction-accepted-and-dropped.md) | 2 | fixed |
| [correction-waits-for-backlog](correction-waits-for-backlog.md) | 2 | fixed |
| [corrections-wait-ever-longer](corrections-wait-ever-longer.md) | 2 | fixed |
| [cost-hides-a-penalty](cost-hides-a-penalty.md) | 2 | fixed |
| [cost-jumps-with-penalties](cost-jumps-with-penalties.md) | 2 | fixed |
| [costs-comma-cuts-price](costs-comma-cuts-price.md) | 2 | fixed |
| [coupler-out-overload](coupler-out-overload.md) | 2 | fixed |
| [covered-charge-false-outer](covered-charge-false-outer.md) | 2 | fixed |
| [creased-set-not-dispatched](creased-set-not-dispatched.md) | 2 | fixed |
| [curves-leave-no-room](curves-leave-no-room.md) | 2 | fixed |
| [curves-refuse-calm-night](curves-refuse-calm-night.md) | 2 | fixed |
| [curves-slow-refusal](curves-slow-refusal.md) | 2 | fixed |
| [cut-list-disputes-revision](cut-list-disputes-revision.md) | 2 | fixed |
| [cut-off-area-follows-leap](cut-off-area-follows-leap.md) | 2 | fixed |
| [cut-off-fills-own-disk](cut-off-fills-own-disk.md) | 2 | fixed |
| [cut-off-scheduler-serves-old-outputs](cut-off-scheduler-serves-old-outputs.md) | 2 | fixed |
| [damaged-page-lets-backup-go-back](damaged-page-lets-backup-go-back.md) | 2 | fixed |
| [damaged-page-reused](damaged-page-reused.md) | 2 | fixed |
| [damaged-token-stops-area](damaged-token-stops-area.md) | 2 | fixed |
| [day-hides-overload](day-hides-overload.md) | 2 | fixed |
| [dead-area-gets-setpoints](dead-area-gets-setpoints.md) | 2 | fixed |
| [dead-area-hides-avoidable-overload](dead-area-hides-avoidable-overload.md) | 2 | fixed |
| [dead-bus-area-dispatched](dead-bus-area-dispatched.md) | 2 | fixed |
| [deep-surplus-misses-deadline](deep-surplus-misses-deadline.md) | 2 | fixed |
| [deliver-as-root-is-lost](deliver-as-root-is-lost.md) | 2 | fixed |
| [deliver-refuses-meter-correction](deliver-refuses-meter-correction.md) | 2 | fixed |
| [delivered-typo-skips-every-cycle](delivered-typo-skips-every-cycle.md) | 2 | fixed |
| [dispatch-misses-exchange](dispatch-misses-exchange.md) | 2 | fixed |
| [dispute-freezes-fallback](dispute-freezes-fallback.md) | 2 | fixed |
| [distant-dispatch-missed](distant-dispatch-missed.md) | 2 | fixed |
| [doubt-pays-held-energy-again](doubt-pays-held-energy-again.md) | 2 | fixed |
| [draft-lacks-ties](draft-lacks-ties.md) | 2 | fixed |
| [drill-fails-on-curves-and-weather](drill-fails-on-curves-and-weather.md) | 2 | fixed |
| [droop-curve-refuses-area](droop-curve-refuses-area.md) | 2 | fixed |
| [early-buyer-rewrites-sellers-periods](early-buyer-rewrites-sellers-periods.md) | 2 | fixed |
| [edit-hides-angle](edit-hides-angle.md) | 2 | fixed |
| [edit-hides-low-voltage](edit-hides-low-voltage.md) | 2 | fixed |
| [edited-limits-pass-old-summary](edited-limits-pass-old-summary.md) | 2 | fixed |
| [edited-schedule-hides-collapse](edited-schedule-hides-collapse.md) | 2 | fixed |
| [edited-schedule-misreports-flows](edited-schedule-misreports-flows.md) | 2 | fixed |
| [emergency-ratings-lifted-unnoticed](emergency-ratings-lifted-unnoticed.md) | 2 | fixed |
| [emptied-list-cuts-off-feed](emptied-list-cuts-off-feed.md) | 2 | fixed |
| [emptied-list-refused-for-passed-column](emptied-list-refused-for-passed-column.md) | 2 | fixed |
| [empty-copy-calls-valid-list-invalid](empty-copy-calls-valid-list-invalid.md) | 2 | fixed |
| [empty-object-stops-archive-store](empty-object-stops-archive-store.md) | 2 | fixed |
| [end-charge-curtails-wind](end-charge-curtails-wind.md) | 2 | fixed |
| [ended-alarm-idles-batteries](ended-alarm-idles-batteries.md) | 2 | fixed |
| [enrol-replaces-held-reading](enrol-replaces-held-reading.md) | 2 | fixed |
| [epoch-seconds-taken-for-steps](epoch-seconds-taken-for-steps.md) | 2 | fixed |
| [events-miss-last-withdrawal](events-miss-last-withdrawal.md) | 2 | fixed |
| [explain-denies-binding-line](explain-denies-binding-line.md) | 2 | fixed |
| [explain-ignores-config](explain-ignores-config.md) | 2 | fixed |
| [explain-misses-fallback](explain-misses-fallback.md) | 2 | fixed |
| [export-differs-from-screen](export-differs-from-screen.md) | 2 | fixed |
| [export-limit-empties-set](export-limit-empties-set.md) | 2 | fixed |
| [export-limit-refuses-curve-plant](export-limit-refuses-curve-plant.md) | 2 | fixed |
| [failed-renewals-revoke-good-one](failed-renewals-revoke-good-one.md) | 2 | fixed |
| [failure-contradicts-grpc-status](failure-contradicts-grpc-status.md) | 2 | fixed |
| [fallback-address-changes-view](fallback-address-changes-view.md) | 2 | fixed |
| [fallback-clamped-silently](fallback-clamped-silently.md) | 2 | fixed |
| [fallback-fails-inside-set](fallback-fails-inside-set.md) | 2 | fixed |
| [falling-forecast-waives-room](falling-forecast-waives-room.md) | 2 | fixed |
| [far-scheduler-idle](far-scheduler-idle.md) | 2 | fixed |
| [fast-boot-reading-believed](fast-boot-reading-believed.md) | 2 | fixed |
| [fast-clock-leaves-stores-idle](fast-clock-leaves-stores-idle.md) | 2 | fixed |
| [fast-clock-lifts-deadline](fast-clock-lifts-deadline.md) | 2 | fixed |
| [fast-clock-loss-outlasts-restart](fast-clock-loss-outlasts-restart.md) | 2 | fixed |
| [fast-clock-move-idles-batteries](fast-clock-move-idles-batteries.md) | 2 | fixed |
| [fast-clock-overdraws](fast-clock-overdraws.md) | 2 | fixed |
| [fast-meter-clock](fast-meter-clock.md) | 2 | fixed |
| [fast-prover-has-last-word](fast-prover-has-last-word.md) | 2 | fixed |
| [feasible-day-refused](feasible-day-refused.md) | 2 | fixed |
| [first-device-has-no-point](first-device-has-no-point.md) | 2 | fixed |
| [fitted-curve-forces-output](fitted-curve-forces-output.md) | 2 | fixed |
| [fixed-export-refused](fixed-export-refused.md) | 2 | fixed |
| [fixed-substation-stills-feeder-taps](fixed-substation-stills-feeder-taps.md) | 2 | fixed |
| [flapping-tie-blocks-result](flapping-tie-blocks-result.md) | 2 | fixed |
| [follower-clock-denies-client](follower-clock-denies-client.md) | 2 | fixed |
| [forecast-in-kw-redispatches-grid](forecast-in-kw-redispatches-grid.md) | 2 | fixed |
| [forecast-loses-load-column](forecast-loses-load-column.md) | 2 | fixed |
| [form-again-claims-all](form-again-claims-all.md) | 2 | fixed |
| [fraction-spoils-whole-period](fraction-spoils-whole-period.md) | 2 | fixed |
| [fresh-proof-called-damaged](fresh-proof-called-damaged.md) | 2 | fixed |
| [fuelled-plant-taken-for-wind](fuelled-plant-taken-for-wind.md) | 2 | fixed |
| [full-disk-keeps-old-schedule](full-disk-keeps-old-schedule.md) | 2 | fixed |
| [full-machine-counts-as-standby](full-machine-counts-as-standby.md) | 2 | fixed |
| [full-summary-voids-frozen-coarse](full-summary-voids-frozen-coarse.md) | 2 | fixed |
| [further-facet-hides-from-error](further-facet-hides-from-error.md) | 2 | fixed |
| [future-charge-believed](future-charge-believed.md) | 2 | fixed |
| [future-meter-row-hides-right-ones](future-meter-row-hides-right-ones.md) | 2 | fixed |
| [future-reading-voids-period](future-reading-voids-period.md) | 2 | fixed |
| [future-row-believed-in-next-file](future-row-believed-in-next-file.md) | 2 | fixed |
| [future-row-returns-after-a-gap](future-row-returns-after-a-gap.md) | 2 | fixed |
| [gateway-drops-oldest-samples](gateway-drops-oldest-samples.md) | 2 | fixed |
| [gateway-erases-late-rows](gateway-erases-late-rows.md) | 2 | fixed |
| [gateway-has-no-revocation](gateway-has-no-revocation.md) | 2 | fixed |
| [gateway-link-loss-unseen](gateway-link-loss-unseen.md) | 2 | fixed |
| [gateway-readings-cannot-be-corrected](gateway-readings-cannot-be-corrected.md) | 2 | fixed |
| [gateway-readings-weighted-backwards](gateway-readings-weighted-backwards.md) | 2 | fixed |
| [glance-keeps-outputs](glance-keeps-outputs.md) | 2 | fixed |
| [going-back-drops-outages](going-back-drops-outages.md) | 2 | fixed |
| [going-back-silences-gateway](going-back-silences-gateway.md) | 2 | fixed |
| [going-back-to-0-4-drops-outage](going-back-to-0-4-drops-outage.md) | 2 | fixed |
| [guard-within-margin-dropped](guard-within-margin-dropped.md) | 2 | fixed |
| [handover-keeps-old-operator](handover-keeps-old-operator.md) | 2 | fixed |
| [handover-refusal-voids-outputs](handover-refusal-voids-outputs.md) | 2 | fixed |
| [handover-slow-clock](handover-slow-clock.md) | 2 | fixed |
| [held-answers-lift-deadline](held-answers-lift-deadline.md) | 2 | fixed |
| [held-charger-clip-forgiven](held-charger-clip-forgiven.md) | 2 | fixed |
| [held-exchange-voids-result](held-exchange-voids-result.md) | 2 | fixed |
| [held-firm-below-least](held-firm-below-least.md) | 2 | fixed |
| [held-up-cycle-takes-older-reading](held-up-cycle-takes-older-reading.md) | 2 | fixed |
| [hopeless-reserve-costs-others](hopeless-reserve-costs-others.md) | 2 | fixed |
| [hopeless-search-holds-up](hopeless-search-holds-up.md) | 2 | fixed |
| [hung-disk-keeps-area](hung-disk-keeps-area.md) | 2 | fixed |
| [hung-follower-blinds-scheduler](hung-follower-blinds-scheduler.md) | 2 | fixed |
| [hung-inputs-raise-no-fault](hung-inputs-raise-no-fault.md) | 2 | fixed |
| [hung-scheduler-serves-old-outputs](hung-scheduler-serves-old-outputs.md) | 2 | fixed |
| [hung-state-stops-results](hung-state-stops-results.md) | 2 | fixed |
| [hunting-taps-leave-band](hunting-taps-leave-band.md) | 2 | fixed |
| [hurried-schedule-breaks-ramps-for-security](hurried-schedule-breaks-ramps-for-security.md) | 2 | fixed |
| [hurried-schedule-passes-ramps](hurried-schedule-passes-ramps.md) | 2 | fixed |
| [hurried-solve-keeps-violation](hurried-solve-keeps-violation.md) | 2 | fixed |
| [idle-connections-blind-area](idle-connections-blind-area.md) | 2 | fixed |
| [import-cuts-plant](import-cuts-plant.md) | 2 | fixed |
| [import-ignores-enforced-limits](import-ignores-enforced-limits.md) | 2 | fixed |
| [import-limit-refused](import-limit-refused.md) | 2 | fixed |
| [import-misdates-time-column](import-misdates-time-column.md) | 2 | fixed |
| [import-outage-keeps-q](import-outage-keeps-q.md) | 2 | fixed |
| [interrogation-sends-cycle-early](interrogation-sends-cycle-early.md) | 2 | fixed |
| [issue-replaces-other-identity](issue-replaces-other-identity.md) | 2 | fixed |
| [jump-books-future-clips](jump-books-future-clips.md) | 2 | fixed |
| [jump-of-a-week-idles-batteries](jump-of-a-week-idles-batteries.md) | 2 | fixed |
| [kill-costs-failed-period-its-outputs](kill-costs-failed-period-its-outputs.md) | 2 | fixed |
| [kill-revives-restated-row](kill-revives-restated-row.md) | 2 | fixed |
| [knee-spoils-recorded-flow](knee-spoils-recorded-flow.md) | 2 | fixed |
| [lagging-source-drops-meter-events](lagging-source-drops-meter-events.md) | 2 | fixed |
| [large-battery-always-falls-back](large-battery-always-falls-back.md) | 2 | fixed |
| [large-contingency-outlasts-deadline](large-contingency-outlasts-deadline.md) | 2 | fixed |
| [large-submits-hold-up-others](large-submits-hold-up-others.md) | 2 | fixed |
| [largest-grid-ends-hurried](largest-grid-ends-hurried.md) | 2 | fixed |
| [last-date-crashes-both-schedulers](last-date-crashes-both-schedulers.md) | 2 | fixed |
| [last-quarter-kills-all](last-quarter-kills-all.md) | 2 | fixed |
| [late-change-of-members](late-change-of-members.md) | 2 | fixed |
| [late-close-overtakes-delay](late-close-overtakes-delay.md) | 2 | fixed |
| [late-forecast-adds-no-rows](late-forecast-adds-no-rows.md) | 2 | fixed |
| [late-machine-blinds-gateway-after-restore](late-machine-blinds-gateway-after-restore.md) | 2 | fixed |
| [late-news-clamped](late-news-clamped.md) | 2 | fixed |
| [late-pass-counts-lost-minutes](late-pass-counts-lost-minutes.md) | 2 | fixed |
| [late-pass-has-no-outputs](late-pass-has-no-outputs.md) | 2 | fixed |
| [late-reading-undoes-fast-meter](late-reading-undoes-fast-meter.md) | 2 | fixed |
| [late-reading-unpays-other-area](late-reading-unpays-other-area.md) | 2 | fixed |
| [late-result-stalls-area](late-result-stalls-area.md) | 2 | fixed |
| [late-switch-moves-section](late-switch-moves-section.md) | 2 | fixed |
| [late-tags-drop-meter-values](late-tags-drop-meter-values.md) | 2 | fixed |
| [late-withdrawal-costs-solve](late-withdrawal-costs-solve.md) | 2 | fixed |
| [later-outputs-outlast-their-charge](later-outputs-outlast-their-charge.md) | 2 | fixed |
| [later-reading-drops-gateways-backlog](later-reading-drops-gateways-backlog.md) | 2 | fixed |
| [leap-dates-added-tie](leap-dates-added-tie.md) | 2 | fixed |
| [learner-looks-like-voter](learner-looks-like-voter.md) | 2 | fixed |
| [light-load-stalls-solve](light-load-stalls-solve.md) | 2 | fixed |
| [listed-regulator-unchecked](listed-regulator-unchecked.md) | 2 | fixed |
| [listing-a-machine-blinds-gateway](listing-a-machine-blinds-gateway.md) | 2 | fixed |
| [live-area-puts-off-its-trade](live-area-puts-off-its-trade.md) | 2 | fixed |
| [live-files-gone-drops-outages](live-files-gone-drops-outages.md) | 2 | fixed |
| [live-wipe-never-recovers](live-wipe-never-recovers.md) | 2 | fixed |
| [load-error-refuses-area](load-error-refuses-area.md) | 2 | fixed |
| [locked-bucket-takes-nothing](locked-bucket-takes-nothing.md) | 2 | fixed |
| [lone-future-meter-row-taken](lone-future-meter-row-taken.md) | 2 | fixed |
| [lone-moved-replica-is-forgotten](lone-moved-replica-is-forgotten.md) | 2 | fixed |
| [lone-vsc-station-dropped](lone-vsc-station-dropped.md) | 2 | fixed |
| [long-day-runs-out-of-files](long-day-runs-out-of-files.md) | 2 | fixed |
| [long-id-gets-no-standby](long-id-gets-no-standby.md) | 2 | fixed |
| [long-lead-set-feeder](long-lead-set-feeder.md) | 2 | fixed |
| [long-meter-file-delays-outage](long-meter-file-delays-outage.md) | 2 | fixed |
| [long-orders-stall-scheduler](long-orders-stall-scheduler.md) | 2 | fixed |
| [long-outage-list-stalls-new-case](long-outage-list-stalls-new-case.md) | 2 | fixed |
| [long-queue-holds-other-operators](long-queue-holds-other-operators.md) | 2 | fixed |
| [long-week-runs-out-of-files](long-week-runs-out-of-files.md) | 2 | fixed |
| [loss-overwrites-archive](loss-overwrites-archive.md) | 2 | fixed |
| [losses-cut-outer](losses-cut-outer.md) | 2 | fixed |
| [lost-disk-disables-standby](lost-disk-disables-standby.md) | 2 | fixed |
| [lost-files-cost-standby-readings](lost-files-cost-standby-readings.md) | 2 | fixed |
| [lost-move-hides-all-history](lost-move-hides-all-history.md) | 2 | fixed |
| [lost-object-raises-no-alarm](lost-object-raises-no-alarm.md) | 2 | fixed |
| [lost-payload-and-dead-replica](lost-payload-and-dead-replica.md) | 2 | fixed |
| [lost-share-leaks-threads](lost-share-leaks-threads.md) | 2 | fixed |
| [lost-state-drops-running-silently](lost-state-drops-running-silently.md) | 2 | fixed |
| [lost-tap-changer-keeps-supply](lost-tap-changer-keeps-supply.md) | 2 | fixed |
| [lot-with-reading-is-never-taken](lot-with-reading-is-never-taken.md) | 2 | fixed |
| [lower-ratings-called-renumbering](lower-ratings-called-renumbering.md) | 2 | fixed |
| [m-table-name-hides-limits](m-table-name-hides-limits.md) | 2 | fixed |
| [magnetising-overload](magnetising-overload.md) | 2 | fixed |
| [manifest-with-bus-stops-area](manifest-with-bus-stops-area.md) | 2 | fixed |
| [many-next-forecasts-skip-cycle](many-next-forecasts-skip-cycle.md) | 2 | fixed |
| [margin-shown-as-savings](margin-shown-as-savings.md) | 2 | fixed |
| [mark-keeps-wild-reading](mark-keeps-wild-reading.md) | 2 | fixed |
| [mat-sheds-refused-limits](mat-sheds-refused-limits.md) | 2 | fixed |
| [mended-outages-block-their-network](mended-outages-block-their-network.md) | 2 | fixed |
| [mended-outputs-lack-room](mended-outputs-lack-room.md) | 2 | fixed |
| [mended-refusal-sticks](mended-refusal-sticks.md) | 2 | fixed |
| [misread-lets-new-faults-in](misread-lets-new-faults-in.md) | 2 | fixed |
| [miss-blows-up-in-meshes](miss-blows-up-in-meshes.md) | 2 | fixed |
| [missed-gate-hides-overload](missed-gate-hides-overload.md) | 2 | fixed |
| [missing-result-no-alarm](missing-result-no-alarm.md) | 2 | fixed |
| [misspelt-limit-ignored](misspelt-limit-ignored.md) | 2 | fixed |
| [mistyped-tie-is-for-ever](mistyped-tie-is-for-ever.md) | 2 | fixed |
| [most-room-sorts-by-reach](most-room-sorts-by-reach.md) | 2 | fixed |
| [move-deletes-own-files](move-deletes-own-files.md) | 2 | fixed |
| [move-deletes-restored-archive](move-deletes-restored-archive.md) | 2 | fixed |
| [move-ends-hold-for-unread-list](move-ends-hold-for-unread-list.md) | 2 | fixed |
| [move-forgets-old-answers](move-forgets-old-answers.md) | 2 | fixed |
| [moved-section-is-paid](moved-section-is-paid.md) | 2 | fixed |
| [mvar-reported-as-mw](mvar-reported-as-mw.md) | 2 | fixed |
| [named-source-dialled-in-clear](named-source-dialled-in-clear.md) | 2 | fixed |
| [narrow-uplink-never-saves](narrow-uplink-never-saves.md) | 2 | fixed |
| [nearest-safe-is-far](nearest-safe-is-far.md) | 2 | fixed |
| [negative-reactance-fails-check](negative-reactance-fails-check.md) | 2 | fixed |
| [netted-bus-voids-results](netted-bus-voids-results.md) | 2 | fixed |
| [new-archive-store-lacks-proofs](new-archive-store-lacks-proofs.md) | 2 | fixed |
| [new-area-denied-on-its-way](new-area-denied-on-its-way.md) | 2 | fixed |
| [new-device-has-no-point](new-device-has-no-point.md) | 2 | fixed |
| [new-network-voids-right-reading](new-network-voids-right-reading.md) | 2 | fixed |
| [new-pool-key-blinds-gateway](new-pool-key-blinds-gateway.md) | 2 | fixed |
| [new-price-drops-forecast-rows](new-price-drops-forecast-rows.md) | 2 | fixed |
| [no-margin](no-margin.md) | 2 | fixed |
| [no-reactive-set-is-a-point](no-reactive-set-is-a-point.md) | 2 | fixed |
| [notes-stop-upgraded-area](notes-stop-upgraded-area.md) | 2 | fixed |
| [number-in-title-refuses-forecast](number-in-title-refuses-forecast.md) | 2 | fixed |
| [old-backup-holds-upgraded-pair](old-backup-holds-upgraded-pair.md) | 2 | fixed |
| [old-date-hides-cut](old-date-hides-cut.md) | 2 | fixed |
| [old-disk-console-expires](old-disk-console-expires.md) | 2 | fixed |
| [old-disk-scheduler-expires](old-disk-scheduler-expires.md) | 2 | fixed |
| [old-disk-spreads-old-config](old-disk-spreads-old-config.md) | 2 | fixed |
| [old-disk-standby-expires](old-disk-standby-expires.md) | 2 | fixed |
| [old-list-revives-ended-outage](old-list-revives-ended-outage.md) | 2 | fixed |
| [old-reading-replaces-new](old-reading-replaces-new.md) | 2 | fixed |
| [old-schedule-read-in-other-bytes](old-schedule-read-in-other-bytes.md) | 2 | fixed |
| [old-sweep-spares-sellers-key](old-sweep-spares-sellers-key.md) | 2 | fixed |
| [one-bad-gauge-stops-area](one-bad-gauge-stops-area.md) | 2 | fixed |
| [one-charger-reading-ends-summaries](one-charger-reading-ends-summaries.md) | 2 | fixed |
| [one-clock-blocks-power-up](one-clock-blocks-power-up.md) | 2 | fixed |
| [one-fallback-leaves-hours-insecure](one-fallback-leaves-hours-insecure.md) | 2 | fixed |
| [one-miss-forces-stopgap](one-miss-forces-stopgap.md) | 2 | fixed |
| [one-replica-confirms-wrong-clock](one-replica-confirms-wrong-clock.md) | 2 | fixed |
| [one-spike-jams-gateway-meter](one-spike-jams-gateway-meter.md) | 2 | fixed |
| [only-voter-closes-no-gate](only-voter-closes-no-gate.md) | 2 | fixed |
| [optimal-short-of-published-savings](optimal-short-of-published-savings.md) | 2 | fixed |
| [order-after-gate-ignored](order-after-gate-ignored.md) | 2 | fixed |
| [order-shown-as-saving](order-shown-as-saving.md) | 2 | fixed |
| [outer-cut-by-cautious-limits](outer-cut-by-cautious-limits.md) | 2 | fixed |
| [outer-facets-hang-console](outer-facets-hang-console.md) | 2 | fixed |
| [outer-leaves-out-last-tap](outer-leaves-out-last-tap.md) | 2 | fixed |
| [outputs-left-behind](outputs-left-behind.md) | 2 | fixed |
| [outvoted-clock-lifts-deadline](outvoted-clock-lifts-deadline.md) | 2 | fixed |
| [overload-blamed-on-supplies](overload-blamed-on-supplies.md) | 2 | fixed |
| [overloaded-day-outlasts-deadline](overloaded-day-outlasts-deadline.md) | 2 | fixed |
| [override-holds-running-neighbours](override-holds-running-neighbours.md) | 2 | fixed |
| [override-lowers-incarnation](override-lowers-incarnation.md) | 2 | fixed |
| [override-turns-empty-replica-away](override-turns-empty-replica-away.md) | 2 | an upgrade step |
| [oversized-entry-fills-memory](oversized-entry-fills-memory.md) | 2 | fixed |
| [overtaken-pass-no-outputs](overtaken-pass-no-outputs.md) | 2 | fixed |
| [owner-column-refused](owner-column-refused.md) | 2 | fixed |
| [partial-put-counts-as-whole](partial-put-counts-as-whole.md) | 2 | fixed |
| [paused-scheduler-publishes-late](paused-scheduler-publishes-late.md) | 2 | fixed |
| [peak-between-samples-missed](peak-between-samples-missed.md) | 2 | fixed |
| [penalties-shown-as-money](penalties-shown-as-money.md) | 2 | fixed |
| [phantom-revocation](phantom-revocation.md) | 2 | fixed |
| [pinned-day-never-old](pinned-day-never-old.md) | 2 | fixed |
| [pinned-plant-fails-check](pinned-plant-fails-check.md) | 2 | fixed |
| [plain-outputs-lack-room](plain-outputs-lack-room.md) | 2 | fixed |
| [plain-outputs-pass-exchange-limit](plain-outputs-pass-exchange-limit.md) | 2 | fixed |
| [plan-overloads-pass-plants-limits](plan-overloads-pass-plants-limits.md) | 2 | fixed |
| [pool-hides-standby-without-proofs](pool-hides-standby-without-proofs.md) | 2 | fixed |
| [power-cut-stops-schedulers](power-cut-stops-schedulers.md) | 2 | fixed |
| [pp2-other-meaning](pp2-other-meaning.md) | 2 | fixed |
| [pp3-second-tap](pp3-second-tap.md) | 2 | fixed |
| [prepared-forecast-withdraws-outputs](prepared-forecast-withdraws-outputs.md) | 2 | fixed |
| [prices-differ](prices-differ.md) | 2 | fixed |
| [published-after-deadline](published-after-deadline.md) | 2 | fixed |
| [pump-floor-counts-as-zero](pump-floor-counts-as-zero.md) | 2 | fixed |
| [put-accepts-refused-input](put-accepts-refused-input.md) | 2 | fixed |
| [put-accepts-unknown-feeder](put-accepts-unknown-feeder.md) | 2 | fixed |
| [put-holds-up-folder](put-holds-up-folder.md) | 2 | fixed |
| [put-takes-older-reading](put-takes-older-reading.md) | 2 | fixed |
| [python-repeat-undoes-hold](python-repeat-undoes-hold.md) | 2 | fixed |
| [python-short-timeout-sticks](python-short-timeout-sticks.md) | 2 | fixed |
| [python-unavailable-took-effect](python-unavailable-took-effect.md) | 2 | fixed |
| [q-of-u-plant-outside-outer](q-of-u-plant-outside-outer.md) | 2 | fixed |
| [quick-restarts-hide-dead-area](quick-restarts-hide-dead-area.md) | 2 | fixed |
| [quick-roll-loses-last-row](quick-roll-loses-last-row.md) | 2 | fixed |
| [ramps-dropped-past-10000-buses](ramps-dropped-past-10000-buses.md) | 2 | fixed |
| [rare-tap-step-refusal](rare-tap-step-refusal.md) | 2 | fixed |
| [rated-coupler-refused](rated-coupler-refused.md) | 2 | fixed |
| [raw-emergency-rating-dropped](raw-emergency-rating-dropped.md) | 2 | fixed |
| [raw-link-to-dead-bus-carries](raw-link-to-dead-bus-carries.md) | 2 | fixed |
| [raw-plant-told-to-absorb](raw-plant-told-to-absorb.md) | 2 | fixed |
| [raw-records-after-end-ignored](raw-records-after-end-ignored.md) | 2 | fixed |
| [reactive-study-ignores-capability-curve](reactive-study-ignores-capability-curve.md) | 2 | fixed |
| [reading-before-switch-dropped](reading-before-switch-dropped.md) | 2 | fixed |
| [reading-discards-coarse-summary](reading-discards-coarse-summary.md) | 2 | fixed |
| [receipt-of-removed-tie-stops-area](receipt-of-removed-tie-stops-area.md) | 2 | fixed |
| [receive-gives-up-early](receive-gives-up-early.md) | 2 | fixed |
| [recover-is-forgotten](recover-is-forgotten.md) | 2 | fixed |
| [redated-folder-undoes-delivery](redated-folder-undoes-delivery.md) | 2 | fixed |
| [refreeze-drops-late-alarm](refreeze-drops-late-alarm.md) | 2 | fixed |
| [refused-forecasts-delay-outage](refused-forecasts-delay-outage.md) | 2 | fixed |
| [refused-list-freezes-fallback](refused-list-freezes-fallback.md) | 2 | fixed |
| [refused-meter-never-ages](refused-meter-never-ages.md) | 2 | fixed |
| [refused-spike-voids-period](refused-spike-voids-period.md) | 2 | fixed |
| [refused-start-blanks-others-outputs](refused-start-blanks-others-outputs.md) | 2 | fixed |
| [regulator-bank-outside-outer](regulator-bank-outside-outer.md) | 2 | fixed |
| [regulator-step-underrated](regulator-step-underrated.md) | 2 | fixed |
| [rehearsal-boots-oust-live](rehearsal-boots-oust-live.md) | 2 | fixed |
| [rehearsal-displaces-stored-proof](rehearsal-displaces-stored-proof.md) | 2 | fixed |
| [rehearsal-gives-up-contingency](rehearsal-gives-up-contingency.md) | 2 | fixed |
| [rehearsal-gives-up-room](rehearsal-gives-up-room.md) | 2 | fixed |
| [rehearsal-landmark-stops-live](rehearsal-landmark-stops-live.md) | 2 | fixed |
| [rehearsal-renewal-locks-out](rehearsal-renewal-locks-out.md) | 2 | fixed |
| [reimported-plant-meets-old-row](reimported-plant-meets-old-row.md) | 2 | fixed |
| [removed-tie-stops-area](removed-tie-stops-area.md) | 2 | fixed |
| [renamed-network-in-subfolder-unread](renamed-network-in-subfolder-unread.md) | 2 | fixed |
| [repeated-reading-is-dated-later](repeated-reading-is-dated-later.md) | 2 | fixed |
| [replaced-machine-claims-area](replaced-machine-claims-area.md) | 2 | fixed |
| [replay-keeps-older-event](replay-keeps-older-event.md) | 2 | fixed |
| [replica-starts-on-backup](replica-starts-on-backup.md) | 2 | fixed |
| [report-unavailable-took-effect](report-unavailable-took-effect.md) | 2 | fixed |
| [rescaled-load-meets-old-row](rescaled-load-meets-old-row.md) | 2 | fixed |
| [resent-readings-never-refill](resent-readings-never-refill.md) | 2 | fixed |
| [restart-blocks-renumbered-network](restart-blocks-renumbered-network.md) | 2 | fixed |
| [restart-ends-conflict-alarm](restart-ends-conflict-alarm.md) | 2 | fixed |
| [restart-in-a-tie-lifts-deadline](restart-in-a-tie-lifts-deadline.md) | 2 | fixed |
| [restart-in-storm-stalls-summaries](restart-in-storm-stalls-summaries.md) | 2 | fixed |
| [restart-out-of-touch-withdraws-outputs](restart-out-of-touch-withdraws-outputs.md) | 2 | fixed |
| [restated-load-first-meets-old-row](restated-load-first-meets-old-row.md) | 2 | fixed |
| [restore-disputes-added-tie](restore-disputes-added-tie.md) | 2 | fixed |
| [restore-drops-sound-summaries](restore-drops-sound-summaries.md) | 2 | fixed |
| [restore-falls-back-to-old-log](restore-falls-back-to-old-log.md) | 2 | fixed |
| [restore-forgets-master](restore-forgets-master.md) | 2 | fixed |
| [restore-locks-out-standby](restore-locks-out-standby.md) | 2 | fixed |
| [restore-then-revoke-locks-out](restore-then-revoke-locks-out.md) | 2 | fixed |
| [restore-waits-for-replaced](restore-waits-for-replaced.md) | 2 | fixed, by one more step in the manual |
| [restored-folder-undoes-delivery](restored-folder-undoes-delivery.md) | 2 | fixed |
| [restored-pool-waits-for-no-standby](restored-pool-waits-for-no-standby.md) | 2 | fixed |
| [restored-standby-lacks-meter-log](restored-standby-lacks-meter-log.md) | 2 | fixed |
| [resumed-solve-keeps-old-limits](resumed-solve-keeps-old-limits.md) | 2 | fixed |
| [retired-area-drops-older-rows](retired-area-drops-older-rows.md) | 2 | fixed |
| [retired-gateway-holds-restored-pair](retired-gateway-holds-restored-pair.md) | 2 | fixed |
| [retired-proof-misses-store](retired-proof-misses-store.md) | 2 | fixed |
| [retired-shown-on-fallback](retired-shown-on-fallback.md) | 2 | fixed |
| [returned-store-told-to-pump](returned-store-told-to-pump.md) | 2 | fixed |
| [returned-unit-ignores-its-meter](returned-unit-ignores-its-meter.md) | 2 | fixed |
| [returning-copy-archives-damaged-pages](returning-copy-archives-damaged-pages.md) | 2 | fixed |
| [returning-machine-disputes-tie](returning-machine-disputes-tie.md) | 2 | fixed |
| [returning-replica-erases-last-copy](returning-replica-erases-last-copy.md) | 2 | fixed |
| [returning-replica-revives-dead-area](returning-replica-revives-dead-area.md) | 2 | fixed |
| [returning-standby-takes-stored-name](returning-standby-takes-stored-name.md) | 2 | fixed |
| [returning-unit-false-ramp-violation](returning-unit-false-ramp-violation.md) | 2 | fixed |
| [revoke-half-done-in-upgrade](revoke-half-done-in-upgrade.md) | 2 | fixed |
| [revoke-needs-a-record](revoke-needs-a-record.md) | 2 | fixed |
| [revoked-area-hangs-on-disk](revoked-area-hangs-on-disk.md) | 2 | fixed |
| [revoked-intermediate-still-trusted](revoked-intermediate-still-trusted.md) | 2 | fixed |
| [revoked-replica-kept-too-long](revoked-replica-kept-too-long.md) | 2 | fixed |
| [right-clock-keeps-old-correction](right-clock-keeps-old-correction.md) | 2 | fixed |
| [rigid-line-collapses-period](rigid-line-collapses-period.md) | 2 | fixed |
| [ring-summary-fails-check](ring-summary-fails-check.md) | 2 | fixed |
| [ring-turns-shortfall-into-q](ring-turns-shortfall-into-q.md) | 2 | fixed |
| [rolling-restart-blocks-correction](rolling-restart-blocks-correction.md) | 2 | fixed |
| [rolling-restart-hides-dead-area](rolling-restart-hides-dead-area.md) | 2 | fixed |
| [rolling-trade-loses-value](rolling-trade-loses-value.md) | 2 | fixed |
| [room-is-loose](room-is-loose.md) | 2 | fixed |
| [room-omits-unused-energy](room-omits-unused-energy.md) | 2 | fixed |
| [room-outranks-security-for-good](room-outranks-security-for-good.md) | 2 | fixed |
| [rotation-after-restore-locks-out](rotation-after-restore-locks-out.md) | 2 | an upgrade step |
| [rotation-strands-returning-copy](rotation-strands-returning-copy.md) | 2 | fixed |
| [saturated-machine-stalls-areas](saturated-machine-stalls-areas.md) | 2 | fixed |
| [saved-evidence-hides-areas](saved-evidence-hides-areas.md) | 2 | fixed |
| [schedule-beats-own-bound](schedule-beats-own-bound.md) | 2 | fixed |
| [scheduler-keeps-lost-outputs](scheduler-keeps-lost-outputs.md) | 2 | fixed |
| [scheduler-restart-drops-outage](scheduler-restart-drops-outage.md) | 2 | fixed |
| [second-island-unstudied](second-island-unstudied.md) | 2 | fixed |
| [second-source-stops-meter](second-source-stops-meter.md) | 2 | fixed |
| [section-counts-full-battery](section-counts-full-battery.md) | 2 | fixed |
| [secure-fleet-refuses-itself](secure-fleet-refuses-itself.md) | 2 | fixed |
| [secure-national-day-too-slow](secure-national-day-too-slow.md) | 2 | fixed |
| [set-feeder-moves-twice](set-feeder-moves-twice.md) | 2 | fixed |
| [set-feeder-time-ignored](set-feeder-time-ignored.md) | 2 | fixed |
| [sftp-retry-spoils-waiting-document](sftp-retry-spoils-waiting-document.md) | 2 | fixed |
| [shared-clock-skips-cycles](shared-clock-skips-cycles.md) | 2 | fixed |
| [short-outage-pays-held-energy-again](short-outage-pays-held-energy-again.md) | 2 | fixed |
| [silent-replica-defeats-clock-check](silent-replica-defeats-clock-check.md) | 2 | fixed |
| [silent-store-blocks-recent-reads](silent-store-blocks-recent-reads.md) | 2 | fixed |
| [skip-has-no-limit](skip-has-no-limit.md) | 2 | fixed |
| [skip-orphans-readings](skip-orphans-readings.md) | 2 | fixed |
| [skipped-cycle-shown-full](skipped-cycle-shown-full.md) | 2 | fixed |
| [skipped-period-paid-from-leap](skipped-period-paid-from-leap.md) | 2 | fixed |
| [slight-sag-no-schedule](slight-sag-no-schedule.md) | 2 | fixed |
| [slow-aim-leaves-other-unguarded](slow-aim-leaves-other-unguarded.md) | 2 | fixed |
| [slow-clock-blocks-power-up](slow-clock-blocks-power-up.md) | 2 | fixed |
| [slow-clock-restart-idles-batteries](slow-clock-restart-idles-batteries.md) | 2 | fixed |
| [slow-clock-skips](slow-clock-skips.md) | 2 | fixed |
| [slow-file-server-idles-batteries](slow-file-server-idles-batteries.md) | 2 | fixed |
| [slow-leader-forgets-silence](slow-leader-forgets-silence.md) | 2 | fixed |
| [slow-restore-holds-successor](slow-restore-holds-successor.md) | 2 | fixed |
| [slow-start-lifts-deadline](slow-start-lifts-deadline.md) | 2 | fixed |
| [slow-store-starves-searches](slow-store-starves-searches.md) | 2 | fixed |
| [slow-sync-stops-all](slow-sync-stops-all.md) | 2 | fixed |
| [slow-sync-stops-guard](slow-sync-stops-guard.md) | 2 | fixed |
| [small-forecast-move-voids-result](small-forecast-move-voids-result.md) | 2 | fixed |
| [small-load-fails-foreseen-change](small-load-fails-foreseen-change.md) | 2 | fixed |
| [small-load-rise-withdraws-outputs](small-load-rise-withdraws-outputs.md) | 2 | fixed |
| [spare-column-voids-old-proofs](spare-column-voids-old-proofs.md) | 2 | fixed |
| [spare-copy-takes-over-area](spare-copy-takes-over-area.md) | 2 | fixed |
| [spare-point-holds-wiped-area](spare-point-holds-wiped-area.md) | 2 | fixed |
| [split-busbars-miss](split-busbars-miss.md) | 2 | fixed |
| [split-reading-metered-with-later-tie](split-reading-metered-with-later-tie.md) | 2 | fixed |
| [split-slopes-cancel](split-slopes-cancel.md) | 2 | fixed |
| [split-trade-jumps-band](split-trade-jumps-band.md) | 2 | fixed |
| [stale-concession-leaves-grid-insecure](stale-concession-leaves-grid-insecure.md) | 2 | fixed |
| [stale-list-of-new-standby-stands](stale-list-of-new-standby-stands.md) | 2 | fixed |
| [stale-solve-runs-to-its-end](stale-solve-runs-to-its-end.md) | 2 | fixed |
| [stalled-readers-shut-others-out](stalled-readers-shut-others-out.md) | 2 | fixed |
| [standby-cable-refused](standby-cable-refused.md) | 2 | fixed |
| [standby-files-break-limits](standby-files-break-limits.md) | 2 | fixed |
| [standby-hides-tie-switch](standby-hides-tie-switch.md) | 2 | fixed |
| [standby-hides-unwritable-outputs](standby-hides-unwritable-outputs.md) | 2 | fixed |
| [standby-keeps-abandoned-proof](standby-keeps-abandoned-proof.md) | 2 | fixed |
| [standby-restart-lets-renewal-end-link](standby-restart-lets-renewal-end-link.md) | 2 | fixed |
| [standby-waits-for-limping-scheduler](standby-waits-for-limping-scheduler.md) | 2 | fixed |
| [star-taps-refused](star-taps-refused.md) | 2 | fixed |
| [starting-machine-denies-area](starting-machine-denies-area.md) | 2 | fixed |
| [starting-plant-empties-others](starting-plant-empties-others.md) | 2 | fixed |
| [starved-leader-lingers](starved-leader-lingers.md) | 2 | fixed |
| [stated-connection-limits-block-summary](stated-connection-limits-block-summary.md) | 2 | fixed |
| [stated-error-voltage-collapse](stated-error-voltage-collapse.md) | 2 | fixed |
| [statements-page-claims-fresh](statements-page-claims-fresh.md) | 2 | fixed |
| [statements-page-never-old](statements-page-never-old.md) | 2 | fixed |
| [status-revives-dead-scheduler](status-revives-dead-scheduler.md) | 2 | fixed |
| [still-star-taps-counted-on](still-star-taps-counted-on.md) | 2 | fixed |
| [stopgap-rests-far-from-balance](stopgap-rests-far-from-balance.md) | 2 | fixed |
| [stopgap-settles-far-from-balance](stopgap-settles-far-from-balance.md) | 2 | fixed |
| [stopped-dear](stopped-dear.md) | 2 | fixed |
| [storage-below-minimum](storage-below-minimum.md) | 2 | fixed |
| [stray-file-costs-areas-lot](stray-file-costs-areas-lot.md) | 2 | fixed |
| [stray-json-stops-area](stray-json-stops-area.md) | 2 | fixed |
| [stuck-meter-never-refused](stuck-meter-never-refused.md) | 2 | fixed |
| [stuck-outputs-still-served](stuck-outputs-still-served.md) | 2 | fixed |
| [stuck-reader-blinds-area](stuck-reader-blinds-area.md) | 2 | fixed |
| [study-blames-old-congestion](study-blames-old-congestion.md) | 2 | fixed |
| [study-keeps-mended-fallback](study-keeps-mended-fallback.md) | 2 | fixed |
| [study-takes-later-limits](study-takes-later-limits.md) | 2 | fixed |
| [submit-outruns-enrolment](submit-outruns-enrolment.md) | 2 | fixed |
| [surplus-no-schedule](surplus-no-schedule.md) | 2 | fixed |
| [switching-drops-charging](switching-drops-charging.md) | 2 | fixed |
| [takeover-forgets-failed-period](takeover-forgets-failed-period.md) | 2 | fixed |
| [tap-range-refuses-area](tap-range-refuses-area.md) | 2 | fixed |
| [tap-range-refuses-light-load](tap-range-refuses-light-load.md) | 2 | fixed |
| [tap-step-judged-without-error](tap-step-judged-without-error.md) | 2 | fixed |
| [tap-step-refuses-ordinary-day](tap-step-refuses-ordinary-day.md) | 2 | fixed |
| [tap-step-wider-than-band](tap-step-wider-than-band.md) | 2 | fixed |
| [thin-follower-hides-dead-area](thin-follower-hides-dead-area.md) | 2 | fixed |
| [thin-replica-holds-areas](thin-replica-holds-areas.md) | 2 | fixed |
| [third-late-delivery-unsaid](third-late-delivery-unsaid.md) | 2 | fixed |
| [thousands-address-read-as-small](thousands-address-read-as-small.md) | 2 | fixed |
| [threads-shrink-sets](threads-shrink-sets.md) | 2 | fixed |
| [ties-in-series](ties-in-series.md) | 2 | fixed |
| [tight-ramps-break-solve](tight-ramps-break-solve.md) | 2 | fixed |
| [tilted-charger-ends-summaries](tilted-charger-ends-summaries.md) | 2 | fixed |
| [timeline-drops-events](timeline-drops-events.md) | 2 | fixed |
| [tiny-revision-waives-room](tiny-revision-waives-room.md) | 2 | fixed |
| [tolerance-curtails-wind](tolerance-curtails-wind.md) | 2 | fixed |
| [tolerant-set-is-a-stump](tolerant-set-is-a-stump.md) | 2 | fixed |
| [trip-gets-false-power-flow](trip-gets-false-power-flow.md) | 2 | fixed |
| [two-puts-both-accepted](two-puts-both-accepted.md) | 2 | fixed |
| [tx-dc-line-backwards](tx-dc-line-backwards.md) | 2 | fixed |
| [tx-infinite-vmax](tx-infinite-vmax.md) | 2 | fixed |
| [tx-self-loop](tx-self-loop.md) | 2 | fixed |
| [umlaut-area-gets-no-standby](umlaut-area-gets-no-standby.md) | 2 | fixed |
| [units-cannot-write-folder-stores](units-cannot-write-folder-stores.md) | 2 | fixed |
| [unkeepable-order-is-dropped](unkeepable-order-is-dropped.md) | 2 | fixed |
| [unlike-plants-trade-ids](unlike-plants-trade-ids.md) | 2 | fixed |
| [unmapped-point-blocks-failover](unmapped-point-blocks-failover.md) | 2 | fixed |
| [unsaved-pause-forgotten](unsaved-pause-forgotten.md) | 2 | fixed |
| [unseen-file-undoes-delivery](unseen-file-undoes-delivery.md) | 2 | fixed |
| [unseen-gap-overdraws-batteries](unseen-gap-overdraws-batteries.md) | 2 | fixed |
| [unwritten-landmark-vouches](unwritten-landmark-vouches.md) | 2 | fixed |
| [upgrade-drops-running](upgrade-drops-running.md) | 2 | fixed |
| [upgrade-forgets-switches](upgrade-forgets-switches.md) | 2 | fixed |
| [upgrade-forgives-charger](upgrade-forgives-charger.md) | 2 | fixed |
| [upgrade-freezes-half-read-period](upgrade-freezes-half-read-period.md) | 2 | fixed |
| [upgrade-refuses-gateways-meter](upgrade-refuses-gateways-meter.md) | 2 | fixed |
| [upgrade-step-3-blinds-first-release](upgrade-step-3-blinds-first-release.md) | 2 | fixed in the upgrade's steps |
| [upgraded-area-fails-own-audit](upgraded-area-fails-own-audit.md) | 2 | fixed |
| [upgraded-area-refuses-own-files](upgraded-area-refuses-own-files.md) | 2 | fixed |
| [viewer-false-alarms](viewer-false-alarms.md) | 2 | fixed |
| [weak-parallel-line-left-insecure](weak-parallel-line-left-insecure.md) | 2 | fixed |
| [whole-export-over-restart-drops-outage](whole-export-over-restart-drops-outage.md) | 2 | fixed |
| [widened-limits-keep-old-fallback](widened-limits-keep-old-fallback.md) | 2 | fixed |
| [wiped-never-rejoins](wiped-never-rejoins.md) | 2 | fixed |
| [wiped-replica-joins-rehearsal](wiped-replica-joins-rehearsal.md) | 2 | fixed |
| [absurd-meter-believed](absurd-meter-believed.md) | 3 | fixed |
| [accept-installs-expired-certificate](accept-installs-expired-certificate.md) | 3 | fixed |
| [accept-installs-future-certificate](accept-installs-future-certificate.md) | 3 | fixed |
| [aiming-holds-up-summaries](aiming-holds-up-summaries.md) | 3 | fixed |
| [alarm-caps-stated-error](alarm-caps-stated-error.md) | 3 | fixed |
| [alarm-ignores-filled-gap](alarm-ignores-filled-gap.md) | 3 | fixed |
| [allowed-delay-skips-cycle](allowed-delay-skips-cycle.md) | 3 | fixed |
| [api-cannot-renumber-switching](api-cannot-renumber-switching.md) | 3 | fixed |
| [area-moves-to-drained-machine](area-moves-to-drained-machine.md) | 3 | fixed |
| [audit-takes-twice-its-days](audit-takes-twice-its-days.md) | 3 | fixed |
| [autumn-hour-stops-meter](autumn-hour-stops-meter.md) | 3 | fixed |
| [backlog-keeps-new-proofs-from-store](backlog-keeps-new-proofs-from-store.md) | 3 | fixed |
| [boots-never-shrink](boots-never-shrink.md) | 3 | fixed |
| [both-open-keeps-dispute](both-open-keeps-dispute.md) | 3 | fixed |
| [buyer-waits-for-sellers-files](buyer-waits-for-sellers-files.md) | 3 | fixed |
| [cable-area-lanes-stall](cable-area-lanes-stall.md) | 3 | fixed |
| [calm-savings-drift](calm-savings-drift.md) | 3 | fixed |
| [catching-up-replica-denies-plans](catching-up-replica-denies-plans.md) | 3 | fixed |
| [check-misses-starting-standby](check-misses-starting-standby.md) | 3 | fixed |
| [check-refuses-loose-play](check-refuses-loose-play.md) | 3 | fixed |
| [chp-loses-reactive-power](chp-loses-reactive-power.md) | 3 | fixed |
| [city-mesh-error-too-large](city-mesh-error-too-large.md) | 3 | fixed |
| [claim-ignores-answered-heartbeats](claim-ignores-answered-heartbeats.md) | 3 | fixed |
| [clock-between-ends-blocks-power-up](clock-between-ends-blocks-power-up.md) | 3 | fixed |
| [clock-step-ages-inputs](clock-step-ages-inputs.md) | 3 | fixed |
| [clocks-set-forward-delay-gate](clocks-set-forward-delay-gate.md) | 3 | fixed |
| [cold-standby-falls-back](cold-standby-falls-back.md) | 3 | fixed |
| [collapse-limit-too-low](collapse-limit-too-low.md) | 3 | fixed |
| [config-takes-any-tolerance](config-takes-any-tolerance.md) | 3 | fixed |
| [confirmed-leap-still-paid](confirmed-leap-still-paid.md) | 3 | fixed |
| [console-hides-newest-results](console-hides-newest-results.md) | 3 | fixed |
| [console-leaves-things-unsaid](console-leaves-things-unsaid.md) | 3 | fixed |
| [console-refuses-metrics](console-refuses-metrics.md) | 3 | fixed |
| [console-says-what-is-not-so](console-says-what-is-not-so.md) | 3 | fixed |
| [converter-ends-in-traceback](converter-ends-in-traceback.md) | 3 | fixed |
| [costs-from-spreadsheet-refused](costs-from-spreadsheet-refused.md) | 3 | fixed |
| [coverage-fell](coverage-fell.md) | 3 | fixed |
| [csv-quoted-decimal-comma](csv-quoted-decimal-comma.md) | 3 | fixed |
| [curve-bend-stops-curtailment](curve-bend-stops-curtailment.md) | 3 | fixed |
| [curves-behind-loops-refused](curves-behind-loops-refused.md) | 3 | fixed |
| [cut-and-override-block-backups](cut-and-override-block-backups.md) | 3 | fixed |
| [cut-and-restart-blocks-backups](cut-and-restart-blocks-backups.md) | 3 | fixed |
| [cut-leader-blocks-backups](cut-leader-blocks-backups.md) | 3 | fixed |
| [cut-off-area-hides-stale-input](cut-off-area-hides-stale-input.md) | 3 | fixed |
| [cut-off-area-hides-unjudged-period](cut-off-area-hides-unjudged-period.md) | 3 | fixed |
| [cut-off-area-stays-healthy](cut-off-area-stays-healthy.md) | 3 | fixed |
| [cut-off-machine-alerts-for-all](cut-off-machine-alerts-for-all.md) | 3 | fixed |
| [cut-off-scheduler-stays-healthy](cut-off-scheduler-stays-healthy.md) | 3 | fixed |
| [deleted-landmark-still-blocks](deleted-landmark-still-blocks.md) | 3 | fixed |
| [drain-waits-for-registry](drain-waits-for-registry.md) | 3 | fixed |
| [drill-blames-right-fallback](drill-blames-right-fallback.md) | 3 | fixed |
| [drill-redates-switch](drill-redates-switch.md) | 3 | fixed |
| [droop-curve-wastes-rating](droop-curve-wastes-rating.md) | 3 | fixed |
| [early-gate-falls-back](early-gate-falls-back.md) | 3 | fixed |
| [emptied-store-passes-for-new](emptied-store-passes-for-new.md) | 3 | fixed |
| [empty-replica-relays-trial](empty-replica-relays-trial.md) | 3 | fixed |
| [end-charge-ignores-spread](end-charge-ignores-spread.md) | 3 | fixed |
| [end-charge-no-tolerance](end-charge-no-tolerance.md) | 3 | fixed |
| [ended-forecast-stays-healthy](ended-forecast-stays-healthy.md) | 3 | fixed |
| [energy-chart-mixes-units](energy-chart-mixes-units.md) | 3 | fixed |
| [enrol-drops-old-area](enrol-drops-old-area.md) | 3 | fixed in the upgrade's steps |
| [enrol-hides-standing](enrol-hides-standing.md) | 3 | fixed |
| [events-omit-gone-running](events-omit-gone-running.md) | 3 | fixed |
| [explain-blames-slack-line](explain-blames-slack-line.md) | 3 | fixed |
| [explain-ignores-moved-q](explain-ignores-moved-q.md) | 3 | fixed |
| [explain-ignores-trial](explain-ignores-trial.md) | 3 | fixed |
| [explain-misnames-unlisted](explain-misnames-unlisted.md) | 3 | fixed |
| [explain-misses-skip](explain-misses-skip.md) | 3 | fixed |
| [explain-says-it-held](explain-says-it-held.md) | 3 | fixed |
| [failed-handover-lingers](failed-handover-lingers.md) | 3 | fixed |
| [failed-period-overloads-without-alarm](failed-period-overloads-without-alarm.md) | 3 | fixed |
| [failed-period-shows-no-shortfall](failed-period-shows-no-shortfall.md) | 3 | fixed |
| [failed-says-no-shortfall](failed-says-no-shortfall.md) | 3 | fixed |
| [fallback-changes-unannounced](fallback-changes-unannounced.md) | 3 | fixed |
| [fallback-held-to-one-side](fallback-held-to-one-side.md) | 3 | fixed |
| [far-end-date-refused](far-end-date-refused.md) | 3 | fixed |
| [far-fallback-gets-no-outputs](far-fallback-gets-no-outputs.md) | 3 | fixed |
| [far-follower-hastens-takeover](far-follower-hastens-takeover.md) | 3 | fixed |
| [far-link-defeats-clock-check](far-link-defeats-clock-check.md) | 3 | fixed |
| [feed-cant-read-its-answer](feed-cant-read-its-answer.md) | 3 | fixed |
| [first-release-outer-holds-plants-firm](first-release-outer-holds-plants-firm.md) | 3 | fixed |
| [first-state-counts-as-missed](first-state-counts-as-missed.md) | 3 | fixed |
| [following-stores-refused](following-stores-refused.md) | 3 | fixed |
| [force-join-one](force-join-one.md) | 3 | fixed |
| [future-reading-acknowledged](future-reading-acknowledged.md) | 3 | fixed |
| [gate-ignores-mended-area](gate-ignores-mended-area.md) | 3 | fixed |
| [gateway-invalid-at-handover](gateway-invalid-at-handover.md) | 3 | fixed |
| [half-cents-round-both-ways](half-cents-round-both-ways.md) | 3 | fixed |
| [handover-fails-after-move](handover-fails-after-move.md) | 3 | fixed |
| [handover-ignores-standbys-refusal](handover-ignores-standbys-refusal.md) | 3 | fixed |
| [handover-keeps-outdated-summary](handover-keeps-outdated-summary.md) | 3 | fixed |
| [handover-waits-for-misdated-gate](handover-waits-for-misdated-gate.md) | 3 | fixed |
| [harmless-input-withdraws](harmless-input-withdraws.md) | 3 | fixed |
| [hasty-bound-raises-alarm](hasty-bound-raises-alarm.md) | 3 | fixed |
| [healthy-schedule-falls-short](healthy-schedule-falls-short.md) | 3 | fixed |
| [hopeless-reserve-still-costs-others](hopeless-reserve-still-costs-others.md) | 3 | fixed |
| [hub-behind-elects-nobody](hub-behind-elects-nobody.md) | 3 | fixed |
| [idle-order-leaves-gap](idle-order-leaves-gap.md) | 3 | fixed |
| [idle-plant-makes-grid-insecure](idle-plant-makes-grid-insecure.md) | 3 | fixed |
| [idle-strangers-evict-master](idle-strangers-evict-master.md) | 3 | fixed |
| [idle-study-holds-up-outputs](idle-study-holds-up-outputs.md) | 3 | fixed |
| [ignored-charge-raises-no-bad-input](ignored-charge-raises-no-bad-input.md) | 3 | fixed |
| [imbalance-hides-angle-excess](imbalance-hides-angle-excess.md) | 3 | fixed |
| [import-refuses-even-labels](import-refuses-even-labels.md) | 3 | fixed |
| [import-refuses-more-labels](import-refuses-more-labels.md) | 3 | fixed |
| [import-refuses-time-ranges](import-refuses-time-ranges.md) | 3 | fixed |
| [import-refuses-wind-series](import-refuses-wind-series.md) | 3 | fixed |
| [import-series-of-elements](import-series-of-elements.md) | 3 | fixed |
| [import-simbench-controllers](import-simbench-controllers.md) | 3 | fixed |
| [irish-summer-bit-inverted](irish-summer-bit-inverted.md) | 3 | fixed |
| [isolated-clock-delays-gate](isolated-clock-delays-gate.md) | 3 | fixed |
| [jump-withdraws-silently](jump-withdraws-silently.md) | 3 | fixed |
| [keep-of-revoked-locks-out](keep-of-revoked-locks-out.md) | 3 | fixed |
| [keep-revoked-by-date](keep-revoked-by-date.md) | 3 | fixed |
| [kept-order-is-missed-later](kept-order-is-missed-later.md) | 3 | fixed |
| [large-equivalent-refused](large-equivalent-refused.md) | 3 | fixed |
| [last-of-the-charge-refused](last-of-the-charge-refused.md) | 3 | fixed |
| [last-tap-refuses-middling-load](last-tap-refuses-middling-load.md) | 3 | fixed |
| [later-periods-move-first-outputs](later-periods-move-first-outputs.md) | 3 | fixed |
| [leap-switch-outranks-later-switch](leap-switch-outranks-later-switch.md) | 3 | fixed |
| [link-thins-after-fast-fetch](link-thins-after-fast-fetch.md) | 3 | fixed |
| [listed-rehearsal-stops-live](listed-rehearsal-stops-live.md) | 3 | fixed |
| [little-play-refused](little-play-refused.md) | 3 | fixed |
| [live-restore-overrules-delivery](live-restore-overrules-delivery.md) | 3 | fixed |
| [load-edit-pins-charger](load-edit-pins-charger.md) | 3 | fixed |
| [lone-regulator-advice](lone-regulator-advice.md) | 3 | fixed |
| [long-lead-burst](long-lead-burst.md) | 3 | fixed |
| [long-refusal-unreadable](long-refusal-unreadable.md) | 3 | fixed |
| [lossless-transformer-refused](lossless-transformer-refused.md) | 3 | fixed |
| [lossy-old-summary-refused](lossy-old-summary-refused.md) | 3 | fixed |
| [lost-network-keeps-area](lost-network-keeps-area.md) | 3 | fixed |
| [lost-payload-ends-upkeep](lost-payload-ends-upkeep.md) | 3 | fixed |
| [lost-standby-still-counted](lost-standby-still-counted.md) | 3 | fixed |
| [meter-chart-invents-plan](meter-chart-invents-plan.md) | 3 | fixed |
| [minority-side-area-stays-healthy](minority-side-area-stays-healthy.md) | 3 | fixed |
| [miss-is-never-audited](miss-is-never-audited.md) | 3 | fixed |
| [missed-setpoint-never-told](missed-setpoint-never-told.md) | 3 | fixed |
| [move-fails-with-no-fault](move-fails-with-no-fault.md) | 3 | fixed |
| [move-makes-renewal-cry-theft](move-makes-renewal-cry-theft.md) | 3 | fixed |
| [move-starts-spare-folder](move-starts-spare-folder.md) | 3 | fixed |
| [moved-gateway-cant-go-back-to-files](moved-gateway-cant-go-back-to-files.md) | 3 | fixed |
| [national-gate-solves-three-times](national-gate-solves-three-times.md) | 3 | fixed |
| [new-area-page-reads-all-history](new-area-page-reads-all-history.md) | 3 | fixed |
| [new-areas-stay-on-one-machine](new-areas-stay-on-one-machine.md) | 3 | fixed |
| [new-certificate-strands-copy](new-certificate-strands-copy.md) | 3 | fixed |
| [new-machine-exits-once](new-machine-exits-once.md) | 3 | fixed |
| [new-store-called-damaged](new-store-called-damaged.md) | 3 | fixed |
| [new-tie-withdraws-outputs](new-tie-withdraws-outputs.md) | 3 | fixed |
| [newer-network-fakes-missed-input](newer-network-fakes-missed-input.md) | 3 | fixed |
| [no-archive-by-default](no-archive-by-default.md) | 3 | fixed |
| [no-holes-end-pruning](no-holes-end-pruning.md) | 3 | fixed |
| [no-tube-shrinks-every-witness](no-tube-shrinks-every-witness.md) | 3 | fixed |
| [old-409-blocks-handover](old-409-blocks-handover.md) | 3 | fixed |
| [old-backup-renames-cluster](old-backup-renames-cluster.md) | 3 | fixed |
| [old-chp-newer-forecast-refused](old-chp-newer-forecast-refused.md) | 3 | fixed |
| [old-count-silences-live-area](old-count-silences-live-area.md) | 3 | fixed |
| [old-false-outer-passes-check](old-false-outer-passes-check.md) | 3 | fixed |
| [old-summary-newer-forecast-refused](old-summary-newer-forecast-refused.md) | 3 | fixed |
| [older-forecast-replaces-kept-rows](older-forecast-replaces-kept-rows.md) | 3 | fixed |
| [one-error-refused](one-error-refused.md) | 3 | fixed |
| [orders-use-up-refreezes](orders-use-up-refreezes.md) | 3 | fixed |
| [others-events-crowd-alarms](others-events-crowd-alarms.md) | 3 | fixed |
| [outage-bares-rising-load](outage-bares-rising-load.md) | 3 | fixed |
| [outsiders-landmark-blocks-power-up](outsiders-landmark-blocks-power-up.md) | 3 | fixed |
| [overload-alarm-hidden](overload-alarm-hidden.md) | 3 | fixed |
| [override-spent-on-torn-replica](override-spent-on-torn-replica.md) | 3 | fixed |
| [override-then-rollback-waits](override-then-rollback-waits.md) | 3 | fixed |
| [passive-source-blocks-failover](passive-source-blocks-failover.md) | 3 | fixed |
| [past-fallback-draws-todays-summary](past-fallback-draws-todays-summary.md) | 3 | fixed |
| [play-keeps-last-misfit](play-keeps-last-misfit.md) | 3 | fixed |
| [pool-messages-mislead](pool-messages-mislead.md) | 3 | fixed |
| [pp-harmless-refused](pp-harmless-refused.md) | 3 | fixed |
| [put-accepts-moved-branch](put-accepts-moved-branch.md) | 3 | fixed |
| [put-cannot-change-network](put-cannot-change-network.md) | 3 | fixed |
| [python-long-wait-fails](python-long-wait-fails.md) | 3 | fixed |
| [python-second-silent-replica](python-second-silent-replica.md) | 3 | fixed |
| [quick-readings-starve-summary](quick-readings-starve-summary.md) | 3 | fixed |
| [quoted-row-taken-for-title](quoted-row-taken-for-title.md) | 3 | fixed |
| [raised-penalties-inflate-savings](raised-penalties-inflate-savings.md) | 3 | fixed |
| [readings-starve-later-periods](readings-starve-later-periods.md) | 3 | fixed |
| [reconnection-hides-cut](reconnection-hides-cut.md) | 3 | fixed |
| [recover-loses-its-folder](recover-loses-its-folder.md) | 3 | fixed |
| [referee-crashes-on-stores](referee-crashes-on-stores.md) | 3 | fixed |
| [referee-leaves-set](referee-leaves-set.md) | 3 | fixed |
| [refused-file-no-alarm](refused-file-no-alarm.md) | 3 | fixed |
| [regulator-excuses-any-tolerance](regulator-excuses-any-tolerance.md) | 3 | fixed |
| [rehearsal-learner-blocks-restart](rehearsal-learner-blocks-restart.md) | 3 | fixed |
| [released-area-called-revoked](released-area-called-revoked.md) | 3 | fixed |
| [removed-list-acts-after-three-seconds](removed-list-acts-after-three-seconds.md) | 3 | fixed |
| [removed-replica-called-lost](removed-replica-called-lost.md) | 3 | fixed |
| [removed-replica-ousts-by-relay](removed-replica-ousts-by-relay.md) | 3 | fixed |
| [removed-replica-ousts-wiped](removed-replica-ousts-wiped.md) | 3 | fixed |
| [removed-replica-shown-following](removed-replica-shown-following.md) | 3 | fixed |
| [renewing-certificate-raises-alert](renewing-certificate-raises-alert.md) | 3 | fixed |
| [repeated-ramp-raises-q-alarm](repeated-ramp-raises-q-alarm.md) | 3 | fixed |
| [repeated-revoke-ends-new-key](repeated-revoke-ends-new-key.md) | 3 | fixed |
| [rerated-plant-loses-running-outputs](rerated-plant-loses-running-outputs.md) | 3 | fixed |
| [restart-admits-refused-forecast](restart-admits-refused-forecast.md) | 3 | fixed |
| [restart-forgets-ration](restart-forgets-ration.md) | 3 | fixed |
| [restart-sends-growing-file-twice](restart-sends-growing-file-twice.md) | 3 | fixed |
| [restated-row-unverifiable](restated-row-unverifiable.md) | 3 | fixed |
| [restore-disputes-agreed-tie](restore-disputes-agreed-tie.md) | 3 | fixed |
| [restored-registry-strands-switch](restored-registry-strands-switch.md) | 3 | fixed |
| [right-reading-in-the-future](right-reading-in-the-future.md) | 3 | fixed |
| [rolled-back-archive-store-gets-no-pages](rolled-back-archive-store-gets-no-pages.md) | 3 | fixed |
| [saved-token-is-replaced](saved-token-is-replaced.md) | 3 | fixed |
| [savings-without-flexible-area](savings-without-flexible-area.md) | 3 | fixed |
| [scheduler-metrics-show-old-schedule](scheduler-metrics-show-old-schedule.md) | 3 | fixed |
| [second-converter-ignored](second-converter-ignored.md) | 3 | fixed |
| [second-scheduler-exits-if-early](second-scheduler-exits-if-early.md) | 3 | fixed |
| [second-startdt-sends-no-image](second-startdt-sends-no-image.md) | 3 | fixed |
| [second-upgrade-waits](second-upgrade-waits.md) | 3 | fixed |
| [secure-label-hides-lost-load](secure-label-hides-lost-load.md) | 3 | fixed |
| [seller-denied-its-statement](seller-denied-its-statement.md) | 3 | fixed |
| [sent-plan-has-no-limit](sent-plan-has-no-limit.md) | 3 | fixed |
| [share-over-one-puts-charger-behind](share-over-one-puts-charger-behind.md) | 3 | fixed |
| [shrunk-to-one-never-returns](shrunk-to-one-never-returns.md) | 3 | fixed |
| [skip-ignores-advance](skip-ignores-advance.md) | 3 | fixed |
| [slight-lack-of-reserve-stands](slight-lack-of-reserve-stands.md) | 3 | fixed |
| [slight-overload-hides-lack-of-room](slight-overload-hides-lack-of-room.md) | 3 | fixed |
| [slow-does-nothing-under-nice](slow-does-nothing-under-nice.md) | 3 | fixed |
| [slow-links-close-gate-early](slow-links-close-gate-early.md) | 3 | fixed |
| [slow-own-clock-stays](slow-own-clock-stays.md) | 3 | fixed |
| [slow-upload-displaces-area](slow-upload-displaces-area.md) | 3 | fixed |
| [small-change-withdraws-outputs](small-change-withdraws-outputs.md) | 3 | fixed |
| [small-converter-denies-power-flow](small-converter-denies-power-flow.md) | 3 | fixed |
| [sound-old-backup-called-damaged](sound-old-backup-called-damaged.md) | 3 | fixed |
| [spare-three-windings-refused](spare-three-windings-refused.md) | 3 | fixed |
| [spread-gate-outruns-weather](spread-gate-outruns-weather.md) | 3 | fixed |
| [stale-skip](stale-skip.md) | 3 | fixed |
| [standby-emptied-while-filling](standby-emptied-while-filling.md) | 3 | fixed |
| [standby-holds-for-new-tie](standby-holds-for-new-tie.md) | 3 | fixed |
| [statement-ignores-named-zone](statement-ignores-named-zone.md) | 3 | fixed |
| [status-buries-live-schedulers](status-buries-live-schedulers.md) | 3 | fixed |
| [steady-charge-ages-out](steady-charge-ages-out.md) | 3 | fixed |
| [steady-value-stops-meter](steady-value-stops-meter.md) | 3 | fixed |
| [steep-curve-refused-under-error](steep-curve-refused-under-error.md) | 3 | fixed |
| [steep-curves-stall-search](steep-curves-stall-search.md) | 3 | fixed |
| [step-before-first-contact-ages-inputs](step-before-first-contact-ages-inputs.md) | 3 | fixed |
| [stopped-area-blocks-draft](stopped-area-blocks-draft.md) | 3 | fixed |
| [storage-fixed-q-refused](storage-fixed-q-refused.md) | 3 | fixed |
| [store-outage-ends-backups-pruning](store-outage-ends-backups-pruning.md) | 3 | fixed |
| [stores-must-differ-refused](stores-must-differ-refused.md) | 3 | fixed |
| [storm-leaves-standbys-machine-idle](storm-leaves-standbys-machine-idle.md) | 3 | fixed |
| [strained-error-too-large](strained-error-too-large.md) | 3 | fixed |
| [stray-landmark-blocks-power-up](stray-landmark-blocks-power-up.md) | 3 | fixed |
| [stream-evicted-before-idle](stream-evicted-before-idle.md) | 3 | fixed |
| [stuck-keys-block-empty-replica](stuck-keys-block-empty-replica.md) | 3 | fixed |
| [study-differs-from-published](study-differs-from-published.md) | 3 | fixed |
| [study-omits-branches-with-room](study-omits-branches-with-room.md) | 3 | fixed |
| [submit-limits-not-ignored](submit-limits-not-ignored.md) | 3 | fixed |
| [successor-forgets-held-energy](successor-forgets-held-energy.md) | 3 | fixed |
| [successor-reports-overtaken-switch](successor-reports-overtaken-switch.md) | 3 | fixed |
| [successor-waits-for-unchanged-list](successor-waits-for-unchanged-list.md) | 3 | fixed |
| [survivor-stops-restored](survivor-stops-restored.md) | 3 | fixed |
| [takeover-moves-last-digit](takeover-moves-last-digit.md) | 3 | fixed |
| [takeover-voids-frozen-coarse-summary](takeover-voids-frozen-coarse-summary.md) | 3 | fixed |
| [takeover-voids-frozen-summary](takeover-voids-frozen-summary.md) | 3 | fixed |
| [tar-litter-costs-area](tar-litter-costs-area.md) | 3 | fixed |
| [tight-play-gets-only-coarse](tight-play-gets-only-coarse.md) | 3 | fixed |
| [title-with-number-refused](title-with-number-refused.md) | 3 | fixed |
| [tools-ignore-live-lists](tools-ignore-live-lists.md) | 3 | fixed |
| [trial-spares-stop-live](trial-spares-stop-live.md) | 3 | fixed |
| [twins-count-as-a-loop](twins-count-as-a-loop.md) | 3 | fixed |
| [twins-take-turns](twins-take-turns.md) | 3 | fixed |
| [two-readings-idle-store](two-readings-idle-store.md) | 3 | fixed |
| [tx-outage-letter-case](tx-outage-letter-case.md) | 3 | fixed |
| [unanswered-start-idles-batteries](unanswered-start-idles-batteries.md) | 3 | fixed |
| [unrated-substation-refused](unrated-substation-refused.md) | 3 | fixed |
| [unsafe-band-stays-healthy](unsafe-band-stays-healthy.md) | 3 | fixed |
| [unsaved-proof-no-fault](unsaved-proof-no-fault.md) | 3 | fixed |
| [unscheduled-mark-missing](unscheduled-mark-missing.md) | 3 | fixed |
| [unseen-release-costs-summary](unseen-release-costs-summary.md) | 3 | fixed |
| [unstarted-area-delays-every-gate](unstarted-area-delays-every-gate.md) | 3 | fixed |
| [unwritable-landmark-stays-healthy](unwritable-landmark-stays-healthy.md) | 3 | fixed |
| [updates-use-up-quota](updates-use-up-quota.md) | 3 | fixed |
| [upgrade-denies-renewed-seller](upgrade-denies-renewed-seller.md) | 3 | fixed |
| [upgrade-invents-rival-lists](upgrade-invents-rival-lists.md) | 3 | fixed |
| [vain-override-stops-live](vain-override-stops-live.md) | 3 | fixed |
| [verifier-refuses-busbar-capacitor](verifier-refuses-busbar-capacitor.md) | 3 | fixed |
| [verifier-refuses-curves](verifier-refuses-curves.md) | 3 | fixed |
| [verifier-refuses-huge-store](verifier-refuses-huge-store.md) | 3 | fixed |
| [verifier-refuses-like-witnesses](verifier-refuses-like-witnesses.md) | 3 | fixed |
| [verifier-refuses-play](verifier-refuses-play.md) | 3 | fixed |
| [viewer-fetches-grid-outputs](viewer-fetches-grid-outputs.md) | 3 | fixed |
| [watch-misses-delay](watch-misses-delay.md) | 3 | fixed |
| [watch-sleeps-through-new-fallback](watch-sleeps-through-new-fallback.md) | 3 | fixed |
| [week-gap-loses-its-paid-periods](week-gap-loses-its-paid-periods.md) | 3 | fixed |
| [week-long-cycle-refused](week-long-cycle-refused.md) | 3 | fixed |
| [wind-curve-loses-all-q](wind-curve-loses-all-q.md) | 3 | fixed |
| [wiped-replica-exits-once](wiped-replica-exits-once.md) | 3 | fixed |
| [wiped-while-comparing-clocks](wiped-while-comparing-clocks.md) | 3 | fixed |
| [zero-plant-called-generous](zero-plant-called-generous.md) | 3 | fixed |

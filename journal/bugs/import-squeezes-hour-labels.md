# import-squeezes-hour-labels

State: fixed. Rank 1.

- **Found by:** a model tester, trying the fix of `import-refuses-time-ranges`.
- **How it showed:** An hourly series with a `time` column of `PT1H` or `1 AM` was imported as quarter-hours, with no word.
- **Cause:** That fix passed over any text with one short number in it, as a name.
- **Fix:** Only `t` or `step` before numbers that count by one is a name. Durations are checked against `--step-minutes` again, and other text is refused.
- **Cost:** A column of other names, such as `slot1`, is refused and must be dropped.
- **Test:** `a_column_of_ranges_clocks_or_names_leaves_the_rows_in_steps` and `tests/bugs/inputs/import-squeezes-hour-labels.py`. Both failed without the fix.

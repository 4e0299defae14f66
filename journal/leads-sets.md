# Leads on the sets' size

| lead | verdict |
| --- | --- |
| `simbench-day`'s and `city-mesh`'s coverage fell after 0.3.0 | Traced to two commits, and [fixed](bugs/coverage-fell.md) |

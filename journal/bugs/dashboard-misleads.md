# The dashboard misled during outages

**Found by** a model's trial of the page under faults.

| Symptom | Cause | Fix |
|---|---|---|
| A dead broker counted as running while a controller restarted without a quorum | Controllers reported the silent brokers of their image, and a restarted one starts with an empty report and image, so the intersection was empty (from reading the code) | They report the brokers that they hear |
| `all_ms` was negative | A broker can apply an entry before the active controller's own loop does | A delay is at least 0 |
| A stale page dropped its lag | Every failed request cleared it | It stays while the view is stale too |
| At 400 px the lag was out of view | Two name columns of 110 px | 72 px on narrow screens |
| At 400 px the names were cut off | 72 px, and a touch screen shows no tooltip | Up to 600 px, names wrap in 120 px, and the padding is smaller |
| A full disk looked like a fenced broker, a lost broker's rack was not named, the search needed the exact name, and no list had all partitions at risk | | A color, a column, a search for substrings, and the query `at risk` with `all=true` |

**Tests.** `DashboardOutageTest`, `DashboardScaleTest` and `LossSpreadMeterTest`. The color has none. The negative delay and the narrow screen failed without their fixes.
The test of the restart passes without its fix too, so that symptom was not reproduced, and its cause is unconfirmed.

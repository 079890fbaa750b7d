# F107: producers of one name lost their alerts

**Found by** an independent, model-run test of backup, restore, upgrade, audit and alerts.

**How it showed.** Of producers with one name, which `init`'s default gives, Prometheus kept only the first one's series.

**Cause.** Metrics were labelled by name alone, and a genesis could repeat a name. Names were also escaped twice.

**Fix.** `genesis assemble` refuses equal names. An old genesis still opens, and its names are followed by their ids in the metrics and in `producers`. The script now writes the names into the genesis itself.

**Test.** `a_new_genesis_refuses_equal_names_and_an_old_one_has_a_series_for_each_producer`, and `tests/regression/run F107`.

**Cost.** On such a chain the series get new labels.
